"""The order in which the workers get the tests."""

from collections import namedtuple

import pytest

from tests.support.scheduling import LONGEST_FIRST, dealt

Item = namedtuple("Item", "nodeid name")


def items_of(file, names):
    return [Item(f"tests/{file}::{name}", str(name)) for name in names]


@pytest.mark.parametrize("workers", [1, 3, 40])
@pytest.mark.parametrize(("long", "short"), [(0, 0), (0, 7), (7, 0), (143, 1), (143, 900)])
def test_each_test_is_dealt_once(workers, long, short):
    items = items_of("wire/test_a.py", range(short)) + items_of(
        "faults/test_trials.py", range(long)
    )
    assert sorted(dealt(items, workers)) == sorted(items)


def test_most_workers_begin_with_their_longest_test():
    trials = items_of("faults/test_trials.py", ["guard/a", "soak/a", "guard/b", "soak/b"])
    names = [item.name for item in dealt(items_of("wire/test_a.py", "vwxyz") + trials, 3)]
    assert names == ["soak/a", "guard/a", "v", "soak/b", "guard/b", "w", "x", "y", "z"]


def test_the_files_of_the_long_tests_exist(pytestconfig):
    assert all((pytestconfig.rootpath / "tests" / file).exists() for file, _ in LONGEST_FIRST)
