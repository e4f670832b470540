"""Sound folders that return after the ledger has gone on from a damaged copy of theirs."""

import shutil

import pytest

from qshard.cluster.admin.backups import import_folders
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.names import is_taken
from qshard.storage.view import RunView
from tests.storage.etcd.test_damaged_members import await_applied
from tests.storage.etcd.test_identity import PATIENT
from tests.storage.etcd.test_importing import spoil
from tests.storage.etcd.test_unread_folders import give_word
from tests.support.etcd import EtcdCluster, await_no_old_folders, eventually, saved_steps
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
