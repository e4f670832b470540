"""Finds the lanes of a block, and copies its lines out of psi and into lam.

The copies apply the signs of the mode order row tile, column tile, others, so that one table of
excitations serves all lanes.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import parity
from qshard.kernels.checksum import checksum_of_vectors
from qshard.kernels.hamiltonian.multiply import ROW
from qshard.kernels.sector.molecular import opposite_tables as at
from qshard.kernels.sector.molecular.lanes import combine, gather_signed, note_signs, scatter_runs
from qshard.kernels.sector.molecular.opposite_tables import (
    OppositeSpinScratch,
    OppositeSpinTables,
    Spectators,
)
from qshard.kernels.strings.numbers import count_of, number_of, string_at
from qshard.kernels.vector import LANES, fma, load, negate_lanes, prefetch, splat, store
from qshard.numerics.jit import inlined, kernel

_COLUMNS_AHEAD = 96


@inlined
def _outside(shape: Ints, matrix: Ints, order: int) -> tuple[int, int, int]:
    """The ones of a lane's rows and of its columns, and the label of both together."""
    return (
        matrix[at.MATRIX_ROW_ONES] - shape[at.ROW_ONES],
        matrix[at.MATRIX_COLUMN_ONES] - shape[at.COLUMN_ONES],
        matrix[at.MATRIX_LABEL] ^ (shape[at.SET] & (order - 1)),
    )


@kernel
def count_lanes(spectators: Spectators, shape: Ints, matrices: Ints, order: int) -> int:
    lanes = 0
    for matrix in matrices:
        row_ones, column_ones, label = _outside(shape, matrix, order)
        for own in range(order):
            rows = count_of(spectators.rows, row_ones, own)
            lanes += rows * count_of(spectators.columns, column_ones, label ^ own)
    return lanes


