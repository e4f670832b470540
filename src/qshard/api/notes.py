"""What is known about a problem beyond its circuit and operator. A run keeps it."""

from collections.abc import Iterable
from functools import partial
from typing import Any, Self

import msgspec
import numpy as np
from msgspec import Struct, field

from qshard.chemistry import Molecule, SpinOrder, penalty_operator
from qshard.chemistry.axial import AxialMomentum, axial_momentum
from qshard.chemistry.determinants import Determinants
from qshard.chemistry.molecule import Occupation
from qshard.chemistry.states.configurations import StartVectors
from qshard.chemistry.states.evidence import Expectation
from qshard.cluster.protocol.events import Event, Notice
from qshard.errors import InputError
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem

_KEY = "chemistry"
_VALID_CCSD_T = "single-reference CCSD(T)"
"""Formats up to 4 have "CCSD(T)", which may not be valid for its molecule, and is passed over."""
_CHECKED_FULL_CI = "target's full CI"
"""Releases up to 0.4.0 have "full CI", which may be that of another state, and is passed over."""


class Penalties(Struct, frozen=True, omit_defaults=True):
    """Weights in hartree of terms that vanish in the molecule's own sector and lowest spin."""

    number: float = field(name="number", default=0.0)
    sz: float = field(name="sz", default=0.0)
    spin_squared: float = field(name="spin_squared", default=0.0)
    lz: float = field(name="lz", default=0.0)
    """The least by which other angular momenta are raised, if the target is a linear molecule's."""

    def __bool__(self) -> bool:
        return bool(self.number or self.sz or self.spin_squared or self.lz)

    def __reduce__(self) -> tuple[Any, ...]:
        return partial(Penalties, **self.stated), ()

    @property
    def stated(self) -> dict[str, float]:
        """The weights that were given, also as 0."""
        weights = msgspec.structs.asdict(self).items()
        return {name: x for name, x in weights if x is not getattr(Penalties(), name)}

    def operator(
        self, molecule: Molecule, spin_order: SpinOrder, axial: AxialMomentum | None = None
    ) -> PauliSum:
        """The weighted terms, to add to the molecule's Hamiltonian."""
        weights = {"number": self.number, "sz": self.sz, "spin_squared": self.spin_squared}
        terms = penalty_operator(molecule, spin_order, **weights)
        if not self.lz:
            return terms
        if not (self.lz > 0 and (axial := axial or axial_momentum(molecule))):
            raise InputError("a penalty on Lz is positive, and needs an irrep of a linear molecule")
        return terms + self.lz * axial.penalty(molecule.orbitals, spin_order)


class ChosenState(Struct, frozen=True, omit_defaults=True):
    """The state that `solve` trains for."""

    name: str = field(name="name")
    occupied: Occupation = field(name="occupied")
    multiplicity: int | None = field(name="multiplicity")
    expectation: Expectation = field(name="expectation")
    group: str | None = field(name="group", default=None)
    """The point group in which an irrep was asked for."""
    unmet: str | None = field(name="unmet", default=None)
    """A wish of the source that release 0.3.0 passed over. New runs are refused instead."""
    starts: StartVectors | None = field(name="starts", default=None)
    """If it is the lowest of several, which have one start each. The ceiling is their mean's."""
    wanted: tuple[int, AxialMomentum] | None = field(name="wanted", default=None)
    """If lower states of another Lz are trained too: how many states are wanted, and their Lz."""


