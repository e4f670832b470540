"""Compares `cluster probe` and `plan --cluster` with real steps, on links of a known rate.

    python -m benchmarks.probe_check WORKLOAD_FOLDER [--machines 4] [--slots 1] [--mbit-s 400]

The machines are network namespaces of faultlab's sandbox. They divide this process's cores.
"""

import argparse
import os
import tempfile
from pathlib import Path

from benchmarks.recovery.timings import FolderJob
from faultlab.faults.slowness import shape
from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.jobs import compile_kernels
from faultlab.rig.lab import Lab
from qshard.wire.cluster_file import Timeouts
from tests.support.programs import require_programs


class PinnedCluster(Cluster):
    """Each machine has cores of its own."""

    def start(self, *names: str, file: Path | None = None) -> None:
        cores = sorted(os.sched_getaffinity(0))
        for name in names:
            os.sched_setaffinity(0, cores[self.names.index(name) :: len(self.names)])
            super().start(name, file=file)
        os.sched_setaffinity(0, cores)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("workload")
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--slots", type=int, default=1)
    parser.add_argument("--mbit-s", type=float, default=400)
    parser.add_argument("--probes", type=int, default=3)
    options = parser.parse_args()
    require_programs("ip", "nft")
    setup = Setup(nodes=options.machines, slots=options.slots, timeouts=Timeouts(), small_disk=None)
    with tempfile.TemporaryDirectory() as folder, Lab(Path(folder)) as lab:
        compile_kernels(lab)
        cluster = PinnedCluster(lab, setup)
        for name in cluster.names:
            shape(cluster, name, options.mbit_s)
        inputs = FolderJob("", options.workload).inputs(lab)
        where = "--cluster", cluster.file, "--ranks", options.machines * options.slots
        for _ in range(options.probes):
            print(*lab.ask("cluster", "probe", cluster.file))
            [found] = lab.ask("plan", *inputs[:2], *where)
            print({name: found[name] for name in found if "seconds" in name or "sent" in name})
        for step in lab.ask("train", *inputs, *where, "--run", "check", "--steps", 3):
            print({name: step[name] for name in step if "seconds" in name or "sent" in name})
        cluster.shut_down()


if __name__ == "__main__":
    main()
