"""Finds the spectator values that share a block, one in each vector lane."""

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, deposit, trailing_zeros
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.sector.gates.patterns import label_at, spectator_masks
from qshard.kernels.strings.numbers import count_of, string_at
from qshard.kernels.vector import LANES
from qshard.numerics.jit import inlined, kernel

LaneSource = tuple[Ints, int, Ints, int, int]
"""A class's counts of spectators, its tile's label, the shards, and fixed bits with their value."""


@inlined
def _axes_at(row: Ints, bits: int) -> int:
    axes = 0
    while bits:
        axes |= 1 << row[t.AXES + trailing_zeros(bits)]
        bits &= bits - 1
    return axes


@inlined
def select_block(
    sizes: Ints, row: Ints, counts: Ints, label: int, before: int, value: int, words: Ints
) -> int:
    """Change the sequential spectators from `before` to `value`, and list the submatrices.

    `counts` and `label` are the class's. Returns the length of the list.
    """
    axes, length, order = _axes_at(row, before ^ value), 0, 1 << sizes[t.LABEL_BITS]
    for lane in range(LANES):
        words[t.LANE_COLUMNS + lane] ^= before ^ value
        words[t.LANE_AXES + lane] ^= axes
        words[t.LANE_COLUMN_ONES + lane] += bit_count(value) - bit_count(before)
    submatrices = words[sizes[t.SUBMATRICES] :]
    label ^= label_at(sizes, row, value)
    for each in range(len(counts)):
        ones = counts[each, 1] - bit_count(value)
        for own in range(order if 0 <= ones <= bit_count(row[t.TILE_COLUMNS]) else 0):
            row_kind, column_kind = counts[each, 0] * order + own, ones * order + (own ^ label)
            if words[t.HEIGHTS + row_kind] and words[t.WIDTHS + column_kind]:
                submatrices[length + t.ROW_KIND] = row_kind
                submatrices[length + t.COLUMN_KIND] = column_kind
                length += t.SUBMATRIX_WORDS
    return length


@inlined
def _column_side(sizes: Ints) -> tuple[int, int]:
    """The bits of a shard, and the mask of the column bits with the global ones."""
    shard_bits = sizes[t.ROW_BITS] + sizes[t.COLUMN_BITS] + sizes[t.PLANES] - 1
    global_columns = ((1 << sizes[t.GLOBAL_COLUMN_BITS]) - 1) << shard_bits
    return shard_bits, ((1 << sizes[t.COLUMN_BITS]) - 1) | global_columns


@inlined
def _set_lanes(sizes: Ints, row: Ints, shard: int, index: int, lane: int, words: Ints) -> None:
    """Lane 0 also fills all others."""
    axes, column_side, bits = _axes_at(row, index), _column_side(sizes)[1], sizes[t.COLUMN_BITS]
    for own in range(lane, lane + 1 if lane else LANES):
        words[t.LANE_ROWS + own] = (index >> bits) & ((1 << sizes[t.ROW_BITS]) - 1)
        words[t.LANE_COLUMNS + own] = index & ((1 << bits) - 1)
        words[t.LANE_SHARDS + own], words[t.LANE_AXES + own] = shard, axes
        words[t.LANE_ROW_ONES + own] = bit_count(index & ~column_side)
        words[t.LANE_COLUMN_ONES + own] = bit_count(index & column_side)


@kernel
def find_lanes(sizes: Ints, row: Ints, source: LaneSource, first: int, words: Ints) -> int:
    """Describe a class's lanes from number `first` on, or none if that is negative.

    Returns their number, or at least `first + LANES`. Lanes past the last repeat the first.
    """
    spectator_counts, label, shards, fixed, value = source
    (shard_bits, column_side), label_bits = _column_side(sizes), sizes[t.LABEL_BITS]
    row_mask, column_mask, free_mask = spectator_masks(sizes, row, fixed)
    rows, columns = words[sizes[t.ROW_SPECTATORS] :], words[sizes[t.COLUMN_SPECTATORS] :]
    free, last_label = words[sizes[t.FREE_SPECTATORS] :], (1 << label_bits) - 1
    free_kinds = (bit_count(free_mask) + 1) << label_bits if free_mask else 1
    count: int = 0
    for shard in range(len(shards)):
        prefix = shards[shard, t.PREFIX]
        if (prefix ^ (value >> shard_bits)) & (fixed >> shard_bits):
            continue
        known = (prefix << shard_bits) | (value & ((1 << shard_bits) - 1))
        counted, wanted = known & ~row[t.FREE], sizes[t.IRREP] ^ label ^ label_at(sizes, row, known)
        for each in range(len(spectator_counts)):
            row_ones = spectator_counts[each, 0] - bit_count(counted & ~column_side)
            column_ones = spectator_counts[each, 1] - bit_count(counted & column_side)
            if row_ones < 0 or column_ones < 0:
                continue
            for kinds in range(free_kinds << label_bits):
                free_kind, row_label = kinds >> label_bits, kinds & last_label
                free_ones, free_label = free_kind >> label_bits, free_kind & last_label
                column_label = wanted ^ free_label ^ row_label
                across = count_of(columns, column_ones, column_label)
                area = count_of(rows, row_ones, row_label) * across
                end = count + area * count_of(free, free_ones, free_label)
                last = min(end, first + LANES) if first >= 0 else 0
                for number in range(max(count, first), last):
                    choice, place = divmod(number - count, area)
                    down, along = divmod(place, across)
                    index = deposit(string_at(free, free_ones, free_label, choice), free_mask)
                    index |= deposit(string_at(rows, row_ones, row_label, down), row_mask)
                    string = string_at(columns, column_ones, column_label, along)
                    index |= known | deposit(string, column_mask)
                    _set_lanes(sizes, row, shard, index, number - first, words)
                count = int(end)
                if 0 <= first <= count - LANES:
                    return count
    return count
