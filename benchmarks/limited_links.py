"""Committed steps on machines that are network namespaces with limited links.

python -m benchmarks.limited_links WORKLOAD... --machines 31 --mbit 1000 --python OLD --python NEW

Each interpreter's qshard gets a standing cluster on the same machines, and they train alternately.
Beside each step stand its floors, as the kernel counts them: the time that the busiest link needs
for its bytes, and the processor time of the busiest machine.
A run's first and last steps are not timed.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import closing, suppress
from itertools import product
from pathlib import Path
from statistics import geometric_mean, median

import psutil

from benchmarks.recipe import Recipe
from benchmarks.slow_pairs import slow_pairs
from faultlab.rig.sandbox import Sandbox
from tests.support.programs import require_programs

HEAD = "head"
"""The coordinator's machine. Its link has no limit."""
_FIRST_PORT = 7340
_OWN_INSTALLATION = {"PYTHONPATH": ""}


class Network:
    def __init__(self, sandbox, machines, cores):
        """Machines get `cores` each, in turn, of those that this process may use."""
        self.sandbox, self.cores = sandbox, cores
        self.names = [f"m{number}" for number in range(machines)]
        for name in HEAD, *self.names:
            sandbox.add_machine(name)
        self._counters = sandbox.inside(Path("/")).parent / "net/dev"
        usable = sorted(os.sched_getaffinity(0))
        self.cores_of = {
            name: ",".join(str(usable[(number * cores + k) % len(usable)]) for k in range(cores))
            for number, name in enumerate(self.names)
        }

    def limit(self, mbit_s):
        """The switch queues 20 ms for each machine, and drops the rest. A machine's own queue
        holds 1,000 packets of up to 64 KiB, as it does by default in Linux."""
        shaper = f"tbf rate {mbit_s}mbit burst {max(128, mbit_s // 4)}kb"
        own, switch = (
            (f"{shaper} limit 64mb", f"{shaper} latency 20ms") if mbit_s else ["pfifo"] * 2
        )
        for name in self.names:
            self.sandbox.shell(f"tc qdisc replace dev eth0 root {own}", machine=name)
            self.sandbox.shell(f"tc qdisc replace dev {name} root {switch}")

    def bytes_so_far(self):
        """Return the bytes on each link, in each direction."""
        rows = (line.split() for line in self._counters.read_text().splitlines())
        links = {row[0].rstrip(":"): row for row in rows}
        return Counter({(name, k): int(links[name][k]) for name in self.names for k in (1, 9)})

    def processor_seconds(self, processes):
        """Return them for each set of cores, which several machines may share."""
        seconds = Counter()
        for process, machine in processes:
            with suppress(psutil.NoSuchProcess):
                seconds[self.cores_of.get(machine)] += sum(process.cpu_times()[:2]) / self.cores
        return seconds


