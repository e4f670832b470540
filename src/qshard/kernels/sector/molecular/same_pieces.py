"""Copies between a shard's matrix and a piece of a panel.

They apply the signs of the mode order with the panel's side first.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, deposit, trailing_zeros
from qshard.kernels.sector.molecular import same_tables as at
from qshard.kernels.sector.molecular.lanes import (
    combine,
    gather_square,
    next_string,
    note_signs,
    scatter_runs,
    store_some,
    unrank,
)
from qshard.kernels.sector.molecular.pair_products import PANEL_ROW
from qshard.kernels.sector.molecular.same_tables import SameSpinTables
from qshard.kernels.vector import LANES, load, negate_lanes, prefetch, splat, store
from qshard.numerics.jit import inlined, kernel

WORDS = 96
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
    """Only a slice leaves gaps between the lanes' strings."""
    return live == 0 or bool(numbers[first + live - 1] - numbers[first] == live - 1)


@inlined
def _find_signs(
    tables: SameSpinTables, piece: Ints, first: int, odd: Ints, numbers: Ints
) -> tuple[int, int]:
    """The side's string number `first`, and the lanes in which it changes sign.

    `numbers` gets that of each lane's string of the other side.
    """
    bits, fixed, value = tables.format[at.BITS], tables.format[at.FIXED], tables.format[at.VALUE]
    free = ((1 << tables.format[at.OTHER_BITS]) - 1) & ~fixed
    free_bits, ones = bit_count(free), piece[at.OTHER_ONES] - bit_count(value)
    within = unrank(tables.binomials, (1 << free_bits) - 1, free_bits, ones, piece[at.FIRST_LANE])
    planes = 1 if tables.format[at.PLANES] == 1 else 1 | (1 << (PANEL_ROW // 2))
    odd[:] = 0
    for lane in range(piece[at.LIVE]):
        other = value | deposit(within, free) if fixed else within
        numbers[lane] = _number_of(tables, other) if fixed else piece[at.FIRST_LANE] + lane
        occupied = piece[at.OTHER_PREFIX] | combine(tables.other_masks, other)
        note_signs(odd, tables.axes, occupied, planes << lane)
        within = next_string(within)
    string = unrank(tables.binomials, (1 << bits) - 1, bits, piece[at.ONES], first)
    return string, combine(odd, string | (piece[at.PREFIX] << bits))


@inlined
def _number_of(tables: SameSpinTables, string: int) -> int:
    number = 0
    for ones in range(1, bit_count(string) + 1):
        number += tables.binomials[trailing_zeros(string), ones]
        string &= string - 1
    return number


@inlined
def _advance(odd: Ints, string: int, signs: int) -> tuple[int, int]:
    following = next_string(string)
    changed = string ^ following
    while changed:
        signs ^= odd[np.uint64(trailing_zeros(changed))]
        changed &= changed - 1
    return following, signs


@inlined
def _find_starts(tables: SameSpinTables, piece: Ints, numbers: Ints, starts: Ints) -> None:
    """Of each lane's row of the matrix. An idle lane repeats another."""
    for vector in range(PANEL_ROW // LANES):
        offset, first, live = _vector_of(tables, piece, vector)
        for lane in range(LANES):
            row = numbers[first + lane * (lane < live)]
            starts[vector * LANES + lane] = offset + row * piece[at.WIDTH]


@inlined
def _bounds(tables: SameSpinTables, piece: Ints, chunk: int) -> tuple[int, int]:
    count = tables.binomials[tables.format[at.BITS], piece[at.ONES]]
    return chunk * at.STRINGS_A_TICKET, min((chunk + 1) * at.STRINGS_A_TICKET, count)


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
) -> None:
    """Also clears the result's place, if that lies `results` > 0 further on."""
    first, end = _bounds(tables, piece, chunk)
    if first >= end:
        return
    odd, starts, numbers = words[:PANEL_ROW], words[PANEL_ROW:], words[2 * PANEL_ROW :]
    (string, signs), width = _find_signs(tables, piece, first, odd, numbers), piece[at.WIDTH]
    _find_starts(tables, piece, numbers, starts)
    x = buffer[piece[at.SOURCE] :]
    for batch in range(first, end, _BATCH):
        count = min(_BATCH, end - batch)
        for vector in range(PANEL_ROW // LANES):
            if tables.format[at.ON_ROWS]:
                offset, lane, live = _vector_of(tables, piece, vector)
                singly = 0 if _is_one_run(numbers, lane, live) else live
                for row in range(count):
                    start, held = offset + (batch + row) * width, PANEL_ROW * row + LANES * vector
                    prefetch(psi, start + numbers[lane] + _BATCH * width + LANES - 1)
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
            for lane in range(0, PANEL_ROW, LANES):
                value = negate_lanes(signs >> lane, load(spare, PANEL_ROW * row + lane))
                store(x, PANEL_ROW * (batch + row) + lane, value)
            string, signs = _advance(odd, string, signs)
    if results:
        for place in range(PANEL_ROW * first, PANEL_ROW * end, LANES):
            store(x, results + place, splat(0.0))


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
    """Adds the result to lam, or overwrites lam, and adds it to the lanes' `sums`."""
    first, end = _bounds(tables, piece, chunk)
    if first >= end:
        return
    odd, starts, numbers = words[:PANEL_ROW], words[PANEL_ROW:], words[2 * PANEL_ROW :]
    (string, signs), width = _find_signs(tables, piece, first, odd, numbers), piece[at.WIDTH]
    _find_starts(tables, piece, numbers, starts)
    y, adds = buffer[piece[at.SOURCE] :], not tables.format[at.OVERWRITES]
    for batch in range(first, end, _BATCH):
        count = min(_BATCH, end - batch)
        for row in range(count):
            for lane in range(0, PANEL_ROW, LANES):
                value = negate_lanes(signs >> lane, load(y, PANEL_ROW * (batch + row) + lane))
                store(spare, PANEL_ROW * row + lane, value)
                store(sums, lane, load(sums, lane) + value)
            string, signs = _advance(odd, string, signs)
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
                start, value = offset + (batch + row) * width, load(rows, PANEL_ROW * row)
                place, lanes = start + numbers[lane], (1 << (live - singly)) - 1
                prefetch(lam, place + _BATCH * width + LANES - 1)
                store_some(lam, place, lanes, load(lam, place) + value if adds else value)
                for each in range(singly):
                    place, single = start + numbers[lane + each], rows[PANEL_ROW * row + each]
                    lam[place] = lam[place] + single if adds else single
