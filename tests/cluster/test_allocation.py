"""The allocation alone, under an endless stream of random jobs that take one tick a step."""

from collections import Counter
from dataclasses import dataclass
from random import Random

import pytest

from qshard.cluster.coordinator.allocation import allocate
from qshard.cluster.coordinator.assignment import Offer
from qshard.cluster.coordinator.claim import Claim, ClaimState, Demand
from qshard.forecast.machines import Share

MACHINES = {f"n{index}": Offer(slots=2, cores=2, memory_bytes=10) for index in range(4)}
CLIENTS, LONGEST = 10, 12


@dataclass(eq=False)
class ModelJob:
    claim: Claim
    demand: Demand
    steps: int
    submitted: int

    @classmethod
    def drawn(cls, rng, tick, priorities):
        is_request, ranks = rng.random() < 0.3, rng.choice([1, 1, 1, 2, 3, 8])
        demand = Demand(ranks, rng.randint(1, 4 if ranks > 4 else 8), 1)
        claim = Claim(rng.choice(priorities), is_request)
        claim.ask(demand)
        return cls(claim, demand, 1 if is_request else rng.randint(1, LONGEST), tick)

    @property
    def has_ranks(self):
        return bool(self.claim.granted) and not self.claim.borrowers

    def advance(self, claims):
        """As a runner does: a step, and then what the queue asks."""
        claim, had_ranks = self.claim, self.has_ranks
        self.steps -= had_ranks
        if claim.must == "vacate":
            claim.give_up()
            claim.ask(self.demand)
        elif claim.must == "lend" and had_ranks:
            claim.lend(claims)


def ages_at_the_end(seed, priorities):
    """Of every job that ended or is left, with the assertion that no machine is overbooked."""
    rng, jobs, ages = Random(seed), [], []
    for tick in range(1500):
        jobs += [ModelJob.drawn(rng, tick, priorities) for _ in range(CLIENTS - len(jobs))]
        claims = [job.claim for job in jobs]
        allocate(claims, MACHINES, {})
        slots, memory = Counter(), Counter()
        for job in (each for each in jobs if each.has_ranks):
            assert job.claim.ranks == job.demand.ranks
            slots.update(job.claim.counts)
            memory.update({n: job.demand.bytes_for(c) for n, c in job.claim.counts.items()})
        assert max(slots.values(), default=0) <= 2 and max(memory.values(), default=0) <= 10
        for job in jobs:
            job.advance(claims)
        ages += [(job.claim, tick - job.submitted) for job in jobs if not job.steps]
        jobs = [job for job in jobs if job.steps]
    return ages + [(job.claim, tick - job.submitted) for job in jobs]


@pytest.mark.parametrize("seed", range(4))
def test_no_job_waits_longer_than_for_all_before_it_in_turn(seed):
    ages = ages_at_the_end(seed, [0])
    assert len(ages) > 200 and max(age for _, age in ages) <= CLIENTS * LONGEST


@pytest.mark.parametrize("seed", range(4))
def test_higher_priorities_end_sooner_and_nothing_is_overbooked(seed):
    ages = ages_at_the_end(seed, [0, 0, 1])
    low, high = ([age for claim, age in ages if claim.priority == each] for each in (0, 1))
    assert sum(high) / len(high) < sum(low) / len(low) / 2


def run_that_has_lent_all_slots():
    whole = Demand(8, 1, 1)
    run, request = (Claim(0, each) for each in (False, True))
    run.ask(whole), request.ask(whole)
    allocate([run, request], MACHINES, {})
    run.lend([run, request])
    allocate([run, request], MACHINES, {})
    assert run.borrowers == {request} and request.ranks == 8
    return run, request


def test_a_run_that_starts_again_while_its_slots_are_lent_waits_for_them():
    """As after `resume --steps`."""
    run, request = run_that_has_lent_all_slots()
    run.ask(run.granted)
    allocate([run, request], MACHINES, {})
    assert run.demand
    allocate([run], MACHINES, {})
    assert not run.demand


def test_a_request_that_fails_on_lent_slots_keeps_the_loan_until_it_gives_them_up():
    run, request = run_that_has_lent_all_slots()
    request.ask(Demand(8, 1, 1, frozenset({"n0"})))
    allocate([run, request], MACHINES, {})
    assert request.state is ClaimState.BLOCKED and run.borrowers
    request.give_up()
    allocate([run, request], MACHINES, {})
    assert not run.borrowers


def test_idle_ranks_give_back_lent_room_also_while_their_machines_are_away():
    run, request, demand = Claim(), Claim(is_request=True), Demand(8, 1, 1)
    for claim in run, request:
        claim.grant(demand, dict.fromkeys(MACHINES, 2))
    run.borrowers.add(request)
    request.rest()
    allocate([run, request], {}, {})
    assert request.must == "vacate" and not run.borrowers


def test_unequal_shares_find_their_machines_and_hold_no_more():
    machines = {"wide": Offer(2, 2, 9), "small": Offer(1, 2, 3), "large": Offer(1, 2, 9)}
    first, second, third = claims = [Claim(), Claim(), Claim()]
    first.ask(Demand(4, 8, 1, shares=(Share(1, 9), Share(1, 3), Share(2, 5))))
    allocate([first], machines, {})
    assert list(first.counts.items()) == [("large", 1), ("small", 1), ("wide", 2)]
    second.ask(Demand(1, 4, 1))
    third.ask(Demand(1, 3, 1))
    allocate(claims, machines | {"wide": Offer(4, 2, 9)}, {})
    assert (second.counts, third.counts) == ({}, {"wide": 1})


def test_a_job_takes_the_machines_with_its_checkpoint_even_if_they_are_slow_or_have_failed():
    claim = Claim(checkpoint_holders={"n2", "n3"})
    claim.ask(Demand(2, 1, 1))
    allocate([claim], MACHINES, {"n2": 1}, {"n3": 2.0})
    assert claim.counts == {"n2": 1, "n3": 1}
