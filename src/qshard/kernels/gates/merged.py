"""Applies rotations with one flip to a tile in scratch, as one by their signed angles' sum.

The pairs of vectors in which each rotation has the same signs form a *class*. Its cosine and sine
are a product of one entry for every `CHUNK` rotations. In the adjoint it adds one sum to each of
those entries, and all the derivatives follow from them.
"""

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import trailing_zeros
from qshard.kernels.gates import tables as t
from qshard.kernels.gates.steps import odd_lanes
from qshard.kernels.vector import LANES, Vector, fma, load, negate_lanes, splat, store, word
from qshard.numerics.jit import inlined, kernel

CHUNK = 4
_COS, _SIN, _SUM, _ENTRY = range(0, 4 * LANES, LANES)
TABLE_DOUBLES = t.MOST_MERGED // CHUNK * _ENTRY << CHUNK
_INDEX_MASK = (1 << t.MOST_TILE_BITS) - 1


@inlined
def _entry(table: int, rotation: int, signs: int) -> int:
    """Find the entry of the chunk that begins at `rotation`, for the lowest bits of `signs`."""
    return table + _ENTRY * ((rotation // CHUNK << CHUNK) + (signs & ((1 << CHUNK) - 1)))


@inlined
def _times(cos: Vector, sin: Vector, by_cos: Vector, by_sin: Vector) -> tuple[Vector, Vector]:
    return fma(cos, by_cos, splat(-0.0) - sin * by_sin), fma(sin, by_cos, cos * by_sin)


@kernel
def _fill_table(own: Ints, label: int, scratch: Floats, slot: int, table: int) -> None:
    """Each rotation doubles the entries of its chunk."""
    for rotation in range(len(own)):
        first, filled = _entry(table, rotation, 0), _ENTRY << rotation % CHUNK
        if filled == _ENTRY:
            store(scratch, first + _COS, splat(1.0))
            store(scratch, first + _SIN, splat(0.0))
        by_cos, by_sin = splat(scratch[slot + t.COS]), splat(scratch[slot + t.SIN])
        odd = odd_lanes(own[rotation, t.Z], label)
        for entry in range(first, first + filled, _ENTRY):
            cos, sin = load(scratch, entry + _COS), load(scratch, entry + _SIN)
            for place, lanes in (entry, odd), (entry + filled, ~odd):
                product = _times(cos, sin, by_cos, negate_lanes(lanes, by_sin))
                store(scratch, place + _COS, product[0])
                store(scratch, place + _SIN, product[1])
                store(scratch, place + _SUM, splat(0.0))
        slot += t.SLOT


@kernel
def _share_sums(own: Ints, label: int, scratch: Floats, slot: int, table: int) -> None:
    """Give each rotation the signed sum of its chunk's entries. The last one halves them first."""
    for rotation in range(len(own) - 1, -1, -1):
        first, half = _entry(table, rotation, 0) + _SUM, _ENTRY << rotation % CHUNK
        total = splat(0.0)
        for entry in range(first, first + half, _ENTRY):
            plus, minus = load(scratch, entry), load(scratch, entry + half)
            total = total + (plus - minus)
            store(scratch, entry, plus + minus)
        total = negate_lanes(odd_lanes(own[rotation, t.Z], label), total)
        store(scratch, slot + t.SLOT * rotation + t.GRADIENTS, total)


@inlined
def _rotate_classes(step: Ints, x: int, scratch: Floats, table: int, vectors: int) -> None:
    """`walk` has a class's first index, and above it a bit for the sign of each rotation."""
    rotations, walk = step[t.STEP_END_ROTATION] - step[t.STEP_ROTATION], 0
    inner_bits = step[t.INNER_BITS]
    for visited in range(1, (1 << step[t.OUTER_BITS]) + 1):
        here, signs = vectors * (walk & _INDEX_MASK), walk >> t.MOST_TILE_BITS
        entry = _entry(table, 0, signs)
        cos, sin = load(scratch, entry + _COS), load(scratch, entry + _SIN)
        for rotation in range(CHUNK, rotations, CHUNK):
            entry = _entry(table, rotation, signs >> rotation)
            cos, sin = _times(cos, sin, load(scratch, entry + _COS), load(scratch, entry + _SIN))
        mirrored, plus, minus = splat(-0.0) - sin, splat(0.0), splat(0.0)
        for count in range(1, (1 << inner_bits) + 1):
            there = here ^ (vectors * x)
            a, b = load(scratch, here), load(scratch, there)
            if vectors == 2:
                c, d = load(scratch, here + LANES), load(scratch, there + LANES)
                plus, minus = fma(c, b, plus), fma(d, a, minus)
                store(scratch, here + LANES, fma(sin, d, cos * c))
                store(scratch, there + LANES, fma(mirrored, c, cos * d))
            store(scratch, here, fma(sin, b, cos * a))
            store(scratch, there, fma(mirrored, a, cos * b))
            here ^= vectors * word(step, t.VECTORS + trailing_zeros(count))
        for rotation in range(0, rotations if vectors == 2 else 0, CHUNK):
            entry = _entry(table, rotation, signs >> rotation) + _SUM
            store(scratch, entry, load(scratch, entry) + (plus - minus))
        walk ^= word(step, t.VECTORS + inner_bits + trailing_zeros(visited))


@kernel
def run_merged(
    step: Ints, rotations: Ints, label: int, scratch: Floats, slot: int, vectors: int
) -> None:
    """Apply the step to a whole tile. Its table takes the last `TABLE_DOUBLES` of the scratch."""
    own = rotations[step[t.STEP_ROTATION] : step[t.STEP_END_ROTATION]]
    table = len(scratch) - TABLE_DOUBLES
    _fill_table(own, label, scratch, slot, table)
    if vectors == 1:
        _rotate_classes(step, own[0, t.X], scratch, table, 1)
    else:
        _rotate_classes(step, own[0, t.X], scratch, table, 2)
        _share_sums(own, label, scratch, slot, table)
