"""Small plans of every kind that may round to a grid, each with its problem and parameters."""

from functools import cache

import numpy as np
import pytest

from qshard.arithmetic import grid_steps
from qshard.compiler import rounding
from qshard.compiler.planner import make_plan
from qshard.compiler.sector.stages import segments
from qshard.model.problem import Problem
from qshard.placement.costs import Costs
from qshard.rank import health
from tests.compiler.pinned import excitations
from tests.rank import test_doubled_terms as doubled_terms
from tests.rank import test_even_tour as even_tour
from tests.rank import test_half_storage as half_storage
from tests.rank import test_late_terms as late_terms
from tests.rank import test_product_start as product_start
from tests.rank import test_sector_sweeps as sector_sweeps
from tests.rank import test_spin_penalty as spin_penalty
from tests.support import random_problems as random
from tests.support.kept_states import layers
from tests.support.lending import lent_plan
from tests.support.operators import force_rotated_bases

RANKS = 4


def rounded(problem, plan):
    """Give the plan a grid, with a rounding before even its smallest exchanges."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(rounding, "_LEAST_SENT", 1e-9)
        found = rounding.with_grid(plan, problem.hamiltonian)
    assert found.grid
    return found


def coarsen(monkeypatch, factor=2.0**20):
    """Raise the budget and the checks' tolerances alike, far above ordinary rounding."""
    for module, names in (
        (grid_steps, ("BUDGET", "_MOST_UNDONE", "_MOST_OF_LAM")),
        (health, ("BUDGET", "_LEAST_TOLERANCE")),
    ):
        for name in names:
            monkeypatch.setattr(module, name, factor * getattr(module, name))


def as_if_large(problem, storage, ranks=RANKS, **options):
    """Plan with the drop passes and direct passes of a large state."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(segments, "PLANNED", Costs(450.0, 0.0, 0.0))
        return make_plan(problem, ranks, storage=storage, **options)


def _visits():
    problem = lent_plan(RANKS, 0)[0]
    with pytest.MonkeyPatch.context() as patch:
        force_rotated_bases(patch)
        return problem, make_plan(problem, 2 * RANKS)


def _made(storage, make):
    def planned():
        problem = make(np.random.default_rng(len(storage)))
        return problem, as_if_large(problem, storage)

    return planned


PLANS = {
    "layers": _made(
        "full", lambda rng: Problem(layers(14), random.random_pauli_sum(rng, 14, 40, max_weight=3))
    ),
    "full": _made(
        "full",
        lambda rng: Problem(
            random.random_circuit(rng, 13, 90), random.random_pauli_sum(rng, 13, 40)
        ),
    ),
    "visits": _visits,
    "lent": lambda: lent_plan(RANKS, 2),
    "uccsd": _made("sector", lambda rng: sector_sweeps.problem_of("uccsd", rng)[0]),
    "complex": _made("sector", lambda rng: sector_sweeps.problem_of("complex", rng)[0]),
    "irrep": _made("irrep", lambda _: excitations(8, 4, 40, irreps=2)),
    "half": _made("half", lambda _: half_storage.problem_of(7, (3, 3))[0]),
    "even": lambda: (even_tour.problem_of("closed")[0], even_tour.planned("closed", 2)),
    "spin penalty": lambda: spin_penalty.planned_evenly()[:2],
    "late terms": lambda: (late_terms.problem_of("lucj")[0], late_terms.planned("lucj", True)),
    "doubled": lambda: (
        doubled_terms.problem_of()[0],
        doubled_terms.planned("interleaved", True, 2),
    ),
    "product": lambda: (product_start.problem_of("lucj")[0], product_start.planned("lucj")),
}


@cache
def case(kind):
    """Return a problem, its parameters, its plan, and that plan with a grid."""
    problem, plan = PLANS[kind]()
    params = np.random.default_rng(len(kind)).uniform(-1, 1, plan.parameter_count)
    return problem, params, plan, rounded(problem, plan)
