"""The test command's own options."""

import os
import sys
from pathlib import Path

import pytest

# Workers run side by side, so the threads of PySCF and BLAS would only wait for each other.
os.environ.setdefault("OMP_NUM_THREADS", "1")
# PySCF counts all that a worker has kept from earlier tests against this, and changes its ways.
os.environ.setdefault("PYSCF_MAX_MEMORY", "16000")

pytest_plugins = (
    "tests.support.early_failures",
    "tests.support.kernel_cache",
    "tests.support.rotation",
    "tests.support.scheduling",
)

QUICK = (
    "api",
    "chemistry",
    "cli/test_computing.py",
    "compat/test_specification.py",
    "compat/test_stored_names.py",
    "compat/test_stored_runs.py",
    "docs",
    "formats",
    "kernels",
    "model",
    "numerics",
    "optimizers",
    "oracle/test_answers.py",
    "storage/test_run.py",
    "wire",
)
"""A sample of every layer, with no faults and no etcd."""


@pytest.fixture(autouse=True)
def fresh_planner():
    """Some tests change a planner's limits, which remembered plans would not follow."""
    if recent := sys.modules.get("qshard.compiler.recent"):
        recent.recent_results.cache_clear()


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="run only the quick tier")
    parser.addoption(
        "--oracle-seeds",
        nargs=2,
        type=int,
        metavar=("FIRST", "STOP"),
        help="other problems for tests/oracle",
    )
    parser.addoption(
        "--history-seeds",
        nargs=2,
        type=int,
        default=(0, 4),
        metavar=("FIRST", "STOP"),
        help="other faults for tests/storage/histories",
    )
    parser.addoption(
        "--simulation-seeds",
        nargs=2,
        type=int,
        default=(0, 250),
        metavar=("FIRST", "STOP"),
        help="other faults for tests/simulation",
    )


def pytest_configure(config):
    config.addinivalue_line("markers", "impatient(*timeouts): shorten the timeouts under test")
    config.addinivalue_line("markers", "uneven: the leader heeds the measured speeds of machines")


def pytest_ignore_collect(collection_path, config):
    if config.getoption("quick") and collection_path.name.startswith("test_"):
        chosen = [Path(__file__).parent / name for name in QUICK]
        assert all(path.exists() for path in chosen), "QUICK names a path that is gone"
        return not any(map(collection_path.is_relative_to, chosen)) or None
    return None
