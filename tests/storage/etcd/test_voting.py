"""Members that run, and whose answers must not count."""

import errno
import os
import shutil
import signal
import time
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from qshard.cluster.etcd import launch
from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.auditor import Auditor
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.etcd.voters import Voters
from qshard.storage.ledger import UnavailableError
from tests.storage.etcd.test_offline_copy import read_offline
from tests.support.etcd import (
    EtcdCluster,
    await_news,
    await_obstacle,
    commit_steps,
    eventually,
    read_briefly,
    saved_steps,
)

PATIENT = {"regroup_s": 600, "ledger_s": 600}


def crash(cluster, *indices):
    for index in indices:
        os.kill(old := cluster.members[index].pid, signal.SIGKILL)
        eventually(lambda index=index, old=old: cluster.members[index].pid not in (old, None))
    cluster.await_serving(*indices)


@contextmanager
def sent_a_copy(folder, monkeypatch, size):
    """Member 0 was paused for long, and has caught up from a copy while the last is away."""
    monkeypatch.setitem(launch._SETTINGS, "snapshot-count", 20)
    with EtcdCluster(folder, size, **PATIENT) as cluster:
        commit_steps(cluster, 2)
        os.kill(paused := cluster.members[0].pid, signal.SIGSTOP)
        crash(cluster, *cluster.everyone[1:])  # Or it would catch up from its sockets' buffers.
        commit_steps(cluster, 60)
        crash(cluster, *cluster.everyone[1:])  # etcd forgets the entries before its snapshot.
        cluster.stop(size - 1)
        os.kill(paused, signal.SIGCONT)
        cluster.await_serving(0)
        disk = MemberDisk(cluster.folders[0])
        assert disk.high_water() and disk.log.copied_index
        yield cluster


@pytest.mark.parametrize("way_out", ["its return", "empty machine", "word"])
def test_a_copy_and_its_source_wait_for_the_third_and_say_so(tmp_path, monkeypatch, way_out):
    with sent_a_copy(tmp_path, monkeypatch, 3) as cluster:
        word = cluster.folders[0] / SOLE_SURVIVOR_FILE
        assert str(word) in await_obstacle(cluster, 0)
        with pytest.raises(UnavailableError):
            read_briefly(cluster)
        if way_out == "empty machine":
            shutil.rmtree(cluster.folders[2])
        word.touch() if way_out == "word" else cluster.start(2)
        assert saved_steps(cluster) == 62
        if way_out != "word":
            eventually(lambda: not MemberDisk(cluster.folders[0]).unchecked_copy())
            cluster.await_serving(2)
            cluster.stop(1)
        commit_steps(cluster, 1)


@pytest.mark.parametrize("power_cut", [False, True])
def test_a_copy_that_the_ledger_went_on_with_is_a_source_for_the_third(
    tmp_path, monkeypatch, power_cut
):
    """The third member is by then too far behind to be compared with it."""

    def has_passed_the_third():
        cluster.client.call("kv/put", {"key": b"/filler"})
        return all(disk.high_water() and disk.log.snapshot > third.high_water() for disk in others)

    with sent_a_copy(tmp_path, monkeypatch, 3) as cluster:
        *others, third = map(MemberDisk, cluster.folders)
        (cluster.folders[0] / SOLE_SURVIVOR_FILE).touch()
        assert saved_steps(cluster) == 62
        eventually(has_passed_the_third)
        restarted, since = (0, 1) if power_cut else (), len(cluster.news)
        cluster.stop(*restarted)
        cluster.start(*restarted, 2)
        cluster.await_serving(2)
        assert not any("to give up" in line for line in cluster.news[since:])
        assert saved_steps(cluster) == 62
        assert power_cut or list(cluster.folders[2].glob("superseded/member/snap/db"))


