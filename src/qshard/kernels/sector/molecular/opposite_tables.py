"""The tables of the opposite-spin kernel, and its scratch memory.

| Word | Meaning |
| --- | --- |
| Row | 16 doubles, the *lanes*, that have the same strings in the tile and differ outside it |
| Set | The column strings of the tile that have a given electron count and label |
| Line | The rows of one row string with the set that completes a given label |
| Block | The lines of all row strings with a given electron count |
| Class | Excitations of both sides that have weights only with each other, as symmetry makes them |
| Visit | A column of a source line, with the targets that a class sends it to |
"""

from math import comb
from typing import NamedTuple

from qshard.arrays import Floats, Ints
from qshard.kernels.hamiltonian.multiply import MAX_SOURCES, PANEL_STRIDE, ROW
from qshard.kernels.hamiltonian.totals import TOTALS_DOUBLES
from qshard.kernels.vector import LANES

MAX_LINE = 936
MAX_SIDE = 15
"""The orbitals of each side in a tile."""
MAX_ORDER = 16
LINES_A_SUM = 8
"""A lane's sums enter the exact sums after so many lines. Threads share a block in these units."""

# Columns of `passes`. The tile's axes, columns first, start at AXES.
ROW_SIZE, COLUMN_SIZE, FIRST_SHAPE, END_SHAPE, FIRST_CLASS, END_CLASS = range(6)
FIRST_LINE, FIRST_COLUMN, FIRST_SET, PARTS, AXES = range(6, 11)
PASS_COLUMNS = AXES + 2 * MAX_SIDE

# Columns of `shapes`, which has a row for each pair of electron counts and each label in a tile.
# LINE counts the row strings with fewer electrons, and WIDTH is that of the longest line. A line
# has the set SET ^ its own label. WORK estimates a block's multiply-adds.
ROW_ONES, COLUMN_ONES, LINE, HEIGHT, SET, WIDTH, WORK = range(7)

# Columns of `lines`: the string, its local row bits, the tile's column bits that lie below
# an odd number of its electrons, and its label.
STRING, BITS, BELOW, LINE_LABEL = range(4)

# Columns of `classes`. Each row excitation has SIGNED weights, one for each column excitation and
# one for its negative. If HAS_DIAGONAL, they are followed by one for each column string.
LINKS, BOUNDS, SIGNED, HAS_DIAGONAL, IMAGINARY, CLASS_LABEL = range(6)

# Columns of `links`, which bound the terms that lead to a line. From DIAGONAL on, the line itself
# is their source.
FIRST, DIAGONAL, END = range(3)

# Columns of `terms`.
SOURCE, WEIGHTS, SIGN = range(3)

# Columns of `matrices`. The counts and the label are those of the local bits that a slice leaves
# free. PREFIX holds the global axes that are occupied.
OFFSET, MATRIX_ROW_ONES, MATRIX_COLUMN_ONES, MATRIX_WIDTH, PLANE, PREFIX, MATRIX_LABEL = range(7)

# Entries of `format`. The mask of the axis at each local bit starts at BIT_AXES.
COLUMN_BITS, PLANES, ORDER, MOST_LINES, BIT_AXES = range(5)


class OppositeSpinTables(NamedTuple):
    passes: Ints
    shapes: Ints
    lines: Ints
    columns: Ints
    """The column strings, set by set."""
    sets: Ints
    """Where each starts among its pass's columns."""
    classes: Ints
    links: Ints
    terms: Ints
    bounds: Ints
    """For each class and set, its first visit."""
    visits: Ints
    entries: Ints
    """These two are as `multiply_visits` reads them."""
    weights: Floats
    format: Ints
    row_table: Ints
    column_table: Ints
    """The string tables that number a matrix's rows, and the columns of a row."""


TABLES_TYPE = (
    "Tuple((i8[:, ::1], i8[:, ::1], i8[:, ::1], i8[::1], i8[::1], i8[:, ::1], i4[:, ::1],"
    " i4[:, ::1], i8[::1], u4[:, ::1], u2[:, ::1], f8[::1], i8[::1], i8[::1], i8[::1]))"
)


class Spectators(NamedTuple):
    """The string tables of the local bits in which a pass's lanes differ."""

    rows: Ints
    columns: Ints
    value: int
    """Of the slice, in local bits."""


class Lanes(NamedTuple):
    """Where the lanes of a block lie. In a complex state the last 8 are imaginary parts."""

    widths: Ints
    row_strings: Ints
    """The occupied local row bits outside the tile."""
    odd: Ints
    """For each axis of the tile, the lanes that change sign if it is occupied."""
    bases: Ints
    """By a line's label, the offset of each lane's first column in its matrix's first row."""
    column_signs: Ints
    """For each column string with the block's electron count, the lanes that change sign."""


class OppositeSpinScratch(NamedTuple):
    totals: Ints
    lanes: Lanes
    signs: Ints
    """For each row of one line, the lanes that change sign."""
    slots: Ints
    wanted: Ints
    starts: Ints
    """For each line of the block, the offset of each lane."""
    sums: Floats
    panel: Floats
    y: Floats
    x: Floats


LANES_AT = TOTALS_DOUBLES
SIGNS_AT = LANES_AT + (4 + MAX_ORDER) * ROW + (comb(MAX_SIDE, MAX_SIDE // 2) | 7) + 1
SLOTS_AT = SIGNS_AT + MAX_LINE + LANES
WANTED_AT = SLOTS_AT + ROW
SUMS_AT = WANTED_AT + 2 * MAX_LINE + 4 * ROW
PANEL_AT = SUMS_AT + 2 * ROW
Y_AT = PANEL_AT + MAX_SOURCES * PANEL_STRIDE
STARTS_AT = Y_AT + ROW * MAX_LINE


def scratch_for(lines: int, block_rows: int) -> int:
    """For the most lines in a block, and its most rows if each line had the longest's."""
    return STARTS_AT + ROW * (lines + block_rows + LANES)
