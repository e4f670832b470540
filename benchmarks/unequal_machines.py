"""A step after the loss of a machine, and on machines of unequal sizes.

    python -m benchmarks.unequal_machines lost 64 FOLDER...
    python -m benchmarks.unequal_machines cores 8 FOLDER...

A machine is a node on loopback that is pinned to cores of its own, as far as this host has enough.
`lost` times a plan on all machines and on one fewer. `cores` gives half of the machines a second
core, which would ideally make a step 1.5 times as quick. A folder holds one workload.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count, cycle, islice
from pathlib import Path
from statistics import median

from benchmarks.shard_time import problem_in
from qshard import read_params
from qshard.cluster.client import Client
from qshard.cluster.protocol.events import Committed, Notice
from qshard.cluster.protocol.options import Options
from qshard.optimizers.settings import OptimizerSettings
from qshard.wire.cluster_file import ClusterFile, Coordinator, SharedDirectory, write_cluster_file

_NUMBERS = count()


def cores_in_turn() -> Iterator[int]:
    """Yield one hardware thread of every core before any second one, and then start again."""

    def is_second_thread(core: int) -> bool:
        siblings = Path(f"/sys/devices/system/cpu/cpu{core}/topology/thread_siblings_list")
        return core != int(siblings.read_text().replace("-", ",").split(",")[0])

    return cycle(sorted(sorted(os.sched_getaffinity(0)), key=is_second_thread))


@contextmanager
def cluster_of(sizes: list[int], port: int) -> Iterator[Client]:
    """Run a node for each of these numbers of cores."""
    with tempfile.TemporaryDirectory() as folder:
        path, cores, nodes = Path(folder, "cluster.toml"), cores_in_turn(), []
        coordinator = Coordinator("127.0.0.1", *range(port, port + 4))
        ledger = SharedDirectory(f"{folder}/ledger", mount="/")
        described = ClusterFile(data_folder=folder, coordinators=(coordinator,), ledger=ledger)
        write_cluster_file(path, described)
        try:
            for index, size in enumerate(sizes):
                pinned = ["taskset", "-c", ",".join(map(str, islice(cores, size)))]
                node = [sys.executable, "-m", "qshard", "node", "--cluster", str(path)]
                own = f"--name n{index} --cores {size} --notice 0 --coordinator {-bool(index)}"
                nodes.append(
                    subprocess.Popen(pinned + node + own.split(), stderr=subprocess.DEVNULL)
                )
            waiting = ["cluster", "status", "--cluster", str(path), "--wait-for", str(len(sizes))]
            subprocess.run([*node[:3], *waiting], check=True, stdout=subprocess.DEVNULL)
            with Client(path) as client:
                yield client
        finally:
            for process in nodes:
                process.terminate()
            for process in nodes:
                process.wait()


def timed(client: Client, folder: Path, steps: int, options: Options) -> tuple[float, float]:
    """Return the median seconds of the steps after the first, and the last energy."""
    inputs = problem_in(folder), read_params(folder / "params.txt"), OptimizerSettings("adam")
    events = list(client.train(f"run{next(_NUMBERS)}", *inputs, steps, "never", options))
    for event in events:
        if isinstance(event, Notice) and "Machines hold" in event.message:
            print(" ", event.message.partition(". ")[2])
    _, *later = (event for event in events if isinstance(event, Committed))
    assert {step.active_ranks for step in later} == {options.min_ranks}
    return median(step.seconds for step in later), later[-1].energy


def lost(machines: int, folders: list[Path], steps: int, port: int) -> None:
    with cluster_of([1] * machines, port) as client:
        on_all = Options(ranks=machines, min_ranks=machines)
        before = [timed(client, folder, steps, on_all) for folder in folders]
        client.drain(f"n{machines - 1}")
        for folder, (all_s, energy) in zip(folders, before, strict=True):
            on_fewer = Options(ranks=machines, min_ranks=machines - 1)
            fewer_s, same = timed(client, folder, steps, on_fewer)
            assert same == energy
            print(f"{folder.name} {machines}: {all_s:.2f} s, {fewer_s / all_s:.2f} with one lost")


def cores(machines: int, folders: list[Path], steps: int, port: int) -> None:
    numbered, every = (Options(ranks=ranks, min_ranks=machines) for ranks in (machines, "all"))
    with cluster_of([1] * machines, port) as client:
        before = [timed(client, folder, steps, numbered) for folder in folders]
    with cluster_of([1, 2] * (machines // 2), port) as client:
        for folder, (equal_s, energy) in zip(folders, before, strict=True):
            same_plan_s, same = timed(client, folder, steps, numbered)
            own_plan_s, close = timed(client, folder, steps, every)
            assert same == energy and abs(close - energy) < 1e-8
            gains = f"{equal_s / same_plan_s:.2f}, or {equal_s / own_plan_s:.2f} with --ranks all"
            print(f"{folder.name} {machines}: {equal_s:.2f} s, gain {gains}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("case", choices=["lost", "cores"])
    parser.add_argument("machines", type=int)
    parser.add_argument("folders", type=Path, nargs="+")
    parser.add_argument("--steps", type=int, default=4)
    parser.add_argument("--port", type=int, default=27400)
    options = parser.parse_args()
    measure = lost if options.case == "lost" else cores
    measure(options.machines, options.folders, options.steps, options.port)


if __name__ == "__main__":
    main()
