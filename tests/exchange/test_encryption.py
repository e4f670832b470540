"""What someone between two ranks can and cannot do to their chunks, without the secret."""

import ctypes
import queue
import socket

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from qshard.errors import AttemptError, CorruptionError, InputError
from qshard.exchange import link_worker, records
from qshard.exchange.records import (
    TAG_BYTES,
    checksummed_direction,
    encrypted_direction,
    new_cipher,
)
from qshard.kernels.movement.chunks import DENSE
from qshard.kernels.movement.link_loop import HEADER_BYTES
from qshard.kernels.movement.records import COUNT, INIT, UPDATE, protect
from qshard.kernels.team import Team
from qshard.state.ownership import Ownership
from qshard.wire.errors import AuthenticationError
from qshard.wire.handshake import Credentials, as_caller, as_listener
from tests.support.meshes import (
    CALLER_HANDSHAKE_BYTES,
    LISTENER_HANDSHAKE_BYTES,
    run_on_mesh,
    run_through_relay,
)

ROWS, CHUNKS = 16, 4
CHUNK_BYTES = HEADER_BYTES + 64 * ROWS + TAG_BYTES
LABEL = np.array([7, 0, 1])
"""The epoch, the step and the remap."""
FORGED = 42.0
either_protection = pytest.mark.parametrize("encrypt", [True, False])


def remap(mesh):
    """Each rank sends `CHUNKS` dense chunks, and returns the values that it then holds."""
    vector = np.full(1 << 10, 1.0 + mesh.rank)
    mesh.remap([vector], [(9, 10)], Ownership(10, (0, 1, 2)), Team(1))
    return set(vector)


def intercept(change, encrypt):
    """What rank 1 ends with, if it is sent `change(rank 0's chunks, rank 1's own chunks)`."""
    reverse = queue.Queue()

    def read_chunks(source, sink, handshake_bytes):
        for _ in range(handshake_bytes):
            sink.sendall(source.recv(1))
        return [source.recv(CHUNK_BYTES, socket.MSG_WAITALL) for _ in range(CHUNKS)]

    def forward(source, sink):
        chunks = read_chunks(source, sink, CALLER_HANDSHAKE_BYTES)
        sink.sendall(b"".join(change(chunks, reverse.get())))

    def backward(source, sink):
        reverse.put(chunks := read_chunks(source, sink, LISTENER_HANDSHAKE_BYTES))
        sink.sendall(b"".join(chunks))

    options = {"encrypt": encrypt, "chunk_rows": ROWS, "until": [1]}
    return run_through_relay(remap, forward, backward, **options)[1]


