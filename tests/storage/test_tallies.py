"""One run's folder goes back, and the rest of its ledger does not."""

import errno
import os
import shutil
from pathlib import Path

import pytest

from qshard.storage.directory import DirectoryLedger, RunFolder
from qshard.storage.ledger import UnreadableError
from qshard.storage.names import RunName, is_taken
from qshard.storage.view import NoSuchRunError, RunView
from tests.support.etcd import eventually
from tests.support.runs import begun_run, commit_step, delete_run


@pytest.fixture
def folder(tmp_path):
    """A ledger whose run has gone back from step 6 to step 5."""
    run = begun_run(DirectoryLedger(folder := tmp_path / "ledger").run_log("a"))
    for _ in range(5):
        commit_step(run)
    snapshot = shutil.copytree(folder / "runs/a", tmp_path / "snapshot")
    commit_step(run)
    (folder / "runs/a").rename(tmp_path / "later")
    snapshot.rename(folder / "runs/a")
    return folder


def step_in(folder):
    return RunView(DirectoryLedger(folder).run_log("a")).step


def test_it_is_refused_until_its_later_files_are_back(folder, tmp_path):
    with pytest.raises(UnreadableError, match="has gone back"):
        step_in(folder)
    shutil.rmtree(folder / "runs/a")
    (tmp_path / "later").rename(folder / "runs/a")
    assert step_in(folder) == 6


def test_it_can_be_deleted_and_leaves_no_tally_of_its_own(folder):
    delete_run(log := DirectoryLedger(folder).run_log("a"))
    assert not is_taken(log) and not any(folder.glob("reached/a.run-*"))


def test_a_copy_of_the_ledger_that_took_its_tallies_last_is_served(folder, tmp_path):
    copy = shutil.copytree(folder, tmp_path / "copy", ignore=shutil.ignore_patterns("reached"))
    shutil.copytree(folder / "reached", copy / "reached")
    assert step_in(copy) == 5


@pytest.mark.parametrize("replaced", ["a", "a/run-*"])
def test_a_copy_that_was_never_led_refuses_a_run_that_goes_back_in_it(tmp_path, replaced):
    run = begun_run(DirectoryLedger(folder := tmp_path / "ledger").run_log("a"))
    snapshot = shutil.copytree(folder / "runs", tmp_path / "snapshot")
    commit_step(run)
    copy = shutil.copytree(folder, tmp_path / "copy")
    assert step_in(copy) == 1
    copied_at = max(tally.stat().st_ctime_ns for tally in copy.glob("reached/*"))
    eventually(lambda: snapshot.touch() or snapshot.stat().st_ctime_ns > copied_at)
    (older,) = snapshot.glob(replaced)
    shutil.rmtree(place := copy / "runs" / older.relative_to(snapshot))
    older.rename(place)
    with pytest.raises(UnreadableError, match="has gone back"):
        step_in(copy)


def test_a_run_is_deleted_though_its_tally_cannot_be_removed(tmp_path, monkeypatch):
    def unlink(path, **options):
        if path.parent.name == "reached":
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES))
        remove(path, **options)

    commit_step(begun_run(log := DirectoryLedger(tmp_path).run_log("a")))
    remove = Path.unlink
    monkeypatch.setattr(Path, "unlink", unlink)
    delete_run(log)
    assert not is_taken(log) and not log.nested_identities()
    assert begun_run(log) and step_in(tmp_path) == 0


def test_it_is_refused_when_read_as_a_directory(folder):
    DirectoryLedger(folder).cluster_log("leader").append(0, b"")
    with pytest.raises(UnreadableError, match="has gone back"):
        RunView(RunFolder(folder / "runs/a"))


def test_it_is_refused_after_the_ledger_was_linked_and_moved(folder, tmp_path):
    shutil.copytree(folder, tmp_path / "backup", copy_function=os.link)
    with pytest.raises(UnreadableError, match="has gone back"):
        step_in(folder.rename(tmp_path / "moved"))


def test_a_hard_linked_backup_is_served_after_its_original_has_gone_on(tmp_path):
    run = begun_run(DirectoryLedger(folder := tmp_path / "ledger").run_log("a"))
    shutil.copytree(folder, tmp_path / "backup", copy_function=os.link)
    commit_step(run)
    assert step_in(tmp_path / "backup") == 0


def test_a_hard_linked_backup_is_served_when_it_is_restored_in_place(tmp_path):
    run = begun_run(DirectoryLedger(folder := tmp_path / "ledger").run_log("a"))
    backup = shutil.copytree(folder, tmp_path / "backup", copy_function=os.link)
    commit_step(run)
    for path in [*filter(Path.is_file, folder.rglob("*"))]:
        path.unlink()
    shutil.copytree(backup, folder, dirs_exist_ok=True)
    assert step_in(folder) == 0


