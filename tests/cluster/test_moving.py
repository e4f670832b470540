"""`cluster import` of another cluster loses nothing, or names what it could not bring."""

import os
import shutil
from contextlib import closing, suppress
from itertools import count

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.admin import moving
from qshard.storage.advance import Advance
from qshard.storage.backends import open_any_ledger, shared_shards
from qshard.storage.containment import RunCopy
from qshard.storage.history import PAGE_ROWS, StepRecord, StoredAnswer, page_name
from qshard.storage.manifest import PSI, SavedState
from qshard.storage.retention import collect_garbage
from qshard.storage.run import Run
from qshard.storage.shard_files import verify_shards
from qshard.storage.view import NoSuchRunError
from qshard.wire.cluster_file import write_cluster_file
from tests.support.clusters import StandingCluster
from tests.support.runs import begun_run, delete_run, flip_a_bit, make_state


class Store:
    """A cluster that is down, with a made-up search named `a`."""

    def __init__(self, folder):
        self.folder, self.path = folder, folder.with_suffix(".toml")
        self.file = qshard.cluster_init(self.path, store=str(folder), listen="127.0.0.1")
        self.ledger, self.shards = open_any_ledger(self.file), shared_shards(self.file, "a")

    def close(self):
        self.ledger.close()

    @property
    def log(self):
        return self.ledger.run_log("a")

    def go_to(self, last):
        """Commit steps with answers, and save a vector at the last."""
        run = Run(self.log) if self.log.entries() else begun_run(self.log, kind="exact")
        run.begin_epoch()
        for step in range(run.step + 1, last + 1):
            advance = Advance(answer=StoredAnswer("", -step, np.full(2, float(step))))
            if step == last:
                vector, attempt = np.arange(256.0) * step, run.new_attempt()
                state = make_state(folder=self.shards, attempt=attempt, vector=vector)
                advance = replace(advance, vectors={PSI: SavedState(step, np.zeros(0), state)})
            run.commit(advance, StepRecord(step, -step, None, 0.1, 0, 1, 0))
        return run

    def spoil_answers(self):
        run = RunCopy(self.log)
        flip_a_bit(run.log, page_name("answers", run.entry.answers, 0))

    def whole_step(self, name="a"):
        """Return the run's step, after checking all its records and files."""
        run = RunCopy(self.ledger.run_log(name))
        assert not run.verify() and run.saved.step == run.step
        assert not verify_shards(shared_shards(self.file, name), run.saved.state)
        return run.step


@pytest.fixture
def old(tmp_path):
    with closing(Store(tmp_path / "old")) as store:
        yield store


@pytest.fixture
def new(tmp_path):
    with closing(Store(tmp_path / "new")) as store:
        yield store


def unread(old, new):
    return " ".join(qshard.cluster_import(old.path, new.path).unread.values())


def test_intact_answers_stay_where_the_source_has_lost_them(old, new):
    old.go_to(PAGE_ROWS + 2)
    assert not unread(old, new)
    old.go_to(PAGE_ROWS + 9)
    old.spoil_answers()
    assert not unread(old, new) and new.whole_step() == PAGE_ROWS + 9


def test_a_run_with_a_part_of_a_lost_page_is_not_replaced(old, new):
    old.go_to(5)
    assert not unread(old, new)
    old.go_to(PAGE_ROWS + 2)
    old.spoil_answers()
    assert "lost answers 1 to 64" in unread(old, new) and new.whole_step() == 5


def test_lost_answers_are_mended_from_an_earlier_copy(old, new):
    old.go_to(PAGE_ROWS + 2)
    assert not unread(old, new)
    new.go_to(PAGE_ROWS + 9)
    new.spoil_answers()
    assert not unread(old, new) and new.whole_step() == PAGE_ROWS + 9


def test_a_damaged_last_step_is_named_to_the_operator_and_in_the_history(old, new):
    log = old.go_to(4).log
    flip_a_bit(log, max(log.entries()))
    for _ in range(2):
        assert "may have confirmed steps after step 3" in unread(old, new)
    assert [event.kind for event in RunCopy(new.log).events()] == ["damage", "imported"]


def test_a_ledger_that_its_nodes_doubt_is_named(old, new, monkeypatch):
    old.go_to(2)
    monkeypatch.setattr(moving, "doubt_about", lambda *_: "a node has seen later entries")
    assert "a node has seen later entries" in unread(old, new) and new.whole_step() == 2


def test_missing_amplitudes_are_named_and_a_repeat_brings_the_rest(old, new, tmp_path):
    (folder := old.folder / "shards/a" / old.go_to(2).saved.state.attempt).rename(tmp_path / "all")
    folder.mkdir()
    for number, path in enumerate(files := sorted((tmp_path / "all").iterdir()), start=1):
        shutil.copy(path, folder)
        assert ("lacks amplitudes" in unread(old, new)) == (number < len(files))
        (folder / path.name).unlink()
    assert new.whole_step() == 2


