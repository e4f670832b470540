"""One trip through several vectors that combines them, and takes their products and digests.

A thread works on a tile of amplitudes at a time, in *registers* of its scratch. Every result
depends on logical indices alone, so it has the same bits in any layout and on any number of ranks.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import parity
from qshard.kernels.checksum import word_of
from qshard.kernels.rotated.addresses import double_at, set_word
from qshard.kernels.state.digest import KEY_MULTIPLIER
from qshard.kernels.state.indices import mix
from qshard.kernels.team import finish, take
from qshard.numerics.jit import entry, inlined, kernel

TILE = 512
TICKET = 64 * TILE
OWN_REGISTERS = 2
"""The first of a thread's scratch hold the keys of the digest, and the diagonal."""

LOAD, STORE, FILL, ADD, DOT, RANDOM, PROJECT, DIVIDE, TURN = range(9)
"""An instruction is a row of its kind, a register and an operand, with a row of three numbers.

| Kind | Operand | Does | Sums |
| --- | --- | --- | --- |
| LOAD, STORE | A vector's address | Copies | Digest, checksum |
| FILL | | Sets the register to the number | |
| ADD | A register | Adds it, times the number | |
| DOT | A register | Multiplies both, and the number | Two halves of each of three digits |
| RANDOM | A seed | Sets it to numbers between -1 and 1 | |
| PROJECT | | Zeroes it where a row's class is not the column's | |
| DIVIDE | | Divides it by max(diagonal times first number - second, third) | |
| TURN | A vector's address | Copies i times it. The number is the imaginary axis's mask | |
"""
INDEX, CLASS, START, DISTANCE = range(4)
"""The rows of the table of a grid's rows. That of its columns has their diagonal in the third.
An imaginary part lies the distance after its real one."""
SUMS = 6
DIGIT_BITS = 50

_FIRST_GRID = 1.5 * 2.0 ** (52 - DIGIT_BITS)
_SECOND_GRID = _FIRST_GRID / (1 << DIGIT_BITS)
_THIRD_GRID = _SECOND_GRID / (1 << DIGIT_BITS)
_RANDOM_UNIT = 2.0**-52


@inlined
def _bits(value: float) -> int:
    return int(np.float64(value).view(np.int64))


@kernel
def _add_digest(values: Floats, keys: Ints, sums: Ints) -> None:
    digest = checksum = 0
    for i in range(len(values)):
        word = _bits(values[i] + 0.0)
        digest += mix(word ^ keys[i]) if word else 0
        checksum += word_of(values[i])
    sums[0] += digest
    sums[1] += checksum


@kernel
def _add_dot(left: Floats, right: Floats, scale: float, sums: Ints) -> None:
    """Cut each scaled product, which is at most 1, into three digits, and add those exactly."""
    first = second = third = 0
    for i in range(len(left)):
        rest = left[i] * right[i] * scale
        first += _bits(rest + _FIRST_GRID) - _bits(_FIRST_GRID)
        rest -= (rest + _FIRST_GRID) - _FIRST_GRID
        second += _bits(rest + _SECOND_GRID) - _bits(_SECOND_GRID)
        rest -= (rest + _SECOND_GRID) - _SECOND_GRID
        third += _bits(rest + _THIRD_GRID) - _bits(_THIRD_GRID)
    for place, digit in enumerate((first, second, third)):
        sums[2 * place] += digit >> 32
        sums[2 * place + 1] += digit & 0xFFFFFFFF


@kernel
def _add_row_terms(diagonal: Ints, row: int, columns: Ints, terms: Ints) -> None:
    """Add the terms that read a row. Each is a column mask, a row mask and a weight, in order."""
    field = 0
    for term in range(len(terms)):
        mask = terms[term, 0]
        field += -terms[term, 2] if parity(row & terms[term, 1]) else terms[term, 2]
        if term + 1 < len(terms) and terms[term + 1, 0] == mask:
            continue
        if mask & (mask - 1):
            for i in range(len(diagonal)):
                diagonal[i] += -field if parity(columns[i] & mask) else field
        else:
            for i in range(len(diagonal)):
                diagonal[i] += -field if columns[i] & mask else field
        field = 0


