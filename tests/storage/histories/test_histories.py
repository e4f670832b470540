"""No step or order that a present disk holds is lost, whatever happens to real etcd members.

`--history-seeds FIRST STOP` plays other histories.
"""

import itertools
import json
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from qshard.errors import QshardError
from qshard.storage.backends import open_ledger
from qshard.storage.directory import DirectoryLedger
from tests.compat.clusters import call_in_namespaces
from tests.storage.histories import chance, rough
from tests.storage.histories.history import ONE, THREE, History
from tests.storage.histories.judge import Leader, facts_in, withheld
from tests.storage.histories.machines import cluster_file


def pytest_generate_tests(metafunc):
    if "seed" in metafunc.fixturenames:
        metafunc.parametrize("seed", range(*metafunc.config.getoption("history_seeds")))


def test_a_random_history_loses_nothing(seed, tmp_path, record_property):
    call_in_namespaces(chance.play, seed, tmp_path)
    counts = json.loads((tmp_path / "counts.json").read_text())
    record_property("counts", counts)
    assert counts.get("steps"), "every request failed, so there was nothing to lose"


def test_a_random_history_with_delays_and_damage_loses_nothing(seed, tmp_path, record_property):
    call_in_namespaces(rough.play_roughly, seed, tmp_path)
    counts = json.loads((tmp_path / "counts.json").read_text())
    record_property("counts", counts)
    assert counts.get("steps") and counts.get("flips")


def fork_by_a_lone_snapshot(folder, weakening):
    """A snapshot from before the growth replans at step 2, and overtakes the other members."""
    history = History(Path(folder), ONE, weakening=weakening)
    history.settle()
    with history.leading(ONE) as leader:
        leader.submit("a")
        leader.train("a", 2)
    snapshot = history.snapshot(0)
    history.change_members(THREE)
    history.settle()
    with history.leading(THREE) as leader:
        leader.train("a", 3)
    history.change_members(ONE)
    history.machines[0].roll_back(snapshot, looks_original=True)
    history.settle()
    with history.leading(ONE) as leader:
        leader.order("a", "replan")
        leader.train("a", 5)
    history.change_members(THREE)
    assert history.settle() == ["a", "a.fork1"]


def test_both_sides_of_a_fork_are_kept(tmp_path):
    call_in_namespaces(fork_by_a_lone_snapshot, tmp_path, "")


def test_the_judge_finds_the_steps_that_a_weakened_import_loses(tmp_path, capfd):
    with pytest.raises(subprocess.CalledProcessError):
        call_in_namespaces(fork_by_a_lone_snapshot, tmp_path, "ignore_replans")
    assert "LOST: <a#1 with 5 steps" in capfd.readouterr().err


def delete_a_run_that_has_gone_further_elsewhere(folder):
    history = History(Path(folder), ONE)
    history.settle()
    with history.leading(ONE) as leader:
        leader.submit("a")
    snapshot = history.snapshot(0)
    history.change_members(THREE)
    history.settle()
    with history.leading(THREE) as leader:
        leader.train("a", 3)
    history.change_members(ONE)
    history.machines[0].roll_back(snapshot, looks_original=True)
    history.settle()
    with history.leading(ONE) as leader:
        leader.delete("a")
    (history.machines[1].folder / "data").rename(history.machines[0].folder / "sealed.late")
    assert history.settle() == []
    history.machines[0].held |= history.machines[1].held
    assert history.settle() == ["a"]


def test_later_steps_of_a_deleted_run_are_kept_and_return_only_on_command(tmp_path, capfd):
    call_in_namespaces(delete_a_run_that_has_gone_further_elsewhere, tmp_path)
    assert "a was at step 3: the ledger has deleted such a run" in capfd.readouterr().out


def test_the_judge_excuses_a_run_only_in_a_ledger_that_has_deleted_that_very_run(tmp_path):
    def leader_of(ledger):
        return Leader(ledger, numbers, set(), deleted)

    numbers, deleted = itertools.count(1), {}
    leader_of(further := DirectoryLedger(tmp_path / "further")).submit("a")
    deleting = DirectoryLedger(shutil.copytree(tmp_path / "further", tmp_path / "deleting"))
    leader_of(deleting).delete("a")
    leader_of(further).train("a", 3)
    leader_of(namesake := DirectoryLedger(tmp_path / "namesake")).submit("a")
    leader_of(namesake).delete("a")
    assert withheld(facts_in(further), deleting, deleted)
    assert not withheld(facts_in(further), namesake, deleted)


def write_late_into_another_history(folder):
    """A leader is paused, and finds that another history has reached its entry's number."""
    history = History(Path(folder), ONE)
    history.settle()
    paused = Leader(open_ledger(cluster_file(ONE, ledger_s=15)), history.numbers, set(), {})
    paused.submit("a")
    snapshot = history.snapshot(0)
    run = paused.train("a", 2)
    history.machines[0].roll_back(snapshot, looks_original=True)
    history.settle()
    with history.leading(ONE) as leader:
        leader.order("a", "replan")
        leader.order("a", "length")
    with suppress(QshardError):
        paused.commit_steps(run, 1)
    history.settle()


def test_a_leader_of_an_earlier_generation_overwrites_nothing(tmp_path):
    call_in_namespaces(write_late_into_another_history, tmp_path)
