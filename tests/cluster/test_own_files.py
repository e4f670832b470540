"""Commands and nodes that meet another cluster's folders, a copy of their own, or an empty one."""

import asyncio
import os
import shutil
import signal
import subprocess
from contextlib import ExitStack
from functools import partial
from itertools import count
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import psutil
import pytest
from msgspec.structs import replace

from qshard.cluster.admin import standing as admin
from qshard.cluster.admin.standing import cluster_down, init_cluster
from qshard.cluster.coordinator import main
from qshard.cluster.coordinator.main import CoordinatorProcess
from qshard.cluster.coordinator.roll_call import RollCall
from qshard.cluster.etcd.labels import Seat
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.node import agent
from qshard.cluster.node.identity import choose_coordinator, living_nodes, lock_folder
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import calls, orders
from qshard.errors import InputError, QshardError
from qshard.storage.etcd.access import peer_urls
from qshard.wire import clock
from qshard.wire.cluster_file import Coordinator, write_cluster_file
from tests.support import commands
from tests.support.clusters import QUICK, are_gone, hold, role, steps_in, train
from tests.support.etcd import EtcdCluster, eventually, free_ports

IMPATIENT = replace(QUICK, ledger_s=4)
SBATCH = Path(__file__).parents[2] / "examples/slurm/train.sbatch"


def test_cluster_down_ends_no_other_cluster_and_says_when_it_has_failed(standing, tmp_path):
    cluster = standing(timeouts=replace(QUICK, connect_s=4))
    cluster.start(0, slots=0)
    elsewhere = (Coordinator("127.0.0.1", *free_ports(1)),)
    for option in "-a", "-al":
        copy = tmp_path / f"copy{option}"
        (copy / "n0").mkdir(parents=True)
        subprocess.run(["cp", option, tmp_path / "nodes/n0/node.lock", copy / "n0"], check=True)
        assert not living_nodes(copy)

    def down(name, **changes):
        write_cluster_file(tmp_path / name, replace(cluster.file, **changes))
        cluster_down(tmp_path / name)

    down("neighbour.toml", secret="1" * 64, coordinators=elsewhere)
    down("restored.toml", data_folder=str(copy), coordinators=elsewhere)
    with pytest.raises(InputError, match="another secret"):
        down("outdated.toml", secret="1" * 64)
    cluster.signal(0, signal.SIGSTOP)
    with pytest.raises(QshardError, match="may still run"):
        down("login.toml", data_folder=str(tmp_path / "absent"))
    cluster.signal(0, signal.SIGCONT)
    assert living_nodes(tmp_path / "nodes", cluster.file).keys() == {"n0"}
    cluster_down(cluster.path)
    assert cluster.nodes.pop(0).wait(60) == 0


@pytest.mark.parametrize(
    ("is_its_machine", "first_error"),
    [(False, None), (True, None), (False, TimeoutError), (True, ConnectionResetError)],
)
def test_cluster_down_waits_for_a_coordinator_that_is_being_restarted(
    standing, tmp_path, monkeypatch, is_its_machine, first_error
):
    cluster = standing(timeouts=replace(QUICK, silence_s=120))
    cluster.start(0, 1, slots=0)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 2)
    (tmp_path / "nodes/n1/node.lock").unlink()  # As if it were on another machine.
    coordinator = psutil.Process(cluster.client.cluster_status().coordinator.pid)
    hold(cluster.nodes[0])
    coordinator.kill()
    eventually(lambda: are_gone([coordinator]))
    dial, tries = admin.dial, count(0 if first_error else 1)

    def restart_after_a_refusal(*arguments):
        if (number := next(tries)) == 0:
            raise first_error
        try:
            return dial(*arguments)
        finally:
            if number == 1:
                cluster.nodes[0].resume()
                eventually(lambda: len(cluster.client.cluster_status().nodes) == 2)

    monkeypatch.setattr(admin, "dial", restart_after_a_refusal)
    monkeypatch.setattr(admin, "is_local", lambda _: is_its_machine)
    folder = tmp_path / ("nodes" if is_its_machine else "absent")
    login = replace(cluster.file, data_folder=str(folder), listen="0.0.0.0")
    write_cluster_file(tmp_path / "login.toml", login)
    cluster_down(tmp_path / "login.toml")
    assert [node.wait(60) for node in cluster.nodes.values()] == [0, 0]
    write_cluster_file(tmp_path / "again.toml", replace(login, timeouts=QUICK))
    with pytest.raises(QshardError, match="no coordinator answers"):
        cluster_down(tmp_path / "again.toml")
    cluster.nodes.clear()


