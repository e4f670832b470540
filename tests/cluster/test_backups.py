"""Backing up, restoring and reading a stopped cluster, as the guide says."""

import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

import qshard as api
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.errors import InputError
from tests.storage.etcd.test_offline_copy import read_offline
from tests.support.clusters import fingerprint, logged, reference_run, steps_in, train
from tests.support.commands import qshard
from tests.support.etcd import EtcdCluster, commit_steps, eventually

FORKING = """
import os, sys, qshard
with qshard.Connection(sys.argv[1], offline=True) as connection:
    step = qshard.status("a", cluster=connection).step
    if not os.fork():
        sys.exit(qshard.status("a", cluster=connection).step != step)
    assert os.wait()[1] == 0
    print(qshard.status("a", cluster=connection).step)
"""


def bring_down(cluster):
    api.cluster_down(cluster.path)
    for index in list(cluster.nodes):
        cluster.nodes.pop(index).wait(60)


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], check=True)


@pytest.mark.parametrize(("ledger", "size"), [("directory", 1), ("etcd", 3)])
def test_a_cluster_is_restored_from_a_backup(standing, tmp_path, capfd, ledger, size):
    """The worker's folder is not restored, so it knows of the later steps."""
    cluster = standing(size, ledger)
    kept = [f"nodes/n{index}" for index in range(size)] + ["ledger"] * (ledger == "directory")

    def start():
        cluster.start(size, slots=4)
        cluster.start(*range(size), slots=0)

    start()
    list(train(cluster.client, "a", 5))
    bring_down(cluster)
    for name in kept:
        copy(tmp_path / name, tmp_path / f"{Path(name).name}.backup")
    start()
    list(train(cluster.client, "a", 30))
    bring_down(cluster)
    for name in kept:
        copy(tmp_path / f"{Path(name).name}.backup", tmp_path / name)
    start()
    advice = rf"known to node n{size}.*To discard those steps, create (\S+)"
    Path(eventually(lambda: logged(advice))[1]).touch()
    assert len(steps_in(cluster.client.history("a"))) == 5
    list(train(cluster.client, "a", 8))
    assert fingerprint(cluster.client, "a") == reference_run(8)


def test_a_run_directory_is_restored_from_a_copy(tmp_path):
    with api.Connection() as connection:
        list(train(connection.client, tmp_path / "run", 5))
        copy(tmp_path / "run", tmp_path / "backup")
        list(train(connection.client, tmp_path / "run", 7))
    copy(tmp_path / "backup", tmp_path / "run")
    with api.Connection() as connection:
        assert len(steps_in(train(connection.client, tmp_path / "run", 8))) == 3
        assert fingerprint(connection.client, tmp_path / "run") == reference_run(8)


def test_an_offline_copy_that_may_be_behind_gives_what_it_has_and_fails(standing, tmp_path):
    cluster = standing(3, "etcd")
    cluster.start(0, 1, 2, slots=0)
    cluster.start(3, slots=4)
    list(train(cluster.client, "a", 3))
    eventually(lambda: MemberDisk(tmp_path / "nodes/n0/etcd").seat)
    cluster.kill(0)
    list(train(cluster.client, "a", 6))
    bring_down(cluster)
    done = subprocess.run(
        [sys.executable, "-c", FORKING, cluster.path], stdout=subprocess.PIPE, timeout=300
    )
    assert (done.returncode, done.stdout) == (0, b"6\n")
    for index in 1, 2, 3:
        (tmp_path / f"nodes/n{index}").rename(tmp_path / f"on another machine {index}")
    where = "a", "--cluster", cluster.path, "--offline"
    done = qshard("export", *where, "--output", tmp_path / "out", expect=1)
    assert "only 1 of etcd's 3 members" in done.stderr and (tmp_path / "out/params.txt").exists()


def test_offline_reads_its_own_clusters_member_to_the_last_step(tmp_path):
    files = {}
    for name, steps in ("a", 2), ("b", 9):
        cluster = EtcdCluster(tmp_path, size=1)
        cluster.folders = [tmp_path / name / "etcd"]
        with cluster:
            commit_steps(cluster, steps)
        files[steps] = cluster.file
    for steps, file in files.items():
        assert read_offline(file) == ([*range(1, steps + 1)], "")
    with pytest.raises(InputError, match="has this cluster's etcd files"):
        read_offline(EtcdCluster(tmp_path, size=1).file)


def test_offline_does_not_believe_one_damaged_member(standing, tmp_path):
    cluster = standing(3, "etcd")
    cluster.start(0, 1, 2, slots=0)
    cluster.start(3, slots=4)
    list(train(cluster.client, "a", 6))
    disks = [MemberDisk(tmp_path / f"nodes/n{index}/etcd") for index in range(3)]
    last = max(disk.high_water() for disk in disks)[1]
    eventually(lambda: all(disk.applied_index() >= last for disk in disks))
    for index in cluster.nodes:  # No more writes, so that all logs end alike.
        for process in cluster.processes(index):
            with suppress(psutil.NoSuchProcess):
                if process.name() != "etcd":
                    process.suspend()
    eventually(lambda: len({disk.high_water() for disk in disks}) == 1)
    cluster.kill(*cluster.nodes)

    path = disks[0].data / "member/snap/db"
    path.write_bytes(path.read_bytes().replace(b"/runs/a/", b"/runs/c/"))
    with api.Connection(cluster.path, offline=True) as connection:
        assert api.status("a", cluster=connection).step == 6 and not connection.client.doubt
    (disks[1].data / "member/snap/db").write_bytes(b"no database" * 1000)
    with api.Connection(cluster.path, offline=True) as connection:
        connection.client.look_up("a")
        assert "too few agree" in connection.client.doubt
