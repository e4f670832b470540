"""A ledger that returns from a snapshot is refused by whoever knows better, however late."""

import asyncio
import re
import shutil
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from qshard.cluster.client import Client
from qshard.cluster.client.leader import Leader
from qshard.cluster.coordinator import main
from qshard.cluster.etcd import witness
from qshard.cluster.node.agent import Agent
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import calls, orders
from qshard.wire.channel import listen
from qshard.wire.cluster_file import Coordinator, as_toml
from tests.cluster.test_rollback import (
    await_record,
    commit_times,
    cut_power,
    take_snapshot,
    train_to,
)
from tests.support.clusters import QUICK, descendant, fingerprint, logged, reference_run
from tests.support.etcd import eventually, free_ports

PATIENT = replace(QUICK, silence_s=8e4, connect_s=8e4, lease_s=8e4)
SEEN = witness.Testimony((3, 500), "generation", 0, "12345678")


def await_refusal(leader, pattern):
    """Ask until the cluster gives this reason. It must not answer in the meantime."""

    def reason():
        with pytest.raises(ConnectionError):
            leader.ask_once(calls.ListQueue(), calls.QueuedRuns)
        return re.search(pattern, leader._trouble.current)

    return eventually(reason)


def use_new_client(cluster):
    cluster.client.close()
    cluster.client = Client(cluster.path)


def lose_with_its_note(cluster, folder):
    """Only the witnesses then know that there was a ledger."""
    shutil.rmtree(cluster.folder / folder)
    shutil.rmtree(f"{cluster.path}.folders", ignore_errors=True)


@pytest.mark.parametrize("disk", ["snapshot", "empty"])
def test_a_worker_that_comes_late_stops_a_lone_member_that_went_back(standing, capfd, disk):
    cluster = standing(1, "etcd")
    cluster.start(0, slots=4)
    cluster.start(1, 2, slots=0)
    train_to(cluster, 2)
    roll_back = take_snapshot(cluster, 0)
    train_to(cluster, 5)
    await_record(cluster, 1)
    await_record(cluster, 2)
    cut_power(cluster, 0, 1, 2)
    roll_back() if disk == "snapshot" else lose_with_its_note(cluster, "nodes/n0")
    use_new_client(cluster)
    cluster.start(0, slots=4)
    assert cluster.client.cluster_status().runs == ("a",) * (disk == "snapshot")

    cluster.start(1, slots=0)
    advice = r"known to node n1.*To discard those steps, create (\S+)"
    eventually(lambda: logged(f"waiting for the ledger: .*{advice}"))
    cluster.kill(1)  # Its word still counts.
    Path(await_refusal(Leader(cluster.file), advice)[1]).touch()
    train_to(cluster, 6)
    assert logged("discards the later steps known to node n1")

    term = cluster.client.cluster_status().term
    cluster.start(2, slots=0)  # It was away when the operator spoke.
    await_record(cluster, 2)
    assert cluster.client.cluster_status().term == term
    assert fingerprint(cluster.client, "a") == reference_run(6)


@pytest.mark.parametrize("disk", ["snapshot", "empty"])
def test_a_lone_members_own_node_notices_that_its_etcd_went_back(standing, capfd, disk):
    cluster = standing(1, "etcd")
    cluster.start(0, slots=4)
    train_to(cluster, 2)
    roll_back = take_snapshot(cluster, 0)
    train_to(cluster, 5)
    await_record(cluster, 0)
    cut_power(cluster, 0)
    record = cluster.folder / "nodes/n0" / witness.HIGH_WATER_FILE
    seen = record.read_bytes()
    roll_back() if disk == "snapshot" else lose_with_its_note(cluster, "nodes/n0/etcd")
    record.write_bytes(seen)
    use_new_client(cluster)
    cluster.start(0, slots=4)
    advice = r"known to node n0.*To discard those steps, create (\S+)"
    Path(await_refusal(Leader(cluster.file), advice)[1]).touch()
    assert cluster.client.cluster_status().runs == ("a",) * (disk == "snapshot")
    eventually(lambda: logged("discards the later steps known to node n0"))


