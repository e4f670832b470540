"""Signed sums of psi[i] psi[i ^ x] over the indices that show a pattern, tile by tile."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, deposit, next_within, parity
from qshard.kernels.checksum import checksum_of_vectors
from qshard.kernels.hamiltonian import rows as tiled
from qshard.kernels.hamiltonian.lanes import flip_lanes
from qshard.kernels.hamiltonian.rows import gather, list_offsets
from qshard.kernels.team import fetch_add, finish, take
from qshard.kernels.vector import Vector, fma, lane_sum, load, negate_lanes, select, splat
from qshard.numerics.exact import LIMBS, accumulate
from qshard.numerics.jit import entry, inlined, kernel

# Columns of `correlators`. Masks of rows count doubles.
NUMBER, OUTER_FIXED, OUTER_PATTERN, OUTER_Z = range(4)
ROW_FLIP, ROW_FREE, ROW_PATTERN, ROW_Z, LANE_FLIP, LANES_KEPT, LANES_NEGATED = range(4, 11)
ROW_SUM = 11
"""Neighbours that differ only in their lanes and outer axes share one numbered sum over rows."""


def scratch_for(tile_bits: int, correlators: int) -> int:
    return (1 << tiled.MAX_ROW_BITS) + (2 << tile_bits) + LIMBS * correlators


@entry(
    "void(i8[::1], i8, f8[:, ::1], i8[:, ::1], i8[:, ::1], f8[::1], f8[::1], i8, i8[:, ::1],"
    " i8[::1])"
)
def measure_correlators(
    tickets: Ints,
    thread: int,
    scratches: Floats,
    passes: Ints,
    correlators: Ints,
    source: Floats,
    psi: Floats,
    first_index: int,
    sums: Ints,
    copies: Ints,
) -> None:
    """`source` is psi or a copy of its partner."""
    offsets = scratches[thread, : 1 << tiled.MAX_ROW_BITS].view(np.int64)
    scratch = scratches[thread, 1 << tiled.MAX_ROW_BITS :]
    ticket, first_ticket, change = take(tickets), 0, 0
    for pass_row in passes:
        size = 8 << pass_row[tiled.ROW_BITS]
        end_ticket = first_ticket + len(psi) // size
        members = correlators[pass_row[tiled.FIRST] : pass_row[tiled.END]]
        apart = pass_row[tiled.PARTNER] != 0 or source.ctypes.data != psi.ctypes.data
        own, other = scratch[:size], scratch[apart * size :][:size]
        totals = scratch[2 * size :][: LIMBS * len(members)].view(np.int64)
        if ticket < end_ticket:
            list_offsets(pass_row, offsets)
            totals[:] = 0
            while ticket < end_ticket:
                base = deposit(ticket - first_ticket, ~pass_row[tiled.TILE])
                present, checksum = gather(psi, base, offsets, own)
                if present and apart:
                    present, more = gather(source, base ^ pass_row[tiled.PARTNER], offsets, other)
                    checksum += more
                if present:
                    _measure_tile(members, first_index + base, own, other, totals)
                    change += checksum - checksum_of_vectors(scratch[: size + apart * size])
                finish(tickets)
                ticket = take(tickets)
            for slot in range(len(members)):
                for limb in range(LIMBS):
                    fetch_add(sums[members[slot, NUMBER]], limb, totals[LIMBS * slot + limb])
        first_ticket = end_ticket
    fetch_add(copies, 0, change)


@kernel
def _measure_tile(members: Ints, index: int, own: Floats, other: Floats, totals: Ints) -> None:
    row_sum, products = -1, splat(0.0)
    for slot in range(len(members)):
        each = members[slot]
        if index & each[OUTER_FIXED] != each[OUTER_PATTERN]:
            continue
        if each[ROW_SUM] != row_sum:
            row_sum = each[ROW_SUM]
            if each[LANE_FLIP]:
                products = _sum_rows(each, each[LANE_FLIP], own, other)
            else:
                products = _sum_rows(each, 0, own, other)
        signed = negate_lanes(each[LANES_NEGATED] ^ -parity(index & each[OUTER_Z]), products)
        accumulate(totals[LIMBS * slot :], lane_sum(select(each[LANES_KEPT], signed, splat(0.0))))


@inlined
def _sum_rows(each: Ints, lane_flip: int, own: Floats, other: Floats) -> Vector:
    """The two lowest free bits pick one of four sums, whose signs are applied at the end."""
    free, flip, z = each[ROW_FREE], each[ROW_FLIP], each[ROW_Z]
    one = two = 0
    unrolled = bit_count(free) >= 2
    if unrolled:
        one = free & -free
        two = (free ^ one) & -(free ^ one)
        free ^= one | two
    a = b = c = d = splat(0.0)
    rest = 0
    for _ in range(1 << bit_count(free)):
        row, odd = rest | each[ROW_PATTERN], -parity(rest & z)
        a = _add_product(own, other, row, flip, lane_flip, odd, a)
        if unrolled:
            b = _add_product(own, other, row | one, flip, lane_flip, odd, b)
            c = _add_product(own, other, row | two, flip, lane_flip, odd, c)
            d = _add_product(own, other, row | one | two, flip, lane_flip, odd, d)
        rest = next_within(rest, free)
    odd = -parity(one & z)
    return a + negate_lanes(odd, b) + negate_lanes(-parity(two & z), c + negate_lanes(odd, d))


@inlined
def _add_product(
    own: Floats, other: Floats, row: int, flip: int, lane_flip: int, odd: int, total: Vector
) -> Vector:
    partner = flip_lanes(lane_flip, load(other, row ^ flip))
    return fma(negate_lanes(odd, load(own, row)), partner, total)
