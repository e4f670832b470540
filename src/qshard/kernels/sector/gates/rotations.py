"""Applies one rotation to a block: every pair of rows times every pair of columns.

The block is a copy in scratch, or else it is rotated *in place*: an amplitude at a time, where the
rank stores it. Both give the same bits. The entries of a `Variant` and `is_phased` must be
constants, so that each case gets loops of its own.
"""

from qshard.arrays import Floats, Ints
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.sector.gates.instructions import load_one, odd_lanes, store_one
from qshard.kernels.vector import LANES, Vector, fma, load, negate_lanes, select, splat, store, word
from qshard.numerics.jit import inlined

_ALL_LANES = (1 << LANES) - 1
Block = tuple[Floats, int, Ints]
"""Its amplitudes, the distance from one of psi to that of lam, and the thread's scratch."""
Variant = tuple[int, bool]
"""The number of vectors, and whether the block is rotated in place."""
_Both = tuple[int, int]
"""For the first elements of the pairs, and for the second."""
_Side = tuple[_Both, _Both]
"""A range of pairs, and the doubles from one position to the next. In place: where scratch lists
the offset of each position."""
_Complex = tuple[Vector, Vector]
_Slopes = tuple[Vector, Vector]
"""Each lane's <lam|G psi>, and its derivative by the axis."""
PairTables = tuple[Ints, Ints, Ints, Ints]
"""The conditions, groups, buckets and pairs of all rotations."""
Rotations = tuple[Ints, Floats, PairTables]
"""Some rows of rotations, their factors, and the tables of pairs."""


@inlined
def _read(block: Block, at: int, variant: Variant) -> Vector:
    return load_one(block[0], at) if variant[1] else load(block[0], at)


@inlined
def _write(block: Block, at: int, value: Vector, variant: Variant) -> None:
    if variant[1]:
        store_one(block[0], at, value)
    else:
        store(block[0], at, value)


@inlined
def _pair_at(
    block: Block, pairs: Ints, pair: int, steps: _Both, starts: _Both, variant: Variant
) -> _Both:
    first, second = word(pairs, 2 * pair), word(pairs, 2 * pair + 1)
    if variant[1]:
        first, second = word(block[2], steps[0] + first), word(block[2], steps[1] + second)
        return starts[0] + first, starts[1] + second
    return starts[0] + first * steps[0], starts[1] + second * steps[1]


@inlined
def _rotate_pairs(
    block: Block,
    pairs: Ints,
    starts: _Both,
    outer: _Side,
    inner: _Side,
    cos: Vector,
    there: Vector,
    back: Vector,
    variant: Variant,
) -> _Slopes:
    """The slope lacks its sign."""
    (outer_range, outer_steps), (inner_range, inner_steps), lam = outer, inner, block[1]
    gained = lost = splat(0.0)
    for line in range(outer_range[0], outer_range[1]):
        lines = _pair_at(block, pairs, line, outer_steps, starts, variant)
        for pair in range(inner_range[0], inner_range[1]):
            first, second = _pair_at(block, pairs, pair, inner_steps, lines, variant)
            x, y = _read(block, first, variant), _read(block, second, variant)
            if variant[0] == 2:
                u, v = _read(block, first + lam, variant), _read(block, second + lam, variant)
                gained, lost = fma(u, y, gained), fma(v, x, lost)
                _write(block, first + lam, fma(there, v, cos * u), variant)
                _write(block, second + lam, fma(back, u, cos * v), variant)
            _write(block, first, fma(there, y, cos * x), variant)
            _write(block, second, fma(back, x, cos * y), variant)
    return gained - lost, splat(0.0)


@inlined
def _rotate_complex(
    block: Block, at: _Both, planes: _Both, cos: Vector, sin: _Complex, variant: Variant
) -> tuple[_Complex, _Complex, _Complex]:
    """(x, y) becomes (cos x + sin y, cos y - conj(sin) x). Returns x, y and the new y."""
    first, second = at
    x = _read(block, first, variant), _read(block, first + planes[0], variant)
    y = _read(block, second, variant), _read(block, second + planes[1], variant)
    minus = negate_lanes(-1, sin[0]), negate_lanes(-1, sin[1])
    new = (
        fma(minus[1], x[1], fma(minus[0], x[0], cos * y[0])),
        fma(sin[1], x[0], fma(minus[0], x[1], cos * y[1])),
    )
    _write(block, first, fma(minus[1], y[1], fma(sin[0], y[0], cos * x[0])), variant)
    _write(block, first + planes[0], fma(sin[1], y[0], fma(sin[0], y[1], cos * x[1])), variant)
    _write(block, second, new[0], variant)
    _write(block, second + planes[1], new[1], variant)
    return x, y, new