def test_a_client_that_comes_late_refuses_a_lone_member_that_lacks_its_last_step(standing):
    cluster = standing(1, "etcd", replace(QUICK, lease_s=8e4))
    cluster.start(0, slots=4)
    confirmed = train_to(cluster, 2)
    roll_back = take_snapshot(cluster, 0)
    train_to(cluster, 3)
    cut_power(cluster, 0)
    roll_back()
    cluster.start(0, slots=4)
    with closing(Client(cluster.path)) as stranger:
        assert stranger.status("a").step == 2
    advice = r"known to a client.*To discard those steps, create (\S+)"
    Path(await_refusal(cluster.client._backend.leader(), advice)[1]).touch()
    assert commit_times(cluster) == confirmed


def grown(file, place=0):
    """The cluster file with two more coordinators. The first one moves to `place`."""
    ports = free_ports(8)
    coordinators = [Coordinator("127.0.0.1", *ports[:4]), Coordinator("127.0.0.1", *ports[4:])]
    coordinators.insert(place, file.coordinators[0])
    return replace(file, coordinators=tuple(coordinators))


def use_file(cluster, file):
    cluster.file = file
    cluster.path.write_bytes(as_toml(file))


def test_new_workers_and_clients_refuse_a_leader_with_the_file_of_its_lone_time(standing, capfd):
    cluster = standing(1, "etcd")
    cluster.start(0, slots=0)
    eventually(lambda: cluster.client.cluster_status().nodes)
    use_file(cluster, grown(cluster.file, place=1))
    cluster.start(3, slots=0)
    await_refusal(Leader(cluster.file), "n0 leads with etcd's members at .* Give both the present")
    eventually(lambda: logged("refuses the leader n0|n3 joined"))
    assert [node.name for node in cluster.client.cluster_status().nodes] == ["n0"]


def test_a_client_follows_a_growth_and_the_added_nodes_hold_back_the_lone_snapshot(standing, capfd):
    cluster = standing(1, "etcd")
    alone = cluster.file
    cluster.start(0, slots=4)
    train_to(cluster, 2)
    roll_back = take_snapshot(cluster, 0)
    cluster.kill(0)
    use_file(cluster, three := grown(alone))
    cluster.start(0, slots=4)
    cluster.start(1, 2, slots=0)
    old_client, cluster.client = cluster.client, Client(cluster.path)
    confirmed = train_to(cluster, 5)
    while (leader := cluster.client.cluster_status().coordinator).host != "n0":
        descendant(leader.pid).suspend()  # The old client knows no other address.
    with closing(old_client):
        assert old_client.status("a").step == 5
    await_record(cluster, 1)
    cut_power(cluster, 0, 1, 2)

    roll_back()
    cluster.start(1, 2, slots=0)
    use_file(cluster, alone)
    cluster.start(0, slots=4)
    eventually(lambda: logged("waiting for the ledger: .*known to node n1"))
    await_refusal(Leader(alone), "known to node n1")
    cluster.kill(0)
    use_file(cluster, three)
    cluster.start(0, slots=4)
    assert commit_times(cluster) == confirmed


def worker_of(file, folder):
    """A worker's agent that has a record, and is not running."""
    witness.remember(folder / witness.HIGH_WATER_FILE, SEEN)
    settings = NodeSettings(
        cluster=file, name="n1", instance="", slots=0, coordinator=None, folder=str(folder)
    )
    return Agent(settings)


