"""A silence is waited out for as long as the work in flight has taken, and a death is not."""

import asyncio
import shutil
import signal
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from qshard.cluster.coordinator.election import LedgerElection
from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.protocol import orders
from qshard.storage.directory import DirectoryLog
from qshard.storage.ledger import FencedError
from qshard.wire.cluster_file import Timeouts
from qshard.wire.timeouts import scaled_timeout_s
from tests.support.clusters import (
    QUICK,
    assert_matches_reference_run,
    descendant,
    said,
    steps_in,
    train,
)
from tests.support.etcd import eventually

INSTANT = Timeouts(heartbeat_s=0.002, lease_s=0.004, stall_s=0.004)


def stand_in():
    hello = orders.Hello("m", "", 0, 1, 1, {}, orders.Heartbeat())
    return Machine(hello, SimpleNamespace(post=id, abort=int, has_spoken_within=lambda _: False))


def let_pass(seconds):
    """The length of a fault."""
    end = time.monotonic() + seconds
    eventually(lambda: time.monotonic() > end)


@pytest.mark.parametrize(
    ("least_s", "work_s", "limit_s"), [(8, 0, 8), (8, 30, 30), (8, 900, 120), (600, 900, 600)]
)
def test_the_rule(least_s, work_s, limit_s):
    assert scaled_timeout_s(least_s, work_s) == limit_s


@pytest.mark.parametrize("work_s", [0, 100])
def test_idle_ranks_end_a_short_step_but_not_a_long_one(work_s):
    async def idle():
        machine = stand_in()
        round_ = Round([machine])
        round_.began_at, round_.advanced = round_.began_at - work_s, True
        placed = SimpleNamespace(ranks=1, rank_bytes=0, machine_bytes=0, shares=())
        finishing = asyncio.create_task(
            RankGroup("", {machine: 1}, placed, Membership(INSTANT), INSTANT).finish(round_)
        )
        await asyncio.wait([finishing], timeout=0.5 if work_s else None)
        round_.hear(machine, orders.Worked(round_.ticket, ()))
        return await finishing

    if work_s:
        assert asyncio.run(idle()).by_rank == []
    else:
        with pytest.raises(Failure, match="no rank made progress"):
            asyncio.run(idle())


def test_a_standby_waits_while_machines_hold_work_for_the_leader(tmp_path):
    old, new = (LedgerElection(DirectoryLog(tmp_path), i, 1, lambda: 3, INSTANT) for i in (0, 1))
    keep_alives = [orders.KeepAlive(work_s=100)]

    async def stand_by():
        await old.win()
        winning = asyncio.create_task(new.win(keep_alives))
        assert not (await asyncio.wait([winning], timeout=0.5))[0]
        keep_alives[0] = orders.KeepAlive()
        await asyncio.wait_for(winning, 50)

    asyncio.run(stand_by())


def test_a_standby_does_not_wait_for_a_leader_that_most_machines_miss(tmp_path):
    old, new = (LedgerElection(DirectoryLog(tmp_path), i, 1, lambda: 3, INSTANT) for i in (0, 1))
    missing = orders.KeepAlive(work_s=100, misses_leader=True)
    keep_alives = [missing, orders.KeepAlive(work_s=100), orders.KeepAlive(work_s=100)]

    async def stand_by():
        await old.win()
        winning = asyncio.create_task(new.win(keep_alives))
        assert not (await asyncio.wait([winning], timeout=0.5))[0]
        keep_alives[1] = missing
        await asyncio.wait_for(winning, 50)

    asyncio.run(stand_by())


def test_a_leader_whose_step_ends_after_a_silence_gets_a_lease_to_write_in(tmp_path):
    old, new = (LedgerElection(DirectoryLog(tmp_path), i, 1, lambda: 3, INSTANT) for i in (0, 1))
    looks = []

    class Beats:
        def __iter__(self):
            looks.append(None)
            yield orders.KeepAlive(work_s=100 * (len(looks) < 100))

    async def change_leaders():
        await old.win()
        await new.win(Beats())

    asyncio.run(change_leaders())
    assert len(looks) >= 100 + 2 * 4  # Two looks a turn, and four turns a lease.


def test_a_leader_without_its_ledger_stays_for_as_long_as_its_ranks_work(tmp_path):
    election = LedgerElection(DirectoryLog(tmp_path), 0, 1, lambda: 3, INSTANT)

    async def lose_ledger():
        await election.win()
        shutil.rmtree(tmp_path / "log")
        membership = Membership(INSTANT)
        membership.in_flight["a"] = Round([stand_in()])
        holding = asyncio.create_task(election.hold(membership, NodeHealth(1)))
        assert not (await asyncio.wait([holding], timeout=0.5))[0]
        membership.in_flight.clear()
        await holding

    with pytest.raises(FencedError, match="out of reach"):
        asyncio.run(lose_ledger())


@pytest.mark.parametrize(("ledger", "is_leader_last"), [("directory", True), ("etcd", False)])
def test_a_long_step_outlasts_a_silent_leader_but_not_its_death(
    standing, arm, ledger, is_leader_last
):
    """The leader's machine has ranks too, and is silent for 1.5 times `silence_s`.

    The last second is left for the heartbeats on either side of the stop.
    """
    timeouts = replace(QUICK, silence_s=10, pause_s=600, stall_s=600)
    cluster = standing(3, ledger, timeouts)
    cluster.start(0, 1, 2, slots=2)
    leader, term = cluster.leader(), cluster.client.cluster_status().term
    last = 2 * (leader if is_leader_last else (leader + 1) % 3)
    faults = [arm("rank.report", "pause", rank=last, step=step) for step in (1, 2)]
    events = train(cluster.client, "a", 2, ranks=6)
    slow = descendant(eventually(lambda: faults[0].firings)[0].pid)
    let_pass(1.6 * timeouts.silence_s)
    cluster.signal(leader, signal.SIGSTOP)
    let_pass(1.5 * timeouts.silence_s - 1)
    cluster.signal(leader, signal.SIGCONT)
    slow.resume()
    eventually(lambda: faults[1].firings and cluster.client.status("a").step)
    assert cluster.client.cluster_status().term == term
    cluster.signal(leader, signal.SIGSTOP)  # Or its agent might outlive it, and fail once more.
    cluster.kill(leader)
    seen = list(events)
    assert [step.retries for step in steps_in(seen)] == [0, 1]
    assert ["leader" in message for message in said(seen, "failed")] == [True]
    assert_matches_reference_run(cluster.client, "a", seen, planned_ranks=6)
