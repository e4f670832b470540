"""Fit the rates by which `qshard plan` predicts compute time: python -m benchmarks.calibrate FOLDER

It takes the processor time of every pass of real shards, several at once with `--threads` each,
so that all cores are busy. A full vector's gates give this machine's core speed. It prints that,
each shard's seconds and the reference core's `NANOSECONDS`, which `--write` puts in
`placement/rates.py`. `--check` times whole steps of other problems, and only compares them with
the forecast. FOLDER keeps the workloads and plans. A shard needs up to 10 GiB.
"""

import argparse
import json
import multiprocessing
import os
import re
import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from scipy.optimize import nnls

import qshard
from benchmarks.shard_time import LoneRank, Timed, planned, problem_in, summary
from benchmarks.workloads.conserving import write_conserving
from benchmarks.workloads.folders import write_workload
from qshard.arithmetic.plan import Plan
from qshard.compiler.planner import make_plan
from qshard.forecast.speed_problem import speed_problem
from qshard.placement import rates
from qshard.placement.planned_rates import PLANNED_RATES

FITTED = [
    ("ladder-38", 512),
    ("uccsd-38", 16),
    ("lucj-36", 16),
    ("excite-36", 16),
    ("scramble-36", 512),
    ("hubs-28", 1),
    ("uccsd-32", 1),
    ("uccsd-32-cr2", 1),
    ("chain-30", 1),
    ("probe-26", 1),
]
"""Workloads with their rank counts, the longest first."""
CHECKED = [
    ("ladder-28", 1),
    ("scramble-28", 2),
    ("trotter-28", 1),
    ("chain-28", 2),
    ("excite-30", 1),
    ("uccsd-32", 1),
    ("uccsd-32", 8),
    ("lucj-30", 4),
    ("uccsd-36-water", 2),
]
_CONSERVING = "uccsd", "excite", "lucj", "chain"
_SEED = 11
_WARM_UP_S = 10
"""A shorter first step is timed again, since it touches the scratch memory for the first time."""
_NOT_TIMED = (
    "plain trips",
    "sector remaps",
    "streamed panels",
    "density members",
    "density products",
)
"""A usual step on a rank without peers does not do this work, so its rates stay as they are."""
_PULL = 0.02
"""How strongly a rate that the runs hardly fix stays at its present value."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--write", action="store_true")
    parser.add_argument("--check", action="store_true")
    parser.add_argument("--prepare", action="store_true", help="only write workloads and plans")
    options = parser.parse_args()
    cores = len(os.sched_getaffinity(0))
    with _pool(cores) as pool:
        runs = CHECKED if options.check else FITTED
        list(
            pool.map(partial(_workload, options.folder), {name for name, _ in runs} - {"probe-26"})
        )
        plans = [] if options.check else list(pool.map(partial(_plan, options.folder), runs))
    if options.prepare:
        return
    if options.check:
        for name, ranks in CHECKED:
            check(options.folder / name, ranks, max(1, cores // ranks))
        return
    with _pool(max(1, cores // options.threads)) as pool:
        counts = [ranks for _, ranks in FITTED]
        steps = list(pool.map(partial(_time_shard, options.threads), plans, counts))
    dense = [each for step in steps for each in step if each.counts["gate trips"]]
    speed = sum(each.forecast_s() for each in dense) / sum(each.core_s for each in dense)
    print(f"core speed {speed:.2f}")
    steps = [[each._replace(core_s=speed * each.core_s) for each in step] for step in steps]
    fitted = fit(steps)
    for (name, _), step in zip(FITTED, steps, strict=True):
        refitted = sum(each.forecast_s(fitted) for each in step)
        core_s = sum(each.core_s for each in step)
        print(name, json.dumps(summary(step)), f"processor {core_s:.2f}, refitted {refitted:.2f}")
    print(json.dumps(fitted))
    if options.write:
        write(fitted, Path(rates.__file__))


def write(fitted: dict[str, float], path: Path) -> None:
    """Put the rates that differ from the planner's into the table in this file."""
    changed = {kind: rate for kind, rate in fitted.items() if rate != PLANNED_RATES[kind]}
    table = json.dumps(changed, indent=4).replace("\n}", ",\n}")
    path.write_text(re.sub(r"\{[^}]*\}", table, path.read_text()))


def fit(steps: list[list[Timed]]) -> dict[str, float]:
    """Least squares on every pass, and on the sum of each part, with more weight for long steps."""
    kinds = [kind for kind in rates.NANOSECONDS if kind not in _NOT_TIMED]
    present = np.array([rates.NANOSECONDS[kind] for kind in kinds])
    longest_s = max(sum(each.core_s for each in step) for step in steps)
    rows = []
    for step in steps:
        table = np.array([[*(each.counts[kind] for kind in kinds), each.core_s] for each in step])
        table /= np.sqrt(table[:, -1].sum() * longest_s)
        parts = np.array([each.part for each in step])
        rows += [table[parts == part].sum(axis=0) for part in set(parts)]
        rows += list(table * np.sqrt(len(step)) / 2)
    table, pull = np.array(rows), _PULL * np.eye(len(kinds))
    system = np.vstack([table[:, :-1] * present, pull]), np.append(table[:, -1], pull.diagonal())
    found = np.maximum(nnls(*system)[0], 0.1) * present
    rounded = (float(f"{rate:.3g}") for rate in found)
    return rates.NANOSECONDS | dict(zip(kinds, rounded, strict=True))


def check(folder: Path, ranks: int, threads: int) -> None:
    problem, params = problem_in(folder), qshard.read_params(folder / "params.txt")
    inputs = problem.circuit, problem.hamiltonian
    with qshard.Connection() as cluster:
        evaluate = partial(qshard.evaluate, *inputs, params, gradient=True, cluster=cluster)
        times = [evaluate(ranks=ranks, threads=threads).seconds for _ in range(4)]
    seconds = statistics.median(times[1:])
    found = qshard.plan(*inputs, ranks=ranks, hardware=qshard.Hardware(threads, ranks))
    print(
        f"{folder.name} on {ranks}: {seconds:.2f} s, forecast {found.step_seconds:.2f} s, "
        f"{found.step_seconds / seconds - 1:+.0%}",
        flush=True,
    )


def _pool(workers: int) -> ProcessPoolExecutor:
    """Each task gets a new process, so that its memory is given back."""
    context = multiprocessing.get_context("spawn")
    return ProcessPoolExecutor(workers, context, max_tasks_per_child=1)


def _workload(folder: Path, name: str) -> None:
    if not (folder / name / "circuit.qasm").exists():
        write = (
            partial(write_conserving, seed=_SEED)
            if name.startswith(_CONSERVING)
            else write_workload
        )
        write(folder / name)


def _plan(folder: Path, run: tuple[str, int]) -> Plan:
    name, ranks = run
    if name == "probe-26":
        return make_plan(speed_problem(26), ranks)
    return planned(folder / name, ranks, folder / f"{name}.{ranks}.plan")


def _time_shard(threads: int, plan: Plan, ranks: int) -> list[Timed]:
    alone = LoneRank(plan, ranks, threads)
    step = list(alone.step())
    return step if sum(each.seconds for each in step) > _WARM_UP_S else list(alone.step())


if __name__ == "__main__":
    main()
