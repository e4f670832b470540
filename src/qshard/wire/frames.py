"""Typed messages as numbered, signed frames: length, its tag, body, its tag.

The length has a tag of its own, so a damaged one is caught before anything waits for that many
bytes. Tags cover the frame's number, so a lost, repeated or reordered frame is caught too.
"""

import hmac
from collections import deque
from typing import Any, Generic, TypeVar

import msgspec

from qshard import codec
from qshard.wire.handshake import Session, WireError

MAX_FRAME_BYTES = 256 << 20
_LENGTH_BYTES = 4
_TAG_BYTES = 16
_HEADER_BYTES = _LENGTH_BYTES + _TAG_BYTES

Incoming = TypeVar("Incoming")


class Frames(Generic[Incoming]):
    """One end of a connection, without the socket. `kind` is the type, or union, received."""

    def __init__(self, session: Session, kind: Any, limit_bytes: int = MAX_FRAME_BYTES) -> None:
        self.received: deque[Incoming] = deque()
        self._session = session
        self._kind = kind
        self._limit_bytes = limit_bytes
        self._sent_count = self._received_count = 0
        self._buffer = bytearray()

    def seal(self, message: object) -> bytes:
        """The bytes to send. `message` may be given as the bytes that `codec.encode` made."""
        body = message if isinstance(message, bytes) else codec.encode(message)
        self._check_size(len(body))
        length = len(body).to_bytes(_LENGTH_BYTES, "little")
        key, number = self._session.send_key, self._sent_count
        self._sent_count += 1
        return b"".join(
            (length, _tag(key, number, b"L", length), body, _tag(key, number, b"B", body))
        )

    def feed(self, data: bytes) -> None:
        """Add each message that `data` completes to `received`."""
        buffer = self._buffer
        buffer += data
        while len(buffer) >= _HEADER_BYTES:
            length = int.from_bytes(self._checked(b"L", 0, _LENGTH_BYTES), "little")
            self._check_size(length)
            if len(buffer) < _HEADER_BYTES + length + _TAG_BYTES:
                return
            body = self._checked(b"B", _HEADER_BYTES, _HEADER_BYTES + length)
            try:
                self.received.append(codec.decode(body, self._kind))
            except msgspec.DecodeError as error:
                raise WireError(f"the other end sent an unknown message: {error}") from error
            del buffer[: _HEADER_BYTES + length + _TAG_BYTES]
            self._received_count += 1

    def _checked(self, part: bytes, start: int, stop: int) -> bytearray:
        data = self._buffer[start:stop]
        expected = _tag(self._session.receive_key, self._received_count, part, data)
        if not hmac.compare_digest(self._buffer[stop : stop + _TAG_BYTES], expected):
            raise WireError(f"message {self._received_count} was damaged on the way")
        return data

    def _check_size(self, length: int) -> None:
        if length > self._limit_bytes:
            raise WireError(
                f"a message of {length:,} bytes is over the limit, {self._limit_bytes:,}"
            )


def _tag(key: bytes, number: int, part: bytes, data: bytes | bytearray) -> bytes:
    tag = hmac.new(key, number.to_bytes(8, "little") + part, "sha256")
    tag.update(data)
    return tag.digest()[:_TAG_BYTES]
