"""Chooses the state that `solve` trains for, and with it the reference, start and penalties."""

from typing import NamedTuple

from msgspec.structs import replace

from qshard.api.notes import ChosenState, Penalties
from qshard.api.wanted import Question
from qshard.chemistry import Ansatz, Molecule, SpinLattice, SpinOrder, reference_energy
from qshard.chemistry.axial import axial_momentum
from qshard.chemistry.operators import spin_weight
from qshard.chemistry.point_groups import Target
from qshard.chemistry.states.evidence import Expectation
from qshard.chemistry.states.momenta import has_skipped_states
from qshard.chemistry.states.reference import likeliest, start_for
from qshard.chemistry.states.rivals import full_name, has_higher_spin, levels_and_rivals
from qshard.chemistry.states.start import (
    has_symmetry,
    penalty_shift,
    without_forbidden_gates,
)
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.units import CHEMICAL_ACCURACY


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
    level = likeliest(levels, system)

    molecule, start = start_for(level, system, grows, spin_order)
    molecule = replace(molecule, target=Target(multiplicity, asked.irrep, keeps_reference=True))

    higher_spins = [each.least for each in lowest if has_higher_spin(each, level)]
    unwanted = min([level.space.lowest_unwanted(), *higher_spins])
    reach = reference_energy(molecule) if grows else level.root.energy
    reach += CHEMICAL_ACCURACY * level.space.scale
    shift = penalty_shift(level, unwanted) if unwanted < reach else 0.0
    penalties = Penalties(
        spin_squared=shift * spin_weight(molecule) if multiplicity else 0.0,
        lz=shift if axial_momentum(system) else 0.0,
    )
    assert molecule.occupied
    evidence = Expectation.of(level), group_of_irrep(molecule)
    state = ChosenState(full_name(molecule), molecule.occupied, multiplicity, *evidence)
    return Aim(molecule, state, penalties, start)


def aim_of_run(system: Molecule | SpinLattice, state: ChosenState | None, has_labels: bool) -> Aim:
    """That of a stored run. If its state is not one of `system`, the run will be refused."""
    if state is None or isinstance(system, SpinLattice):
        return Aim(system)
    filled = {*state.occupied[0], *state.occupied[1]}
    if tuple(map(len, state.occupied)) != system.electrons or filled - {*range(system.orbitals)}:
        return Aim(system)
    count = len(state.starts.amplitudes) if state.starts else 1
    if has_skipped_states(system, count, state.expectation.ceiling, has_labels):
        raise InputError(
            "the run aims at a higher state than the wanted one, as those of earlier releases can "
            "for distant atoms or another ORBSYM. Choose another --run"
        )
    target = Target(state.multiplicity, system.target.irrep, keeps_reference=True)
    return Aim(replace(system, occupied=state.occupied, target=target), state)


def group_of_irrep(molecule: Molecule) -> str | None:
    group = molecule.point_group
    return group.name if group and molecule.target.irrep is not None else None
