"""Files of a run that are lost, altered, or on a bad sector."""

import asyncio
import shutil
from pathlib import Path

import pytest

from qshard.cluster.coordinator.run_list import RunList
from qshard.cluster.protocol import records
from qshard.cluster.protocol.calls import RunRef
from qshard.storage.directory import DirectoryLedger, RunFolder
from qshard.storage.envelope import put_blob
from qshard.storage.ledger import DamagedError
from qshard.storage.names import RunName, is_taken
from qshard.storage.run import Run
from qshard.storage.view import NoSuchRunError, RunView
from tests.compat import runs as stored
from tests.support.runs import begun_run, commit_step, create_run, delete_run, fill_disk


@pytest.fixture
def ledger(tmp_path):
    return DirectoryLedger(tmp_path / "ledger")


@pytest.fixture
def log(ledger):
    return ledger.run_log("run")


def run_of(log, steps, **options):
    run = begun_run(log, **options)
    for _ in range(steps):
        commit_step(run)
    return run


def copies(log, item):
    return [Path(log.locate(item) + suffix) for suffix in ("", ".copy")]


def put_on_a_bad_sector(*paths):
    """Reading a process's memory at address 0 gives EIO."""
    for path in paths:
        path.unlink()
        path.symlink_to("/proc/self/mem")


def alter(path):
    path.write_bytes(path.read_bytes()[:-1] + b"?")


def repaired(log):
    (run := Run(log)).begin_epoch()
    run.restore_copies()
    return RunView(log)


@pytest.mark.parametrize("had_the_name_before", [False, True])
def test_a_run_whose_name_has_lost_its_log_is_found_and_named_again(
    ledger, log, had_the_name_before
):
    if had_the_name_before:
        run_of(log, 2, problem=b"earlier")
        delete_run(log)
    run = run_of(log, 30)
    shutil.rmtree(place := Path(log.locate(0)).parent)
    log = ledger.run_log("run")
    assert [*ledger.run_logs()] == ["run"] and is_taken(log)
    assert RunName(log).identity() == run.identity
    (fault,) = RunView(log).verify()
    assert str(place) in fault
    assert commit_step(begun_run(log)).step == 31
    assert repaired(log).verify() == [] and log.nested_identities() == [run.identity]


def test_a_name_whose_log_was_turned_back_finds_its_run(tmp_path):
    RunName(RunFolder(folder := tmp_path / "run")).reserve()
    shutil.copytree(folder / "log", tmp_path / "old")
    run_of(RunFolder(folder), 3)
    shutil.rmtree(folder / "log")
    (tmp_path / "old").rename(folder / "log")
    assert RunView(RunFolder(folder)).step == 3
    assert repaired(RunFolder(folder)).verify() == []


def test_a_repeated_creation_spares_a_run_whose_name_has_lost_its_log(ledger, log):
    run = run_of(log, 3)
    shutil.rmtree(Path(log.locate(0)).parent)
    assert Run.create(ledger.run_log("run"), run.spec, b"problem", b"plan").step == 3


def test_a_run_whose_name_has_lost_its_log_can_be_deleted(ledger, log):
    run_of(log, 3)
    shutil.rmtree(Path(log.locate(0)).parent)
    delete_run(log := ledger.run_log("run"))
    assert not is_taken(log) and log.nested_identities() == []


def test_two_runs_under_a_lost_name_are_refused(ledger, log):
    other = run_of(ledger.run_log("other"), 1, problem=b"other")
    run_of(log, 1)
    own = Path(other.log.locate(0)).parents[1]
    shutil.copytree(own, Path(log.locate(0)).parents[1] / own.name)
    shutil.rmtree(Path(log.locate(0)).parent)
    with pytest.raises(DamagedError, match=own.name):
        create_run(ledger.run_log("run"))


def test_an_interrupted_creation_is_no_run(ledger, log):
    create_run(log)
    shutil.rmtree(Path(log.locate(0)).parent)
    with pytest.raises(NoSuchRunError):
        RunView(ledger.run_log("run"))


def test_an_old_run_that_has_lost_its_log_does_not_start_again(tmp_path):
    folder = shutil.copytree(stored.stored_runs()["sector-adam"], tmp_path / "run")
    shutil.rmtree(folder / "log")
    with pytest.raises(DamagedError, match="log is missing"):
        create_run(RunFolder(folder))


@pytest.mark.parametrize("damage", [alter, put_on_a_bad_sector])
@pytest.mark.parametrize("which", [0, 1])
@pytest.mark.parametrize("name", ["problem", "plan"])
def test_one_bad_copy_of_the_problem_or_plan_loses_nothing(log, name, which, damage):
    run = run_of(log, 2)
    damage(path := copies(run.log, getattr(run.spec, name))[which])
    assert RunView(log).blob(getattr(run.spec, name)) == name.encode()
    verdict = records.verdict_of(log, RunRef("run"), list)
    (fault,) = verdict.problems
    assert fault.startswith(f"{path} is damaged") and "replan" not in fault
    assert not records.has_lost_plan(verdict, run.spec)
    assert repaired(log).verify() == []


