"""Adds a *hop*, which moves one electron, of one panel to another.

Between the spins each lane has its own weights, and within a spin each core has. A string of y
is *opened* before the first chunk that adds to it, and *closed* after the last, for the balance.
"""

from qshard.kernels.bits import trailing_zeros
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
from qshard.kernels.rotated.cores import multiply_by_core, multiply_by_lane
from qshard.kernels.vector import LANES, fma, select, splat
from qshard.numerics.jit import inlined

STEPS = at.LOW_ORBITALS * (at.LOW_ORBITALS - 1) // 2
"""Weights within a spin have a row for each step, then the one-body row and each orbital's."""
_LANE_WEIGHTS_AT = 2 * at.CORE_BYTES


@inlined
def weigh_lanes(weights: int, orbitals: int, pairs: int, strings: int, spare: int) -> None:
    """Add up the weights of the occupied orbitals of 8 strings, for the next hops between."""
    for pair in range(pairs):
        store_at(spare + _LANE_WEIGHTS_AT + LINE * pair, splat(0.0))
    for orbital in range(orbitals):
        lanes = 0
        for lane in range(LANES):
            lanes |= (word_at(strings, lane) >> orbital & 1) << lane
        occupied = select(lanes, splat(1.0), splat(0.0))
        for pair in range(pairs):
            place = spare + _LANE_WEIGHTS_AT + LINE * pair
            weight = splat(double_at(weights, orbital * pairs + pair))
            store_at(place, fma(weight, occupied, load_at(place)))


@inlined
def hop(group: int, x: int, y: int, within: int, spectators: int, spare: int) -> int:
    """Apply a hop to the strings of one electron count, and return the balance.

    `within` is the table of weights within a spin, or 0 for the lanes' weights.
    """
    read, written = splat(0.0), splat(0.0)
    opened, closed = 0, word_at(group, at.START)
    for number in range(word_at(group, at.CHUNK_COUNT)):
        chunk = word_at(group, at.CHUNKS) + 8 * at.CHUNK_WORDS * number
        for index in range(opened, word_at(chunk, at.END_OPENED)):
            read = add_bits(read, load_at(y + entry_at(word_at(group, at.OPENED), index)))
        if within:
            _weigh_core(group, within, word_at(chunk, at.HIGH) | spectators, spare)
        if word_at(group, at.MEMBERS) > at.MOST_UNROLLED:
            _multiply_large(group, number, x, y, spare, within)
        elif within:
            multiply_by_core(group, number, x, y, spare, within)
        else:
            multiply_by_lane(group, number, x, y, spare, spare + _LANE_WEIGHTS_AT)
        for string in range(closed, word_at(chunk, at.END_CLOSED)):
            written = add_bits(written, load_at(y + LINE * string))
        opened, closed = word_at(chunk, at.END_OPENED), word_at(chunk, at.END_CLOSED)
    balance: int = sum_of_words(written) - sum_of_words(read)
    return balance


@inlined
def _weigh_core(group: int, within: int, core: int, spare: int) -> None:
    size = word_at(group, at.PAIR_BYTES)
    one_body = within + STEPS * size
    for place in range(0, size, LINE):
        store_at(spare + at.LIST_BYTES + place, load_at(one_body + place))
    while core:
        _add_weights(one_body + (1 + trailing_zeros(core)) * size, size, spare)
        core &= core - 1


@inlined
def _add_weights(row: int, size: int, spare: int) -> None:
    for place in range(0, size, LINE):
        weights = spare + at.LIST_BYTES + place
        store_at(weights, load_at(weights) + load_at(row + place))


@inlined
def _multiply_large(group: int, number: int, x: int, y: int, spare: int, within: int) -> None:
    """Multiply a chunk's cores with loops, and with the sums in memory."""
    chunk = word_at(group, at.CHUNKS) + 8 * at.CHUNK_WORDS * number
    offsets = word_at(group, at.OFFSETS) + 4 * at.LONG_LIST * number
    places = word_at(group, at.PLACES) + 4 * at.LONG_LIST * number
    size = word_at(group, at.PAIR_BYTES)
    for core in range(word_at(chunk, at.CORES)):
        low = word_at(group, at.LOW_CORES) + 6 * at.LONG_LIST * (
            word_at(chunk, at.FIRST_LOW) + core
        )
        for j in range(word_at(group, at.MEMBERS)):
            own = entry_at(offsets, j) + short_at(low, j)
            row = short_at(places, at.LONG_LIST + j) + short_at(low, 2 * at.LONG_LIST + j)
            source, total, sign = load_at(x + own), load_at(y + own), splat(1.0 - 2 * (j & 1))
            for i in range(j + 1):
                other = entry_at(offsets, i) + short_at(low, i)
                pair = row + short_at(places, i) + short_at(low, at.LONG_LIST + i)
                if within:
                    weight = sign * splat(double_at(spare + at.LIST_BYTES + pair, 0))
                else:
                    weight = sign * load_at(spare + _LANE_WEIGHTS_AT + LANES * pair)
                total = fma(weight, load_at(x + other), total)
                store_at(y + other, fma(weight, source, load_at(y + other)))
                sign = sign * splat(-1.0)
            store_at(y + own, total)
        if within:
            _add_weights(within + size * short_at(low, 3 * at.LONG_LIST - 1), size, spare)
