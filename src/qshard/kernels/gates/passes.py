"""The tile kernel: copies each tile to scratch, runs the pass's steps on it, and copies it back."""

import math

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, deposit, parity, trailing_zeros
from qshard.kernels.gates import tables as t
from qshard.kernels.gates.claims import claim, is_late
from qshard.kernels.gates.copies import copy_tile
from qshard.kernels.gates.dense_blocks import run_dense_block
from qshard.kernels.gates.groups import run_group, undo_group
from qshard.kernels.gates.merged import run_merged
from qshard.kernels.gates.steps import odd_lanes, run_pairs
from qshard.kernels.team import fetch_add, finish, wait_until
from qshard.kernels.vector import LANES, lane_sum, load, negate_lanes, splat, store
from qshard.numerics.exact import LIMBS, accumulate
from qshard.numerics.jit import entry, inlined, kernel

_SMALLEST_SCALE = 1e-30


@kernel
def _prepare(
    row: Ints, steps: Ints, rotations: Ints, factors: Floats, scratch: Floats, slots: int
) -> float:
    """Fill the pass's slots, and return the factor that its tangent forms leave out."""
    scale = 1.0
    for step in range(row[t.FIRST_STEP], row[t.END_STEP]):
        for rotation in range(steps[step, t.STEP_ROTATION], steps[step, t.STEP_END_ROTATION]):
            slot = slots + t.SLOT * (rotation - row[t.FIRST_ROTATION])
            for place in range(slot + t.GRADIENTS, slot + t.SLOT, LANES):
                store(scratch, place, splat(0.0))
            if abs(scale) < _SMALLEST_SCALE and rotations[rotation, t.LEADS]:
                scratch[slot + t.RESCALE], scale = scale, 1.0
            cos, sin = factors[rotation, 0], factors[rotation, 1]
            scratch[slot + t.COS], scratch[slot + t.SIN] = cos, sin
            scratch[slot + t.WEIGHT] = factors[rotation, 2] * scale * scale
            if steps[step, t.KIND] == t.GROUP:
                cos = math.copysign(max(abs(cos), 1e-19), cos)
                odd = odd_lanes(rotations[rotation, t.Z], 0)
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
    rotations: Ints,
    conditions: Ints,
    copies: Ints,
    entries: Floats,
    label: int,
    scratch: Floats,
    slots: int,
    vectors: int,
) -> None:
    slots -= t.SLOT * row[t.FIRST_ROTATION]
    for number in range(row[t.FIRST_STEP], row[t.END_STEP]):
        step = steps[number]
        if step[t.KIND] == t.CHANGE_COORDINATES:
            for first in range(0, vectors * LANES, LANES):
                copy_tile(copies[step[t.COPY]], scratch, first, scratch, first, 1.0, 0, False)
        elif step[t.KIND] == t.SUBTILES:
            tables = steps, rotations, conditions, entries
            _run_subtiles(*tables, number, label, scratch, slots, vectors)
        elif step[t.KIND] == t.MERGED:
            slot = slots + t.SLOT * step[t.STEP_ROTATION]
            run_merged(step, rotations, label, scratch, slot, vectors)
        elif step[t.KIND] == t.PAIRS:
            slot = slots + t.SLOT * step[t.STEP_ROTATION]
            if scratch[slot + t.RESCALE]:
                factor = splat(scratch[slot + t.RESCALE])
                for place in range(0, vectors << row[t.TILE_BITS], LANES):
                    store(scratch, place, factor * load(scratch, place))
            run_pairs(step, rotations, conditions, label, scratch, slot, vectors)


@inlined
def _run_subtiles(
    steps: Ints,
    rotations: Ints,
    conditions: Ints,
    entries: Floats,
    number: int,
    label: int,
    scratch: Floats,
    slots: int,
    vectors: int,
) -> None:
    walk, base = steps[number], 0
    for count in range(1, (1 << walk[t.OUTER_BITS]) + 1):
        for member in range(number + 1, number + 1 + walk[t.MEMBERS]):
            step = steps[member]
            if step[t.KIND] == t.DENSE_BLOCK:
                run_dense_block(step, conditions, entries, label, base, scratch, vectors)
                continue
            slot = slots + t.SLOT * step[t.STEP_ROTATION]
            if scratch[slot + t.RESCALE]:
                _scale_subtile(walk, base, scratch, vectors, scratch[slot + t.RESCALE])
            if vectors == 1:
                run_group(step, rotations, label, base, scratch, slot)
            else:
                undo_group(step, rotations, label, base, scratch, slot)
        base ^= walk[t.VECTORS + walk[t.INNER_BITS] + trailing_zeros(count)]


