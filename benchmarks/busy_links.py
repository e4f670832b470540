"""Shows how busy links and processors are during a step, on network namespaces of one core each.

python -m benchmarks.busy_links WORKLOAD... --machines 12 --mbit 400 --balance --timeline

Each step stands beside its floor, which is the larger of the busiest link's time and the busiest
processor's, and beside what `qshard plan --cluster` forecasts after a probe. `--balance` repeats a
workload at the rate where those two times are equal. A timeline has one digit for each equal part
of a step: the tenths of it in which the machine with the busiest link sent, and computed.

If machines must share cores, the processor's time is that of the busiest core. One rank can then
use the time that another idles, so the ratio is a lower bound on that of separate machines.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np
import psutil

from benchmarks.limited_links import Cluster, Network, files_of, summary
from faultlab.rig.sandbox import Sandbox
from qshard.forecast.measured import Speeds
from tests.support.programs import require_programs

_PORT = 7340
_SAMPLE_S = 0.02
_TIMELINE_PARTS = 100


@contextmanager
def sampling(network):
    """Yield a list that fills with the time, the links' bytes, and the cores' idle seconds."""
    samples, is_over = [], threading.Event()

    def sample():
        while not is_over.wait(_SAMPLE_S):
            idle_s = [core.idle + core.nice for core in psutil.cpu_times(percpu=True)]
            samples.append((time.monotonic(), network.bytes_so_far(), idle_s))

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        yield samples
    finally:
        is_over.set()
        sampler.join()


def timeline(network, samples, report, mbit_s):
    """Return the digits of the busiest link and of its processor, for one step."""
    times, links, idle_s = zip(*samples, strict=True)
    edges = np.linspace(report["ended"] - report["seconds"], report["ended"], _TIMELINE_PARTS + 1)

    def shares(seconds):
        return np.diff(np.interp(edges, times, seconds)) / np.diff(edges)

    [(link, _)] = (links[-1] - links[0]).most_common(1)
    core = int(network.cores_of[link[0]])
    sending = shares([8e-6 * counts[link] / mbit_s for counts in links])
    computing = 1 - shares([cores[core] for cores in idle_s])
    tenths = (np.clip(10 * busy, 0, 9).astype(int) for busy in (sending, computing))
    return ["".join(map(str, digits)) for digits in tenths]


def ask(cluster, *command):
    return cluster.start(*command, "--json", stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def answer_of(client):
    answer, errors = client.communicate()
    assert client.returncode == 0, errors.decode()
    return json.loads(answer)


@contextmanager
def probed_cluster(mbit_s, options):
    """Yield a new cluster, since a leader keeps the rate that it has measured for an hour."""
    with tempfile.TemporaryDirectory() as folder, closing(Sandbox()) as sandbox:
        network = Network(sandbox, options.machines, 1)
        network.limit(mbit_s)
        cluster = Cluster(network, options.python, Path(folder), _PORT)
        if options.forecast:
            found = answer_of(ask(cluster, "cluster", "probe", "--seconds", options.probe_seconds))
            figures = (f"{name} {found['hardware'][name]:.3g}" for name in Speeds.__struct_fields__)
            print(*figures, flush=True)
        yield cluster


def measure(cluster, workload, mbit_s, options):
    """Print one workload's figures, and return the rate at which its two floors would be equal."""
    resources = "--threads", 1, "--ranks", options.machines
    circuit, operator, _, _, *order = files_of(workload)
    # It ends about when the run has made its own plan, and so before any timed step.
    planning = options.forecast and ask(cluster, "plan", circuit, operator, *order, *resources)
    with sampling(cluster.network) as samples:
        run = f"{workload.name}-{time.monotonic_ns()}"
        reports = cluster.train(workload, run, options.steps, resources)
    row = summary(reports, mbit_s)
    step_s, wire_s, processor_s = row["step_s"], row["wire_s"], row["processor_s"]
    words = [
        f"{workload.name} {row['ranks']} ranks {mbit_s} Mbit/s:",
        *(f"{report['seconds']:.2f}" for report in reports),
        f"wire {wire_s:.2f} cpu {processor_s:.2f} ratio {step_s / max(wire_s, processor_s):.2f}",
        f"E {row['energy']:.11f}",
    ]
    if options.forecast:
        forecast = answer_of(planning)
        words.append(f"plan {forecast['step_seconds']:.2f} (cpu {forecast['compute_seconds']:.2f})")
    print(*words, flush=True)
    if options.timeline:
        link, processor = timeline(cluster.network, samples, reports[-1], mbit_s)
        print(f"  link {link}\n  core {processor}", flush=True)
    return round(mbit_s * wire_s / processor_s)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workloads", nargs="+", type=lambda text: Path(text).resolve())
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--mbit", type=int, default=500)
    parser.add_argument("--balance", action="store_true")
    parser.add_argument("--timeline", action="store_true")
    parser.add_argument("--forecast", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--python", default=sys.executable, help="one with qshard installed")
    parser.add_argument("--steps", type=int, default=2, help="timed in each run")
    parser.add_argument("--probe-seconds", type=float, default=8)
    options = parser.parse_args()
    require_programs("ip", "nft")
    with probed_cluster(options.mbit, options) as cluster:
        rates = [measure(cluster, path, options.mbit, options) for path in options.workloads]
    for workload, mbit_s in zip(options.workloads, rates, strict=True) if options.balance else ():
        with probed_cluster(mbit_s, options) as cluster:
            measure(cluster, workload, mbit_s, options)


if __name__ == "__main__":
    main()
