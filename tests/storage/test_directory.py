import errno
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from qshard.storage.directory import DirectoryLedger, DirectoryLog, RunFolder
from qshard.storage.envelope import put_blob
from qshard.storage.ledger import FencedError, UnavailableError
from qshard.storage.names import is_taken
from qshard.storage.view import RunView
from tests.support.runs import begun_run, commit_step, make_state

WRITER = """
import sys
from pathlib import Path
from qshard.storage.directory import DirectoryLog
from tests.support.runs import begun_run, commit_step
run = begun_run(DirectoryLog(Path(sys.argv[1])))
while True:
    print(commit_step(run).step, flush=True)
"""


def test_a_killed_writer_loses_no_reported_step(tmp_path):
    rng = random.Random(1)
    for _ in range(5):
        command = [sys.executable, "-c", WRITER, tmp_path]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, cwd=Path(__file__).parents[2]
        ) as writer:
            reported = [writer.stdout.readline() for _ in range(rng.randrange(1, 100))]
            writer.kill()
            reported += writer.stdout.readlines()
        view = RunView(DirectoryLog(tmp_path))
        assert view.step - int(reported[-1]) in (0, 1)
        assert [record.step for record in view.history()] == list(range(1, view.step + 1))
        assert view.verify() == []


@pytest.mark.parametrize("retrying", [False, True])
def test_a_writer_whose_folder_was_removed_leaves_a_new_run_there_alone(tmp_path, retrying):
    """The new run has as many entries and epochs, so only their content tells them apart."""
    old = begun_run(DirectoryLog(tmp_path / "run"))
    shutil.rmtree(tmp_path / "run")
    new = begun_run(DirectoryLog(tmp_path / "run"), problem=b"corrected")
    with pytest.raises(FencedError if retrying else UnavailableError):
        old.begin_epoch() if retrying else commit_step(old)
    with pytest.raises(FencedError):
        old.begin_epoch()
    commit_step(new)
    assert RunView(DirectoryLog(tmp_path / "run")).verify() == []


@pytest.mark.parametrize("is_moved", [False, True])
@pytest.mark.parametrize("point", ["commit.before", "ledger.writing", "ledger.placing"])
def test_a_writer_whose_folder_was_replaced_by_a_backup_leaves_that_alone(
    tmp_path, at_point, point, is_moved
):
    """The backup has the same identity, and goes on otherwise until its log is as long."""
    commit_step(begun_run(RunFolder(folder := tmp_path / "run")), energy=0.0)
    shutil.copytree(folder, tmp_path / "backup")
    commit_step(old := begun_run(RunFolder(folder)), energy=1.0)

    def restore():
        folder.rename(tmp_path / "elsewhere") if is_moved else shutil.rmtree(folder)
        (tmp_path / "backup").rename(folder)
        commit_step(begun_run(RunFolder(folder)), energy=2.0)

    at_point(point, restore)
    has_lost_its_draft = point == "ledger.placing" and not is_moved
    with pytest.raises(FencedError if has_lost_its_draft else UnavailableError):
        for _ in range(2):  # A write under way may still reach the folder that was moved.
            commit_step(old, energy=1.0)
    with pytest.raises(FencedError, match="deleted"):
        old.begin_epoch()
    view = RunView(RunFolder(folder))
    assert [step.energy for step in view.history()] == [0.0, 2.0] and not view.verify()


def test_folders_that_others_made_for_a_run_are_synced(tmp_path, monkeypatch):
    (run := tmp_path / "runs" / "first").mkdir(parents=True)
    synced = set()
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    DirectoryLog(run).append(0, b"entry")
    assert synced >= {folder.stat().st_ino for folder in (tmp_path, run.parent, run)}


def test_all_that_a_commit_needs_is_synced_before_it_returns(tmp_path, monkeypatch):
    """A power cut leaves of each file and folder only what it held when it was last synced."""
    synced, fsync = {}, os.fsync

    def content(path):
        return sorted(p.name for p in path.iterdir()) if path.is_dir() else path.read_bytes()

    def record(descriptor):
        fsync(descriptor)
        synced[os.fstat(descriptor).st_ino] = content(Path(f"/proc/self/fd/{descriptor}"))

    monkeypatch.setattr(os, "fsync", record)
    run = begun_run(DirectoryLedger(tmp_path / "new/ledger").run_log("run"))
    for _ in range(70):
        commit_step(run, state=make_state(folder=tmp_path / "a/shards", attempt=run.new_attempt()))
    tally, of_name = tmp_path.glob("new/ledger/reached/*")
    for leftover in bytes(tally.stat().st_size), b"", None:  # They are never synced, nor needed.
        for each in tally, of_name:
            each.write_bytes(leftover or b"")
        if leftover is None:
            shutil.rmtree(tally.parent)
        view = RunView(DirectoryLedger(tmp_path / "new/ledger").run_log("run"))
        assert view.step == 70 and not view.verify()
    for path in tmp_path.rglob("*"):
        assert path.name in synced[path.parent.stat().st_ino]
        assert path.is_dir() or synced[path.stat().st_ino] == content(path)