def test_three_of_five_vouch_for_a_copy(tmp_path, monkeypatch):
    with sent_a_copy(tmp_path, monkeypatch, 5) as cluster:
        eventually(lambda: not MemberDisk(cluster.folders[0]).unchecked_copy())
        cluster.stop(3)
        assert saved_steps(cluster) == 62


def test_a_newcomer_votes_at_once_since_its_source_was_audited(tmp_path, monkeypatch):
    async def has_not_looked_yet(*_):
        return True

    monkeypatch.setattr(Auditor, "_is_like_all", has_not_looked_yet)
    monkeypatch.setitem(launch._SETTINGS, "snapshot-count", 20)
    with EtcdCluster(tmp_path, regroup_s=600, ledger_s=90) as cluster:
        commit_steps(cluster, 60)
        cluster.stop(0)
        shutil.rmtree(cluster.folders[0])
        crash(cluster, 1, 2)  # etcd forgets the entries before its snapshot.
        cluster.start(0)
        cluster.await_serving(0)
        assert MemberDisk(cluster.folders[0]).unchecked_copy()
        cluster.stop(2)
        assert saved_steps(cluster) == 60


def test_a_supervisor_vouches_only_for_the_etcd_that_runs_now(tmp_path):
    with EtcdCluster(tmp_path, size=1) as cluster, closing(Voters(cluster.file)) as voters:
        voters.require(0, asked_at := time.monotonic(), 30)
        cluster.stop(0)
        with pytest.raises(UnavailableError, match="the node of etcd member 0"):
            voters.require(0, asked_at, 30)
        cluster.start(0)
        cluster.await_serving(0)
        voters.require(0, time.monotonic(), 30)
        with pytest.raises(UnavailableError, match="has just started"):
            voters.require(0, asked_at, 30)


def spoil_log(monkeypatch, folder):
    """Its present segment gives EIO, under any name."""
    (segment,) = folder.glob("data/member/wal/*.wal")
    inode, real_open, real_copy = segment.stat().st_ino, Path.open, shutil.copyfile

    def failing(real):
        def call(path, *args, **kwargs):
            if os.fspath(path).endswith(".wal") and Path(path).stat().st_ino == inode:
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return real(path, *args, **kwargs)

        return call

    monkeypatch.setattr(Path, "open", failing(real_open))
    monkeypatch.setattr(shutil, "copyfile", failing(real_copy))


@pytest.mark.parametrize("power_cut", [False, True])
def test_a_member_whose_log_gives_eio_joins_anew(tmp_path, monkeypatch, power_cut):
    with EtcdCluster(tmp_path, regroup_s=600, ledger_s=90) as cluster:
        commit_steps(cluster, 3)
        stopped = cluster.everyone if power_cut else ()
        cluster.stop(*stopped)
        spoil_log(monkeypatch, cluster.folders[0])
        cluster.start(*stopped)
        await_news(cluster, "0 has moved its old files")
        cluster.await_serving(0)
        cluster.stop(1)
        assert saved_steps(cluster) == 3
        assert len(list(cluster.folders[0].glob("superseded*"))) == 1


def test_a_member_that_is_needed_outlasts_a_passing_eio(tmp_path, monkeypatch):
    with EtcdCluster(tmp_path, regroup_s=600, ledger_s=90) as cluster:
        commit_steps(cluster, 3)
        cluster.stop(2)
        with monkeypatch.context() as patch:
            spoil_log(patch, cluster.folders[0])
            assert "cannot read its log" in await_obstacle(cluster, 0)
            with pytest.raises(UnavailableError):
                read_briefly(cluster)
        assert saved_steps(cluster) == 3


def test_offline_reading_passes_over_a_log_that_gives_eio(tmp_path, monkeypatch):
    cluster = EtcdCluster(tmp_path, ledger_s=90)
    cluster.folders = [tmp_path / f"node{index}/etcd" for index in range(3)]
    with cluster:
        commit_steps(cluster, 3)
    spoil_log(monkeypatch, cluster.folders[0])
    assert read_offline(cluster.file) == ([1, 2, 3], "")
