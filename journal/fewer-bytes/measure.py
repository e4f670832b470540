"""The timings of fewer-bytes.md. OLD is a Python with release 0.2.0, and FOLDER keeps workloads.

PYTHONPATH=. python journal/fewer-bytes/measure.py PART OLD FOLDER CASE...

write      FAMILY-QUBITS...          on a fresh seed
links      FAMILY-QUBITS:MBIT...     old against new, on 32 namespaces (a sector uses 31)
balanced   FAMILY-QUBITS...          new alone, at the rate where wire time equals processor time
one-rank   FAMILY-QUBITS...          old against new, on the cores that this process may use
two-ranks  FAMILY-QUBITS...          new alone, one rank against two over TCP
"""

import json
import os
import secrets
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from statistics import median

from benchmarks import traffic
from benchmarks.limited_links import Cluster, Network, files_of, summary
from faultlab.rig.sandbox import Sandbox
from tests.support.programs import require_programs

MACHINES = int(os.environ.get("MACHINES", "32"))
part, old, folder, *cases = sys.argv[1:]
folder = Path(folder).resolve()


def show(*words):
    print(*words, flush=True)


def seconds_of(reports):
    return " ".join(f"{each['seconds']:.3g}" for each in reports)


def write():
    folder.mkdir(exist_ok=True)
    show("seed", seed := secrets.randbelow(1 << 30))
    with ProcessPoolExecutor(len(cases)) as pool:
        list(pool.map(partial(traffic.write, seed=seed), [folder / case for case in cases]))


@contextmanager
def clusters_of(*pythons):
    require_programs("ip", "nft")
    with tempfile.TemporaryDirectory() as scratch, closing(Sandbox()) as sandbox:
        network = Network(sandbox, MACHINES, 1)
        yield [Cluster(network, each, Path(scratch), 7340 + k) for k, each in enumerate(pythons)]


def on_links(cluster, name, mbit_s, steps=3):
    ranks = MACHINES - (not name.startswith(("ladder", "scramble", "su2")))
    cluster.network.limit(mbit_s)
    run = secrets.token_hex(4)
    reports = cluster.train(folder / name, f"r{run}", steps, ["--threads", 1, "--ranks", ranks])
    row = summary(reports, mbit_s)
    floors = f"wire {row['wire_s']} cpu {row['processor_s']} GB {row['bytes_sent'] / 1e9:.2f}"
    waited = median(each["phase_seconds"].get("exchange", 0) for each in reports)
    counts = f"exch {waited:.2f} ranks {row['ranks']} retries {row['retries']}"
    show(name, mbit_s, "|", seconds_of(reports), "|", floors, counts)
    return row


def links():
    with clusters_of(old, sys.executable) as clusters:
        for name, mbit_s in (case.split(":") for case in cases):
            before, after = (on_links(cluster, name, int(mbit_s)) for cluster in clusters)
            difference = abs(before["energy"] - after["energy"])
            show(f"gain {before['step_s'] / after['step_s']:.2f} dE {difference:.0e}")


def balanced():
    with clusters_of(sys.executable) as (cluster,):
        for name in cases:
            trial = on_links(cluster, name, 1000, steps=1)
            row = on_links(cluster, name, round(1000 * trial["wire_s"] / trial["processor_s"]))
            show(f"over the floor {row['step_s'] / max(row['wire_s'], row['processor_s']):.2f}")


def train(python, name, ranks):
    """Three steps after the first."""
    with tempfile.TemporaryDirectory() as scratch:
        command = [
            *(python, "-m", "qshard", "train", *files_of(folder / name), "--run", f"{scratch}/run"),
            *("--steps", 4, "--save-state", "never", "--json", "--optimizer", "sgd"),
            *("--ranks", ranks, "--threads", len(os.sched_getaffinity(0)) // ranks),
            *("--transport", "tcp"),
        ]
        environment = os.environ | {"PYTHONPATH": ""}
        done = subprocess.run(list(map(str, command)), env=environment, capture_output=True)
    assert not done.returncode, done.stderr[-400:]
    return [json.loads(line) for line in done.stdout.splitlines()][1:]


def alternately(repeats, *sides):
    for name in cases:
        found = [[], []]
        for _ in range(repeats):
            for reports, (python, ranks) in zip(found, sides, strict=True):
                reports += train(python, name, ranks)
        first, second = (median(each["seconds"] for each in reports) for reports in found)
        difference = abs(found[0][-1]["energy"] - found[1][-1]["energy"])
        ratio = f"ratio {second / first:.2f} dE {difference:.0e}"
        show(" | ".join([name, *map(seconds_of, found), ratio]))
        if second > 1.03 * first:
            for phases in (reports[-1]["phase_seconds"] for reports in found):
                show(" ", *(f"{key[:3]} {value:.2f}" for key, value in sorted(phases.items())))


{
    "write": write,
    "links": links,
    "balanced": balanced,
    "one-rank": partial(alternately, 2, (old, 1), (sys.executable, 1)),
    "two-ranks": partial(alternately, 1, (sys.executable, 1), (sys.executable, 2)),
}[part]()
