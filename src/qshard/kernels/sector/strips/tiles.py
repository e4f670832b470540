"""Finds the strips of a tile, and permutes their amplitudes."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, parity, trailing_zeros
from qshard.kernels.sector.gates.instructions import set_entry
from qshard.kernels.sector.strips import tables as t
from qshard.kernels.sector.strips.windows import order_parts
from qshard.kernels.strings.numbers import number_after, number_of
from qshard.kernels.vector import LANES, load, prefetch, store, word
from qshard.numerics.jit import inlined, kernel

PlaceTables = tuple[Ints, Ints, Ints]
"""A shard's row of `shards`, and the string tables of the rows and of the columns."""


@inlined
def failed_conditions(row: Ints, key: int, first: int, end: int) -> int:
    """Return a bit for each of these conditions of a pass, with the last one lowest."""
    bits = 0
    for place in range(t.CONDITIONS + 2 * first, t.CONDITIONS + 2 * end, 2):
        bits = 2 * bits + (parity(key & word(row, place)) ^ word(row, place + 1))
    return bits


@inlined
def _find_strips(
    sizes: Ints, row: Ints, corner: int, places: PlaceTables, lists: Ints, words: Ints
) -> int:
    """Fill STARTS and FOUND with the strips that have a live part, and return the latter's end."""
    (shard, row_table, column_table), firsts = places, order_parts(sizes, row[t.ORDER])[2]
    row_bits, column_bits, kind_bits = sizes[t.ROW_BITS], sizes[t.COLUMN_BITS], row[t.KIND_BITS]
    imaginary = (1 << sizes[t.SHARD_BITS]) - (1 << row_bits + column_bits)
    key, end = corner, sizes[t.FOUND]
    for step in range(1 << row[t.DIMENSIONS]):
        key ^= word(row, t.BASIS + trailing_zeros(step)) if step else 0
        coordinates = step ^ (step >> 1)
        set_entry(words, sizes[t.STARTS] + coordinates, -1)
        rows, columns = (key >> column_bits) & ((1 << row_bits) - 1), key & ((1 << column_bits) - 1)
        matrix = t.MATRICES + t.MATRIX_WORDS * bit_count(rows)
        ones = word(shard, matrix + t.COLUMN_ONES) - bit_count(columns)
        if not 0 <= ones <= sizes[t.INNER_BITS]:
            continue
        odd = failed_conditions(row, key, 0, kind_bits)
        kind, label = ones << kind_bits | odd, odd >> kind_bits - sizes[t.LABEL_BITS]
        if word(lists, firsts + kind) == word(lists, firsts + kind + 1):
            continue
        start = word(shard, matrix + t.OFFSET) + number_after(column_table, ones, label, columns)
        start += word(shard, matrix + t.STRIDE) * number_of(row_table, rows)
        start += word(shard, matrix + t.PLANE_DOUBLES) if key & imaginary else 0
        set_entry(words, sizes[t.STARTS] + coordinates, start)
        set_entry(words, end + t.KEY, key)
        set_entry(words, end + t.COORDINATES, coordinates)
        set_entry(words, end + t.KIND, kind)
        end += t.ENTRY_WORDS
    return int(end)


@kernel
def list_strips(
    sizes: Ints, row: Ints, corner: int, places: PlaceTables, lists: Ints, words: Ints
) -> None:
    """Fill STRIPS and GROUPS, in an order that no layout changes."""
    end = _find_strips(sizes, row, corner, places, lists, words)
    found, known = range(sizes[t.FOUND], end, t.ENTRY_WORDS), sizes[t.GROUP_OF_KIND]
    for strip in found:
        set_entry(words, known + word(words, strip + t.KIND), -1)
    end_group = sizes[t.GROUPS]
    for strip in found:
        kind = word(words, strip + t.KIND)
        if word(words, known + kind) < 0:
            set_entry(words, known + kind, end_group)
            set_entry(words, end_group + t.KIND, kind)
            set_entry(words, end_group + t.END_STRIP, 0)
            end_group += t.ENTRY_WORDS
        length = word(words, known + kind) + t.END_STRIP
        set_entry(words, length, word(words, length) + t.ENTRY_WORDS)
    end_strip = sizes[t.STRIPS]
    for group in range(sizes[t.GROUPS], end_group, t.ENTRY_WORDS):
        first, end_strip = end_strip, end_strip + word(words, group + t.END_STRIP)
        set_entry(words, group + t.FIRST_STRIP, first)
        set_entry(words, group + t.END_STRIP, first)
    for strip in found:
        group = word(words, known + word(words, strip + t.KIND))
        place = word(words, group + t.END_STRIP)
        for column in range(t.ENTRY_WORDS):
            set_entry(words, place + column, word(words, strip + column))
        set_entry(words, group + t.END_STRIP, place + t.ENTRY_WORDS)
    words[t.END_STRIPS], words[t.END_GROUPS] = end_strip, end_group


@inlined
def extent(
    sizes: Ints, row: Ints, strip: int, lists: Ints, words: Ints, is_whole: bool
) -> tuple[int, int, int, int]:
    """Return a strip's offset, its first entry in the order, and its places or its live ones."""
    firsts, kind = order_parts(sizes, row[t.ORDER])[2], word(words, strip + t.KIND)
    others = (1 << row[t.KIND_BITS] - sizes[t.LABEL_BITS]) - 1
    entry, wanted = word(lists, firsts + (kind & ~others)), others if is_whole else 0
    first, end = word(lists, firsts + (kind & ~wanted)), word(lists, firsts + (kind | wanted) + 1)
    start = word(words, sizes[t.STARTS] + word(words, strip + t.COORDINATES))
    return start, entry, first - entry, end - entry


@kernel
def permute_strips(
    sizes: Ints, row: Ints, step: int, lists: Ints, state: Floats, words: Ints
) -> None:
    """Run the pass's SORTING, REORDERING or UNSORTING on one vector."""
    copy, is_whole = words[sizes[t.COPY] :].view(np.float64), step != t.REORDERING
    end_strip = words[t.END_STRIPS]
    for strip in range(sizes[t.STRIPS], end_strip, t.ENTRY_WORDS):
        stays = word(words, strip + t.KEY) & row[t.STAYING] == row[t.STAYING_VALUE]
        if step == t.UNSORTING and stays:
            continue
        start, entry, first, end = extent(sizes, row, strip, lists, words, is_whole)
        following = min(strip + t.ENTRY_WORDS, end_strip - t.ENTRY_WORDS)
        later, _, coming, last = extent(sizes, row, following, lists, words, is_whole)
        for place in range(first, end, LANES):
            store(copy, place, load(state, start + place))
        sources, whole = row[step] + entry, first + (end - first & -LANES)
        for line in range(first, whole, LANES):
            prefetch(state, later + min(coming + line - first, last))
            for place in range(line, line + LANES):
                state[np.uint64(start + place)] = copy[np.uint64(word(lists, sources + place))]
        for place in range(whole, end):
            state[np.uint64(start + place)] = copy[np.uint64(word(lists, sources + place))]
