"""Encrypted control connections for code without an event loop."""

import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, Generic

from qshard.wire.errors import SilenceError
from qshard.wire.frames import Frames, Incoming
from qshard.wire.tls import checking_the_secret, tls_context

_READ_BYTES = 1 << 14  # a TLS record


class BlockingChannel(Generic[Incoming]):
    """The caller's end of a `Channel`, for one thread. `kind` is the type that it receives."""

    def __init__(
        self, host: str, port: int, *, key: bytes, label: str, kind: Any, timeout_s: float
    ) -> None:
        context = tls_context(key, label, is_server=False)
        with (
            _waiting(timeout_s),
            socket.create_connection((host, port), timeout_s) as plain,
            checking_the_secret(),
        ):
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._socket = context.wrap_socket(plain)  # which takes over the descriptor
        self._frames: Frames[Incoming] = Frames(kind)
        self.preface: list[object] = []
        """Messages that go ahead of the next one, in the same write."""

    def send(self, message: object, timeout_s: float) -> None:
        messages, self.preface = [*self.preface, message], []
        self._socket.settimeout(timeout_s)
        with _waiting(timeout_s):
            self._socket.sendall(b"".join(map(self._frames.encode, messages)))

    def receive(self, timeout_s: float) -> Incoming:
        """The next message. Raises `TimeoutError` once nothing has come for `timeout_s`."""
        self._socket.settimeout(timeout_s)
        while not self._frames.received:
            with _waiting(timeout_s):
                self._frames.feed(self._socket.recv(_READ_BYTES))
        return self._frames.received.popleft()

    def close(self) -> None:
        """It sends nothing, so a forked process can close its copy without harm to the other."""
        self._socket.close()


@contextmanager
def _waiting(timeout_s: float) -> Iterator[None]:
    deadline = time.monotonic() + timeout_s
    try:
        yield
    except TimeoutError as error:
        if error.errno or time.monotonic() >= deadline:
            raise SilenceError(*error.args) from error
        raise