class ChemistryNotes(Struct, frozen=True, omit_defaults=True):
    """The molecule behind a problem: its size, electrons and spin order, and `solve`'s choices.

    They are part of a run's identity, so `train` puts nothing here that depends on the machine.
    """

    orbitals: int = field(name="orbitals", default=0)
    electrons: tuple[int, int] | None = field(name="electrons", default=None)
    """Spin up and spin down."""
    spin_order: SpinOrder = field(name="spin_order", default="interleaved")
    restricted: bool = field(name="restricted", default=True)
    spinors: bool = field(name="spinors", default=False)
    """Whether the spins mix, so that only the sum of `electrons` is conserved."""
    spin_sites: bool = field(name="spin_sites", default=False)
    """Whether the qubits are the spins of a lattice, and so no orbitals."""
    on_sites: bool = field(name="on_sites", default=False)
    """Whether this is a lattice of either kind, whose energies are not in hartree."""
    penalties: Penalties = field(name="penalties", default=Penalties())
    """Those that the problem's Hamiltonian includes."""
    reference_energy: float | None = field(name="reference_energy", default=None)
    exact_energy: float | None = field(name="exact_energy", default=None)
    ccsd_t_energy: float | None = field(name="ccsd_t_energy", default=None)
    is_judged_as_asked: bool = field(name="is_judged_as_asked", default=False)
    """Earlier releases took both energies within the symmetry that their search had chosen."""
    recipe: str = field(name="recipe", default="")
    """A hash of the choices that `solve` was given."""
    ansatz: dict[str, Any] = field(name="ansatz", default_factory=dict)
    warm_start: str | None = field(name="warm_start", default=None)
    """Two of those choices, for a later `solve` that does not give them again."""
    warm_start_source: tuple[str, str] | None = field(name="warm_start_source", default=None)
    """That run as it was given, and a hash of the result that it had."""
    state: ChosenState | None = field(name="state", default=None)
    axial: AxialMomentum | None = field(name="axial", default=None)
    """What a penalty on Lz is made of."""
    determinants: Determinants | None = field(name="determinants", default=None)
    """The start that `solve` was given."""
    optimizes_orbitals: bool = field(name="optimizes_orbitals", default=False)
    """Then no yardstick is recorded, since it holds only for one step's orbitals."""

    @classmethod
    def of(cls, problem: Problem) -> Self:
        return msgspec.json.decode(problem.notes.get(_KEY, "{}"), type=cls)

    @classmethod
    def order_of(cls, problem: Problem) -> SpinOrder | None:
        """Read the problem's spin order, if a molecule or the user has stated it."""
        notes = cls.of(problem)
        return notes.spin_order if _KEY in problem.notes and not notes.spin_sites else None

    @property
    def state_count(self) -> int:
        """How many states `solve` was asked for."""
        if self.state and self.state.wanted:
            return self.state.wanted[0]
        return len(self.state.starts.amplitudes) if self.state and self.state.starts else 1

    @property
    def yardstick(self) -> tuple[str, float] | None:
        """The name and value of the best energy to compare with."""
        known = ("full CI", self.exact_energy), ("CCSD(T)", self.ccsd_t_energy)
        return next(((name, energy) for name, energy in known if energy is not None), None)

    @property
    def remark(self) -> str | None:
        """The yardstick, as the message of a notice."""
        if self.yardstick is None or self.optimizes_orbitals:
            return None
        name = _VALID_CCSD_T if self.exact_energy is None else _CHECKED_FULL_CI
        return f"{name} energy: {self.yardstick[1]!r}"

    def with_remarks(self, history: Iterable[Event]) -> Self:
        """Add the yardsticks that were computed after the run began."""
        notices = (
            each for each in history if isinstance(each, Notice) and each.kind == "yardstick"
        )
        parts = (each.message.partition(" energy: ") for each in notices)
        found = {name: float(energy) for name, _, energy in parts}
        return msgspec.structs.replace(
            self,
            exact_energy=found.get(_CHECKED_FULL_CI),
            ccsd_t_energy=found.get(_VALID_CCSD_T, self.ccsd_t_energy),
        )

    def stored(self) -> dict[str, str]:
        return {_KEY: msgspec.json.encode(self).decode()}

    def without_penalties(self, hamiltonian: PauliSum) -> PauliSum:
        if not self.penalties or self.electrons is None:
            return hamiltonian
        one_body, two_body = (np.zeros((self.orbitals,) * axes) for axes in (2, 4))
        sector = Molecule.from_integrals(0.0, one_body, two_body, self.electrons)
        return hamiltonian - self.penalties.operator(sector, self.spin_order, self.axial)