def test_saved_vectors_do_not_give_way_to_missing_ones(old, new):
    old.go_to(2)
    assert not unread(old, new)
    (old.shards / old.go_to(4).saved.state.attempt).remove()
    assert "stays at step 2 of 4" in unread(old, new) and new.whole_step() == 2


@pytest.mark.parametrize("saves_on_nodes", [False, True])
def test_later_steps_come_without_amplitudes_until_the_run_has_some_to_lose(
    saves_on_nodes, old, new
):
    new.path.unlink()
    ledger = replace(new.file.ledger, saves_on_nodes=saves_on_nodes)
    write_cluster_file(new.path, replace(new.file, ledger=ledger, shard_folder=None))

    def import_at(step):
        (old.shards / old.go_to(step).saved.state.attempt).remove()
        return unread(old, new)

    for step in 2, 4, 6:
        assert "a lacks amplitudes" in import_at(step) and RunCopy(new.log).step == step
    new.go_to(7)
    assert "stays at step 7 of 9" in import_at(9) and new.whole_step() == 7


def test_a_fork_that_lacks_amplitudes_is_named(old, new):
    new.go_to(2)
    (old.shards / old.go_to(2).saved.state.attempt).remove()
    assert "a.fork1 lacks amplitudes" in unread(old, new) and new.whole_step() == 2


def test_a_run_that_goes_on_does_not_prune_the_files_that_come_for_it(old, new, monkeypatch):
    old.go_to(2)
    assert not unread(old, new)
    old.go_to(9)
    copy_state, pruned = moving.copy_state, []

    def copy_and_prune(*arguments):
        is_whole = copy_state(*arguments)
        if RunCopy(new.log).step == 2:
            for _ in range(3):
                (run := Run(new.log)).begin_epoch()
            collect_garbage(new.shards, new.go_to(3).retention())
            assert arguments[-1] in new.shards.names()
            pruned.append(run.epoch)
        return is_whole

    monkeypatch.setattr(moving, "copy_state", copy_and_prune)
    assert not unread(old, new)
    assert pruned and new.whole_step() == 9
    for _ in range(3):
        run = new.go_to(RunCopy(new.log).step + 1)
    run.note(), run.note()
    collect_garbage(new.shards, run.retention())
    assert {*new.shards.names()} == run.entry.attempts


@pytest.mark.parametrize("outcome", ["copied", "advanced", "forked", "deleted"])
def test_an_import_may_be_killed_at_each_write(outcome, old, new, tmp_path):
    old.go_to(2)
    if outcome == "forked":
        new.go_to(2)
    elif outcome != "copied":
        assert not unread(old, new)
    if outcome == "deleted":
        delete_run(new.log)
    old.go_to(4)
    shutil.copytree(new.folder, tmp_path / "before")
    name = "a.fork1" if outcome == "forked" else "a"
    for syncs in count():
        has_ended = import_for(syncs, old, new)
        with suppress(*() if outcome == "advanced" else (NoSuchRunError,)):
            assert new.whole_step(name) in ((2, 4) if outcome == "advanced" else (4,))
        assert not unread(old, new) and new.whole_step(name) == 4
        if has_ended:
            break
        shutil.rmtree(new.folder)
        shutil.copytree(tmp_path / "before", new.folder)
    assert syncs > 5


def import_for(syncs, old, new):
    """Import in a child that dies after so many syncs. Tell whether the import ended first."""
    if child := os.fork():
        code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        assert code in (0, 9)
        return not code
    try:
        done = count()
        os.fsync = lambda _: next(done) < syncs or os._exit(9)
        os._exit(bool(unread(old, new)))
    finally:
        os._exit(1)


def test_a_run_that_overtakes_its_import_is_left_none_of_the_copied_files(old, new, monkeypatch):
    old.go_to(2)
    assert not unread(old, new)
    old.go_to(4)
    copy_state, own = moving.copy_state, {*new.shards.names()}

    def copy_slowly(*arguments):
        own.update(new.go_to(5).entry.attempts)
        return copy_state(*arguments)

    monkeypatch.setattr(moving, "copy_state", copy_slowly)
    assert not unread(old, new) and new.whole_step() == 5
    assert {*new.shards.names()} == own


def test_a_run_whose_folder_is_missing_is_named(new, tmp_path):
    (tmp_path / "ledger").mkdir()
    with closing(StandingCluster(tmp_path)) as old, closing(open_any_ledger(old.file)) as ledger:
        for name in "kept", "lost":
            begun_run(ledger.run_log(name))
    shutil.rmtree(tmp_path / "ledger/runs/lost")
    report = qshard.cluster_import(old.path, new.path)
    assert [run.name for run in report.runs] == ["kept"] and "gone back" in report.unread["lost"]
