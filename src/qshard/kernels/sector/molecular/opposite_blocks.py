"""Finds the lanes of a block, and copies its lines out of psi and into lam.

The copies apply the signs of the mode order row tile, column tile, others, so that one table of
excitations serves all lanes.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, parity
from qshard.kernels.hamiltonian.multiply import ROW
from qshard.kernels.sector.molecular import opposite_tables as at
from qshard.kernels.sector.molecular.lanes import (
    combine,
    gather_square,
    note_signs,
    scatter_runs,
    unrank,
)
from qshard.kernels.sector.molecular.opposite_tables import OppositeSpinScratch, OppositeSpinTables
from qshard.kernels.vector import LANES, fma, load, negate_lanes, prefetch, splat, store
from qshard.numerics.jit import inlined, kernel

_COLUMNS_AHEAD = 96


@inlined
def _choose(tables: OppositeSpinTables, bits: int, ones: int) -> int:
    return tables.binomials[np.uint64(bits), np.uint64(ones)] if 0 <= ones <= bits else 0


@inlined
def _rank(tables: OppositeSpinTables, string: int) -> int:
    low_bits = tables.format[at.LOW_BITS]
    low = string & ((1 << low_bits) - 1)
    high = tables.high_ranks[np.uint64(bit_count(low)), np.uint64(string >> low_bits)]
    rank: int = tables.low_ranks[np.uint64(low)] + high
    return rank


@inlined
def count_lanes(
    tables: OppositeSpinTables, pass_row: Ints, shape: Ints, matrix: Ints, fixed: int, value: int
) -> tuple[int, int]:
    """The matrix's row strings and column strings outside the tile, within the slice."""
    (rows, row_ones), (columns, column_ones) = _outside(
        tables, pass_row, shape, matrix, fixed, value
    )
    return _choose(tables, bit_count(rows), row_ones), _choose(
        tables, bit_count(columns), column_ones
    )


@inlined
def _outside(
    tables: OppositeSpinTables, pass_row: Ints, shape: Ints, matrix: Ints, fixed: int, value: int
) -> tuple[tuple[int, int], tuple[int, int]]:
    """For the rows and the columns: the bits in which lanes differ, and how many ones they hold."""
    bits = tables.format[at.COLUMN_BITS]
    rows = ((1 << tables.format[at.ROW_BITS]) - 1) & ~pass_row[at.ROW_TILE] & ~(fixed >> bits)
    columns = ((1 << bits) - (1 << pass_row[at.COLUMN_SIZE])) & ~fixed
    row_ones = matrix[at.MATRIX_ROW_ONES] - shape[at.ROW_ONES] - bit_count(value >> bits)
    column_ones = matrix[at.MATRIX_COLUMN_ONES] - shape[at.COLUMN_ONES]
    return (rows, row_ones), (columns, column_ones - bit_count(value & ((1 << bits) - 1)))


@kernel
def find_lanes(
    tables: OppositeSpinTables,
    scratch: OppositeSpinScratch,
    pass_row: Ints,
    shape: Ints,
    matrices: Ints,
    fixed: int,
    value: int,
    first: int,
) -> int:
    """From lane `first` on, through all matrices. Returns how many there are in each plane."""
    lanes, size = scratch.lanes, pass_row[at.COLUMN_SIZE]
    column_bits, room = tables.format[at.COLUMN_BITS], ROW // tables.format[at.PLANES]
    axes = pass_row[at.AXES : at.AXES + size + pass_row[at.ROW_SIZE]]
    lanes.odd[:] = 0
    live = 0
    for matrix in matrices:
        rows, columns = count_lanes(tables, pass_row, shape, matrix, fixed, value)
        (free_rows, row_ones), (free_columns, column_ones) = _outside(
            tables, pass_row, shape, matrix, fixed, value
        )
        while first < rows * columns and live < room:
            row, column = divmod(first, columns)
            row = unrank(tables.binomials, free_rows, bit_count(free_rows), row_ones, row)
            column = unrank(
                tables.binomials, free_columns, bit_count(free_columns), column_ones, column
            )
            row, column = row | (value >> column_bits), column | (value & ((1 << column_bits) - 1))
            base = matrix[at.OFFSET] + _rank(tables, column | ((1 << shape[at.COLUMN_ONES]) - 1))
            occupied = combine(tables.format[at.BIT_AXES :], (row << column_bits) | column)
            for lane in range(live, ROW, room):
                lanes.bases[lane] = base + (lane >= room) * matrix[at.PLANE]
                lanes.widths[lane], lanes.row_strings[lane] = matrix[at.MATRIX_WIDTH], row
                note_signs(lanes.odd, axes, occupied | matrix[at.PREFIX], 1 << lane)
            first, live = first + 1, live + 1
        if live == room:
            break
        first -= rows * columns
    for lane in range(ROW):
        if lane & (room - 1) >= live:  # An idle lane repeats the first.
            lanes.bases[lane], lanes.widths[lane] = lanes.bases[0], lanes.widths[0]
            lanes.row_strings[lane] = lanes.row_strings[0]
    strings = tables.columns[pass_row[at.FIRST_COLUMN] + shape[at.COLUMN] :]
    for column in range(shape[at.WIDTH]):
        lanes.column_signs[column] = combine(lanes.odd, strings[column])
    return live


