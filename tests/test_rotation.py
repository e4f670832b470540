"""The share of the slow tests that CI runs."""

import subprocess
import sys

from qshard import __version__
from tests.support.rotation import TURNS, is_due, turn_of


def test_each_test_has_one_turn_and_the_turns_are_about_even():
    ids = [f"tests/test_a.py::test_b[{seed}]" for seed in range(2000)]
    turns = [[each for each in ids if is_due(each, turn)] for turn in range(TURNS)]
    assert sorted(each for turn in turns for each in turn) == sorted(ids)
    assert all(50 < len(turn) < 150 for turn in turns)


def test_a_trial_that_judges_by_speed_has_no_turn():
    trial = "tests/faults/test_trials.py::test_long_trials[full-slow/link/one]"
    assert not any(is_due(trial, turn) for turn in range(TURNS))


def test_versions_reach_every_turn():
    assert {turn_of(f"0.5.1.dev{number}") for number in range(200)} == set(range(TURNS))


def test_the_due_tests_are_selected_beside_the_quick_ones(tmp_path):
    (tmp_path / "pytest.ini").write_text("[pytest]\nmarkers = slow\n")
    (tmp_path / "test_a.py").write_text(
        "import pytest\n"
        "def test_quick(): pass\n"
        "@pytest.mark.slow\n"
        "@pytest.mark.parametrize('seed', range(200))\n"
        "def test_slow(seed): pass\n"
    )
    command = [sys.executable, "-m", "pytest", "-p", "tests.support.rotation", tmp_path]
    command += ["--collect-only", "--quiet", "-m", "not slow or due"]
    listed = subprocess.run(command, capture_output=True, text=True, check=True).stdout.split()
    slow = (f"test_a.py::test_slow[{seed}]" for seed in range(200))
    due = [each for each in slow if is_due(each, turn_of(__version__))]
    assert due
    assert [each for each in listed if "::" in each] == ["test_a.py::test_quick", *due]