def test_a_single_plan_of_an_earlier_release_is_sound_and_gets_its_copy(log, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("qshard.storage.envelope._HEADER", b"qshard\0\3")
        run = run_of(log, 2)
    first, second = copies(run.log, run.spec.plan)
    second.unlink()
    assert RunView(log).verify() == []
    repaired(log)
    assert second.read_bytes() == first.read_bytes()
    run.log.discard(run.spec.plan)
    assert not first.exists() and not second.exists()


@pytest.mark.parametrize("age", [0, 1, 2])
def test_a_repair_replaces_each_kept_entry(log, age):
    run = run_of(log, 5)
    alter(copies(run.log, max(run.log.entries()) - age)[0])
    view = repaired(log)
    assert view.verify() == [] and view.step == 5


def test_an_older_entry_on_a_bad_sector_is_passed_over(log):
    run = run_of(log, 5)
    put_on_a_bad_sector(*copies(run.log, number := min(run.log.entries())))
    (fault,) = RunView(log).verify()
    assert run.log.locate(number) in fault
    assert commit_step(begun_run(log)).step == 6


def test_a_page_on_a_bad_sector_is_a_gap(log):
    run = run_of(log, 70)
    put_on_a_bad_sector(*copies(run.log, "steps-00000000"))
    view = repaired(log)
    assert [row.step for row in view.history()] == [*range(65, 71)]
    assert [(gap.first, gap.last) for gap in view.gaps] == [(1, 64)]


def test_a_problem_on_a_bad_sector_is_stored_again(log):
    run = run_of(log, 1)
    put_on_a_bad_sector(*copies(run.log, run.spec.problem))
    put_blob(run.log, b"problem")
    assert RunView(log).verify() == []


def test_the_newest_entry_on_a_bad_sector_is_named_and_its_step_is_not_dropped(log):
    run = run_of(log, 5)
    put_on_a_bad_sector(*(files := copies(run.log, max(run.log.entries()))))
    with pytest.raises(DamagedError, match=f"{files[0]}.*put an empty file in its place"):
        RunView(log)
    for path in files:
        path.unlink()
    files[0].touch()
    assert commit_step(begun_run(log)).step == 5


def test_a_run_whose_newest_entry_is_on_a_bad_sector_can_be_deleted(log):
    run = run_of(log, 5)
    put_on_a_bad_sector(*copies(run.log, max(run.log.entries())))
    delete_run(log)
    assert not is_taken(log) and log.nested_identities() == []


def test_a_plan_that_is_discarded_while_it_is_verified_is_no_damage(log, monkeypatch):
    run, verify = run_of(log, 1), RunView.verify

    def after_the_run_has_grown(view):
        run.replan(b"longer", 1)
        run.log.discard(view.spec.plan)
        return verify(view)

    monkeypatch.setattr(RunView, "verify", after_the_run_has_grown)
    assert records.verdict_of(log, RunRef("run"), list).problems == ()


def test_a_run_that_has_lost_both_of_its_logs_does_not_start_again(ledger, log):
    run = run_of(log, 3)
    for each in log, run.log:
        shutil.rmtree(Path(each.locate(0)).parent)
    with pytest.raises(DamagedError, match="log is missing"):
        create_run(ledger.run_log("run"))


def test_a_creation_that_ended_before_its_first_entry_is_no_damage(ledger, log, at_point):
    at_point("run.creating", fill_disk)
    with pytest.raises(OSError):
        create_run(log)
    assert commit_step(begun_run(ledger.run_log("run"))).step == 1


def test_a_user_s_runs_inside_a_folder_are_not_its_lost_run(tmp_path):
    for name in "run-1", "run-2":
        run_of(RunFolder(tmp_path / name), 1)
    with pytest.raises(NoSuchRunError):
        RunView(RunFolder(tmp_path))


def test_a_run_that_can_be_read_again_is_listed_as_it_is(ledger, log):
    async def steps():
        runs._list_again_at = 0.0
        await runs.current()
        await runs._listing
        return [each.step for each in await runs.current()]

    async def before_and_after():
        before = await steps()
        for path in files:
            path.unlink()
            path.write_bytes(data)
        return before, await steps()

    run, runs = run_of(log, 5), RunList(ledger)
    data = (files := copies(run.log, max(run.log.entries())))[0].read_bytes()
    put_on_a_bad_sector(*files)
    assert asyncio.run(before_and_after()) == ([0], [5])
