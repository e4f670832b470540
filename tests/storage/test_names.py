"""Whatever a late writer or deleter does, it reaches only the run that it meant."""

import secrets
import shutil
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from qshard import codec
from qshard.errors import QshardError
from qshard.optimizers.settings import OptimizerSettings
from qshard.storage.advance import Advance
from qshard.storage.directory import DirectoryLedger, RunFolder
from qshard.storage.envelope import put_blob
from qshard.storage.growth import Growth
from qshard.storage.history import PAGE_ROWS, page_name
from qshard.storage.ledger import FencedError, UnavailableError
from qshard.storage.manifest import RunEntry, RunSpec
from qshard.storage.names import RunName, is_taken
from qshard.storage.register import Register
from qshard.storage.retention import Retention, collect_garbage
from qshard.storage.run import Run
from qshard.storage.view import NoSuchRunError, RunView
from tests.support.runs import (
    begun_run,
    commit_step,
    create_run,
    delete_run,
    flip_a_bit,
    make_state,
)


def create_old_run(log, problem=b"problem", grows=False):
    """As formats 1 and 2 lay it out: in the name's own log."""
    spec = RunSpec(
        problem=put_blob(log, problem),
        plan=put_blob(log, b"plan"),
        arithmetic=1,
        initial_params=np.zeros(5),
        optimizer=OptimizerSettings(),
    )
    first = RunEntry(change="create", spec=spec, growth=Growth() if grows else None)
    Register(log, RunEntry).store(first)


class Place:
    """A name in a ledger, or a folder that its user removes, empties or moves away."""

    def __init__(self, request, tmp_path):
        self.kind, self.folder = request.param, tmp_path / "run"
        self.name = secrets.token_hex(8)
        if self.kind == "etcd":
            self.ledger = request.getfixturevalue("shared_etcd").ledger
        elif self.kind == "directory":
            self.ledger = DirectoryLedger(tmp_path / "ledger")

    @property
    def is_folder(self):
        return self.kind not in ("directory", "etcd")

    def log(self):
        return RunFolder(self.folder) if self.is_folder else self.ledger.run_log(self.name)

    def delete(self):
        if self.kind == "moved":
            self.folder.rename(self.folder.with_name("elsewhere"))
        elif self.is_folder:
            for path in [self.folder] if self.kind == "removed" else [*self.folder.iterdir()]:
                shutil.rmtree(path)
        else:
            delete_run(self.log())

    def grown_run(self, problem, is_old, steps):
        """Runs of any problem have logs of one length, and plans of the same names."""
        (create_old_run if is_old else create_run)(self.log(), problem, grows=True)
        run = Run(self.log())
        run.begin_epoch()
        for step in range(steps):
            commit_step(run, energy=float(len(problem)), growth=run.entry.growth)
            if step == 1:
                grow(run)
        return run


@pytest.fixture(params=["directory", "etcd", "removed", "emptied", "moved"])
def place(request, tmp_path):
    return Place(request, tmp_path)


def grow(run):
    before = run.entry.growth
    growth = replace(before, round=before.round + 1, previous_plan=run.spec.plan)
    plan = b"plan %d" % growth.round
    run.commit(Advance(growth=growth, plan=plan, obsolete_plan=before.previous_plan))


def stored_by(run):
    log = run.log
    return log.entries(), [log.get(run.spec.plan), log.get(run.entry.growth.previous_plan)]


LATE_WRITES = {
    "retry": ("epoch.before", Run.begin_epoch),
    "commit": ("commit.before", commit_step),
    "growth": ("grow.before", grow),
    "draft": ("ledger.placing", Run.note),
    "trimming": ("ledger.written", Run.note),
    "old plan": ("discard", grow),
    "page": ("put", commit_step),
}


@pytest.mark.parametrize("is_old", [False, True], ids=["nested", "format 2"])
@pytest.mark.parametrize("write", LATE_WRITES)
def test_a_late_write_spares_the_next_run(place, at_point, write, is_old):
    (point, act), steps = LATE_WRITES[write], PAGE_ROWS if write == "page" else 2
    stale, later = place.grown_run(b"first", is_old, steps), []

    def reuse():
        place.delete()
        later.append(run := place.grown_run(b"another", is_old and place.is_folder, steps))
        later.append(stored_by(run))

    if "." in point:
        at_point(point, reuse)
    else:
        method = getattr(stale.log, point)
        setattr(stale.log, point, lambda *a, **k: [later or reuse(), method(*a, **k)])
    for attempt in act, Run.begin_epoch, commit_step:
        with suppress(QshardError):
            attempt(stale)
    run, stored = later
    assert stored_by(run) == stored and all(stored[1])
    commit_step(run, energy=7.0)
    view = RunView(place.log())
    assert not view.verify() and [step.energy for step in view.history()] == [7.0] * (steps + 1)


@pytest.mark.parametrize("point", ["run.creating", "run.naming"])
def test_a_late_creation_neither_replaces_the_next_run_nor_leaves_anything(place, at_point, point):
    def create_delete_and_create():
        create_run(place.log(), b"first")
        place.delete()
        RunName(place.log()).reserve()
        commit_step(begun_run(place.log(), problem=b"another"))

    if place.is_folder:
        RunName(place.log()).reserve()
    at_point(point, create_delete_and_create)
    with suppress(QshardError):
        create_run(place.log(), b"late")
    view = RunView(place.log())
    assert (view.blob(view.spec.problem), view.step, view.verify()) == (b"another", 1, [])
    assert place.is_folder or len(place.log().nested_identities()) == 1


