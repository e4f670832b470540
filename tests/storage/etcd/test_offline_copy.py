"""Stopped members are read for as long as a database is intact, whatever became of the logs."""

import os
import shutil
import socket
from contextlib import ExitStack

import pytest
from msgspec.structs import replace

from qshard.cluster.coordinator.witnesses import mark_of
from qshard.cluster.etcd import launch, witness
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.offline_copy import StoppedLedger
from qshard.storage.ledger import UnavailableError
from qshard.storage.register import Register
from qshard.storage.view import RunView
from tests.storage.etcd.test_damaged_members import BLOCK, await_applied, overwrite
from tests.support.etcd import EtcdCluster, commit_steps, eventually
from tests.support.runs import fill_disk


def cluster_in_nodes(folder, size):
    cluster = EtcdCluster(folder, size, ledger_s=90)
    cluster.folders = [folder / f"node{index}/etcd" for index in cluster.everyone]
    return cluster


def segments(folder):
    return sorted(folder.glob("data/member/wal/*.wal"))


def read_offline(file):
    with ExitStack() as stack:
        stopped = StoppedLedger(file, stack)
        log, doubt = stopped.find("run")
        return [record.step for record in RunView(log).history()], stopped.doubt or doubt


def snapshots(folder):
    """A kill between creating a snapshot's file and writing it leaves an empty one."""
    found = [path for path in sorted(folder.rglob("*.snap")) if path.stat().st_size]
    assert found
    return found


def cut_off_snapshot(folder):
    newest = snapshots(folder)[-1]
    term, index = newest.stem.split("-")
    newest.with_stem(f"{term}-{int(index, 16) + 1:016x}").touch()


@pytest.fixture(scope="module")
def long_lived(tmp_path_factory):
    """A lone member that has dropped the first segment of its log."""
    cluster = cluster_in_nodes(tmp_path_factory.mktemp("long-lived"), 1)
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(launch._SETTINGS, "snapshot-count", 20)
        with cluster:
            while not segments(cluster.folders[0])[-1].name.startswith(f"{2:016x}"):
                filler = {"key": b"/filler", "value": os.urandom(1 << 20)}
                cluster.client.call_member(0, "kv/put", filler, 90)
            commit_steps(cluster, 30)
            await_applied(cluster, 0)
    for dropped in segments(cluster.folders[0])[:-2]:  # etcd does this only twice a minute.
        dropped.unlink()
    return cluster


def flip_bit(path, start):
    overwrite(path, start, lambda old: bytes([old[0] ^ 1]))


def make_unreadable(path):
    path.unlink()
    path.symlink_to("/proc/self/mem")


DAMAGES = {
    "none": lambda _: None,
    "bit": lambda folder: flip_bit(segments(folder)[0], 1 << 19),
    "block": lambda folder: overwrite(segments(folder)[-1], 0, lambda _: bytes(BLOCK)),
    "read error": lambda folder: make_unreadable(segments(folder)[0]),
    "no log": lambda folder: shutil.rmtree(folder / "data/member/wal"),
    "snapshots": lambda folder: [flip_bit(path, 40) for path in snapshots(folder)],
}


@pytest.fixture
def lone_member(long_lived, tmp_path):
    shutil.copytree(long_lived.folders[0], folder := tmp_path / "node/etcd")
    yield replace(long_lived.file, data_folder=str(tmp_path)), folder
    shutil.rmtree(folder)


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_long_lived_member_is_read_from_its_database(lone_member, damage):
    file, folder = lone_member
    DAMAGES[damage](folder)
    steps, doubt = read_offline(file)
    assert steps == list(range(1, 31))
    assert ("may lack the latest steps" in doubt) == (damage not in ("none", "snapshots"))


@pytest.mark.parametrize("damage", ["none", "snapshots"])
def test_a_member_that_was_killed_inside_a_snapshot_is_read_alike(lone_member, damage):
    file, folder = lone_member
    cut_off_snapshot(folder)
    DAMAGES[damage](folder)
    steps, doubt = read_offline(file)
    assert steps == list(range(1, 31))
    assert ("may lack the latest steps" in doubt) == (damage not in ("none", "snapshots"))


def test_a_log_that_is_needed_and_cannot_be_loaded_gives_a_doubt(lone_member, monkeypatch):
    file, folder = lone_member
    DAMAGES["snapshots"](folder)
    behind = MemberDisk(folder).applied_index() - 1
    monkeypatch.setattr(MemberDisk, "applied_index", lambda _: behind)
    assert "the newest log is of no use" in read_offline(file)[1]


