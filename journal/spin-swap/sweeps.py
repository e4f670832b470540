"""Both gate sweeps of a sector, with and without spin swaps: sweeps.py FOLDER RANKS TRANSPORT

Prints core-nanoseconds for each double of the fullest rank, by kind of action. Each action runs
alone after a barrier, on one thread a rank, and counts with the least of its three times.
"""

import sys
import time
from collections import Counter
from pathlib import Path
from unittest.mock import patch

import numpy as np

import qshard
from benchmarks.shard_time import problem_in
from qshard.compiler.planner import make_plan
from qshard.compiler.sector.stages import segments
from qshard.placement.placement import place
from qshard.placement.timing import Workload
from qshard.rank.program import Program
from qshard.rank.worker import Worker
from tests.support.meshes import run_on_mesh

folder, ranks, transport = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
problem, params = problem_in(folder), qshard.read_params(folder / "params.txt")


def report(plan):
    placement = place(plan, ranks)
    program, ownership = Program(plan, placement), placement.ownership
    actions = [
        (name, each) for name in ("forward", "backward") for each in placement.phases[name].actions
    ]

    def serve(mesh):
        state, seconds = Worker(program, mesh, 1, Path())._state, []
        for _ in range(3):
            state.begin(params, with_lam=True)
            state.reset()
            last = "forward"
            for name, action in actions:
                if name != last:
                    state.work.lam[:], last = state.work.psi, name
                mesh.all_gather(b"")
                began = time.perf_counter()
                state.execute([action], name)
                seconds.append(time.perf_counter() - began)
        return seconds, mesh.bytes_sent

    seconds, sent = zip(*run_on_mesh(serve, [ranks], transport=transport), strict=True)
    times = np.max(seconds, axis=0).reshape(3, -1).min(axis=0) * 1e9 / ownership.most_doubles
    measured, predicted, workload = Counter(), Counter(), Workload(plan, ownership)
    for (name, action), each in zip(actions, times, strict=True):
        measured[name, type(action).__name__] += each
        predicted[name, type(action).__name__] += workload.nanoseconds(action, plan.phases[name])
    for key, each in sorted(measured.items()):
        print(f"  {key[0]} {key[1]}: {each:.1f}, predicted {predicted[key]:.1f}")
    print(
        f"  all: {times.sum():.0f}; vectors sent: {sum(sent) / 24 / ownership.stored_doubles:.1f}"
    )


for may_swap in segments.can_swap_spins, lambda _: False:
    with patch.object(segments, "can_swap_spins", may_swap):
        report(make_plan(problem, ranks, storage="sector"))
