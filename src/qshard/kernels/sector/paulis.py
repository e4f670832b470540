"""Any Pauli terms, applied to a sector row by row.

A *factor* is a set of terms with one flip, whose signs depend on the row only through a few
parities. Those choose one row of a small table of weights, which has an entry for each column. A
*batch* is a run of factors whose products are added up before they go to lam.

A ticket is a rectangle of one target matrix: rows of one label, which all hold the same columns.
For each batch it first makes the weights and lists the source columns, and then uses both for all
of its rows. So no table grows with the state. Every flip must have the label that leads from the
irrep of the sources to that of the targets.
"""

import math
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, parity, trailing_zeros
from qshard.kernels.sector.pauli_lanes import (
    WINDOW,
    lanes_with_count,
    load_permuted,
    signed_by_parity,
)
from qshard.kernels.strings.numbers import count_of, list_strings, number_of
from qshard.kernels.team import fetch_add, finish, take
from qshard.kernels.vector import (
    LANES,
    Vector,
    fma,
    lane_sum,
    load,
    select,
    splat,
    store,
    store_lanes,
)
from qshard.numerics.exact import LIMBS, accumulate
from qshard.numerics.jit import entry, inlined, kernel

MOST_PARITIES = 5
BATCH_FACTORS = 64
BATCH_WEIGHT_ROWS = 192
MOST_ROWS = 512
MOST_COLUMNS = 512
COUNT_BITS = 6
"""A source's key is the bits of its index in `key_mask`, then its row ones and its column ones."""

# Columns of `batches`. The sizes of a batch's coefficients add up to less than 2^EXPONENT.
FIRST_FACTOR, END_FACTOR, EXPONENT = range(3)
# Columns of `factors`. Masks are of physical bits. The masks of the parities come last.
FLIP, FIRST_TERM, END_TERM, PARITIES, WEIGHTS, SIGN, MASKS = range(7)
# Columns of `terms`.
COLUMN_Z, COORDINATES = range(2)
# Columns of `sources` and `targets`. OFFSET is where row 0 is or would be, and PLANE the distance
# to the imaginary parts. A target has its global bits in place of a key. Its FIRST_ROW and END_ROW
# count only the rows with its label.
KEY, OFFSET, WIDTH, PLANE = range(4)
ROW_ONES, COLUMN_ONES, ROW_LABEL, COLUMN_LABEL = range(4, 8)
FIRST_ROW, END_ROW, TICKET_ROWS, TICKET_COLUMNS, END_TICKET = range(8, 13)
# Entries of `bits`. All but the first two are masks of a physical index.
COLUMN_BITS, PLANES, COLUMN_MASK, ROW_MASK, GLOBAL_COLUMN_MASK, KEY_MASK, FIXED, VALUE = range(8)

# A link joins a factor to a source matrix. It has that matrix's columns, then its segments.
_ROW_ONES, _FIRST_SEGMENT, _END_SEGMENT, _LINK = 0, 4, 5, 6
_COUNTS = 33
_MOST_LINKS = BATCH_FACTORS * _COUNTS * _COUNTS // 4
_STRIDE = MOST_COLUMNS + LANES

