"""Writes the product of a vector of the rows and one of the columns, and contracts lam with each.

An amplitude is u[row] v[column], negated if the row's mask has an odd number of the column's ones.
A ticket is a rectangle of one matrix. Each term of a contraction is rounded by itself, to a whole
number of *units* and a whole number of 2^-FRACTION_BITS units, so its sums are exact in any order.
"""

from qshard.arrays import Floats, Ints
from qshard.kernels.checksum import add_words, sum_of_words
from qshard.kernels.complex_lanes import Complex, conjugate, read, signed, times, write
from qshard.kernels.sector.gates.instructions import odd_lanes
from qshard.kernels.team import fetch_add, finish, take
from qshard.kernels.vector import LANES, lane_sum, load, negate_lanes, select, splat, store_lanes
from qshard.numerics.jit import entry, inlined

START, IMAGINARY_START, PLACE, MASK = range(4)
"""The columns of `rows`. PLACE is the offset in its factor."""
PLACES, ONES = range(2)
"""The rows of `columns`. They have LANES spare entries."""
FRACTION_BITS, MOST_UNIT_BITS = 26, 50
"""A contraction must stay below 2^MOST_UNIT_BITS units."""
TICKET_COLUMNS = 1024
SCRATCH_DOUBLES = 6 * TICKET_COLUMNS
"""A ticket's part of v, and then its whole and its fractional sums."""
_WHOLE, _FRACTION = 1.5 * 2.0**52, 1.5 * 2.0 ** (52 - FRACTION_BITS)
"""Adding one of these rounds to units, or to their fractions."""
_Factors = tuple[Floats, Floats, int, int]
"""u, v, and the distance to each one's imaginary parts, or 0."""


@inlined
def _entry_of(factor: Floats, place: int, plane: int) -> tuple[float, float]:
    return factor[place], factor[place + plane] if plane else 0.0


