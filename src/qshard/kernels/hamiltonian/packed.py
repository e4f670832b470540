"""Gather and scatter lane by lane, so that any sixteen indices can share a row.

This needs no particular layout, so a small state needs no shuffles.
Which indices share a row depends on the layout, so each lane has its own sum of energy.
"""

import numpy as np

from qshard.arrays import Floats
from qshard.kernels.bits import parity
from qshard.kernels.hamiltonian import electron_tables as at
from qshard.kernels.hamiltonian.blocks import checksum_of_line, rows_of
from qshard.kernels.hamiltonian.electron_tables import Block, Scratch, Tables
from qshard.kernels.hamiltonian.multiply import ROW
from qshard.kernels.vector import fma, lane_sum, load, negate_lanes, prefetch, splat, store
from qshard.numerics.exact import LIMBS, accumulate
from qshard.numerics.jit import inlined

_ROWS_AHEAD = 6


@inlined
def gather_lanes(tables: Tables, scratch: Scratch, block: Block, psi: Floats) -> int:
    """Returns the checksum of the copy."""
    odd_lanes, x, lanes = scratch.odd_lanes, scratch.x, block.lanes
    odd_lanes[0] = start = checksum = 0
    for string in range(1, 1 << block.pass_row[at.SIDE_B]):
        lowest = string & -string
        if string == lowest:
            odd_lanes[string] = _odd_lanes(scratch, block, 1, string)
        else:
            odd_lanes[string] = odd_lanes[lowest] ^ odd_lanes[string ^ lowest]
    for line in range(block.job[at.FIRST_LINE], block.job[at.END_LINE]):
        first, end, _ = rows_of(tables, block, line)
        scratch.starts[line - block.job[at.FIRST_LINE]] = start
        for number in range(end - first):
            here = start + ROW * number
            there, ahead = _places(tables, block, line, number)
            store(x, here, splat(0.0))
            store(x, here + 8, splat(0.0))
            for lane in range(len(lanes)):
                prefetch(psi, ahead + lanes[lane])
                x[np.uint64(here + lane)] = psi[np.uint64(there + lanes[lane])]
        _apply_signs(tables, scratch, block, line, x[start:])
        checksum += checksum_of_line(tables, scratch, block, line)
        start += ROW * ((end - first) | 1)
    return checksum


@inlined
def scatter_lanes(tables: Tables, scratch: Scratch, block: Block, line: int, lam: Floats) -> None:
    """Add the summed line to lam and to the totals, and clear it."""
    first, end, _ = rows_of(tables, block, line)
    x, y, lanes = scratch.x[at.start_of(scratch, block, line) :], scratch.y, block.lanes
    low = high = added = zero = splat(0.0)
    for here in range(0, ROW * (end - first), ROW):
        low = fma(load(x, here), load(y, here), low)
        high = fma(load(x, here + 8), load(y, here + 8), high)
    store(scratch.panel, 0, low)
    store(scratch.panel, 8, high)
    for energy in scratch.panel[: len(lanes)]:
        accumulate(scratch.totals, energy)
    _apply_signs(tables, scratch, block, line, y)
    for number in range(end - first):
        here = ROW * number
        there, ahead = _places(tables, block, line, number)
        for lane in range(len(lanes) if len(lam) else 0):
            prefetch(lam, ahead + lanes[lane])
            lam[np.uint64(there + lanes[lane])] += y[np.uint64(here + lane)]
        added = added + (load(y, here) + load(y, here + 8))
        store(y, here, zero)
        store(y, here + 8, zero)
    accumulate(scratch.totals[LIMBS:], lane_sum(added))


@inlined
def _places(tables: Tables, block: Block, line: int, number: int) -> tuple[int, int]:
    """The row's index in psi, and that of a row that is needed soon."""
    first, end, origin = rows_of(tables, block, line)
    there = origin + tables.b_strings[np.uint64(first + number), at.OFFSET]
    ahead = first + number + _ROWS_AHEAD
    if ahead >= end:
        beyond = ahead - end
        first, end, origin = rows_of(tables, block, min(line + 1, block.job[at.END_LINE] - 1))
        ahead = min(first + beyond, end - 1)
    return there, origin + tables.b_strings[np.uint64(ahead), at.OFFSET]


@inlined
def _odd_lanes(scratch: Scratch, block: Block, side: int, string: int) -> int:
    """The lanes whose sign changes when this string's electrons go first."""
    mask = 0
    for lane in range(len(block.lanes)):
        mask |= parity(string & scratch.above[2 * lane + side]) << lane
    return mask


@inlined
def _apply_signs(tables: Tables, scratch: Scratch, block: Block, line: int, rows: Floats) -> None:
    first, end, _ = rows_of(tables, block, line)
    odd = _odd_lanes(scratch, block, 0, tables.a_strings[line, at.STRING])
    crossed = tables.a_strings[line, at.CROSSED]
    for number in range(end - first):
        string, here = tables.b_strings[np.uint64(first + number), at.STRING], ROW * number
        mask = odd ^ scratch.odd_lanes[np.uint64(string)] ^ -parity(string & crossed)
        store(rows, here, negate_lanes(mask, load(rows, here)))
        store(rows, here + 8, negate_lanes(mask >> 8, load(rows, here + 8)))
