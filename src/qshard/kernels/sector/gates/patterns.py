"""The tables that a thread makes for each pass, between a tile's patterns and a shard's strings."""

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, parity, trailing_zeros
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.strings.numbers import fill_counts
from qshard.kernels.strings.tables import LABELS
from qshard.kernels.vector import LANES
from qshard.numerics.jit import inlined, kernel


@inlined
def label_at(sizes: Ints, row: Ints, bits: int) -> int:
    """Of some bits of the physical index."""
    label = 0
    for place in range(sizes[t.LABEL_BITS]):
        label |= parity(bits & row[t.LABEL_MASKS + place]) << place
    return label


@inlined
def run_bits_of(row: Ints) -> int:
    """How many of the lowest column bits are in the tile."""
    bits: int = trailing_zeros(~row[t.TILE_COLUMNS])
    return bits


@inlined
def spectator_masks(sizes: Ints, row: Ints, fixed: int) -> tuple[int, int, int]:
    """The bits in which lanes differ: counted rows, counted columns, and free bits."""
    column_bits = sizes[t.COLUMN_BITS]
    local, columns = (1 << (sizes[t.ROW_BITS] + column_bits)) - 1, (1 << column_bits) - 1
    tile = (row[t.TILE_ROWS] << column_bits) | row[t.TILE_COLUMNS] | row[t.SEQUENTIAL]
    counted = local & ~(tile | fixed | row[t.FREE])
    return counted & ~columns, counted & columns, row[t.FREE] & local & ~fixed


@kernel
def _count_strings(sizes: Ints, row: Ints, mask: int, table: Ints) -> None:
    """Those of these bits of the physical index, taken as if they were the lowest."""
    bits = bit_count(mask)
    for bit in range(bits):
        table[LABELS + bit] = label_at(sizes, row, mask & -mask)
        mask &= mask - 1
    fill_counts(table, bits, sizes[t.LABEL_BITS])


@kernel
def _sort_by_kind(
    labels: Ints, order: int, kinds: Ints, positions: Ints, counts: Ints, firsts: Ints
) -> None:
    """Each pattern's kind and its position in it, and each kind's size and first place."""
    for kind in range((len(labels) + 1) * order):
        counts[kind] = 0
    kinds[0], positions[0], counts[0], firsts[0] = 0, 0, 1, 0
    for pattern in range(1, 1 << len(labels)):
        kind = (kinds[pattern & (pattern - 1)] ^ labels[trailing_zeros(pattern)]) + order
        kinds[pattern], positions[pattern] = kind, counts[kind]
        counts[kind] += 1
    for kind in range(1, (len(labels) + 1) * order):
        firsts[kind] = firsts[kind - 1] + counts[kind - 1]


@kernel
def _spread(places: Ints, found: Ints) -> None:
    """Every number, with its bits moved to these places."""
    found[0] = 0
    for value in range(1, 1 << len(places)):
        found[value] = found[value & (value - 1)] | (1 << places[trailing_zeros(value)])


@kernel
def prepare_pass(sizes: Ints, row: Ints, fixed: int, words: Ints) -> None:
    """The tables that count the strings of the columns and of the spectators."""
    masks = spectator_masks(sizes, row, fixed)
    _count_strings(sizes, row, (1 << sizes[t.COLUMN_BITS]) - 1, words[sizes[t.COLUMN_COUNTS] :])
    for side in range(len(masks)):
        _count_strings(sizes, row, masks[side], words[sizes[t.ROW_SPECTATORS + side] :])


@kernel
def prepare_tile(sizes: Ints, row: Ints, words: Ints) -> None:
    """List the row strings by kind, and likewise the columns' slots in the order of storage."""
    row_axes, column_axes = bit_count(row[t.TILE_ROWS]), bit_count(row[t.TILE_COLUMNS])
    order, room = 1 << sizes[t.LABEL_BITS], 1 << max(row_axes, column_axes)
    kinds = words[sizes[t.BLOCKS] :]  # No block is there yet.
    positions, moved = kinds[room:], kinds[2 * room :]
    firsts, strings = words[t.FIRST_ROWS :], words[sizes[t.ROW_STRINGS] :]
    _sort_by_kind(
        row[t.ROW_LABELS :][:row_axes], order, kinds, positions, words[t.HEIGHTS :], firsts
    )
    _spread(row[t.ROW_PLACES :][:row_axes], moved)
    for pattern in range(1 << row_axes):
        strings[firsts[kinds[pattern]] + positions[pattern]] = moved[pattern]
    labels, firsts = row[t.COLUMN_LABELS :][:column_axes], words[t.FIRST_SLOTS :]
    _sort_by_kind(labels, order, kinds, positions, words[t.WIDTHS :], firsts)
    for places, table in (t.READ_ORDER, t.READ_SLOTS), (t.WRITE_ORDER, t.WRITE_SLOTS):
        slots, coming = words[sizes[table] :], words[t.NEXT_SLOTS :]
        for kind in range((column_axes + 1) * order):
            coming[kind] = firsts[kind]
        _spread(row[places:][:column_axes], moved)
        for stored in range(1 << column_axes):
            pattern = moved[stored]
            slots[coming[kinds[pattern]]] = LANES * sizes[t.VECTORS] * positions[pattern]
            coming[kinds[pattern]] += 1
    uppers, mask = words[sizes[t.UPPER_STRINGS] :], row[t.TILE_COLUMNS] & (-1 << run_bits_of(row))
    uppers[0] = 0
    for upper in range(1, 1 << bit_count(mask)):
        uppers[upper] = (uppers[upper - 1] - mask) & mask
    for place in range((row_axes + 1) * order * t.MOST_ONES):
        words[sizes[t.SUBMATRIX_STARTS] + place] = -1
