"""Hops: single excitations within a side, whose amplitudes depend on every other mode.

An amplitude is a sum of three parts: from side A, from side B, and from the other axes.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import parity
from qshard.kernels.hamiltonian import electron_tables as at
from qshard.kernels.hamiltonian.electron_tables import Block, Scratch, Tables
from qshard.kernels.hamiltonian.multiply import ROW
from qshard.kernels.vector import Vector, fma, load, negate_lanes, splat, store
from qshard.numerics.jit import inlined, kernel

HOPS_AT_ONCE = 4
"""Each string's hops on side A are padded to a multiple of this with a hop of amplitude 0."""


@inlined
def _first_outer_part(block: Block) -> int:
    return ROW * at.MAX_HOPS if block.pass_row[at.LINE_SHIFT] else 0


@inlined
def sum_outer_parts(tables: Tables, scratch: Scratch, block: Block, first_index: int) -> None:
    """The constant comes last, as if from an axis that is always empty."""
    pass_row, sums = block.pass_row, scratch.outer_hops[_first_outer_part(block) :]
    axes = tables.outers[pass_row[at.FIRST_OUTER] : pass_row[at.END_OUTER]]
    sums[: ROW * pass_row[at.HOPS]] = 0.0
    index = at.first_row_of(block, first_index)
    for number in range(len(axes) + 1 if pass_row[at.HOPS] else 0):
        full = 0
        for lane, offset in enumerate(block.lanes[: ROW * (number < len(axes))]):
            full |= parity((index + offset) & axes[number, at.BITS]) << lane
        low, high = negate_lanes(full, splat(1.0)), negate_lanes(full >> 8, splat(1.0))
        amplitudes = tables.values[pass_row[at.HOPS_BY_OUTER] + number * pass_row[at.HOPS] :]
        for hop in range(pass_row[at.HOPS]):
            amplitude = splat(amplitudes[hop])
            store(sums, ROW * hop, fma(low, amplitude, load(sums, ROW * hop)))
            store(sums, ROW * hop + 8, fma(high, amplitude, load(sums, ROW * hop + 8)))


@inlined
def add_hops(tables: Tables, scratch: Scratch, block: Block, line: int) -> None:
    pass_row, values = block.pass_row, tables.values
    outer = scratch.outer_hops[_first_outer_part(block) :]
    string = tables.a_strings[line + pass_row[at.LINE_SHIFT]]
    by_a = values[string[at.HOPS_BY_A] :]
    for hop in range(pass_row[at.HOPS]):
        shared = splat(by_a[hop])
        for half in 0, 8:
            value = load(outer, ROW * hop + half) + shared
            store(scratch.hop_rows, 2 * ROW * hop + half, value)
            store(scratch.hop_rows, 2 * ROW * hop + ROW + half, splat(0.0) - value)
    first, rows = at.span_of(block, at.sector_of(tables, block, line))
    for hop in range(string[at.FIRST_HOP], string[at.END_HOP], HOPS_AT_ONCE):
        for slot in range(HOPS_AT_ONCE):
            source = tables.sources[np.uint64(hop + slot)]
            scratch.slots[3 * slot] = at.start_of(scratch, block, source[at.SOURCE])
            scratch.slots[3 * slot + 1] = ROW * source[at.WEIGHTS]
            scratch.slots[3 * slot + 2] = source[at.WEIGHTS] << pass_row[at.SIDE_B]
        by_b = values[pass_row[at.HOPS_BY_B] + first :]
        _hop_on_a(scratch.slots, rows, scratch.hop_rows, by_b, scratch.x, scratch.y)
    if pass_row[at.HOP_POINTERS] >= 0:
        bounds = tables.pointers[pass_row[at.HOP_POINTERS] + first :][: rows + 1]
        own = scratch.x[at.start_of(scratch, block, line) :]
        _hop_on_b(
            bounds,
            tables.entries,
            values,
            pass_row[at.HOPS_BY_ENTRY],
            scratch.hop_rows,
            own,
            scratch.y,
        )


@kernel
def _hop_on_a(slots: Ints, rows: int, hop_rows: Floats, by_b: Floats, x: Floats, y: Floats) -> None:
    hops = (
        _hop(slots, 0, hop_rows),
        _hop(slots, 3, hop_rows),
        _hop(slots, 6, hop_rows),
        _hop(slots, 9, hop_rows),
    )
    for row in range(rows):
        low, high = load(y, ROW * row), load(y, ROW * row + 8)
        for start, parts, by_low, by_high in hops:
            part = splat(by_b[np.uint64(parts + row)])
            low = fma(by_low + part, load(x, start + ROW * row), low)
            high = fma(by_high + part, load(x, start + ROW * row + 8), high)
        store(y, ROW * row, low)
        store(y, ROW * row + 8, high)


@inlined
def _hop(slots: Ints, slot: int, hop_rows: Floats) -> tuple[int, int, Vector, Vector]:
    place = slots[slot + 1]
    return slots[slot], slots[slot + 2], load(hop_rows, place), load(hop_rows, place + 8)


@kernel
def _hop_on_b(
    bounds: Ints, entries: Ints, values: Floats, parts: int, hop_rows: Floats, x: Floats, y: Floats
) -> None:
    """Entries come in pairs, which keep four sums going."""

    def add(each: int, low: Vector, high: Vector) -> tuple[Vector, Vector]:
        source, place = entries[np.uint64(2 * each)], entries[np.uint64(2 * each + 1)]
        part = splat(values[np.uint64(parts + each)])
        return (
            fma(load(hop_rows, place) + part, load(x, source), low),
            fma(load(hop_rows, place + 8) + part, load(x, source + 8), high),
        )

    for row in range(len(bounds) - 1):
        low, high = load(y, ROW * row), load(y, ROW * row + 8)
        other_low = other_high = splat(0.0)
        for each in range(bounds[row], bounds[row + 1], 2):
            low, high = add(each, low, high)
            other_low, other_high = add(each + 1, other_low, other_high)
        store(y, ROW * row, low + other_low)
        store(y, ROW * row + 8, high + other_high)
