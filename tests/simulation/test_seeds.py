"""The real coordinators, agents and clients keep their promises under random faults."""

import os
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from tests.simulation.scenario import (
    FIRST_CHECKPOINT_SEED,
    FIRST_MIXED_SEED,
    FIRST_SPOT_SEED,
    FIRST_STEERED_SEED,
    simulate,
)

SEEDS_PER_TEST = 25
CHECKOUT = Path(__file__).parents[2]


def pytest_generate_tests(metafunc):
    if "seeds" in metafunc.fixturenames:
        seeds = range(*metafunc.config.getoption("simulation_seeds"))
        parts = [seeds[at : at + SEEDS_PER_TEST] for at in range(0, len(seeds), SEEDS_PER_TEST)]
        metafunc.parametrize("seeds", parts, ids=lambda part: f"{part[0]}-{part[-1]}")


def test_no_promise_is_broken(seeds):
    problems = {seed: found for seed in seeds if (found := simulate(seed).problems)}
    assert not problems, "For a seed's log, run: python -m tests.simulation SEED"


@pytest.mark.parametrize(
    "first", range(FIRST_STEERED_SEED, FIRST_STEERED_SEED + 50, SEEDS_PER_TEST)
)
def test_concurrent_changes_all_take_effect(first):
    outcomes = {seed: simulate(seed) for seed in range(first, first + SEEDS_PER_TEST)}
    assert not {seed: each.problems for seed, each in outcomes.items() if each.problems}
    assert {"change", "clear"} <= sum((each.counts for each in outcomes.values()), Counter()).keys()


def test_machines_that_are_withdrawn_break_no_promise():
    seeds = range(FIRST_SPOT_SEED, FIRST_SPOT_SEED + 2 * SEEDS_PER_TEST)
    outcomes = {seed: simulate(seed) for seed in seeds}
    assert not {seed: found.problems for seed, found in outcomes.items() if found.problems}
    counts = sum((found.counts for found in outcomes.values()), Counter())
    assert counts["handover"] >= 20 and counts["expired notice"]


def test_checkpoints_and_ready_spares_break_no_promise():
    seeds = range(FIRST_CHECKPOINT_SEED, FIRST_CHECKPOINT_SEED + SEEDS_PER_TEST)
    outcomes = {seed: simulate(seed) for seed in seeds}
    counts = sum((found.counts for found in outcomes.values()), Counter())
    assert not {seed: found.problems for seed, found in outcomes.items() if found.problems}
    assert counts["restored position"] >= 10 and counts["ready spare"]
    assert counts["checked position"] >= 10


@pytest.mark.parametrize(
    ("first", "forced", "event"),
    [
        (0, "crashing machine", "quarantine"),
        (0, "lost save", "lost save"),
        (FIRST_SPOT_SEED, "PauseAt", "fault at PauseAt"),
        (FIRST_SPOT_SEED, "short notice", "expired notice"),
        (FIRST_CHECKPOINT_SEED, "damaged position", "suspect position"),
        (FIRST_CHECKPOINT_SEED, "lost position", "lost position"),
    ],
)
def test_rare_events_break_no_promise(first, forced, event):
    """Few seeds meet these by chance, and any new message changes which."""
    outcomes = {seed: simulate(seed, forced) for seed in range(first, first + SEEDS_PER_TEST)}
    assert not {seed: found.problems for seed, found in outcomes.items() if found.problems}
    assert sum(found.counts[event] for found in outcomes.values()) >= 2


def test_changes_that_meet_handovers_and_checkpoints_break_no_promise():
    seeds = range(FIRST_MIXED_SEED, FIRST_MIXED_SEED + SEEDS_PER_TEST)
    outcomes = {seed: simulate(seed) for seed in seeds}
    assert not {seed: found.problems for seed, found in outcomes.items() if found.problems}
    counts = sum((found.counts for found in outcomes.values()), Counter())
    assert {"change", "clear", "handover", "restored position"} <= counts.keys()


def test_the_seeds_reach_what_they_are_meant_to():
    wanted = {
        *("adoption", "loan", "displacement", "refusal", "growth", "deletion"),
        *("kill leader", "pause leader", "writer frozen", "cut power", "cut off machine"),
        *("lost reply", "write unanswered", "write late", "write repeated", "evaluation"),
    }
    counts = Counter()
    for seed in range(200):
        counts += simulate(seed).counts
        if wanted <= counts.keys():
            break
    assert wanted <= counts.keys()


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_seed_repeats_exactly_in_another_process(seed):
    def without_random_names(text):
        return re.sub(r"[0-9a-f]{8,}|/\S*simulation-\w+", "", text).splitlines()

    command = [sys.executable, "-m", "tests.simulation", str(seed)]
    environment = os.environ | {"PYTHONHASHSEED": str(seed)}
    printed = subprocess.check_output(command, cwd=CHECKOUT, env=environment, text=True)
    lines = without_random_names("\n".join(simulate(seed).lines))
    assert len(lines) > 50 and without_random_names(printed) == lines


@pytest.mark.parametrize(
    "seed", [9126, 18479, 19353, 100117, 100936, 200033, 306602, 412698, 1004056]
)
def test_seeds_that_once_broke_a_promise(seed):
    assert not simulate(seed).problems
