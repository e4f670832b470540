"""Keeps values of psi, reduces them modulo a power of two, and restores them from those kept.

Reducing and restoring are exact. A value is restored rightly if the kept one lies within half the
modulus of it. A hash of each value with its index shows whether all were.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.state.digest import KEY_MULTIPLIER
from qshard.kernels.state.indices import mix
from qshard.kernels.team import fetch_add, finish, take
from qshard.kernels.vector import LANES, prefetch
from qshard.numerics.jit import entry, inlined, kernel

_DOUBLES_AHEAD = 1024
BATCH_DOUBLES = 64
"""Each batch first asks for memory that later ones need. Longer ones ask for too much at once."""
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
def _gather(near: Floats, kept: Floats, places: Ints, conditions: Ints, wanted: int) -> None:
    for at in range(len(near)):
        near[at] = kept[np.uint64(places[at])] if conditions[at] == wanted else 0.0


@kernel
def _restore(
    line: Floats, near: Floats, indices: Ints, row: int, modulus: float
) -> tuple[int, int]:
    """Return the values' hashes, and the bits of their largest distance from the `near` ones."""
    total, farthest, inverse = 0, 0, 1 / modulus
    for at in range(len(near)):
        residue = line[at]
        other = near[at] if abs(residue) <= modulus else residue
        line[at] = value = residue + modulus * np.rint((other - residue) * inverse)
        total += _hash(value, row ^ indices[at])
        farthest = max(farthest, int(np.float64(abs(value - other)).view(np.int64)))
    return total, farthest


@entry(
    "void(i8[::1], i8, f8[::1], f8[::1], i8[:, ::1], i8, i8[:, ::1], i8[:, ::1], i8, f8, f8,"
    " i8[::1], i8[::1], f8[:, ::1])"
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
    batches: Floats,
) -> None:
    """Visit the `runs` of columns in each row. Values beyond the `largest` are not reduced.

    `hashes` gains those of the values that are reduced, and loses those of the restored ones.
    `farthest[thread]` rises to the bits of the largest distance that was bridged.
    `batches[thread]` takes some kept values at a time, so that the rest can be done in vectors.
    """
    while True:
        first = take(tickets) * rows_a_ticket
        if first >= len(rows):
            return
        total, far = 0, farthest[thread]
        for number in range(first, min(first + rows_a_ticket, len(rows))):
            row = rows[number]
            own, wanted = kept[row[ROW_PLACE] :], row[ROW_CONDITION]
            next_place = rows[min(number + 1, len(rows) - 1), ROW_PLACE]
            for run in range(len(runs)):
                left = max(runs[run, 0], row[FIRST_COLUMN])
                right = max(left, min(runs[run, 1], row[END_COLUMN]))
                line = values[row[START] + left - row[FIRST_COLUMN] :][: right - left]
                for at in range(0, len(line), BATCH_DOUBLES):
                    part, column = line[at : at + BATCH_DOUBLES], left + at
                    places, conditions = columns[PLACE][column:], columns[CONDITION][column:]
                    indices = columns[INDEX][column:]
                    for index in range(0, len(part), LANES):
                        prefetch(part, index + _DOUBLES_AHEAD)
                        if mode != REDUCE:
                            prefetch(kept, next_place + column + index)
                    if mode == KEEP:
                        _keep(part, own, places, conditions, wanted)
                    elif mode == REDUCE:
                        total += _reduce(part, indices, row[ROW_INDEX], modulus, largest)
                    else:
                        near = batches[thread][: len(part)]
                        _gather(near, own, places, conditions, wanted)
                        hashed, distance = _restore(part, near, indices, row[ROW_INDEX], modulus)
                        total, far = total - hashed, max(far, distance)
        farthest[thread] = far
        fetch_add(hashes, 0, total)
        finish(tickets)
