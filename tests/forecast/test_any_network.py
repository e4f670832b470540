"""Without a rank count, one plan must serve whatever ranks the cluster's speeds call for."""

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.compiler.planner import Planner
from qshard.forecast.machines import Machines, fewest_as_quick
from qshard.forecast.sizing import _seconds, _with_pair_products, plan_for_job
from qshard.rank.requests import Evaluate
from tests.forecast.test_sector_forecast import problem_of
from tests.support.ranks import outcome_of


@pytest.mark.parametrize(("scale", "limit"), [(4096, 1.25), (1, 1.7)], ids=["direct", "rotated"])
def test_one_plan_is_close_to_the_best_on_each_network(scale, limit):
    """On one rank, a tour through rotated bases takes half as long again as a single stop."""
    problem = problem_of(16, (5, 5), 60)
    planner = Planner(replace(problem, hamiltonian=scale * problem.hamiltonian), storage="auto")
    machines, counts = Machines(4, 1, nodes=4, cores=4), (4, 2, 1)
    found = _seconds(plan_for_job(planner, machines, None, advise=False), counts, machines, None)
    own = [_seconds(planner.plan(ranks), [ranks], machines, None) for ranks in counts]
    assert [fewest_as_quick(times) for times in found[::2]] == [1, 4]
    for times, *others in zip(found, *own, strict=True):
        assert times[fewest_as_quick(times)] <= limit * min(min(k.values()) for k in others)


def test_gates_for_many_ranks_go_with_the_pair_products_of_one():
    planner = Planner(problem_of(14, (3, 3), 60), storage="auto")
    alone, request = planner.plan(1), Evaluate(np.linspace(0.3, 1, 5), gradient=True)
    [mixed] = _with_pair_products([planner.plan(4), alone])
    expected, one, three = (
        outcome_of(*each, request) for each in ((alone, 1), (mixed, 1), (mixed, 3))
    )
    assert one.energy == pytest.approx(expected.energy, abs=1e-10, rel=0)
    np.testing.assert_allclose(one.gradient, expected.gradient, atol=1e-10, rtol=0)
    assert (three.energy, three.gradient.tobytes()) == (one.energy, one.gradient.tobytes())
