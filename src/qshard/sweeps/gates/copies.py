"""The table for a copy of a tile through a linear map."""

from collections.abc import Iterable, Sequence
from itertools import accumulate
from operator import xor

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.gates import tables as t
from qshard.kernels.vector import LANE_BITS, LANES
from qshard.numerics.gf2 import Basis, combine, intersection, units


def copy_table(sources: Sequence[int], targets: Sequence[int]) -> Ints:
    """Flipping `sources[j]` in the index that is read flips `targets[j]` in the one written.

    Both span the lanes. The copy goes through the earlier ones fastest.
    """
    reads, writes = Basis(sources), Basis(targets)
    old = [reads.coordinates(lane) for lane in units(LANES - 1)]
    new = [writes.coordinates(lane) for lane in units(LANES - 1)]
    kept = intersection(old, new)
    old_lanes, new_lanes = Basis(kept + old), Basis(kept + new)
    swaps = [a ^ b for a, b in zip(old_lanes.vectors, new_lanes.vectors, strict=True) if a != b]
    rest = swaps + Basis(old + swaps).extend(units((1 << len(sources)) - 1))
    roles = _span(map(old_lanes.coordinates, old))
    landing = _span(combine(targets, each) for each in new_lanes.vectors)
    landing = [landing[role] for role in roles]
    places = [[combine(side, each) for each in rest] for side in (sources, targets)]
    offsets = [_span(side[:LANE_BITS]) for side in places]

    table = [0] * t.COPY_COLUMNS
    table[t.BLOCK_COUNT] = 1 << (len(rest) - LANE_BITS)
    lane_sources = _span(combine(sources, each) for each in new)
    put(table, t.LANE_SOURCES, lane_sources)
    firsts = [read ^ lane_sources[written % LANES] for read, written in zip(*offsets, strict=True)]
    put(table, t.ROW_SOURCES, firsts)
    for bit in range(len(swaps)):
        flags = ((role >> (len(kept) + bit)) & 1 for role in roles)
        table[t.SWAPPED_LANES + bit] = sum(flag << lane for lane, flag in enumerate(flags))
    all_lanes = range(LANES), [landing.index(lane) for lane in range(LANES)]
    for side, own, rows, lanes in zip((t.FROM, t.TO), places, offsets, all_lanes, strict=True):
        put(table, side + t.OFFSETS, [offset & -LANES for offset in rows])
        put(table, side + t.STRIDES, strides(own[LANE_BITS:]))
        orders = [lanes[lane ^ (offset % LANES)] for offset in rows for lane in range(LANES)]
        put(table, side + t.LANE_ORDERS, orders)
    return np.array(table, np.int64)


def _span(vectors: Iterable[int]) -> list[int]:
    """Entry k is the sum of the vectors that the bits of k choose."""
    sums = [0]
    for vector in vectors:
        sums += [each ^ vector for each in sums]
    return sums


def strides(vectors: Iterable[int]) -> list[int]:
    """What changes in a walk through the span when the count reaches so many trailing zeros."""
    return list(accumulate(vectors, xor))


def put(row: list[int], first: int, entries: list[int]) -> None:
    row[first : first + len(entries)] = entries
