"""Prints the bits that codes leave of states on a grid: python measure.py STEP_BITS WORKLOAD..."""

import sys
from pathlib import Path

import numpy as np

import qshard
from benchmarks.shard_time import problem_in
from qshard.compiler.planner import make_plan
from qshard.exchange.primitive import addresses_of
from qshard.kernels.movement.packer import encode, length_of
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.state import LocalState
from tests.support.meshes import run_on_mesh

WORDS = 32768
BODY = np.zeros(2 * WORDS)
(ADDRESS,) = addresses_of([BODY]).tolist()


def packed_words(chunk):
    BODY[:] = np.resize(chunk, len(BODY))
    return length_of(encode(ADDRESS, WORDS), WORDS)


def bits_of(steps):
    widths = np.frexp(steps)[1]
    found = {f"blocks of {n}": widths.reshape(-1, n).max(1).mean() + 1 + 8 / n for n in (8, 16)}
    found["whole bytes"] = 8 * np.ceil((widths + 1) / 8).mean() + 3
    groups = widths.reshape(-1, 128)
    for bits in 2, 3, 4:
        least = groups.max(1, keepdims=True) + 2 - 2**bits
        found[f"{bits} class bits"] = np.maximum(groups, least.clip(1)).mean() + bits + 1 / 8
    found["packer"] = 64 * sum(map(packed_words, steps.reshape(-1, WORDS) / 2**60)) / len(steps)
    often = np.unique(widths, return_counts=True)[1] / len(widths)
    found["ideal"] = widths.mean() - often @ np.log2(often)
    return ", ".join(f"{name} {bits:.1f}" for name, bits in found.items())


def measure(folder, step_bits):
    plan = make_plan(problem_in(folder), 1, storage="auto")
    program = Program(plan, place(plan, 1))

    def serve(mesh):
        state = LocalState(program, mesh, 1)
        state.begin(qshard.read_params(folder / "params.txt"), with_lam=False)
        state.reset()
        state.run("forward")
        steps = np.rint(state.vectors[0] * 2.0**step_bits)
        steps = steps[steps != 0]
        return bits_of(steps[: len(steps) // WORDS * WORDS])

    print(folder.name, *run_on_mesh(serve, [1], deadline_s=600), flush=True)


for name in sys.argv[2:]:
    measure(Path(name), int(sys.argv[1]))
