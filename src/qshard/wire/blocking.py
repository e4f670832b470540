"""Authenticated control connections for code without an event loop."""

import socket
import time
from typing import Any, Generic

from qshard.wire.frames import Frames, Incoming
from qshard.wire.handshake import as_caller, authenticate, receive_some

_READ_BYTES = 1 << 18


class BlockingChannel(Generic[Incoming]):
    """The caller's end of a `Channel`, for one thread. `kind` is the type that it receives."""

    def __init__(
        self, host: str, port: int, *, key: bytes, label: str, kind: Any, timeout_s: float
    ) -> None:
        self._socket = socket.create_connection((host, port), timeout_s)
        try:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            session = authenticate(self._socket, as_caller(key, label), timeout_s)
        except BaseException:
            self._socket.close()
            raise
        self._frames: Frames[Incoming] = Frames(session, kind)

    def send(self, message: object, timeout_s: float) -> None:
        self._socket.settimeout(timeout_s)
        self._socket.sendall(self._frames.seal(message))

    def receive(self, timeout_s: float) -> Incoming:
        """The next message. Raises `TimeoutError` once no byte has come for `timeout_s`."""
        while not self._frames.received:
            self._frames.feed(receive_some(self._socket, _READ_BYTES, time.monotonic() + timeout_s))
        return self._frames.received.popleft()

    def close(self) -> None:
        self._socket.close()
