"""Chooses the state that `solve` trains for, and with it the reference, start and penalties."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.api.connection import log
from qshard.api.notes import ChemistryNotes, ChosenState, Penalties
from qshard.api.wanted import Question
from qshard.chemistry import Ansatz, Molecule, SpinLattice, SpinOrder, reference_energy
from qshard.chemistry.axial import axial_momentum
from qshard.chemistry.determinants import reference_flips
from qshard.chemistry.operators import spin_weight
from qshard.chemistry.point_groups import Target
from qshard.chemistry.states.evidence import Expectation
from qshard.chemistry.states.rivals import full_name, has_higher_spin, levels_and_rivals
from qshard.chemistry.states.start import (
    START_WEIGHT,
    has_symmetry,
    leading_ansatz,
    penalty_shift,
    without_forbidden_gates,
)
from qshard.chemistry.states.survey import Level, settled
from qshard.chemistry.symmetry import (
    determinant_of,
    is_of_target,
    symmetry_labels,
)
from qshard.model.circuit import Circuit
from qshard.model.problem import Problem
from qshard.model.symmetry import label_of
from qshard.units import CHEMICAL_ACCURACY

_LEAST_WEIGHT = 0.02
_PARTNERS = 2e-4
"""Selected CIs of two components of one degenerate state agree to this, in hartree."""


class Aim(NamedTuple):
    """How a new run sets out for a state."""

    system: Molecule | SpinLattice
    """With the reference determinant, and the state as its target."""
    state: ChosenState | None = None
    penalties: Penalties = Penalties()
    start: Ansatz | None = None
    """For ADAPT-VQE, if the reference alone may lead to another state."""

    @property
    def ceiling(self) -> float | None:
        """An energy above which a state surely lacks chemical accuracy, or nearly so."""
        if self.state is None or isinstance(self.system, SpinLattice):
            return None
        return self.state.expectation.ceiling + CHEMICAL_ACCURACY * self.system.energy_unit / 2

    @property
    def for_pool(self) -> Molecule | SpinLattice:
        """The system, as a closed shell if its starts are singlets, so that a pool pairs spins."""
        state, system = self.state, self.system
        if not (
            state and state.starts and state.multiplicity == 1 and isinstance(system, Molecule)
        ):
            return system
        return system if system.on_sites else replace(system, occupied=(state.occupied[0],) * 2)

    def ways_on_from(self, circuit: Circuit, spin_order: SpinOrder) -> list[Circuit]:
        """Those from which training may go on, as far as their symmetry tells.

        At another geometry an orbital may have another irrep. The first way leaves out the gates
        that would then lose the point group.
        """
        if isinstance(self.system, SpinLattice):
            from qshard.compiler.lowering.lower import lower  # It needs Numba.

            lowered = lower(circuit)
            counts = lowered.counted_qubits, lowered.initial.bit_count()
            return [circuit] if counts == (self.system.qubits, self.system.down) else []
        if self.state is None:
            return [circuit]
        kept = without_forbidden_gates(circuit, self.system, spin_order)
        has_irrep = self.system.target.irrep is not None
        ways = [circuit] if kept is circuit else [kept, circuit]
        return [each for each in ways if has_symmetry(each, self.system, spin_order, has_irrep)]


def aim_at(question: Question, grows: bool, spin_order: SpinOrder) -> Aim:
    """Aim at the lowest state that the question allows, in the symmetry that is likeliest.

    `grows` is for ADAPT-VQE, which can reach any state that lies below its start.
    """
    if not (system := question.surveyed_molecule):
        return Aim(question.system)
    asked, multiplicity = system.target, system.target.multiplicity
    levels, lowest = levels_and_rivals(system, question.is_spin_chosen)
    level = _likeliest(levels, system)

    molecule, start = level.molecule, None
    weight, largest = _weight(level, level, system), float(abs(level.amplitudes).max() ** 2)
    if system.occupied and weight is not None and (asked.keeps_reference or weight > largest / 10):
        molecule = molecule.with_occupation(*system.occupied)
    if grows and _is_ambiguous(level, molecule):
        molecule, start = leading_ansatz(level, spin_order, START_WEIGHT)
    molecule = replace(molecule, target=Target(multiplicity, asked.irrep, keeps_reference=True))

    higher_spins = [each.least for each in lowest if has_higher_spin(each, level)]
    unwanted = min([level.space.lowest_unwanted(), *higher_spins])
    reach = reference_energy(molecule) if grows else level.root.energy
    reach += CHEMICAL_ACCURACY * level.space.scale
    shift = penalty_shift(level, unwanted) if unwanted < reach else 0.0
    penalties = Penalties(
        spin_squared=shift * spin_weight(molecule) if multiplicity else 0.0,
        lz=shift if axial_momentum(molecule) else 0.0,
    )
    assert molecule.occupied
    evidence = Expectation.of(level), group_of_irrep(molecule)
    state = ChosenState(full_name(molecule), molecule.occupied, multiplicity, *evidence)
    return Aim(molecule, state, penalties, start)


def aim_of_run(system: Molecule | SpinLattice, state: ChosenState | None) -> Aim:
    """That of a stored run. If its state is not one of `system`, the run will be refused."""
    if state is None or isinstance(system, SpinLattice):
        return Aim(system)
    filled = {*state.occupied[0], *state.occupied[1]}
    if tuple(map(len, state.occupied)) != system.electrons or filled - {*range(system.orbitals)}:
        return Aim(system)
    target = Target(state.multiplicity, system.target.irrep, keeps_reference=True)
    return Aim(replace(system, occupied=state.occupied, target=target), state)


def is_same_state(system: Molecule | SpinLattice, state: ChosenState | None) -> bool:
    """As far as a run's recipe does not tell, which has an irrep's number but not its group."""
    if isinstance(system, SpinLattice):
        return True
    if state is None:
        return not (system.on_sites and system.target.multiplicity)
    if system.target.irrep is None:
        return True
    if state.group:
        return state.group == group_of_irrep(system)
    assert system.point_group
    groups = [system.point_group] + [system.point_group.abelian] * (not axial_momentum(system))
    return state.name.split()[-1] in (each.irrep_name(system.target.irrep) for each in groups)


def has_spins_of(system: Molecule | SpinLattice, circuit: Circuit) -> bool:
    """A lattice's recipe lacks its spins down, but each circuit of `solve` flips them first."""
    return not isinstance(system, SpinLattice) or len(reference_flips(circuit)) == system.down


