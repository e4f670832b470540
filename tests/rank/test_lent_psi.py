"""psi lent to H's stops: right values, and the same bits on any ranks and in any memory."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

from qshard.model import reference
from qshard.rank.requests import Evaluate
from tests.support.lending import AMPLE, lent_plan, placed
from tests.support.ranks import run_ranks

PLANS = {
    "one stop": (4, 0, ("ry", "rz")),
    "home is a stop": (8, 2),
    "four stops travel": (8, 1, ("ry", "rz"), "blocked", False),
}


def params_of(plan):
    return np.random.default_rng(2).normal(size=plan.parameter_count)


def outcomes(plan, ranks, spare_bytes=AMPLE, params=None, **options):
    params = params_of(plan) if params is None else params
    requests = [Evaluate(params, True, True), Evaluate(params), Evaluate(params, True)]
    results = run_ranks(
        plan, ranks, requests, placement=placed(plan, ranks, spare_bytes), **options
    )
    return [reports[0].outcome for reports in results]


def bits_of(found):
    both, alone, again = found
    assert again.gradient.tobytes() == both.gradient.tobytes()
    return both.energy, both.variance, both.gradient.tobytes(), alone.energy


@pytest.mark.parametrize("name", PLANS)
def test_values_are_right_and_keep_their_bits_on_any_ranks_and_in_any_memory(name):
    problem, plan = lent_plan(*PLANS[name])
    found = outcomes(plan, PLANS[name][0], transport="tcp")
    energy, gradient = reference.energy_and_gradient(
        problem.circuit, problem.hamiltonian, params_of(plan)
    )
    assert_allclose([found[0].energy, found[1].energy], energy, rtol=0, atol=1e-10)
    assert_allclose(found[0].gradient, gradient, rtol=0, atol=1e-10)
    for ranks, spare_bytes, options in (
        (1, 0, {"threads": 3}),
        (3, 0, {"transport": "tcp"}),
        (7, 20_000, {"machines": [3, 2, 2], "threads": 2}),
        (16, AMPLE, {}),
    ):
        assert bits_of(outcomes(plan, ranks, spare_bytes, **options)) == bits_of(found)
