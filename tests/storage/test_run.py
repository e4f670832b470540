import numpy as np
import pytest
from msgspec.structs import replace

from qshard import codec
from qshard.errors import InputError
from qshard.storage.advance import Advance
from qshard.storage.history import PAGE_ROWS, StoredEvent, page_name
from qshard.storage.ledger import DamagedError, FencedError, UnavailableError
from qshard.storage.manifest import PSI, Activity, SavedState
from qshard.storage.retention import attempt_order, collect_garbage
from qshard.storage.run import Run
from qshard.storage.shard_files import verify_shards
from qshard.storage.view import NoSuchRunError, RunView
from tests.support.runs import (
    begun_run,
    commit_step,
    create_run,
    delete_run,
    fill_disk,
    flip_a_bit,
    make_state,
)


def steps_of(log, after=0):
    return [record.step for record in RunView(log).history(after)]


def assert_is_shut_out(run):
    """A folder that has gone fails the write, and the next epoch finds out why."""
    with pytest.raises((FencedError, UnavailableError)):
        commit_step(run)
    with pytest.raises(FencedError, match="deleted"):
        run.begin_epoch()


def test_a_reader_sees_what_was_committed(log):
    with pytest.raises(NoSuchRunError):
        RunView(log)
    run = begun_run(log)
    manifest = commit_step(
        run, activity=Activity(state="running"), events=[StoredEvent("note", "x")]
    )
    view = RunView(log)
    assert codec.encode(view.manifest) == codec.encode(manifest)
    assert (view.step, view.epoch, view.activity.state) == (1, 1, "running")
    assert [(event.step, event.epoch) for event in view.events()] == [(0, 1)]
    assert (view.blob(manifest.problem), view.blob(manifest.plan)) == (b"problem", b"plan")
    assert view.verify() == []


def test_a_rejected_trial_is_never_the_result(log):
    run = begun_run(log)
    for energy, accepted in [(-1.0, True), (-3.0, True), (-2.0, True), (-9.0, False)]:
        manifest = commit_step(run, energy, accepted)
    assert (manifest.step, manifest.result.step, manifest.best.step) == (4, 3, 2)


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"problem": b"other"}, "Hamiltonian differs"),
        ({"parameters": 6}, "initial parameters"),
        ({"learning_rate": 0.5}, "learning rate was 0.01 and is now 0.5"),
    ],
)
def test_other_inputs_are_refused(log, change, cause):
    commit_step(run := begun_run(log))
    before = log.entries(), run.log.entries()
    with pytest.raises(InputError, match=cause):
        create_run(log, **change)
    assert (log.entries(), run.log.entries()) == before


def test_only_replan_changes_the_plan(log):
    commit_step(begun_run(log))
    run = begun_run(log, plan=b"newer")
    assert (run.step, run.blob(run.spec.plan)) == (1, b"plan")
    run.replan(b"newer", 2)
    assert run.blob(commit_step(run).plan) == b"newer"
    assert [event.kind for event in run.events()] == ["replan"]


def test_a_crash_before_the_first_entry_leaves_no_run(log, at_point):
    at_point("run.creating", fill_disk)
    with pytest.raises(OSError):
        create_run(log, problem=b"first")
    assert commit_step(begun_run(log)).step == 1


@pytest.mark.parametrize("missed", [0, 1, PAGE_ROWS + 5])
def test_a_coordinator_that_wakes_up_changes_nothing(log, at_point, missed):
    def take_over():
        run = begun_run(log)
        for _ in range(missed):
            commit_step(run)

    stale = begun_run(log)
    at_point("commit.before", take_over)
    with pytest.raises(FencedError):
        commit_step(stale, energy=99.0)
    for write in (stale.note, stale.begin_epoch, stale.note):
        with pytest.raises(FencedError):
            write()
    assert [record.energy for record in RunView(log).history()] == [-1.0 - k for k in range(missed)]


def test_a_deposed_leader_cannot_take_a_run(log):
    create_run(log).begin_epoch(term=5)
    with pytest.raises(FencedError):
        Run(log).begin_epoch(term=4)
    assert Run(log).begin_epoch(term=6) == 2


@pytest.mark.parametrize(("point", "step"), [("ledger.placing", 0), ("ledger.written", 1)])
def test_an_unknown_outcome_is_settled_by_the_next_epoch(log, at_point, point, step):
    run = begun_run(log)
    at_point(point, fill_disk)
    with pytest.raises(UnavailableError):
        commit_step(run)
    with pytest.raises(UnavailableError, match="new epoch"):
        commit_step(run)
    at_point(point, fill_disk)
    with pytest.raises(UnavailableError):
        run.begin_epoch()
    run.begin_epoch()
    assert commit_step(run).step == step + 1
    assert steps_of(log) == list(range(1, step + 2))


@pytest.mark.parametrize("point", ["ledger.writing", "ledger.written"])
def test_a_patient_commit_outlasts_a_failed_write_and_lands_once(log, at_point, point):
    run = begun_run(log)
    at_point(point, fill_disk)
    assert commit_step(run, patience_s=60, events=[StoredEvent("note", "once")]).step == 1
    commit_step(run)
    assert steps_of(log) == [1, 2] and run.epoch == 1
    assert [event.message for event in run.events()] == ["once"]


def test_history_has_each_step_and_event_once_across_takeovers(log):
    rng, run, total = np.random.default_rng(1), begun_run(log), 3 * PAGE_ROWS + 1
    for step in range(1, total + 1):
        commit_step(run, events=[StoredEvent("note", str(step))])
        if step % PAGE_ROWS < 2 or rng.random() < 0.05:
            run = begun_run(log)
    for after in (0, 1, PAGE_ROWS - 1, PAGE_ROWS, 2 * PAGE_ROWS + 3, total - 1, total, total + 99):
        expected = list(range(after + 1, total + 1))
        assert steps_of(log, after) == expected
        assert [int(event.message) for event in run.events(after)] == expected


