"""Cold starts with old folders that cannot be read whole, or that never held a ledger."""

import errno
import os
import re
import shutil
import signal
import tempfile
from contextlib import ExitStack

import pytest

from qshard.cluster.etcd import folder_copy, folder_import, remote_copy
from qshard.cluster.etcd.advice import OBEYED_FILE, SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.scratch import scratch_folder
from qshard.storage.etcd.generation_record import read_record
from qshard.storage.ledger import UnavailableError
from qshard.storage.names import is_taken
from qshard.storage.view import RunView
from tests.storage.etcd.test_abandoned_folders import linked
from tests.storage.etcd.test_damaged_members import await_applied, log_file, overwrite
from tests.storage.etcd.test_generations import halting_at, restart
from tests.storage.etcd.test_identity import PATIENT
from tests.storage.etcd.test_importing import spoil
from tests.storage.etcd.test_offline_copy import read_offline
from tests.support.etcd import (
    EtcdCluster,
    await_news,
    await_no_old_folders,
    commit_steps,
    eventually,
    saved_steps,
)
from tests.support.runs import begun_run, delete_run


@pytest.fixture
def alone(tmp_path):
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        commit_steps(cluster, 3)
        await_applied(cluster, 0)
        yield cluster


def serves_without_a_word(cluster):
    """Make a cold start, and see whether it ends in a ledger or in a wait."""

    def waits():
        return any(
            re.search("what can be read|different ledgers", line) for line in cluster.news[since:]
        )

    def serves():
        return disk.record not in (None, before)

    cluster.stop(*cluster.members)
    disk, since = MemberDisk(cluster.folders[0]), len(cluster.news)
    before = disk.record
    restart(cluster)
    eventually(lambda: waits() or serves())
    return not waits()


def give_word(cluster):
    (cluster.folders[0] / SOLE_SURVIVOR_FILE).touch()
    eventually((cluster.folders[0] / OBEYED_FILE).exists)


def test_a_folder_that_the_ledger_went_on_without_holds_up_no_later_start(alone):
    alone.stop(0)
    for path in alone.folders[0].glob("data/member/*/*"):
        path.write_bytes(b"\xff" * 9999)
    assert not serves_without_a_word(alone)
    give_word(alone)
    commit_steps(alone, 1)
    assert serves_without_a_word(alone) and saved_steps(alone) == 1
    assert any(
        path.read_bytes() == b"\xff" * 9999 for path in alone.folders[0].glob("*/member/snap/db")
    )


def test_a_folder_that_was_read_in_part_brings_no_deleted_run_back(alone, monkeypatch):
    def refuse_the_first(original, *arguments):
        if original.generation.token == first:
            raise folder_copy._RefusedFilesError("its snapshots are damaged")
        return replayed(original, *arguments)

    first, replayed = read_record(alone.client).generation, folder_copy._replayed
    database = MemberDisk(alone.folders[0]).database
    earlier = database.read_bytes()
    commit_steps(alone, 1)
    alone.stop(0)
    database.write_bytes(earlier)
    monkeypatch.setattr(folder_copy, "_replayed", refuse_the_first)
    assert not serves_without_a_word(alone)
    give_word(alone)
    assert saved_steps(alone) == 3
    delete_run(alone.ledger.run_log("run"))
    alone.stop(0)
    (alone.folders[0] / SOLE_SURVIVOR_FILE).touch()
    restart(alone)
    assert not is_taken(alone.ledger.run_log("run"))


def test_a_damaged_copy_is_not_imported_alone_while_the_others_cannot_be_opened(
    tmp_path, monkeypatch
):
    def open_only_the_first(data, *arguments):
        if data.parent != cluster.folders[0]:
            raise UnavailableError("there is no room in TMPDIR")
        return folder_copy.open_copy(data, *arguments)

    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        begun_run(cluster.ledger.run_log("run"), plan=b"the sound plan")
        await_applied(cluster, 0, 1, 2)
        cluster.stop(2, 1, 0)
        spoil(MemberDisk(cluster.folders[0]), b"the sound plan", b"the sounc plan")
        with monkeypatch.context() as patch:
            for module in folder_import, remote_copy:
                patch.setattr(module, "open_copy", open_only_the_first)
            assert not serves_without_a_word(cluster)
            await_news(cluster, "waits: .*no room in TMPDIR")
        restart(cluster)
        assert not RunView(cluster.ledger.run_log("run")).verify()


