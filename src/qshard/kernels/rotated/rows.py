"""Moves 8 rows of a matrix to a panel of column strings, and back.

This is where amplitudes enter a program and leave it. On the way the columns are sorted, and
signs put all row modes before the column modes. Both functions return the balance, and the
checksum and the lanes' plain sums of the amplitudes as the matrix holds them.
"""

from typing import Any

from numba import types

from qshard.arrays import Ints
from qshard.kernels.checksum import add_words, sum_of_words
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import (
    I32,
    I64,
    LINE,
    emit_load,
    entry_at,
    load_at,
    pointer_to,
    prefetch_at,
    store_at,
    word_at,
)
from qshard.kernels.rotated.balance import add_bits
from qshard.kernels.rotated.panels import clear
from qshard.kernels.rotated.squares import (
    square_from_panel,
    square_to_panel,
    transpose_square,
)
from qshard.kernels.vector import (
    DOUBLES,
    LANES,
    WORDS,
    Vector,
    broadcast,
    call_llvm,
    instruction,
    lane_flags,
    masked_store,
    splat,
    vector,
)
from qshard.numerics.jit import inlined

_BYTES_AHEAD = 8 * LINE
_STRINGS_AHEAD = 32


@instruction(vector, vector, types.int64, types.int64)
def with_signs(builder: Any, values: Any, mask: Any, strings: Any) -> Any:
    """Negate the lanes whose string has an odd number of the mask's orbitals."""
    common = builder.and_(emit_load(builder, WORDS, strings), broadcast(builder, mask))
    counts = call_llvm(builder, "llvm.ctpop.v8i64", WORDS, common)
    signs = builder.shl(counts, broadcast(builder, I64(63)))
    return builder.bitcast(builder.xor(builder.bitcast(values, WORDS), signs), DOUBLES)


@instruction(vector, types.int64, types.int64)
def _load_lanes(builder: Any, address: Any, lanes: Any) -> Any:
    """Load the lanes in the mask. The others are zeros, and their memory is not touched."""
    operands = pointer_to(builder, DOUBLES, address), I32(8), lane_flags(builder, lanes)
    return call_llvm(builder, "llvm.masked.load.v8f64.p0", DOUBLES, *operands, DOUBLES(None))


@instruction(types.void, types.int64, vector, types.int64)
def _store_lanes(builder: Any, address: Any, values: Any, lanes: Any) -> None:
    masked_store(builder, pointer_to(builder, DOUBLES, address), lanes, values)


@inlined
def _add_compensated(total: Vector, lost: Vector, part: Vector) -> tuple[Vector, Vector]:
    """Take a step of Kahan's sum. Nearly equal amplitudes would all round the same way."""
    addend = part + lost
    return total + addend, addend - (total + addend - total)


@inlined
def _prefetch_strings(panel: int, entries: int, first: int, width: int) -> None:
    if first + _STRINGS_AHEAD < width:
        for column in range(LANES):
            prefetch_at(panel + entry_at(entries, first + _STRINGS_AHEAD + column))


@inlined
def load_rows(
    matrix: Ints, slot: int, band: int, panel: int, entries: int, spare: int
) -> tuple[int, int, Vector]:
    width, top, strings = matrix[at.WIDTH], LANES * band, matrix[at.COLUMN_STRINGS]
    start, masks = matrix[slot] + 8 * width * top, matrix[at.SIGN_MASKS] + 8 * top
    rows, covered = min(LANES, matrix[at.HEIGHT] - top), matrix[at.HEAD_DOUBLES]
    head = matrix[at.HEADS] + 8 * covered * (2 * band + slot)
    written = words = total = lost = splat(0.0)
    clear(spare, LANES)
    for first in range(0, width, LANES):
        left, part = width - first, splat(0.0)
        for row in range(rows):
            place = (start + 8 * width * row if row or first >= covered else head) + 8 * first
            prefetch_at(place + _BYTES_AHEAD)
            value = load_at(place) if left >= LANES else _load_lanes(place, (1 << left) - 1)
            words, part = add_words(words, value), part + value
            value = with_signs(value, word_at(masks, row), strings + 8 * first)
            written = add_bits(written, value)
            store_at(spare + LINE * row, value)
        _prefetch_strings(panel, entries, first, width)
        if left >= LANES:
            square_to_panel(spare, panel, entries + 4 * first)
        else:
            transpose_square(spare)
            for column in range(left):
                store_at(panel + entry_at(entries, first + column), load_at(spare + LINE * column))
        total, lost = _add_compensated(total, lost, part)
    return sum_of_words(written), sum_of_words(words), total


@inlined
def store_rows(
    matrix: Ints, slot: int, band: int, panel: int, entries: int, spare: int
) -> tuple[int, int, Vector]:
    width, top, strings = matrix[at.WIDTH], LANES * band, matrix[at.COLUMN_STRINGS]
    start, masks = matrix[slot] + 8 * width * top, matrix[at.SIGN_MASKS] + 8 * top
    rows, covered = min(LANES, matrix[at.HEIGHT] - top), matrix[at.HEAD_DOUBLES]
    head = matrix[at.HEADS] + 8 * covered * (2 * band + slot)
    read = words = total = lost = splat(0.0)
    for first in range(0, width, LANES):
        left, part = width - first, splat(0.0)
        _prefetch_strings(panel, entries, first, width)
        if left >= LANES:
            square_from_panel(spare, panel, entries + 4 * first)
        else:
            clear(spare, LANES)
            for column in range(left):
                store_at(spare + LINE * column, load_at(panel + entry_at(entries, first + column)))
            transpose_square(spare)
        for row in range(LANES):
            read = add_bits(read, load_at(spare + LINE * row))
        for row in range(rows):
            place = (start + 8 * width * row if row or first >= covered else head) + 8 * first
            prefetch_at(place + _BYTES_AHEAD)
            value = with_signs(
                load_at(spare + LINE * row), word_at(masks, row), strings + 8 * first
            )
            words, part = add_words(words, value), part + value
            if left >= LANES:
                store_at(place, value)
            else:
                _store_lanes(place, value, (1 << left) - 1)
        total, lost = _add_compensated(total, lost, part)
    return -sum_of_words(read), sum_of_words(words), total
