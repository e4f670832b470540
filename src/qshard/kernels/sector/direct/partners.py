"""What a direct pass's gate makes of the partners of a half, as their owner will compute it."""

from qshard.arrays import Floats, Ints
from qshard.kernels.sector.direct.halves import (
    COS,
    END_COLUMN,
    FIRST_COLUMN,
    OFFSET,
    PACKED,
    SIN,
    TICKET_DOUBLES,
)
from qshard.kernels.team import finish, take
from qshard.numerics.jit import entry


@entry(
    "void(i8[::1], i8, f8[::1], i8[:, ::1], f8[::1], u4[::1], f8[::1], f8[::1], f8[::1], f8[::1])"
)
def turn_partners(
    tickets: Ints,
    thread: int,
    psi: Floats,
    rows: Ints,
    row_signs: Floats,
    columns: Ints,
    column_signs: Floats,
    factors: Floats,
    partners: Floats,
    turned: Floats,
) -> None:
    """Fill `turned` from psi and its packed `partners`, both as they are before the gate."""
    height = 1 + TICKET_DOUBLES // (rows[0, END_COLUMN] - rows[0, FIRST_COLUMN])
    while True:
        first = height * take(tickets)
        if first >= len(rows):
            return
        for row in range(first, min(first + height, len(rows))):
            left, packed = rows[row, FIRST_COLUMN], rows[row, PACKED] - rows[0, PACKED]
            line, theirs, new = psi[rows[row, OFFSET] :], partners[packed:], turned[packed:]
            own, signs = columns[left : rows[row, END_COLUMN]], column_signs[left:]
            cos, sin = factors[COS], row_signs[row] * factors[SIN]
            for at in range(len(own)):
                new[at] = cos * theirs[at] - sin * signs[at] * line[own[at]]
        finish(tickets)
