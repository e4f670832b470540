"""Copies between a shard's matrix and a piece of a panel.

They apply the signs of the mode order with the panel's side first.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.checksum import add_words, checksum_of_vectors, sum_of_words
from qshard.kernels.sector.molecular import same_tables as at
from qshard.kernels.sector.molecular.lanes import (
    combine,
    gather_square,
    note_signs,
    scatter_runs,
)
from qshard.kernels.sector.molecular.pair_products import PANEL_ROW
from qshard.kernels.sector.molecular.same_tables import SameSpinTables
from qshard.kernels.vector import LANES, load, negate_lanes, prefetch, splat, store, store_lanes
from qshard.numerics.jit import inlined, kernel

_BYTE_SIGNS = 3 * PANEL_ROW
WORDS = _BYTE_SIGNS + 4 * 256
"""The integers of scratch memory that a copy needs."""
_BATCH = 64
SPARE_DOUBLES = _BATCH * PANEL_ROW
_COLUMNS_AHEAD = 64


@inlined
def _vector_of(tables: SameSpinTables, piece: Ints, vector: int) -> tuple[int, int, int]:
    """The offset of the vector's plane, its first lane, and how many of its lanes are in use."""
    plane, lane = divmod(vector * LANES, PANEL_ROW // tables.format[at.PLANES])
    live = max(0, min(LANES, piece[at.LIVE] - lane))
    return piece[at.OFFSET] + plane * piece[at.PLANE], lane * (live > 0), live


@inlined
def _is_one_run(numbers: Ints, first: int, live: int) -> bool:
    """Only a slice leaves gaps between the lanes' columns."""
    return live == 0 or bool(numbers[first + live - 1] - numbers[first] == live - 1)


@kernel
def _find_lanes(tables: SameSpinTables, piece: Ints, words: Ints) -> None:
    """Fills `words`: each lane's row or column in the matrix, its start, and the lanes' signs."""
    odd, starts, numbers = words[:PANEL_ROW], words[PANEL_ROW:], words[2 * PANEL_ROW :]
    planes = 1 if tables.format[at.PLANES] == 1 else 1 | (1 << (PANEL_ROW // 2))
    odd[:] = 0
    for lane in range(piece[at.LIVE]):
        other, numbers[lane] = tables.lanes[piece[at.FIRST_LANE] + lane]
        occupied = piece[at.OTHER_PREFIX] | combine(tables.other_masks, other)
        note_signs(odd, tables.axes, occupied, planes << lane)
    _find_starts(tables, piece, numbers, starts)
    bits = tables.format[at.BITS]
    for byte in range(4):
        signs = words[_BYTE_SIGNS + 256 * byte :]
        signs[0] = 0 if byte else combine(odd, piece[at.PREFIX] << bits)
        for bit in range(max(0, min(8, bits - 8 * byte))):
            flipped, with_bit = odd[8 * byte + bit], signs[1 << bit :]
            for lower in range(np.uint64(1 << bit)):
                with_bit[lower] = signs[lower] ^ flipped


@inlined
def _signs_of(words: Ints, string: int) -> int:
    """The lanes that change sign for a local string of the side."""
    signs = 0
    for byte in range(4):
        signs ^= words[np.uint64(_BYTE_SIGNS + 256 * byte + ((string >> (8 * byte)) & 255))]
    return signs


@inlined
def _find_starts(tables: SameSpinTables, piece: Ints, numbers: Ints, starts: Ints) -> None:
    """Of each lane's row of the matrix. An idle lane repeats another."""
    for vector in range(PANEL_ROW // LANES):
        offset, first, live = _vector_of(tables, piece, vector)
        for lane in range(LANES):
            row = numbers[first + lane * (lane < live)]
            starts[vector * LANES + lane] = offset + row * piece[at.WIDTH]


@inlined
def _bounds(piece: Ints, chunk: int) -> tuple[int, int]:
    return chunk * at.STRINGS_A_TICKET, min((chunk + 1) * at.STRINGS_A_TICKET, piece[at.COUNT])


@inlined
def _row_start(strings: Ints, row: int, width: int) -> int:
    """Beyond the last row it gives that, for prefetches."""
    start: int = strings[np.uint64(min(row, len(strings) - 1)), at.NUMBER] * width
    return start


@inlined
def checksum_of_chunk(piece: Ints, chunk: int, buffer: Floats) -> int:
    first, end = _bounds(piece, chunk)
    return checksum_of_vectors(buffer[piece[at.SOURCE] :][PANEL_ROW * first : PANEL_ROW * end])


@kernel
def gather_piece(
    tables: SameSpinTables,
    piece: Ints,
    chunk: int,
    psi: Floats,
    buffer: Floats,
    results: int,
    words: Ints,
    spare: Floats,
) -> int:
    """Returns the copy's checksum, and clears the result's place if it lies `results` > 0 on."""
    (first, end), total = _bounds(piece, chunk), splat(0.0)
    if chunk and first >= end:
        return 0
    _find_lanes(tables, piece, words)
    starts, numbers, width = words[PANEL_ROW:], words[2 * PANEL_ROW :], piece[at.WIDTH]
    strings = tables.strings[piece[at.FIRST_STRING] :][: piece[at.COUNT]]
    x = buffer[piece[at.SOURCE] :]
    for batch in range(first, end, _BATCH):
        count = min(_BATCH, end - batch)
        for vector in range(PANEL_ROW // LANES):
            if tables.format[at.ON_ROWS]:
                offset, lane, live = _vector_of(tables, piece, vector)
                singly = 0 if _is_one_run(numbers, lane, live) else live
                for row in range(count):
                    start = offset + _row_start(strings, batch + row, width)
                    later = offset + _row_start(strings, batch + row + _BATCH, width)
                    prefetch(psi, later + numbers[lane] + LANES - 1)
                    held = PANEL_ROW * row + LANES * vector
                    store(spare, held, load(psi, start + numbers[lane]))
                    for each in range(singly):
                        spare[held + each] = psi[start + numbers[lane + each]]
                continue
            own = starts[LANES * vector :]
            for row in range(0, count, LANES):
                for lane in range(LANES):
                    prefetch(psi, own[lane] + batch + row + _COLUMNS_AHEAD)
                first_place = PANEL_ROW * row + LANES * vector
                gather_square(psi, own, batch + row, spare, first_place, PANEL_ROW)
        for row in range(count):
            signs = _signs_of(words, strings[np.uint64(batch + row), at.STRING])
            for lane in range(0, PANEL_ROW, LANES):
                value = negate_lanes(signs >> lane, load(spare, PANEL_ROW * row + lane))
                store(x, PANEL_ROW * (batch + row) + lane, value)
                total = add_words(total, value)
    if results:
        for place in range(PANEL_ROW * first, PANEL_ROW * end, LANES):
            store(x, results + place, splat(0.0))
    checksum: int = sum_of_words(total)
    return checksum


@kernel
def scatter_piece(
    tables: SameSpinTables,
    piece: Ints,
    chunk: int,
    lam: Floats,
    buffer: Floats,
    words: Ints,
    spare: Floats,
    sums: Floats,
) -> None:
    """Adds the result to lam, and to the lanes' `sums`. One on the columns may overwrite lam."""
    first, end = _bounds(piece, chunk)
    if chunk and first >= end:
        return
    _find_lanes(tables, piece, words)
    starts, numbers, width = words[PANEL_ROW:], words[2 * PANEL_ROW :], piece[at.WIDTH]
    strings = tables.strings[piece[at.FIRST_STRING] :][: piece[at.COUNT]]
    y, adds = buffer[piece[at.SOURCE] :], not tables.format[at.OVERWRITES]
    if not (adds or chunk or tables.format[at.ON_ROWS]):
        for start in starts[:PANEL_ROW]:
            lam[start + len(strings) : start + width] = 0.0  # the padding
    for batch in range(first, end, _BATCH):
        count = min(_BATCH, end - batch)
        for row in range(count):
            signs = _signs_of(words, strings[np.uint64(batch + row), at.STRING])
            for lane in range(0, PANEL_ROW, LANES):
                value = negate_lanes(signs >> lane, load(y, PANEL_ROW * (batch + row) + lane))
                store(spare, PANEL_ROW * row + lane, value)
                store(sums, lane, load(sums, lane) + value)
        for vector in range(PANEL_ROW // LANES):
            offset, lane, live = _vector_of(tables, piece, vector)
            rows = spare[LANES * vector :]
            if not tables.format[at.ON_ROWS]:
                scatter_runs(
                    lam[batch:], starts[LANES * vector :], count, rows, PANEL_ROW, live, adds
                )
                continue
            singly = 0 if _is_one_run(numbers, lane, live) else live
            for row in range(count):
                start = offset + _row_start(strings, batch + row, width)
                later = offset + _row_start(strings, batch + row + _BATCH, width)
                value = load(rows, PANEL_ROW * row)
                place, lanes = start + numbers[lane], (1 << (live - singly)) - 1
                prefetch(lam, later + numbers[lane] + LANES - 1)
                store_lanes(lam, place, load(lam, place) + value if adds else value, lanes)
                for each in range(singly):
                    place, single = start + numbers[lane + each], rows[PANEL_ROW * row + each]
                    lam[place] = lam[place] + single if adds else single