@inlined
def _begin(
    ticket: int, height: int, rows: Ints, columns: Ints, factors: _Factors, scratch: Floats
) -> tuple[int, int, int, int]:
    """Gather a ticket's part of v. Return its first row and column, and their ends."""
    width = columns.shape[1] - LANES
    band, part = divmod(ticket, -(-width // TICKET_COLUMNS))
    first, end = TICKET_COLUMNS * part, min(width, TICKET_COLUMNS * (part + 1))
    for number in range(end - first + (first - end) % LANES):
        own = _entry_of(factors[1], columns[PLACES, first + number], factors[3])
        at = 2 * number - number % LANES
        scratch[at], scratch[at + LANES] = own if first + number < end else (0.0, 0.0)
    return band * height, min(len(rows), (band + 1) * height), first, end


@inlined
def _count(height: int, rows: Ints, columns: Ints) -> int:
    return int(-(-len(rows) // height) * -((LANES - columns.shape[1]) // TICKET_COLUMNS))


@inlined
def _row_factor(row: Ints, factors: _Factors) -> Complex:
    real, imaginary = _entry_of(factors[0], row[PLACE], factors[2])
    return splat(real), splat(imaginary)


@entry(
    "void(i8[::1], i8, i8, i8[:, ::1], i8[:, ::1], Tuple((f8[::1], f8[::1], i8, i8)), f8[:, ::1],"
    " f8[::1], i8[::1])"
)
def write_product(
    tickets: Ints,
    thread: int,
    height: int,
    rows: Ints,
    columns: Ints,
    factors: _Factors,
    all_scratch: Floats,
    psi: Floats,
    checksum: Ints,
) -> None:
    """Write one matrix, in tickets of `height` rows, and add its words to the checksum."""
    scratch, ones, words = all_scratch[thread], columns[ONES], splat(0.0)
    ticket = take(tickets)
    while ticket < _count(height, rows, columns):
        top, bottom, first, end = _begin(ticket, height, rows, columns, factors, scratch)
        for number in range(top, bottom):
            row = rows[number]
            u = _row_factor(row, factors)
            for column in range(first, end, LANES):
                product = times(u, read(scratch, 2 * (column - first)))
                product = signed(odd_lanes(ones, column, row[MASK]), product)
                lanes = (1 << min(LANES, end - column)) - 1
                for part in range(2 if factors[2] else 1):
                    value = select(lanes, product[part], splat(0.0)) + splat(0.0)
                    store_lanes(psi, row[START + part] + column, value, lanes)
                    words = add_words(words, value)
        finish(tickets)
        ticket = take(tickets)
    fetch_add(checksum, 0, sum_of_words(words))


@inlined
def _rounded(value: Complex, offset: float) -> Complex:
    own = splat(offset)
    return (value[0] + own) - own, (value[1] + own) - own


@inlined
def _with_term(sums: tuple[Complex, Complex], term: Complex) -> tuple[Complex, Complex]:
    """Add a term to a sum of units and a sum of their fractions."""
    (units, fractions), whole = sums, _rounded(term, _WHOLE)
    rest = _rounded((term[0] - whole[0], term[1] - whole[1]), _FRACTION)
    return (
        (units[0] + whole[0], units[1] + whole[1]),
        (fractions[0] + rest[0], fractions[1] + rest[1]),
    )


@inlined
def _hand_in(sums: Ints, place: int, units: float, fractions: float) -> int:
    """Add to a factor's entry, and return the total of the integers that were added."""
    whole, rest = int(units), int(fractions * 2.0**FRACTION_BITS)
    fetch_add(sums, 2 * place, whole)
    fetch_add(sums, 2 * place + 1, rest)
    return whole + rest


@entry(
    "void(i8[::1], i8, i8, i8[:, ::1], i8[:, ::1], Tuple((f8[::1], f8[::1], i8, i8)), f8[:, ::1],"
    " f8[::1], f8[::1], f8, i8[::1], i8[::1])"
)
def contract_product(
    tickets: Ints,
    thread: int,
    height: int,
    rows: Ints,
    columns: Ints,
    factors: _Factors,
    all_scratch: Floats,
    psi: Floats,
    lam: Floats,
    units: float,
    row_sums: Ints,
    column_sums: Ints,
) -> None:
    """Subtract the product from one matrix of psi, and contract that of lam with each factor.

    A number is worth so many `units`. The sums have two integers for each double of a factor, and
    a last one that makes their total zero.
    """
    scratch, ones, zero = all_scratch[thread], columns[ONES], (splat(0.0), splat(0.0))
    whole, rest = scratch[2 * TICKET_COLUMNS :], scratch[4 * TICKET_COLUMNS :]
    parts, for_rows, for_columns = 2 if factors[2] else 1, 0, 0
    ticket = take(tickets)
    while ticket < _count(height, rows, columns):
        top, bottom, first, end = _begin(ticket, height, rows, columns, factors, scratch)
        for at in range(0, 2 * (end - first), 2 * LANES):
            write(whole, at, zero)
            write(rest, at, zero)
        for number in range(top, bottom):
            row, sums = rows[number], (zero, zero)
            u = _row_factor(row, factors)
            for column in range(first, end, LANES):
                at, negative = 2 * (column - first), odd_lanes(ones, column, row[MASK])
                v, lanes = read(scratch, at), (1 << min(LANES, end - column)) - 1
                product = signed(negative, times(u, v))
                for part in range(parts):
                    place = row[START + part] + column
                    store_lanes(psi, place, load(psi, place) - product[part], lanes)
                scale = negate_lanes(negative, splat(units))
                imaginary = load(lam, row[IMAGINARY_START] + column) if parts == 2 else zero[1]
                own = scale * load(lam, row[START] + column), scale * imaginary
                sums = _with_term(sums, times(conjugate(v), own))
                found = _with_term((read(whole, at), read(rest, at)), times(conjugate(u), own))
                write(whole, at, found[0])
                write(rest, at, found[1])
            for part in range(parts):
                totals = lane_sum(sums[0][part]), lane_sum(sums[1][part])
                for_rows += _hand_in(row_sums, row[PLACE] + part * factors[2], *totals)
        for number in range(end - first):
            for part in range(parts):
                at = 2 * number - number % LANES + part * LANES
                place = columns[PLACES, first + number] + part * factors[3]
                for_columns += _hand_in(column_sums, place, whole[at], rest[at])
        finish(tickets)
        ticket = take(tickets)
    fetch_add(row_sums, len(row_sums) - 1, -for_rows)
    fetch_add(column_sums, len(column_sums) - 1, -for_columns)
