"""Runs strip passes. Threads take tickets, first for lists of windows and then for tiles."""

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, deposit
from qshard.kernels.sector.gates.tables import COS, SIN, SLOPE_WEIGHT
from qshard.kernels.sector.strips import tables as t
from qshard.kernels.sector.strips.ranges import (
    catch_up,
    checksum_of_ranges,
    hand_over,
    list_ranges,
    queue_ranges,
)
from qshard.kernels.sector.strips.rotations import rotate_tile
from qshard.kernels.sector.strips.tiles import failed_conditions, list_strips, permute_strips
from qshard.kernels.sector.strips.windows import list_windows
from qshard.kernels.team import MOST_AT_ONCE, fetch_add, finish, take, take_next, wait_until
from qshard.numerics.exact import LIMBS, accumulate
from qshard.numerics.jit import entry, inlined

_TICKETS_LEFT_A_THREAD = 4
"""With fewer left in a pass, a thread does not take its next one early, since others would idle."""
_NO_TICKET = -1
_Corners = tuple[int, int, int]
"""The local bits in which they differ, the bits that have one value, and that value."""


@inlined
def _list_tile(
    sizes: Ints,
    row: Ints,
    corners: _Corners,
    number: int,
    places: tuple[Ints, Ints, Ints],
    rotations: Ints,
    lists: Ints,
    words: Ints,
) -> bool:
    """Describe the pass's tile of that number in `words`, and say whether it has any strip."""
    (free, fixed, value), shard_bits = corners, sizes[t.SHARD_BITS]
    shard = places[0][number >> bit_count(free)]
    corner = shard[t.PREFIX] << shard_bits | deposit(number, free) | value & (1 << shard_bits) - 1
    if corner & fixed != value or failed_conditions(row, corner, row[t.KIND_BITS], row[t.TESTS]):
        return False
    list_strips(sizes, row, corner, (shard, places[1], places[2]), lists, words)
    list_ranges(sizes, row, rotations, lists, words)
    return bool(words[t.END_STRIPS] > sizes[t.STRIPS])


@inlined
def _rotate_each(
    sizes: Ints,
    rotations: Ints,
    factors: Floats,
    windows: Ints,
    psi: Floats,
    lam: Floats,
    words: Ints,
    sums: Ints,
) -> int:
    """Return the change of psi's checksum."""
    change, begun = 0, sizes[t.RANGES]
    for number in range(len(rotations)):
        needed, own = words[sizes[t.NEEDED] + number], factors[number]
        catch_up(sizes, needed, psi, lam, words)
        change -= checksum_of_ranges(sizes, psi, words[begun:needed])
        slope = rotate_tile(
            sizes, rotations[number], own[COS], own[SIN], (psi, lam, windows, words)
        )
        accumulate(sums[LIMBS * number :], slope * own[SLOPE_WEIGHT])
        begun = needed
    return change + checksum_of_ranges(sizes, psi, words[sizes[t.RANGES] : begun])


@entry(
    "void(i8[::1], i8, i8[::1], i8[:, ::1], i8[:, ::1], i8[:, ::1], u2[::1], i8[::1], i8[:, ::1],"
    " i8[::1], i8[::1], f8[:, ::1], f8[::1], f8[::1], i8, i8, i8[:, ::1], i8[:, ::1], i8[::1])"
)
def run_strip_passes(
    tickets: Ints,
    thread: int,
    sizes: Ints,
    passes: Ints,
    rotations: Ints,
    actions: Ints,
    lists: Ints,
    windows: Ints,
    shards: Ints,
    row_table: Ints,
    column_table: Ints,
    factors: Floats,
    psi: Floats,
    lam: Floats,
    slice_fixed: int,
    slice_value: int,
    scratch: Ints,
    angle_sums: Ints,
    checksum: Ints,
) -> None:
    words, ticket, end_ticket, change = scratch[thread], take(tickets), len(actions), 0
    while ticket < end_ticket:
        list_windows(sizes, actions[ticket], lists, windows, words)
        finish(tickets)
        ticket = take(tickets)
    shard_bits, sums = sizes[t.SHARD_BITS], words[sizes[t.SUMS] :]
    last, threads = ticket, len(scratch)
    coming, places = words[sizes[t.TILE_WORDS] :], (shards, row_table, column_table)
    local = (1 << shard_bits) - (1 << sizes[t.INNER_BITS])
    for number in range(len(passes)):
        row = passes[number]
        if (row[t.FIXED_VALUE] ^ slice_value) & row[t.FIXED] & slice_fixed:
            continue
        fixed, value = row[t.FIXED] | slice_fixed, row[t.FIXED_VALUE] | slice_value
        free = local & ~(fixed | row[t.PIVOTS])
        first_ticket, end_ticket = end_ticket, end_ticket + (len(shards) << bit_count(free))
        if ticket >= end_ticket:
            continue
        own = slice(row[t.FIRST_ROTATION], row[t.END_ROTATION])
        limbs, corners = LIMBS * (own.stop - own.start), (free, fixed, value)
        for limb in range(limbs):
            sums[limb] = 0
        wait_until(tickets, first_ticket)
        has_tile, done = False, 0
        while has_tile or ticket < end_ticket:
            if done >= MOST_AT_ONCE:  # A tile of few gates takes only microseconds.
                finish(tickets, done)
                done = 0
            has_next = 0 <= ticket < end_ticket and _list_tile(
                sizes, row, corners, ticket - first_ticket, places, rotations[own], lists, coming
            )
            if 0 <= ticket < end_ticket and not has_next:
                done += 1
                ticket, last = take_next(tickets, ticket, last, end_ticket, threads)
                continue
            if has_tile and has_next:
                queue_ranges(sizes, coming, words)
            for step in range(t.SORTING, t.UNSORTING + 1 if has_tile else 0):
                if step == t.UNSORTING:
                    change += _rotate_each(
                        sizes, rotations[own], factors[own], windows, psi, lam, words, sums
                    )
                for vector in range(sizes[t.VECTORS] if row[step] >= 0 else 0):
                    permute_strips(sizes, row, step, lists, lam if vector else psi, words)
            if has_tile:
                done += 1
                hand_over(sizes, words, coming)
            has_tile, words, coming = has_next, coming, words
            is_near_end = end_ticket - ticket <= _TICKETS_LEFT_A_THREAD * threads
            if has_tile and ticket == last and is_near_end:
                ticket = last = _NO_TICKET
            elif ticket < end_ticket:
                ticket, last = take_next(tickets, ticket, last, end_ticket, threads)
        finish(tickets, done)
        for limb in range(limbs):
            angle = rotations[own.start + limb // LIMBS, t.ANGLE]
            if sums[limb] and angle >= 0:
                fetch_add(angle_sums, LIMBS * angle + limb % LIMBS, sums[limb])
    fetch_add(checksum, 0, change)