def test_disk_use_grows_only_by_the_history(tmp_path):
    run, sizes = begun_run(DirectoryLog(tmp_path), parameters=1200), []
    for _ in range(2):
        for _ in range(320):
            commit_step(run)
        files = {path: path.stat().st_size for path in tmp_path.rglob("*") if path.is_file()}
        for copy in tmp_path.rglob("steps-*.copy"):
            assert files.pop(copy) == files[copy.with_suffix("")]
        sizes.append(sum(files.values()))
    assert sizes[1] - sizes[0] < 320 * 100


def test_drafts_of_dead_writers_are_removed_and_other_files_ignored(tmp_path):
    log = DirectoryLog(tmp_path)
    log.append(0, b"")
    for name in ("000000000001.ab.draft", ".DS_Store", "000000000009~"):
        (tmp_path / "log" / name).touch()
    assert log.append(1, b"") and log.append(2, b"")
    assert not list(tmp_path.rglob("*.draft"))


def test_a_cluster_ledger_is_private_and_reading_creates_nothing(tmp_path):
    assert DirectoryLedger(tmp_path / "ledger").run_log("absent").entries() == {}
    assert (tmp_path / "ledger").stat().st_mode & 0o777 == 0o700
    assert not list((tmp_path / "ledger").iterdir())


@pytest.mark.parametrize("number", [4, 5, 6])
def test_a_missing_entry_is_named(tmp_path, number):
    log = DirectoryLog(tmp_path)
    run = begun_run(log)
    for _ in range(5):
        commit_step(run)
    for suffix in "", ".copy":
        Path(run.log.locate(number) + suffix).unlink()
    (fault,) = RunView(log).verify()
    assert run.log.locate(number) in fault and fault.endswith("is missing")
    assert begun_run(log).step == (4 if number == 6 else 5)


def make_unreadable(path):
    path.unlink()
    path.symlink_to(path)


@pytest.mark.parametrize("suffix", ["", ".copy"])
@pytest.mark.parametrize(
    "damage",
    [
        lambda path: path.write_bytes(path.read_bytes()[:-1] + b"?"),
        lambda path: path.write_bytes(b""),
        lambda path: shutil.copy(min(path.parent.iterdir()), path),
        make_unreadable,
    ],
    ids=["altered", "empty", "swapped", "unreadable"],
)
def test_damage_to_one_copy_of_an_entry_is_named_and_loses_no_step(tmp_path, suffix, damage):
    log = DirectoryLog(tmp_path)
    run = begun_run(log)
    for _ in range(5):
        commit_step(run)
    damage(path := Path(run.log.locate(6) + suffix))
    (fault,) = RunView(log).verify()
    assert fault.startswith(f"{path} is damaged")
    resumed = begun_run(log)
    assert resumed.history() == run.history() and str(path) in resumed.events()[0].message
    for _ in range(3):
        commit_step(resumed)
    assert RunView(log).verify() == []


def test_the_copy_of_a_deleted_entry_keeps_its_step_and_its_number(tmp_path):
    ledger = DirectoryLedger(tmp_path)
    log = ledger.run_log("run")
    commit_step(run := begun_run(log))
    for each in log, run.log:
        for number in each.entries():
            Path(each.locate(number)).unlink()
    assert [*ledger.run_logs()] == ["run"] and is_taken(log) and not run.log.append(2, b"rival")
    assert RunView(log).verify()[-1] == f"{run.log.locate(2)} is missing, but its copy is intact"
    assert commit_step(begun_run(log)).step == 2


def test_a_folder_that_a_crash_left_with_an_empty_log_takes_its_first_entry(tmp_path):
    (tmp_path / "log").mkdir()
    log = RunFolder(tmp_path)
    assert log.entries() == {}
    assert log.append(0, b"first")
    assert RunFolder(tmp_path).entries() == {0: b"first"}


def test_a_file_system_that_has_failed_shows_no_step(tmp_path, monkeypatch):
    def refuse(_):
        raise OSError(code, os.strerror(code))

    commit_step(begun_run(DirectoryLog(tmp_path)))
    monkeypatch.setattr(os, "fsync", refuse)
    code = errno.EINVAL
    assert RunView(DirectoryLog(tmp_path)).step == 1
    code = errno.EROFS
    with pytest.raises(UnavailableError, match="Mount it again"):
        RunView(DirectoryLog(tmp_path))


def test_a_plan_that_has_lost_its_copy_is_named_and_mended(tmp_path):
    run = begun_run(DirectoryLog(tmp_path))
    (copy := Path(run.log.locate(run.spec.plan) + ".copy")).unlink()
    (fault,) = run.verify()
    assert fault.endswith("is intact"), "otherwise a repair takes the plan for lost"
    assert run.restore_copies() == [fault] and copy.exists() and not run.verify()


def test_a_blob_that_is_there_already_is_synced_in_case_its_writer_died(tmp_path, monkeypatch):
    put_blob(DirectoryLog(tmp_path), b"plan")
    monkeypatch.setattr("qshard.storage.directory.sync_folder", (synced := []).append)
    put_blob(DirectoryLog(tmp_path), b"plan")
    assert synced == [tmp_path / "objects"]
