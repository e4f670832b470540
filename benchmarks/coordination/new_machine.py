"""How soon a new node is of use: `python -m benchmarks.coordination.new_machine [--compile]`.

It is timed from its start until a step in which it took part is committed. The goal with an empty
cache is 20 s. With `--compile` it gets no kernels from the other node.
"""

import os
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

from faultlab.rig.workloads import workload
from qshard.cluster.protocol.options import Options
from qshard.model.problem import Problem
from qshard.wire.cluster_file import Timeouts
from tests.support.clusters import ADAM, ENDLESS, StandingCluster, until_step


def measure(folder, name, storage, cache):
    given, shares = workload(name, storage), "--compile" not in sys.argv
    start = Problem(given.circuit, given.hamiltonian), given.params(0), ADAM, ENDLESS, "never"
    with closing(StandingCluster(folder, timeouts=Timeouts(), share_kernels=shares)) as cluster:
        cluster.start(0, slots=2)
        options = Options(ranks=4, threads=1, storage=storage, transport="tcp")
        events = cluster.client.train("a", *start, options)
        until_step(events, active_ranks=2)
        began = time.monotonic()
        with patch.dict(os.environ, {"NUMBA_CACHE_DIR": str(folder)} if cache == "empty" else {}):
            cluster.start(1, slots=2)
        until_step(events, active_ranks=4)
        seconds, files = time.monotonic() - began, list(folder.rglob("*.code"))
        megabytes = sum(file.stat().st_size for file in files) / 1e6
        print(f"{name}, {cache} cache: {seconds:.1f} s, {len(files)} files of {megabytes:.0f} MB")


if __name__ == "__main__":
    for problem in ("ladder", "full"), ("conserving", "sector"):
        for state in "full", "empty":
            with tempfile.TemporaryDirectory() as scratch:
                measure(Path(scratch), *problem, state)