@pytest.mark.parametrize("is_reused", [False, True])
def test_a_repeated_creation_does_not_bring_a_deleted_run_back(place, is_reused):
    vacancy = RunName(place.log()).reserve()
    spec = create_run(place.log()).spec
    assert Run.create(place.log(), spec, b"problem", b"plan", vacancy).step == 0
    place.delete()
    if is_reused:
        create_run(place.log())
    with pytest.raises(NoSuchRunError):
        Run.create(place.log(), spec, b"problem", b"plan", vacancy)
    assert len(place.log().nested_identities()) == is_reused


def test_rivals_for_a_free_name_share_one_run(log, at_point):
    first = []
    at_point("run.naming", lambda: first.append(create_run(log)))
    assert [create_run(log).identity] == [first[0].identity] == log.nested_identities()


@pytest.mark.parametrize("create", [create_run, create_old_run])
def test_a_late_deletion_spares_a_resumed_run_and_the_next_one(log, create):
    create(log)
    name = RunName(log)
    before_resuming = name.deleter(name.identity())
    commit_step(begun_run(log))
    with pytest.raises(FencedError):
        before_resuming()
    identity = name.identity()
    before_reuse = name.deleter(identity)
    delete_run(log)
    commit_step(begun_run(log, problem=b"another"))
    with suppress(FencedError, UnavailableError):
        before_reuse()
    assert name.deleter(identity) is None
    name.tidy()
    assert RunView(log).step == 1 and not RunView(log).verify()


@pytest.mark.parametrize("create", [create_run, create_old_run])
@pytest.mark.parametrize("damaged", [None, "name", "run"])
def test_deleting_leaves_only_the_names_log(ledger, log, create, damaged):
    create(log)
    run = Run(log)
    name = Path(log.locate(0)).parts[-3]
    if harmed := {"name": log, "run": run.log}.get(damaged):
        for number in harmed.entries():
            flip_a_bit(harmed, number)
    assert name in ledger.run_logs() and is_taken(log)
    delete_run(log)
    assert not is_taken(log) and not log.nested_identities()
    assert run.log.get(run.spec.plan) is None
    assert set(RunName(log).read().deleted) & set(run.retention().runs)
    assert commit_step(begun_run(log, problem=b"another")).step == 1 and is_taken(log)


def test_a_deletion_counts_from_its_first_write(log):
    old, name = begun_run(log), RunName(log)
    name.deleter(old.identity)()
    with pytest.raises(NoSuchRunError):
        RunView(log)
    assert name.read().deleted == (old.identity,)
    new = begun_run(log, problem=b"another")
    name.tidy()
    assert log.nested_identities() == [new.identity] and name.read().deleted == (old.identity,)


def test_a_creation_that_crashed_goes_with_the_next_deletion(log, at_point):
    at_point("run.naming", lambda: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        create_run(log)
    create_run(log)
    assert len(log.nested_identities()) == 2
    delete_run(log)
    assert not log.nested_identities()


def test_a_name_outlasts_damage_to_all_but_one_entry_and_is_restored(log):
    commit_step(begun_run(log))
    for number in sorted(log.entries())[1:]:
        flip_a_bit(log, number)
    assert RunView(log).step == 1 and len(RunView(log).verify()) == 2
    assert len(Run(log).restore_copies()) == 2 and not RunView(log).verify()


def test_pages_of_an_earlier_format_get_their_copy(tmp_path):
    create_old_run(RunFolder(tmp_path))
    run = Run(RunFolder(tmp_path))
    run.begin_epoch()
    for _ in range(PAGE_ROWS + 1):
        commit_step(run)
    copy = Path(run.log.locate(page_name("steps", run.entry.steps, 0)) + ".copy")
    copy.unlink()
    assert run.verify() == run.restore_copies() == [] and copy.exists()


def test_late_garbage_collection_spares_the_files_of_other_runs(place, tmp_path):
    shards, retentions = tmp_path / "shards", []
    for create in create_old_run, create_run:
        create(place.log())
        run = Run(place.log())
        for _ in range(3):
            run.begin_epoch()
        retentions += [run.retention(), Retention(run.retention().runs)]
        make_state(folder=shards, attempt=run.new_attempt())
        shutil.rmtree(tmp_path / "elsewhere", ignore_errors=True)
        place.delete()
    state = make_state(folder=shards, attempt=begun_run(place.log()).new_attempt())
    for retention in retentions:
        collect_garbage(shards, retention)
    assert [path.name for path in shards.iterdir()] == [state.attempt]


def test_a_job_does_not_undo_a_request_that_came_after_it_read_the_run(log):
    create_run(log).begin_epoch(term=1)
    inherited, stale_leader = Run(log), Run(log)
    stale_leader.acknowledge("stop")
    stale_leader.begin_epoch(term=1)
    for take in lambda: inherited.begin_epoch(term=2), lambda: inherited.adopt_epoch(2, 2, []):
        with pytest.raises(FencedError, match="new request"):
            take()


def test_receipts_are_kept_for_ever_and_leave_an_epoch_to_be_adopted(log):
    epoch = create_run(log).begin_epoch(term=1)
    run, requests = Run(log), [codec.content_hash(b"%d" % n) for n in range(PAGE_ROWS + 2)]
    for request in requests:
        run.acknowledge(request)
        run.annotate(term=2)
    assert [each.request for each in RunView(log).receipts()] == requests
    assert run.adopt_epoch(epoch, 2, [])


def test_an_old_run_is_listed_until_its_deletion_is_complete(log):
    create_old_run(log)
    name = RunName(log)
    name.deleter(name.identity())()
    assert is_taken(log)
    name.tidy()
    assert not is_taken(log)
