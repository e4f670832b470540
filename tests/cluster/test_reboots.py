"""A machine that reboots leaves its connections open, and must still hear what others remember."""

import asyncio
import math
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import chain, repeat
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from qshard.cluster.client.leader import Leader
from qshard.cluster.coordinator import main
from qshard.cluster.coordinator.witnesses import SupervisorLinks
from qshard.cluster.etcd import witness
from qshard.cluster.etcd.reports import MemberStatus
from qshard.cluster.node.agent import Agent
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import calls, orders
from qshard.storage.etcd.voters import supervisor_label
from qshard.wire.channel import listen
from tests.support.clusters import QUICK

PATIENT = replace(QUICK, silence_s=8e4)
SEEN = witness.Testimony((3, 500), "ledger", "node n1")


async def reboot_after_first_caller(file, port, label, kind, serve, is_told):
    """That caller's connection stays open and silent. Later ones are served."""
    callers = []

    async def accept(channel):
        callers.append(channel)
        await (serve(channel) if callers[1:] else asyncio.Event().wait())

    where = {"key": file.key, "label": label, "kind": kind, "timeout_s": 60}
    with closing(await listen(accept, "127.0.0.1", port, **where)):
        async with asyncio.timeout(60):
            while not is_told():
                await asyncio.sleep(0.05)


def test_a_worker_testifies_to_a_coordinator_that_has_rebooted(standing, tmp_path):
    cluster = standing(1, "etcd", PATIENT)
    (folder := tmp_path / "nodes/n1").mkdir(parents=True)
    witness.remember(folder / witness.POSITION_FILE, SEEN)
    cluster.start(1, slots=0)
    settings = NodeSettings(cluster=cluster.file, name="n0", instance="", slots=0, coordinator=0)
    rebooted = main.CoordinatorProcess(settings)

    def is_told():
        return SEEN in rebooted._supervisors._testimonies().heard

    port = cluster.file.coordinators[0].port
    serve = rebooted._serve
    asyncio.run(
        reboot_after_first_caller(cluster.file, port, orders.LABEL, main._INCOMING, serve, is_told)
    )


def test_a_coordinator_testifies_to_a_supervisor_that_has_rebooted(standing):
    file, heard = standing(1, "etcd", PATIENT).file, []

    async def serve(channel):
        heard.extend((await channel.receive(60)).heard)
        channel.post(MemberStatus("own", (2, 9), False))

    async def testify():
        worker = orders.KeepAlive(position=SEEN.position, name="n1", ledger=SEEN.ledger)
        linking = asyncio.create_task(SupervisorLinks(file, [worker]).run())
        port, label = file.coordinators[0].etcd_supervisor_port, supervisor_label(0)
        await reboot_after_first_caller(
            file, port, label, witness.Testimonies, serve, lambda: SEEN in heard
        )
        linking.cancel()

    asyncio.run(testify())


def witness_of(file, folder):
    """A worker's agent that has a record, and is not running."""
    folder = folder / "nodes/n1"
    folder.mkdir(parents=True)
    witness.remember(folder / witness.POSITION_FILE, SEEN)
    settings = NodeSettings(
        cluster=file, name="n1", instance="", slots=0, coordinator=None, folder=str(folder)
    )
    return Agent(settings, monitor=Mock())


def test_fresh_calls_follow_a_name_and_outlast_a_lookup_that_hangs(standing, tmp_path, monkeypatch):
    file, called, looked_up = standing(3, "etcd", PATIENT).file, [], []
    names = "hangs", "moved", "never-met"
    named = tuple(replace(each, host=at) for each, at in zip(file.coordinators, names, strict=True))
    agent, has_ended = witness_of(replace(file, coordinators=named), tmp_path), threading.Event()
    for coordinator, last in zip(named, ["127.0.0.2", "127.0.0.3"], strict=False):
        agent._channel_to[coordinator] = Mock(peer_host=last, silent_s=math.inf)
    wanted = {f"127.0.0.{number}" for number in (2, 3, 4, 5)}

    def getaddrinfo(host, _):
        looked_up.append(host)
        if host == "hangs":
            has_ended.wait()
            raise socket.gaierror
        return [(0, 0, 0, "", ("127.0.0.4" if host == "moved" else "127.0.0.5", 0))]

    async def dial(coordinator, _):
        called.append(coordinator.host)
        raise ConnectionRefusedError

    async def call_thrice():
        calling = asyncio.create_task(agent._keep_testifying())
        async with asyncio.timeout(30):
            while "hangs" not in looked_up or min(map(called.count, wanted)) < 3:
                await asyncio.sleep(0.05)
        calling.cancel()

    agent._dial = dial
    monkeypatch.setattr("qshard.cluster.node.agent.socket", Mock(getaddrinfo=getaddrinfo))
    try:
        asyncio.run(call_thrice())
        assert set(called) == wanted and looked_up.count("hangs") == 1
    finally:
        has_ended.set()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it calls at each heartbeat")
def test_calls_do_not_pile_up_at_a_paused_coordinator(standing, tmp_path):
    file, accepted = standing(1, "etcd", PATIENT).file, []
    agent = witness_of(file, tmp_path)

    async def call_for_a_while():
        place = "127.0.0.1", file.coordinators[0].port
        with closing(await asyncio.start_server(lambda _, writer: accepted.append(writer), *place)):
            calling = asyncio.create_task(agent._keep_testifying())
            for _ in range(20):  # The agent's own timers run in between, however late.
                await asyncio.sleep(PATIENT.heartbeat_s / 2)
            calling.cancel()
        for writer in accepted:
            writer.close()

    asyncio.run(call_for_a_while())
    assert len(accepted) <= 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it stays on the dead connection")
def test_a_client_testifies_to_a_coordinator_that_has_rebooted(standing):
    file, fresh = standing(1, "etcd", PATIENT).file, Mock()

    def receive(timeout_s):
        time.sleep(min(timeout_s, 2 * witness.SILENT_HEARTBEATS * PATIENT.heartbeat_s))
        return calls.Done()

    channels = chain([Mock(receive=receive)], repeat(fresh))
    leader = Leader(file, dial=lambda *_: next(channels))
    leader._position = SEEN.position
    leader.ask(calls.ListQueue(), calls.Done)
    assert calls.PositionReport(SEEN.position) in (each.args[0] for each in fresh.send.mock_calls)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="it shares the threads of lookups")
def test_the_record_is_written_while_lookups_hang(standing, tmp_path):
    agent, has_ended = witness_of(standing(1, "etcd").file, tmp_path), threading.Event()
    agent._seen = replace(SEEN, position=(3, 501))

    async def record():
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))
        loop.run_in_executor(None, has_ended.wait)
        try:
            await asyncio.wait_for(agent._record_position(1), 3)
        finally:
            has_ended.set()

    asyncio.run(record())
    assert witness.recall(agent._position_file).position == (3, 501)
