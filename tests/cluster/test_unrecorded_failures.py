"""A failure reaches the history, also if the leader dies before its next write."""

import asyncio
import os
import signal
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from qshard.cluster.coordinator import job_runner
from qshard.cluster.coordinator.job_runner import JobRunner
from qshard.cluster.protocol import orders
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts
from tests.support.clusters import (
    QUICK,
    assert_matches_reference_run,
    descendant,
    said,
    train,
)
from tests.support.etcd import eventually

PATIENT = replace(QUICK, silence_s=600, pause_s=600, stall_s=600, refuse_s=600)


def paused_rank(standing, arm):
    """A run's only rank is on n1, in its second step."""
    fault = arm("rank.report", "pause", step=2)
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, slots=0)
    cluster.start(1)
    events = train(cluster.client, "a", 3, ranks=1)
    return cluster, events, descendant(eventually(lambda: fault.firings)[0].pid)


def recorded_failures(cluster, events):
    assert_matches_reference_run(cluster.client, "a", list(events), planned_ranks=1)
    return said(cluster.client.history("a"), "failed")


@pytest.mark.parametrize("is_machine", [False, True])
def test_the_next_leader_records_a_death_that_the_last_had_only_announced(
    standing, arm, is_machine
):
    recovery = arm("recovery", "kill")
    cluster, events, rank = paused_rank(standing, arm)
    cluster.kill(1) if is_machine else rank.kill()
    eventually(lambda: recovery.firings)
    if is_machine:
        cluster.start(2)
    (failure,) = recorded_failures(cluster, events)
    assert "n1: " in failure


@pytest.mark.usefixtures("capfd")
def test_the_next_leader_records_a_death_that_the_last_never_heard_of(standing, arm):
    cluster, events, rank = paused_rank(standing, arm)
    leader = descendant(cluster.client.cluster_status().coordinator.pid)
    leader.send_signal(signal.SIGSTOP)
    rank.kill()
    eventually(lambda: b"reports a failure (crash)" in os.pread(2, 1 << 20, 0))
    leader.kill()
    (failure,) = recorded_failures(cluster, events)
    assert "the leader ended" in failure and "n1: rank 0" in failure


def test_a_death_that_is_in_the_history_is_not_recorded_again(standing, arm):
    arm("epoch.after", "kill", epoch=2)
    cluster, events, rank = paused_rank(standing, arm)
    rank.kill()
    first, second = recorded_failures(cluster, events)
    assert first.startswith("n1: rank 0") and "the leader ended" in second and "n1" not in second


def test_a_dead_machine_is_named_beside_its_broken_link_and_a_late_one_is_not(monkeypatch):
    """Of the others, n1 has joined, n2 has just been heard, and n3 has long been silent."""
    monkeypatch.setattr(clock, "now", lambda: 100.0)
    hello = SimpleNamespace(failures={"a": (1, orders.Failed(0, "link", "its link failed"))})
    runner, shared = JobRunner.__new__(JobRunner), Mock(heard_at={"n2": 99.5, "n3": 90.0})
    shared.machines = {"n1": SimpleNamespace(name="n1", hello=hello)}
    runner.key, runner._membership, runner._timeouts = "a", shared, Timeouts()
    message = runner._other_failure(SimpleNamespace(epoch=1, machines=("n0", "n1", "n2", "n3")))
    assert ". n0, n3: had ranks" in message and "n1: its link failed" in message


def test_a_leader_that_has_just_started_lets_the_machines_call_before_it_names_any(monkeypatch):
    """n1 has joined without ranks, n2 calls a second after the start, and n3 is dead."""
    moments, timeouts = [100.0], Timeouts()
    monkeypatch.setattr(clock, "now", lambda: moments[-1])
    monkeypatch.setattr(job_runner, "find_orphans", AsyncMock(return_value=None))
    shared = Mock(heard_at={}, listening_since=100.0)
    shared.machines = {"n1": SimpleNamespace(hello=SimpleNamespace(failures={}), kept_ranks={})}

    async def await_change(timeout_s):
        moments.append(moments[-1] + timeout_s)
        if moments[-1] >= 101:
            shared.heard_at["n2"] = moments[-1]

    shared.await_change = await_change
    runner, job = JobRunner.__new__(JobRunner), Mock(machines=("n1", "n2", "n3"))
    runner.key, runner._membership, runner._timeouts = "a", shared, timeouts
    runner.group, runner._private, runner._allocator = None, False, Mock()
    assert not asyncio.run(runner._inherit(job))
    assert ". n3: had ranks" in job.failed.call_args.args[1]
    assert moments[-1] <= 100 + timeouts.settle_s
