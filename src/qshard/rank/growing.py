"""What rank 0 does between two rounds of ADAPT-VQE: it selects, plans and extends the optimizer.

All of it is a function of the committed run alone, and takes effect only once that is committed.
"""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.plan import Plan
from qshard.arrays import Floats
from qshard.chemistry.relaxed_problem import in_orbitals
from qshard.compiler.planner import grown_plan
from qshard.model.problem import Problem
from qshard.model.starts import mean_over_starts
from qshard.numerics.custody import Custody
from qshard.optimizers.growth import NewParameters, grown
from qshard.optimizers.noise import without_noise
from qshard.rank.idle_orbitals import for_idle_orbitals
from qshard.rank.insertion import appended, inserted
from qshard.rank.pool_model import PoolModel
from qshard.rank.queries import States
from qshard.rank.requests import Grow, Grown
from qshard.rank.screening import Screened
from qshard.rank.selection import select

_LEAST_GAIN_SHARE = 0.1
"""If a round has gained less than this share of what the next promises, the next is appended."""


def grow(
    request: Grow, plan: Plan, measured: Sequence[tuple[Screened, States]], custody: Custody
) -> Grown:
    """Work out the next round from each start's screening and largest amplitudes."""
    problem = custody.keep("problem's numbers", codec.decode(request.problem, Problem))
    assert problem.adaptation
    screenings, largest = zip(*measured, strict=True)
    gates, energies = problem.adaptation.pool.gates, [found.energy for found in screenings]
    model = PoolModel.of_mean(problem.adaptation, largest, energies)
    slopes = mean_over_starts([model.slopes(one.slopes(gates, plan.shape)) for one in screenings])
    energy, is_estimated = mean_over_starts(energies), screenings[0].is_estimated
    present = replace(problem, hamiltonian=in_orbitals(problem, request.orbitals).hamiltonian)
    answer = next_round(request, present, model, energy, slopes, is_estimated)
    custody.keep("results", answer)
    if answer.optimizer is None:
        return answer
    generators = [*request.chosen.tolist(), *answer.generators.tolist()]
    return replace(answer, plan=codec.encode(grown_plan(plan, problem, generators, answer.layers)))


def next_round(
    request: Grow,
    problem: Problem,
    model: PoolModel,
    energy: float,
    slopes: Floats,
    is_estimated: bool = False,
) -> Grown:
    """Work out all of the answer but its plan, from the energy's derivative by each generator."""
    adaptation, chosen = problem.adaptation, len(request.chosen)
    assert adaptation and problem.hamiltonian
    limits, weight = adaptation.limits_at(energy), math.fsum(abs(problem.hamiltonian.coefficients))
    if request.state.drops_noise:  # All that is dropped stays below the pool's limit together.
        slopes = without_noise(slopes, weight, 1.0, limits.pool_gradient / max(len(slopes), 1))
    curvatures = model.curvatures(problem.hamiltonian, energy, slopes)
    answer = Grown(*select(model, slopes, curvatures, limits, chosen))
    answer = replace(answer, weight=weight, least_gain=limits.pool_gain, is_estimated=is_estimated)
    if (space := problem.relaxation) and not len(answer.generators):
        added = for_idle_orbitals(adaptation, space, request.chosen, slopes)
        answer = replace(answer, generators=added)
    if not len(added := answer.generators):
        return answer
    if request.layers is not None and limits.batch == 1:
        # This batch asks for the shortest circuit, so a gate stands where its slope was measured.
        answer = replace(answer, layers=(np.arange(chosen + 1),))
    elif request.layers is not None:
        promised = math.fsum(slopes[added] * slopes[added] / curvatures[added]) / 2
        is_stuck = request.last_gain < _LEAST_GAIN_SHARE * min(promised, answer.pool_gain)
        generators = np.concatenate([request.chosen, added])
        layers = (appended if is_stuck else inserted)(request.layers, generators, model)
        has_inserted = bool(np.concatenate(layers)[chosen:].min() < chosen)
        answer = replace(answer, layers=layers, has_inserted=has_inserted)
    positions = len(request.params) + np.arange(len(added))
    new = NewParameters(
        positions, slopes[added], curvatures[added], answer.has_inserted or is_estimated
    )
    return replace(
        answer,
        is_last=chosen + len(added) == adaptation.limits.max_angles,
        optimizer=grown(request.optimizer, request.state, new),
    )
