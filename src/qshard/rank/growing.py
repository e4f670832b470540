"""What rank 0 does between two rounds of ADAPT-VQE: it selects, plans and extends the optimizer.

All of it is a function of the committed run alone, and takes effect only once that is committed.
"""

import math

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.plan import Plan
from qshard.arrays import Floats
from qshard.compiler.planner import grown_plan
from qshard.model.problem import Problem
from qshard.optimizers.growth import NewParameters, grown
from qshard.rank.pool_model import PoolModel
from qshard.rank.queries import States
from qshard.rank.requests import Grow, Grown
from qshard.rank.screening import Screened
from qshard.rank.selection import select


def grow(request: Grow, plan: Plan, screened: Screened, largest: States) -> Grown:
    problem = codec.decode(request.problem, Problem)
    assert problem.adaptation
    model = PoolModel(problem.adaptation, largest)
    slopes = model.slopes(screened.slopes(problem.adaptation.pool.gates, plan.shape))
    answer = next_round(request, problem, model, screened.energy, slopes)
    if answer.optimizer is None:
        return answer
    generators = [*request.chosen.tolist(), *answer.generators.tolist()]
    return replace(answer, plan=codec.encode(grown_plan(plan, problem, generators)))


def next_round(
    request: Grow, problem: Problem, model: PoolModel, energy: float, slopes: Floats
) -> Grown:
    """All of the answer but its plan, from the energy's derivative by each generator."""
    adaptation, chosen = problem.adaptation, len(request.chosen)
    assert adaptation and problem.hamiltonian
    curvatures = model.curvatures(problem.hamiltonian, energy, slopes)
    limits, weight = adaptation.limits_at(energy), math.fsum(abs(problem.hamiltonian.coefficients))
    answer = Grown(*select(model, slopes, curvatures, limits, chosen))
    answer = replace(answer, weight=weight, least_gain=limits.pool_gain)
    if not len(added := answer.generators):
        return answer
    positions = len(request.params) + np.arange(len(added))
    new = NewParameters(positions, slopes[added], curvatures[added])
    return replace(
        answer,
        is_last=chosen + len(added) == adaptation.limits.max_angles,
        optimizer=grown(request.optimizer, request.state, new),
    )
