"""What the leader sends to launch a run and commit its first step, in network namespaces.

python -m benchmarks.launch_bytes WORKLOAD 6 48 [--python OLD]

It counts the bytes that leave the leader's machine, less those of an idle cluster in that time.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

from benchmarks.limited_links import HEAD, Cluster, Network, files_of
from faultlab.rig.sandbox import Sandbox
from tests.support.programs import require_programs

_IDLE_S = 10


def launch_bytes(workload, machines, python):
    with tempfile.TemporaryDirectory() as folder, closing(Sandbox()) as sandbox:
        cluster = Cluster(Network(sandbox, machines, 1), python, Path(folder), 7340)

        def measured(action):
            """The bytes that the leader's machine sends meanwhile, and the seconds."""

            def counters():
                line = sandbox.shell("grep eth0 /proc/net/dev", machine=HEAD)
                return int(line.split()[9]), time.monotonic()

            before = counters()
            action()
            return [now - then for now, then in zip(counters(), before, strict=True)]

        def train():
            options = [
                "--run",
                "run",
                "--steps",
                "1",
                "--ranks",
                "all",
                "--threads",
                "1",
                "--save-state",
                "never",
            ]
            quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
            assert cluster.start("train", *files_of(workload), *options, **quiet).wait() == 0

        sent, seconds = measured(train)
        idle, idle_seconds = measured(lambda: time.sleep(_IDLE_S))
        return sent, round(sent - idle * seconds / idle_seconds)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=lambda text: Path(text).resolve())
    parser.add_argument("machines", type=int, nargs="+")
    parser.add_argument("--python", default=sys.executable, help="one with qshard installed")
    arguments = parser.parse_args()
    require_programs("ip", "nft")
    for machines in arguments.machines:
        sent, beyond_idle = launch_bytes(arguments.workload, machines, arguments.python)
        print(f"{machines} machines: {beyond_idle:,} bytes, and {sent:,} with heartbeats")


if __name__ == "__main__":
    main()
