"""Copies between the matrices of a rank's shards and a block in scratch.

A block holds its submatrices row by row, with rows and columns in ascending order of their
patterns. An element is a vector of lanes from psi, and in the adjoint one from lam after it.
"""

from typing import Any

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.sector.gates.instructions import (
    prefetch_to_write,
    transposed,
)
from qshard.kernels.vector import LANES, load, prefetch, splat, store, store_lanes, word
from qshard.numerics.jit import inlined, kernel

_LINES_AHEAD = 24
_unsigned = np.uint64
"""Such an index needs no test for wrapping round."""
_Rows = tuple[Ints, int, int]
"""Where a submatrix's rows start in the vectors, their number, and their distance in the block."""


@inlined
def _copy_square(
    state: Floats, at: Any, column: int, line: Floats, slots: Ints, count: int, reading: bool
) -> None:
    """Up to 8 columns of each lane, whose rows start `at` these places."""
    if reading:
        square = transposed(
            (
                load(state, at[0] + column),
                load(state, at[1] + column),
                load(state, at[2] + column),
                load(state, at[3] + column),
                load(state, at[4] + column),
                load(state, at[5] + column),
                load(state, at[6] + column),
                load(state, at[7] + column),
            )
        )
        for each in range(LANES - 1, -1, -1):
            store(line, word(slots, min(each, count - 1)), square[each])
        return
    square = transposed(
        (
            load(line, word(slots, 0)),
            load(line, word(slots, min(1, count - 1))),
            load(line, word(slots, min(2, count - 1))),
            load(line, word(slots, min(3, count - 1))),
            load(line, word(slots, min(4, count - 1))),
            load(line, word(slots, min(5, count - 1))),
            load(line, word(slots, min(6, count - 1))),
            load(line, word(slots, min(7, count - 1))),
        )
    )
    # Unused lanes have the places of lane 0, which is therefore written last.
    for lane in range(LANES - 1, -1, -1):
        # Adding zero clears a zero's sign, which depends on what the other lanes needed.
        value = square[lane] + splat(0.0)
        if count == LANES:
            store(state, at[lane] + column, value)
        else:
            store_lanes(state, at[lane] + column, value, (1 << count) - 1)


@inlined
def _of_lanes(starts: Ints, runs: Ints, run: int) -> Any:
    return (
        word(starts, 0) + word(runs, run),
        word(starts, 1) + word(runs, run + 1),
        word(starts, 2) + word(runs, run + 2),
        word(starts, 3) + word(runs, run + 3),
        word(starts, 4) + word(runs, run + 4),
        word(starts, 5) + word(runs, run + 5),
        word(starts, 6) + word(runs, run + 6),
        word(starts, 7) + word(runs, run + 7),
    )


@inlined
def _prefetch_lanes(state: Floats, at: Any, column: int, reading: bool) -> None:
    for lane in range(LANES):
        if reading:
            prefetch(state, at[lane] + column)
        else:
            prefetch_to_write(state, at[lane] + column)


@inlined
def _copy_by_squares(
    state: Floats, own: Ints, later: Ints, runs: Ints, slots: Ints, line: Floats, reading: bool
) -> None:
    """One row, while a `later` one is prefetched."""
    for run in range(0, len(runs), t.RUN_WORDS):
        at, coming = _of_lanes(own, runs, run), _of_lanes(later, runs, run)
        first, length = word(runs, run + LANES), word(runs, run + LANES + 1)
        _prefetch_lanes(state, coming, length - 1, reading)
        if length < LANES:
            _prefetch_lanes(state, coming, 0, reading)
            _copy_square(state, at, 0, line, slots[_unsigned(first) :], length, reading)
            continue
        for line_start in range(0, length, LANES):
            column = min(line_start, length - LANES)  # The last square overlaps the one before.
            _prefetch_lanes(state, coming, line_start, reading)
            _copy_square(
                state, at, column, line, slots[_unsigned(first + column) :], LANES, reading
            )


