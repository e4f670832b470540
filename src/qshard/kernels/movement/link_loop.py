"""The loop that serves one job on one TCP link, both ways, without ever taking the GIL.

On the wire a chunk is two records: its size in one word, and then its body. The size has a tag of
its own, so a damaged one is refused before the receiver waits for that many bytes. A chunk is
gathered, packed, encrypted and sent while it is in the core's cache, and the reverse.
"""

import errno
import select

from qshard.arrays import Ints
from qshard.kernels.movement.chunks import DENSE, body_capacity, body_words, pack, unpack
from qshard.kernels.movement.instructions import call_pointer, read_word, write_word
from qshard.kernels.movement.packer import decode, encode, length_of, room_for
from qshard.kernels.movement.records import TAG_WORDS, protect
from qshard.kernels.movement.sockets import poll, receive, send
from qshard.numerics.jit import entry, inlined

HEADER_WORDS = 1 + TAG_WORDS
HEADER_BYTES = 8 * HEADER_WORDS
MOST_CHUNKS_AHEAD = 1024
_PACKING_BIT = 32
"""From here on, the word of a chunk's size has its body's packing: a codec, and a length."""

(
    OUTBOX,  # the addresses of two buffers, each for a chunk and the next header
    INBOX,
    CHUNK_ROWS,
    OPENING_BYTES,  # sent before the peer has shown that it is ready
    LEAD_BYTES,  # how far this end may pack ahead of what the other has sent in return
    NON_TEMPORAL,  # whether rows that arrive are written past the cache
    SEND_HOOK,  # the address of the fault hook's function, or 0
    BYTES_SENT,
    BYTES_SAVED,  # by the packer
    PROGRESS,
    DESCRIPTOR,  # From here on it describes one job, which starts with zeros after `STOP`.
    FIRST,
    STOP,
    PACKED,  # counts of chunks
    UNPACKED,
    SENT,  # bytes of the outbox
    FULL,
    FILLED,  # bytes of the inbox
    LENGTH,  # of the chunk in the inbox, or 0 until its header has been read
    SIZE,
    PACKING,
    ENDS,  # by chunk, in a ring: the bytes that were packed before it
) = range(22)
"""A worker's `state`."""
STATE_WORDS = ENDS + MOST_CHUNKS_AHEAD

DONE, DAMAGED, CLOSED, NOT_ENCRYPTED, IDLE = 0, -1, -2, -3, -16
"""Why `advance` returned, unless it gives an error number. `IDLE` has the awaited events added."""

_HARMLESS = errno.EAGAIN, errno.EINTR
_READABLE, _WRITABLE = select.POLLIN, select.POLLOUT


@inlined
def _rows_of(state: Ints, chunk: int) -> tuple[int, int]:
    first = state[FIRST] + chunk * state[CHUNK_ROWS]
    return first, min(state[CHUNK_ROWS], state[STOP] - first)


@inlined
def _packed_before(state: Ints, chunk: int) -> int:
    return int(state[ENDS + chunk % MOST_CHUNKS_AHEAD]) if chunk else 0


@inlined
def _pack_next(state: Ints, cipher: Ints, outgoing: Ints, spec: Ints, sources: Ints) -> bool:
    (first, count), body = _rows_of(state, state[PACKED]), state[OUTBOX] + HEADER_WORDS
    size = pack(spec, sources, first, count, body)
    unpacked = body_words(count, size)
    packing = encode(body, unpacked)
    words = length_of(packing, unpacked)
    write_word(state[OUTBOX], size + (packing << _PACKING_BIT))
    is_encrypted = protect(cipher, outgoing, spec, state[OUTBOX], 1, True)
    is_encrypted &= protect(cipher, outgoing, spec, body, words, True)
    if state[SEND_HOOK]:
        call_pointer(state[SEND_HOOK], count, body + words - 1)
    state[SENT], state[FULL] = 0, 8 * (HEADER_WORDS + words + TAG_WORDS)
    state[BYTES_SAVED] += 8 * (unpacked - words) * is_encrypted
    end = _packed_before(state, state[PACKED]) + state[FULL]
    state[PACKED] += 1
    state[ENDS + state[PACKED] % MOST_CHUNKS_AHEAD] = end
    return is_encrypted


