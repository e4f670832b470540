"""Ranks get all of a program's cores, though OpenMP has bound the thread that starts them."""

import os
import subprocess
import sys

import pytest

PROGRAM = """
import os, pyscf.lib, psutil, qshard
from qshard.cluster.node.resources import usable_cores
bound = os.sched_getaffinity(0)
with qshard.Connection() as cluster:
    cluster.client.cluster_status()
    masks = {len(child.cpu_affinity()) for child in psutil.Process().children(recursive=True)}
print(len(bound), usable_cores(), *masks, os.sched_getaffinity(0) == bound)
"""


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_children_keep_the_cores_that_the_program_began_with():
    pytest.importorskip("pyscf")
    two = sorted(os.sched_getaffinity(0))[:2]
    done = subprocess.run(
        [sys.executable, "-c", f"import os; os.sched_setaffinity(0, {two})" + PROGRAM],
        env=os.environ | {"OMP_PROC_BIND": "close", "OMP_PLACES": "threads"},
        capture_output=True,
        text=True,
    )
    assert done.stdout.split() == ["1", "2", "2", "True"], done.stderr
