"""Room that the ledger keeps for safety."""

import asyncio

import pytest
from msgspec.structs import replace

from qshard.cluster.admin.backups import import_folders
from qshard.cluster.etcd import importing
from qshard.cluster.etcd.keeper import FolderKeeper
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.wire.cluster_file import SharedDirectory
from tests.storage.etcd.test_generations import restart
from tests.storage.etcd.test_identity import PATIENT
from tests.storage.etcd.test_traceless_faults import known_issue
from tests.support.etcd import (
    EtcdCluster,
    await_no_old_folders,
    commit_steps,
    eventually,
    saved_steps,
)
from tests.support.runs import delete_run


@known_issue("the oldest stays until the newest has been read back")
def test_a_cold_start_needs_room_for_only_two_copies(tmp_path, monkeypatch):
    def count_copies(*arguments):
        counts.append(len([*cluster.folders[0].glob("*/*/snap/db")]))
        return copy(*arguments)

    counts, copy = [], importing.copy_into_empty
    monkeypatch.setattr(importing, "copy_into_empty", count_copies)
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        for _ in range(2):
            commit_steps(cluster, 1)
            restart(cluster)
            cluster.await_serving(0)
            await_no_old_folders(cluster)
    assert max(counts) == 2


def test_starts_that_end_before_they_give_up_a_folder_need_no_more_room(tmp_path):
    def count_copies():
        return len([*cluster.folders[0].glob("*/*/snap/db")])

    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        commit_steps(cluster, 1)
        restart(cluster)
        cluster.await_serving(0)
        await_no_old_folders(cluster)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(FolderKeeper, "keep", lambda *_: asyncio.Event().wait())
            for _ in range(3):
                restart(cluster)
                commit_steps(cluster, 1)
                eventually(lambda: MemberDisk(cluster.folders[0]).record)
                assert count_copies() == 3
        restart(cluster)
        assert saved_steps(cluster) == 4
        await_no_old_folders(cluster)
        assert count_copies() == 2


@known_issue("it fences a paused leader, and bars the run from later imports")
def test_a_deleted_name_leaves_no_log(tmp_path):
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        commit_steps(cluster, 1)
        delete_run(cluster.ledger.run_log("run"))
        assert not cluster.ledger.run_logs()


@known_issue("nothing has read them")
def test_a_member_that_joins_anew_leaves_no_old_files(tmp_path):
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        disk = MemberDisk(cluster.folders[2])
        eventually(lambda: disk.record)
        cluster.stop(2)
        disk.disown()
        cluster.start(2)
        cluster.await_serving(2)
        assert not any(disk.folder.glob("superseded*"))


def test_release_0_4_0_finds_no_deleted_run_in_a_later_backup(tmp_path):
    """Its `cluster import` reads every folder that has etcd's files, and starts their runs."""
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        commit_steps(cluster, 1)
        restart(cluster)
        cluster.await_serving(0)
        await_no_old_folders(cluster)
        delete_run(cluster.ledger.run_log("run"))
    (folder := tmp_path / "elsewhere").mkdir()
    elsewhere = replace(cluster.file, ledger=SharedDirectory(str(folder)))
    found = [snap.parents[1] for snap in cluster.folders[0].glob("**/member/snap")]
    assert found and any(cluster.folders[0].glob("imported.*"))
    assert not [run for data in found for run in import_folders(elsewhere, [data]).runs]