@kernel
def find_lanes(
    tables: OppositeSpinTables,
    scratch: OppositeSpinScratch,
    pass_row: Ints,
    shape: Ints,
    spectators: Spectators,
    matrices: Ints,
    first: int,
) -> int:
    """From lane `first` on, through all matrices. Returns how many there are in each plane."""
    lanes, order = scratch.lanes, tables.format[at.ORDER]
    bits, room = tables.format[at.COLUMN_BITS], ROW // tables.format[at.PLANES]
    axes = pass_row[at.AXES :][: pass_row[at.COLUMN_SIZE] + pass_row[at.ROW_SIZE]]
    sets, strings = (
        tables.sets[pass_row[at.FIRST_SET] :],
        tables.columns[pass_row[at.FIRST_COLUMN] :],
    )
    lanes.odd[:] = 0
    live = 0
    for number in range(len(matrices) * order):
        matrix, own = matrices[number // order], number & (order - 1)
        row_ones, column_ones, label = _outside(shape, matrix, order)
        columns = count_of(spectators.columns, column_ones, label ^ own)
        count = columns * count_of(spectators.rows, row_ones, own)
        while first < count and live < room:
            row, column = divmod(first, columns)
            row = string_at(spectators.rows, row_ones, own, row) | (spectators.value >> bits)
            column = string_at(spectators.columns, column_ones, label ^ own, column)
            column |= spectators.value & ((1 << bits) - 1)
            occupied = combine(tables.format[at.BIT_AXES :], (row << bits) | column)
            for lane in range(live, ROW, room):
                lanes.widths[lane], lanes.row_strings[lane] = matrix[at.MATRIX_WIDTH], row
                note_signs(lanes.odd, axes, occupied | matrix[at.PREFIX], 1 << lane)
                base = matrix[at.OFFSET] + (lane >= room) * matrix[at.PLANE]
                for line_label in range(order):
                    start, end = sets[shape[at.SET] ^ line_label :][:2]
                    run = (
                        number_of(tables.column_table, column | strings[start])
                        if start < end
                        else 0
                    )
                    lanes.bases[ROW * line_label + lane] = base + run
            first, live = first + 1, live + 1
        if live == room:
            break
        first -= count
    for lane in range(ROW):
        if lane & (room - 1) >= live:  # An idle lane repeats the first.
            lanes.widths[lane], lanes.row_strings[lane] = lanes.widths[0], lanes.row_strings[0]
            for line_label in range(order):
                lanes.bases[ROW * line_label + lane] = lanes.bases[ROW * line_label]
    start, end = sets[shape[at.SET] & -order], sets[(shape[at.SET] & -order) + order]
    for column in range(start, end):
        lanes.column_signs[column - start] = combine(lanes.odd, strings[column])
    lines = tables.lines[pass_row[at.FIRST_LINE] + shape[at.LINE] :]
    for number in range(shape[at.HEIGHT]):
        line, starts = lines[number], scratch.starts[ROW * number :]
        bases = lanes.bases[ROW * line[at.LINE_LABEL] :]
        for lane in range(ROW):
            row = number_of(tables.row_table, line[at.BITS] | lanes.row_strings[lane])
            starts[lane] = bases[lane] + row * lanes.widths[lane]
    return live


@inlined
def columns_of(
    tables: OppositeSpinTables, pass_row: Ints, shape: Ints, label: int
) -> tuple[int, int]:
    """Of a line with this label: its first column string, and how many it has."""
    place = np.uint64(pass_row[at.FIRST_SET] + (shape[at.SET] ^ label))
    return tables.sets[place], tables.sets[place + np.uint64(1)] - tables.sets[place]


@inlined
def _find_signs(
    tables: OppositeSpinTables,
    scratch: OppositeSpinScratch,
    pass_row: Ints,
    shape: Ints,
    line: Ints,
) -> int:
    """Fills `scratch.signs`, and returns the line's width."""
    first, width = columns_of(tables, pass_row, shape, line[at.LINE_LABEL])
    lowest = tables.sets[pass_row[at.FIRST_SET] + (shape[at.SET] & -tables.format[at.ORDER])]
    strings, signs = tables.columns[pass_row[at.FIRST_COLUMN] + first :], scratch.signs
    column_signs, below = scratch.lanes.column_signs[first - lowest :], line[at.BELOW]
    odd = combine(scratch.lanes.odd[pass_row[at.COLUMN_SIZE] :], line[at.STRING])
    for column in range(np.uint64(width)):
        signs[column] = odd ^ column_signs[column] ^ -parity(below & strings[column])
    return width


@kernel
def gather(
    tables: OppositeSpinTables,
    scratch: OppositeSpinScratch,
    pass_row: Ints,
    shape: Ints,
    psi: Floats,
) -> int:
    """Returns the checksum of the copy, with all that lies between its lines.

    A line's last square may spill into the next line, which is written later.
    """
    height, stride, checksum = shape[at.HEIGHT], shape[at.WIDTH], 0
    lines = tables.lines[pass_row[at.FIRST_LINE] + shape[at.LINE] :]
    for number in range(height):
        width = _find_signs(tables, scratch, pass_row, shape, lines[number])
        x, starts = scratch.x[ROW * stride * number :], scratch.starts[ROW * number :]
        later = scratch.starts[ROW * min(number + 1 + _COLUMNS_AHEAD // stride, height - 1) :]
        for half in 0, LANES:
            for column in range(0, width, LANES):
                for lane in range(LANES):
                    prefetch(psi, later[np.uint64(half + lane)] + column)
                signs, place = scratch.signs[column:], ROW * column + half
                gather_signed(psi, starts[half:], column, x, place, ROW, signs, 0, half)
        for lane in range(ROW):
            prefetch(psi, later[lane] + width - 1)
        checksum += checksum_of_vectors(x[: ROW * stride])
    return checksum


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
    """Adds the line in y to lam, and to the lanes' sums. Clears y."""
    line = tables.lines[pass_row[at.FIRST_LINE] + shape[at.LINE] + number]
    width, y, sums = _find_signs(tables, scratch, pass_row, shape, line), scratch.y, scratch.sums
    x, starts = scratch.x[ROW * shape[at.WIDTH] * number :], scratch.starts[ROW * number :]
    energy_low, energy_high = load(sums, 0), load(sums, 8)
    added_low, added_high = load(sums, 16), load(sums, 24)
    for column in range(width):
        low, high = load(y, ROW * column), load(y, ROW * column + 8)
        energy_low = fma(low, load(x, ROW * column), energy_low)
        energy_high = fma(high, load(x, ROW * column + 8), energy_high)
        signs = scratch.signs[np.uint64(column)]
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
        scatter_runs(lam, starts, width, y, ROW, live, True)
        scatter_runs(lam, starts[LANES:], width, y[LANES:], ROW, second, True)
    for place in range(0, ROW * width, LANES):
        store(y, place, splat(0.0))
