"""A pytest plugin that marks a twentieth of the slow tests as `due`, for CI to run.

The version decides whose turn it is. So the turn moves with each version, and no other change
draws a test that its author has not seen pass.
"""

import zlib

import pytest

from qshard import __version__

TURNS = 20

NEED_AN_IDLE_MACHINE = (
    # These judge by speed or by the default timeouts.
    *("-recovery/", "-crowd/", "-slow/", "-long-steps/", "-outlive/"),
    *("short_steps", "hands_over_in_time", "test_default_timeouts.py", "test_slurm.py"),
    *("raise_no_false_alarm", "test_starved_cluster.py"),
    # These would outlast the other tests, or take much of the memory.
    *("-endure/", "test_long_soak", "test_endurance.py", "test_flat_leader.py"),
    *("test_compiling.py", "test_1000_ranks", "above_4_gib", "test_no_number_rests"),
    "simulation/test_mutants.py",
    "planned_memory[small_training-cold]",
)
"""Words in the ids of the slow tests that have no turn. They run before a release."""


def pytest_configure(config):
    config.addinivalue_line("markers", "due: a slow test whose turn it is")


def pytest_report_header(config):
    return f"slow tests that are due: turn {turn_of(__version__)} of {TURNS}"


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    turn = turn_of(__version__)
    for item in items:
        if item.get_closest_marker("slow") and is_due(item.nodeid, turn):
            item.add_marker("due")


def turn_of(version: str) -> int:
    return zlib.crc32(version.encode()) % TURNS


def is_due(test_id: str, turn: int) -> bool:
    has_a_turn = not any(words in test_id for words in NEED_AN_IDLE_MACHINE)
    return has_a_turn and zlib.crc32(test_id.encode()) % TURNS == turn
