"""A broken link counts against its two ends only if both have outlived it."""

import asyncio
from types import SimpleNamespace

import pytest

from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.protocol import orders
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts
from tests.support.idle_clock import run_on_idle_clock

PATIENT = Timeouts(silence_s=1000)


def three_machines(timeouts):
    membership, channel = (
        Membership(timeouts),
        SimpleNamespace(post=id, abort=int, has_spoken_within=lambda _: False),
    )
    for name in "n0", "n1", "n2":
        hello = orders.Hello(name, "", 0, 1, 1, {}, orders.Heartbeat())
        membership.machines[name] = Machine(hello, channel)
    counts = dict.fromkeys(membership.machines.values(), 1)
    placed = SimpleNamespace(ranks=3, rank_bytes=0, machine_bytes=0, shares=())
    return membership, RankGroup("", counts, placed, membership, timeouts)


def failure_after(news, has_answered=False):
    """n0 loses its link to n1. `news(membership, n1)` comes after the time for late reports."""

    async def play():
        membership, group = three_machines(PATIENT)
        reporter, peer, _ = machines = list(membership.machines.values())
        round_ = Round(machines)
        if has_answered:
            round_.hear(peer, orders.Worked(round_.ticket, ()))
        round_.hear(reporter, orders.Failed(round_.ticket, "link", "reset", (1,)))
        finishing = asyncio.create_task(group.finish(round_))
        await asyncio.wait([finishing], timeout=0.2)
        while not finishing.done():
            news(membership, peer)
            await asyncio.wait([finishing], timeout=0.01)
        with pytest.raises(Failure) as raised:
            await finishing
        return raised.value.cause, raised.value.culprits, membership.excused

    return asyncio.run(play())


@pytest.mark.parametrize("has_answered", [False, True])
def test_a_death_that_the_leader_hears_of_late_is_not_the_neighbours_fault(has_answered):
    found = failure_after(lambda membership, peer: membership.evict(peer, "closed"), has_answered)
    assert found == ("crash", ("n1",), set())


def test_both_ends_are_suspected_once_the_other_is_heard():
    found = failure_after(lambda _, peer: setattr(peer, "heard_at", clock.now()))
    assert found == ("link", ("n0", "n1"), set())


def test_the_report_of_an_end_that_was_held_up_may_follow_its_first_heartbeat():
    async def play():
        membership, group = three_machines(Timeouts(heartbeat_s=0.05, silence_s=1000))
        reporter, peer, _ = machines = list(membership.machines.values())
        round_ = Round(machines)
        round_.hear(reporter, orders.Failed(round_.ticket, "link", "reset", (1,)))
        finishing = asyncio.create_task(group.finish(round_))
        await asyncio.sleep(0.2)
        peer.heard_at = clock.now()
        await asyncio.sleep(0.2)
        round_.hear(peer, orders.Failed(round_.ticket, "resource", "its disk failed"))
        await finishing

    with pytest.raises(Failure) as raised:
        run_on_idle_clock(play())
    assert (raised.value.cause, raised.value.culprits) == ("resource", ("n1",))


def test_an_end_that_stays_silent_is_lost():
    found = failure_after(lambda _, peer: setattr(peer, "heard_at", clock.now() - 1000))
    assert found == ("crash", ("n1",), set())


def test_a_leader_that_hears_nobody_else_blames_nobody():
    def cut_off(membership, _):
        for name in membership.machines.keys() - {"n0"}:
            membership.machines[name].heard_at -= 1000
        membership.lease_renewed_at = clock.now() - 1000

    assert failure_after(cut_off) == ("crash", ("n1", "n2"), {"n1", "n2"})
