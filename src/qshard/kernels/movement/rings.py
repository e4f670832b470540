"""Trading chunks with the other ranks of a machine, through rings in shared memory.

A *channel* is one thread's share of the traffic. Each rank has, for each channel, a bell to sleep
on, one line of mail from every other rank, and an outbox. For each trade it divides its outbox
into one ring for each peer. Every word has one writer, except the bell.
"""

from qshard.arrays import Ints
from qshard.kernels.movement.chunks import capacity, checked_length, pack, unpack
from qshard.kernels.movement.instructions import (
    observe,
    publish,
    read_word,
    sleep_while_one,
    wake,
    write_word,
)
from qshard.numerics.jit import entry, inlined

LINE_WORDS = 8

SLOT, FIRST, STOP = range(3)
"""The columns of `jobs`: the peer's slot in the fabric, and the rows to trade with it."""
SENT, RECEIVED, LEFT_TO_SEND, LEFT_TO_RECEIVE, RING, DEPTH, CURSOR_WORDS = range(7)
"""The columns of `cursors`, a row for each slot. The first two count from the epoch's start."""
(
    BELLS,  # three addresses, of arrays by slot
    MAIL,
    OUTBOXES,
    OUTBOX_WORDS,
    SLOTS,
    OWN_SLOT,
    CHANNEL,
    SPINS,  # idle rounds before sleeping
    CHANNELS,  # how many share this exchange
    CHUNK_ROWS,
    COLD,  # whether to write past the cache
    UNTIL_HALFWAY,  # chunks left to send before the halfway point
    BYTES_SENT,
    CHUNKS_MOVED,
    CULPRIT,  # the slot that sent a damaged chunk
    STATE_WORDS,
) = range(16)

DONE, HALFWAY, IDLE, DAMAGED = range(4)

_POSTED, _TAKEN, _RING, _DEPTH = range(4)  # a line of mail
_NAP_NS = 200_000_000


@inlined
def _bell(state: Ints, slot: int) -> int:
    return int(state[BELLS] + LINE_WORDS * slot)


@inlined
def _outbox(state: Ints, slot: int) -> int:
    return int(state[OUTBOXES] + state[OUTBOX_WORDS] * slot)


@inlined
def _mail(state: Ints, reader: int, writer: int) -> int:
    return int(state[MAIL] + LINE_WORDS * (reader * state[SLOTS] + writer))


