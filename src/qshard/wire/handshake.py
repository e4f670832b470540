"""The handshake of a ranks' link or of a line. It proves the secret and gives the link its keys.

    caller   -> greeting, caller's number, nonce
    listener -> nonce, whether it encrypts, proof
    caller   -> proof

The proofs and the key for each direction are HMACs of all of that and of a *purpose*, such as the
run, the epoch and the listening rank. Both nonces are random, so no two links share a key, and a
recorded link is of no use. It costs far less than TLS, and 512 ranks open 130,000 links.
"""

import asyncio
import hmac
import secrets
import socket
import struct
from collections.abc import Generator
from typing import NamedTuple, TypeAlias

from qshard.errors import InputError
from qshard.wire.errors import AuthenticationError, WireError
from qshard.wire.keys import derive

GREETING = b"qshard\x00\x04"
"""No TLS handshake begins with its first byte."""
_NONCE_BYTES = _PROOF_BYTES = 32
_OPENING = struct.Struct(f"<{len(GREETING)}sQ{_NONCE_BYTES}s")
_ANSWER = struct.Struct(f"<{_NONCE_BYTES}s?")


class Credentials(NamedTuple):
    """What both ends of a link must agree on."""

    secret: bytes
    purpose: str
    encrypt: bool


class LinkSession(NamedTuple):
    """The result of a handshake, at one end."""

    caller: int
    """The number that the caller gave for itself."""
    outgoing: bytes
    incoming: bytes
    """The key of each direction."""


Steps: TypeAlias = Generator[tuple[bytes, int], bytes, LinkSession]
"""Yields what to send and how many bytes to read next, and is sent those bytes."""


def as_caller(credentials: Credentials, caller: int) -> Steps:
    opening = _OPENING.pack(GREETING, caller, secrets.token_bytes(_NONCE_BYTES))
    received = yield opening, _ANSWER.size + _PROOF_BYTES
    answer, proof = received[: _ANSWER.size], received[_ANSWER.size :]
    key = _link_key(credentials, opening + answer)
    _check(proof, derive(key, "listener proof"))
    if _ANSWER.unpack(answer)[1] != credentials.encrypt:
        raise InputError(
            "the machines' cluster files differ in encrypt_chunks. Use the same file everywhere"
        )
    yield derive(key, "caller proof"), 0
    return LinkSession(caller, derive(key, "caller"), derive(key, "listener"))


def as_listener(credentials: Credentials) -> Steps:
    opening = yield b"", _OPENING.size
    greeting, caller, _ = _OPENING.unpack(opening)
    if greeting != GREETING:
        raise AuthenticationError("the other end does not speak this version of qshard's protocol")
    answer = _ANSWER.pack(secrets.token_bytes(_NONCE_BYTES), credentials.encrypt)
    key = _link_key(credentials, opening + answer)
    proof = yield answer + derive(key, "listener proof"), _PROOF_BYTES
    _check(proof, derive(key, "caller proof"))
    return LinkSession(caller, derive(key, "listener"), derive(key, "caller"))


class Handshake:
    """Runs one side's steps on a non-blocking socket. Their few bytes never block a send."""

    def __init__(self, connection: socket.socket, steps: Steps) -> None:
        self.socket, self._steps, self._received = connection, steps, b""
        outgoing, self._wanted = next(steps)
        if outgoing:
            connection.sendall(outgoing)

    def advance(self) -> LinkSession | None:
        """Go on as far as possible without waiting. At the end, return the session."""
        try:
            while True:
                if len(self._received) == self._wanted:
                    outgoing, self._wanted = self._steps.send(self._received)
                    self.socket.sendall(outgoing)
                    self._received = b""
                elif more := self.socket.recv(self._wanted - len(self._received)):
                    self._received += more
                else:
                    raise WireError("the other end closed the connection, or has another secret")
        except BlockingIOError:
            return None
        except StopIteration as finished:
            session: LinkSession = finished.value
            return session


async def shake_hands(connection: socket.socket, steps: Steps) -> LinkSession:
    """Run one side's steps on the event loop."""
    loop, handshake = asyncio.get_running_loop(), Handshake(connection, steps)
    while not (session := handshake.advance()):
        loop.add_reader(connection, (readable := asyncio.Event()).set)
        try:
            await readable.wait()
        finally:
            loop.remove_reader(connection)
    return session


def _link_key(credentials: Credentials, transcript: bytes) -> bytes:
    key = derive(credentials.secret, f"handshake {credentials.purpose}")
    return hmac.digest(key, transcript, "sha256")


def _check(proof: bytes, expected: bytes) -> None:
    if not hmac.compare_digest(proof, expected):
        raise AuthenticationError
