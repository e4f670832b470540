"""Times one rank's gate sweeps whole, and in the slices that overlap remaps. Remaps are not run.

    python sliced_sweeps.py WORKLOAD_FOLDER RANKS THREADS

It was run with the sources of a7f172e and of d89085f.
"""

import sys
import time
from collections import Counter
from pathlib import Path

import numpy as np
from qshard.placement.overlap import overlapped
from qshard.placement.pipeline import ComputeSlice, PipelinedRemap

from qshard.compiler.planner import make_plan
from qshard.formats import read_circuit, read_hamiltonian
from qshard.kernels.team import allocate
from qshard.model.problem import Problem
from qshard.placement.moves import Remap
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.state import LocalState
from qshard.state.slices import WHOLE


class AbsentPeers:
    exchange_buffers = print

    def __init__(self, rank):
        self.rank, self.bytes_sent, self.machines = rank, 0, [0]

    def allocate(self, ownership, count, _):
        vectors = [allocate(ownership.doubles_of(self.rank)) for _ in range(count)]
        for each in vectors:
            each[:] = 1e-6
        return vectors


def slices_of(instructions):
    for each in instructions:
        if isinstance(each, PipelinedRemap):
            computed = (event for event in each.events if isinstance(event, ComputeSlice))
            yield from ((task.action, part) for task, part in computed)
        else:
            yield each, WHOLE


folder, ranks, threads = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
problem = Problem(read_circuit(folder / "circuit.qasm"), read_hamiltonian(folder / "FCIDUMP"))
plan = make_plan(problem, ranks, storage="auto")
placement = place(plan, ranks)
ownership = placement.ownership
rank = sorted(range(ranks), key=ownership.doubles_of)[ranks // 2]
state = LocalState(Program(plan, placement), AbsentPeers(rank), threads)
state.begin(np.linspace(0.1, 1, plan.parameter_count), with_lam=True)
print(f"rank {rank}, {16 * len(state.work.psi) / 2**30:.1f} GiB", flush=True)
actions = placement.phases["backward"].actions
orders = {"whole": actions, "sliced": overlapped(plan, "backward", actions, ownership)}
for name in "whole", "sliced", "whole":
    wall, core = Counter(), Counter()
    for action, part in slices_of(orders[name]):
        if not isinstance(action, Remap):
            began, began_core = time.perf_counter(), time.process_time()
            state._compute(action, "backward", part)
            kind = f"{type(action).__name__}/{1 << part.bits}"
            wall[kind] += time.perf_counter() - began
            core[kind] += (time.process_time() - began_core) / threads
    parts = {kind: round(seconds, 1) for kind, seconds in core.items()}
    print(name, f"wall {wall.total():.1f} s, a thread {core.total():.1f} s", parts, flush=True)
