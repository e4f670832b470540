"""Times one hop and one turn of a real shard under other constants, in turn.

    PYTHONPATH=. python journal/rotated-traffic/variants.py FOLDER RANKS THREADS [BITS] [PLAN]

It prints nanoseconds of processor time for each double, on a slice that fixes so many `BITS`.
"""

import gc
import sys
from collections import defaultdict
from pathlib import Path
from time import process_time
from unittest.mock import patch

from benchmarks.shard_time import LoneRank, planned
from qshard.arithmetic.rotated_full import BandPass, TurnPass
from qshard.arithmetic.slicing import touched_bits
from qshard.numerics.checksums import checked_cache
from qshard.placement.moves import PassRange
from qshard.state.layout import mask_of
from qshard.state.slices import Slice
from qshard.sweeps.hamiltonian import bands, turns
from qshard.sweeps.rotated import core_order, cores, fetches, program

VARIANTS = [
    (BandPass, core_order, "_MOST_ASCENDING_CORES", 1 << 30),
    (BandPass, core_order, "_MIDDLE_ORBITALS", 6),
    (BandPass, core_order, "_MIDDLE_ORBITALS", 8),
    (BandPass, fetches, "_CORES_IN_CACHE", 8000),
    (TurnPass, program, "_MOST_CACHED_ROWS", 8192),
    (TurnPass, program, "_MOST_CACHED_ROWS", 0),
    (TurnPass, turns, "_SEGMENT_ROWS", 1000),
]


def forget_tables():
    for builder in cores.cores_of, fetches.fetches_of:
        builder.__closure__[0].cell_contents.cache_clear()
    for sweep in gc.get_objects():
        if type(sweep) in (bands.BandSweep, turns.TurnSweep):
            sweep._calls = checked_cache()(sweep._make_calls)


def nanoseconds(rank, kind, slice_bits):
    """Time the third pass of a kind from the end, which lies inside a visit."""
    passes, shard_bits = rank.plan.phases["hamiltonian"].passes, rank.placement.ownership.shard_bits
    ranges = [action for action in rank._one_by_one("hamiltonian") if isinstance(action, PassRange)]
    action = [action for action in ranges if isinstance(passes[action.start], kind)][-3]
    touched = touched_bits(passes[action.start], action.layout, shard_bits)
    free = [bit for bit in reversed(range(9, shard_bits)) if not touched >> bit & 1]
    part, began = Slice(mask_of(free[:slice_bits])), process_time()
    rank._state._compute(action, "hamiltonian", part)
    return 1e9 * (process_time() - began) * (1 << part.bits) / len(rank._state.work.psi)


def main(folder, ranks, threads, slice_bits=0, kept=None):
    plan = planned(Path(folder), int(ranks), kept and Path(kept))
    rank, times = LoneRank(plan, int(ranks), int(threads)), defaultdict(list)
    for kind, module, name, value in VARIANTS * 3:
        with patch.object(module, name, value):
            forget_tables()
            best = min(nanoseconds(rank, kind, int(slice_bits)) for _ in range(3))
        times[name, value].append(round(best, 1))
    for variant, own in times.items():
        print(*variant, own)


if __name__ == "__main__":
    main(*sys.argv[1:])
