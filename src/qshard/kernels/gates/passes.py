"""Runs many passes in one call. Each tile counts as one ticket."""

import math

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, deposit, parity, trailing_zeros
from qshard.kernels.gates import tables as t
from qshard.kernels.gates.claims import claim, is_late
from qshard.kernels.gates.copies import copy_tile
from qshard.kernels.gates.mixing import run_mix
from qshard.kernels.gates.steps import odd_lanes, run_group, run_pairs, undo_group
from qshard.kernels.team import fetch_add, finish, wait_until
from qshard.kernels.vector import LANES, lane_sum, load, negate_lanes, splat, store
from qshard.numerics.exact import LIMBS, accumulate
from qshard.numerics.jit import entry, inlined, kernel

_SMALLEST_SCALE = 1e-30


@kernel
def _prepare(
    row: Ints, steps: Ints, turns: Ints, factors: Floats, scratch: Floats, slots: int
) -> float:
    """Fill the pass's slots, and return the factor that its tangent forms leave out."""
    scale = 1.0
    for step in range(row[t.FIRST_STEP], row[t.END_STEP]):
        for turn in range(steps[step, t.STEP_TURN], steps[step, t.STEP_END_TURN]):
            slot = slots + t.SLOT * (turn - row[t.FIRST_TURN])
            for place in range(slot + t.GRADIENTS, slot + t.KEPT, LANES):
                store(scratch, place, splat(0.0))
            if abs(scale) < _SMALLEST_SCALE and turns[turn, t.LEADS]:
                scratch[slot + t.RESCALE], scale = scale, 1.0
            cos, sin = factors[turn, 0], factors[turn, 1]
            scratch[slot + t.COS], scratch[slot + t.SIN] = cos, sin
            scratch[slot + t.WEIGHT] = factors[turn, 2] * scale * scale
            if steps[step, t.KIND] == t.GROUP:
                cos = math.copysign(max(abs(cos), 1e-19), cos)
                odd = odd_lanes(turns[turn, t.Z], 0)
                store(scratch, slot + t.COEFFICIENTS, negate_lanes(odd, splat(sin / cos)))
                store(scratch, slot + t.COEFFICIENTS + LANES, negate_lanes(~odd, splat(sin / cos)))
                scale *= cos
    return float(scale * row[t.SIGN])


@inlined
def _is_live(row: Ints, conditions: Ints, label: int) -> bool:
    failed = 0
    for each in range(row[t.FIRST_LIVE], row[t.END_LIVE]):
        failed |= parity(conditions[each, t.MASK] & label) ^ conditions[each, t.VALUE]
    return not failed


@kernel
def _run_steps(
    row: Ints,
    steps: Ints,
    turns: Ints,
    conditions: Ints,
    copies: Ints,
    entries: Floats,
    label: int,
    scratch: Floats,
    slots: int,
    vectors: int,
) -> None:
    for number in range(row[t.FIRST_STEP], row[t.END_STEP]):
        step = steps[number]
        if step[t.KIND] == t.RECAST:
            for first in range(0, vectors * LANES, LANES):
                copy_tile(copies[step[t.COPY]], scratch, first, scratch, first, 1.0, 0)
            continue
        if step[t.KIND] == t.MIX:
            run_mix(step, conditions, entries, label, scratch, vectors)
            continue
        slot = slots + t.SLOT * (step[t.STEP_TURN] - row[t.FIRST_TURN])
        if scratch[slot + t.RESCALE]:
            factor = splat(scratch[slot + t.RESCALE])
            for place in range(0, vectors << row[t.TILE_BITS], LANES):
                store(scratch, place, factor * load(scratch, place))
        if step[t.KIND] == t.PAIRS:
            run_pairs(step, turns, conditions, label, scratch, slot, vectors)
        elif vectors == 1:
            run_group(step, turns, label, scratch, slot)
        else:
            undo_group(step, turns, label, scratch, slot)


