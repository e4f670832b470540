"""Elements of the density matrices between a real bra and ket, for one matrix of a sector.

Each element is a sum, over cores and rows, of a slot of the bra times a slot of the ket. All those
sums are exact. `density_tables` explains the words.
"""

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.kernels.sector import density_copies as copies
from qshard.kernels.sector import density_tables as at
from qshard.kernels.sector.density_tables import CHUNK_ROWS, DensityOperand, DensityTables
from qshard.kernels.sector.outer_products import ORIGIN, TILE_ROWS, TILE_VECTORS, add_outer_products
from qshard.kernels.team import fetch_add, finish, take
from qshard.kernels.vector import LANES, splat, store, word
from qshard.numerics.jit import entry, inlined, kernel

UPPER_BITS, LOWER_BITS = 58, 30
"""A total is two integers: multiples of 2^-58, and of 2^-30 of that."""
SQUARE_BITS = 60

# The words of a tile: its first slot of the bra, their number, the first slot of the ket that it
# needs, and the orbital of all its slots, or -1 if they have several.
_SLOT, _HEIGHT, _PARTNER, _ORBITAL = range(at.TILE_WORDS)
_FEWEST_OWN_SLOTS = 4
"""An orbital with so many slots gets tiles of its own, which skip the rows that have it filled."""


