"""What `solve` found, and how far it is from the true ground state."""

from functools import partial

import numpy as np
from msgspec.structs import replace

from qshard.api.analysis import Analysis, analyze
from qshard.api.connection import Resources, log
from qshard.api.inputs import load_operator
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import dipole_operators
from qshard.api.run_states import ResultAtStep, RunState
from qshard.api.verdict import doubts, momentum_operators, require_momenta, spin_doubts, spin_excess
from qshard.api.wanted import Question
from qshard.arrays import Floats, Numbers
from qshard.chemistry import Molecule, OrbitalBasis, SpinLattice
from qshard.chemistry.states.survey import state_name
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import RunStatus
from qshard.displays import show_briefly
from qshard.errors import RefusedError
from qshard.optimizers.scale import tolerance_scale
from qshard.units import CHEMICAL_ACCURACY, several_of


class Solution(ResultAtStep, frozen=True, eq=False):
    """The trained energy, others to compare it with, the run and its state.

    `status.converged` says only that the optimizer has finished. `converged` also needs evidence
    that the state is the wanted one, within chemical accuracy.
    """

    energy: float
    """Of the trained state, without penalties."""
    reference_energy: float | None
    exact_energy: float | None
    status: RunStatus
    analysis: Analysis
    ccsd_t_energy: float | None = None
    """Where full CI was not computed, and one determinant dominates the state."""
    error: float | None = None
    """The energy above full CI, or else above CCSD(T). None if neither is known."""
    variance: float | None = None
    """Of the energy: zero in an eigenstate. None if the ranks cannot hold two vectors."""
    spin_contamination: float | None = None
    """How far S^2 is from that of a wanted spin. None if the two spins have different orbitals."""
    state: str | None = None
    """The one that was trained for and is compared with, such as "singlet of symmetry A1"."""
    converged: bool = False
    doubt: str | None = None
    """What speaks against a molecule's state being that one."""
    dipole_au: Floats | None = None
    """x, y and z of the whole molecule's dipole, for a geometry or a PySCF object."""
    energies: Floats | None = None
    """With `states`: of each, lowest first. `converged` and `doubt` then cover them all."""
    exact_energies: Floats | None = None
    variances: Floats | None = None
    spins_squared: Floats | None = None
    transition_dipoles_au: Floats | None = None
    oscillator_strengths: Floats | None = None
    """From the lowest state to each other one. The dipoles are lengths."""
    run: str = ""
    """The run's directory, or its name on a standing cluster."""

    def __getitem__(self, state: int) -> RunState:
        """Name one of the states, for `transition` and `overlap`."""
        count = 1 if self.energies is None else len(self.energies)
        return RunState(self.snapshot or self.run, range(count)[state])

    nuclear_gradient: Floats | None = None
    """x, y and z for each atom, in hartree a bohr, once optimised orbitals have converged."""

    @property
    def orbital_basis(self) -> OrbitalBasis | None:
        """The orbitals that the state and its density matrices refer to."""
        return self.analysis.orbital_basis

    @property
    def mo_coeff(self) -> Numbers | None:
        """The coefficients of the frozen orbitals and then of the active ones, as in PySCF."""
        return self.orbital_basis.mo_coeff if self.orbital_basis else None

    _repr_pretty_ = show_briefly


def analyses_of(
    run: RunRef,
    question: Question,
    notes: ChemistryNotes,
    resources: Resources,
    basis: OrbitalBasis | None = None,
) -> list[Analysis]:
    """Measure a run's states for a verdict. The variance needs two vectors, which may not fit.

    A `basis` that gives the run's Hamiltonian too takes the place of any orbitals that it stored.
    """
    dipole = dipole_operators(basis, notes)
    operators = dipole + momentum_operators(question, notes.spin_order)
    measure = partial(analyze, run=run, observables=operators, **resources)
    try:
        found = [measure(state=state, variance=True) for state in range(question.states)]
    except RefusedError as error:
        log.warning("warning: the variance is left out: %s", error)
        found = [measure(state=state) for state in range(question.states)]
    if dipole:
        found = [replace(each, dipole_au=np.array(each.observables[:3])) for each in found]
    return [replace(each, orbital_basis=basis or each.orbital_basis) for each in found]


def solution_from(
    question: Question,
    notes: ChemistryNotes,
    status: RunStatus,
    states: list[Analysis],
    exact: list[float] | None,
) -> Solution:
    """Judge a run's states, warn of any doubt, and describe the lowest."""
    system, chosen, lowest = question.system, notes.state, replace(states[0], observables=[])
    require_momenta(question, states, is_held=bool(notes.penalties.lz))
    if isinstance(system, SpinLattice) or (system.on_sites and len(states) == 1):
        unit = tolerance_scale(load_operator(system, notes.spin_order))
    else:
        unit = system.energy_unit
    energy, tolerance, ccsd_t = lowest.energy, CHEMICAL_ACCURACY * unit, notes.ccsd_t_energy
    assert energy is not None
    if exact or (ccsd_t is not None and ccsd_t > energy + tolerance):
        ccsd_t = None  # The trained energy is an upper bound.
    occupied = chosen.occupied if chosen else None
    doubt = (chosen and chosen.unmet) or next(
        doubts(question, states, exact, tolerance, occupied, ccsd_t), None
    )
    has_left = lowest.sector and lowest.sector.has_left
    if not has_left and (impure := next(spin_doubts(question, states), None)):
        log.warning("warning: spin contamination: %s.", impure)
    name = chosen.name if chosen else "state"
    if notes.optimizes_orbitals and isinstance(system, Molecule) and not system.point_group:
        name = state_name(system)
    if doubt and status.converged:
        names = several_of(name, len(states)) if len(states) > 1 else name
        log.warning("warning: the run has not converged to the lowest %s: %s.", names, doubt)
    excesses = (spin_excess(question, state) for state in states)
    yardstick = exact[0] if exact else ccsd_t
    return Solution(
        energy,
        notes.reference_energy,
        exact[0] if exact else None,
        status,
        lowest,
        ccsd_t_energy=ccsd_t,
        error=None if yardstick is None else energy - yardstick,
        variance=lowest.variance,
        spin_contamination=max((x for x in excesses if x is not None), default=None),
        state=name if chosen else None,
        converged=status.converged and not doubt,
        doubt=doubt,
        dipole_au=lowest.dipole_au,
    )
