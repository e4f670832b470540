"""Members' files from an earlier time, beside those that have gone on."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.view import RunView
from qshard.wire.cluster_file import read_cluster_file, write_cluster_file
from tests.storage.etcd.test_identity import PATIENT, await_voters, change_hosts, new_host
from tests.storage.etcd.test_offline_copy import cluster_in_nodes, read_offline
from tests.support.etcd import (
    EtcdCluster,
    await_no_old_folders,
    commit_steps,
    eventually,
    saved_steps,
)
from tests.support.runs import begun_run, commit_step


def grow_and_roll_back(cluster):
    """Three members have 5 steps, and are stopped. The first goes back to its lone time, with 2."""
    commit_steps(cluster, 2)
    eventually(lambda: MemberDisk(cluster.folders[0]).seat)
    cluster.stop(0)
    snapshot = shutil.copytree(data := cluster.folders[0] / "data", data.parents[1] / "snapshot")
    cluster.start(0)
    change_hosts(cluster, 1, new_host(), new_host())
    await_voters(cluster, 3)
    commit_steps(cluster, 3)
    cluster.await_serving(*cluster.everyone)
    eventually(lambda: all(len(MemberDisk(each).seat.voters) == 3 for each in cluster.folders))
    cluster.stop(*cluster.everyone)
    shutil.rmtree(data)
    snapshot.rename(data)


def commit_steps_of(cluster, name, count):
    run = begun_run(cluster.ledger.run_log(name))
    for _ in range(count):
        commit_step(run)


def steps_by_name(cluster):
    logs = {name: cluster.ledger.run_log(name) for name in cluster.ledger.run_logs()}
    return {name: len(list(RunView(log).history())) for name, log in logs.items()}


@pytest.mark.parametrize(("others", "place"), [("run", 0), ("are down", 0), ("are down", 1)])
def test_a_snapshot_that_leads_alone_with_its_old_cluster_file_costs_no_step(
    tmp_path, others, place
):
    """`place` is where the grown cluster's file lists that machine."""
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        alone = EtcdCluster(tmp_path, size=1)
        alone.use(cluster.file)
        grow_and_roll_back(cluster)
        order = [place, 1 - place, 2]
        listed = tuple(cluster.file.coordinators[index] for index in order)
        cluster.use(replace(cluster.file, coordinators=listed))
        cluster.folders = [cluster.folders[index] for index in order]
        if others == "run":
            (cluster.folders[2] / SOLE_SURVIVOR_FILE).touch()
            cluster.start(1, 2)
            assert saved_steps(cluster) == 5
        with alone:
            commit_steps(alone, 1)
            commit_steps_of(alone, "made-alone", 30)
        cluster.start(*{0, 1, 2} - {*cluster.members})
        cluster.await_serving(0, 1, 2)
        await_no_old_folders(cluster)
        assert steps_by_name(cluster) == {"run": 5, "made-alone": 30}


@pytest.mark.parametrize("since_the_restore", [1, 6])
def test_a_second_growth_onto_the_old_folders_keeps_the_steps_since_the_restore(
    tmp_path, since_the_restore
):
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        alone = cluster.file
        grow_and_roll_back(cluster)
        grown = cluster.file
        cluster.use(alone)
        cluster.start(0)
        commit_steps(cluster, since_the_restore)
        commit_steps_of(cluster, "later", 1)
        cluster.stop(0)
        cluster.use(grown)
        cluster.start(0, 1, 2)
        assert steps_by_name(cluster) == {"run": max(5, 2 + since_the_restore), "later": 1}


def test_an_undone_shrink_with_a_third_old_member_goes_on_by_itself(tmp_path):
    with EtcdCluster(tmp_path, size=5, **PATIENT) as cluster:
        five, third = cluster.file, MemberDisk(cluster.folders[2])
        commit_steps(cluster, 2)
        cluster.stop(*cluster.everyone)
        snapshot = shutil.copytree(third.data, tmp_path / "snapshot")
        cluster.use(replace(five, coordinators=five.coordinators[:3]))
        cluster.start(0, 1, 2)
        commit_steps(cluster, 3)
        cluster.stop(0, 1, 2)
        shutil.rmtree(third.data)
        snapshot.rename(third.data)
        cluster.use(five)
        cluster.start(*cluster.everyone)
        assert saved_steps(cluster) == 5


def read_two_steps(file):
    assert read_offline(read_cluster_file(Path(file))) == ([1, 2], "")


def test_a_write_protected_backup_is_read_offline_and_leaves_no_copy(tmp_path):
    with cluster_in_nodes(tmp_path, 1) as cluster:
        commit_steps(cluster, 2)
    write_cluster_file(file := tmp_path / "cluster.toml", cluster.file)
    (scratch := tmp_path / "scratch").mkdir()
    call = f"import {__spec__.name} as m; m.read_two_steps({str(file)!r})"
    plain_user = "unshare", "--map-user=1000", "--map-group=1000"
    subprocess.run(["chmod", "-R", "a-w", tmp_path / "node0"], check=True)
    try:
        subprocess.run(
            [*plain_user, sys.executable, "-c", call],
            check=True,
            cwd=Path(__file__).parents[3],
            env=os.environ | {"TMPDIR": str(scratch)},
        )
    finally:
        subprocess.run(["chmod", "-R", "u+w", tmp_path], check=True)
    assert not [*scratch.glob("qshard-etcd-*")]
