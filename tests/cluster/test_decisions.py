"""The leader's decisions that need no process: who gets ranks, and who is at fault."""

import asyncio
import itertools

import pytest

from qshard.cluster.coordinator.assignment import Offer, assign, spread
from qshard.cluster.coordinator.failure import Failure, diagnose, holding_up
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.coordinator.scale_up import ScaleUpPolicy
from qshard.cluster.protocol.orders import Failed, Placed
from qshard.errors import RefusedError
from qshard.state.layout import Shape
from tests.support.runs import even_ownership

GIB = 1 << 30


def assigned(offers, wanted, least=1, state_bytes=4096 * GIB):
    """A tight placement is even, and a quick one gives some rank twice its share."""

    async def place(ranks, threads, tight, _):
        share = state_bytes // (ranks if tight else 1 << ranks.bit_length() - 1)
        return Placed(
            0,
            b"",
            ranks,
            share,
            GIB // 2,
            state_bytes,
            Shape(38, True, 9),
            even_ownership(38, 9, ranks),
            (),
        )

    return asyncio.run(assign(offers, wanted, least, None, place))


def test_ranks_are_spread_as_evenly_as_capacities_allow():
    assert spread([4, 1, 0, 4], 6) == [3, 1, 0, 2]
    assert spread([2, 2, 2], 2) == [1, 1, 0]


def test_a_lost_machine_leaves_a_tight_placement_on_the_rest():
    found = assigned([Offer(1, 16, 9 * GIB)] * 511, 512)
    assert found.counts == [1] * 511 and found.placed.rank_bytes < 8.1 * GIB


def test_a_machine_without_room_gets_no_rank():
    found = assigned([Offer(2, 4, GIB), *[Offer(2, 4, 9 * GIB)] * 2], 6, state_bytes=16 * GIB)
    assert found.counts == [0, 2, 2]


def test_refusals_give_the_numbers():
    with pytest.raises(RefusedError, match=r"4,096\.00 GiB.* 400 healthy machines have 3,600\.00"):
        assigned([Offer(1, 16, 9 * GIB)] * 400, 512)
    with pytest.raises(RefusedError, match=r"511 healthy rank slots .* at least 512"):
        assigned([Offer(1, 16, 99 * GIB)] * 511, 512, least=512)


def test_a_death_is_the_cause_of_the_broken_links_around_it():
    reports = [
        ("m0", Failed(0, "link", "closed", (2,))),
        ("m2", Failed(0, "crash", "rank 2 was killed")),
    ]
    failure = diagnose(reports, "m{}".format)
    assert (failure.cause, failure.culprits) == ("crash", ("m2",))


def test_both_ends_of_the_first_broken_link_are_suspects_and_echoes_rank_them():
    reports = [(f"m{rank}", Failed(0, "link", "timed out", (3,))) for rank in range(3)]
    assert diagnose(reports, "m{}".format).culprits == ("m3", "m0")


def test_finding_a_wrong_sum_is_no_evidence():
    assert diagnose([("m0", Failed(0, "corruption", "norm"))], str).culprits == ()


@pytest.mark.parametrize(
    ("waits", "ranks"),
    [
        ({0: (1,), 1: (2,), 2: ()}, {2}),
        ({0: (1,), 1: (2,), 2: (1,), 3: (0,)}, {1, 2}),
        ({0: (1,), 1: (2,)}, {1, 2}),
        ({}, set()),
    ],
)
def test_a_stall_is_traced_to_its_bottom(waits, ranks):
    assert holding_up(waits) == ranks


def test_rare_crashes_are_forgiven_and_repeated_ones_are_not():
    health, group, crash = NodeHealth(100), {"a", "b"}, Failure("crash", "killed", ("b",))
    for _ in range(50):
        assert not health.failed(crash, group, 0)
        assert [health.succeeded(group, 0) for _ in range(4)] == [None] * 4
    for start, seconds in (0, 100), (1000, 200):
        assert [len(health.failed(crash, group, start)) for _ in range(3)] == [0, 0, 1]
        assert list(health.exclusions(start + seconds - 1)) == [{"b"}, set()]
        assert not health.quarantined(start + seconds)


def test_the_machine_that_failed_longest_ago_is_taken_back_first():
    health = NodeHealth(100)
    for now, name in enumerate("aaabbb"):
        health.failed(Failure("crash", "killed", (name,)), {"a", "b", "c"}, now)
    assert list(health.exclusions(9)) == [{"a", "b"}, {"b"}, set()]
    health.failed(Failure("crash", "killed", ("a",)), {"a", "c"}, 9)
    assert list(health.exclusions(9)) == [{"a", "b"}, {"a"}, set()]


def test_one_end_of_a_cut_link_is_set_aside():
    health = NodeHealth(100)
    for _ in range(2):
        health.failed(Failure("link", "cut", ("b", "a")), {"a", "b", "c"}, 0)
    assert list(health.quarantined(0)) == ["b"]


