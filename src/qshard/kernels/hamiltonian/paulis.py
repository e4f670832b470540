"""Any Pauli terms, applied tile by tile.

A *factor* is a set of terms with one flip, whose
signs depend on a row only through a few parities. Those index a small table of coefficients, so
a factor costs one multiply-add a row however many terms it has, and nothing where it is zero.
A *batch* is a run of factors that flip the same lanes and whose tables fit the cache together.
The batches of a *round* all go through one block of rows before the next is begun.
"""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, deposit, parity, trailing_zeros
from qshard.kernels.checksum import checksum_of_vectors
from qshard.kernels.hamiltonian import factors as loop
from qshard.kernels.hamiltonian import rows as tiled
from qshard.kernels.hamiltonian.lanes import nonzero_lanes
from qshard.kernels.hamiltonian.rows import gather, list_offsets
from qshard.kernels.hamiltonian.totals import TOTALS_DOUBLES, add_totals, close_totals
from qshard.kernels.team import fetch_add, finish, take, wait_until
from qshard.kernels.vector import LANE_BITS, fma, load, negate_lanes, prefetch, splat, store
from qshard.numerics.jit import entry, inlined, kernel

MAX_PARITIES = 5
BATCH_FACTORS = 128
BATCH_DOUBLES = 4096
"""Where batches end decides roundings, so these are part of the arithmetic."""
ROUND_FACTORS = 4 * BATCH_FACTORS
ROUND_DOUBLES = 8 * BATCH_DOUBLES

# Columns of `batches`.
FIRST_FACTOR, END_FACTOR, LANE_FLIP, END_ROUND = range(4)
# Columns of `factors`. How each row bit changes the index into the table follows them.
FIRST_TERM, END_TERM, PARITIES, ROW_FLIP, TABLE, STEPS = range(6)
# Columns of `terms`.
OUTER_Z, COORDINATES, NEGATED_LANES = range(3)

_TABLES = TOTALS_DOUBLES
_INTEGERS = _TABLES + ROUND_DOUBLES
_STRIDES = loop.RECORD * ROUND_FACTORS
_OFFSETS = _STRIDES + tiled.MAX_ROW_BITS * ROUND_FACTORS
_ROWS = _INTEGERS + _OFFSETS + (1 << tiled.MAX_ROW_BITS)


def scratch_for(tile_bits: int) -> int:
    return _ROWS + 2 * max(1 << tile_bits, loop.BLOCK)


@entry(
    "void(i8[::1], i8, f8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], f8[::1], "
    "f8[::1], f8[::1], f8[::1], i8, i8, i8, i8[::1], i8[::1], i8[::1])"
)
def apply_paulis(
    tickets: Ints,
    thread: int,
    scratches: Floats,
    passes: Ints,
    batches: Ints,
    factors: Ints,
    terms: Ints,
    coefficients: Floats,
    source: Floats,
    psi: Floats,
    lam: Floats,
    first_index: int,
    fixed: int,
    value: int,
    energy_sum: Ints,
    lam_sum: Ints,
    copies: Ints,
) -> None:
    """lam += terms * source. `source` is psi or a copy of its partner, and lam may be empty."""
    scratch = scratches[thread]
    totals = scratch[:TOTALS_DOUBLES].view(np.int64)
    totals[:] = 0
    tables = scratch[_TABLES:_INTEGERS]
    integers = scratch[_INTEGERS:_ROWS].view(np.int64)
    records, strides, offsets = integers, integers[_STRIDES:], integers[_OFFSETS:]
    ticket, first_ticket, change = take(tickets), 0, 0
    for pass_row in passes:
        rows = 1 << pass_row[tiled.ROW_BITS]
        end_ticket = first_ticket + (len(psi) >> bit_count(fixed)) // (8 * rows)
        x, y = scratch[_ROWS:][: 8 * rows], scratch[_ROWS + max(8 * rows, loop.BLOCK) :][: 8 * rows]
        if ticket < end_ticket:
            list_offsets(pass_row, offsets)
        while ticket < end_ticket:
            base = deposit(ticket - first_ticket, ~(pass_row[tiled.TILE] | fixed)) | value
            present, checksum = gather(source, base ^ pass_row[tiled.PARTNER], offsets, x)
            if present or pass_row[tiled.OVERWRITES]:
                y[:] = 0.0
                first, end = pass_row[tiled.FIRST], pass_row[tiled.END]
                while present and first < end:
                    together = batches[first : batches[first, END_ROUND]]
                    members = factors[together[0, FIRST_FACTOR] : together[-1, END_FACTOR]]
                    for slot in range(len(members)):
                        factor = members[slot]
                        needed = _tabulate(factor, terms, coefficients, first_index + base, tables)
                        _describe(factor, needed, slot, records, strides)
                    _apply_round(together, records, strides, tables, x, y)
                    first += len(together)
            if len(lam):
                wait_until(tickets, first_ticket)
            if present or pass_row[tiled.OVERWRITES]:
                in_x = not pass_row[tiled.PARTNER] and source.ctypes.data == psi.ctypes.data
                own, overwrites = x if in_x else x[:0], pass_row[tiled.OVERWRITES]
                _scatter(y, own, psi, lam, base, offsets, overwrites, totals)
            if present:
                change += checksum - checksum_of_vectors(x)
            finish(tickets)
            ticket = take(tickets)
        first_ticket = end_ticket
    close_totals(totals, energy_sum, lam_sum, len(lam) > 0)
    fetch_add(copies, 0, change)


