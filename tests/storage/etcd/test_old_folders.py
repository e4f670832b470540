"""Members' files from an earlier time, beside those that have gone on."""

import asyncio
import errno
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from qshard.cluster.coordinator.witnesses import SupervisorLinks
from qshard.cluster.etcd import offline_copy
from qshard.cluster.etcd.member import EtcdMember
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.rejoin import MemberAction
from qshard.errors import InputError
from qshard.wire.cluster_file import read_cluster_file, write_cluster_file
from tests.storage.etcd.test_identity import PATIENT, await_voters, change_hosts, new_host
from tests.storage.etcd.test_offline_copy import cluster_in_nodes, read_offline
from tests.storage.etcd.test_rejoin import OWN, actions
from tests.support.etcd import EtcdCluster, await_news, commit_steps, eventually, saved_steps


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


@pytest.mark.parametrize("place", [0, 1])
def test_members_without_a_quorum_hold_back_one_that_has_its_lone_cluster_file(tmp_path, place):
    """`place` is where the grown cluster's file lists that machine."""

    async def start_beside_a_coordinator():
        links = SupervisorLinks(cluster.file, [])
        linking = asyncio.create_task(links.run())
        while [*links.members.values()].count("stopped") < 2:
            await asyncio.sleep(0.05)
        cluster.members[place] = EtcdMember(alone, 0, folder, news.append, awaits_nodes=True)
        cluster.members[place].start()
        while not any("restarts" in line or "waits:" in line for line in news):
            await asyncio.sleep(0.05)
        linking.cancel()

    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        alone, folder, news = cluster.file, cluster.folders[0], []
        grow_and_roll_back(cluster)
        order = [place, 1 - place, 2]
        listed = tuple(cluster.file.coordinators[each] for each in order)
        cluster.use(replace(cluster.file, coordinators=listed))
        cluster.folders = [cluster.folders[each] for each in order]
        cluster.start(*({0, 1, 2} - {place}))
        asyncio.run(asyncio.wait_for(start_beside_a_coordinator(), 90))
        assert "have seen later entries" in news[-1]


def test_the_later_log_of_a_member_that_led_alone_does_not_displace_the_others(tmp_path):
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        alone = cluster.file
        grow_and_roll_back(cluster)
        grown, disks = cluster.file, [*map(MemberDisk, cluster.folders)]
        cluster.use(alone)
        while disks[0].position() <= max(disk.position() for disk in disks[1:]):
            cluster.start(0)
            commit_steps(cluster, 1)
            cluster.stop(0)
            disks[0] = MemberDisk(cluster.folders[0])
        cluster.use(grown)
        since = len(cluster.news)
        cluster.start(0, 1, 2)
        await_news(cluster, "member 0 (restarts|waits: files)", since)
        assert any("member 0 is one of 1, member" in line for line in cluster.news[since:])
        cluster.stop(0)
        cluster.folders[0].rename(tmp_path / "away")
        cluster.start(0)
        assert saved_steps(cluster) == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its log looks like their past")
def test_a_second_growth_onto_the_old_folders_keeps_the_steps_since_the_restore(tmp_path):
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        alone = cluster.file
        grow_and_roll_back(cluster)
        grown, own = cluster.file, cluster.folders[0]
        cluster.use(alone)
        cluster.start(0)
        commit_steps(cluster, 1)
        cluster.stop(0)
        cluster.use(grown)
        cluster.folders[0] = tmp_path / "stand-in"
        while MemberDisk(cluster.folders[1]).position() <= MemberDisk(own).position():
            cluster.start(0, 1, 2)  # Until the abandoned log is the later one.
            cluster.await_serving(0, 1, 2)
            commit_steps(cluster, 1)
            cluster.stop(0, 1, 2)
        cluster.folders[0], since = own, len(cluster.news)
        cluster.start(0, 1, 2)
        await_news(cluster, "member 0 (restarts|drops|waits: files)", since)
        assert not any("member 0 drops" in line for line in cluster.news[since:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like two rolled back")
def test_an_undone_shrink_with_a_third_old_member_is_not_taken_for_a_split(tmp_path):
    with EtcdCluster(tmp_path, size=5, **PATIENT) as cluster:
        five, disks = cluster.file, [*map(MemberDisk, cluster.folders)]
        commit_steps(cluster, 2)
        eventually(lambda: all(disk.seat for disk in disks))
        cluster.stop(*cluster.everyone)
        snapshot = shutil.copytree(disks[2].data, tmp_path / "snapshot")
        cluster.use(replace(five, coordinators=five.coordinators[:3]))
        cluster.start(0, 1, 2)
        eventually(lambda: all(len(disk.seat.voters) == 3 for disk in disks[:3]))
        commit_steps(cluster, 3)
        cluster.stop(0, 1, 2)
        shutil.rmtree(disks[2].data)
        snapshot.rename(disks[2].data)
        cluster.use(five)
        since = len(cluster.news)
        cluster.start(*cluster.everyone)
        await_news(cluster, "restarts|waits: files", since)
        assert not any("waits: files" in line for line in cluster.news[since:])


@pytest.mark.parametrize(
    ("lists", "is_split"),
    [
        ([1, 3, 3], True),
        ([1, 3, 0], True),
        ([2, 3, 3], False),
        ([3, 3, 5, 5, 5], True),
        ([3, 3, 3, 5, 5], False),
        ([4, 5, 5, 5, 5], False),
    ],
)
def test_only_lists_that_could_have_gone_on_side_by_side_make_the_members_wait(lists, is_split):
    """The first has the latest log. A replacement or a shrink leaves different lists too."""
    hosts = tuple("abcde")[: len(lists)]
    first, *others = (replace(OWN, voters=hosts[:listed], addresses=hosts) for listed in lists)
    decided = actions(replace(first, position=(6, 50)), *others, size=len(hosts))
    assert decided[0] is (MemberAction.AWAIT_ONE_HISTORY if is_split else MemberAction.RESTART)


@pytest.mark.parametrize("set_aside", [shutil.move, shutil.copytree])
def test_offline_reading_does_not_choose_between_a_restored_folder_and_the_old(tmp_path, set_aside):
    node, backup, old = (tmp_path / name for name in ("node0", "node0.bak", "node0.old"))
    with cluster_in_nodes(tmp_path, 1) as cluster:
        commit_steps(cluster, 2)
        cluster.stop(0)
        shutil.copytree(node, backup)
        cluster.start(0)
        commit_steps(cluster, 20)
        cluster.stop(0)
        assert read_offline(cluster.file) == ([*range(1, 23)], "")
        set_aside(node, old)
        shutil.rmtree(node, ignore_errors=True)
        shutil.copytree(backup, node)
        cluster.start(0)
        commit_steps(cluster, 1)
    with pytest.raises(InputError, match=r"node0\.old.* different files of one member"):
        read_offline(cluster.file)
    shutil.rmtree(old)
    assert read_offline(cluster.file) == ([1, 2, 3], "")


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


def test_offline_reading_names_the_lack_of_room_for_a_second_copy(tmp_path, monkeypatch):
    def launch_and_fill_the_disk(*arguments, **options):
        monkeypatch.setattr(shutil, "copyfile", no_room)
        return launch(*arguments, **options)

    def no_room(*_, **__):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with cluster_in_nodes(tmp_path, 3) as cluster:
        commit_steps(cluster, 2)
    launch = offline_copy.launch
    monkeypatch.setattr(offline_copy, "launch", launch_and_fill_the_disk)
    steps, doubt = read_offline(cluster.file)
    assert steps == [1, 2] and "No space left" in doubt
