"""Keeps values of psi, reduces them modulo a power of two, and restores them from those kept.

Reducing and restoring are exact. A value is restored rightly if the kept one lies within half the
modulus of it. A hash of each value with its index shows whether all were.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.state.digest import KEY_MULTIPLIER
from qshard.kernels.state.indices import mix
from qshard.kernels.team import fetch_add, finish, take
from qshard.numerics.jit import entry, inlined, kernel

KEEP, REDUCE, RESTORE = range(3)
START, FIRST_COLUMN, END_COLUMN, ROW_PLACE, ROW_CONDITION, ROW_INDEX = range(6)
"""The words of a row. The value of its first column lies at START."""
PLACE, CONDITION, INDEX = range(3)
"""The rows of the table of columns. A value is kept if its two conditions are equal, at the sum of
its two places. Otherwise zero stands for it."""


@inlined
def _hash(value: float, index: int) -> int:
    word = int(np.float64(value + 0.0).view(np.int64))
    return mix(word ^ index * KEY_MULTIPLIER) if word else 0


@kernel
def _keep(line: Floats, kept: Floats, places: Ints, conditions: Ints, wanted: int) -> None:
    for at in range(len(line)):
        if conditions[at] == wanted:
            kept[np.uint64(places[at])] = line[at]


@kernel
def _reduce(line: Floats, indices: Ints, row: int, modulus: float, largest: float) -> int:
    total, inverse = 0, 1 / modulus
    for at in range(len(line)):
        value = line[at]
        total += _hash(value, row ^ indices[at])
        line[at] = value - modulus * np.rint(value * inverse) if abs(value) <= largest else value
    return total


@kernel
def _restore(
    line: Floats, kept: Floats, places: Ints, conditions: Ints, wanted: int, modulus: float
) -> int:
    """Return the bits of the largest distance from a kept value."""
    farthest, inverse = 0, 1 / modulus
    for at in range(len(line)):
        residue = line[at]
        near = kept[np.uint64(places[at])] if conditions[at] == wanted else 0.0
        near = near if abs(residue) <= modulus else residue
        line[at] = value = residue + modulus * np.rint((near - residue) * inverse)
        farthest = max(farthest, int(np.float64(abs(value - near)).view(np.int64)))
    return farthest


@kernel
def _hash_line(line: Floats, indices: Ints, row: int) -> int:
    total = 0
    for at in range(len(line)):
        total += _hash(line[at], row ^ indices[at])
    return total


@entry(
    "void(i8[::1], i8, f8[::1], f8[::1], i8[:, ::1], i8, i8[:, ::1], i8[:, ::1], i8, f8, f8,"
    " i8[::1], i8[::1])"
)
def visit_rows(
    tickets: Ints,
    thread: int,
    values: Floats,
    kept: Floats,
    rows: Ints,
    rows_a_ticket: int,
    runs: Ints,
    columns: Ints,
    mode: int,
    modulus: float,
    largest: float,
    hashes: Ints,
    farthest: Ints,
) -> None:
    """Visit the `runs` of columns in each row. Values beyond the `largest` are not reduced.

    `hashes` gains those of the values that are reduced, and loses those of the restored ones.
    `farthest[thread]` rises to the bits of the largest distance that was bridged.
    """
    while True:
        first = take(tickets) * rows_a_ticket
        if first >= len(rows):
            return
        total, far = 0, farthest[thread]
        for number in range(first, min(first + rows_a_ticket, len(rows))):
            row = rows[number]
            own, wanted = kept[row[ROW_PLACE] :], row[ROW_CONDITION]
            for run in range(len(runs)):
                left = max(runs[run, 0], row[FIRST_COLUMN])
                right = max(left, min(runs[run, 1], row[END_COLUMN]))
                line = values[row[START] + left - row[FIRST_COLUMN] :][: right - left]
                places, conditions = columns[PLACE][left:], columns[CONDITION][left:]
                if mode == KEEP:
                    _keep(line, own, places, conditions, wanted)
                elif mode == REDUCE:
                    total += _reduce(line, columns[INDEX][left:], row[ROW_INDEX], modulus, largest)
                else:
                    far = max(far, _restore(line, own, places, conditions, wanted, modulus))
                    total -= _hash_line(line, columns[INDEX][left:], row[ROW_INDEX])
        farthest[thread] = far
        fetch_add(hashes, 0, total)
        finish(tickets)
