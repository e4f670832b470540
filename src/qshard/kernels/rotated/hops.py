"""Adds a *hop*, which moves one electron, of one panel to another.

Between the spins each lane has its own weights, and within a spin each core has. A string of y
is *opened* before the first chunk that adds to it, and *closed* after the last. Both visits
serve the balance and the overlap with x.
"""

from qshard.kernels.bits import trailing_zeros
from qshard.kernels.checksum import sum_of_words
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import (
    LINE,
    double_at,
    entry_at,
    load_at,
    set_word,
    short_at,
    store_at,
    word_at,
)
from qshard.kernels.rotated.balance import add_bits
from qshard.kernels.rotated.cores import multiply_by_core, multiply_by_lane
from qshard.kernels.rotated.panels import clear, move
from qshard.kernels.vector import LANES, Vector, fma, select, splat
from qshard.numerics.jit import inlined

_WEIGHTS_AT = LINE
_MOST_STEPPED = at.unrolled_vectors(at.MOST_UNROLLED)
_CORE_BYTES = 4 * at.SCHEDULE_ENTRIES


@inlined
def weigh_lanes(weights: int, orbitals: int, pairs: int, strings: int, spare: int) -> None:
    """Add up the weights of the occupied orbitals of 8 strings, for the next hops between."""
    for pair in range(pairs):
        store_at(spare + _WEIGHTS_AT + LINE * pair, splat(0.0))
    for orbital in range(orbitals):
        lanes = 0
        for lane in range(LANES):
            lanes |= (word_at(strings, lane) >> orbital & 1) << lane
        occupied = select(lanes, splat(1.0), splat(0.0))
        for pair in range(pairs):
            place = spare + _WEIGHTS_AT + LINE * pair
            weight = splat(double_at(weights, orbital * pairs + pair))
            store_at(place, fma(weight, occupied, load_at(place)))


@inlined
def hop(
    group: int, x: int, y: int, within: int, first_core: int, flags: int, spare: int
) -> tuple[int, Vector]:
    """Apply a hop to the strings of one electron count.

    Return the balance, and each lane's change of the overlap of x and y if the flags ask for it.
    `within` is the table of weights within a spin, or 0 for the lanes' weights. With it,
    `first_core` is the mask of the first core's electrons and of the occupied spectators.
    """
    read = written = change = splat(0.0)
    opened, closed, partner = 0, 0, x if flags & at.NOTES_OVERLAP else 0
    members, weights = word_at(group, at.MEMBERS), spare + _WEIGHTS_AT
    if within:
        _weigh_core(within, word_at(group, at.PAIR_BYTES), first_core, weights)
    for number in range(word_at(group, at.CHUNK_COUNT)):
        chunk = word_at(group, at.CHUNKS) + 8 * at.CHUNK_WORDS * number
        end_opened, end_closed = word_at(chunk, at.END_OPENED), word_at(chunk, at.END_CLOSED)
        read, before = _visit(y, partner, word_at(group, at.OPENED), opened, end_opened, read)
        anchor, cores = word_at(chunk, at.ANCHOR), word_at(chunk, at.CORES)
        lower = word_at(group, at.LOWER) + word_at(chunk, at.FIRST_LOWER)
        upper = word_at(group, at.UPPER) + word_at(chunk, at.FIRST_UPPER)
        schedule = word_at(group, at.SCHEDULE) + _CORE_BYTES * word_at(chunk, at.FIRST_CORE)
        own_x, own_y = x + anchor, y + anchor
        if members > at.MOST_UNROLLED:
            for core in range(cores):
                _multiply_large(group, core, lower, upper, own_x, own_y, weights, within != 0)
                if within:
                    step = within + entry_at(schedule + _CORE_BYTES * core, at.STEP)
                    _add_weights(step, word_at(group, at.PAIR_BYTES), weights)
        elif within:
            multiply_by_core(members, upper, weights, own_x, own_y, lower, schedule, cores)
        else:
            multiply_by_lane(members, upper, weights, own_x, own_y, lower, schedule, cores)
        written, after = _visit(y, partner, word_at(group, at.CLOSED), closed, end_closed, written)
        opened, closed, change = end_opened, end_closed, change + (after - before)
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
def _weigh_core(within: int, size: int, core: int, weights: int) -> None:
    """Add up a core's weights. The two words before them tell the loops where steps are."""
    set_word(weights - 16, within)
    set_word(weights - 8, size)
    clear(weights, _MOST_STEPPED)
    move(within, weights, size // LINE)
    while core:
        _add_weights(within + (1 + trailing_zeros(core)) * size, size, weights)
        core &= core - 1


@inlined
def _add_weights(row: int, size: int, weights: int) -> None:
    for place in range(0, size, LINE):
        store_at(weights + place, load_at(weights + place) + load_at(row + place))


@inlined
def _multiply_large(
    group: int, core: int, lower: int, upper: int, x: int, y: int, weights: int, is_within: bool
) -> None:
    """Multiply one core of a chunk with loops, and with the sums in memory."""
    cut = word_at(group, at.LOWER_MEMBERS)
    lower, upper = lower + at.MEMBER_BYTES * cut * core, upper - at.MEMBER_BYTES * cut
    x, y = x + LINE * core, y + LINE * core
    for j in range(word_at(group, at.MEMBERS)):
        member = (lower if j < cut else upper) + at.MEMBER_BYTES * j
        own, row = entry_at(member, 0) << 32 >> 32, weights + short_at(member + at.ROW, 0)
        source, total, sign = load_at(x + own), load_at(y + own), splat(1.0 - 2 * (j & 1))
        for i in range(j + 1):
            member = (lower if i < cut else upper) + at.MEMBER_BYTES * i
            other, place = entry_at(member, 0) << 32 >> 32, row + short_at(member + at.COLUMN, 0)
            weight = sign * (splat(double_at(place, 0)) if is_within else load_at(place))
            total = fma(weight, load_at(x + other), total)
            store_at(y + other, fma(weight, source, load_at(y + other)))
            sign = sign * splat(-1.0)
        store_at(y + own, total)