@pytest.mark.parametrize("caller", ["worker", "client"])
def test_a_caller_on_a_dead_connection_testifies_to_the_rebooted_coordinator(
    standing, tmp_path, caller
):
    """A reboot leaves the first connection open and silent. The caller must leave it by itself."""
    file, callers, heard = standing(1, "etcd", QUICK).file, [], asyncio.Queue()
    leader, (line, supervisor) = Leader(file, is_starting=True), socket.socketpair()
    leader._seen = SEEN

    async def serve(channel):
        callers.append(channel)
        while isinstance(first := await channel.receive(60), calls.Greeting):
            pass
        if channel is not callers[0]:
            heard.put_nowait(first.seen if caller == "worker" else first)
            channel.post(orders.KeepAlive() if caller == "worker" else calls.Done())
        await asyncio.Event().wait()

    async def hear_later_caller():
        where = {"key": file.key, "label": orders.LABEL, "kind": main._INCOMING, "timeout_s": 60}
        server = await listen(serve, "127.0.0.1", file.coordinators[0].port, **where)
        if caller == "worker":
            call = worker_of(file, tmp_path).run(line)
        else:
            call = asyncio.to_thread(leader.ask, calls.ListQueue(), calls.Done)
        with closing(server), closing(leader):
            calling = asyncio.create_task(call)
            try:
                return await asyncio.wait_for(heard.get(), 60)
            finally:
                calling.cancel()

    with line, supervisor:
        told = asyncio.run(hear_later_caller())
    assert (told.high_water, told.generation) == (SEEN.high_water, SEEN.generation)


def test_calls_do_not_pile_up_at_a_paused_coordinator(standing, tmp_path):
    file, accepted = standing(1, "etcd", PATIENT).file, []
    agent, (line, supervisor) = worker_of(file, tmp_path), socket.socketpair()

    async def call_for_a_while():
        place = "127.0.0.1", file.coordinators[0].port
        with closing(await asyncio.start_server(lambda _, writer: accepted.append(writer), *place)):
            calling = asyncio.create_task(agent.run(line))
            while not accepted:
                await asyncio.sleep(0.01)
            for _ in range(20):  # The agent's own timers run in between, however late.
                await asyncio.sleep(PATIENT.heartbeat_s / 2)
            assert calling.cancel()
        for writer in accepted:
            writer.close()

    with line, supervisor:
        asyncio.run(call_for_a_while())
    assert len(accepted) == 1


def test_calls_follow_a_name_that_moves_while_another_lookup_hangs(standing, tmp_path, monkeypatch):
    file, has_ended, look_up = (
        standing(3, "etcd", QUICK).file,
        threading.Event(),
        socket.getaddrinfo,
    )
    names = "hangs", "moves", "127.0.0.1"
    named = tuple(replace(each, host=at) for each, at in zip(file.coordinators, names, strict=True))
    agent, (line, supervisor) = (
        worker_of(replace(file, coordinators=named), tmp_path),
        socket.socketpair(),
    )
    addresses = iter(["127.0.0.2"])

    def getaddrinfo(host, *arguments, **options):
        if host == "hangs":
            has_ended.wait()
            raise socket.gaierror
        return look_up(next(addresses, "127.0.0.3"), *arguments, **options)

    async def hear_a_call_at_the_new_address():
        callers, place = asyncio.Queue(), ("127.0.0.3", named[1].port)
        with closing(await asyncio.start_server(lambda _, end: callers.put_nowait(end), *place)):
            monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
            calling = asyncio.create_task(agent.run(line))
            try:
                (await asyncio.wait_for(callers.get(), 90)).close()
            finally:
                has_ended.set()
                calling.cancel()

    with line, supervisor:
        asyncio.run(hear_a_call_at_the_new_address())


def test_the_record_is_written_while_lookups_hang(standing, tmp_path):
    agent, has_ended = worker_of(standing(1, "etcd").file, tmp_path), threading.Event()
    later = replace(SEEN, high_water=(3, 501))

    async def record():
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(1))
        loop.run_in_executor(None, has_ended.wait)
        recording = asyncio.create_task(agent._keep_recording())
        agent._obey(orders.Record(later), Mock())
        try:
            async with asyncio.timeout(60):
                while witness.recall(tmp_path / witness.HIGH_WATER_FILE) != later:
                    await asyncio.sleep(0.01)
        finally:
            has_ended.set()
            recording.cancel()

    asyncio.run(record())
