"""One run's folder goes back, and the rest of its ledger does not."""

import shutil

import pytest

from qshard.storage.directory import DirectoryLedger
from qshard.storage.ledger import UnreadableError
from qshard.storage.names import is_taken
from qshard.storage.view import RunView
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


def test_it_can_be_deleted_and_leaves_no_tally(folder):
    delete_run(log := DirectoryLedger(folder).run_log("a"))
    assert not is_taken(log) and not any((folder / "reached").iterdir())


def test_a_copy_of_the_ledger_that_took_its_tallies_last_is_served(folder, tmp_path):
    assert step_in(shutil.copytree(folder, tmp_path / "copy")) == 5


def test_a_damaged_tally_holds_nothing_up(folder):
    (tally,) = (folder / "reached").iterdir()
    tally.write_bytes(b"\x7f" + tally.read_bytes()[1:])
    assert step_in(folder) == 5


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a name's log has no tally")
def test_a_folder_that_goes_back_to_a_deleted_run_is_refused(tmp_path):
    begun_run(log := DirectoryLedger(folder := tmp_path / "ledger").run_log("a"))
    snapshot = shutil.copytree(folder / "runs/a", tmp_path / "snapshot")
    delete_run(log)
    commit_step(begun_run(log))
    shutil.rmtree(folder / "runs/a")
    snapshot.rename(folder / "runs/a")
    with pytest.raises(UnreadableError):
        step_in(folder)
