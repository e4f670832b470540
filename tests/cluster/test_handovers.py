"""Calls that meet a change of leader, of agent, or of the round of ADAPT-VQE."""

import asyncio
import subprocess

import psutil
import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.coordinator.call_handler import CallHandler, _completed
from qshard.cluster.coordinator.election import LedgerElection
from qshard.cluster.coordinator.membership import Membership
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import calls, orders
from qshard.storage.backends import open_ledger
from qshard.storage.ledger import FencedError
from qshard.wire.blocking import BlockingChannel
from tests.support.clusters import (
    ENDLESS,
    QUICK,
    assert_matches_reference_run,
    descendant,
    role,
    said,
    steps_in,
    train,
    until_step,
)
from tests.support.commands import QSHARD
from tests.support.etcd import eventually

PATIENT = replace(QUICK, silence_s=600, pause_s=600, stall_s=600)
GROWING = {"name": "adapt", "batch": 1, "pool_gain": 0, "pool_gradient": 0}


@pytest.mark.parametrize("awaits_restart", [False, True])
def test_each_shortage_that_begins_with_a_round_is_announced(standing, arm, awaits_restart):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, 1, slots=2)
    client, options = cluster.client, {"ranks": 4, "threads": 1, "storage": "full", "exact": False}
    qshard.solve("h2o", run="a", ansatz=GROWING, steps=1, cluster=cluster.path, **options)
    fault = arm("rank.report", "pause", times=4, request="grow", rank=0)
    events = client.resume("a", ENDLESS)
    for number, change in enumerate([client.drain, client.lift, client.drain]):
        measuring = eventually(lambda number=number: fault.firings[number:])[0]
        rank, step = descendant(measuring.pid), client.status("a").step
        change("n1")
        if awaits_restart and change == client.lift:
            eventually(lambda rank=rank: not rank.is_running())
        try:
            rank.resume()
        except psutil.NoSuchProcess:  # Only a new start of this round on all ranks may end it.
            again = eventually(lambda number=number: fault.firings[number + 1 :])[0].where
            assert change == client.lift and len(client.status("a").ranks) == 4
            assert again["epoch"] == measuring.where["epoch"] + 1
            assert client.status("a").step == step and not client.status("a").failures
    eventually(lambda: fault.firings[3:])
    client.stop("a")
    assert len(said(list(events), "degraded")) == 2


def test_a_drain_waits_for_a_step_that_the_next_leader_finishes(standing, arm):
    fault = arm("rank.report", "pause", times=2, rank=3, step=2)
    cluster = standing(timeouts=replace(PATIENT, settle_s=5))
    cluster.start(0, slots=0)
    cluster.start(1, 2, slots=2)
    events = train(cluster.client, "a", 3)
    slow, seen = descendant(eventually(lambda: fault.firings)[0].pid), until_step(events)
    drain = [*QSHARD, "cluster", "drain", "n2", "--cluster", cluster.path, "--timeout", "100"]
    with subprocess.Popen(drain) as draining:
        eventually(lambda: cluster.client.cluster_status().drained)
        descendant(cluster.client.cluster_status().coordinator.pid).kill()
        with pytest.raises(subprocess.TimeoutExpired):
            draining.wait(5)
        slow.resume()
    seen += events
    assert draining.returncode == 0 and len(fault.firings) == 1
    assert [step.active_ranks for step in steps_in(seen)] == [4, 4, 2]
    assert_matches_reference_run(cluster.client, "a", seen)


@pytest.mark.parametrize("call", [calls.Stop, lambda run: calls.Watch(run, 0, 0)])
def test_a_replaced_leader_says_nothing_of_a_run_that_it_never_had(standing, call):
    cluster = standing()
    ledger = open_ledger(cluster.file)
    election = LedgerElection(ledger.cluster_log("leader"), 0, 1, lambda: 1, QUICK)
    settings = NodeSettings(cluster=cluster.file, name="old", instance="", slots=0, coordinator=0)

    async def ask_after_a_sleep():
        await election.win()
        handler = CallHandler(settings, ledger, Membership(QUICK), election, lambda: ({}, ""))
        cluster.start(0, slots=4)
        events = train(cluster.client, "a", ENDLESS)
        until_step(events)
        await handler.answer(call(events.run), lambda _: None)

    with pytest.raises(FencedError):
        asyncio.run(ask_after_a_sleep())


def test_a_check_of_files_outlasts_the_agent_that_reads_them(standing, arm):
    cluster = standing(timeouts=replace(PATIENT, refuse_s=600))
    cluster.start(0, slots=4)
    list(train(cluster.client, "a", 1))
    fault = arm("shard.checking", "kill")
    assert not cluster.client.verify("a").problems and fault.firings


def test_a_node_can_be_drained_before_it_has_joined_a_new_leader(standing, monkeypatch):
    cluster = standing(timeouts=replace(PATIENT, settle_s=10, refuse_s=600))
    cluster.start(0, 1)
    agent = role(cluster.nodes[1], "node.agent")
    agent.suspend()
    descendant(cluster.client.cluster_status().coordinator.pid).kill()
    assert "n1" not in [node.name for node in cluster.client.cluster_status().nodes]
    send = BlockingChannel.send

    def resume_once_the_leader_has_the_call(channel, call, timeout_s):
        send(channel, call, timeout_s)
        if isinstance(call, calls.Drain):
            for _ in range(5):  # Heartbeats that it sends to a caller who must wait.
                assert isinstance(channel.receive(60), orders.KeepAlive)
            agent.resume()

    monkeypatch.setattr(BlockingChannel, "send", resume_once_the_leader_has_the_call)
    cluster.client.drain("n1")
    assert cluster.client.cluster_status().drained == ("n1",)


def test_a_change_that_is_fenced_after_its_client_left_is_logged_without_a_traceback(caplog):
    async def fenced():
        await asyncio.sleep(0.01)
        raise FencedError("the term is over")

    async def leave():
        answering = asyncio.create_task(_completed(fenced()))
        await asyncio.sleep(0)
        answering.cancel()
        await asyncio.sleep(0.1)

    asyncio.run(leave())
    assert "the term is over" in caplog.text and "Traceback" not in caplog.text
