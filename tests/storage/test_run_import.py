"""A run from another ledger is added to one in use, and neither's steps or orders are lost."""

import secrets
import shutil

import pytest

from qshard.storage.advance import Advance
from qshard.storage.containment import RunCopy
from qshard.storage.directory import DirectoryLedger
from qshard.storage.growth import Growth
from qshard.storage.history import PAGE_ROWS
from qshard.storage.ledger import FencedError
from qshard.storage.manifest import PSI, Activity, SavedState, identity_of
from qshard.storage.names import RunName
from qshard.storage.run import Run
from qshard.storage.run_import import RunImport
from tests.support.runs import begun_run, commit_step, delete_run, flip_a_bit, make_state


class Fork:
    """Two ledgers that shared a run up to step 2: `live`, and the folder `old`."""

    def __init__(self, live, folder, deletions):
        self.deletions = deletions
        self.live, self.old, self.folder = live, DirectoryLedger(folder / "old"), folder
        self.name = secrets.token_hex(4)
        begun_run(self.old.run_log(self.name))
        self.go_on(self.old, 2)
        assert self.add() == ("copied", self.name)

    def go_on(self, ledger, *actions, name=None, term=0):
        """An action is a number of steps, or an order, whose receipt has the same text."""
        run = Run(ledger.run_log(name or self.name))
        run.begin_epoch(Activity(state="running"), term=term)
        for action in actions:
            if isinstance(action, int):
                for _ in range(action):
                    commit_step(run)
                continue
            run.acknowledge(action)
            if action == "replan":
                run.replan(b"another plan", 1)
            else:
                run.note()
        return run

    def add(self, source=None, name=None, deletions=None):
        old = RunCopy((source or self.old).run_log(name or self.name))
        imported = RunImport(self.live, "a backup", deletions or self.deletions).add(
            name or self.name, old
        )
        return imported.outcome, imported.kept_as

    def view(self, suffix=""):
        return RunCopy(self.live.run_log(self.name + suffix))

    def names(self):
        return sorted(
            name.removeprefix(self.name) for name in self.live.run_logs() if self.name in name
        )


@pytest.fixture(params=["kept", "undone"])
def fork(ledger, tmp_path, request):
    return Fork(ledger, tmp_path, request.param)


def facts(run):
    return [record.step for record in run.history()], [each.request for each in run.receipts()]


@pytest.mark.parametrize(
    ("live", "old", "outcome"),
    [
        ([], [], "present"),
        ([3, "stop"], [2], "present"),
        (["longer", 3], [2], "present"),
        ([3, "stop"], [1, "stop"], "present"),
        ([1], [3, "stop"], "advanced"),
        ([1], [1, "replan", 2], "advanced"),
        ([PAGE_ROWS + 1], [2 * PAGE_ROWS], "advanced"),
        ([3], [1, "stop"], "forked"),
        (["stop"], [5], "forked"),
        (["stop"], ["longer", 5], "forked"),
        ([2], [1, "replan", 4], "forked"),
        (["replan", 3], [2, "replan", 4], "forked"),
        ([2, "replan", 1], ["replan", 6], "forked"),
    ],
)
def test_a_run_gives_way_only_to_one_that_contains_it(fork, live, old, outcome):
    ours, theirs = fork.go_on(fork.live, *live), fork.go_on(fork.old, *old)
    before, kept_as = ours.history(), fork.name + ".fork1" * (outcome == "forked")
    assert fork.add() == (outcome, kept_as)
    assert fork.add() == ("present", kept_as)
    assert fork.view().history() == (theirs.history() if outcome == "advanced" else before)
    assert facts(fork.view()) == facts(theirs if outcome == "advanced" else ours)
    assert identity_of(fork.view().spec) == ours.identity and not fork.view().verify()
    assert fork.names() == ["", ".fork1"][: 1 + (outcome == "forked")]
    if outcome == "forked":
        kept = fork.view(".fork1")
        assert kept.history() == theirs.history() and facts(kept) == facts(theirs)
        assert identity_of(kept.spec) != ours.identity and kept.activity.state == "stopped"
        assert kept_as in kept.events()[-1].message and not kept.verify()


def test_whoever_trains_a_run_is_shut_out_when_it_advances(fork):
    for _ in range(4):
        leader = fork.go_on(fork.live, term=9)
    fork.go_on(fork.old, PAGE_ROWS + 3, term=2)
    fork.add()
    with pytest.raises(FencedError):
        commit_step(leader)
    assert fork.view().epoch > leader.epoch and fork.view().entry.term == 9
    assert not Run(fork.live.run_log(fork.name)).adopt_epoch(leader.epoch, 10, [])
    assert facts(fork.go_on(fork.live, PAGE_ROWS))[0] == [*range(1, 2 * PAGE_ROWS + 6)]


