"""A run's procedure, carried out in this process. Nobody can resume it, so nothing is written."""

import math

import numpy as np
from msgspec.structs import replace

from qshard.api.in_process.sector import Rotations, SmallSector, mean_of
from qshard.arrays import Floats
from qshard.chemistry import Ansatz
from qshard.model.problem import Problem
from qshard.model.starts import mean_over_starts, start_points
from qshard.optimizers.curvatures import estimate_curvatures
from qshard.optimizers.method import alone, length_of
from qshard.optimizers.self_test import check_optimizer
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.update import initial_state, update
from qshard.procedures.kinds import procedure_of
from qshard.procedures.procedure import Ask, Commit, JointAnswer, Read, next_action
from qshard.procedures.training import SplitProblem
from qshard.rank.growing import next_round
from qshard.rank.pool_model import LARGEST_AMPLITUDES, PoolModel
from qshard.rank.requests import Grow, Outcome, Step
from qshard.state.layout import Shape
from qshard.state.ownership import Ownership
from qshard.storage.growth import Growth
from qshard.storage.history import Series
from qshard.storage.manifest import PSI, RunSpec, first_entry, params_of
from qshard.storage.state import StoredState

_UNDIGESTED = {PSI: StoredState(Shape(0, True, 0), (), Ownership(0, (0, 1)), b"")}


def trained(
    sector: SmallSector, problem: Problem, params: Floats, settings: OptimizerSettings, steps: int
) -> Ansatz:
    """Find what `train` would, to rounding. `sector` takes the place of the ranks."""
    hamiltonian, adaptation, gates = problem.hamiltonian, problem.adaptation, sector.circuit
    assert hamiltonian
    check_optimizer(settings, 0)
    matrix, weight = sector.matrix(hamiltonian), math.fsum(abs(hamiltonian.coefficients))
    state, grows = initial_state(settings, params, estimate_curvatures(problem)), bool(adaptation)
    spec = RunSpec(
        problem="", plan="", arithmetic=0, initial_params=params, optimizer=settings, grows=grows
    )
    run = procedure_of(spec.kind)(first_entry(spec), steps)
    actions = run.actions(())
    answer: object = None
    fixed = len(problem.starts[0]) if problem.starts else 0
    while action := next_action(actions, answer):
        match action:
            case Ask(Step(step)):
                points = start_points(state.point, problem.starts)
                psis = (sector.state(gates, at) for at in points)
                pairs = [(psi, matrix.times(psi)) for psi in psis]
                means = [hamiltonian.constant + mean_of(*pair) for pair in pairs]
                gradients = [sector.gradient(gates, at, *pairs[k]) for k, at in enumerate(points)]
                found, gradient = mean_over_starts(means), mean_over_starts(gradients)
                turns = np.where(np.arange(len(gradient)) < fixed, np.inf, 1.0)
                move = update(settings, state, step, found, gradient, 0, alone, weight, turns)
                if move.accepted or step == 1:
                    energy, energies, vectors = found, means, pairs
                outcome = Outcome(energy=found, gradient_norm=length_of(gradient, alone))
                state = move.state
                answer = JointAnswer(outcome.after(move), _UNDIGESTED, [state])
            case Ask(Grow() as request) if adaptation:
                largest = [sector.largest(psi, LARGEST_AMPLITUDES) for psi, _ in vectors]
                model = PoolModel.of_mean(adaptation, largest, energies)
                slopes = mean_over_starts([sector.pool_slopes(*pair) for pair in vectors])
                grown = next_round(request, problem, model, energy, slopes)
                answer = JointAnswer(Outcome(grown=grown), _UNDIGESTED)
            case Read():
                answer = SplitProblem(b"", None)  # Only ranks need the problem sent to them.
            case Commit(advance, is_step):
                history = Series(recent=(None,) * (run.step + is_step))  # Only its length is read.
                run.entry = replace(run.entry, steps=history, **advance.fields_for(run.entry))
                if advance.manifest and len(advance.manifest.params) > len(state.point):
                    assert advance.growth
                    gates = _grown_gates(sector, advance.growth, len(params))
                    state = advance.manifest.optimizer
    if run.entry.growth:
        problem = problem.grown(run.entry.growth.chosen.tolist(), run.entry.growth.layers)
    return Ansatz(problem.circuit, params_of(run.entry))


def _grown_gates(sector: SmallSector, growth: Growth, first: int) -> Rotations:
    """Return the start and the generators after it, whose parameters are numbered from `first`."""
    assert growth.layers
    gates, pool, order = sector.circuit, sector.pool, np.concatenate(growth.layers)
    places, members = np.nonzero(growth.chosen[order, None] == pool.owners)
    numbers = order[places]
    added = pool.moves[members], first + numbers, pool.factors[members], pool.constants[members]
    return Rotations._make(map(np.concatenate, zip(gates, added, strict=True)))
