"""Placements for machines that differ, or whose memory is short."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.compiler.planner import Planner, make_plan
from qshard.forecast.fitting import can_hold, place_on, shares_of
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.forecast.machines import Host, Machines, fineness
from qshard.forecast.memory import Memory
from qshard.forecast.sizing import plan_for_job
from qshard.forecast.step_time import step_time
from qshard.model.problem import Problem
from qshard.placement.loads import balanced, fullest_load, largest_first
from qshard.placement.placement import place
from tests.forecast.test_sector_forecast import problem_of

QUICK_LINKS = Hardware(2, network_bytes_per_s=100e9 / 8)
MIXED = [Host(1, 2), Host(1, 1)] * 4


@cache
def sector_plan():
    return make_plan(problem_of(18, (9, 9), 12), 8, storage="sector")


def test_shares_follow_the_cores():
    plan = sector_plan()
    on_small = step_time(plan, place(plan, 8), replace(QUICK_LINKS, cores_per_rank=1))
    on_mixed = step_time(plan, place_on(plan, MIXED, QUICK_LINKS), QUICK_LINKS)
    assert on_mixed.compute_s < 1.1 * on_small.compute_s / 1.5


def test_shares_stay_even_where_equal_links_limit_a_step():
    plan, hardware = sector_plan(), Hardware(2, network_bytes_per_s=1e7)
    assert place_on(plan, MIXED, hardware).ownership.fullest_share < 1.1


def test_a_job_without_a_rank_count_is_planned_for_as_many_of_the_smallest_machines():
    planner = Planner(Problem(problem_of(12, (4, 4), 12).circuit))

    def planned_bits(large_cores):
        machines = Machines(4, 4, nodes=4, fineness=fineness([(1, 2), (1, large_cores)] * 2))
        return plan_for_job(planner, machines, None, advise=False).shape.global_bits

    assert (planned_bits(2), planned_bits(6)) == (2, 3)


def test_a_state_that_fits_in_sum_is_held():
    plan = sector_plan()
    even = Memory(plan, place(plan, 8).ownership, 2).fullest_machine(1)
    hosts = [Host(1, 2, even * 3 // 2), Host(1, 2, even * 3 // 4)] * 4
    shares = shares_of(Memory(plan, place_on(plan, hosts, QUICK_LINKS).ownership, 2), hosts)
    assert all(
        own.memory_bytes <= host.memory_bytes for own, host in zip(shares, hosts, strict=True)
    )
    assert len(set(shares)) == 2
    assert can_hold(plan, hosts, 2) and not can_hold(plan, hosts[1:2] * 8, 2)


def test_memory_that_is_a_little_short_costs_few_bytes():
    plan = sector_plan()
    quickest = forecast(plan, place(plan, 7), Hardware())
    hosts = [Host(1, 16, quickest.memory_per_rank_bytes)] * 7
    fitted = forecast(plan, place_on(plan, hosts, Hardware()), Hardware())
    assert fitted.bytes_sent < 1.3 * quickest.bytes_sent


@pytest.mark.parametrize("seed", range(20))
def test_trades_never_fill_the_fullest_rank_more_or_leave_one_empty(seed):
    rng = np.random.default_rng(seed)
    weights = rng.choice([0.01, 1, 2], ranks := rng.integers(1, 9)).tolist()
    costs = rng.uniform(0.1, 1, rng.integers(ranks, 3 * ranks + 1)).tolist()
    first, traded = largest_first(costs, weights), balanced(costs, weights)
    assert set(first) == set(traded) == set(range(ranks))
    assert fullest_load(costs, traded, weights) <= fullest_load(costs, first, weights)


def test_a_trade_mends_the_classic_failure_of_largest_first():
    costs, weights = [3, 3, 2, 2, 2], [1, 1]
    loads = [
        fullest_load(costs, rule(costs, weights), weights) for rule in (largest_first, balanced)
    ]
    assert loads == [7, 6]
