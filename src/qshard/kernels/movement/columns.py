"""Permuting the columns of a sector's matrices in place, a row at a time."""

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Ints
from qshard.kernels.bits import trailing_zeros
from qshard.kernels.movement.instructions import prefetch_line, read_word, write_word
from qshard.kernels.movement.runs import copy_run
from qshard.kernels.strings.numbers import (
    choose,
    label_of,
    next_string,
    number_of,
    plain_string_at,
)
from qshard.kernels.team import finish, take
from qshard.numerics.jit import entry, inlined

Sources = NDArray[np.int32]
"""Lists of the column from which each column of a row comes. Padding comes from padding.

They follow a table of their starts. A list is followed by a number of runs of columns, and then by
the first column and the end of each. Only those columns are permuted, among themselves.
"""

(
    ADDRESS,
    HEIGHT,
    WIDTH,
    SOURCES,  # the number of its list
    ROW_STRINGS,  # their address
    ROW_LABEL,
    ROWS_PER_TICKET,
    STOP_TICKET,
    MATRIX_WORDS,
) = range(9)
"""The rows of a matrix that have one label. They share a list, which so stays in the cache."""

STRINGS_PER_TICKET = 1 << 13


@inlined
def _place_of(string: int, bits: int, table: Ints, segment_starts: Ints) -> int:
    low = bits - trailing_zeros(len(segment_starts))
    place: int = segment_starts[string >> low] + number_of(table, string & ((1 << low) - 1))
    return place


@entry("void(i8[::1], i8, i8[::1], i8, i8[::1], i8[::1], i8[::1], i8[::1], i4[:, ::1])")
def list_sources(
    tickets: Ints,
    thread: int,
    origins: Ints,
    ones: int,
    old_table: Ints,
    old_starts: Ints,
    new_table: Ints,
    new_starts: Ints,
    lists: Sources,
) -> None:
    """For each label, if bit b comes from bit `origins[b]`. A plain row is one segment."""
    bits = len(origins)
    mask, count = (1 << bits) - 1, choose(bits, ones)
    while True:
        first = take(tickets) * STRINGS_PER_TICKET
        if first >= count:
            return
        string = plain_string_at(mask, ones, first)
        for _ in range(min(STRINGS_PER_TICKET, count - first)):
            source, rest = 0, string
            while rest:
                source, rest = source | (1 << origins[trailing_zeros(rest)]), rest & (rest - 1)
            place = _place_of(string, bits, new_table, new_starts)
            lists[label_of(new_table, string), place] = _place_of(
                source, bits, old_table, old_starts
            )
            string = next_string(string, mask)
        finish(tickets)


@inlined
def _permute_row(row: int, width: int, sources: Sources, copy: int, next_row: int) -> None:
    runs = range(width + 1, width + 1 + 2 * sources[width], 2)
    for run in runs:
        start, stop = int(sources[run]), int(sources[run + 1])
        copy_run(row + start, copy + start, stop - start, row + start)
    for run in runs:
        start, stop = int(sources[run]), int(sources[run + 1])
        whole = start + ((stop - start) & -8)
        for first in range(start, whole, 8):
            prefetch_line(next_row + first)
            for column in range(first, first + 8):
                write_word(row + column, read_word(copy + sources[np.uint64(column)]))
        for column in range(whole, stop):
            write_word(row + column, read_word(copy + sources[np.uint64(column)]))


@inlined
def _first_chosen(
    matrix: Ints, row_table: Ints, row: int, stop: int, fixed: int, value: int
) -> int:
    while row < stop:
        string = read_word(matrix[ROW_STRINGS] + row)
        if string & fixed == value and label_of(row_table, string) == matrix[ROW_LABEL]:
            break
        row += 1
    return row


@entry("void(i8[::1], i8, i8[:, ::1], i4[::1], i8[::1], i8[::1], i8, i8)")
def permute_columns(
    tickets: Ints,
    thread: int,
    matrices: Ints,
    sources: Sources,
    row_table: Ints,
    scratch: Ints,
    fixed: int,
    value: int,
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
        width, rows, own = (
            matrix[WIDTH],
            matrix[ROWS_PER_TICKET],
            sources[sources[matrix[SOURCES]] :],
        )
        first = (ticket - (matrices[number - 1, STOP_TICKET] if number else np.int64(0))) * rows
        stop = min(first + rows, matrix[HEIGHT])
        row = _first_chosen(matrix, row_table, first, stop, fixed, value)
        while row < stop:
            following = _first_chosen(matrix, row_table, row + 1, stop, fixed, value)
            here, there = matrix[ADDRESS] + row * width, matrix[ADDRESS] + following * width
            _permute_row(here, width, own, scratch[thread], there if following < stop else here)
            row = following
        finish(tickets)