@kernel
def _along_rows(
    instruction: Ints,
    numbers: Floats,
    register: Floats,
    diagonal: Ints,
    first: int,
    rows: Ints,
    columns: Ints,
    terms: Ints,
) -> None:
    """Carry out an instruction that needs to know where the tile's amplitudes lie."""
    kind, width, done = instruction[0], columns.shape[1], 0
    row, column = first // width, first % width
    while done < len(register):
        own = register[done : done + width - column]
        address = instruction[2] + 8 * (rows[START, row] + column)
        if kind == LOAD:
            for i in range(len(own)):
                own[i] = double_at(address, i)
        elif kind == STORE:
            for i in range(len(own)):
                set_word(address + 8 * i, _bits(own[i]))
        elif kind == TURN:
            mask, distance, indices = int(numbers[0]), rows[DISTANCE, row], columns[INDEX, column:]
            for i in range(len(own)):
                if (rows[INDEX, row] | indices[i]) & mask:
                    own[i] = double_at(address, i - distance)
                else:
                    own[i] = -double_at(address, i + distance)
        elif kind == PROJECT:
            classes, wanted = columns[CLASS, column:], rows[CLASS, row]
            for i in range(len(own)):
                own[i] = own[i] if classes[i] == wanted else 0.0
        else:
            of_columns, unit, shift, least = (
                columns[START, column:],
                numbers[0],
                numbers[1],
                numbers[2],
            )
            for i in range(len(own)):
                diagonal[i] = of_columns[i]
            _add_row_terms(diagonal[: len(own)], rows[INDEX, row], columns[INDEX, column:], terms)
            for i in range(len(own)):
                own[i] /= max(diagonal[i] * unit - shift, least)
        row, column, done = row + 1, 0, done + len(own)


@kernel
def _fill_keys(keys: Ints, first: int, rows: Ints, columns: Ints) -> None:
    row, column, done = first // len(columns), first % len(columns), 0
    while done < len(keys):
        own, indices, base = keys[done : done + len(columns) - column], columns[column:], rows[row]
        for i in range(len(own)):
            own[i] = (base + indices[i] + 1) * KEY_MULTIPLIER
        row, column, done = row + 1, 0, done + len(own)


@entry("void(i8[::1], i8, f8[:, ::1], i8[:, ::1], f8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, :, ::1])")  # fmt: skip  # noqa: E501
def combine_grid(
    tickets: Ints,
    thread: int,
    scratch: Floats,
    instructions: Ints,
    numbers: Floats,
    rows: Ints,
    columns: Ints,
    terms: Ints,
    sums: Ints,
) -> None:
    """Run the instructions on a grid. Each adds to its row of `sums[thread]`."""
    size, registers = rows.shape[1] * columns.shape[1], scratch[thread]
    words = registers.view(np.int64)
    while True:
        start = take(tickets) * TICKET
        if start >= size:
            return
        for first in range(start, min(start + TICKET, size), TILE):
            count = min(TILE, size - first)
            keys, diagonal = words[:count], words[TILE:]
            _fill_keys(keys, first, rows[INDEX], columns[INDEX])
            for at in range(len(instructions)):
                kind, operand, number = instructions[at, 0], instructions[at, 2], numbers[at, 0]
                own = registers[instructions[at, 1] * TILE :][:count]
                if kind == FILL:
                    for i in range(count):
                        own[i] = number
                elif kind == ADD:
                    other = registers[operand * TILE :]
                    for i in range(count):
                        own[i] += number * other[i]
                elif kind == DOT:
                    _add_dot(own, registers[operand * TILE :], number, sums[thread, at])
                elif kind == RANDOM:
                    for i in range(count):
                        own[i] = (mix(mix(keys[i]) + operand) >> 11) * _RANDOM_UNIT
                else:
                    _along_rows(
                        instructions[at], numbers[at], own, diagonal, first, rows, columns, terms
                    )
                if kind <= STORE:
                    _add_digest(own, keys, sums[thread, at])
        finish(tickets)


@entry("void(i8[::1], i8, f8[::1], i8[::1], i8[::1], i8)")
def cycle_rows(
    tickets: Ints, thread: int, values: Floats, starts: Ints, bounds: Ints, width: int
) -> None:
    """Give each row the values of the next in its cycle, whose `starts` lie between two bounds."""
    while True:
        cycle = take(tickets)
        if cycle >= len(bounds) - 1:
            return
        for member in range(bounds[cycle], bounds[cycle + 1] - 1):
            one, other = values[starts[member] :], values[starts[member + 1] :]
            for i in range(width):
                one[i], other[i] = other[i], one[i]
        finish(tickets)
