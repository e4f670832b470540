"""Trading chunks with the other ranks of a machine, through rings in shared memory.

A rank has an outbox for each channel. For each trade it divides that into a ring for each peer.
"""

from qshard.arrays import Ints
from qshard.kernels.movement import mail
from qshard.kernels.movement.chunks import capacity, checked_length, pack, unpack
from qshard.kernels.movement.instructions import observe, read_word, write_word
from qshard.kernels.movement.mail import (
    CHANNEL,
    CHANNELS,
    CHUNK_ROWS,
    COLD,
    DEPTH,
    FIRST,
    LEFT_TO_RECEIVE,
    LEFT_TO_SEND,
    RECEIVED,
    RING,
    SENT,
    SLOT,
    STOP,
)
from qshard.numerics.jit import entry, inlined


@inlined
def _outbox(state: Ints, slot: int) -> int:
    return int(state[mail.OUTBOXES] + state[mail.OUTBOX_WORDS] * slot)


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


@entry("void(i8[::1], i8[:, ::1], i8[:, ::1], i8, i8, b1)")
def begin(
    state: Ints, cursors: Ints, jobs: Ints, channels: int, chunk_rows: int, cold: bool
) -> None:
    """Lay out the rings. All ranks must pass the same `channels` and `chunk_rows`."""
    state[CHANNELS], state[CHUNK_ROWS], state[COLD] = channels, chunk_rows, cold
    deepest = state[mail.OUTBOX_WORDS] // (len(jobs) * capacity(chunk_rows))
    ring = total = 0
    for job in range(len(jobs)):
        rows, cursor = jobs[job, STOP] - jobs[job, FIRST], cursors[jobs[job, SLOT]]
        chunks = _chunks_of(state, rows)
        cursor[LEFT_TO_SEND] = cursor[LEFT_TO_RECEIVE] = chunks
        cursor[RING], cursor[DEPTH] = ring, min(chunks, deepest)
        ring += cursor[DEPTH] * capacity(min(rows, chunk_rows))
        total += chunks
    state[mail.UNTIL_HALFWAY] = total // 2


@inlined
def _send(state: Ints, cursor: Ints, job: Ints, route: Ints, sources: Ints) -> None:
    first, count, place = _locate(state, job, cursor[LEFT_TO_SEND], cursor[RING], cursor[DEPTH])
    chunk = _outbox(state, state[mail.OWN_SLOT]) + place
    words = pack(route, sources, first, count, chunk, cursor[SENT], state[COLD] != 0)
    state[mail.BYTES_SENT] += 8 * words
    cursor[SENT] += 1
    cursor[LEFT_TO_SEND] -= 1
    line = mail.line_to(state, job[SLOT])
    write_word(line + mail.RING_AT, cursor[RING])
    write_word(line + mail.RING_DEPTH, cursor[DEPTH])
    mail.tell(state, job[SLOT], mail.POSTED, cursor[SENT])


@inlined
def _receive(state: Ints, cursor: Ints, job: Ints, route: Ints, targets: Ints) -> bool:
    line = mail.line_from(state, job[SLOT])
    ring, depth = read_word(line + mail.RING_AT), read_word(line + mail.RING_DEPTH)
    first, count, place = _locate(state, job, cursor[LEFT_TO_RECEIVE], ring, max(depth, 1))
    chunk = _outbox(state, job[SLOT]) + place
    if not checked_length(route, count, chunk, cursor[RECEIVED]):
        return False
    if not unpack(route, targets, first, count, chunk, state[COLD] != 0):
        return False
    cursor[RECEIVED] += 1
    cursor[LEFT_TO_RECEIVE] -= 1
    mail.tell(state, job[SLOT], mail.TAKEN, cursor[RECEIVED])
    return True


@entry("i8(i8[::1], i8[:, ::1], i8[:, ::1], i8[::1], i8[::1], i8[::1])")
def advance(
    state: Ints, cursors: Ints, jobs: Ints, route: Ints, sources: Ints, targets: Ints
) -> int:
    """`DONE` also means that the outbox is empty."""
    idle_rounds = 0
    while idle_rounds >= 0:
        moved, done = 0, True
        for row in range(len(jobs)):
            job = jobs[row]
            cursor, line = cursors[job[SLOT]], mail.line_from(state, job[SLOT])
            in_ring = cursor[SENT] - observe(line + mail.TAKEN)
            if cursor[LEFT_TO_SEND] and in_ring < cursor[DEPTH]:
                if mail.is_halfway(state):
                    return mail.HALFWAY
                _send(state, cursor, job, route, sources)
                moved, in_ring = moved + 1, in_ring + 1
            # Rows may be overwritten only after they were sent.
            has_room = cursor[LEFT_TO_RECEIVE] > cursor[LEFT_TO_SEND]
            if has_room and observe(line + mail.POSTED) != cursor[RECEIVED]:
                if not _receive(state, cursor, job, route, targets):
                    state[mail.CULPRIT] = job[SLOT]
                    return mail.DAMAGED
                moved += 1
            done &= in_ring == 0 and cursor[LEFT_TO_RECEIVE] == 0
        state[mail.PROGRESS] += moved
        idle_rounds = mail.rest(state, idle_rounds, not (moved or done))
        if done:
            return mail.DONE
    return mail.IDLE
