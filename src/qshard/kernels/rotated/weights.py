"""Makes the weights of a hop in a thread's spare memory, or in a table that all threads read.

Between the spins each lane has its own weights, and within a spin each core has. The sums for a
core are exact, so it makes no difference whether they are tabled, or stepped from the core before.
"""

from qshard.kernels.bits import trailing_zeros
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
from qshard.kernels.rotated.panels import clear, move
from qshard.kernels.vector import LANES, fma, select, splat
from qshard.numerics.jit import inlined, kernel

WEIGHTS_AT = LINE
"""Their offset in the spare memory."""
CORE_BYTES = 4 * at.SCHEDULE_ENTRIES
_MOST_STEPPED = at.unrolled_vectors(at.MOST_UNROLLED)


@inlined
def weigh_lanes(weights: int, orbitals: int, pairs: int, strings: int, spare: int) -> None:
    """Add up the weights of the occupied orbitals of 8 strings, for the next hops between."""
    for pair in range(pairs):
        store_at(spare + WEIGHTS_AT + LINE * pair, splat(0.0))
    for orbital in range(orbitals):
        lanes = 0
        for lane in range(LANES):
            lanes |= (word_at(strings, lane) >> orbital & 1) << lane
        occupied = select(lanes, splat(1.0), splat(0.0))
        for pair in range(pairs):
            place = spare + WEIGHTS_AT + LINE * pair
            weight = splat(double_at(weights, orbital * pairs + pair))
            store_at(place, fma(weight, occupied, load_at(place)))


@inlined
def copy_upper_rows(upper: int, earlier: int, count: int, weights: int) -> None:
    """Copy the lanes' weights with a chunk's upper members to their fixed places.

    Those of the `earlier` chunk's members lie there already, unless that address is 0.
    """
    for number in range(count):
        member = at.MEMBER_BYTES * number
        row = short_at(upper + member + at.ROW, 0)
        if not earlier or row != short_at(earlier + member + at.ROW, 0):
            target = weights + at.UPPER_WEIGHTS + LINE * number
            for column in range(0, short_at(upper + member + at.COLUMN, 0) + LINE, LINE):
                store_at(target + at.UPPER_PLACES * column, load_at(weights + row + column))


@kernel
def weigh_core(within: int, size: int, core: int, weights: int) -> None:
    """Add up a core's weights. The two words before them tell the loops where steps are."""
    set_word(weights - 16, within)
    set_word(weights - 8, size)
    clear(weights, _MOST_STEPPED)
    move(within, weights, size // LINE)
    while core:
        _add_row(within + (1 + trailing_zeros(core)) * size, size, weights)
        core &= core - 1


@inlined
def step_weights(group: int, core: int, within: int, weights: int) -> None:
    """Change the weights of the core with this number to those of the next."""
    step = entry_at(word_at(group, at.SCHEDULE) + CORE_BYTES * core, at.STEP)
    _add_row(within + step, word_at(group, at.PAIR_BYTES), weights)


@inlined
def _add_row(row: int, size: int, weights: int) -> None:
    for place in range(0, size, LINE):
        store_at(weights + place, load_at(weights + place) + load_at(row + place))


@inlined
def member_of(group: int, chunk: int, core: int, number: int) -> int:
    """Return the address of a member's record. `core` counts from the chunk's first."""
    cut = word_at(group, at.LOWER_MEMBERS)
    lower = word_at(group, at.LOWER) + word_at(chunk, at.FIRST_LOWER) + at.MEMBER_BYTES * cut * core
    upper = word_at(group, at.UPPER) + word_at(chunk, at.FIRST_UPPER) - at.MEMBER_BYTES * cut
    record: int = (lower if number < cut else upper) + at.MEMBER_BYTES * number
    return record


@inlined
def _empty_orbitals(group: int, chunk: int) -> int:
    """Return the mask of the orbitals that the members of a chunk's first core add."""
    mask = 0
    for number in range(word_at(group, at.MEMBERS)):
        mask |= 1 << short_at(member_of(group, chunk, 0, number) + at.COLUMN, 0) // 8
    return mask


@kernel
def fill_table(
    group: int, table: int, within: int, first_core: int, share: int, shares: int, spare: int
) -> int:
    """Write the triangles of one share of the chunks, and return the balance."""
    members, weights, balance = word_at(group, at.MEMBERS), spare + WEIGHTS_AT, 0
    chunks, columns = word_at(group, at.CHUNK_COUNT), spare + at.UPPER_WEIGHTS
    filled = first_core | _empty_orbitals(group, word_at(group, at.CHUNKS))
    for number in range(chunks * share // shares, chunks * (share + 1) // shares):
        chunk = word_at(group, at.CHUNKS) + 8 * at.CHUNK_WORDS * number
        occupied = filled ^ _empty_orbitals(group, chunk)
        weigh_core(within, word_at(group, at.PAIR_BYTES), occupied, weights)
        first = word_at(chunk, at.FIRST_CORE)
        place = table + 4 * members * (members + 1) * first
        for core in range(word_at(chunk, at.CORES)):
            for j in range(members):
                member = member_of(group, chunk, core, j)
                set_word(columns + 8 * j, short_at(member + at.COLUMN, 0))
                row = weights + short_at(member + at.ROW, 0)
                for i in range(j + 1):
                    bits = word_at(row + word_at(columns, i), 0)
                    set_word(place, bits)
                    place, balance = place + 8, balance + bits
            step_weights(group, first + core, within, weights)
    return balance


@inlined
def drop_table(table: int, words: int, share: int, shares: int) -> int:
    """Return the balance of one share of a table that has served its last hop."""
    balance = 0
    for index in range(words * share // shares, words * (share + 1) // shares):
        balance -= word_at(table, index)
    return balance
