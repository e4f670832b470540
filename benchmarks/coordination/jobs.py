"""The leader's cost with many jobs.

`python -m benchmarks.coordination.jobs [MACHINES [JOBS [OLD_RUNS]]]`

The coordinator and its ledger are real, and the machines are those of `stand_ins.py`, with
one slot each. The jobs fill every slot, and each step takes 2 s. Then as many jobs again wait.
The ledger also holds OLD_RUNS runs that were stopped.
"""

import shutil
import statistics
import sys
import time
from pathlib import Path

import numpy as np

from benchmarks.coordination.machines import pinned_leader, stand_in_cluster
from benchmarks.coordination.ranks import ANGLES, cpu_s, problem_of
from qshard.cluster.protocol.options import Options
from qshard.optimizers.settings import OptimizerSettings
from tests.support.clusters import ENDLESS, steps_in
from tests.support.etcd import eventually

STEP_S = 2.0
WINDOW_S = 10


def measure(cluster, machines, jobs=100, old_runs=2000):
    leader = pinned_leader(cluster)
    client, ranks = cluster.client, machines // jobs
    start = problem_of(20), np.zeros(ANGLES), OptimizerSettings(), ENDLESS, "never"

    def steps():
        return [job.step for job in client.cluster_status().jobs]

    def report_load(what):
        before, began, cpu_before = sum(steps()), time.monotonic(), cpu_s(leader)
        time.sleep(WINDOW_S)
        used_s, window_s = cpu_s(leader) - cpu_before, time.monotonic() - began
        print(
            f"{what}: {100 * used_s / window_s:.1f}% of a core, "
            f"{(sum(steps()) - before) / window_s:.0f} commits a second, "
            f"{leader.memory_info().rss >> 20} MiB",
            flush=True,
        )

    def submit(numbers):
        before = cpu_s(leader)
        for number in numbers:
            client.train(f"r{number}", *start, Options(ranks=ranks, min_ranks=ranks))
        print(f"submitting: {1e3 * (cpu_s(leader) - before) / len(numbers):.0f} ms of CPU a job")

    client.train("old", *start, Options(ranks=1))
    client.stop("old")
    old = Path(cluster.file.ledger.path, "runs", "old")
    for number in range(1, old_runs):
        shutil.copytree(old, old.with_name(f"old{number}"))
    eventually(lambda: len(client.cluster_status(every_run=True).runs) >= old_runs)
    report_load(f"{machines} idle machines")
    submit(range(jobs))
    eventually(lambda: min(steps()) > 1)
    report_load(f"{jobs} jobs of {ranks} ranks")
    submit(range(jobs, 2 * jobs))
    report_load(f"and {jobs} that wait")
    lengths = [step.seconds for n in range(jobs) for step in steps_in(client.history(f"r{n}"))]
    median, worst = statistics.median(lengths), np.quantile(lengths, 0.99)
    print(f"a step of {STEP_S:g} s is committed every {median:.3f} s (99%: {worst:.3f} s)")
    for _ in range(4):
        began = time.perf_counter()
        listed = len(client.cluster_status(with_runs=True).jobs)
        print(f"cluster status of {listed} runs: {1e3 * (time.perf_counter() - began):.0f} ms")
    client.stop("r0")
    stopped_at = time.perf_counter()
    eventually(lambda: client.status(f"r{jobs}").ranks)
    print(f"the next job has ranks {time.perf_counter() - stopped_at:.2f} s after a stop")


if __name__ == "__main__":
    count, *others = map(int, sys.argv[1:] or [1000])
    with stand_in_cluster(count, STEP_S) as (started, _):
        measure(started, count, *others)