def test_a_full_tmpdir_does_not_pass_for_a_damaged_log(alone, monkeypatch):
    disk = MemberDisk(alone.folders[0])
    earlier = disk.database.read_bytes()
    commit_steps(alone, 1)
    alone.stop(0)
    disk.database.write_bytes(earlier)
    monkeypatch.setattr(folder_copy, "_run_alone", lambda *_: "write: no space left on device")
    with ExitStack() as stack, pytest.raises(UnavailableError, match=r"Make room in .*TMPDIR"):
        folder_copy.open_copy(disk.data, stack, alone.file.timeouts)

    def fill_disk(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(shutil, "copyfile", fill_disk)
    with ExitStack() as stack, pytest.raises(UnavailableError, match=r"^[^[]*device\. Make room"):
        folder_copy.open_copy(disk.data, stack, alone.file.timeouts)


def test_a_folder_with_an_unread_run_is_kept_through_a_second_cold_start(alone, monkeypatch):
    def with_an_unread_run(*arguments):
        return found_ledger(*arguments)._replace(unread={"newer": "it has a later format"})

    found_ledger, first = folder_import.found_ledger, read_record(alone.client).generation
    with monkeypatch.context() as patch, halting_at("generation.dropping") as reached:
        patch.setattr(folder_import, "found_ledger", with_an_unread_run)
        restart(alone)
        assert reached.wait(90)
        alone.stop(0)
    assert serves_without_a_word(alone)
    await_no_old_folders(alone)
    assert MemberDisk(alone.folders[0], "superseded").generation.token == first


def test_a_damaged_record_is_taken_from_its_label(alone):
    first = read_record(alone.client)
    assert serves_without_a_word(alone)
    await_no_old_folders(alone)
    await_applied(alone, 0)
    alone.stop(0)
    spoil(MemberDisk(alone.folders[0]), b'"imported"', b'"importee"')
    assert serves_without_a_word(alone)
    assert first.generation in read_record(alone.client).imported


def test_interrupted_imports_do_not_pile_up(alone):
    for _ in range(3):
        with halting_at("generation.recording") as reached:
            restart(alone)
            assert reached.wait(90)
            alone.stop(0)
        assert len([*alone.folders[0].glob("sealed.*")]) == 1
    restart(alone)
    assert saved_steps(alone) == 3


@pytest.mark.parametrize("is_only_in_log", [False, True])
def test_files_that_have_served_are_not_taken_for_an_interrupted_import(alone, is_only_in_log):
    with halting_at("generation.recording") as reached:
        restart(alone)
        assert reached.wait(90)
        disk = MemberDisk(alone.folders[0])
        eventually(lambda: disk.applied_index() >= disk.high_water()[1])
        unserved = disk.database.read_bytes()
    commit_steps(alone, 1)
    alone.stop(0)
    for label in disk.data.glob("record*"):
        label.unlink()
    if is_only_in_log:
        disk.database.write_bytes(unserved)
    restart(alone)
    assert saved_steps(alone) == 4


def test_a_copy_in_tmpdir_is_removed_once_its_process_is_gone(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    with scratch_folder() as in_use:
        (in_use / "data").mkdir()
        left = shutil.copytree(in_use, in_use.with_name(f"{in_use.name}2"))
        with scratch_folder():
            assert (in_use / "data").exists() and not left.exists()


def test_a_database_that_is_read_without_its_log_claims_no_later_term(alone, monkeypatch):
    disk = MemberDisk(alone.folders[0])
    earlier = disk.database.read_bytes()
    commit_steps(alone, 1)
    end_of_first_term = disk.high_water()
    os.kill(alone.members[0].pid, signal.SIGKILL)
    eventually(lambda: disk.high_water()[0] > end_of_first_term[0])
    alone.stop(0)
    disk.database.write_bytes(earlier)
    monkeypatch.setattr(folder_copy, "_run_alone", lambda *_: "its snapshots are damaged")
    with ExitStack() as stack:
        copy = folder_copy.open_copy(disk.data, stack, alone.file.timeouts)
    assert (
        copy.listing.high_water == (end_of_first_term[0], disk.applied_index()) < end_of_first_term
    )


def test_a_label_does_not_vouch_for_an_import_that_a_damaged_log_has_lost(
    alone, monkeypatch, tmp_path
):
    def keep_database(*arguments):
        eventually(disk.applied_index)
        unfilled.append(disk.database.read_bytes())
        return found_ledger(*arguments)

    disk, found_ledger, unfilled = MemberDisk(alone.folders[0]), folder_import.found_ledger, []
    with monkeypatch.context() as patch, halting_at("generation.dropping") as reached:
        patch.setattr(folder_import, "found_ledger", keep_database)
        restart(alone)
        assert reached.wait(90)
        alone.stop(0)
    disk.database.write_bytes(unfilled[-1])
    with (path := log_file(alone.folders[0])).open("rb") as file:
        overwrite(path, file.read(1 << 20).index(b"/qshard/runs/"), lambda _: b".")
    assert read_offline(linked(alone.file, tmp_path / "nodes", alone.folders[0]))[0] == [1, 2, 3]
    (alone.folders[0] / SOLE_SURVIVOR_FILE).touch()
    restart(alone)
    assert saved_steps(alone) == 3


def test_a_lagging_copy_does_not_stand_in_for_the_one_that_could_mend_a_value(
    tmp_path, monkeypatch
):
    def open_all_but_the_sound(data, *arguments):
        if data.parent == cluster.folders[1]:
            raise UnavailableError("there is no room in TMPDIR")
        return folder_copy.open_copy(data, *arguments)

    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        await_applied(cluster, 0, 1, 2)
        cluster.stop(2)
        begun_run(cluster.ledger.run_log("run"), plan=b"the sound plan")
        await_applied(cluster, 0, 1)
        cluster.stop(1, 0)
        spoil(MemberDisk(cluster.folders[0]), b"the sound plan", b"the sounc plan")
        for module in folder_import, remote_copy:
            monkeypatch.setattr(module, "open_copy", open_all_but_the_sound)
        assert not serves_without_a_word(cluster)
        give_word(cluster)
        await_no_old_folders(cluster)
        kept = MemberDisk(cluster.folders[1], "superseded")
        assert b"the sound plan" in kept.database.read_bytes()


def test_an_earlier_folder_does_not_speak_for_a_member_whose_log_is_damaged(tmp_path):
    with EtcdCluster(tmp_path, **PATIENT) as cluster, halting_at("generation.dropping"):
        commit_steps(cluster, 1)
        restart(cluster)
        eventually(lambda: all(any(folder.glob("sealed.*")) for folder in cluster.folders))
        eventually(lambda: all(MemberDisk(folder).record for folder in cluster.folders))
        await_applied(cluster, 0, 1, 2)
        cluster.stop(2)
        disk = MemberDisk(cluster.folders[0])
        earlier = disk.database.read_bytes()
        begun_run(cluster.ledger.run_log("confirmed"))
        cluster.stop(0, 1)
        disk.database.write_bytes(earlier)
        with (path := log_file(cluster.folders[0])).open("rb") as file:
            overwrite(path, file.read(1 << 20).index(b"/runs/confirmed"), lambda _: b".")
        shutil.rmtree(cluster.folders[1])
        assert not serves_without_a_word(cluster)
        await_news(cluster, "waits: too few members .* whose log is damaged")
