"""Mutual challenge and response. Both ends prove that they hold the secret, and never send it.

    caller   -> greeting, caller's number, nonce
    listener -> nonce, proof
    caller   -> proof

A proof covers both nonces, the caller's number, the prover's side and a label. The label names
the purpose of the connection, so one made for another port, job or epoch fails here.
"""

import hmac
import secrets
import socket
import struct
import time
from collections.abc import Generator
from typing import NamedTuple, TypeAlias

_GREETING = b"qshard\x00\x02"
_NONCE_BYTES = _PROOF_BYTES = 32
_OPENING = struct.Struct(f"<{len(_GREETING)}sQ{_NONCE_BYTES}s")


class WireError(ConnectionError):
    """The other end closed, or sent something damaged. The connection is of no further use."""


class AuthenticationError(WireError):
    """The other end has another secret or label, or is not qshard."""


class Session(NamedTuple):
    caller: int
    """The number that the caller gave for itself, such as its rank."""
    send_key: bytes
    receive_key: bytes


Handshake: TypeAlias = Generator[tuple[bytes, int], bytes, Session]
"""Yields what to send and how many bytes to read next, and is sent those bytes."""


def as_caller(key: bytes, label: str, caller: int = 0) -> Handshake:
    opening = _OPENING.pack(_GREETING, caller, secrets.token_bytes(_NONCE_BYTES))
    answer = yield opening, _NONCE_BYTES + _PROOF_BYTES
    shared = _shared_key(key, label, opening + answer[:_NONCE_BYTES])
    _check(answer[_NONCE_BYTES:], derive(shared, "listener proof"))
    yield derive(shared, "caller proof"), 0
    return Session(caller, derive(shared, "caller frames"), derive(shared, "listener frames"))


def as_listener(key: bytes, label: str) -> Handshake:
    opening = yield b"", _OPENING.size
    greeting, caller, _ = _OPENING.unpack(opening)
    if greeting != _GREETING:
        raise AuthenticationError("the other end does not speak this version of qshard's protocol")
    nonce = secrets.token_bytes(_NONCE_BYTES)
    shared = _shared_key(key, label, opening + nonce)
    proof = yield nonce + derive(shared, "listener proof"), _PROOF_BYTES
    _check(proof, derive(shared, "caller proof"))
    return Session(caller, derive(shared, "listener frames"), derive(shared, "caller frames"))


def authenticate(connection: socket.socket, handshake: Handshake, timeout_s: float) -> Session:
    """Run a handshake on a blocking socket, all of it within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    previous_timeout = connection.gettimeout()
    try:
        outgoing, wanted = next(handshake)
        while True:
            connection.settimeout(seconds_left(deadline))
            if outgoing:
                connection.sendall(outgoing)
            incoming = b""
            while len(incoming) < wanted:
                incoming += receive_some(connection, wanted - len(incoming), deadline)
            outgoing, wanted = handshake.send(incoming)
    except StopIteration as finished:
        connection.settimeout(previous_timeout)
        session: Session = finished.value
        return session


def receive_some(connection: socket.socket, most: int, deadline: float) -> bytes:
    connection.settimeout(seconds_left(deadline))
    if data := connection.recv(most):
        return data
    raise WireError("the other end closed the connection")


def seconds_left(deadline: float) -> float:
    """Raises `TimeoutError` if there are none."""
    if (left := deadline - time.monotonic()) > 0:
        return left
    raise TimeoutError("timed out")


def derive(key: bytes, purpose: str) -> bytes:
    """A key for one purpose, which tells nothing about `key` or about other purposes."""
    return hmac.digest(key, purpose.encode(), "sha256")


def _shared_key(key: bytes, label: str, transcript: bytes) -> bytes:
    return hmac.digest(derive(key, f"handshake {label}"), transcript, "sha256")


def _check(proof: bytes, expected: bytes) -> None:
    if not hmac.compare_digest(proof, expected):
        raise AuthenticationError(
            "the other end has another secret. Use the same cluster file everywhere"
        )
