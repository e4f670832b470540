"""Typed messages between a process and its child, over a socket pair that only they hold."""

import asyncio
import socket
from collections import deque
from contextlib import suppress
from typing import Any, Generic

from qshard.wire.channel import Channel
from qshard.wire.frames import Frames, Incoming

_READ_BYTES = 1 << 16


class Pipe(Generic[Incoming]):
    """A blocking end. `kind` is the type that it receives."""

    def __init__(self, connection: socket.socket, kind: Any) -> None:
        self.socket = connection
        self._frames: Frames[Incoming] = Frames(kind)

    def send(self, message: object) -> None:
        self.socket.sendall(self._frames.encode(message))

    def read(self) -> list[Incoming]:
        """Read once, and return the messages that this completes."""
        self._frames.feed(self.socket.recv(_READ_BYTES))
        messages = list(self._frames.received)
        self._frames.received.clear()
        return messages


class QueuedPipe(Pipe[Incoming]):
    """An end that never waits for its reader, who may be computing for any length of time."""

    def __init__(self, connection: socket.socket, kind: Any) -> None:
        super().__init__(connection, kind)
        self.unsent: deque[memoryview] = deque()

    def queue(self, message: object) -> None:
        self.unsent.append(memoryview(self._frames.encode(message)))

    def flush(self) -> None:
        """Send as much as the socket takes now."""
        with suppress(BlockingIOError):
            while self.unsent:
                first = self.unsent[0]
                self.unsent[0] = first[self.socket.send(first, socket.MSG_DONTWAIT) :]
                if not self.unsent[0]:
                    self.unsent.popleft()


async def open_pipe(connection: socket.socket, kind: Any) -> Channel[Any]:
    """An end for an event loop."""
    loop = asyncio.get_running_loop()
    _, channel = await loop.create_connection(lambda: Channel[Any](kind), sock=connection)
    return channel
