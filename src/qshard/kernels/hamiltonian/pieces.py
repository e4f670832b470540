"""Copies pieces of blocks out of psi, and adds their results to lam.

A piece is a rectangle in a buffer. In the vector, its entry (i, j) lies at a corner plus the
offsets of row i and of column j. Pieces that share cache lines form a group, and a ticket takes a
few rows or columns of all pieces of a group, so that each line comes from memory once.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.team import finish, take
from qshard.kernels.vector import LANES, prefetch
from qshard.numerics.jit import entry

CORNER, FIRST_ROW, HEIGHT, FIRST_COLUMN, WIDTH, START, STRIDE = range(7)
"""The words of a piece. The last two place it in the buffers."""
FIRST_TICKET, FIRST_PIECE, LINES_A_TICKET = range(3)
"""The rows of the table of groups. A last column closes the first two."""
GATHER, ADD, TAKE, PUT = range(4)
"""What is done. The last three find each piece at the same place in the other half of the buffers:
they add it to the vector, take it from there, or put it there as if added to zero."""
_AHEAD = 2
"""Rows. The processor cannot foresee where they lie."""


@entry("void(i8[::1], i8, f8[::1], f8[::1], i8[:, ::1], i8[:, ::1], i8[::1], i8[::1], b1, i8)")
def move_pieces(
    tickets: Ints,
    thread: int,
    vector: Floats,
    buffers: Floats,
    pieces: Ints,
    groups: Ints,
    rows: Ints,
    columns: Ints,
    by_rows: bool,
    mode: int,
) -> None:
    """Move all pieces between the vector and the buffers."""
    shift, group = 0 if mode == GATHER else len(buffers) // 2, 0
    while True:
        ticket = take(tickets)
        if ticket >= groups[FIRST_TICKET, groups.shape[1] - 1]:
            return
        while groups[FIRST_TICKET, group + 1] <= ticket:
            group += 1
        first = (ticket - groups[FIRST_TICKET, group]) * groups[LINES_A_TICKET, group]
        end = first + groups[LINES_A_TICKET, group]
        for number in range(groups[FIRST_PIECE, group], groups[FIRST_PIECE, group + 1]):
            piece = pieces[number]
            top, bottom, left, right = 0, piece[HEIGHT], 0, piece[WIDTH]
            if by_rows:
                top, bottom = first, min(end, bottom)
            else:
                left, right = first, min(end, right)
            offsets = columns[piece[FIRST_COLUMN] + left : piece[FIRST_COLUMN] + right]
            start = (piece[START] + shift) % len(buffers) + left
            for row in range(top, bottom):
                scattered = vector[piece[CORNER] + rows[piece[FIRST_ROW] + row] :]
                line = buffers[start + row * piece[STRIDE] :]
                later = piece[CORNER] + rows[min(piece[FIRST_ROW] + row + _AHEAD, len(rows) - 1)]
                for column in range(0, len(offsets), LANES):
                    prefetch(line, _AHEAD * piece[STRIDE] + column)
                for column in range(len(offsets)):
                    prefetch(vector, later + offsets[column])
                    if mode == ADD:
                        scattered[np.uint64(offsets[column])] += line[column]
                    elif mode == PUT:
                        scattered[np.uint64(offsets[column])] = 0.0 + line[column]
                    else:
                        line[column] = scattered[np.uint64(offsets[column])]
        finish(tickets)
