"""Runs many passes in one call. A ticket is a run of tiles of one pass."""

import math

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import deposit, parity, trailing_zeros
from qshard.kernels.gates import tables as t
from qshard.kernels.gates.copies import gather, scatter
from qshard.kernels.gates.steps import odd_lanes, run_group, run_pairs, undo_group
from qshard.kernels.team import fetch_add, finish, take, wait_until
from qshard.kernels.vector import LANES, lane_sum, load, negate_lanes, splat, store
from qshard.numerics.exact import LIMBS, accumulate
from qshard.numerics.jit import entry, inlined, kernel

_SMALLEST_SCALE = 1e-30
_TICKET_BITS = 15
"""A ticket is worth at least 2^_TICKET_BITS doubles, if that leaves _FEWEST_TICKETS."""
_FEWEST_TICKETS = 64


@kernel
def _prepare(
    row: Ints, steps: Ints, turns: Ints, factors: Floats, scratch: Floats, slots: int
) -> float:
    """Fill the pass's slots, and return the factor that its tangent forms leave out."""
    scale = 1.0
    for step in range(row[t.FIRST_STEP], row[t.END_STEP]):
        for turn in range(steps[step, t.STEP_TURN], steps[step, t.STEP_END_TURN]):
            slot = slots + t.SLOT * (turn - row[t.FIRST_TURN])
            for place in range(slot + t.GRADIENTS, slot + t.SLOT, LANES):
                store(scratch, place, splat(0.0))
            if abs(scale) < _SMALLEST_SCALE and turn == steps[step, t.STEP_TURN]:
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
    label: int,
    scratch: Floats,
    slots: int,
    vectors: int,
) -> None:
    for number in range(row[t.FIRST_STEP], row[t.END_STEP]):
        step = steps[number]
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


@entry(
    "void(i8[::1], i8, i8[:, ::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], f8[:, ::1],"
    " f8[::1], f8[::1], i8, i8, i8, f8[:, ::1], i8[:, ::1], i8, i8[:, ::1])"
)
def run_passes(
    tickets: Ints,
    thread: int,
    passes: Ints,
    steps: Ints,
    turns: Ints,
    conditions: Ints,
    factors: Floats,
    psi: Floats,
    lam: Floats,
    vectors: int,
    first_index: int,
    shard_bits: int,
    all_scratch: Floats,
    all_sums: Ints,
    slots: int,
    angle_sums: Ints,
) -> None:
    """`factors` has each turn's cosine, sine and gradient weight. `all_sums` is the scratch."""
    scratch, sums = all_scratch[thread], all_sums[thread]
    ticket, begin = take(tickets), 0
    for number in range(len(passes)):
        row = passes[number]
        tiles = len(psi) >> row[t.TILE_BITS]
        shard_tile_bits = shard_bits - row[t.TILE_BITS]
        share = max(1, min(1 << max(0, _TICKET_BITS - row[t.TILE_BITS]), tiles // _FEWEST_TICKETS))
        end = begin + (tiles + share - 1) // share
        if ticket < end:
            scale = _prepare(row, steps, turns, factors, scratch, slots)
            wait_until(tickets, begin)
            while ticket < end:
                for tile in range(
                    (ticket - begin) * share, min((ticket - begin + 1) * share, tiles)
                ):
                    origin = tile >> shard_tile_bits << shard_bits | deposit(
                        tile, row[t.OUTER_MASK]
                    )
                    label = read = write = 0
                    bits = first_index + origin
                    while bits:
                        bit = trailing_zeros(bits)
                        label ^= row[t.LABELS + bit]
                        read ^= row[t.READ + t.SHIFTS + bit]
                        write ^= row[t.WRITE + t.SHIFTS + bit]
                        bits &= bits - 1
                    if not _is_live(row, conditions, label):
                        continue
                    for each in range(vectors):
                        gather(row, lam if each else psi, origin, scratch, read ^ each * LANES)
                    _run_steps(row, steps, turns, conditions, label, scratch, slots, vectors)
                    for each in range(vectors):
                        state = lam if each else psi
                        scatter(row, state, origin, scratch, write ^ each * LANES, scale)
                    if vectors == 2:
                        _collect_gradients(row, steps, turns, scratch, sums, slots)
                finish(tickets)
                ticket = take(tickets)
            for turn in range(row[t.FIRST_TURN], row[t.END_TURN] if vectors == 2 else 0):
                first = slots + t.SLOT * (turn - row[t.FIRST_TURN]) + t.SUM
                publish(sums, first, turns[turn, t.ANGLE], angle_sums)
        begin = end
