"""Transposing the submatrices of a table, each within its own words."""

from qshard.arrays import Ints
from qshard.kernels.movement.instructions import transpose
from qshard.kernels.movement.runs import stack_buffer
from qshard.kernels.movement.submatrices import (
    DOUBLES,
    HEADER_WORDS,
    RECORD_WORDS,
    START,
    WIDTH,
    copy_words,
)
from qshard.kernels.team import finish, take
from qshard.numerics.jit import entry

MOST_SIDE_BITS = 10
MOST_SIDE = 252
"""The strings of so many bits with equally many ones. Eight such rows fit a stack buffer."""
SCRATCH_DOUBLES = MOST_SIDE * (MOST_SIDE + 8)


@entry("void(i8[::1], i8, i8[::1], i8[::1])")
def transpose_submatrices(tickets: Ints, thread: int, table: Ints, scratch: Ints) -> None:
    """Afterwards the words of each submatrix are its columns, one after another."""
    copy, columns = scratch[thread], stack_buffer()
    while True:
        at = HEADER_WORDS + take(tickets) * RECORD_WORDS
        if at >= len(table):
            return
        start, doubles, width = table[at + START], table[at + DOUBLES], table[at + WIDTH]
        height = doubles // width
        loads, stores = (width, 2 * width, 4 * width), (height, 2 * height, 4 * height)
        copy_words(table, start, start + doubles, copy, True)
        for first in range(0, width, 8):
            # The last square spills into the next column, so the first must come after it.
            for row in range((height - 1) & -8, -1, -8):
                transpose(copy + row * width + first, loads, columns + row, stores, False)
            stop = min(first + 8, width)
            copy_words(table, start + first * height, start + stop * height, columns, False)
        finish(tickets)