@entry(
    "void(i8[::1], i8, f8[:, ::1], Tuple((i8[::1], i8[:, ::1], i8[:, ::1], i8[::1], i8[::1],"
    " i8[:, ::1], f8[:, ::1], i8[:, ::1], i8[::1], i8[:, ::1], i8[:, ::1], i8[::1], u4[::1],"
    " i8[::1])), f8[::1], f8[::1], f8, i8[:, :, :, :, ::1], i8[::1])"
)
def add_densities(
    tickets: Ints,
    thread: int,
    scratches: Floats,
    arrays: DensityTables,
    bra: Floats,
    ket: Floats,
    unit: float,
    totals: Ints,
    added: Ints,
) -> None:
    """Add multiples of `unit` to `totals[thread, excitation, x, y]`, and all of them to `added`.

    The vectors start with the matrix. Some elements that are not wanted get meaningless sums.
    """
    tables, scratch = DensityTables(*arrays), scratches[thread]
    sizes = tables.sizes
    operands = (
        at.operand_in(scratch[sizes[at.BRA] :], sizes),
        at.operand_in(scratch[sizes[at.KET] :], sizes),
    )
    scratch[sizes[at.SUMS] : sizes[at.BRA]] = ORIGIN
    operands[1].chunk[:] = 0.0  # Idle lanes must hold nothing that is slow to multiply.
    groups, ticket = -(-len(tables.cores) // sizes[at.TICKET_CORES]), take(tickets)
    while ticket < groups * sizes[at.BANDS]:
        band, group = divmod(ticket, groups)
        own = 0
        for core in tables.cores[group * sizes[at.TICKET_CORES] :][: sizes[at.TICKET_CORES]]:
            own += _measure(tables, operands, (bra, ket), scratch, core, band, unit, totals[thread])
        fetch_add(added, 0, own)
        finish(tickets)
        ticket = take(tickets)


@inlined
def _measure(
    tables: DensityTables,
    operands: tuple[DensityOperand, DensityOperand],
    vectors: tuple[Floats, Floats],
    scratch: Floats,
    core: Ints,
    band: int,
    unit: float,
    totals: Ints,
) -> int:
    """Add one core's part to the totals. Return the sum of that, unless a panel has changed."""
    sizes, orbitals, added = tables.sizes, len(tables.orbitals), 0
    tiles, sums = scratch[: sizes[at.SUMS]].view(np.int64), scratch[sizes[at.SUMS] :]
    distinct, bounds = 1 + (sizes[at.BRA] != sizes[at.KET]), tables.bounds
    labels = range(sizes[at.ORDER])
    if not orbitals:
        band, label = divmod(band, sizes[at.ORDER])
        labels = range(label, label + 1)
    for side in range(distinct):
        copies.list_members(tables, operands[side], core, labels, side)
        added += copies.fill_panels(tables, operands[side], vectors[side]) if orbitals else 0
    bra, ket = operands
    for label in labels:
        slots = copies.list_slots(tables, bra, label), copies.list_slots(tables, ket, label)
        own_tiles = tiles[: _list_tiles(tables, bra, ket, slots, tiles)]
        first = tables.first_rows[label] + band * sizes[at.BAND_ROWS]
        stop = min(first + sizes[at.BAND_ROWS], tables.first_rows[label + 1])
        for start in range(first, stop, CHUNK_ROWS):
            rows = min(CHUNK_ROWS, stop - start)
            for side in range(distinct if len(own_tiles) else 0):
                operand, stride = operands[side], at.stride_for(slots[side])
                if orbitals:
                    copies.spread_panels(tables, operand, label, bounds, rows, stride)
                else:
                    source = vectors[side], range(start, start + rows)
                    copies.copy_lines(tables, operand, label, *source, operand.chunk, stride)
            _multiply(tables.entries, bounds, rows, own_tiles, bra.chunk, ket.chunk, slots, sums)
            bounds = bounds[2 * orbitals :]
        added += _flush(tables, bra, ket, slots[1], own_tiles, sums, unit, totals)
    for side in range(distinct if orbitals else 0):
        added -= copies.checksum_of_panels(tables, operands[side])
    return added


@kernel
def _list_tiles(
    tables: DensityTables,
    bra: DensityOperand,
    ket: DensityOperand,
    slots: tuple[int, int],
    tiles: Ints,
) -> int:
    """Cut the bra's slots into tiles, and return the number of words that those take."""
    slot = end = 0
    while slot < slots[0]:
        orbital = bra.slots[slot] & 63
        left = bra.first_slots[orbital + 1] - slot
        if not len(tables.orbitals) or left < min(_FEWEST_OWN_SLOTS, slots[0] - slot):
            left, orbital = slots[0] - slot, -1
        height, partner = -(-left // -(-left // TILE_ROWS)), slots[1]
        for own in bra.slots[slot : slot + height]:
            if len(tables.orbitals):
                partner = min(partner, ket.first_slots[tables.orbitals[own & 63, at.FIRST_PARTNER]])
                continue
            least = tables.members[bra.numbers[own >> 6], at.FIRST_PARTNER]
            while partner and ket.numbers[ket.slots[partner - 1] >> 6] >= least:
                partner -= 1
        if partner < slots[1]:
            tiles[end + _SLOT], tiles[end + _HEIGHT] = slot, height
            tiles[end + _PARTNER], tiles[end + _ORBITAL] = partner, orbital
            end += at.TILE_WORDS
        slot += height
    return end


@kernel
def _multiply(
    entries: NDArray[np.uint32],
    bounds: Ints,
    rows: int,
    tiles: Ints,
    bra: Floats,
    ket: Floats,
    slots: tuple[int, int],
    sums: Floats,
) -> None:
    """Multiply a chunk. A few vectors of the ket stay in the cache while all tiles pass."""
    bra_stride, stride = at.stride_for(slots[0]), at.stride_for(slots[1])
    for stop in range(slots[1] + LANES - 1 & -LANES, 0, -TILE_VECTORS * LANES):
        for tile in range(0, len(tiles), at.TILE_WORDS):
            slot, orbital = word(tiles, tile + _SLOT), word(tiles, tile + _ORBITAL)
            lane = max(stop - TILE_VECTORS * LANES, word(tiles, tile + _PARTNER) & -LANES)
            if lane < stop:
                own = (
                    entries[:rows]
                    if orbital < 0
                    else entries[bounds[2 * orbital] : bounds[2 * orbital + 2]]
                )
                size = word(tiles, tile + _HEIGHT), (stop - lane) // LANES
                target = sums[slot * stride + lane :]
                add_outer_products(
                    *size, target, stride, bra[slot:], bra_stride, ket[lane:], stride, own, len(own)
                )


@kernel
def _flush(
    tables: DensityTables,
    bra: DensityOperand,
    ket: DensityOperand,
    slots: int,
    tiles: Ints,
    sums: Floats,
    unit: float,
    totals: Ints,
) -> int:
    """Add the sums to the totals without rounding, start them again, and return what was added."""
    stride, added = at.stride_for(slots), 0
    for tile in range(0, len(tiles), at.TILE_WORDS):
        first, partner = tiles[tile + _SLOT], tiles[tile + _PARTNER]
        for slot in range(first, first + tiles[tile + _HEIGHT]):
            member, own_sums = bra.slots[slot] >> 6, sums[slot * stride :]
            x, factor = (
                np.uint64(bra.numbers[member]),
                bra.inverses[member] * (1 << UPPER_BITS) / unit,
            )
            excitations = tables.excitation_numbers[bra.slots[slot] & 63]
            for other in range(partner, slots):
                excitation = word(excitations, word(ket.slots, other) & 63)
                if excitation >= 0:
                    place = np.uint64(word(ket.slots, other) >> 6)
                    value = (own_sums[np.uint64(other)] - ORIGIN) * ket.inverses[place] * factor
                    upper = np.int64(value)
                    lower = np.int64((value - upper) * (1 << LOWER_BITS))
                    total = totals[np.uint64(excitation), x, np.uint64(ket.numbers[place])]
                    total[0] += upper
                    total[1] += lower
                    added += int(upper + lower)
            for lane in range(partner & -LANES, slots, LANES):
                store(own_sums, lane, splat(ORIGIN))
    return added


@entry("void(i8[::1], i8, f8[::1], f8, i8[::1], i8[::1], i8[:, :, ::1])")
def add_squares(
    tickets: Ints,
    thread: int,
    values: Floats,
    scale: float,
    column_labels: Ints,
    by_row: Ints,
    by_column: Ints,
) -> None:
    """Add the squares of a plane, times `scale`, as whole multiples of 2^-60 rounded down.

    `by_column` goes by thread, by the label that a row's columns have, and by place in the row.
    """
    width = by_column.shape[2]
    rows = 1 + (1 << 14) // width
    first = take(tickets) * rows
    while first < len(by_row):
        for row in range(first, min(first + rows, len(by_row))):
            total, own, columns = 0, values[row * width :], by_column[thread, column_labels[row]]
            for column in range(width):
                value = own[column] * scale
                square = int(value * value * (1 << SQUARE_BITS))
                total += square
                columns[column] += square
            by_row[row] += total
        finish(tickets)
        first = take(tickets) * rows