@kernel
def _collect_gradients(
    row: Ints, steps: Ints, turns: Ints, scratch: Floats, sums: Ints, slots: int
) -> None:
    """Move one tile's gradients into the thread's exact sums."""
    for step in range(row[t.FIRST_STEP], row[t.END_STEP]):
        for turn in range(steps[step, t.STEP_TURN], steps[step, t.STEP_END_TURN]):
            slot = slots + t.SLOT * (turn - row[t.FIRST_TURN])
            plus, minus = slot + t.GRADIENTS, slot + t.GRADIENTS + LANES
            total = load(scratch, plus) - load(scratch, minus)
            if steps[step, t.KIND] == t.GROUP:
                total = negate_lanes(odd_lanes(turns[turn, t.Z], 0), total)
            value = lane_sum(total) * scratch[slot + t.WEIGHT]
            accumulate(sums[slot + t.SUM : slot + t.SUM + LIMBS], value)
            store(scratch, plus, splat(0.0))
            store(scratch, minus, splat(0.0))


@inlined
def publish(sums: Ints, first: int, angle: int, angle_sums: Ints) -> None:
    """Add one of a thread's exact sums to the rank's."""
    for limb in range(LIMBS if angle >= 0 else 0):
        if sums[first + limb]:
            fetch_add(angle_sums, LIMBS * angle + limb, sums[first + limb])


@inlined
def tile_origin(tile: int, outer_mask: int, shard_bits: int) -> int:
    """`outer_mask` has the bits that tell the tiles of one shard apart."""
    origin: int = tile >> bit_count(outer_mask) << shard_bits | deposit(tile, outer_mask)
    return origin


@inlined
def _locate(row: Ints, bits: int) -> tuple[int, int, int]:
    """The label of the tile with these physical bits, and where its origin is read and written."""
    label = read = write = 0
    while bits:
        bit = trailing_zeros(bits)
        label ^= row[t.LABELS + bit]
        read ^= row[t.READ_SHIFTS + bit]
        write ^= row[t.WRITE_SHIFTS + bit]
        bits &= bits - 1
    return label, read, write


@entry(
    "void(i8[::1], i8, i8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1],"
    " f8[::1], f8[:, ::1], f8[::1], f8[::1], i8, i8, i8, i8, i8, f8[:, ::1], i8[:, ::1], i8,"
    " i8[:, ::1])"
)
def run_passes(
    tickets: Ints,
    thread: int,
    claims: Ints,
    passes: Ints,
    steps: Ints,
    turns: Ints,
    conditions: Ints,
    copies: Ints,
    entries: Floats,
    factors: Floats,
    psi: Floats,
    lam: Floats,
    vectors: int,
    first_index: int,
    shard_bits: int,
    fixed: int,
    value: int,
    all_scratch: Floats,
    all_sums: Ints,
    slots: int,
    angle_sums: Ints,
) -> None:
    """`factors` has each turn's cosine, sine and gradient weight. `all_sums` is the scratch.

    Only the tiles are done that have `value` in the bits `fixed`.
    """
    scratch, sums = all_scratch[thread], all_sums[thread]
    tiles_before = 0
    for number in range(len(passes)):
        row = passes[number]
        tiles = len(psi) >> row[t.TILE_BITS] + bit_count(fixed)
        if not is_late(claims, thread, number):
            scale = _prepare(row, steps, turns, factors, scratch, slots)
            wait_until(tickets, tiles_before)
            tile, emptied = claim(claims, thread, number, tiles, 0)
            while tile >= 0:
                origin = tile_origin(tile, row[t.OUTER_MASK] & ~fixed, shard_bits) | value
                label, read, write = _locate(row, first_index + origin)
                if _is_live(row, conditions, label):
                    gather, scatter = copies[row[t.GATHER]], copies[row[t.SCATTER]]
                    for each in range(vectors):
                        state = lam if each else psi
                        copy_tile(gather, state, origin, scratch, read ^ each * LANES, 1.0, t.FROM)
                    tables = row, steps, turns, conditions, copies, entries
                    _run_steps(*tables, label, scratch, slots, vectors)
                    for each in range(vectors):
                        state = lam if each else psi
                        copy_tile(
                            scatter, scratch, write ^ each * LANES, state, origin, scale, t.TO
                        )
                    if vectors == 2:
                        _collect_gradients(row, steps, turns, scratch, sums, slots)
                finish(tickets)
                tile, emptied = claim(claims, thread, number, tiles, emptied)
            for turn in range(row[t.FIRST_TURN], row[t.END_TURN] if vectors == 2 else 0):
                first = slots + t.SLOT * (turn - row[t.FIRST_TURN]) + t.SUM
                publish(sums, first, turns[turn, t.ANGLE], angle_sums)
        tiles_before += tiles
