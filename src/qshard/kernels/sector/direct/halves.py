"""Packing and rotating a *half*: one member of each pair, as some rows and columns of a matrix.

`rows` are offsets in the vectors, and `columns` offsets in a row. Rows of one label follow each
other, and have the same range of `columns`. A packed half is stored row by row, psi's first. Its
partner is packed in the same order.
"""

from qshard.arrays import Floats, Ints
from qshard.kernels.sector.direct.exact_batches import BATCH_TERMS, accumulate_batch
from qshard.kernels.sector.direct.lines import Lines, pack_line, rotate_line
from qshard.kernels.state.rounding import round_run
from qshard.kernels.team import fetch_add, finish, take
from qshard.kernels.vector import LANES
from qshard.numerics.jit import entry, inlined

TICKET_DOUBLES = 1 << 14
SCRATCH_DOUBLES = BATCH_TERMS + LANES
COS, SIN, SLOPE_WEIGHT = range(3)
OFFSET, FIRST_COLUMN, END_COLUMN, PACKED = range(4)
"""The table of rows. PACKED, less that of the first row, is the row's place in the packed half."""


@inlined
def _next_rows(tickets: Ints, rows: Ints) -> tuple[int, int]:
    height = 1 + TICKET_DOUBLES // (rows[0, END_COLUMN] - rows[0, FIRST_COLUMN])
    first = height * take(tickets)
    return first, min(first + height, len(rows))


@inlined
def _lines(vector: Floats, rows: Ints, row: int) -> Lines:
    return vector[rows[row, OFFSET] :], vector[rows[min(row + 1, len(rows) - 1), OFFSET] :]


@entry("void(i8[::1], i8, f8[::1], i8[:, ::1], u4[::1], f8[::1], f8, i8, i8[::1])")
def pack_half(
    tickets: Ints,
    thread: int,
    vector: Floats,
    rows: Ints,
    columns: Ints,
    packed: Floats,
    step: float,
    times: int,
    checksum: Ints,
) -> None:
    """Unless `step` is 0 the copies are rounded, and `checksum` gets their gain so many `times`."""
    (first, stop), change = _next_rows(tickets, rows), 0
    while first < stop:
        for row in range(first, stop):
            own = columns[rows[row, FIRST_COLUMN] : rows[row, END_COLUMN]]
            copies = packed[rows[row, PACKED] - rows[0, PACKED] :][: len(own)]
            pack_line(_lines(vector, rows, row), own, copies)
            if step:
                change += round_run(copies, step, True)[2]
        finish(tickets)
        first, stop = _next_rows(tickets, rows)
    fetch_add(checksum, 0, times * change)


@entry(
    "void(i8[::1], i8, f8[::1], f8[::1], i8[:, ::1], f8[::1], u4[::1], f8[::1], f8[::1],"
    " f8[:, ::1], f8[:, ::1], i8[:, ::1], i8[::1])"
)
def rotate_half(
    tickets: Ints,
    thread: int,
    psi: Floats,
    lam: Floats,
    rows: Ints,
    row_signs: Floats,
    columns: Ints,
    column_signs: Floats,
    factors: Floats,
    partners: Floats,
    scratches: Floats,
    sums: Ints,
    checksum: Ints,
) -> None:
    """With two rows of `partners` lam is rotated too, and `sums[thread]` gets each term.

    `checksum` is then that of the copies. psi comes last, so that its copy is summed after its use.
    """
    (first, stop), terms, change = _next_rows(tickets, rows), scratches[thread], 0
    while first < stop:
        for row in range(first, stop):
            sin, weight = row_signs[row] * factors[SIN], row_signs[row] * factors[SLOPE_WEIGHT]
            end, packed = rows[row, END_COLUMN], rows[row, PACKED] - rows[0, PACKED]
            for start in range(rows[row, FIRST_COLUMN], end, BATCH_TERMS):
                own, signs = columns[start : min(end, start + BATCH_TERMS)], column_signs[start:]
                at = packed + start - rows[row, FIRST_COLUMN]
                turn, lines, theirs = (factors[COS], sin), _lines(psi, rows, row), partners[0, at:]
                if len(partners) == 1:
                    change += rotate_line(lines, own, signs, turn, theirs, terms, False)
                    continue
                of_lam, copy = _lines(lam, rows, row), partners[1, at:]
                change += rotate_line(of_lam, own, signs, turn, copy, terms, True)
                for column in range(len(own)):
                    terms[column] = weight * signs[column] * (terms[column] * theirs[column])
                accumulate_batch(sums[thread], terms, len(own))
                change += rotate_line(lines, own, signs, turn, theirs, terms, True)
        finish(tickets)
        first, stop = _next_rows(tickets, rows)
    fetch_add(checksum, 0, change)


@entry("void(i8[::1], i8[::1])")
def add_atomically(total: Ints, addend: Ints) -> None:
    """A direct pass may run in the background, while other passes add to the same angle's sum."""
    for limb in range(len(total)):
        fetch_add(total, limb, addend[limb])