# The parts of a thread's scratch.
_SUMS = 2 * LIMBS
_WEIGHTS = _SUMS + _STRIDE
_COLUMNS = _WEIGHTS + BATCH_WEIGHT_ROWS * _STRIDE
_ROWS = _COLUMNS + _STRIDE
_STARTS = _ROWS + MOST_ROWS
_NEXT_SEGMENT = _STARTS + MOST_ROWS
_NEXT_LINK = _NEXT_SEGMENT + 1
_BOUNDS = _NEXT_LINK + 1
_ACTIVE = _BOUNDS + 2 * _COUNTS
_LINKS_BY_ONES = _ACTIVE + 2 * BATCH_FACTORS
_SEGMENTS = _LINKS_BY_ONES + BATCH_FACTORS * (_COUNTS + 1)
_LINKS = _SEGMENTS + 2 * BATCH_FACTORS * MOST_COLUMNS + 1
SCRATCH_DOUBLES = -(-(_LINKS + _LINK * _MOST_LINKS) // LANES) * LANES


class StringTables(NamedTuple):
    """Of the local bits."""

    columns: Ints
    rows: Ints
    unlabelled_rows: Ints
    """It gives a row's place in its matrix."""


@entry(
    "void(i8[::1], i8, f8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], f8[::1], i8[:, ::1], "
    "i8[:, ::1], i8[::1], UniTuple(i8[::1], 3), f8[::1], f8[::1], i8[::1], i8[::1])"
)
def apply_sector_paulis(
    tickets: Ints,
    thread: int,
    scratches: Floats,
    batches: Ints,
    factors: Ints,
    terms: Ints,
    coefficients: Floats,
    targets: Ints,
    sources: Ints,
    bits: Ints,
    string_tables: StringTables,
    psi: Floats,
    lam: Floats,
    energy_sum: Ints,
    lam_sum: Ints,
) -> None:
    """lam += terms * psi, where lam may be empty. The offsets of sources count from psi.

    If `energy_sum` is empty the targets need not be stored states, and no energy is summed.
    """
    scratch, tables = scratches[thread], StringTables(*string_tables)
    scratch[:_WEIGHTS] = 0.0
    integers = scratch.view(np.int64)
    number = first_ticket = 0
    ticket = take(tickets)
    while ticket < targets[-1, END_TICKET]:
        while ticket >= targets[number, END_TICKET]:
            first_ticket, number = targets[number, END_TICKET], number + 1
        target = targets[number]
        height, width = target[TICKET_ROWS], target[TICKET_COLUMNS]
        held = count_of(tables.columns, target[COLUMN_ONES], target[COLUMN_LABEL])
        down, across = divmod(ticket - first_ticket, -(-held // width))
        first_row, first_column = target[FIRST_ROW] + down * height, across * width
        rows = integers[_ROWS:][: min(height, target[END_ROW] - first_row)]
        columns = integers[_COLUMNS:][: min(width, held - first_column)]
        _list_indices(
            target, first_row, first_column, bits, tables, rows, columns, integers[_STARTS:]
        )
        for batch in batches:
            count = 0
            for factor in range(batch[FIRST_FACTOR], batch[END_FACTOR]):
                if _link(
                    factors, factor, count, target, sources, bits, tables, rows, columns, integers
                ):
                    needed = _weigh(factors[factor], terms, coefficients, columns, scratch)
                    integers[_ACTIVE + 2 * count], integers[_ACTIVE + 2 * count + 1] = (
                        factor,
                        needed,
                    )
                    count += 1
            if count:
                bound = math.ldexp(1.0, batch[EXPONENT]) if len(energy_sum) else 0.0
                rectangle = len(rows), len(columns), target[PLANE]
                _apply(factors, count, rectangle, bits, tables, bound, psi, lam, scratch)
            finish(tickets)
        ticket = take(tickets)
    for limb in range(len(energy_sum)):
        fetch_add(energy_sum, limb, integers[limb])
    for limb in range(LIMBS):
        fetch_add(lam_sum, limb, integers[LIMBS + limb])


@kernel
def _list_indices(
    target: Ints,
    first_row: int,
    first_column: int,
    bits: Ints,
    tables: StringTables,
    rows: Ints,
    columns: Ints,
    starts: Ints,
) -> None:
    """Each row's and each column's part of a physical index, with the global bits of its side.

    `starts` gets the offset of each row's first column.
    """
    list_strings(tables.rows, target[ROW_ONES], target[ROW_LABEL], first_row, rows)
    list_strings(tables.columns, target[COLUMN_ONES], target[COLUMN_LABEL], first_column, columns)
    for at in range(len(rows)):
        number = number_of(tables.unlabelled_rows, rows[at])
        starts[at] = target[OFFSET] + number * target[WIDTH] + first_column
        rows[at] = (rows[at] << bits[COLUMN_BITS]) | (target[KEY] & ~bits[GLOBAL_COLUMN_MASK])
    for at in range(len(columns)):
        columns[at] |= target[KEY] & bits[GLOBAL_COLUMN_MASK]


@kernel
def _link(
    factors: Ints,
    factor: int,
    slot: int,
    target: Ints,
    sources: Ints,
    bits: Ints,
    tables: StringTables,
    rows: Ints,
    columns: Ints,
    integers: Ints,
) -> bool:
    """List the factor's links by the ones in their rows, and say whether it has any.

    Neighbouring factors that flip the same columns share their segments.
    """
    flip = factors[factor, FLIP]
    column_flip, by_ones = flip & bits[COLUMN_MASK], _LINKS_BY_ONES + slot * (_COUNTS + 1)
    first = link = _LINKS if slot == 0 else integers[_NEXT_LINK]
    segment = _SEGMENTS if slot == 0 else integers[_NEXT_SEGMENT]
    bounds = integers[_BOUNDS:][: 2 * bits[COLUMN_BITS] + 2]
    if slot == 0 or (factors[integers[_ACTIVE + 2 * slot - 2], FLIP] ^ flip) & bits[COLUMN_MASK]:
        bounds[:] = 0
    row_ones = 0
    for row in rows:
        row_ones |= 1 << bit_count((row ^ flip) & bits[ROW_MASK])
    key = ((rows[0] | columns[0]) ^ flip) & bits[KEY_MASK]
    key >>= bits[COLUMN_BITS]
    for source in sources[_first_source(sources, key << (2 * COUNT_BITS)) :]:
        rest, column_ones = divmod(source[KEY], 1 << COUNT_BITS)
        if rest >> COUNT_BITS != key:
            break
        ones = rest & ((1 << COUNT_BITS) - 1)
        if not (row_ones >> ones) & 1:
            continue
        if not bounds[2 * column_ones]:
            bounds[2 * column_ones] = segment
            segment = _list_segments(
                columns, column_flip, column_ones, bits, tables.columns, integers, segment
            )
            bounds[2 * column_ones + 1] = segment
        if bounds[2 * column_ones] < bounds[2 * column_ones + 1]:
            for field in OFFSET, WIDTH, PLANE:
                integers[link + field] = source[field]
            integers[link + _ROW_ONES] = ones
            integers[link + _FIRST_SEGMENT] = bounds[2 * column_ones]
            integers[link + _END_SEGMENT] = bounds[2 * column_ones + 1]
            link += _LINK
    if link == first:
        bounds[:] = 0
        return False
    integers[_NEXT_SEGMENT], integers[_NEXT_LINK] = segment, link
    for ones in range(bit_count(bits[ROW_MASK]) + 2):
        while first < link and integers[first + _ROW_ONES] < ones:
            first += _LINK
        integers[by_ones + ones] = first
    return True


@inlined
def _first_source(sources: Ints, key: int) -> int:
    low, high = 0, len(sources)
    while low < high:
        middle = (low + high) >> 1
        low, high = (middle + 1, high) if sources[middle, KEY] < key else (low, middle)
    return low


@kernel
def _list_segments(
    columns: Ints, flip: int, ones: int, bits: Ints, table: Ints, integers: Ints, end: int
) -> int:
    """Append the segments of the columns that have so many local ones after the flip.

    A segment is lanes of one target vector whose sources lie in one window. Its first word holds
    the window, the vector and the lanes, and its second each lane's place in the window. If no
    column is flipped, one window stands for all.
    """
    if not flip:
        string = columns[0] & bits[COLUMN_MASK]
        integers[end] = number_of(table, string) << 32
        return end + 2 if bit_count(string) == ones else end
    flip |= columns[0] & ~bits[COLUMN_MASK]
    for first in range(0, len(columns), LANES):
        left = lanes_with_count(columns, first, flip, ones) & _lanes_before(len(columns) - first)
        lanes = choices = window = 0
        while left:
            lane = trailing_zeros(left)
            left &= left - 1
            source = number_of(table, columns[first + lane] ^ flip)
            if not lanes or not 0 <= source - window < WINDOW:
                end += 2 * (lanes != 0)
                lanes, choices, window = 0, 0, max(0, source - lane - LANES // 2)
            lanes, choices = lanes | (1 << lane), choices | ((source - window) << (8 * lane))
            integers[end], integers[end + 1] = (window << 32) | (first << 16) | lanes, choices
        end += 2 * (lanes != 0)
    return end


@inlined
def _lanes_before(count: int) -> int:
    return (1 << min(count, LANES)) - 1


@kernel
def _weigh(factor: Ints, terms: Ints, coefficients: Floats, columns: Ints, scratch: Floats) -> int:
    """Fill the factor's weights. Bit k of the result says that their row k is not all zero."""
    start, width = _WEIGHTS + factor[WEIGHTS] * _STRIDE, len(columns)
    for row in range(1 << factor[PARITIES]):
        for at in range(0, width, LANES):
            store(scratch, start + row * _STRIDE + at, splat(0.0))
    for term in range(factor[FIRST_TERM], factor[END_TERM]):
        row = start + terms[term, COORDINATES] * _STRIDE
        value, mask = coefficients[term], terms[term, COLUMN_Z]
        for at in range(0, width, LANES):
            signed = signed_by_parity(value, columns, at, mask)
            store(scratch, row + at, load(scratch, row + at) + signed)
    for level in range(factor[PARITIES]):
        for pair in range(1 << (factor[PARITIES] - 1)):
            row, half = start + (pair + (pair & (-1 << level))) * _STRIDE, _STRIDE << level
            for at in range(row, row + width, LANES):
                low, high = load(scratch, at), load(scratch, at + half)
                store(scratch, at, low + high)
                store(scratch, at + half, low - high)
    needed = 0
    for row in range(1 << factor[PARITIES]):
        for weight in scratch[start + row * _STRIDE :][:width]:
            if weight != 0:
                needed |= 1 << row
                break
    return needed


@kernel
def _apply(
    factors: Ints,
    count: int,
    rectangle: tuple[int, int, int],
    bits: Ints,
    tables: StringTables,
    bound: float,
    psi: Floats,
    lam: Floats,
    scratch: Floats,
) -> None:
    """Each product of the energy is cut into two multiples of fixed powers of two, which add up
    exactly. `bound` is a power of two above the energy, or zero if none is wanted."""
    height, width, plane_distance = rectangle
    integers = scratch.view(np.int64)
    coarse, fine = splat(6 * bound), splat(6 * bound / (1 << 32))
    upper = lower = added = splat(0.0)
    imaginary = 1 << bit_count(bits[COLUMN_MASK] | bits[ROW_MASK])
    for number in range(height):
        if integers[_ROWS + number] & bits[FIXED] != bits[VALUE]:
            continue
        for plane in range(bits[PLANES]):
            row = integers[_ROWS + number] | (plane * imaginary)
            if not _add_products(
                factors, count, row, width, bits, tables.unlabelled_rows, psi, scratch
            ):
                continue
            start = integers[_STARTS + number] + plane * plane_distance
            for at in range(0, width, LANES):
                lanes = _lanes_before(width - at)
                value = select(lanes, load(scratch, _SUMS + at), splat(0.0))
                store(scratch, _SUMS + at, splat(0.0))
                if len(lam):
                    store_lanes(lam, start + at, load(lam, start + at) + value, lanes)
                    added = added + value
                if bound:
                    upper, lower = _add_exactly(
                        load(psi, start + at), value, coarse, fine, upper, lower
                    )
    accumulate(integers[:LIMBS], lane_sum(upper))
    accumulate(integers[:LIMBS], lane_sum(lower))
    accumulate(integers[LIMBS:], lane_sum(added))


@inlined
def _add_exactly(
    a: Vector, b: Vector, coarse: Vector, fine: Vector, upper: Vector, lower: Vector
) -> tuple[Vector, Vector]:
    negated = coarse - fma(a, b, coarse)
    return upper - negated, lower + ((fma(a, b, negated) + fine) - fine)


@inlined
def _add_products(
    factors: Ints,
    count: int,
    row: int,
    width: int,
    bits: Ints,
    table: Ints,
    psi: Floats,
    scratch: Floats,
) -> bool:
    """Add up one row of the batch's result, and say whether any factor reaches it."""
    integers, is_reached = scratch.view(np.int64), False
    column_bits, column_mask, row_mask = bits[COLUMN_BITS], bits[COLUMN_MASK], bits[ROW_MASK]
    imaginary = (column_mask | row_mask) + 1 if bits[PLANES] == 2 else 0
    for slot in range(count):
        factor = factors[np.uint64(integers[np.uint64(_ACTIVE + 2 * slot)])]
        source = row ^ factor[FLIP]
        by_ones = _LINKS_BY_ONES + slot * (_COUNTS + 1) + bit_count(source & row_mask)
        first, end = integers[np.uint64(by_ones)], integers[np.uint64(by_ones + 1)]
        if first == end:
            continue
        choice = 0
        for place in range(MOST_PARITIES):
            choice |= parity(row & factor[MASKS + place]) << place
        if not (integers[np.uint64(_ACTIVE + 2 * slot + 1)] >> choice) & 1:
            continue
        is_reached = True
        weights = _WEIGHTS + (factor[WEIGHTS] + choice) * _STRIDE
        sign = splat(1.0 - 2 * parity(row & factor[SIGN]))
        number = number_of(table, (source & row_mask) >> column_bits)
        for at_link in range(first, end, _LINK):
            link = np.uint64(at_link)
            start = integers[link + np.uint64(OFFSET)] + number * integers[link + np.uint64(WIDTH)]
            start += integers[link + np.uint64(PLANE)] if source & imaginary else 0
            segment = integers[link + np.uint64(_FIRST_SEGMENT)]
            if factor[FLIP] & column_mask:
                for each in range(segment, integers[link + np.uint64(_END_SEGMENT)], 2):
                    word = integers[np.uint64(each)]
                    at = (word >> 16) & 0xFFFF
                    value = load_permuted(psi, start + (word >> 32), integers, each + 1)
                    value = select(word, value, splat(0.0))  # A masked store is slow to reload.
                    weight, old = load(scratch, weights + at) * sign, load(scratch, _SUMS + at)
                    store(scratch, _SUMS + at, fma(weight, value, old))
            else:
                start += integers[np.uint64(segment)] >> 32
                for at in range(0, width, LANES):
                    weight, old = load(scratch, weights + at) * sign, load(scratch, _SUMS + at)
                    store(scratch, _SUMS + at, fma(weight, load(psi, start + at), old))
    return is_reached
