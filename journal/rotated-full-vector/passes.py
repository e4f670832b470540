"""Times the passes and shuffles of H on one rank's real shard. It also runs on release 0.3.0.

    PYTHONPATH=. python journal/rotated-full-vector/passes.py FOLDER RANKS THREADS [BITS] [PLAN]

With `BITS`, each action runs on one slice that fixes so many bits, and its time is scaled up.
"""

import sys
from collections import Counter
from pathlib import Path
from time import perf_counter

from benchmarks.shard_time import LoneRank, planned
from qshard.arithmetic.slicing import touched_bits
from qshard.placement.moves import PassRange
from qshard.state.layout import mask_of
from qshard.state.slices import Slice


def timed_actions(rank, slice_bits):
    phase, shard_bits = rank.plan.phases["hamiltonian"], rank.placement.ownership.shard_bits
    for action in rank._one_by_one("hamiltonian"):
        if isinstance(action, PassRange):
            kind = type(phase.passes[action.start])
            touched = touched_bits(phase.passes[action.start], action.layout, shard_bits)
        else:
            moved = (bit for bit, axis in enumerate(action.before) if action.after[bit] != axis)
            kind, touched = type(action), mask_of(moved)
        free = [bit for bit in reversed(range(9, shard_bits)) if not touched >> bit & 1]
        part, began = Slice(mask_of(free[:slice_bits])), perf_counter()
        rank._state._compute(action, "hamiltonian", part)
        seconds = (perf_counter() - began) * (1 << part.bits)
        yield kind.__name__, seconds, rank._workload.nanoseconds(action, phase)


def main(folder, ranks, threads, slice_bits=0, kept=None):
    rank = LoneRank(
        planned(Path(folder), int(ranks), kept and Path(kept)), int(ranks), int(threads)
    )
    list(timed_actions(rank, int(slice_bits)))  # The first time builds the tables.
    nanoseconds, forecast = Counter(), 0.0
    for kind, seconds, expected in timed_actions(rank, int(slice_bits)):
        nanoseconds[kind] += 1e9 * seconds * int(threads) / len(rank._state.work.psi)
        forecast += expected
    parts = ", ".join(f"{kind} {value:.0f}" for kind, value in nanoseconds.items())
    total = f"{nanoseconds.total():.0f} ns a double, forecast {forecast:.0f}"
    print(f"{Path(folder).name} on {threads} threads: {total} ({parts})")


if __name__ == "__main__":
    main(*sys.argv[1:])