@inlined
def _chunks_of(state: Ints, rows: int) -> int:
    """Channels take turns at a job's chunks."""
    chunks: int = -(-rows // state[CHUNK_ROWS]) - state[CHANNEL]
    return max(0, -(-chunks // int(state[CHANNELS])))


@inlined
def _locate(state: Ints, job: Ints, left: int, ring: int, depth: int) -> tuple[int, int, int]:
    """The first row, the row count and the place in its ring of the job's next chunk."""
    rows = job[STOP] - job[FIRST]
    turn = _chunks_of(state, rows) - left
    first = job[FIRST] + (turn * state[CHANNELS] + state[CHANNEL]) * state[CHUNK_ROWS]
    place = ring + turn % depth * capacity(min(rows, state[CHUNK_ROWS]))
    return first, min(job[STOP] - first, state[CHUNK_ROWS]), place


@inlined
def _tell(state: Ints, slot: int, word: int, value: int) -> None:
    publish(_mail(state, slot, state[OWN_SLOT]) + word, value)
    bell = _bell(state, slot)
    if observe(bell) and publish(bell, 0):
        wake(bell)


@entry("void(i8[::1], i8[:, ::1], i8[:, ::1], i8, i8, b1)")
def begin(
    state: Ints, cursors: Ints, jobs: Ints, channels: int, chunk_rows: int, cold: bool
) -> None:
    """Lay out the rings. All ranks must pass the same `channels` and `chunk_rows`."""
    state[CHANNELS], state[CHUNK_ROWS], state[COLD] = channels, chunk_rows, cold
    deepest = state[OUTBOX_WORDS] // (len(jobs) * capacity(chunk_rows))
    ring = total = 0
    for job in range(len(jobs)):
        rows, cursor = jobs[job, STOP] - jobs[job, FIRST], cursors[jobs[job, SLOT]]
        chunks = _chunks_of(state, rows)
        cursor[LEFT_TO_SEND] = cursor[LEFT_TO_RECEIVE] = chunks
        cursor[RING], cursor[DEPTH] = ring, min(chunks, deepest)
        ring += cursor[DEPTH] * capacity(min(rows, chunk_rows))
        total += chunks
    state[UNTIL_HALFWAY] = total // 2


@inlined
def _send(state: Ints, cursor: Ints, job: Ints, route: Ints, sources: Ints) -> None:
    first, count, place = _locate(state, job, cursor[LEFT_TO_SEND], cursor[RING], cursor[DEPTH])
    chunk = _outbox(state, state[OWN_SLOT]) + place
    state[BYTES_SENT] += 8 * pack(
        route, sources, first, count, chunk, cursor[SENT], state[COLD] != 0
    )
    state[UNTIL_HALFWAY] -= 1
    cursor[SENT] += 1
    cursor[LEFT_TO_SEND] -= 1
    mail = _mail(state, job[SLOT], state[OWN_SLOT])
    write_word(mail + _RING, cursor[RING])
    write_word(mail + _DEPTH, cursor[DEPTH])
    _tell(state, job[SLOT], _POSTED, cursor[SENT])


@inlined
def _receive(state: Ints, cursor: Ints, job: Ints, route: Ints, targets: Ints) -> bool:
    mail = _mail(state, state[OWN_SLOT], job[SLOT])
    ring, depth = read_word(mail + _RING), read_word(mail + _DEPTH)
    first, count, place = _locate(state, job, cursor[LEFT_TO_RECEIVE], ring, depth)
    chunk = _outbox(state, job[SLOT]) + place
    if not checked_length(route, count, chunk, cursor[RECEIVED]):
        return False
    if not unpack(route, targets, first, count, chunk, state[COLD] != 0):
        return False
    cursor[RECEIVED] += 1
    cursor[LEFT_TO_RECEIVE] -= 1
    _tell(state, job[SLOT], _TAKEN, cursor[RECEIVED])
    return True


@entry("i8(i8[::1], i8[:, ::1], i8[:, ::1], i8[::1], i8[::1], i8[::1])")
def advance(
    state: Ints, cursors: Ints, jobs: Ints, route: Ints, sources: Ints, targets: Ints
) -> int:
    """Trade until all is `DONE` and the outbox is empty. After `HALFWAY` or `IDLE`, call again."""
    bell = _bell(state, state[OWN_SLOT])
    idle_rounds = 0
    while True:
        moved, done = 0, True
        for row in range(len(jobs)):
            job = jobs[row]
            cursor, mail = cursors[job[SLOT]], _mail(state, state[OWN_SLOT], job[SLOT])
            in_ring = cursor[SENT] - observe(mail + _TAKEN)
            if cursor[LEFT_TO_SEND] and in_ring < cursor[DEPTH]:
                if state[UNTIL_HALFWAY] == 0:
                    state[UNTIL_HALFWAY] = -1
                    return HALFWAY
                _send(state, cursor, job, route, sources)
                moved += 1
            # Rows may be overwritten only after they were sent.
            has_room = cursor[LEFT_TO_RECEIVE] > cursor[LEFT_TO_SEND]
            if has_room and observe(mail + _POSTED) != cursor[RECEIVED]:
                if not _receive(state, cursor, job, route, targets):
                    state[CULPRIT] = job[SLOT]
                    return DAMAGED
                moved += 1
            done &= in_ring == 0 and cursor[LEFT_TO_RECEIVE] == 0
        state[CHUNKS_MOVED] += moved
        if moved or done:
            if idle_rounds > state[SPINS]:
                publish(bell, 0)
            if not moved:
                return DONE
            idle_rounds = 0
        elif idle_rounds <= state[SPINS]:
            idle_rounds += 1
            if idle_rounds > state[SPINS]:
                publish(bell, 1)  # and look once more, since mail may have come just before
        else:
            sleep_while_one(bell, _NAP_NS)
            if publish(bell, 0):
                return IDLE
            idle_rounds = 0


@entry("b1(i8[::1], i8[:, ::1], i8)")
def is_pending(state: Ints, cursors: Ints, slot: int) -> bool:
    taken = observe(_mail(state, state[OWN_SLOT], slot) + _TAKEN)
    return bool(cursors[slot, LEFT_TO_RECEIVE] or cursors[slot, SENT] != taken)