@inlined
def _copy_by_lines(
    state: Floats, rows: _Rows, blocks: int, block_doubles: int, lines: Floats, reading: bool
) -> None:
    """One column, whose lanes are adjacent in so many blocks."""
    starts, height, stride = rows
    ahead = min(height - 1, 2 + _LINES_AHEAD // blocks)
    for each in range(-ahead, height):
        if each + ahead < height:
            place = word(starts, each + ahead)
            for block in range(blocks):
                prefetch(state, place + LANES * block)
                prefetch(lines, (each + ahead) * stride + block * block_doubles)
            prefetch(state, place + LANES * blocks - 1)
        for block in range(blocks if each >= 0 else 0):
            place, element = word(starts, each), each * stride + block * block_doubles
            if reading:
                store(lines, element, load(state, place + LANES * block))
            else:
                store(state, place + LANES * block, load(lines, element) + splat(0.0))


@inlined
def _copy_lane(
    state: Floats, rows: _Rows, runs: Ints, slots: Ints, lane: int, lines: Floats, reading: bool
) -> None:
    """An amplitude at a time."""
    starts, height, stride = rows
    for run in range(0, len(runs), t.RUN_WORDS):
        first, slot = word(runs, run + lane), word(runs, run + LANES)
        for column in range(word(runs, run + LANES + 1)):
            element = word(slots, slot + column) + lane
            for each in range(height):
                place = _unsigned(word(starts, LANES * each + lane) + first + column)
                if reading:
                    lines[_unsigned(element)] = state[place]
                else:
                    state[place] = lines[_unsigned(element)] + 0.0
                element += stride


@inlined
def _copy_block(
    sizes: Ints,
    submatrices: Ints,
    words: Ints,
    psi: Floats,
    lam: Floats,
    block: Floats,
    lanes: int,
    reading: bool,
) -> None:
    """Into the block or back, once it is located."""
    slots = words[sizes[t.READ_SLOTS if reading else t.WRITE_SLOTS] :]
    starts = words[sizes[t.ROW_STARTS] :]
    for number in range(0, len(submatrices), t.SUBMATRIX_WORDS):
        last_row = submatrices[len(submatrices) - t.SUBMATRIX_WORDS + t.END_ROW] - LANES
        own = submatrices[number:]
        height = sizes[t.PLANES] * words[t.HEIGHTS + own[t.ROW_KIND]]
        width, start, method = words[t.WIDTHS + own[t.COLUMN_KIND]], own[t.START], own[t.METHOD]
        stride = LANES * sizes[t.VECTORS] * width
        rows = starts[own[t.FIRST_ROW] :], height, stride
        runs = words[sizes[t.RUNS] :][own[t.FIRST_RUN] : own[t.END_RUN]]
        if method == t.BY_LANE and reading and lanes < LANES:
            for element in range(start, start + height * stride, LANES):
                store(block, element, splat(0.0))
        ahead = LANES * (1 + _LINES_AHEAD // (1 + sizes[t.VECTORS] * width))
        for each in range(height if method == t.BY_SQUARES else 0):
            row = own[t.FIRST_ROW] + LANES * each
            now, later = starts[_unsigned(row) :], starts[_unsigned(min(row + ahead, last_row)) :]
            for vector in range(sizes[t.VECTORS]):
                line = block[_unsigned(start + each * stride + LANES * vector) :]
                _copy_by_squares(lam if vector else psi, now, later, runs, slots, line, reading)
        for vector in range(0 if method == t.BY_SQUARES else sizes[t.VECTORS]):
            state, lines = lam if vector else psi, block[start + LANES * vector :]
            if method == t.BY_LINES:
                blocks, apart = -(-lanes // LANES), sizes[t.BLOCK_DOUBLES]
                _copy_by_lines(state, rows, blocks, apart, lines, reading)
            else:
                for lane in range(lanes):
                    _copy_lane(state, rows, runs, slots, lane, lines, reading)


@kernel
def read_block(
    sizes: Ints, submatrices: Ints, words: Ints, psi: Floats, lam: Floats, block: Floats, lanes: int
) -> None:
    _copy_block(sizes, submatrices, words, psi, lam, block, lanes, True)


@kernel
def write_block(
    sizes: Ints, submatrices: Ints, words: Ints, psi: Floats, lam: Floats, block: Floats, lanes: int
) -> None:
    _copy_block(sizes, submatrices, words, psi, lam, block, lanes, False)