def encrypted(direction, text):
    record = np.frombuffer(text + bytes(TAG_BYTES), np.int64).copy()
    assert protect(new_cipher(), direction, LABEL, record.ctypes.data >> 3, len(text) // 8, True)
    return record.tobytes()


def with_new_checksum(record, number):
    """All that a sender without the secret can compute."""
    checksums = checksummed_direction(bytes(32))
    checksums[COUNT] = number
    return encrypted(checksums, record[:-TAG_BYTES])


def alter_an_amplitude(chunks, _):
    """XOR changes plain text alike under a stream cipher and under none."""
    header, body = (
        chunks[1][:HEADER_BYTES],
        np.frombuffer(chunks[1][HEADER_BYTES:], np.int64).copy(),
    )
    body[5] ^= np.bitwise_xor(*np.array([1.0, FORGED]).view(np.int64))
    return [chunks[0], header + with_new_checksum(body.tobytes(), 3), *chunks[2:]]


def invent_a_chunk(chunks, _):
    header = with_new_checksum(np.int64(DENSE).tobytes() + bytes(TAG_BYTES), 2)
    body = with_new_checksum(np.full(8 * ROWS, FORGED).tobytes() + bytes(TAG_BYTES), 3)
    return [chunks[0], header + body, *chunks[2:]]


@either_protection
def test_untouched_chunks_pass(encrypt):
    assert intercept(lambda chunks, _: chunks, encrypt) == {1.0, 2.0}


@pytest.mark.parametrize("forge", [alter_an_amplitude, invent_a_chunk, lambda _, own: own])
def test_a_forgery_that_passes_every_checksum_is_refused(forge, monkeypatch):
    """The forger knows where the count of records starts, which any record gives away."""
    monkeypatch.setattr(
        records, "checksummed_direction", lambda _: checksummed_direction(bytes(32))
    )
    assert intercept(forge, encrypt=False) in ({1.0, 2.0, FORGED}, {2.0})
    assert isinstance(intercept(forge, encrypt=True), CorruptionError)


@either_protection
@pytest.mark.parametrize("order", [(0, 0, 2, 3), (1, 0, 2, 3), (0, 1, 3, 3)], ids=str)
def test_repeated_reordered_and_dropped_chunks_are_refused(order, encrypt):
    error = intercept(lambda chunks, _: [chunks[each] for each in order], encrypt)
    assert isinstance(error, CorruptionError)


@either_protection
def test_chunks_that_return_to_their_sender_are_refused(encrypt):
    assert isinstance(intercept(lambda _, own: own, encrypt), CorruptionError)


@either_protection
def test_chunks_from_an_earlier_link_with_the_same_label_are_refused(tmp_path, encrypt):
    def record(chunks, _):
        (tmp_path / "chunks").write_bytes(b"".join(chunks))
        return chunks

    def replay(*_):
        return [(tmp_path / "chunks").read_bytes()]

    assert intercept(record, encrypt) == {1.0, 2.0}
    assert isinstance(intercept(replay, encrypt), CorruptionError)


def replace_function(monkeypatch, word, function):
    def changed_cipher():
        cipher = new_cipher()
        cipher[word] = ctypes.cast(function, ctypes.c_void_p).value
        return cipher

    monkeypatch.setattr(link_worker, "new_cipher", changed_cipher)


def test_another_library_opens_the_records_across_changes_of_key(monkeypatch):
    monkeypatch.setattr(records, "_RECORDS_PER_KEY", 3)
    random = np.random.default_rng(0)
    key = random.bytes(32)
    direction = encrypted_direction(key)
    for count, words in enumerate([1, 0, 7, 8, 0, 4099, 1, 64]):
        nonce, text = count.to_bytes(8, "little"), random.bytes(8 * words)
        if count in (3, 6):
            key = AESGCM(key).encrypt(nonce + b"\1\0\0\0", bytes(32), None)[:32]
        record = encrypted(direction, text)
        assert AESGCM(key).decrypt(nonce + bytes(4), record, LABEL.tobytes()) == text


def test_nothing_is_sent_if_the_cipher_fails(monkeypatch):
    def work(mesh):
        with pytest.raises(AttemptError, match="failed to encrypt"):
            remap(mesh)
        return mesh.bytes_sent

    replace_function(monkeypatch, UPDATE, ctypes.CFUNCTYPE(ctypes.c_int)(lambda: 0))
    assert run_on_mesh(work, [1, 1]) == [0, 0]


def test_no_key_is_used_twice_with_one_nonce(monkeypatch):
    """Across links, directions, changes of key, epochs, and a repeat of the same epoch."""
    init_type, used = ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_int64] * 6), []
    init = init_type(int(new_cipher()[INIT]))

    @init_type
    def noting_init(context, kind, engine, key, nonce, encrypts):
        is_rekeying = ctypes.string_at(nonce, 12)[8]  # Both ends derive the same next key.
        if encrypts and not is_rekeying:
            used.append((ctypes.string_at(key, 32), ctypes.string_at(nonce, 12)))
        return init(context, kind, engine, key, nonce, encrypts)

    def work(mesh):
        ownership, vector = Ownership(20, (0, 1, 2, 3, 4)), np.ones(1 << 20)
        for swaps in [(9, 20)], [(9, 20), (8, 21)]:
            mesh.remap([vector], swaps, ownership, Team(1))
        return used, len(mesh.exchanger.tcp._links._links)

    replace_function(monkeypatch, INIT, noting_init)
    monkeypatch.setattr(records, "_RECORDS_PER_KEY", 6)
    ranks = [
        each
        for epoch in (1, 1, 2)
        for each in run_on_mesh(work, [4], transport="tcp", epoch=epoch, chunk_rows=1024)
    ]
    pairs = [pair for used, _ in ranks for pair in used]
    assert min(links for _, links in ranks) > 3, "some peer has several links"
    assert len(set(pairs)) == len(pairs) > 1000
    assert len({key for key, _ in pairs}) >= len(pairs) / 6


@pytest.mark.parametrize("encrypting_rank", [0, 1])
def test_ranks_that_disagree_about_encryption_do_not_link(encrypting_rank):
    error, _ = run_on_mesh(
        remap, [1, 1], options_of=lambda rank: {"encrypt": rank == encrypting_rank}, until=[0]
    )
    assert isinstance(error, InputError) and "encrypt_chunks" in str(error)


def begin_handshake(listener_encrypts=True):
    caller = as_caller(Credentials(b"secret", "test", True), 7)
    listener = as_listener(Credentials(b"secret", "test", listener_encrypts))
    next(listener)
    return caller, listener, next(caller)[0]


def test_a_recorded_handshake_is_of_no_use():
    caller, listener, opening = begin_handshake()
    proof, _ = caller.send(listener.send(opening)[0])
    with pytest.raises(StopIteration) as finished:
        listener.send(proof)
    assert finished.value.value.caller == 7
    _, listener, _ = begin_handshake()
    listener.send(opening)
    with pytest.raises(AuthenticationError):
        listener.send(proof)


def test_every_byte_of_the_listener_s_answer_is_authenticated():
    for place in range(LISTENER_HANDSHAKE_BYTES):
        caller, listener, opening = begin_handshake(listener_encrypts=False)
        answer = bytearray(listener.send(opening)[0])
        answer[place] ^= 1
        with pytest.raises(AuthenticationError):
            caller.send(bytes(answer))