def test_a_damaged_commit_is_named_and_its_step_is_run_again(log):
    run = begun_run(log)
    for _ in range(PAGE_ROWS + 1):
        commit_step(run)
    newest = max(run.log.entries())
    flip_a_bit(run.log, newest)
    assert RunView(log).verify() == [
        f"{run.log.locate(newest)} is damaged: it does not match its checksum"
    ]
    run = begun_run(log)
    assert run.step == PAGE_ROWS and run.log.locate(newest) in run.events()[0].message
    commit_step(run)
    assert steps_of(log) == list(range(1, PAGE_ROWS + 2))


def test_the_number_of_a_damaged_epoch_is_not_used_again(log):
    run = begun_run(log)
    flip_a_bit(run.log, max(run.log.entries()))
    assert Run(log).begin_epoch() > run.epoch


@pytest.mark.parametrize("of_its_name", [False, True])
def test_a_run_with_no_intact_entry_is_not_started_afresh(log, of_its_name):
    commit_step(run := begun_run(log))
    damaged = log if of_its_name else run.log
    for number in damaged.entries():
        flip_a_bit(damaged, number)
    with pytest.raises(DamagedError, match="no intact entry"):
        create_run(log)


def test_verify_names_pages_and_blobs(log):
    run = begun_run(log)
    for _ in range(PAGE_ROWS + 1):
        commit_step(run)
    flip_a_bit(run.log, name := page_name("steps", run.entry.steps, 0))
    run.log.discard(run.spec.plan)
    page, plan = RunView(log).verify()
    assert f"{name} is damaged" in page and f"{run.spec.plan} is missing" in plan


def test_garbage_collection_spares_named_and_live_files(log, tmp_path):
    folder, run, retentions = tmp_path / "shards", begun_run(log), []

    def save():
        return make_state(folder=folder, attempt=run.new_attempt())

    abandoned = save()
    (folder / "epoch-notes").mkdir()
    run.begin_epoch()
    with pytest.raises(ValueError, match="not a live one"):
        commit_step(run, state=abandoned)
    for step in range(12):
        live = save() if step % 4 < 3 else None
        retentions.append(run.retention())
        for retention in retentions:
            collect_garbage(folder, retention)
        kept = [entry.saved.state for entry in run._register.kept.values() if entry.saved]
        assert not any(verify_shards(folder, state) for state in [*kept, live] if state)
        commit_step(run, state=live)
    run.commit(Advance(vectors={PSI: SavedState(12, run.manifest.params, save())}))
    run.note()
    run.note()
    collect_garbage(folder, run.retention())
    assert {path.name for path in folder.iterdir()} == {run.saved.state.attempt, "epoch-notes"}


def test_an_entry_stays_small_at_4096_shards(log):
    run = begun_run(log, parameters=1200)
    state = make_state(38, 12, 511)
    state = replace(state, attempt=run.new_attempt(), file_hashes=bytes(16 * 4096))
    commit_step(run, state=state)
    assert max(map(len, run.log.entries().values())) < 300_000


def test_a_writer_that_wakes_at_a_full_page_spares_the_history_of_the_next_run(ledger):
    old = begun_run(ledger.run_log("reused"))
    for _ in range(PAGE_ROWS):
        commit_step(old, energy=1.0)
    delete_run(ledger.run_log("reused"))
    new = begun_run(ledger.run_log("reused"), problem=b"another problem")
    for _ in range(PAGE_ROWS + 1):
        commit_step(new, energy=2.0)
    assert_is_shut_out(old)
    assert {step.energy for step in RunView(ledger.run_log("reused")).history()} == {2.0}


def test_a_writer_that_sleeps_inside_its_page_spares_the_history_of_the_next_run(ledger):
    old = begun_run(log := ledger.run_log("taken"))
    for _ in range(PAGE_ROWS):
        commit_step(old, energy=1.0)
    put = old.log.put

    def put_late(*page, **options):
        delete_run(ledger.run_log("taken"))
        new = begun_run(ledger.run_log("taken"), problem=b"another problem")
        for _ in range(PAGE_ROWS + 1):
            commit_step(new, energy=2.0)
        put(*page, **options)

    old.log.put = put_late
    assert_is_shut_out(old)
    assert [step.energy for step in RunView(log).history()] == [2.0] * (PAGE_ROWS + 1)


def test_an_adopted_epoch_shuts_out_its_first_leader_and_keeps_its_files(log, tmp_path):
    old = create_run(log)
    epoch = old.begin_epoch(term=1)
    commit_step(old)
    attempt = old.new_attempt()
    state = make_state(folder=tmp_path, attempt=attempt)
    new = Run(log)
    assert new.adopt_epoch(epoch, 2, [attempt])
    with pytest.raises(FencedError):
        commit_step(old, state=state)
    with pytest.raises(FencedError):
        old.begin_epoch(term=1)
    collect_garbage(tmp_path, new.retention())
    commit_step(new, state=state)
    assert (tmp_path / attempt).exists()
    assert attempt_order(new.new_attempt()) > attempt_order(attempt)
    assert (steps_of(log), new.epoch) == ([1, 2], epoch)


def test_an_epoch_that_has_ended_is_not_adopted(log):
    old = create_run(log)
    epoch, new = old.begin_epoch(term=2), Run(log)
    assert not new.adopt_epoch(epoch, 1, [])
    old.begin_epoch(term=2)
    assert not new.adopt_epoch(epoch, 3, [])
    commit_step(old)