@pytest.mark.parametrize(
    ("meanwhile", "outcome", "step"),
    [([1], "advanced", 5), ([4], "present", 6), (["stop"], "forked", 2)],
)
def test_a_write_during_the_import_is_kept(fork, at_point, meanwhile, outcome, step):
    fork.go_on(fork.old, 3)
    at_point("import.advancing", lambda: fork.go_on(fork.live, *meanwhile))
    assert (fork.add()[0], fork.view().step) == (outcome, step)


def test_two_imports_of_one_fork_keep_it_once(fork, at_point):
    fork.go_on(fork.live, "stop")
    fork.go_on(fork.old, 3)
    at_point("run.naming", fork.add)
    fork.add()
    assert fork.names() == ["", ".fork1"] and not fork.view(".fork1").verify()


@pytest.mark.parametrize("live", [[], ["stop"]])
def test_an_import_may_be_killed_after_any_write(fork, monkeypatch, live):
    fork.go_on(fork.live, *live)
    theirs, kind = fork.go_on(fork.old, PAGE_ROWS + 1), type(fork.live.run_log("a"))
    left = [0]

    def dying(write):
        def counted(*arguments, **options):
            result = write(*arguments, **options)
            left[0] -= 1
            if left[0] == 0:
                raise KeyboardInterrupt
            return result

        return counted

    monkeypatch.setattr(kind, "put", dying(kind.put))
    monkeypatch.setattr(kind, "append", dying(kind.append))
    for writes in range(1, 20):
        left[0] = writes
        try:
            fork.add()
            break
        except KeyboardInterrupt:
            assert not fork.view().verify() and fork.view().step in (2, theirs.step)
    assert writes > 2 and fork.names() == ["", ".fork1"][: 1 + len(live)]
    assert fork.view(fork.names()[-1]).history() == theirs.history()


def test_a_deleted_run_returns_under_an_identity_that_no_tombstone_names(fork):
    delete_run(log := fork.live.run_log(fork.name))
    assert fork.add(deletions="undone") == ("copied", fork.name)
    RunName(log).tidy()
    assert identity_of(fork.view().spec) not in RunName(log).read().deleted
    fork.go_on(fork.old, 1)
    assert fork.add() == ("advanced", fork.name) and not fork.view().verify()


def test_a_deleted_run_returns_only_on_command_and_stays_stopped(fork):
    delete_run(log := fork.live.run_log(fork.name))
    begun_run(log)
    assert fork.add(deletions="kept")[0] == "deleted"
    delete_run(log)
    assert [fork.add(deletions="kept")[0], fork.add(deletions="undone")[0]] == ["deleted", "copied"]
    assert fork.view().activity.state == "stopped"
    fork.go_on(fork.old, 1)
    assert fork.add(deletions="kept")[0] == "advanced" and fork.view().activity.state == "stopped"


def test_a_deleted_fork_returns_only_on_command(fork):
    fork.go_on(fork.live, "stop")
    fork.go_on(fork.old, 1)
    delete_run(fork.live.run_log(fork.add(deletions="kept")[1]))
    fork.go_on(fork.old, 1)
    assert [fork.add(deletions="kept")[0], fork.add(deletions="undone")[0]] == ["deleted", "forked"]


def test_a_deleted_fork_stays_deleted_once_its_own_name_is_free(fork, tmp_path):
    begun_run((other := DirectoryLedger(tmp_path / "other")).run_log(fork.name))
    fork.go_on(other, 1)
    for name in fork.add(other)[1], fork.name:
        delete_run(fork.live.run_log(name))
    assert fork.add(other, deletions="kept")[0] == "deleted"
    assert fork.add(other, deletions="undone")[0] == "copied"
    assert fork.view().activity.state == "stopped"


def test_a_deletion_bars_no_other_run_from_the_name(fork, tmp_path):
    delete_run(fork.live.run_log(fork.name))
    begun_run((other := DirectoryLedger(tmp_path / "other")).run_log(fork.name))
    assert fork.add(other, deletions="kept") == ("copied", fork.name)


