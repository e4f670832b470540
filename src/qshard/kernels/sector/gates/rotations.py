"""Applies one rotation to a block: every pair of rows times every pair of columns.

`vectors` and `is_phased` must be constants, so that each case gets loops of its own.
"""

from qshard.arrays import Floats, Ints
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.sector.gates.instructions import entry_at, odd_lanes
from qshard.kernels.vector import LANES, Vector, fma, load, negate_lanes, select, splat, store
from qshard.numerics.jit import inlined

_ALL_LANES = (1 << LANES) - 1
_Both = tuple[int, int]
"""For the first elements of the pairs, and for the second."""
_Side = tuple[_Both, _Both]
"""A range of pairs, and the doubles from one rank to the next."""
_Complex = tuple[Vector, Vector]
_Slopes = tuple[Vector, Vector]
"""Each lane's <lam|G psi>, and its derivative by the axis."""
PairTables = tuple[Ints, Ints, Ints, Ints]
"""The conditions, groups, buckets and pairs of all rotations."""


@inlined
def _rotate_pairs(
    block: Floats,
    pairs: Ints,
    starts: _Both,
    outer: _Side,
    inner: _Side,
    cos: Vector,
    there: Vector,
    back: Vector,
    vectors: int,
) -> _Slopes:
    """The slope lacks its sign."""
    (outer_range, outer_steps), (inner_range, inner_steps) = outer, inner
    gained = lost = splat(0.0)
    for line in range(outer_range[0], outer_range[1]):
        first_line = starts[0] + entry_at(pairs, 2 * line) * outer_steps[0]
        second_line = starts[1] + entry_at(pairs, 2 * line + 1) * outer_steps[1]
        for pair in range(inner_range[0], inner_range[1]):
            first = first_line + entry_at(pairs, 2 * pair) * inner_steps[0]
            second = second_line + entry_at(pairs, 2 * pair + 1) * inner_steps[1]
            x, y = load(block, first), load(block, second)
            if vectors == 2:
                u, v = load(block, first + LANES), load(block, second + LANES)
                gained, lost = fma(u, y, gained), fma(v, x, lost)
                store(block, first + LANES, fma(there, v, cos * u))
                store(block, second + LANES, fma(back, u, cos * v))
            store(block, first, fma(there, y, cos * x))
            store(block, second, fma(back, x, cos * y))
    return gained - lost, splat(0.0)


@inlined
def _rotate_complex(
    block: Floats, first: int, second: int, planes: _Both, cos: Vector, sin: _Complex
) -> tuple[_Complex, _Complex, _Complex]:
    """(x, y) becomes (cos x + sin y, cos y - conj(sin) x). Returns x, y and the new y."""
    x = load(block, first), load(block, first + planes[0])
    y = load(block, second), load(block, second + planes[1])
    minus = negate_lanes(-1, sin[0]), negate_lanes(-1, sin[1])
    new = (
        fma(minus[1], x[1], fma(minus[0], x[0], cos * y[0])),
        fma(sin[1], x[0], fma(minus[0], x[1], cos * y[1])),
    )
    store(block, first, fma(minus[1], y[1], fma(sin[0], y[0], cos * x[0])))
    store(block, first + planes[0], fma(sin[1], y[0], fma(sin[0], y[1], cos * x[1])))
    store(block, second, new[0])
    store(block, second + planes[1], new[1])
    return x, y, new


@inlined
def _rotate_complex_pairs(
    block: Floats,
    pairs: Ints,
    starts: _Both,
    planes: _Both,
    outer: _Side,
    inner: _Side,
    cos: Vector,
    sin: Vector,
    axis: _Complex,
    vectors: int,
) -> _Slopes:
    """With (x, y) from psi and (u, v) from lam, the slope is Re(axis (conj(u) y - v conj(x))).

    The derivative by the axis is what the rotation changes of Im(conj(v) y).
    """
    (outer_range, outer_steps), (inner_range, inner_steps) = outer, inner
    gained = lost = plus = minus = added = removed = splat(0.0)
    turned = sin * axis[0], sin * axis[1]
    for line in range(outer_range[0], outer_range[1]):
        first_line = starts[0] + entry_at(pairs, 2 * line) * outer_steps[0]
        second_line = starts[1] + entry_at(pairs, 2 * line + 1) * outer_steps[1]
        for pair in range(inner_range[0], inner_range[1]):
            first = first_line + entry_at(pairs, 2 * pair) * inner_steps[0]
            second = second_line + entry_at(pairs, 2 * pair + 1) * inner_steps[1]
            x, y, new_y = _rotate_complex(block, first, second, planes, cos, turned)
            if vectors == 2:
                u, v, new_v = _rotate_complex(
                    block, first + LANES, second + LANES, planes, cos, turned
                )
                gained = fma(u[1], y[1], fma(u[0], y[0], gained))
                lost = fma(v[1], x[1], fma(v[0], x[0], lost))
                plus = fma(v[0], x[1], fma(u[0], y[1], plus))
                minus = fma(v[1], x[0], fma(u[1], y[0], minus))
                added = fma(new_v[1], new_y[0], fma(v[0], y[1], added))
                removed = fma(new_v[0], new_y[1], fma(v[1], y[0], removed))
    return axis[0] * (gained - lost) - axis[1] * (plus - minus), added - removed