@kernel
def _scale_subtile(walk: Ints, base: int, scratch: Floats, vectors: int, factor: float) -> None:
    for count in range(1, (1 << walk[t.INNER_BITS]) + 1):
        for place in range(vectors * base, vectors * (base + LANES), LANES):
            store(scratch, place, splat(factor) * load(scratch, place))
        base ^= walk[t.VECTORS + trailing_zeros(count)]


@kernel
def _collect_gradients(
    row: Ints, steps: Ints, rotations: Ints, scratch: Floats, sums: Ints, slots: int
) -> None:
    """Move one tile's gradients into the thread's exact sums."""
    for step in range(row[t.FIRST_STEP], row[t.END_STEP]):
        for rotation in range(steps[step, t.STEP_ROTATION], steps[step, t.STEP_END_ROTATION]):
            slot = slots + t.SLOT * (rotation - row[t.FIRST_ROTATION])
            plus, minus = slot + t.GRADIENTS, slot + t.GRADIENTS + LANES
            total = load(scratch, plus) - load(scratch, minus)
            if steps[step, t.KIND] == t.GROUP:
                total = negate_lanes(odd_lanes(rotations[rotation, t.Z], 0), total)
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
    origin: int = ((tile >> bit_count(outer_mask)) << shard_bits) | deposit(tile, outer_mask)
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
    " i8[:, ::1], i8[::1])"
)
def run_passes(
    tickets: Ints,
    thread: int,
    claims: Ints,
    passes: Ints,
    steps: Ints,
    rotations: Ints,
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
    checksum: Ints,
) -> None:
    """`factors` has each rotation's cosine, sine and gradient weight. `all_sums` is the scratch.

    Only the tiles are done that have `value` in the bits `fixed`.
    """
    scratch, sums = all_scratch[thread], all_sums[thread]
    tiles_before, change, is_forward = 0, 0, vectors == 1
    for number in range(len(passes)):
        row = passes[number]
        tiles = len(psi) >> (row[t.TILE_BITS] + bit_count(fixed))
        if not is_late(claims, thread, number):
            scale = _prepare(row, steps, rotations, factors, scratch, slots)
            wait_until(tickets, tiles_before)
            tile, emptied = claim(claims, thread, number, tiles, 0)
            while tile >= 0:
                origin = tile_origin(tile, row[t.OUTER_MASK] & ~fixed, shard_bits) | value
                label, read, write = _locate(row, first_index + origin)
                if _is_live(row, conditions, label):
                    gather, scatter = copies[row[t.GATHER]], copies[row[t.SCATTER]]
                    for each in range(vectors):
                        state, place = lam if each else psi, read ^ (each * LANES)
                        change -= copy_tile(
                            gather, state, origin, scratch, place, 1.0, t.FROM, is_forward
                        )
                    tables = row, steps, rotations, conditions, copies, entries
                    _run_steps(*tables, label, scratch, slots, vectors)
                    for each in range(vectors):
                        state, place = lam if each else psi, write ^ (each * LANES)
                        change += copy_tile(
                            scatter, scratch, place, state, origin, scale, t.TO, is_forward
                        )
                    if vectors == 2:
                        _collect_gradients(row, steps, rotations, scratch, sums, slots)
                finish(tickets)
                tile, emptied = claim(claims, thread, number, tiles, emptied)
            for rotation in range(
                row[t.FIRST_ROTATION], row[t.END_ROTATION] if vectors == 2 else 0
            ):
                first = slots + t.SLOT * (rotation - row[t.FIRST_ROTATION]) + t.SUM
                publish(sums, first, rotations[rotation, t.ANGLE], angle_sums)
        tiles_before += tiles
    fetch_add(checksum, 0, change)