def test_another_run_of_the_same_name_is_kept_beside_it(fork):
    delete_run(log := fork.live.run_log(fork.name))
    other = begun_run(log)
    assert fork.add(deletions="undone") == ("forked", f"{fork.name}.fork1")
    begun_run((third := DirectoryLedger(fork.folder / "third")).run_log(fork.name))
    assert fork.add(third) == ("forked", f"{fork.name}.fork2")
    assert (identity_of(fork.view().spec), fork.view().step) == (other.identity, 0)


def test_a_fork_is_advanced_by_later_files_and_a_third_history_gets_a_third_name(fork):
    fork.go_on(fork.live, "stop")
    third = DirectoryLedger(shutil.copytree(fork.folder / "old", fork.folder / "third"))
    for steps, outcome in (1, "forked"), (2, "advanced"):
        fork.go_on(fork.old, steps)
        assert fork.add() == (outcome, f"{fork.name}.fork1")
        assert fork.view(".fork1").activity.state == "stopped"
    fork.go_on(third, "replan", 1)
    assert fork.add(third) == ("forked", f"{fork.name}.fork2")


@pytest.mark.parametrize(("side", "outcome"), [("old", "forked"), ("live", "advanced")])
def test_a_lost_page_never_takes_the_place_of_an_intact_one(fork, side, outcome):
    runs = {"live": fork.go_on(fork.live, PAGE_ROWS), "old": fork.go_on(fork.old, PAGE_ROWS)}
    if side == "old":
        commit_step(runs["old"])
    flip_a_bit(runs[side].log, f"steps-00000000{runs[side].entry.steps.suffix}")
    assert [fork.add()[0], fork.add()[0]] == [outcome, "present"]
    assert not fork.view().verify()


def test_a_damaged_plan_is_mended_from_an_older_copy(fork):
    run = fork.go_on(fork.live, 3)
    flip_a_bit(run.log, run.spec.plan)
    assert fork.view().verify() and fork.add()[0] == "present" and not fork.view().verify()


@pytest.mark.parametrize(("live", "outcome"), [([], "advanced"), (["stop"], "forked")])
def test_a_growth_without_a_step_is_imported_with_the_plan_before_it(fork, live, outcome):
    fork.go_on(fork.live, *live)
    run = fork.go_on(fork.old)
    for number in 1, 2:
        growth = Growth(round=number, previous_plan=run.spec.plan)
        run.commit(Advance(milestone=number, growth=growth, plan=b"round %d" % number))
    assert fork.add()[0] == outcome
    kept = fork.view(fork.names()[-1])
    assert kept.blob(kept.spec.plan) == b"round 2"
    assert kept.blob(kept.entry.growth.previous_plan) == b"round 1"


def test_a_copy_that_has_only_more_orders_leaves_the_run_its_files_and_history(fork, tmp_path):
    ours, theirs = fork.go_on(fork.live, 3), fork.go_on(fork.old, 3, "repeat")
    for run in ours, theirs:
        state = make_state(folder=tmp_path / "shards", attempt=run.new_attempt())
        saved = SavedState(run.step, run.spec.initial_params, state)
        run.commit(Advance(vectors={PSI: saved, "other": saved}))
    assert [fork.add()[0], fork.add()[0]] == ["advanced", "present"]
    assert fork.view().entry.attempts == ours.entry.attempts != theirs.entry.attempts
    assert fork.view().history() == ours.history() and facts(fork.view()) == facts(theirs)


def test_an_import_wins_against_a_run_that_commits_before_each_of_its_writes(fork, monkeypatch):
    def after_a_commit(run, entry):
        for leader in leaders:
            commit_step(leader)
        replace_with(run, entry)

    theirs, leaders = fork.go_on(fork.old, PAGE_ROWS), [fork.go_on(fork.live)]
    replace_with = RunCopy.replace_with
    monkeypatch.setattr(RunCopy, "replace_with", after_a_commit)
    runs = RunImport(fork.live, "a backup", end_term=leaders.clear)
    assert runs.add(fork.name, RunCopy(fork.old.run_log(fork.name))).outcome == "advanced"
    assert fork.view().history() == theirs.history()


def test_a_shorter_copy_fills_the_gap_of_a_run_that_has_gone_on(fork):
    ours, _ = fork.go_on(fork.live, PAGE_ROWS + 1), fork.go_on(fork.old, PAGE_ROWS)
    expected = facts(ours)
    flip_a_bit(ours.log, f"steps-00000000{ours.entry.steps.suffix}")
    assert [fork.add(), fork.add()] == [("mended", fork.name), ("present", fork.name)]
    assert facts(fork.view()) == expected and not fork.view().verify()
