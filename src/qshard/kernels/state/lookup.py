"""Finds amplitudes in a sector's shards by their physical indices."""

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count
from qshard.kernels.strings.numbers import choose, label_of, number_of
from qshard.kernels.strings.tables import BITS
from qshard.numerics.jit import entry


@entry("void(i8[::1], i8, i8[::1], i8[::1], i8[::1], i8[::1], i8[::1], i8[:, :, ::1], i8[::1])")
def find_in_sector(
    indices: Ints,
    shard_bits: int,
    column_table: Ints,
    row_table: Ints,
    plain_row_table: Ints,
    local_labels: Ints,
    widths: Ints,
    starts: Ints,
    offsets: Ints,
) -> None:
    """Each index gets its offset, or -1.

    `starts[prefix, row ones, column ones]` is where that matrix starts, or -1. `local_labels` are
    by prefix, and `widths` by the ones in the columns.
    """
    column_bits, row_bits = column_table[BITS], row_table[BITS]
    last_row, number, label, row_ones = -1, 0, 0, 0
    for at, index in enumerate(indices):
        prefix, column = index >> shard_bits, index & ((1 << column_bits) - 1)
        row = (index & ((1 << shard_bits) - 1)) >> column_bits
        if row != last_row:
            string = row & ((1 << row_bits) - 1)
            last_row, label, row_ones = row, label_of(row_table, string), bit_count(string)
            plane = row >> row_bits
            number = plane * choose(row_bits, row_ones) + number_of(plain_row_table, string)
        ones = bit_count(column)
        start = starts[prefix, row_ones, ones]
        if start < 0 or label ^ label_of(column_table, column) != local_labels[prefix]:
            offsets[at] = -1
        else:
            offsets[at] = start + number * widths[ones] + number_of(column_table, column)
