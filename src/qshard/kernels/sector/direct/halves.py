"""Packing and rotating a *half*: one member of each pair, as some rows and columns of a matrix.

`rows` are offsets in the vectors, and `columns` offsets in a row. A packed half is stored row by
row, psi's first. Its partner is packed in the same order.
"""

from qshard.arrays import Floats, Ints
from qshard.kernels.team import finish, take
from qshard.numerics.exact import accumulate
from qshard.numerics.jit import entry, inlined

TICKET_DOUBLES = 1 << 13
COS, SIN, SLOPE_WEIGHT = range(3)


@inlined
def _next_rows(tickets: Ints, rows: Ints, columns: Ints) -> tuple[int, int]:
    height = 1 + TICKET_DOUBLES // len(columns)
    first = height * take(tickets)
    return first, min(first + height, len(rows))


@entry("void(i8[::1], i8, f8[::1], u8[::1], u4[::1], f8[::1])")
def pack_half(
    tickets: Ints, thread: int, vector: Floats, rows: Ints, columns: Ints, packed: Floats
) -> None:
    first, stop = _next_rows(tickets, rows, columns)
    while first < stop:
        for row in range(first, stop):
            line, target = vector[rows[row] :], packed[row * len(columns) :]
            for column in range(len(columns)):
                target[column] = line[columns[column]]
        finish(tickets)
        first, stop = _next_rows(tickets, rows, columns)


@inlined
def _rotate_row(
    line: Floats, columns: Ints, signs: Floats, cos: float, sin: float, partners: Floats
) -> None:
    """Adding zero clears a zero's sign, so that the exchange can leave it out."""
    for column in range(len(columns)):
        place = columns[column]
        line[place] = cos * line[place] + sin * signs[column] * partners[column] + 0.0


@entry(
    "void(i8[::1], i8, f8[::1], f8[::1], u8[::1], f8[::1], u4[::1], f8[::1], f8[::1], f8[:, ::1],"
    " i8[:, ::1])"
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
    sums: Ints,
) -> None:
    """With two rows of `partners` lam is rotated too, and `sums[thread]` gets each term."""
    first, stop = _next_rows(tickets, rows, columns)
    while first < stop:
        for row in range(first, stop):
            at, sin = row * len(columns), row_signs[row] * factors[SIN]
            theirs = partners[0, at:]
            _rotate_row(psi[rows[row] :], columns, column_signs, factors[COS], sin, theirs)
            if len(partners) == 1:
                continue
            line, weight = lam[rows[row] :], row_signs[row] * factors[SLOPE_WEIGHT]
            for column in range(len(columns)):
                term = line[columns[column]] * theirs[column]
                accumulate(sums[thread], weight * column_signs[column] * term)
            _rotate_row(line, columns, column_signs, factors[COS], sin, partners[1, at:])
        finish(tickets)
        first, stop = _next_rows(tickets, rows, columns)
