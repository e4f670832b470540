"""All that a search for eigenstates knows between two applications of H, but for its vectors.

Ranks keep none of it: each request brings it, and each answer returns it. It is also stored, so a
change to these types is a change to docs/internals/formats.md.
"""

import math

from msgspec import UNSET, Struct, UnsetType, field

from qshard.arrays import Floats
from qshard.model.relaxation import PackedIntegrals, PastMoves, RelaxedOrbitals


class Start(Struct, frozen=True):
    """A vector from which one state is sought. Ranks can make it again at any time."""

    seed: int = field(name="seed", default=0)
    """If not 0, it is a random vector."""
    known: int | None = field(name="known", default=None)
    """The number of one of the search's known states."""
    kept: int | UnsetType = field(name="kept", default=UNSET)
    """The vector in which the last round has left this state. Ranks cannot make that again."""

    @property
    def is_warm(self) -> bool:
        """Whether it is the circuit's state."""
        return not self.seed and self.known is None and not self.kept


class DavidsonBasis(Struct, eq=False, tag="DavidsonBasis"):
    """Davidson's orthonormal basis, as its products show it. psi holds the next direction."""

    matrix: Floats = field(name="matrix")
    """The operator within the basis."""
    couplings: Floats = field(name="couplings")
    """The operator from each basis vector to each vector of the states that were found."""
    state: Floats = field(name="state")
    """The coefficients of the lowest state."""
    products: list[float] = field(name="products", default_factory=list)
    """Of the next direction with the found states' vectors, with the basis, and with itself."""


class Tridiagonal(Struct):
    """The operator in the vectors of one Lanczos recurrence. The last beta leads out of them."""

    alphas: list[float] = field(name="alphas", default_factory=list)
    betas: list[float] = field(name="betas", default_factory=list)


class Recurrence(Struct, tag="Recurrence"):
    """Lanczos's method. Each cycle starts from the lowest state of the one before."""

    cycles: list[Tridiagonal] = field(name="cycles")
    cycle: int = field(name="cycle", default=0)
    position: int = field(name="position", default=0)
    """So many applications of this cycle are in the vectors. Only the last cycle grows."""


class Attempt(Struct):
    """The search for one state, from one start."""

    start: Start = field(name="start")
    method: DavidsonBasis | Recurrence = field(name="method")
    penalty_weight: float = field(name="penalty_weight", default=0.0)
    applications: int = field(name="applications", default=0)


class Eigenvalue(Struct):
    """An eigenstate, or the present estimate of one."""

    energy: float = field(name="energy")
    residual: float = field(name="residual")
    spin_squared: float | None = field(name="spin_squared", default=None)


class SearchRound(Struct, frozen=True, eq=False):
    """One search for all states, in orbitals that relax between such searches."""

    number: int = field(name="number")
    orbitals: RelaxedOrbitals = field(name="orbitals")
    residual: float = field(name="residual")
    """At which a state is good enough. With 0 it must reach the search's own tolerance."""
    energy: float = field(name="energy", default=math.inf)
    """The states' mean energy when their density matrices were last measured."""
    past: PastMoves = field(name="past", default_factory=PastMoves)
    is_warm: bool = field(name="is_warm", default=False)
    """Whether it starts from the last round's states."""


class SearchProgress(Struct):
    """A search after so many applications of H."""

    applications: int = field(name="applications", default=0)
    digests: dict[int, int] = field(name="digests", default_factory=dict)
    """Of each of the ranks' vectors that is still needed, by its number."""
    roots: list[Eigenvalue] = field(name="roots", default_factory=list)
    """The lowest that have been found, by rising energy."""
    attempt: Attempt | None = field(name="attempt", default=None)
    estimate: Eigenvalue | None = field(name="estimate", default=None)
    """That of the attempt."""
    attempts: int = field(name="attempts", default=0)
    warm_estimate: Eigenvalue | None = field(name="warm_estimate", default=None)
    """What became of a warm start."""
    penalty_weight: float = field(name="penalty_weight", default=0.0)
    """If it had to be raised."""
    recipe: Attempt | None = field(name="recipe", default=None)
    """The recurrence that found the root, from which its vector can be made."""
    is_finished: bool = field(name="is_finished", default=False)
    slots: list[int] = field(name="slots", default_factory=list)
    """The number of the vector that holds each root, if their states were made."""
    round: SearchRound | UnsetType = field(name="round", default=UNSET)

    def awaits_orbitals(self, count: int) -> bool:
        """Tell whether a search for `count` states, if its orbitals relax, chooses those next."""
        return not (self.is_finished or (self.round and len(self.roots) < count))


class Application(Struct, frozen=True, eq=False):
    """Asks the ranks to apply H once more."""

    progress: SearchProgress
    params: Floats
    """Of the circuit of a warm start."""
    is_proof: bool = False
    """Whether it is applied to a fixed random vector instead, which tests the machines."""
    is_check: bool = False
    """Whether the estimates are measured instead, which `check_estimates` does."""
    polishes: bool = False
    """Whether each state gets one total spin, and a rough one is measured with H alone."""
    integrals: PackedIntegrals | None = None
    """Over all orbitals. With them, the step chooses the next round instead of applying H."""


def vector_name(slot: int) -> str:
    """Name one of the ranks' vectors, as a run stores it."""
    return f"vector {slot}"