def is_run_of(system: Molecule | SpinLattice, problem: Problem) -> bool:
    """Whether a run with this Hamiltonian is also for its electrons or spins, and its target."""
    notes = ChemistryNotes.of(problem)
    if isinstance(system, SpinLattice):
        return not notes.recipe or has_spins_of(system, problem.circuit)
    if notes.electrons != system.electrons:
        return False
    if (state := notes.state) is None:
        return not notes.recipe or is_same_state(system, None)
    reference = np.array([determinant_of(state.occupied, system.orbitals)])
    is_allowed = bool(is_of_target(system, reference)[0])
    return (
        is_allowed
        and is_same_state(system, state)
        and state.group in (None, group_of_irrep(system))
    )


def group_of_irrep(molecule: Molecule) -> str | None:
    group = molecule.point_group
    return group.name if group and molecule.target.irrep is not None else None


def _likeliest(levels: list[Level], molecule: Molecule) -> Level:
    """Where neither full CI nor the selected one can tell, the reference's symmetry is kept."""

    def own_among(levels: list[Level]) -> Level:
        return next((x for x in levels if _weight(x, x, molecule) is not None), levels[0])

    own = own_among(levels)
    if all(each.space is own.space for each in levels):
        return own
    is_beaten = levels[0].estimate < own.estimate - _PARTNERS * own.space.unit
    if exact := settled(levels, may_wait=is_beaten):
        return own_among([each for each in levels if each.space in exact])
    if is_beaten:
        log.warning("warning: a state of another symmetry may lie lower; --irrep chooses one.")
    return own


def _weight(level: Level, state: Level, molecule: Molecule) -> float | None:
    """Of the molecule's reference in a `state`. None if it has not the level's symmetry."""
    if molecule.occupied is None:
        return None
    reference = determinant_of(molecule.occupied, molecule.orbitals)
    determinants = level.space.determinants
    if label_of(determinants[:1] ^ reference, symmetry_labels(level.space.molecule))[0]:
        return None
    return float(np.sum(abs(state.amplitudes[determinants == reference]) ** 2))


def _is_ambiguous(level: Level, molecule: Molecule) -> bool:
    """Whether the reference has much of another low state, or other spins, or little of this."""
    assert molecule.occupied
    alpha, beta = map(set, molecule.occupied)
    others = (Level(level.space, root) for root in level.space.roots if root is not level.root)
    rival = max((_weight(level, each, molecule) or 0.0 for each in others), default=0.0)
    is_mixed = molecule.restricted and not (alpha <= beta or beta <= alpha)
    return is_mixed or (_weight(level, level, molecule) or 0.0) < max(2 * rival, _LEAST_WEIGHT)