@pytest.mark.parametrize("remedy", ["delete", "sole-survivor", "remove the tally"])
@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_folder_that_goes_back_to_nothing_is_refused(folder, is_emptied, remedy):
    shutil.rmtree(folder / "runs/a")
    if is_emptied:
        (folder / "runs/a").mkdir()
    log = (ledger := DirectoryLedger(folder)).run_log("a")
    for request in RunView, begun_run:
        with pytest.raises(UnreadableError, match="before it was made") as refusal:
            request(ledger.run_log("a"))
    if remedy == "delete":
        delete_run(log)
    elif remedy == "sole-survivor":
        ledger.lower_tallies()
    else:
        Path(str(refusal.value).split("remove ")[-1]).unlink()
    with pytest.raises(NoSuchRunError):
        step_in(folder)
    commit_step(begun_run(log))
    assert step_in(folder) == 1


def test_a_tally_that_cannot_be_written_is_named_once_and_holds_nothing_up(tmp_path, caplog):
    (tmp_path / "reached").touch()
    commit_step(begun_run(DirectoryLedger(tmp_path).run_log("a")))
    assert step_in(tmp_path) == 1
    (message,) = caplog.messages
    assert str(tmp_path / "reached") in message


def test_a_leader_lowers_no_tally(folder):
    DirectoryLedger(folder).raise_tallies()
    with pytest.raises(UnreadableError, match="has gone back"):
        step_in(folder)


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_copied_ledger_guards_its_resting_runs_once_it_is_led(tmp_path, is_upgraded):
    run = begun_run(DirectoryLedger(folder := tmp_path / "ledger").run_log("a"))
    snapshot = shutil.copytree(folder / "runs/a", tmp_path / "snapshot")
    commit_step(run)
    copy = shutil.copytree(folder, tmp_path / "copy")
    if is_upgraded:
        shutil.rmtree(copy / "reached")
    DirectoryLedger(copy).raise_tallies()
    assert step_in(copy) == 1
    put_back(snapshot, copy / "runs/a")
    with pytest.raises(UnreadableError):
        step_in(copy)


def test_a_damaged_tally_holds_nothing_up(folder):
    (tally,) = folder.glob("reached/a.run-*")
    tally.write_bytes(b"\x7f" + tally.read_bytes()[1:])
    assert step_in(folder) == 5


def put_back(snapshot, run_folder):
    shutil.rmtree(run_folder)
    snapshot.rename(run_folder)


@pytest.fixture(params=["deleted", "replaced", "created"])
def renamed(request, tmp_path):
    """A ledger whose folder of a name has gone back to before a run was deleted or created."""
    begun_run(log := DirectoryLedger(folder := tmp_path / "ledger").run_log("a"))
    if request.param == "created":
        delete_run(log)
    snapshot = shutil.copytree(folder / "runs/a", tmp_path / "snapshot")
    if request.param != "created":
        delete_run(log)
    if request.param != "deleted":
        commit_step(begun_run(log))
    put_back(snapshot, folder / "runs/a")
    return folder


def test_a_folder_that_goes_back_across_a_deletion_or_creation_is_refused(renamed):
    with pytest.raises(UnreadableError, match="has gone back"):
        step_in(renamed)
    with pytest.raises(UnreadableError, match="has gone back"):
        begun_run(DirectoryLedger(renamed).run_log("a"))


def test_such_a_name_can_be_deleted_and_used_again(renamed):
    log = DirectoryLedger(renamed).run_log("a")
    assert is_taken(log)
    delete_run(log)
    assert not is_taken(log)
    commit_step(begun_run(log))
    assert step_in(renamed) == 1


def test_an_old_copy_that_lacks_an_entry_is_refused_too(tmp_path):
    run = begun_run(DirectoryLedger(folder := tmp_path / "ledger").run_log("a"))
    commit_step(run)
    snapshot = shutil.copytree(folder / "runs/a", tmp_path / "snapshot")
    for path in sorted(snapshot.glob("run-*/log/*"))[:2]:
        path.unlink()
    for _ in range(3):
        commit_step(run)
    put_back(snapshot, folder / "runs/a")
    with pytest.raises(UnreadableError, match="has gone back"):
        step_in(folder)


def test_the_operators_word_leaves_the_other_runs_guarded(folder, tmp_path):
    run = begun_run((ledger := DirectoryLedger(folder)).run_log("b"))
    snapshot = shutil.copytree(folder / "runs/b", tmp_path / "snapshot")
    commit_step(run)
    ledger.lower_tallies()
    assert step_in(folder) == 5
    put_back(snapshot, folder / "runs/b")
    with pytest.raises(UnreadableError, match="has gone back"):
        RunView(ledger.run_log("b"))


def test_the_operators_word_accepts_a_name_that_has_gone_back(renamed):
    (ledger := DirectoryLedger(renamed)).lower_tallies()
    held = [path.name.removeprefix("run-") for path in renamed.glob("runs/a/run-*")]
    assert [RunName(ledger.run_log("a")).read().identity] == (held or [""])