def test_a_machine_whose_links_break_before_it_is_lost_has_failed_once():
    health, group = NodeHealth(100), {"a", "b"}
    health.failed(Failure("link", "reset", ("a", "b")), group, 0)
    assert not health.failed(Failure("crash", "lost", ("b",)), group, 0)
    assert (health.strikes("a"), health.strikes("b")) == (0, 1)


@pytest.mark.parametrize("causes", list(itertools.product(["crash", "link", "stall"], repeat=3)))
def test_a_fault_that_three_jobs_notice_counts_once(causes):
    health, culprits = NodeHealth(100), {"crash": ("b",), "link": ("a", "b"), "stall": ("b",)}
    for now, cause in enumerate(causes, 1):
        failure = Failure(cause, "lost", culprits[cause])
        assert not health.failed(failure, {"a", "b"}, now, f"job{now}", worked_at=0)
    assert 1 <= health.strikes("b") <= 1.5 and health.strikes("a") <= 1.5


def test_crashes_of_three_jobs_that_worked_in_between_count_three_times():
    health, crash = NodeHealth(100), Failure("crash", "killed", ("b",))
    news = [health.failed(crash, {"a", "b"}, now, f"job{now}", now - 0.5) for now in range(3)]
    assert list(map(len, news)) == [0, 0, 1]


def test_a_crash_counts_once_though_another_machine_is_lost_between_its_two_signs():
    health, group = NodeHealth(100), {"a", "b", "c"}
    health.failed(Failure("link", "reset", ("a", "b")), group, 0)
    assert not any(health.failed(Failure("crash", "lost", (name,)), group, 1) for name in "cb")
    assert [health.strikes(name) for name in "abc"] == [0, 1, 1]


def test_a_broken_link_is_remembered_once_whichever_end_reports_it():
    health = NodeHealth(100)
    for ends in ("b", "a"), ("a", "b"), ("a",):
        health.failed(Failure("link", "cut", ends), {"a", "b", "c"}, 0)
    assert list(health.doubtful_links) == [("a", "b")]


def test_a_successor_keeps_a_machine_aside_and_doubles_its_next_time():
    old, new, crash = NodeHealth(100), NodeHealth(100), Failure("crash", "killed", ("b",))
    for _ in range(3):
        old.failed(crash, {"a", "b"}, 0)
    new.inherit(old.quarantines(40), 5000)
    assert new.quarantined(5059) == old.quarantined(0) and not new.quarantined(5060)
    assert "for 200 s" in [new.failed(crash, {"a", "b"}, 6000) for _ in range(3)][-1][0]


def shrunk(step_s, finished=True, ranks=63):
    scale_up = ScaleUpPolicy("")
    scale_up.launched(64, 1.0, -1, 0)
    scale_up.worked(step_s, finished)
    scale_up.launched(ranks, 1.4, -1, 0)
    return scale_up


def test_a_step_is_given_up_for_a_returned_machine_only_while_that_is_quicker():
    assert shrunk(420).is_urgent(64, elapsed_s=160)
    assert not shrunk(420).is_urgent(64, elapsed_s=170)
    assert not shrunk(2).is_urgent(64, elapsed_s=0)
    assert shrunk(100, finished=False).is_urgent(64, elapsed_s=30)
    assert not shrunk(420, ranks=62).is_urgent(63, elapsed_s=0)
    assert shrunk(2, ranks=20).is_urgent(40, elapsed_s=1000)


def test_machines_that_return_one_by_one_are_gathered_but_never_forgotten():
    scale_up = shrunk(1, ranks=60)
    assert [scale_up.is_due(ranks, 60, 10) for ranks in range(60, 65)] == [0, 0, 0, 1, 1]
    assert [scale_up.is_due(ranks, 60, 60) for ranks in (60, 61)] == [0, 1]
    assert shrunk(1).is_due(64, 60, 0)


def test_a_full_shared_disk_is_no_machines_fault():
    health = NodeHealth(100)
    for _ in range(9):
        health.failed(Failure("resource", "full", ("a", "b")), {"a", "b"}, 0)
    assert not health.quarantined(0)


@pytest.mark.parametrize("every", [1, 7])
@pytest.mark.parametrize("culprit", [0, 137, 511])
def test_a_machine_that_corrupts_unseen_is_found_by_halving(culprit, every):
    health, everyone = NodeHealth(100), {f"m{index:03}" for index in range(512)}
    turns = failures = 0
    while not health.quarantined(0):
        group = everyone - next(health.exclusions(0))
        turns += f"m{culprit:03}" in group
        if f"m{culprit:03}" in group and turns % every == 0:
            failures += 1
            health.failed(Failure("corruption", "norm"), group, 0)
        else:
            health.succeeded(group, 0)
        assert failures <= 3 + 9
    assert list(health.quarantined(0)) == [f"m{culprit:03}"]
