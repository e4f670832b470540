"""Spare memory in the allocation: it is never overbooked, and keeps no job waiting."""

from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest

from qshard.cluster.coordinator.allocation import allocate
from qshard.cluster.coordinator.assignment import Offer
from qshard.cluster.coordinator.claim import Claim, ClaimState, Demand
from qshard.cluster.coordinator.reservation import Reservation

MACHINES = {f"n{index}": Offer(slots=2, cores=2, memory_bytes=100) for index in range(2)}


def asking(demand, is_request=False):
    claim = Claim(0, is_request)
    claim.ask(demand)
    return claim


def run_with_all_spare_memory():
    run = asking(Demand(2, 20, 10))
    allocate([run], MACHINES, {})
    assert run.counts == {"n0": 1, "n1": 1} and run.free_bytes == 70
    run.spare_bytes = 70
    return run


@pytest.mark.parametrize("is_request", [False, True])
def test_a_job_gets_the_spare_memory_of_a_run_once_that_has_shrunk(is_request):
    run, other = run_with_all_spare_memory(), asking(Demand(2, 30, 10), is_request)
    allocate([run, other], MACHINES, {})
    assert (run.must, other.state) == ("shrink", ClaimState.WAITING)
    assert run.free_bytes == 30
    run.spare_bytes = run.free_bytes
    allocate([run, other], MACHINES, {})
    assert (run.must, other.ranks, other.free_bytes) == (None, 2, 0)
    allocate([run], MACHINES, {})
    assert run.free_bytes == 70


def test_a_run_shrinks_for_one_that_takes_fewer_ranks_than_it_wants():
    run, other = run_with_all_spare_memory(), asking(Demand(4, 15, 10))
    allocate([run, other], MACHINES, {})
    assert (run.must, other.state) == (None, ClaimState.BLOCKED)
    assert other.reclaimable_room.by_name() == {"n0": [1, 70], "n1": [1, 70]}
    other.fallback = Demand(2, 30, 10)
    allocate([run, other], MACHINES, {})
    assert (run.must, other.state) == ("shrink", ClaimState.WAITING)


def test_a_run_shrinks_if_other_programs_take_the_memory_and_not_otherwise():
    run = run_with_all_spare_memory()
    allocate([run], MACHINES, {})
    assert run.must is None
    allocate([run], MACHINES | {"n1": Offer(2, 2, 90)}, {})
    assert (run.must, run.free_bytes) == ("shrink", 60)


def test_crowded_ranks_start_again_once_for_machines_that_give_them_spare_memory():
    reservation = Reservation("a", SimpleNamespace(claims={}), None, None, None, None)
    reservation.claim.counts = {"n0": 2, "n1": 2}
    sizes = {"rank_bytes": 40, "machine_bytes": 10, "useful_spare_bytes": 40, "spare_bytes": 4}
    placed = SimpleNamespace(ranks=4, **sizes)

    def is_due(machines):
        offers = {f"n{index}": Offer(2, 0, 100) for index in range(machines)}
        return reservation.has_more_when_spread(placed, offers)

    assert [*map(is_due, (2, 3, 4, 4, 5))] == [False, False, True, False, True]


@pytest.mark.parametrize("seed", range(4))
def test_jobs_that_take_all_spare_memory_overbook_nothing_and_start_as_soon(seed):
    rng, steps, waits = Random(seed), {}, Counter()
    for _ in range(500):
        while len(steps) < 2:
            demand = Demand(rng.choice([1, 2]), rng.randint(1, 20), 5)
            steps[asking(demand, rng.random() < 0.3)] = rng.randint(1, 6)
        claims = list(steps)
        allocate(claims, MACHINES, {})
        waits.update({claim: not claim.granted for claim in claims})
        for claim in claims:  # At a commit
            allocate(claims, MACHINES, {})
            claim.spare_bytes = claim.free_bytes if claim.granted else 0
        for name, offer in MACHINES.items():
            held = (
                claim.memory_bytes[name] + claim.counts[name] * claim.spare_bytes
                for claim in claims
                if name in claim.counts
            )
            assert sum(held) <= offer.memory_bytes
        for claim in claims:
            steps[claim] -= bool(claim.granted)
        steps = {claim: left for claim, left in steps.items() if left}
    assert len(waits) > 100 and max(waits.values()) == 1
