"""Prints what narrowing leaves of real states, and its cost: python measure.py WORKLOAD..."""

import sys
import timeit
from pathlib import Path

import numpy as np

import qshard
from benchmarks.shard_time import problem_in
from qshard.compiler.planner import make_plan
from qshard.exchange.primitive import addresses_of
from qshard.kernels.movement.packer import decode, encode, length_of
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.state import LocalState
from tests.support.meshes import run_on_mesh

WORDS = 32768
BODY = np.zeros(2 * WORDS)
(ADDRESS,) = addresses_of([BODY]).tolist()


def shares(vector):
    """Return what narrowing leaves of the non-zeros, and what an ideal code of exponents would."""
    values, left = vector[vector != 0], 0
    for chunk in np.split(values, range(WORDS, len(values), WORDS)):
        BODY[: len(chunk)] = chunk
        left += length_of(encode(ADDRESS, len(chunk)), len(chunk))
    often = np.unique(np.frexp(values)[1], return_counts=True)[1] / len(values)
    return f"{left / len(values):.4f} (ideal {(53 - often @ np.log2(often)) / 64:.3f})"


def measure(folder):
    plan = make_plan(problem_in(folder), 1, storage="auto")
    program, params = Program(plan, place(plan, 1)), qshard.read_params(folder / "params.txt")

    def serve(mesh):
        state = LocalState(program, mesh, 1)
        for scale in 1, 1e-2, 1e-3, 1e-5:
            state.begin(scale * params, with_lam=True)
            state.reset()
            for phase in "forward", "basis", "hamiltonian":
                state.run(phase)
            print(folder.name, scale, *map(shares, state.vectors), flush=True)

    run_on_mesh(serve, [1], deadline_s=600)


def round_trip():
    decode(ADDRESS, WORDS, encode(ADDRESS, WORDS))


BODY[:] = np.random.default_rng().normal(size=len(BODY))
print(f"{min(timeit.repeat(round_trip, number=20, repeat=50)) / 160e-9 / WORDS:.3f} ns a byte")
for name in sys.argv[1:]:
    measure(Path(name))
