"""What a problem says beyond its circuit if its states are eigenvectors, which no circuit makes."""

from msgspec import UNSET, Struct, UnsetType, field

from qshard.arrays import Floats, Ints
from qshard.model.circuit import Circuit, Gate
from qshard.model.pauli import PauliSum

LANCZOS_VECTORS, CONJUGATE_VECTORS = 2, 4
"""For one state, by Lanczos's method and by conjugate gradients. More give Davidson's method."""


class Space(Struct, frozen=True, kw_only=True):
    """The storage of the vectors, in place of the one that the circuit's gates would give."""

    real: bool = field(name="real")
    vectors: int = field(name="vectors")
    reference: int = field(name="reference")
    flips: tuple[int, ...] = field(name="flips")
    """Each basis state that has an amplitude differs from `reference` by a sum of these."""
    row_axes: int = field(name="row_axes", default=0)
    counts: tuple[tuple[int, int], ...] = field(name="counts", default=())
    labels: tuple[int, ...] = field(name="labels", default=())
    irrep: int = field(name="irrep", default=0)
    """Those of a sector. Without `counts` the full vector is stored."""

    def suits(self, storage: str) -> bool:
        """Tell whether it is what this value of `--storage` asks for."""
        asked = {"full": not self.counts, "sector": self.counts, "irrep": self.labels}
        return bool(asked.get(storage, storage == "auto"))


class KnownState(Struct, frozen=True, eq=False):
    """An eigenstate of a space so small that it was diagonalised beforehand."""

    states: Ints = field(name="states")
    amplitudes: Floats = field(name="amplitudes")


class EigenSearch(Struct, frozen=True, eq=False, kw_only=True):
    """Which eigenstates are wanted, and what the solver knows of them beforehand."""

    count: int = field(name="count")
    conserved: tuple[int, ...] = field(name="conserved")
    """The masks in which a wanted state has as many ones as the space's reference."""
    tolerances: tuple[float, float] = field(name="tolerances")
    """The residual at which a state is done: the second if it is rebuilt from a recurrence."""
    unit: float = field(name="unit")
    """A typical size of the couplings: a hartree for a molecule."""
    diagonal: PauliSum = field(name="diagonal")
    """The terms of the preconditioner, which have only Z."""
    level: float | None = field(name="level", default=None)
    """Random starts have less of the basis states whose diagonal lies far above this."""
    known: tuple[KnownState, ...] = field(name="known", default=())
    """The wanted states, if they are known. Otherwise the starts are random."""
    is_warm: bool = field(name="is_warm", default=False)
    """Whether the circuit's state is refined first, for an early estimate."""
    penalty: PauliSum | None = field(name="penalty", default=None)
    """It commutes with the Hamiltonian, is 0 on the wanted states, and at least 1 on others."""
    penalty_weight: float = field(name="penalty_weight", default=0.0)
    """At first. It is raised if an unwanted state is found."""
    spin_squared: PauliSum | None = field(name="spin_squared", default=None)
    measures_leaving: bool | UnsetType = field(name="measures_leaving", default=UNSET)
    """Whether the last step measures the residuals with the terms of H that leave the span."""
    weights: tuple[float, ...] | UnsetType = field(name="weights", default=UNSET)
    """If the orbitals relax: each state's share of the mean energy that they lower."""

    @property
    def resolution(self) -> float:
        """The error that a reported energy or residual may have."""
        return 1e-10 * min(self.unit, 1.0)


def basis_state_circuit(qubits: int, state: int) -> Circuit:
    """Make the circuit that stands in such a problem where there is none."""
    return Circuit(qubits, [], [Gate("x", (k,)) for k in range(qubits) if state >> k & 1])
