"""Sets out for several states at once: their starts, and the penalties that keep others above."""

import numpy as np
from msgspec.structs import replace

from qshard.api.notes import ChemistryNotes, ChosenState, Penalties
from qshard.api.targets import Aim, group_of_irrep
from qshard.api.wanted import Question
from qshard.arrays import Floats
from qshard.chemistry import Molecule, SpinLattice, SpinOrder, build_ansatz
from qshard.chemistry.axial import axial_momentum, is_nearly_cylindrical, with_any_momentum
from qshard.chemistry.determinants import Determinants, without_reference
from qshard.chemistry.operators import spin_weight
from qshard.chemistry.states.configurations import StartVectors, leading_configurations
from qshard.chemistry.states.evidence import Expectation
from qshard.chemistry.states.guesses import lowest_guesses
from qshard.chemistry.states.momenta import count_with_intruders
from qshard.chemistry.states.rivals import clearing_shifts
from qshard.chemistry.states.start import with_random_gates
from qshard.chemistry.states.survey import state_name
from qshard.cluster.protocol.options import whole_number
from qshard.errors import InputError
from qshard.model.problem import Problem
from qshard.model.starts import mean_over_starts
from qshard.paths import FilePath
from qshard.units import counted

MOST_STATES = 32
_LEAST_MOMENTUM_SHIFT = 0.08
"""A penalty on Lz is costly, and bars optimised orbitals. So a fifth of the clearance will do."""


def state_count(
    run: FilePath, given: int | None, stored: ChemistryNotes | None, has_determinants: bool
) -> int:
    """Check the number of states that `solve` was given. By default it is the run's, or 1."""
    usual = stored.state_count if stored else 1
    count = usual if given is None else whole_number("states", given, 1, MOST_STATES)
    if stored and count != usual:
        raise InputError(
            f"the run {run} was started for {counted(usual, 'state')}. Go on with it without "
            "--states, or choose another --run"
        )
    if count > 1 and has_determinants:
        raise InputError("several states choose their own starts. Leave out --determinants")
    return count


def aim_at_several(question: Question, ansatz: str, spin_order: SpinOrder) -> Aim:
    """Aim at all states of a question, with a start for each."""
    wanted, count = question.system, question.states
    if isinstance(wanted, SpinLattice) or wanted.spinors or wanted.is_complex:
        raise InputError(
            "one circuit is trained on several states only for electrons with real integrals that "
            "keep the spins apart. For this system's lowest states, use qshard exact --states"
        )
    if ansatz == "hva":
        raise InputError("hva prepares its own start, so it cannot take several. Use adapt")
    if len(guesses := lowest_guesses(wanted, count, spin_order)) < count:
        raise InputError(
            f"starts were found for only {len(guesses)} of these states. Use qshard exact --states"
        )
    starts = leading_configurations(guesses[:count], wanted.orbitals, spin_order, wanted.on_sites)
    starts = replace(starts, has_phases=ansatz == "lucj")
    occupied = Determinants(starts.states, (), ()).occupation(wanted.orbitals, spin_order)
    ceiling = mean_over_starts([guess.energy for guess in guesses[:count]])
    evidence = Expectation(ceiling, ()), group_of_irrep(wanted)
    state = ChosenState(
        state_name(wanted), occupied, wanted.target.multiplicity, *evidence, starts=starts
    )
    spin, momentum = clearing_shifts(wanted, guesses, count)
    momentum *= momentum > _LEAST_MOMENTUM_SHIFT * wanted.energy_scale
    penalties = Penalties(spin_squared=spin * spin_weight(wanted), lz=momentum)
    wanted, start = replace(wanted, occupied=occupied), None
    if wanted.on_sites and ansatz == "adapt":  # The starts' slopes can cancel for every gate.
        start = with_random_gates(build_ansatz("adapt", wanted, spin_order), wanted, spin_order)
    return Aim(wanted, state, penalties, start)


def with_other_momenta(question: Question) -> Question | None:
    """Ask also for lower states of another Lz, if a penalty on those would move the wanted ones.

    That is so in nearly cylindrical orbitals, where an eigenstate has a trace of another Lz.
    """
    molecule, count = question.system, question.states
    if isinstance(molecule, SpinLattice) or molecule.is_complex:
        return None
    if not is_nearly_cylindrical(molecule):
        return None
    if not count < (total := count_with_intruders(molecule, count)) <= MOST_STATES:
        return None
    return Question(with_any_momentum(molecule), total)


def aim_above_other_momenta(question: Question, spin_order: SpinOrder) -> Aim | None:
    """Aim at all the states of `with_other_momenta`, and note which of them are wanted."""
    if not (wider := with_other_momenta(question)):
        return None
    molecule, count = question.system, question.states
    assert isinstance(molecule, Molecule)
    aim, axial = aim_at_several(wider, "adapt", spin_order), axial_momentum(molecule)
    assert aim.state and axial
    name, group = state_name(molecule), group_of_irrep(molecule)
    return aim._replace(state=replace(aim.state, name=name, group=group, wanted=(count, axial)))


def with_starts(
    problem: Problem, params: Floats, starts: StartVectors | None
) -> tuple[Problem, Floats]:
    """Put gates that can prepare any of the starts in place of the circuit's reference."""
    if starts is None:
        return problem, params
    opening, values = starts.opening.circuit(problem.circuit.qubits), starts.values
    circuit = opening.compose(without_reference(problem.circuit))
    return replace(problem, circuit=circuit, starts=values), np.append(values[0], params)
