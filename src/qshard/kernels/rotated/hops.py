"""Adds a *hop*, which moves one electron, of one panel to another.

A string of y is *opened* before the first chunk that adds to it, and *closed* after the last. Both
visits serve the balance and the overlap with x.
"""

from qshard.kernels.checksum import sum_of_words
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import (
    LINE,
    double_at,
    entry_at,
    load_at,
    short_at,
    store_at,
    word_at,
)
from qshard.kernels.rotated.balance import add_bits
from qshard.kernels.rotated.cores import multiply_by_core, multiply_by_lane, multiply_by_table
from qshard.kernels.rotated.weights import (
    CORE_BYTES,
    WEIGHTS_AT,
    copy_upper_rows,
    member_of,
    step_weights,
    weigh_core,
)
from qshard.kernels.vector import Vector, fma, splat
from qshard.numerics.jit import inlined


@inlined
def hop(
    group: int, x: int, y: int, within: int, first_core: int, table: int, flags: int, spare: int
) -> tuple[int, Vector]:
    """Apply a hop to the strings of one electron count.

    Return the balance, and each lane's change of the overlap of x and y if the flags ask for it.
    `within` has the weights within a spin, or is 0 for the lanes' weights. With it, `first_core` is
    the mask of the first core's electrons and of the occupied spectators, and `table` may be set.
    """
    read = written = change = splat(0.0)
    opened, closed, partner = 0, 0, x if flags & at.NOTES_OVERLAP else 0
    members, weights, last_upper = word_at(group, at.MEMBERS), spare + WEIGHTS_AT, 0
    if within and not table:
        weigh_core(within, word_at(group, at.PAIR_BYTES), first_core, weights)
    for number in range(word_at(group, at.CHUNK_COUNT)):
        chunk = word_at(group, at.CHUNKS) + 8 * at.CHUNK_WORDS * number
        end_opened, end_closed = word_at(chunk, at.END_OPENED), word_at(chunk, at.END_CLOSED)
        if flags & at.CLEARS:
            for index in range(opened, end_opened):
                store_at(y + entry_at(word_at(group, at.OPENED), index), splat(0.0))
            opened = end_opened
        read, before = _visit(y, partner, word_at(group, at.OPENED), opened, end_opened, read)
        first, cores = word_at(chunk, at.FIRST_CORE), word_at(chunk, at.CORES)
        lower = word_at(group, at.LOWER) + word_at(chunk, at.FIRST_LOWER)
        upper = word_at(group, at.UPPER) + word_at(chunk, at.FIRST_UPPER)
        schedule = word_at(group, at.SCHEDULE) + CORE_BYTES * first
        own_x, own_y = x + word_at(chunk, at.ANCHOR), y + word_at(chunk, at.ANCHOR)
        if members > at.MOST_UNROLLED:
            for core in range(cores):
                _multiply_large(group, chunk, core, own_x, own_y, weights, within != 0)
                if within:
                    step_weights(group, first + core, within, weights)
        elif table:
            triangles = table + 4 * members * (members + 1) * first
            multiply_by_table(members, upper, triangles, own_x, own_y, lower, schedule, cores)
        elif within:
            multiply_by_core(members, upper, weights, own_x, own_y, lower, schedule, cores)
        else:
            copy_upper_rows(upper, last_upper, members - word_at(group, at.LOWER_MEMBERS), weights)
            multiply_by_lane(members, upper, weights, own_x, own_y, lower, schedule, cores)
        written, after = _visit(y, partner, word_at(group, at.CLOSED), closed, end_closed, written)
        opened, closed, last_upper = end_opened, end_closed, upper
        change = change + (after - before)
    balance: int = sum_of_words(written) - sum_of_words(read)
    return balance, change


@inlined
def _visit(
    y: int, partner: int, entries: int, first: int, end: int, bits: Vector
) -> tuple[Vector, Vector]:
    """Add some strings of y to `bits`. Also return their overlap with a partner that is not 0."""
    overlap = splat(0.0)
    for index in range(first, end):
        offset = entry_at(entries, index)
        value = load_at(y + offset)
        bits = add_bits(bits, value)
        if partner:
            overlap = fma(value, load_at(partner + offset), overlap)
    return bits, overlap


@inlined
def _multiply_large(
    group: int, chunk: int, core: int, x: int, y: int, weights: int, is_within: bool
) -> None:
    """Multiply one core of a chunk with loops, and with the sums in memory."""
    x, y = x + LINE * core, y + LINE * core
    for j in range(word_at(group, at.MEMBERS)):
        member = member_of(group, chunk, core, j)
        own, row = entry_at(member, 0) << 32 >> 32, weights + short_at(member + at.ROW, 0)
        source, total, sign = load_at(x + own), load_at(y + own), splat(1.0 - 2 * (j & 1))
        for i in range(j + 1):
            member = member_of(group, chunk, core, i)
            other, place = entry_at(member, 0) << 32 >> 32, row + short_at(member + at.COLUMN, 0)
            weight = sign * (splat(double_at(place, 0)) if is_within else load_at(place))
            total = fma(weight, load_at(x + other), total)
            store_at(y + other, fma(weight, source, load_at(y + other)))
            sign = sign * splat(-1.0)
        store_at(y + own, total)