def test_a_node_that_obeyed_cluster_down_ignores_its_late_signal(standing, arm, monkeypatch):
    """The nodes on the command's own machine get both the order and SIGTERM."""
    ended = arm("node.ended", "pause")
    cluster = standing()
    cluster.start(0, slots=0)
    node, terminate = cluster.nodes[0], psutil.Process.terminate

    def terminate_late(process):
        eventually(lambda: node.status() == psutil.STATUS_STOPPED)
        terminate(process)
        node.resume()

    monkeypatch.setattr(psutil.Process, "terminate", terminate_late)
    cluster_down(cluster.path)
    assert cluster.nodes.pop(0).wait(60) == 0 and ended.firings


@pytest.mark.parametrize(("index", "dies_first"), [(0, True), (0, False), (1, True), (1, False)])
def test_cluster_down_ends_a_node_whose_agent_is_being_restarted(
    standing, tmp_path, monkeypatch, index, dies_first
):
    """Its supervisor is held until the order is out. n0 is the coordinator."""
    cluster = standing(timeouts=replace(QUICK, silence_s=600, connect_s=600, lease_s=600))
    cluster.start(0, 1, slots=0)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 2)
    node, dial = cluster.nodes[index], admin.dial
    victim = role(node, "node.agent")
    hold(node)
    victim.kill() if dies_first else victim.suspend()

    def dial_and_restart(*arguments):
        channel = dial(*arguments)
        receive = channel.receive

        def receive_and_restart(timeout_s):
            message = receive(timeout_s)
            if node.status() == psutil.STATUS_STOPPED:
                victim.kill()
                node.resume()
            return message

        channel.receive = receive_and_restart
        return channel

    monkeypatch.setattr(admin, "dial", dial_and_restart)
    write_cluster_file(tmp_path / "login.toml", replace(cluster.file, data_folder="/absent"))
    cluster_down(tmp_path / "login.toml")
    assert [each.wait(60) for each in cluster.nodes.values()] == [0, 0]
    cluster.nodes.clear()


@pytest.mark.parametrize(("number", "connect_s"), [(signal.SIGTERM, 86400), (signal.SIGKILL, 4)])
def test_cluster_down_does_not_wait_for_a_node_that_stays_away(standing, number, connect_s):
    cluster = standing(timeouts=replace(QUICK, silence_s=86400, connect_s=connect_s))
    cluster.start(0, 1, slots=0)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 2)
    cluster.nodes[1].send_signal(number)
    cluster.nodes.pop(1).wait(60)
    cluster_down(cluster.path)
    assert cluster.nodes.pop(0).wait(60) == 0


def test_no_node_is_told_to_end_while_a_silent_one_is_waited_for():
    agents = {Mock(silent_s=each): orders.KeepAlive(name=str(each)) for each in (0, 1, 1000)}
    roll_call = RollCall("0", agents, replace(QUICK, connect_s=86400))
    for channel, said in agents.items():
        roll_call.note_arrival(said.name, channel)
    _, sound, silent = agents
    sound.silent_s = -1

    async def end():
        ending = asyncio.create_task(roll_call.end_nodes(orders.Shutdown()))
        await asyncio.sleep(0.05)
        assert not any(channel.post.called for channel in agents)
        silent.silent_s = -1
        await ending
        assert [channel.post.call_count for channel in agents] == [1, 1, 1]

    asyncio.run(end())


def test_a_coordinator_that_another_ends_tells_the_nodes_that_only_it_hears(standing):
    cluster = standing(coordinators=3, timeouts=replace(QUICK, connect_s=120))
    cluster.start(0, 1, 3, slots=0)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 3)

    async def stand_in_for_the_third(channel):
        first = await channel.receive(60)
        if isinstance(first, orders.KeepAlive) and first.name != "n3":
            channel.post(orders.Shutdown())
            await asyncio.sleep(600)

    async def end_coordinators():
        third = cluster.file.coordinators[2]
        access = {"key": cluster.file.key, "label": orders.LABEL, "kind": main._INCOMING}
        await main.listen(stand_in_for_the_third, third.host, third.port, timeout_s=60, **access)
        return [await asyncio.to_thread(cluster.nodes[index].wait, 120) for index in (0, 1)]

    assert asyncio.run(end_coordinators()) == [0, 0]
    assert cluster.nodes[3].wait(60) == 0
    cluster.nodes.clear()


def test_cluster_down_fails_if_it_leaves_a_worker_that_no_coordinator_can_tell(standing, tmp_path):
    cluster = standing()
    cluster.start(0, 1, 2, slots=0)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 3)
    (tmp_path / "nodes/n1/node.lock").unlink()  # As if it were on another machine.
    cluster.kill(0)
    write_cluster_file(tmp_path / "open.toml", replace(cluster.file, listen="0.0.0.0"))
    done = commands.qshard("cluster", "down", tmp_path / "open.toml", expect=1)
    assert "may still run" in done.stderr and "is down" not in done.stdout + done.stderr
    assert cluster.nodes.pop(2).wait(60) == 0 and cluster.nodes[1].poll() is None