class Cluster:
    """Its coordinator has no slots."""

    def __init__(self, network, python, folder, port):
        self.network, self.python, self.file = network, python, folder / f"{port}.toml"
        host = network.sandbox.addresses[HEAD]
        places = "--data-folder", folder / f"{port}", "--ledger-folder", folder / f"ledger-{port}"
        init = "cluster", "init", "--hosts", host, "--port", port, "--ledger", "directory", *places
        assert self.start(*init, stderr=subprocess.DEVNULL).wait() == 0
        with (folder / f"{port}.log").open("ab") as log:
            self.start("node", "--name", HEAD, "--slots", 0, machine=HEAD, stderr=log)
            for name in network.names:
                self.start("node", "--name", name, "--slots", 1, machine=name, stderr=log)
        while len(self.nodes()) <= len(network.names):
            pass

    def start(self, *arguments, machine="hub", **options):
        cores = self.network.cores_of.get(machine)
        pinned = ["taskset", "-c", cores] if cores else []
        command = *pinned, self.python, "-m", "qshard", *arguments, "--cluster", self.file
        return self.network.sandbox.spawn(command, machine, _OWN_INSTALLATION, **options)

    def nodes(self):
        status = self.start("cluster", "status", "--json", stdout=subprocess.PIPE)
        return json.loads(status.communicate()[0])["nodes"]

    def train(self, workload, run, steps, options):
        """Each step's own report, with the kernel's counts."""
        network, sandbox = self.network, self.network.sandbox
        fixed = ["--save-state", "never", "--json", "--optimizer", "sgd"]
        command = "train", *files_of(workload), "--run", run, "--steps", steps + 2, *fixed, *options
        client = self.start(*command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        reports, before, processes = [], None, None
        for line in client.stdout:
            ended, sent = time.monotonic(), network.bytes_so_far()
            processes = processes or [(p, sandbox.machine_of(p.pid)) for p in sandbox.processes()]
            now = sent, network.processor_seconds(processes)
            if before:
                link, processor = (new - old for new, old in zip(now, before, strict=True))
                busiest = {"link_bytes": max(link.values()), "processor_s": max(processor.values())}
                total = {"interface_bytes": sum(link.values()) // 2, "ended": ended}
                reports.append(json.loads(line) | busiest | total)
            before = now
            if len(reports) == steps:  # After the last step the ranks are gone.
                break
        client.communicate()
        assert client.returncode == 0, f"qshard {' '.join(map(str, command))} failed"
        return reports


def files_of(workload):
    names = "FCIDUMP", "FCIDUMP.gz", "hamiltonian.txt.gz", "hamiltonian.txt"
    operator = next(workload / each for each in names if (workload / each).exists())
    is_blocked = (workload / "recipe.json").exists() and Recipe.load(workload).blocked
    order = "--spin-order", "blocked" if is_blocked else "interleaved"
    return workload / "circuit.qasm", operator, "--params", workload / "params.txt", *order


def summary(reports, mbit_s):
    seconds = [each["seconds"] for each in reports]
    link_bytes = median(each["link_bytes"] for each in reports)
    return {
        "step_s": round(median(seconds), 3),
        "worst_s": round(max(seconds), 3),
        "wire_s": round(8e-6 * link_bytes / mbit_s, 3) if mbit_s else None,
        "processor_s": round(median(each["processor_s"] for each in reports), 3),
        "bytes_sent": reports[-1]["bytes_sent"],
        "wire_bytes": reports[-1].get("wire_bytes"),
        "interface_bytes": median(each["interface_bytes"] for each in reports),
        "ranks": reports[-1]["active_ranks"],
        "retries": sum(each["retries"] for each in reports),
        "energy": reports[-1]["energy"],
    }


def compare(network, clusters, arguments):
    options = ["--threads", arguments.cores]
    options += [] if arguments.ranks == "auto" else ["--ranks", arguments.ranks]
    contenders = list(product(range(len(clusters)), arguments.rounding or [None]))
    for mbit_s in arguments.mbit:
        network.limit(mbit_s)
        gains = []
        for workload in arguments.workloads:
            reports = {each: [] for each in contenders}
            for repeat, (number, rounding) in product(range(arguments.repeats), contenders):
                run = f"{workload.name}-{mbit_s}-{repeat}-{rounding}"
                own = [*options, "--rounding", rounding] if rounding else options
                found = clusters[number].train(workload, run, arguments.steps, own)
                reports[number, rounding] += found
            rows = [summary(reports[each], mbit_s) for each in contenders]
            for (number, rounding), row in zip(contenders, rows, strict=True):
                head = {"workload": workload.name, "mbit_s": mbit_s, "python": number}
                print(json.dumps(head | {"rounding": rounding} | row), flush=True)
            assert all(abs(row["energy"] - rows[0]["energy"]) < 1e-9 for row in rows)
            gains.append(rows[0]["step_s"] / rows[-1]["step_s"])
        if len(contenders) > 1:
            print(json.dumps({"mbit_s": mbit_s, "first_over_last": geometric_mean(gains)}))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", type=lambda text: Path(text).resolve())
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--cores", type=int, default=1, help="of each machine")
    parser.add_argument("--ranks", default="all", help="a number, all, or auto")
    parser.add_argument("--mbit", type=int, nargs="+", default=[1000], help="0 for no limit")
    parser.add_argument("--python", action="append", help="one with qshard installed; repeatable")
    parser.add_argument("--rounding", nargs="+", help="values of that option to compare")
    parser.add_argument("--steps", type=int, default=2, help="timed in each run")
    parser.add_argument("--repeats", type=int, default=1, help="runs with each interpreter")
    parser.add_argument("--slow-pairs", type=float, default=0, help="their share of all pairs")
    parser.add_argument("--flow-mbit", type=float, default=28, help="of each flow of a slow pair")
    arguments = parser.parse_args()
    require_programs("ip", "nft")
    with tempfile.TemporaryDirectory() as folder, closing(Sandbox()) as sandbox:
        network = Network(sandbox, arguments.machines, arguments.cores)
        clusters = [
            Cluster(network, python, Path(folder), port)
            for port, python in enumerate(arguments.python or [sys.executable], _FIRST_PORT)
        ]
        with slow_pairs(sandbox, network.names, arguments.slow_pairs, arguments.flow_mbit):
            compare(network, clusters, arguments)


if __name__ == "__main__":
    main()