def test_a_lost_database_is_not_taken_for_an_empty_ledger(lone_member):
    file, folder = lone_member
    MemberDisk(folder).database.unlink()
    with pytest.raises(UnavailableError, match="etcd cannot read"):
        read_offline(file)


def test_the_lack_of_room_to_apply_a_log_is_named(tmp_path, monkeypatch):
    with cluster_in_nodes(tmp_path, 3) as cluster:
        commit_steps(cluster, 2)
        await_applied(cluster, 0, 1, 2)
        disk = MemberDisk(cluster.folders[0])
        eventually(lambda: disk.applied_index() == disk.high_water()[1])
    for folder in cluster.folders[1:]:
        MemberDisk(folder).database.unlink()
    monkeypatch.setattr(shutil, "copyfile", lambda *_: fill_disk())
    steps, doubt = read_offline(cluster.file)
    assert steps == [1, 2] and "No space left" in doubt


def test_a_database_outranks_the_logs_that_end_before_it(tmp_path):
    with cluster_in_nodes(tmp_path, 3) as cluster:
        commit_steps(cluster, 2)
        cluster.await_serving(0)
        cluster.stop(0)
        commit_steps(cluster, 3)
        await_applied(cluster, 1, 2)
    for folder in cluster.folders[1:]:
        DAMAGES["block"](folder)
    steps, doubt = read_offline(cluster.file)
    assert steps == [1, 2, 3, 4, 5] and "logs are damaged" in doubt


def test_the_folders_of_removed_members_do_not_stand_in_for_missing_ones(tmp_path):
    with cluster_in_nodes(tmp_path, 5) as cluster:
        commit_steps(cluster, 2)
        cluster.await_serving(*cluster.everyone)
        disks = list(map(MemberDisk, cluster.folders))
        eventually(lambda: all(disk.seat for disk in disks))
        cluster.stop(*cluster.everyone)
        cluster.use(replace(cluster.file, coordinators=cluster.file.coordinators[:3]))
        cluster.start(0, 1, 2)
        cluster.await_serving(0, 1, 2)
        cluster.stop(0)
        commit_steps(cluster, 3)
    assert read_offline(cluster.file) == ([1, 2, 3, 4, 5], "")
    for folder in cluster.folders[1:3]:
        shutil.rmtree(folder)
    steps, doubt = read_offline(cluster.file)
    assert steps == [1, 2] and "only 1 of etcd's 3 members" in doubt


def test_a_witness_counts_unless_it_was_silenced_or_is_of_another_cluster(tmp_path):
    def is_heeded(stamp, mark):
        witness.remember(
            retired / witness.HIGH_WATER_FILE, witness.Testimony((9, 9), "later", stamp, mark)
        )
        return "retired has seen later entries" in read_offline(file)[1]

    with cluster_in_nodes(tmp_path, 1) as cluster:
        Register(cluster.ledger.cluster_log("alarm"), int).store(5)
        commit_steps(cluster, 2)
    (retired := tmp_path / "retired").mkdir()
    file, own = cluster.file, mark_of(cluster.file)
    assert is_heeded(5, own) and not is_heeded(4, own)
    assert is_heeded(5, "stranger"), "the secret in the file may be the one that differs"
    witness.remember(
        tmp_path / "node0" / witness.HIGH_WATER_FILE, witness.Testimony(generation="", cluster=own)
    )
    assert not is_heeded(5, "stranger")


def test_the_ports_of_the_etcd_that_applies_a_log_are_never_free(tmp_path, monkeypatch):
    """A private cluster could be given a free one, and would then meet this etcd on it."""
    with cluster_in_nodes(tmp_path, 1) as cluster:
        commit_steps(cluster, 2)
    MemberDisk(cluster.folders[0]).database.unlink()
    held_ports = []

    def launch_if_held(program, alone, *rest):
        for port in alone.coordinators[0].etcd_client_port, alone.coordinators[0].etcd_peer_port:
            with socket.socket() as rival, pytest.raises(OSError, match="already in use"):
                rival.bind(("127.0.0.1", port))
            held_ports.append(port)
        return launch.launch(program, alone, *rest)

    monkeypatch.setattr("qshard.cluster.etcd.folder_copy.launch", launch_if_held)
    assert read_offline(cluster.file)[0] == [1, 2] and held_ports