@inlined
def _rotate_buckets(
    block: Floats,
    pairs: Ints,
    starts: _Both,
    down: Ints,
    across: Ints,
    heights: _Both,
    widths: _Both,
    cos: Vector,
    sin: Vector,
    axis: _Complex,
    mirror: int,
    vectors: int,
    is_phased: bool,
) -> _Slopes:
    """Each bucket has its positive pairs first, so there are up to four loops of one sign."""
    element, total, by_axis = LANES * vectors, splat(0.0), splat(0.0)
    planes = element * heights[0] * widths[0], element * heights[1] * widths[1]
    for row_sign in range(2):
        first_row, end_row = entry_at(down, row_sign), entry_at(down, row_sign + 1)
        for column_sign in range(2 if first_row < end_row else 0):
            first, end = entry_at(across, column_sign), entry_at(across, column_sign + 1)
            if first == end:
                continue
            outer = (first_row, end_row), (element * widths[0], element * widths[1])
            inner = (first, end), (element, element)
            if end_row - first_row > end - first:
                outer, inner = inner, outer
            negative = -(row_sign ^ column_sign)
            there, back = negate_lanes(negative, sin), negate_lanes(negative ^ mirror, sin)
            if is_phased:
                part = _rotate_complex_pairs(
                    block, pairs, starts, planes, outer, inner, cos, there, axis, vectors
                )
            else:
                part = _rotate_pairs(block, pairs, starts, outer, inner, cos, there, back, vectors)
            total, by_axis = total + negate_lanes(negative, part[0]), by_axis + part[1]
    return total, by_axis


@inlined
def rotate_block(
    rotation: Ints,
    factors: Floats,
    tables: PairTables,
    submatrices: Ints,
    sizes: Ints,
    words: Ints,
    block: Floats,
    vectors: int,
    is_phased: bool,
) -> _Slopes:
    conditions, groups, buckets, pairs = tables
    places, label_bits = words[sizes[t.SUBMATRIX_STARTS] :], sizes[t.LABEL_BITS]
    heights, widths = words[t.HEIGHTS :], words[t.WIDTHS :]
    negative = odd_lanes(words, t.LANE_AXES, rotation[t.Z])
    total = by_axis = splat(0.0)
    cosines, sines = splat(factors[t.COS]), negate_lanes(negative, splat(factors[t.SIN]))
    axis = splat(factors[t.AXIS_REAL]), splat(factors[t.AXIS_IMAGINARY])
    for number in range(0, len(submatrices), t.SUBMATRIX_WORDS):
        row_kind, start = entry_at(submatrices, number), entry_at(submatrices, number + t.START)
        column_kind = entry_at(submatrices, number + t.COLUMN_KIND)
        rows, columns = rotation[t.ROW_GROUPS] + row_kind, rotation[t.COLUMN_GROUPS] + column_kind
        for row_bucket in range(entry_at(groups, rows), entry_at(groups, rows + 1)):
            for column_bucket in range(entry_at(groups, columns), entry_at(groups, columns + 1)):
                down, across = buckets[row_bucket], buckets[column_bucket]
                other = down[t.OTHER_KIND] * t.MOST_ONES + (across[t.OTHER_KIND] >> label_bits)
                starts, active = (start, entry_at(places, other)), _ALL_LANES
                parities = down[t.PARITIES] ^ across[t.PARITIES]
                for each in range(rotation[t.FIRST_CONDITION], rotation[t.END_CONDITION]):
                    odd = odd_lanes(words, t.LANE_AXES, conditions[each, 0])
                    active &= odd if (parities ^ conditions[each, 1]) & 1 else ~odd
                    parities >>= 1
                if starts[1] < 0 or not active:
                    continue
                part = _rotate_buckets(
                    block,
                    pairs,
                    starts,
                    down,
                    across,
                    (entry_at(heights, row_kind), entry_at(heights, down[t.OTHER_KIND])),
                    (entry_at(widths, column_kind), entry_at(widths, across[t.OTHER_KIND])),
                    select(active, cosines, splat(1.0)),
                    select(active, sines, splat(0.0)),
                    axis,
                    rotation[t.MIRROR],
                    vectors,
                    is_phased,
                )
                total = total + select(active, part[0], splat(0.0))
                by_axis = by_axis + select(active, part[1], splat(0.0))
    return negate_lanes(negative, total), by_axis
