"""Time both sweeps of circuits on one rank, with other choices of the planner taking turns.

    PYTHONPATH=. python journal/merged-rotations/variants.py CIRCUIT ...

It prints each sweep's weighted passes, and its median core-nanoseconds for a double.
"""

import os
import sys
import time
from contextlib import ExitStack
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from qshard.compiler.gates import light_cone, tile_steps, tiles
from qshard.compiler.gates.tile_search import tile_sizes
from qshard.compiler.planner import make_plan
from qshard.formats import read_circuit
from qshard.kernels.state.sums import clear
from qshard.kernels.team import Team, allocate
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.numerics.exact import zero_sums
from qshard.sweeps.workspace import Workspace
from tests.support.binding import bind_full

TEAM = Team(len(os.sched_getaffinity(0)))


def resized(tile_bits, lowest_bits):
    def sizes(*given):
        own = tile_sizes(*given)
        return own._replace(
            tile_bits=own.tile_bits + tile_bits, lowest_bits=own.lowest_bits + lowest_bits
        )

    return [patch.object(tiles, "tile_sizes", sizes)]


VARIANTS = {
    "chosen": [],
    "copies only": [],
    "unmerged": [patch.object(tile_steps, "with_merged", lambda _: None)],
    "groups of 6": [patch.dict(tile_steps._MOST_IN_GROUP, {3: 6})],
    "one cone": [patch.object(light_cone, "_UNREACHED_BITS", [3])],
    "tile +1": resized(1, 0),
    "tile +2": resized(2, 0),
    "shared -1": resized(0, -1),
}


def bound(passes, vectors):
    axes, lowest = len(passes[0].source), passes[0].lowest
    layout = (*lowest, *(axis for axis in range(axes) if axis not in lowest))
    sweep = bind_full(passes, layout, axes, len(vectors) == 2)
    angles = np.random.default_rng(0).uniform(-3, 3, 4000)
    fields = TEAM, *(*vectors, None)[:2], 0, angles, zero_sums(len(angles)), zero_sums(), None
    work = Workspace(*fields, checksum=np.zeros(1, np.int64))

    def run():
        began = time.perf_counter()
        sweep.run(work)
        return (time.perf_counter() - began) * 1e9 * TEAM.size / (1 << axes)

    return run


def compare(path):
    problem = Problem(read_circuit(path), PauliSum.from_terms([(1.0, "Z0")]))
    runs, vectors = {}, []
    for name, patches in VARIANTS.items():
        with ExitStack() as stack:
            for each in patches:
                stack.enter_context(each)
            plan = make_plan(problem, 1, storage="full")
        vectors = vectors or [allocate(1 << plan.shape.axes) for _ in range(2)]
        for count, phase in enumerate(["forward", "backward"], 1):
            passes = plan.phases[phase].passes
            if name == "copies only":
                passes = [replace(each, steps=()) for each in passes]
            weight = sum(0.5 ** len(each.live) for each in passes)
            runs.setdefault(name, []).append((weight, bound(passes, vectors[:count]), []))
    for vector in vectors:
        vector.reshape(-1, 4096)[:] = np.random.default_rng(0).normal(size=4096) * 1e-5
    for _ in range(3):
        for _, run, times in (each for sweeps in runs.values() for each in sweeps):
            times.append(run())
    for name, sweeps in runs.items():
        print(name, *(f"{weight:.1f} {np.median(times):.0f};" for weight, _, times in sweeps))


for path in sys.argv[1:]:
    compare(path)
TEAM.run(clear, allocate(8))
began, empty = time.perf_counter(), allocate(8)
for _ in range(1000):
    TEAM.run(clear, empty)
print(f"An empty call on {TEAM.size} threads: {time.perf_counter() - began:.3f} ms")