@inlined
def _rotate_complex_pairs(
    block: Block,
    pairs: Ints,
    starts: _Both,
    planes: _Both,
    outer: _Side,
    inner: _Side,
    cos: Vector,
    sin: Vector,
    axis: _Complex,
    variant: Variant,
) -> _Slopes:
    """With (x, y) from psi and (u, v) from lam, the slope is Re(axis (conj(u) y - v conj(x))).

    The derivative by the axis is what the rotation changes of Im(conj(v) y).
    """
    (outer_range, outer_steps), (inner_range, inner_steps), lam = outer, inner, block[1]
    gained = lost = plus = minus = added = removed = splat(0.0)
    turned = sin * axis[0], sin * axis[1]
    for line in range(outer_range[0], outer_range[1]):
        lines = _pair_at(block, pairs, line, outer_steps, starts, variant)
        for pair in range(inner_range[0], inner_range[1]):
            at = _pair_at(block, pairs, pair, inner_steps, lines, variant)
            x, y, new_y = _rotate_complex(block, at, planes, cos, turned, variant)
            if variant[0] == 2:
                at = at[0] + lam, at[1] + lam
                u, v, new_v = _rotate_complex(block, at, planes, cos, turned, variant)
                gained = fma(u[1], y[1], fma(u[0], y[0], gained))
                lost = fma(v[1], x[1], fma(v[0], x[0], lost))
                plus = fma(v[0], x[1], fma(u[0], y[1], plus))
                minus = fma(v[1], x[0], fma(u[1], y[0], minus))
                added = fma(new_v[1], new_y[0], fma(v[0], y[1], added))
                removed = fma(new_v[0], new_y[1], fma(v[1], y[0], removed))
    return axis[0] * (gained - lost) - axis[1] * (plus - minus), added - removed


@inlined
def _rotate_buckets(
    block: Block,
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
    variant: Variant,
    is_phased: bool,
) -> _Slopes:
    """Each bucket has its positive pairs first, so there are up to four loops of one sign."""
    element, total, by_axis = LANES * variant[0], splat(0.0), splat(0.0)
    if variant[1]:
        column_steps, row_steps = starts, (starts[0] + widths[0], starts[1] + widths[1])
        planes, starts = (
            (word(block[2], starts[0] - 1), word(block[2], starts[1] - 1)),
            (0, 0),
        )
    else:
        column_steps, row_steps = (element, element), (element * widths[0], element * widths[1])
        planes = row_steps[0] * heights[0], row_steps[1] * heights[1]
    for row_sign in range(2):
        first_row, end_row = word(down, row_sign), word(down, row_sign + 1)
        for column_sign in range(2 if first_row < end_row else 0):
            first, end = word(across, column_sign), word(across, column_sign + 1)
            if first == end:
                continue
            outer, inner = ((first_row, end_row), row_steps), ((first, end), column_steps)
            if end_row - first_row > end - first:
                outer, inner = inner, outer
            negative = -(row_sign ^ column_sign)
            there, back = negate_lanes(negative, sin), negate_lanes(negative ^ mirror, sin)
            if is_phased:
                part = _rotate_complex_pairs(
                    block, pairs, starts, planes, outer, inner, cos, there, axis, variant
                )
            else:
                part = _rotate_pairs(block, pairs, starts, outer, inner, cos, there, back, variant)
            total, by_axis = total + negate_lanes(negative, part[0]), by_axis + part[1]
    return total, by_axis


@inlined
def rotate_block(
    rotation: Ints,
    factors: Floats,
    tables: PairTables,
    submatrices: Ints,
    sizes: Ints,
    block: Block,
    variant: Variant,
    is_phased: bool,
) -> _Slopes:
    (conditions, groups, buckets, pairs), words = tables, block[2]
    places, label_bits = words[sizes[t.SUBMATRIX_STARTS] :], sizes[t.LABEL_BITS]
    heights, widths = words[t.HEIGHTS :], words[t.WIDTHS :]
    negative = odd_lanes(words, t.LANE_AXES, rotation[t.Z])
    total = by_axis = splat(0.0)
    cosines, sines = splat(factors[t.COS]), negate_lanes(negative, splat(factors[t.SIN]))
    axis = splat(factors[t.AXIS_REAL]), splat(factors[t.AXIS_IMAGINARY])
    for number in range(0, len(submatrices), t.SUBMATRIX_WORDS):
        row_kind, start = word(submatrices, number), word(submatrices, number + t.START)
        column_kind = word(submatrices, number + t.COLUMN_KIND)
        rows, columns = rotation[t.ROW_GROUPS] + row_kind, rotation[t.COLUMN_GROUPS] + column_kind
        for row_bucket in range(word(groups, rows), word(groups, rows + 1)):
            for column_bucket in range(word(groups, columns), word(groups, columns + 1)):
                down, across = buckets[row_bucket], buckets[column_bucket]
                other = down[t.OTHER_KIND] * t.MOST_ONES + (across[t.OTHER_KIND] >> label_bits)
                starts, active = (start, word(places, other)), 1 if variant[1] else _ALL_LANES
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
                    (word(heights, row_kind), word(heights, down[t.OTHER_KIND])),
                    (word(widths, column_kind), word(widths, across[t.OTHER_KIND])),
                    select(active, cosines, splat(1.0)),
                    select(active, sines, splat(0.0)),
                    axis,
                    rotation[t.MIRROR],
                    variant,
                    is_phased,
                )
                total = total + select(active, part[0], splat(0.0))
                by_axis = by_axis + select(active, part[1], splat(0.0))
    return negate_lanes(negative, total), by_axis
