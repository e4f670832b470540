"""A pytest plugin that fills the kernel cache while the tests are collected.

Otherwise every worker that needs a kernel at the same moment would compile it, and a test that
waited for one would be told so.
"""

import os
import subprocess
import sys

import pytest

from faultlab.rig.jobs import COMPILED_VARIABLE
from faultlab.rig.processors import older_cpu

_LOAD_ENTRIES = "from qshard.cluster.node.fork_server import load_entries; load_entries()"
_PLAN_WORKLOADS = """
import qshard
from faultlab.rig.workloads import workload
for problem in (workload(name, {storage!r}) for name in ("ladder", "conserving")):
    qshard.plan(problem.circuit, problem.hamiltonian, ranks=4, storage={storage!r})
"""

_compilers = []


def pytest_sessionstart(session):
    config = session.config
    if hasattr(config, "workerinput") or config.getoption("collectonly"):
        return
    _start(_LOAD_ENTRIES)
    is_sample = config.getoption("quick") or config.getoption("keyword")
    if config.args_source == pytest.Config.ArgsSource.TESTPATHS and not is_sample:
        _start(_LOAD_ENTRIES, **older_cpu())
        for storage in "full", "sector":
            _start(_PLAN_WORKLOADS.format(storage=storage))
        os.environ[COMPILED_VARIABLE] = "1"


@pytest.hookimpl(tryfirst=True)
def pytest_runtestloop():
    """Wait for the compilers. No worker is given a test before this returns."""
    if any([compiler.wait() for compiler in _compilers]):  # noqa: C419
        pytest.exit("the kernels could not be compiled", pytest.ExitCode.INTERNAL_ERROR)


def _start(program, **variables):
    _compilers.append(subprocess.Popen([sys.executable, "-c", program], env=os.environ | variables))
