"""Ranks with unequal shares and cores get the bits of one rank."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.compiler.planner import Planner, make_plan
from qshard.forecast.sizing import _with_pair_products
from qshard.placement.dealing import split
from qshard.placement.placement import place, place_again, placements, weighted_ownerships
from qshard.placement.streaming import borrowers
from qshard.rank.requests import Evaluate
from tests.cluster.test_short_memory import uccsd
from tests.forecast.test_sector_forecast import problem_of
from tests.support.ranks import outcome_of
from tests.support.rotating import with_narrow_gates

CORES = 3, 1, 2
PLANS = {
    "full": lambda: make_plan(problem_of(8, (4, 4), 40), 8, storage="full"),
    "rotated": lambda: with_narrow_gates(problem_of(8, (4, 4), 40), 2, 3),
    "pairs": lambda: with_pair_products(problem_of(10, (2, 2), 40)),
    "half": lambda: make_plan(uccsd(8)[0], 8, storage="half"),
}


def with_pair_products(problem):
    [plan] = _with_pair_products([make_plan(problem, ranks, storage="sector") for ranks in (8, 1)])
    return plan


@cache
def placed(kind):
    plan = PLANS[kind]()
    ownership = max(weighted_ownerships(plan, CORES, by_size=False), key=lambda own: own.shards)
    return plan, placements(plan, [replace(ownership, cores=CORES)])[-1]


@pytest.mark.parametrize("machines", [[3], [1, 1, 1]], ids=["shared memory", "tcp"])
@pytest.mark.parametrize("kind", PLANS)
def test_a_gradient_has_the_bits_of_one_rank(kind, machines):
    plan, placement = placed(kind)
    assert placement.ownership.doubles_of(0) > 2 * placement.ownership.doubles_of(1)
    request = Evaluate(np.linspace(0.1, 0.4, plan.parameter_count), gradient=True)
    one = outcome_of(plan, 1, request)
    three = outcome_of(plan, 3, request, placement=placement, machines=machines)
    assert (three.energy, three.gradient.tobytes()) == (one.energy, one.gradient.tobytes())


@pytest.mark.parametrize("kind", PLANS)
def test_the_owners_of_a_saved_state_can_be_kept(kind):
    plan, placement = placed(kind)
    again = place_again(plan, placement.ownership, 1, placement.costs)
    assert again.ownership == placement.ownership


def test_borrowed_work_goes_by_cores():
    assert np.bincount(borrowers(placed("rotated")[1].ownership, 4)).tolist() == [6, 2, 4]


@pytest.mark.parametrize(("row_bits", "ranks"), [(0, 2), (2, 7)])
def test_half_storage_goes_on_with_more_ranks_than_it_was_planned_for(row_bits, ranks):
    """With three global rows, a new plan would have its members on the other side."""
    planner = Planner(uccsd(10)[0], storage="half")
    plan = planner._make_plan(split(planner.shapes(1)[0], row_bits, 0))
    assert place(plan, ranks).ownership.ranks == ranks
    request = Evaluate(np.linspace(0.1, 0.4, plan.parameter_count), gradient=True)
    few, many = (outcome_of(plan, count, request) for count in (1 << row_bits, ranks))
    assert (many.energy, many.gradient.tobytes()) == (few.energy, few.gradient.tobytes())