@inlined
def _take_in(state: Ints, cipher: Ints, incoming: Ints, spec: Ints, targets: Ints) -> bool:
    """Use the records that are whole in the inbox, each only once its tag has been checked."""
    inbox = state[INBOX]
    if 0 < state[LENGTH] <= state[FILLED]:
        first, count = _rows_of(state, state[UNPACKED])
        body, words = inbox + HEADER_WORDS, body_words(count, state[SIZE])
        if not protect(cipher, incoming, spec, body, length_of(state[PACKING], words), False):
            return False
        for word in range(HEADER_WORDS):  # Decoding overwrites the next header.
            write_word(inbox + word, read_word(inbox + state[LENGTH] // 8 + word))
        if not decode(body, words, state[PACKING]):
            return False
        if not unpack(spec, targets, first, count, body, state[SIZE], state[NON_TEMPORAL] != 0):
            return False
        state[FILLED], state[LENGTH] = state[FILLED] - state[LENGTH], 0
        state[UNPACKED] += 1
    if not state[LENGTH] and state[FILLED] == HEADER_BYTES:
        _, count = _rows_of(state, state[UNPACKED])
        is_intact = protect(cipher, incoming, spec, inbox, 1, False)
        packing = (read_word(inbox) - DENSE) >> _PACKING_BIT
        size = read_word(inbox) - (packing << _PACKING_BIT)
        words = body_words(count, size)
        length = length_of(packing, words)
        if not (is_intact and size <= body_capacity(count) and 0 <= length <= room_for(words)):
            return False
        state[SIZE], state[PACKING] = size, packing
        state[LENGTH] = 8 * (HEADER_WORDS + length + TAG_WORDS)
    return True


@inlined
def _may_pack(state: Ints, chunks: int) -> bool:
    if state[SENT] < state[FULL] or state[PACKED] == chunks:
        return False
    lead = _packed_before(state, state[PACKED]) - _packed_before(state, state[UNPACKED])
    ahead = state[PACKED] - state[UNPACKED]
    return bool(lead < state[LEAD_BYTES] and ahead < MOST_CHUNKS_AHEAD - 1)


@inlined
def _sendable(state: Ints) -> int:
    unsent: int = state[FULL] - state[SENT]
    if state[UNPACKED] or state[FILLED]:
        return unsent
    credit: int = state[OPENING_BYTES] - (_packed_before(state, state[PACKED]) - unsent)
    return min(unsent, credit)


@entry("i8(i8[::1], i8[::1], i8[::1], i8[::1], i8[::1], i8[::1], i8[::1], b1)")
def advance(
    state: Ints,
    cipher: Ints,
    outgoing: Ints,
    incoming: Ints,
    spec: Ints,
    sources: Ints,
    targets: Ints,
    only_posts: bool,
) -> int:
    """Go on until the job is done, or nothing has moved for a moment, or after the first send."""
    descriptor, has_timed_out = state[DESCRIPTOR], False
    chunks = -(-(state[STOP] - state[FIRST]) // state[CHUNK_ROWS])
    while state[SENT] < state[FULL] or state[UNPACKED] < chunks:
        if _may_pack(state, chunks) and not _pack_next(state, cipher, outgoing, spec, sources):
            return NOT_ENCRYPTED
        sendable, sent, wanted, received = _sendable(state), 0, 0, 0
        if sendable:
            sent = send(descriptor, 8 * state[OUTBOX] + state[SENT], sendable)
            if sent < 0 and -sent not in _HARMLESS:
                return int(-sent)
            sent = max(sent, 0)
            state[SENT] += sent
            state[BYTES_SENT] += sent
        if only_posts:
            break
        if state[UNPACKED] < state[PACKED]:  # Rows may be overwritten only after they were packed.
            wanted = max(state[LENGTH], HEADER_BYTES) - state[FILLED]
            # Reading the next header along with a body saves a system call.
            ahead = HEADER_BYTES if state[LENGTH] and state[UNPACKED] + 1 < chunks else 0
            received = receive(descriptor, 8 * state[INBOX] + state[FILLED], wanted + ahead)
            if received <= 0 and -received not in _HARMLESS:
                return -received if received else CLOSED
            received = max(received, 0)
            state[FILLED] += received
            if not _take_in(state, cipher, incoming, spec, targets):
                return DAMAGED
        state[PROGRESS] += sent + received
        events = _WRITABLE * (sendable > 0) | _READABLE * (wanted > 0)
        if sent or received:
            has_timed_out = False
        elif has_timed_out:
            return IDLE + events
        else:
            has_timed_out = not poll(descriptor, events, max(1, wanted))
    return DONE