def test_a_coordinator_that_has_just_started_ends_the_nodes_that_dial_after_the_order(
    standing, monkeypatch
):
    """The event loop runs its timers in their order, however late."""
    monkeypatch.setattr(clock, "now", lambda: 1000.0)
    settings = NodeSettings(cluster=standing().file, name="n", instance="", slots=0, coordinator=0)
    process, worker, client = CoordinatorProcess(settings), Mock(), Mock()
    client.receive = AsyncMock(return_value=orders.Shutdown())

    async def start_and_end(*duties):
        for duty in duties:
            duty.close()
        joining = partial(process._agents.setdefault, worker, orders.KeepAlive())
        asyncio.get_running_loop().call_later(2 * agent._LONGEST_REDIAL_S, joining)
        await process._serve(client)

    monkeypatch.setattr("qshard.cluster.coordinator.main.listen", AsyncMock())
    monkeypatch.setattr(process, "_exit_after_first", start_and_end)
    asyncio.run(process._start(Mock()))
    worker.post.assert_called_once_with(client.receive.return_value)
    assert isinstance(client.post.call_args.args[0], calls.Done)


def test_a_node_takes_the_seat_that_its_files_have(tmp_path):
    file = EtcdCluster(tmp_path).file
    addresses = peer_urls(file)
    for name, address in zip("abc", addresses, strict=True):
        MemberDisk(tmp_path / name / "etcd").take_seat(Seat(address, addresses))
    with ExitStack() as held:
        assert [choose_coordinator(file, tmp_path / n, None, held) for n in "wbc"] == [None, 1, 2]
        with pytest.raises(InputError, match="has the etcd member of coordinator 1"):
            choose_coordinator(file, tmp_path / "b", 0, held)
        assert choose_coordinator(file, tmp_path / "replacement", 0, held) == 0


def test_a_lone_coordinator_does_not_lead_an_empty_mount_point(standing, tmp_path):
    cluster = standing(timeouts=IMPATIENT)
    cluster.start(0, slots=4)
    list(train(cluster.client, "a", 3))
    cluster.kill(0)
    (tmp_path / "ledger").rename(tmp_path / "unmounted")
    cluster.start(0, slots=4)
    with pytest.raises(QshardError, match="does not find the ledger that it knew"):
        list(train(cluster.client, "b", 3))
    cluster.kill(0)
    shutil.rmtree(tmp_path / "ledger")
    (tmp_path / "unmounted").rename(tmp_path / "ledger")
    cluster.start(0, slots=4)
    assert len(steps_in(cluster.client.history("a"))) == 3


def test_a_standby_takes_over_after_a_backup_by_hard_links(standing, tmp_path):
    cluster = standing(3)
    cluster.start(0, 1, 2, slots=0)
    eventually(lambda: len(list(tmp_path.glob("ledger/cluster/sharing/objects/seen-by-*"))) >= 3)
    eventually(lambda: len(list(tmp_path.glob("nodes/*/ledger-mark/name"))) == 3)
    leader = cluster.leader()
    os.link(tmp_path / "ledger/anchor", tmp_path / "backup")
    cluster.kill(leader)
    assert cluster.leader() != leader


def test_every_folder_on_the_way_to_a_members_log_is_synced(tmp_path, monkeypatch):
    synced, sync = set(), os.fsync

    def record(descriptor):
        synced.update(Path(f"/proc/self/fd/{descriptor}").readlink().glob("*"))
        sync(descriptor)

    monkeypatch.setattr(os, "fsync", record)
    file, node = tmp_path / "conf/cluster.toml", tmp_path / "scratch/qshard/n0"
    init_cluster(file, port=7340)
    lock_folder(node).close()
    MemberDisk(node / "etcd").adopt()
    member = node / "etcd/data/member"
    assert {file, file.parent, member, *member.parents[:5]} <= synced


def test_a_cluster_without_hosts_is_refused(tmp_path):
    with pytest.raises(InputError, match="--hosts names none"):
        init_cluster(tmp_path / "cluster.toml", [])


def test_the_slurm_script_leaves_a_standing_clusters_file_alone(tmp_path):
    (file := tmp_path / "cluster.toml").write_text("kept")
    for command in "scontrol", "qshard", "srun", "scancel":
        (tmp_path / command).symlink_to(shutil.which("true"))
    job = {"QSHARD_HOME": str(tmp_path), "SLURM_JOB_NUM_NODES": "3", "SLURM_JOB_ID": "7"}
    job |= {"SLURM_JOB_NODELIST": "n", "SLURMD_NODENAME": "n"}
    job["PATH"] = f"{tmp_path}:{os.environ['PATH']}"
    done = subprocess.run(["bash", SBATCH], env=job, stderr=subprocess.PIPE, text=True, timeout=60)
    assert done.returncode == 2 and "belongs to another cluster" in done.stderr
    assert file.read_text() == "kept"
