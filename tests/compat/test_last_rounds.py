"""An ADAPT-VQE run of an earlier planner needs no new plan unless it may still grow."""

import shutil

import pytest

from qshard.arithmetic.planner_version import PLANNER_VERSION
from tests.compat import runs
from tests.support.commands import qshard

SOLVE = "solve lih --ansatz adapt --max-angles 5 --no-exact --ranks 1 --threads 1 --run"


def outcome(run):
    return runs.outcome(run, read=runs.read_in_process)


@pytest.fixture
def credit_to_the_last_planner(monkeypatch):
    monkeypatch.setattr(runs, "PLANNER_VERSION", PLANNER_VERSION - 1)
    return runs.credit_to_this_planner


def test_a_run_in_its_last_round_goes_on_with_its_bits(tmp_path, credit_to_the_last_planner):
    qshard(*SOLVE.split(), twin := tmp_path / "twin", "--steps", 5)
    run = shutil.copytree(twin, tmp_path / "run")
    credit_to_the_last_planner(run)
    assert runs.newest_entry(run)["growth"]["is_last"] and not outcome(run)["converged"]
    for folder in twin, run:
        qshard("resume", folder, "--steps", 50)
    assert outcome(run) == outcome(twin) and outcome(run)["converged"]

    qshard(*SOLVE.split(), run)
    assert outcome(run) == outcome(twin)
    assert runs.stored_object(run, "plan")["planner_version"] == PLANNER_VERSION - 1


def test_a_growing_run_that_has_all_its_steps_is_repaired_with_its_plan(tmp_path):
    name = "adapt-settling"
    run = shutil.copytree(runs.stored_runs()[name], tmp_path / name)
    assert runs.needs_new_planner(name)
    next(run.glob("shards/*/*.shard")).unlink()
    runs.train(name, "--run", run, "--steps", runs.TRAININGS[name].stored_steps)
    qshard("verify", run)
    runs.assert_as_expected(name, "stored", run, read=runs.read_in_process)
