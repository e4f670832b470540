"""`setup_s` ends no set-up that gets on: placing, building tables, or reading stored files."""

import asyncio
import os
from types import SimpleNamespace

import pytest

from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.coordinator.rank_group import await_setup
from qshard.cluster.node import children
from qshard.cluster.protocol import orders
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts
from qshard.wire.timeouts import BUSY_PATIENCE

TIMEOUTS = Timeouts(setup_s=10)


def test_the_leader_counts_from_the_last_heartbeat_that_showed_work(monkeypatch):
    now = 0
    monkeypatch.setattr(clock, "now", lambda: now)
    hello = orders.Hello("n0", "", 1, 1, 1, {}, orders.Heartbeat(), is_coordinator=False)
    membership, machine = Membership(TIMEOUTS), Machine(hello, None)

    async def hear_for(_, seconds):
        nonlocal now
        now += seconds
        jobs = {"a": orders.JobActivity(busy=True, is_setting_up=now <= 100)}
        membership._hear(machine, orders.Heartbeat(jobs=jobs))

    monkeypatch.setattr(Round, "wait", hear_for)
    with pytest.raises(Failure, match="n0 did not answer in 10 s"):
        asyncio.run(await_setup(Round([machine], "a"), TIMEOUTS))
    assert now == 110


@pytest.mark.parametrize("computes", [False, True])
def test_a_node_gives_a_server_that_computes_longer_than_one_that_waits(monkeypatch, computes):
    told = []

    async def receive(_):
        raise TimeoutError

    monkeypatch.setattr(children, "thread_states", lambda _: {"R" if computes else "D"})
    monkeypatch.setattr(children, "_cpu_seconds", lambda _: computes * (1.0 + len(told)))
    settings = SimpleNamespace(cluster=SimpleNamespace(timeouts=TIMEOUTS))
    channel = SimpleNamespace(receive=receive)
    asyncio.run(children.relay_until_stuck(os.getpid(), channel, print, settings, told.append))
    assert len(told) == pytest.approx(10 * BUSY_PATIENCE if computes else 10, abs=1, rel=0)
    assert set(told) == {computes}
