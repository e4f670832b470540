"""How the ranks of a machine signal to each other, through shared memory.

A *channel* is one thread's share of the traffic. For each channel, a rank has a bell to sleep on
and one line of mail from every other rank. Every word has one writer, except the bell and the
counts of batches, which change atomically.
"""

from qshard.arrays import Ints
from qshard.kernels.movement.instructions import observe, publish, sleep_while_one, wake
from qshard.numerics.jit import entry, inlined

LINE_WORDS = 8

POSTED, TAKEN, RING_AT, RING_DEPTH, LABEL, OFFERED, CLAIMED, SWAPPED = range(LINE_WORDS)
"""A line of mail. The writer has posted so many chunks to the reader, and taken so many of its.
The last three count the batches of direct swaps, and a pair shares one copy of the last two."""
UNSWAPPED, FETCHED_BYTES = 1, 2
"""The words after a bell, for its rank's direct swap: the batches that nobody has finished, and
what peers have taken from it."""
SLOT, FIRST, STOP = range(3)
"""The columns of `jobs`: the peer's slot in the fabric, and the rows to trade with it."""
SENT, RECEIVED, BATCHES, LEFT_TO_SEND, LEFT_TO_RECEIVE, RING, DEPTH, CURSOR_WORDS = range(8)
"""The columns of `cursors`, a row for each slot. The first three count from the epoch's start."""
(
    BELLS,  # three addresses, of arrays by slot
    MAIL,
    OUTBOXES,
    OUTBOX_WORDS,
    SLOTS,
    OWN_SLOT,
    CHANNEL,
    SPINS,  # idle rounds before sleeping
    CHANNELS,  # how many share this trade
    CHUNK_ROWS,
    COLD,  # whether to write past the cache
    UNTIL_HALFWAY,  # chunks left to send before the halfway point
    BYTES_SENT,
    PROGRESS,
    CULPRIT,  # the slot whose offer was damaged
    MAPPED_PAGES,  # of peers' vectors; three addresses of them follow
    LOWEST_PAGE,
    HIGHEST_PAGE,
    LAST_PAGE,
    STATE_WORDS,
) = range(20)
"""A channel's private `state`."""

DONE, HALFWAY, IDLE, DAMAGED = range(4)
"""Why a trading kernel returned. After `HALFWAY` or `IDLE`, call it again."""

_NAP_NS = 200_000_000


@inlined
def bell_of(state: Ints, slot: int) -> int:
    return int(state[BELLS] + LINE_WORDS * slot)


@inlined
def line_from(state: Ints, slot: int) -> int:
    return int(state[MAIL] + LINE_WORDS * (state[OWN_SLOT] * state[SLOTS] + slot))


@inlined
def line_to(state: Ints, slot: int) -> int:
    return int(state[MAIL] + LINE_WORDS * (slot * state[SLOTS] + state[OWN_SLOT]))


@inlined
def common_line(state: Ints, slot: int) -> int:
    return line_to(state, slot) if slot < state[OWN_SLOT] else line_from(state, slot)


@inlined
def ring_bell(state: Ints, slot: int) -> None:
    bell = bell_of(state, slot)
    if observe(bell) and publish(bell, 0):
        wake(bell)


@inlined
def tell(state: Ints, slot: int, word: int, value: int) -> None:
    publish(line_to(state, slot) + word, value)
    ring_bell(state, slot)


@inlined
def rest(state: Ints, idle_rounds: int, is_idle: bool) -> int:
    """Call this after each look at the mail. It returns the new `idle_rounds`, or -1 for `IDLE`."""
    bell, is_armed = bell_of(state, state[OWN_SLOT]), idle_rounds > state[SPINS]
    if is_armed:
        if is_idle:
            sleep_while_one(bell, _NAP_NS)
        return -1 if publish(bell, 0) and is_idle else 0
    if is_idle and idle_rounds == state[SPINS]:
        publish(bell, 1)  # and look once more, since mail may have come just before
    return idle_rounds + 1 if is_idle else 0


@inlined
def is_halfway(state: Ints) -> bool:
    """Count one offer."""
    state[UNTIL_HALFWAY] -= 1
    return bool(state[UNTIL_HALFWAY] == -1)


@inlined
def has_unswapped(state: Ints, cursors: Ints, slot: int) -> bool:
    return bool(observe(common_line(state, slot) + SWAPPED) < cursors[slot, BATCHES])


@entry("b1(i8[::1], i8[:, ::1], i8)")
def is_pending(state: Ints, cursors: Ints, slot: int) -> bool:
    taken = observe(line_from(state, slot) + TAKEN)
    in_rings = cursors[slot, LEFT_TO_RECEIVE] or cursors[slot, SENT] != taken
    return bool(in_rings or has_unswapped(state, cursors, slot))
