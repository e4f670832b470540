"""The sweeps through a tile in scratch. `slot` is where the step's first turn has its slot."""

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import next_within, parity, trailing_zeros
from qshard.kernels.gates.block import (
    SLICE,
    keep_block,
    load_block,
    rotate,
    rotate_adjoint,
    store_block,
)
from qshard.kernels.gates.elements import word
from qshard.kernels.gates.tables import (
    BY_LANE,
    CLASS_BITS,
    CODE,
    COEFFICIENTS,
    COS,
    END_CONDITION,
    FIRST_CONDITION,
    FIX,
    FREE_MASK,
    GRADIENTS,
    INNER_BITS,
    KEPT,
    MASK,
    SIN,
    SLOT,
    STEP_END_TURN,
    STEP_TURN,
    TURN_COLUMNS,
    VALUE,
    VECTORS,
    X,
    Z,
)
from qshard.kernels.registers import WIDE
from qshard.kernels.vector import LANES, fma, load, negate_lanes, select, splat, store
from qshard.numerics.jit import inlined, kernel

_ALL_LANES = (1 << LANES) - 1
_PLAIN, _KEEPING, _WITH_GRADIENT = range(3)


@inlined
def odd_lanes(mask: int, index: int) -> int:
    """The lanes of the vector at `index` whose bits in `mask` have odd parity."""
    lanes = (mask & 1) * 0xAA ^ (mask >> 1 & 1) * 0xCC ^ (mask >> 2 & 1) * 0xF0
    return lanes ^ parity(mask & index) * _ALL_LANES


@inlined
def _turn_block(
    step: Ints,
    turns: Ints,
    index: int,
    scratch: Floats,
    place: int,
    offsets: tuple[int, int, int, int],
    slot: int,
    mode: int,
) -> None:
    block = load_block(scratch, place, offsets)
    turn, end = TURN_COLUMNS * step[STEP_TURN], TURN_COLUMNS * step[STEP_END_TURN]
    while turn != end:
        code = word(turns, turn + CODE)
        side = slot + LANES * parity(word(turns, turn + Z) & index)
        kept = (slot & -LANES) + KEPT
        if mode == _KEEPING:
            keep_block(scratch, kept, block)
        if mode == _WITH_GRADIENT:
            block = rotate_adjoint(
                block, code, scratch, side + COEFFICIENTS, side + GRADIENTS, kept
            )
        else:
            block = rotate(block, code, scratch, side + COEFFICIENTS)
        turn, slot = turn + TURN_COLUMNS, slot + SLOT
    store_block(scratch, place, offsets, block)


@kernel
def run_group(step: Ints, turns: Ints, label: int, scratch: Floats, slot: int) -> None:
    offsets = step[VECTORS], step[VECTORS + 1], step[VECTORS + 2], step[VECTORS + 3]
    base = 0
    while True:
        for lane in range(0, LANES, SLICE):
            _turn_block(
                step, turns, label | base, scratch, base + lane, offsets, slot + lane, _PLAIN
            )
        base = next_within(base, step[FREE_MASK])
        if not base:
            return


@kernel
def undo_group(step: Ints, turns: Ints, label: int, scratch: Floats, slot: int) -> None:
    offsets = 2 * step[VECTORS], 2 * step[VECTORS + 1], 2 * step[VECTORS + 2], LANES
    base = 0
    while True:
        for lane in range(0, LANES, SLICE):
            index, place = label | base, 2 * base + lane
            if not WIDE:
                _turn_block(step, turns, index, scratch, place, offsets, slot + lane, _KEEPING)
                place += LANES
            _turn_block(step, turns, index, scratch, place, offsets, slot + lane, _WITH_GRADIENT)
        base = next_within(base, step[FREE_MASK])
        if not base:
            return


@kernel
def run_pairs(
    step: Ints, turns: Ints, conditions: Ints, label: int, scratch: Floats, slot: int, vectors: int
) -> None:
    """Any turn, on only the pairs of vectors that it changes. A class shares signs and lanes."""
    x, z = turns[step[STEP_TURN], X], turns[step[STEP_TURN], Z]
    base = 0
    for row in range(step[FIRST_CONDITION], step[END_CONDITION]):
        fix = conditions[row, FIX]
        if fix != BY_LANE and parity(conditions[row, MASK] & label) != conditions[row, VALUE]:
            if not fix:
                return
            base ^= fix
    mirror = splat(1.0 - 2.0 * parity(x & z))
    for visited in range(1, (1 << step[CLASS_BITS]) + 1):
        active = _ALL_LANES
        for row in range(step[FIRST_CONDITION], step[END_CONDITION]):
            odd = odd_lanes(conditions[row, MASK], label | base)
            active &= odd if conditions[row, VALUE] else ~odd
        if active:
            signs = select(active, negate_lanes(odd_lanes(z, label | base), splat(1.0)), splat(0.0))
            cos = select(active, splat(scratch[slot + COS]), splat(1.0))
            sin = signs * splat(scratch[slot + SIN])
            mirrored = mirror * sin
            plus = minus = splat(0.0)
            index = base
            for count in range(1, (1 << step[INNER_BITS]) + 1):
                here, there = vectors * index, vectors * (index ^ x)
                a, b = load(scratch, here), load(scratch, there)
                store(scratch, here, fma(sin, b, cos * a))
                store(scratch, there, fma(mirrored, a, cos * b))
                if vectors == 2:
                    c, d = load(scratch, here + LANES), load(scratch, there + LANES)
                    plus, minus = fma(c, b, plus), fma(d, a, minus)
                    store(scratch, here + LANES, fma(sin, d, cos * c))
                    store(scratch, there + LANES, fma(mirrored, c, cos * d))
                index ^= step[VECTORS + trailing_zeros(count)]
            total = slot + GRADIENTS
            store(scratch, total, fma(signs, plus - minus, load(scratch, total)))
        base ^= step[VECTORS + step[INNER_BITS] + trailing_zeros(visited)]