@inlined
def find_starts(
    tables: OppositeSpinTables, scratch: OppositeSpinScratch, line: Ints, starts: Ints
) -> None:
    lanes = scratch.lanes
    for lane in range(ROW):
        row = _rank(tables, line[at.BITS] | lanes.row_strings[lane])
        starts[lane] = lanes.bases[lane] + row * lanes.widths[lane]


@kernel
def gather(
    tables: OppositeSpinTables,
    scratch: OppositeSpinScratch,
    pass_row: Ints,
    shape: Ints,
    psi: Floats,
) -> None:
    """A line's last square spills into the next line, which is written later."""
    height, width = shape[at.HEIGHT], shape[at.WIDTH]
    lines = tables.lines[pass_row[at.FIRST_LINE] + shape[at.LINE] :]
    strings = tables.columns[pass_row[at.FIRST_COLUMN] + shape[at.COLUMN] :]
    starts, later, column_signs = scratch.starts, scratch.later, scratch.lanes.column_signs
    for number in range(height):
        line, x = lines[number], scratch.x[ROW * width * number :]
        find_starts(tables, scratch, line, starts)
        coming = min(number + 1 + _COLUMNS_AHEAD // width, height - 1)
        find_starts(tables, scratch, lines[coming], later)
        for half in 0, LANES:
            for column in range(0, width, LANES):
                for lane in range(LANES):
                    prefetch(psi, later[np.uint64(half + lane)] + column)
                gather_square(psi, starts[half:], column, x, ROW * column + half, ROW)
        for lane in range(ROW):
            prefetch(psi, later[lane] + width - 1)
        odd, below = (
            combine(scratch.lanes.odd[pass_row[at.COLUMN_SIZE] :], line[at.STRING]),
            line[at.BELOW],
        )
        for column in range(width):
            signs = odd ^ column_signs[column] ^ -parity(below & strings[column])
            store(x, ROW * column, negate_lanes(signs, load(x, ROW * column)))
            store(x, ROW * column + 8, negate_lanes(signs >> 8, load(x, ROW * column + 8)))


@inlined
def scatter(
    tables: OppositeSpinTables,
    scratch: OppositeSpinScratch,
    pass_row: Ints,
    shape: Ints,
    number: int,
    live: int,
    lam: Floats,
) -> None:
    """Adds the line in y to lam, at `scratch.starts`, and to the lanes' sums. Clears y."""
    width, y, sums = shape[at.WIDTH], scratch.y, scratch.sums
    line = tables.lines[pass_row[at.FIRST_LINE] + shape[at.LINE] + number]
    strings = tables.columns[pass_row[at.FIRST_COLUMN] + shape[at.COLUMN] :]
    x, column_signs = scratch.x[ROW * width * number :], scratch.lanes.column_signs
    odd = combine(scratch.lanes.odd[pass_row[at.COLUMN_SIZE] :], line[at.STRING])
    energy_low, energy_high = load(sums, 0), load(sums, 8)
    added_low, added_high, below = load(sums, 16), load(sums, 24), line[at.BELOW]
    for column in range(width):
        low, high = load(y, ROW * column), load(y, ROW * column + 8)
        energy_low = fma(low, load(x, ROW * column), energy_low)
        energy_high = fma(high, load(x, ROW * column + 8), energy_high)
        signs = odd ^ column_signs[column] ^ -parity(below & strings[column])
        low, high = negate_lanes(signs, low), negate_lanes(signs >> 8, high)
        added_low, added_high = added_low + low, added_high + high
        store(y, ROW * column, low)
        store(y, ROW * column + 8, high)
    store(sums, 0, energy_low)
    store(sums, 8, energy_high)
    store(sums, 16, added_low)
    store(sums, 24, added_high)
    if len(lam):
        second = live if tables.format[at.PLANES] == 2 else live - LANES
        scatter_runs(lam, scratch.starts, width, y, ROW, live, True)
        scatter_runs(lam, scratch.starts[LANES:], width, y[LANES:], ROW, second, True)
    for place in range(0, ROW * width, LANES):
        store(y, place, splat(0.0))
