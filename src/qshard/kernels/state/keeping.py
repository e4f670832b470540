"""Copies between scattered doubles and a packed array, for what the forward sweep keeps."""

from qshard.arrays import Floats, Ints
from qshard.kernels.checksum import word_of
from qshard.kernels.sector.direct.halves import END_COLUMN, FIRST_COLUMN, OFFSET, PACKED
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.kernels.team import fetch_add, finish, take
from qshard.kernels.vector import LANES, load, store
from qshard.numerics.jit import entry

NOWHERE = (1 << 32) - 1
"""In place of a column: the packed double is zero, and has no scattered one."""


@entry("void(i8[::1], i8, f8[::1], f8[::1])")
def copy_values(tickets: Ints, thread: int, source: Floats, target: Floats) -> None:
    while True:
        start = take(tickets) * TICKET_DOUBLES
        if start >= len(source):
            return
        for index in range(start, min(start + TICKET_DOUBLES, len(source)), LANES):
            store(target, index, load(source, index))
        finish(tickets)


@entry("void(i8[::1], i8, f8[::1], i8[:, ::1], i8, u4[::1], f8[::1], b1, i8, i8[::1])")
def move_rows(
    tickets: Ints,
    thread: int,
    scattered: Floats,
    rows: Ints,
    rows_a_ticket: int,
    columns: Ints,
    packed: Floats,
    packs: bool,
    sign: int,
    checksum: Ints,
) -> None:
    """Pack or unpack rows, whose table is that of `halves`. Add `sign` times their checksum."""
    first, total = take(tickets) * rows_a_ticket, 0
    while first < len(rows):
        for row in range(first, min(first + rows_a_ticket, len(rows))):
            line, run = scattered[rows[row, OFFSET] :], packed[rows[row, PACKED] :]
            own = columns[rows[row, FIRST_COLUMN] : rows[row, END_COLUMN]]
            if packs:
                for at in range(len(own)):
                    run[at] = value = 0.0 if own[at] == NOWHERE else line[own[at]]
                    total += word_of(value)
            else:
                for at in range(len(own)):
                    if own[at] != NOWHERE:
                        line[own[at]] = value = run[at]
                        total += word_of(value)
        finish(tickets)
        first = take(tickets) * rows_a_ticket
    fetch_add(checksum, 0, sign * total)
