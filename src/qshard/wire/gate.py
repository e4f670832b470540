"""Bounds what a server spends on callers that have not yet proved the secret."""

import asyncio
import resource
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress

from qshard.wire.lines import MARK, LineServer

MOST_HANDSHAKES = 128
"""asyncio gives each 0.3 MiB of buffers. Until its turn a caller costs little but a descriptor."""
_MOST_CALLERS = 4096
_TURNS_PER_TIMEOUT = 8
_WAITS_PER_TURN = 8
"""A turn is counted in waits, so that a server which is itself slow does not use it up."""


class CallerQueue:
    """A protocol factory for a plain server. Callers that pass TLS get one from `make_protocol`.

    The newest caller is served first and the oldest is dropped first, so that callers which say
    nothing, or stop halfway, keep nobody out.
    """

    def __init__(
        self,
        make_protocol: Callable[[], asyncio.Protocol],
        context: ssl.SSLContext,
        timeout_s: float,
        lines: LineServer | None = None,
    ) -> None:
        self.lines = lines
        self.make_protocol, self._context, self._timeout_s = make_protocol, context, timeout_s
        self._most_callers = min(_MOST_CALLERS, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)
        self._callers: dict[asyncio.Task[None], None] = {}
        """The oldest first."""
        self._waiting: dict[asyncio.Event, None] = {}
        self._having_turn: set[asyncio.Event] = set()

    def __call__(self) -> asyncio.Protocol:
        return _HandOver(self._take)

    def _take(self, line: socket.socket) -> None:
        def forget(task: asyncio.Task[None]) -> None:
            self._callers.pop(task, None)
            line.close()

        if len(self._callers) >= self._most_callers:
            del self._callers[oldest := next(iter(self._callers))]
            oldest.cancel()
        self._callers[task := asyncio.create_task(self._admit(line))] = None
        task.add_done_callback(forget)

    async def _admit(self, line: socket.socket) -> None:
        turn = asyncio.Event()
        try:
            with suppress(OSError):
                async with asyncio.timeout(self._timeout_s):
                    await _readable(line)
                    if self.lines and line.recv(1, socket.MSG_PEEK) == MARK:
                        await self.lines.admit(line)
                        return
                    self._waiting[turn] = None
                    self._give_turns()
                    await turn.wait()
                    await self._shake_hands(line)
        finally:
            self._waiting.pop(turn, None)
            self._having_turn.discard(turn)
            self._give_turns()

    def _give_turns(self) -> None:
        while self._waiting and len(self._having_turn) < MOST_HANDSHAKES:
            self._having_turn.add(turn := self._waiting.popitem()[0])
            turn.set()

    async def _shake_hands(self, line: socket.socket) -> None:
        """One that takes long is given up if others wait."""

        async def shake() -> None:
            with suppress(OSError):
                await asyncio.get_running_loop().connect_accepted_socket(
                    self.make_protocol,
                    socket.socket(fileno=line.detach()),
                    ssl=self._context,
                    ssl_handshake_timeout=self._timeout_s,
                )

        shaking, waits = asyncio.create_task(shake()), 0
        wait_s = self._timeout_s / _TURNS_PER_TIMEOUT / _WAITS_PER_TURN
        try:
            while not (shaking.done() or (waits >= _WAITS_PER_TURN and self._waiting)):
                await asyncio.wait([shaking], timeout=wait_s)
                waits += 1
        finally:
            shaking.cancel()


class _HandOver(asyncio.Protocol):
    """Takes the socket from its transport before anything is read."""

    def __init__(self, take: Callable[[socket.socket], None]) -> None:
        self._take = take

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        with suppress(OSError):  # No descriptor is left.
            self._take(transport.get_extra_info("socket").dup())
        transport.close()


async def _readable(line: socket.socket) -> None:
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(line, is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(line)
