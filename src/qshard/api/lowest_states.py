"""Trains one circuit until there is evidence that it prepares a molecule's lowest states."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np
from msgspec import structs

from qshard.api.lowest_state import REFIT_STEPS, RESPONSE_STEPS, StateSearch, TrainedState
from qshard.api.several_states import aim_at_several, with_other_momenta, with_starts
from qshard.api.subspace import diagonalised
from qshard.api.targets import Aim
from qshard.api.verdict import doubts
from qshard.api.wanted import Question
from qshard.chemistry import Ansatz, Molecule, jordan_wigner
from qshard.chemistry.axial import momentum_meter, require_harmless_penalty, with_any_momentum
from qshard.chemistry.fci import is_cheap, target_energies
from qshard.chemistry.states.start import with_random_gates, without_forbidden_gates
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem


def lowest_states(
    search: StateSearch, question: Question, earlier: TrainedState | None
) -> list[TrainedState]:
    """Find the states that are asked for. They share one `doubt`, and go on from `earlier`."""
    if search.ansatz.name == "adapt" and (wider := with_other_momenta(question)):
        return _above_other_momenta(search, question, wider, earlier)
    assert isinstance(question.system, Molecule)
    require_harmless_penalty(question.system)
    if question.states == 1:
        return [search.lowest(question, earlier if earlier and earlier.count == 1 else None)]
    return _several(search, question, earlier)


def _above_other_momenta(
    search: StateSearch, question: Question, wider: Question, earlier: TrainedState | None
) -> list[TrainedState]:
    """Train the `wider` question's states, and keep those of the wanted Lz."""
    molecule, count = question.system, question.states
    assert isinstance(molecule, Molecule)
    meter = momentum_meter(molecule)
    assert meter
    earlier = earlier and replace(earlier, molecule=with_any_momentum(earlier.molecule))
    states = _several(search, wider, earlier)
    is_other = [not meter.is_wanted(state.analysis.observables[-1]) for state in states]
    kept = np.sort(np.argsort(is_other, kind="stable")[:count])
    doubt = "a state has another angular momentum" if any(is_other[k] for k in kept) else None
    return [replace(states[k], molecule=molecule, doubt=states[k].doubt or doubt) for k in kept]


def _several(
    search: StateSearch, question: Question, earlier: TrainedState | None
) -> list[TrainedState]:
    molecule, order = question.system, search.spin_order
    assert isinstance(molecule, Molecule)
    aim = aim_at_several(question, search.ansatz.name, order)
    assert aim.state
    spin_weight = max(aim.penalties.spin_squared, search.least_spin_penalty)
    penalty = structs.replace(aim.penalties, spin_squared=spin_weight).operator(molecule, order)
    exact = target_energies(molecule, question.states).tolist() if is_cheap(molecule) else None
    objective, occupied, ends = jordan_wigner(molecule, order) + penalty, aim.state.occupied, []

    def judged(own: StateSearch, found: Ansatz) -> list[TrainedState]:
        states = _eigenstates(own, molecule, found, penalty)
        analyses = [state.analysis for state in states]
        doubt = next(doubts(question, analyses, exact, search.tolerance, occupied), None)
        return [replace(state, doubt=doubt) for state in states]

    search = replace(search, suffices=lambda own, found: not judged(own, found)[0].doubt)
    for own, found in _attempts(search, aim, objective, earlier):
        ends.append(judged(own, found))
        if ends[-1][0].doubt is None:
            return ends[-1]
    return min(ends, key=lambda states: sum(state.energy for state in states))


def followed_states(
    search: StateSearch, molecule: Molecule, earlier: TrainedState
) -> list[TrainedState]:
    """Take a few steps on the circuit as it is, for integrals that have changed a little."""
    search, start = replace(search, starts=earlier.starts), Ansatz(earlier.circuit, earlier.params)
    objective = jordan_wigner(molecule, search.spin_order) + earlier.penalty
    found = search.trained(objective, start, RESPONSE_STEPS)
    return _eigenstates(search, molecule, found, earlier.penalty)


def _attempts(
    search: StateSearch, aim: Aim, objective: PauliSum, earlier: TrainedState | None
) -> Iterator[tuple[StateSearch, Ansatz]]:
    """Yield trained circuits, each with the search that has its starts."""
    molecule, pooled = aim.system, aim.for_pool
    assert isinstance(molecule, Molecule) and isinstance(pooled, Molecule)
    assert aim.state and aim.state.starts
    cold = search.ansatz.build(molecule)
    problem, params = with_starts(Problem(cold.circuit), cold.params, aim.state.starts)
    ways = [(replace(search, starts=aim.state.starts), Ansatz(problem.circuit, params))]
    if earlier and _can_go_on(earlier, molecule, len(problem.starts)):
        warm = replace(search, starts=earlier.starts)
        refitted = warm.trained(objective, Ansatz(earlier.circuit, earlier.params), REFIT_STEPS)
        ways.insert(0, (warm, refitted))
    if search.ansatz.name != "adapt":
        yield from ((own, own.trained(objective, start, search.steps)) for own, start in ways)
        return
    for own, start in ways:
        for _, found in own.grown(pooled, objective, start, is_paired=True):
            yield own, found
        if search.persists:
            shaken = with_random_gates(found, molecule, search.spin_order)
            yield own, next(own.grown(pooled, objective, shaken, is_paired=False))[1]


def _can_go_on(earlier: TrainedState, molecule: Molecule, count: int) -> bool:
    """Tell whether its circuit is for such states, and keeps the symmetry of these orbitals."""
    old, circuit = earlier.molecule, earlier.circuit
    assert earlier.analysis.sector
    return (
        (earlier.count, old.orbitals, old.electrons)
        == (count, molecule.orbitals, molecule.electrons)
        and (old.point_group, old.target) == (molecule.point_group, molecule.target)
        and without_forbidden_gates(circuit, molecule, earlier.analysis.sector.spin_order)
        is circuit
    )


def _eigenstates(
    search: StateSearch, molecule: Molecule, found: Ansatz, penalty: PauliSum
) -> list[TrainedState]:
    assert search.starts
    energy_at = search.energy_function(jordan_wigner(molecule, search.spin_order), found.circuit)
    subspace = diagonalised(lambda point: np.array([energy_at(point)]), found.params, search.starts)
    return [
        search.analysed(molecule, Ansatz(found.circuit, point), penalty, penalty)
        for point in subspace.points
    ]
