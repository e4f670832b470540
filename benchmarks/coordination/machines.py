"""The leader's cost with many machines: `python -m benchmarks.coordination.machines 1000 4000`.

The coordinators, their ledger and the connections are real. The machines are those of
`stand_ins.py`. The leader has the first core to itself, and all else shares the others.

The goal at 4,000 machines is under half a core, and 99% of commits within a second. A commit is
timed from the moment at which all machines finish their step until the client hears of it.
"""

import argparse
import os
import tempfile
import time
from contextlib import closing, contextmanager
from itertools import islice
from pathlib import Path

import numpy as np
import psutil

from benchmarks.coordination.ranks import ANGLES, cpu_s, problem_of
from benchmarks.coordination.stand_ins import Fleet
from qshard.cluster.protocol.events import Committed
from qshard.cluster.protocol.options import Options
from qshard.optimizers.settings import OptimizerSettings
from qshard.wire.cluster_file import Timeouts
from tests.support.clusters import ENDLESS, StandingCluster


@contextmanager
def stand_in_cluster(machines, step_s, coordinators=1, ledger="directory"):
    """Yield a cluster that all the machines have joined, and their fleet."""
    with (
        tempfile.TemporaryDirectory() as folder,
        closing(StandingCluster(Path(folder), coordinators, ledger, Timeouts())) as cluster,
    ):
        fleet, cores = Fleet(cluster.file, machines, step_s), sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[1:] or cores)
        cluster.start(*range(coordinators), slots=0)
        os.sched_setaffinity(0, cores)
        pinned_leader(cluster)
        with fleet.running(cores[1:] or cores):
            while len(cluster.client.cluster_status().nodes) < machines + coordinators:
                time.sleep(1)
            yield cluster, fleet


def pinned_leader(cluster):
    """Move the leader to the first core, and return its process."""
    leader = psutil.Process(cluster.client.cluster_status().coordinator.pid)
    for thread in leader.threads():
        os.sched_setaffinity(thread.id, [min(os.sched_getaffinity(0))])
    return leader


@contextmanager
def timed(what, leader):
    began, cpu_before = time.monotonic(), cpu_s(leader)
    yield
    seconds, used_s = time.monotonic() - began, cpu_s(leader) - cpu_before
    load = f"{used_s:.2f} s of CPU, {used_s / seconds:.0%} of a core"
    print(f"  {what}: {seconds:.2f} s, {load}, {leader.memory_info().rss >> 20} MiB", flush=True)


def measure(cluster, fleet, steps):
    leader, client, machines = pinned_leader(cluster), cluster.client, fleet.machines
    print(f"{machines} machines joined for {cpu_s(leader):.1f} s of the leader's CPU", flush=True)
    with timed("idle", leader):
        time.sleep(5)
    start = problem_of(20), np.zeros(ANGLES), OptimizerSettings(), ENDLESS, "never"
    events = client.train("a", *start, Options(ranks=machines))
    commits = (event for event in events if isinstance(event, Committed))
    with timed("launch and first step", leader):
        next(commits)
    with timed(f"{steps} steps", leader):
        delays = [time.monotonic() - fleet.step_ends[row.step] for row in islice(commits, steps)]
    median, most, worst = np.quantile(delays, [0.5, 0.99, 1])
    print(f"  commits: median {median:.2f} s, 99% within {most:.2f} s, worst {worst:.2f} s")
    with timed("cluster status", leader):
        before = len(client.cluster_status().nodes)
    unplugged = range(5, machines, 10)
    with timed("a tenth fall silent, until the next commit", leader):
        for index in unplugged:
            fleet.is_unplugged[index] = True
        commit = next(row for row in commits if row.active_ranks < machines)
    evicted = before - len(client.cluster_status().nodes) - len(unplugged)
    print(f"  then {commit.active_ranks} ranks, {commit.retries} retries, {evicted} others evicted")
    if len(cluster.nodes) > 1:
        cluster.kill(cluster.leader())
        began, commit = time.monotonic(), next(commits)
        seconds, memory = time.monotonic() - began, pinned_leader(cluster).memory_info().rss >> 20
        print(f"  leader killed: {seconds:.1f} s, {commit.retries} retries, {memory} MiB")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("machines", type=int, nargs="+")
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--step-seconds", type=float, default=3.0)
    parser.add_argument("--coordinators", type=int, default=1)
    parser.add_argument("--ledger", choices=["directory", "etcd"], default="etcd")
    given = parser.parse_args()
    for machines in given.machines:
        setup = machines, given.step_seconds, given.coordinators, given.ledger
        with stand_in_cluster(*setup) as (cluster, fleet):
            measure(cluster, fleet, given.steps)


if __name__ == "__main__":
    main()
