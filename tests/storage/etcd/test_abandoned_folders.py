"""Offline reading beside folders that a restore has left behind."""

import os
import shutil
import signal
import subprocess

import pytest
from msgspec.structs import replace

from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.protocol.records import stop_at_rest
from qshard.errors import InputError
from qshard.storage.run import Run
from tests.storage.etcd.test_generations import label_as_released
from tests.storage.etcd.test_identity import await_voters, change_hosts, new_host
from tests.storage.etcd.test_offline_copy import cluster_in_nodes, read_offline
from tests.support.etcd import commit_steps, eventually


def await_seats(cluster):
    cluster.await_serving(*cluster.everyone)
    disks = [*map(MemberDisk, cluster.folders)]
    eventually(lambda: all(disk.seat and len(disk.seat.voters) == len(disks) for disk in disks))


def linked(file, folder, *members):
    """The cluster file for a data folder that has only these members."""
    for number, member in enumerate(members):
        (node := folder / f"node{number}").mkdir(parents=True)
        (node / "etcd").symlink_to(member)
    return replace(file, data_folder=str(folder))


def test_members_whose_growth_was_undone_are_read_only_with_a_doubt(tmp_path):
    with cluster_in_nodes(tmp_path, 1) as cluster:
        commit_steps(cluster, 2)
        await_seats(cluster)
        cluster.stop(0)
        alone, backup = cluster.file, shutil.copytree(cluster.folders[0], tmp_path / "backup")
        cluster.start(0)
        change_hosts(cluster, 1, new_host(), new_host())
        await_voters(cluster, 3)
        commit_steps(cluster, 3)
        await_seats(cluster)
    steps, doubt = read_offline(linked(alone, tmp_path / "restored", backup, *cluster.folders[1:]))
    assert steps == [1, 2, 3, 4, 5] and "only 2 of etcd's 3 members" in doubt
    assert read_offline(linked(alone, tmp_path / "tidied", backup)) == ([1, 2], "")
    # An old cluster file alone is no reason to refuse.
    assert read_offline(linked(alone, tmp_path / "grown", *cluster.folders)) == (
        [1, 2, 3, 4, 5],
        "",
    )


def test_a_member_that_joined_anew_is_paired_with_its_old_folder(tmp_path):
    with cluster_in_nodes(tmp_path, 3) as cluster:
        commit_steps(cluster, 2)
        await_seats(cluster)
        cluster.stop(2)
        (tmp_path / "node2").rename(old := tmp_path / "node2.old")
        cluster.start(2)
        await_seats(cluster)
        commit_steps(cluster, 1)
        await_seats(cluster)
    before, after = MemberDisk(old / "etcd"), MemberDisk(cluster.folders[2])
    assert before.high_water() < after.high_water() and before.log.member_id != after.log.member_id
    assert read_offline(cluster.file) == ([1, 2, 3], "")
    shutil.copytree(old, tmp_path / "node2.bak")
    shutil.rmtree(old)
    assert read_offline(cluster.file) == ([1, 2, 3], "")


def test_a_write_protected_folder_is_read_beside_its_older_backup(tmp_path):
    with cluster_in_nodes(tmp_path, 1) as cluster:
        commit_steps(cluster, 2)
        cluster.stop(0)
        shutil.copytree(tmp_path / "node0", tmp_path / "node0.bak")
        cluster.start(0)
        commit_steps(cluster, 1)
    subprocess.run(["find", tmp_path, "-type", "f", "-exec", "chmod", "a-w", "{}", "+"], check=True)
    assert read_offline(cluster.file) == ([1, 2, 3], "")


def test_a_member_that_was_replaced_under_another_name_is_passed_over(tmp_path):
    with cluster_in_nodes(tmp_path, 3) as cluster:
        commit_steps(cluster, 2)
        await_seats(cluster)
        cluster.stop(2)
        cluster.folders[2] = tmp_path / "other/etcd"
        cluster.start(2)
        await_seats(cluster)
        commit_steps(cluster, 1)
        await_seats(cluster)
    assert read_offline(cluster.file) == ([1, 2, 3], "")


@pytest.mark.parametrize("has_order", [False, True])
def test_a_restored_folder_and_the_old_one_are_never_taken_for_each_other(tmp_path, has_order):
    node, backup = tmp_path / "node0", tmp_path / "node0.bak"
    with cluster_in_nodes(tmp_path, 1) as cluster:
        commit_steps(cluster, 2)
        cluster.stop(0)
        shutil.copytree(node, backup)
        cluster.start(0)
        commit_steps(cluster, 5)
        cluster.stop(0)
        node.rename(tmp_path / "node0.old")
        shutil.copytree(backup, node)
        cluster.start(0)
        commit_steps(cluster, 1)
        if has_order:
            stop_at_rest(Run(cluster.ledger.run_log("run")), "a request")
    if has_order:
        with pytest.raises(InputError, match=r"node0\.old.* different histories of run"):
            read_offline(cluster.file)
    else:
        steps, doubt = read_offline(cluster.file)
        assert len(steps) == 7 and "node0.old" in doubt and "as after a restore" in doubt
    shutil.rmtree(tmp_path / "node0.old")
    assert read_offline(cluster.file) == ([1, 2, 3], "")


def test_two_folders_of_one_member_of_0_3_0_are_read_only_with_a_doubt(tmp_path):
    with cluster_in_nodes(tmp_path, 1) as cluster:
        commit_steps(cluster, 2)
        os.kill(pid := cluster.members[0].pid, signal.SIGSTOP)
        os.waitid(os.P_PID, pid, os.WSTOPPED)
        shutil.copytree(tmp_path / "node0", tmp_path / "restored")
        os.kill(pid, signal.SIGCONT)
        commit_steps(cluster, 1)
    for folder in tmp_path.glob("*/etcd"):
        label_as_released(folder)
    steps, doubt = read_offline(cluster.file)
    assert steps == [1, 2, 3] and "restored" in doubt and "as after a restore" in doubt