@kernel
def _tabulate(factor: Ints, terms: Ints, coefficients: Floats, outer: int, tables: Floats) -> int:
    """Fill the factor's table. Bit k of the result says that a block at index k needs it."""
    start, size = factor[TABLE], 8 << factor[PARITIES]
    for at in range(start, start + size, 8):
        store(tables, at, splat(0.0))
    for term in range(factor[FIRST_TERM], factor[END_TERM]):
        negated = terms[term, NEGATED_LANES] ^ -parity(terms[term, OUTER_Z] & outer)
        at = start + terms[term, COORDINATES]
        store(tables, at, load(tables, at) + negate_lanes(negated, splat(coefficients[term])))
    for level in range(factor[PARITIES]):
        half = 8 << level
        for pair in range(0, size >> 1, 8):
            at = start + pair + (pair & -half)
            low, high = load(tables, at), load(tables, at + half)
            store(tables, at, low + high)
            store(tables, at + half, low - high)
    needed = 0
    for at in range(0, size, 8):
        value = load(tables, start + at)
        store(tables, start + size + at, negate_lanes(-1, value))
        needed |= (nonzero_lanes(value) != 0) << (at >> LANE_BITS)
    for bit in range(loop.BLOCK_BITS):
        needed |= _flip_positions(needed, (factor[STEPS + bit] & (size - 1)) >> LANE_BITS)
    return int(needed | (needed << (size >> LANE_BITS)))


@inlined
def _flip_positions(mask: int, flip: int) -> int:
    """Bit k of the result is bit k ^ flip of the mask."""
    for level, low in enumerate((0x55555555, 0x33333333, 0x0F0F0F0F, 0x00FF00FF, 0x0000FFFF)):
        if (flip >> level) & 1:
            mask = ((mask & low) << (1 << level)) | ((mask >> (1 << level)) & low)
    return mask


@inlined
def _describe(factor: Ints, needed: int, slot: int, records: Ints, strides: Ints) -> None:
    """Fill the factor's record, and its stride for each row bit between blocks."""
    record, start = records[loop.RECORD * slot :], factor[TABLE] >> LANE_BITS
    record[loop.PLACE], record[loop.ROW_FLIP] = 8 * factor[TABLE], 8 * factor[ROW_FLIP]
    record[loop.NEEDED] = needed << (start & 63)
    record[loop.SIGNS] = 0
    for bit in range(loop.BLOCK_BITS):
        step = factor[STEPS + bit]
        record[loop.STEPS + bit] = 8 * step
        record[loop.SIGNS] |= -1 if step % (8 << factor[PARITIES]) else (step != 0) << bit
    for bit in range(loop.BLOCK_BITS, tiled.MAX_ROW_BITS):
        strides[ROUND_FACTORS * (bit - loop.BLOCK_BITS) + slot] = 8 * factor[STEPS + bit]


@kernel
def _apply_round(
    batches: Ints, records: Ints, strides: Ints, tables: Floats, x: Floats, y: Floats
) -> None:
    """Blocks come in Gray order, one row bit apart."""
    for number in range(max(1, len(x) // loop.BLOCK)):
        block, slot = loop.BLOCK * (number ^ (number >> 1)), 0
        moves = strides[ROUND_FACTORS * trailing_zeros(number + 1) :]
        for batch in batches:
            count, own = batch[END_FACTOR] - batch[FIRST_FACTOR], records[loop.RECORD * slot :]
            loop.add_factors(own, count, moves[slot:], tables, x, y, block, batch[LANE_FLIP])
            slot += count


@kernel
def _scatter(
    y: Floats,
    own: Floats,
    psi: Floats,
    lam: Floats,
    base: int,
    offsets: Ints,
    overwrites: int,
    totals: Ints,
) -> None:
    """`own` is a copy of the tile of psi, or empty."""
    energy = added = splat(0.0)
    rows = len(y) >> LANE_BITS
    for row in range(rows):
        at, ahead = base + offsets[row], base + offsets[(row + tiled.ROWS_AHEAD) & (rows - 1)]
        value = load(y, 8 * row)
        if len(own):
            energy = fma(load(own, 8 * row), value, energy)
        else:
            prefetch(psi, ahead)
            energy = fma(load(psi, at), value, energy)
        if len(lam):
            prefetch(lam, ahead)
            added = added + value
            store(lam, at, value if overwrites else load(lam, at) + value)
    add_totals(totals, energy, added)
