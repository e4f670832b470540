"""A pytest plugin that spreads the tests over workers, the longest first."""

import gc
import math
import os
from itertools import chain, islice, zip_longest

import psutil
import pytest

LONGEST_FIRST = (
    ("faults/test_trials.py", ("soak/", "sharing/", "/machines/", "/overseers/")),
    ("faults/test_orders.py", ("",)),
    ("faults/test_trials.py", ("etcd", "/directory/", "no-chunk-checksum", "memory-overbooked")),
    ("adapters", ("casscf_on_twelve_qubits", "pennylanes_own_suite")),
    ("storage", ("no_order_of_decisions", "random_history")),
    ("faults/test_trials.py", ("",)),
    ("examples/test_examples.py", ("snippets", "tutorial", "test_example[")),
    ("simulation/test_seeds.py", ("",)),
    ("cluster/test_slow_machines.py", ("",)),
    ("cluster/test_peak_memory.py", ("",)),
    ("cluster/test_power_cuts.py", ("",)),
    ("compat/test_stored_clusters.py", ("",)),
)
"""Files, and words in the names of their long tests. `--durations` shows what belongs here."""

_WORKERS_PER_CORE = 1.25
"""Most tests of clusters wait for much of their time."""
_BYTES_PER_WORKER = 2 << 30
"""With the cluster of a fault trial."""
_SHARE_FOR_LONG_TESTS = 0.45
"""Of the workers. A trial keeps two cores busy, so it runs best beside tests that mostly wait."""
_NEW_OBJECTS_PER_COLLECTION = 20_000


def pytest_xdist_auto_num_workers():
    by_cores = int(_WORKERS_PER_CORE * len(os.sched_getaffinity(0)) + 0.5)
    return max(1, min(by_cores, psutil.virtual_memory().total // _BYTES_PER_WORKER))


def pytest_configure(config):
    """Give each worker a session of its own.

    Linux shares the processors evenly between sessions, and each process of a cluster has one.
    In a common session, all workers together would get no more time than one such process.
    """
    if hasattr(config, "workerinput"):
        os.setsid()


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """Hide the imported libraries from the garbage collector, which would walk them all the time.

    A test that searches `gc.get_objects` must first call `gc.unfreeze`.
    """
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.set_threshold(_NEW_OBJECTS_PER_COLLECTION)
        gc.enable()


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if hasattr(config, "workerinput"):
        items[:] = dealt(items, config.workerinput["workercount"])


def dealt(items, workers):
    """Order the tests so that most workers begin with a share of the long ones.

    xdist gives each worker an equal slice, and idle workers steal from the ends of the slices.
    Short tests keep their order, so that neighbours share their fixtures.
    """
    by_length = sorted(items, key=_length_class)
    long_tests = [item for item in by_length if _length_class(item) < len(LONGEST_FIRST)]
    sizes = [(len(items) + worker) // workers for worker in range(workers)]
    takers = math.ceil(_SHARE_FOR_LONG_TESTS * workers)
    shares = [long_tests[worker::takers][: sizes[worker]] for worker in range(takers)]
    taken = set(chain.from_iterable(shares))
    others = (item for item in items if item not in taken)
    ordered = []
    for size, share in zip_longest(sizes, shares, fillvalue=()):
        ordered += [*share, *islice(others, size - len(share))]
    return ordered


def _length_class(item):
    """Return the number of the test's row in `LONGEST_FIRST`, or one more if it has none."""
    for number, (file, words) in enumerate(LONGEST_FIRST):
        if item.nodeid.startswith(f"tests/{file}") and any(word in item.name for word in words):
            return number
    return len(LONGEST_FIRST)
