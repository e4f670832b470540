"""Permuting the columns of a sector's matrices in place, a row at a time."""

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.movement.instructions import prefetch_line, read_word, write_word
from qshard.kernels.movement.runs import copy_run
from qshard.kernels.team import finish, take
from qshard.numerics.jit import entry, inlined

ADDRESS, HEIGHT, WIDTH, SOURCES, ROW_STRINGS, ROWS_PER_TICKET, STOP_TICKET, MATRIX_WORDS = range(8)
"""A matrix. `SOURCES` is the address of a list of the column from which each column comes.

The list is followed by a number of runs of columns, and then by the first column and the end of
each. Only those columns are permuted, among themselves.
"""


@inlined
def _permute_row(row: int, width: int, sources: int, copy: int, next_row: int) -> None:
    runs = range(sources + width + 1, sources + width + 1 + 2 * read_word(sources + width), 2)
    for run in runs:
        start, stop = read_word(run), read_word(run + 1)
        copy_run(row + start, copy + start, stop - start, row + start)
    for run in runs:
        start, stop = read_word(run), read_word(run + 1)
        whole = start + ((stop - start) & -8)
        for first in range(start, whole, 8):
            prefetch_line(next_row + first)
            for column in range(first, first + 8):
                write_word(row + column, read_word(copy + read_word(sources + column)))
        for column in range(whole, stop):
            write_word(row + column, read_word(copy + read_word(sources + column)))


@entry("void(i8[::1], i8, i8[:, ::1], i8[::1], i8, i8)")
def permute_columns(
    tickets: Ints, thread: int, matrices: Ints, scratch: Ints, fixed: int, value: int
) -> None:
    """In the rows whose strings have `value` in the bits `fixed`. Scratch has room for a row."""
    number = 0
    while True:
        ticket = take(tickets)
        while number < len(matrices) and ticket >= matrices[number, STOP_TICKET]:
            number += 1
        if number == len(matrices):
            return
        matrix = matrices[number]
        width, rows = matrix[WIDTH], matrix[ROWS_PER_TICKET]
        first = (ticket - (matrices[number - 1, STOP_TICKET] if number else np.int64(0))) * rows
        for row in range(first, min(first + rows, matrix[HEIGHT])):
            if read_word(matrix[ROW_STRINGS] + row) & fixed == value:
                address = matrix[ADDRESS] + row * width
                _permute_row(address, width, matrix[SOURCES], scratch[thread], address + width)
        finish(tickets)
