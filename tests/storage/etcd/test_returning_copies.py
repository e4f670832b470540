"""Sound folders that return after the ledger has gone on from a damaged copy of theirs."""

import os
import shutil
import signal
from threading import Event

import pytest

from qshard.cluster.admin.backups import import_folders
from qshard.cluster.etcd import folder_copy, folder_import
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.names import is_taken
from qshard.storage.view import NoSuchRunError, RunView
from tests.storage.etcd.test_damaged_members import await_applied
from tests.storage.etcd.test_identity import PATIENT
from tests.storage.etcd.test_importing import spoil
from tests.storage.etcd.test_unread_folders import give_word
from tests.support.etcd import (
    EtcdCluster,
    await_no_old_folders,
    commit_steps,
    eventually,
    saved_steps,
)
from tests.support.runs import begun_run, commit_step, delete_run


def stop_with_damage_in_the_first(cluster):
    """Member 0 is furthest on. It loses a plan, the last of three steps, and a whole run."""
    for name in "deleted", "hidden":
        begun_run(cluster.ledger.run_log(name))
    run = begun_run(cluster.ledger.run_log("run"), plan=b"the sound plan")
    for _ in range(3):
        commit_step(run)
    last_entry = run.log.entries()[max(run.log.entries())]
    await_applied(cluster, 0, 1, 2)
    cluster.stop(2)
    await_applied(cluster, 0, 1)
    cluster.stop(1, 0)
    disk = MemberDisk(cluster.folders[0])
    spoil(disk, b"the sound plan", b"the sounc plan")
    spoil(disk, last_entry, last_entry[::-1])
    spoil(disk, b"/runs/hidden", b"/ruos/hidden")


def check_that_the_last_member_mends(cluster):
    assert not is_taken(cluster.ledger.run_log("hidden"))
    delete_run(cluster.ledger.run_log("deleted"))
    cluster.start(2)
    cluster.await_serving(2)
    await_no_old_folders(cluster)
    assert saved_steps(cluster) == 3
    run = RunView(cluster.ledger.run_log("run"))
    assert run.blob(run.spec.plan) == b"the sound plan"
    assert is_taken(cluster.ledger.run_log("hidden"))
    assert not is_taken(cluster.ledger.run_log("deleted"))


@pytest.mark.parametrize("way", ["at the start", "late", "by command"])
def test_a_covered_folder_mends_what_was_imported_from_a_damaged_one(tmp_path, way):
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        first, damaged = cluster.folders[0] / "data", tmp_path / "damaged/data"
        eventually(lambda: MemberDisk(cluster.folders[0]).record)
        begun_run(cluster.ledger.run_log("filler"))
        await_applied(cluster, 0)
        early = shutil.copytree(first, tmp_path / "early", ignore=shutil.ignore_patterns("*.tmp"))
        stop_with_damage_in_the_first(cluster)
        shutil.rmtree(cluster.folders[1])
        if way != "at the start":
            damaged.parent.mkdir()
            first.rename(damaged)
            early.rename(first)
        cluster.start(0, 1)
        give_word(cluster)
        if way == "late":
            damaged.rename(cluster.folders[0] / "sealed.late")
        elif way == "by command":
            import_folders(cluster.file, [damaged])
        await_no_old_folders(cluster)
        check_that_the_last_member_mends(cluster)


@pytest.fixture
def lacking_a_run(tmp_path):
    """Members 0 and 1 serve without a run of three steps, whose only copy is on member 2."""
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        begun_run(cluster.ledger.run_log("filler"))
        await_applied(cluster, 2)
        shutil.copyfile(MemberDisk(cluster.folders[2]).database, tmp_path / "early database")
        commit_steps(cluster, 3)
        await_applied(cluster, 0, 1, 2)
        cluster.stop(2)
        await_applied(cluster, 0, 1)
        cluster.stop(1, 0)
        spoil(MemberDisk(cluster.folders[0]), b"/runs/run", b"/ruos/run")
        shutil.rmtree(cluster.folders[1])
        cluster.start(0, 1)
        give_word(cluster)
        assert not is_taken(cluster.ledger.run_log("run"))
        yield cluster


def test_a_returning_folder_is_kept_if_etcd_refuses_its_log(lacking_a_run, tmp_path, monkeypatch):
    cluster, folder = lacking_a_run, lacking_a_run.folders[2]
    shutil.copyfile(tmp_path / "early database", MemberDisk(folder).database)
    with monkeypatch.context() as patch:
        patch.setattr(folder_copy, "_run_alone", lambda *_: "too many open files")
        cluster.start(2)
        cluster.await_serving(2)
        await_no_old_folders(cluster)
    assert (folder / "superseded").exists()
    import_folders(cluster.file, [folder / "superseded"])
    assert saved_steps(cluster) == 3


def test_a_folder_stays_until_its_own_member_holds_what_it_has_mended(lacking_a_run, monkeypatch):
    cluster, is_paused, import_ledger = lacking_a_run, Event(), folder_import.import_ledger

    def import_without_own_member(*arguments, **options):
        if not is_paused.is_set():
            os.kill(cluster.members[2].pid, signal.SIGSTOP)
            is_paused.set()
        return import_ledger(*arguments, **options)

    def is_sealed():
        return any(cluster.folders[2].glob("sealed.*"))

    monkeypatch.setattr(folder_import, "import_ledger", import_without_own_member)
    cluster.start(2)
    assert is_paused.wait(90)
    eventually(lambda: not is_sealed() or "2 keeps an old folder" in "".join(cluster.news))
    assert is_sealed()
    os.kill(cluster.members[2].pid, signal.SIGCONT)
    await_no_old_folders(cluster)
    assert saved_steps(cluster) == 3


def test_an_import_of_the_present_generation_has_no_later_files_removed(tmp_path):
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        commit_steps(cluster, 1)
        for index in 1, 2:
            disk = MemberDisk(folder := cluster.folders[index])
            eventually(lambda disk=disk: disk.record)
            cluster.stop(index)
            disk.disown()
            cluster.start(index)
            cluster.await_serving(index)
            assert (folder / "superseded").exists()
            import_folders(cluster.file, [folder / "superseded"])


def test_a_run_is_back_as_soon_as_the_member_that_has_it_serves(lacking_a_run, monkeypatch):
    was_asked = Event()
    monkeypatch.setattr(folder_import.FolderImport, "mend_from", lambda *_: not was_asked.wait(90))
    lacking_a_run.start(2)
    lacking_a_run.await_serving(2)
    is_back = is_taken(lacking_a_run.ledger.run_log("run"))
    was_asked.set()
    assert is_back


@pytest.mark.xfail(strict=True, raises=NoSuchRunError, reason="no disk that is present has it")
def test_a_run_is_served_while_its_only_sound_copy_is_away(lacking_a_run):
    assert RunView(lacking_a_run.ledger.run_log("run")).step == 3
