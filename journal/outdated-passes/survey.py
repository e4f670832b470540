"""Forecasts a step with and without a kind of pass.

    PYTHONPATH=. python journal/outdated-passes/survey.py FOLDER WORKLOAD RANKS...

It plans each workload as usual. Where the plan has one of two kinds of pass, it plans again with
that kind forbidden. Times are forecasts for 16 cores a rank and 25 Gbit/s.
It needs a commit that still has both kinds, such as d8926db1.
"""

import math
import multiprocessing
import sys
from pathlib import Path
from unittest.mock import patch

from benchmarks.shard_time import problem_in
from benchmarks.workloads.conserving import write_conserving
from qshard.compiler.planner import make_plan
from qshard.compiler.sector.molecular import block_planner, planner
from qshard.compiler.sector.molecular.stops import molecular_tours
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.placement.placement import place

HARDWARE = Hardware(cores_per_rank=16, network_bytes_per_s=25e9 / 8)


def without_spins(opposite, same, *rest, **options):
    return molecular_tours(opposite, None, *rest, **options)


BANS = {
    "LocalSpinPass": patch.object(block_planner, "molecular_tours", without_spins),
    "PairPass": patch.object(planner, "pair_nanoseconds", lambda *_: math.inf),
}


def survey(folder, ranks, banned):
    if banned:
        BANS[banned].start()
    plan = make_plan(problem_in(folder), ranks, storage="auto")
    placement = place(plan, ranks)
    found = forecast(plan, placement, HARDWARE)
    kinds = sorted({type(each).__name__ for each in plan.phases["hamiltonian"].passes})
    sent = found.bytes_sent / (8 * placement.ownership.stored_doubles)
    print(
        f"{folder.name} on {ranks}, without {banned}: {plan.shape.storage_option}, "
        f"{found.step_seconds:.4g} s, {sent:.1f} vectors sent, {' '.join(kinds)}",
        flush=True,
    )
    return kinds


if __name__ == "__main__":
    workload = Path(sys.argv[1], sys.argv[2])
    if not workload.exists():
        write_conserving(workload, 0)
    for count in map(int, sys.argv[3:]):
        # Each plan gets a process, since the planner remembers its results.
        with multiprocessing.Pool(1, maxtasksperchild=1) as pool:
            for kind in BANS.keys() & pool.apply(survey, (workload, count, None)):
                pool.apply(survey, (workload, count, kind))
