"""Encrypted control connections for asyncio."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any, Generic

from qshard.wire import clock
from qshard.wire.addresses import EVERY_ADDRESS
from qshard.wire.frames import Frames, Incoming
from qshard.wire.gate import CallerQueue
from qshard.wire.tcp_info import tcp_info
from qshard.wire.timeouts import scaled_timeout_s
from qshard.wire.tls import checking_the_secret, tls_context

_READ_BYTES = 1 << 20
_MAX_UNSENT_BYTES = 1 << 30
_POLLS_PER_TIMEOUT = 8


class Channel(Generic[Incoming]):
    """One end of a connection that carries typed messages. `connect` and `listen` make them."""

    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, frames: Frames[Incoming]
    ) -> None:
        self._reader, self._writer, self._frames = reader, writer, frames
        self.local_host: str = (writer.get_extra_info("sockname") or ("",))[0]
        """This machine's address on the route to the other end."""
        self.peer_host: str = (writer.get_extra_info("peername") or ("",))[0]
        self._heard_at = clock.now()

    @property
    def silent_s(self) -> float:
        """Since any bytes were read."""
        return clock.now() - self._heard_at

    @property
    def round_trip_s(self) -> float:
        """TCP's smoothed estimate, which a silence leaves as it was. 0 once it is closed."""
        if self._writer.is_closing():
            return 0.0
        return tcp_info(self._writer.get_extra_info("socket")).round_trip_us / 1e6

    def post(self, message: object) -> None:
        """Queue a message without waiting. A broken connection shows in `receive`, not here.

        To send one message to many, pass the bytes from `codec.encode`.
        """
        if self._writer.is_closing():
            return
        if self._writer.transport.get_write_buffer_size() > _MAX_UNSENT_BYTES:
            self.abort()
        else:
            self._writer.write(self._frames.encode(message))

    async def send(self, message: object, timeout_s: float) -> None:
        """`post`, then wait until little is left in the queue."""
        self.post(message)
        async with asyncio.timeout(timeout_s):
            await self._writer.drain()

    async def receive(self, timeout_s: float) -> Incoming:
        """The next message. Raises `TimeoutError` once nothing has come for `timeout_s`.

        A timeout or cancellation loses nothing, so the call may be repeated.
        """
        while not self._frames.received:
            async with asyncio.timeout(timeout_s):
                self._frames.feed(await self._reader.read(_READ_BYTES))
            self._heard_at = clock.now()
        return self._frames.received.popleft()

    async def receive_scaled(self, least_s: float, work_s: Callable[[], float]) -> Incoming:
        """`receive`, with a timeout that grows with the work that giving up would lose."""
        return await self.receive_unless(
            lambda silent_s: silent_s >= scaled_timeout_s(least_s, work_s()), least_s
        )

    async def receive_unless(self, gives_up: Callable[[float], bool], least_s: float) -> Incoming:
        """`receive`. From `least_s` of silence on, `gives_up` is asked now and then.

        It is never asked after the first wait, since this process may itself have been paused.
        """
        poll_s = least_s / _POLLS_PER_TIMEOUT
        with suppress(TimeoutError):
            return await self.receive(least_s - poll_s)
        while True:
            with suppress(TimeoutError):
                return await self.receive(poll_s)
            if gives_up(self.silent_s):
                raise TimeoutError(f"silent for {self.silent_s:.0f} s")

    def close(self) -> None:
        """Close after sending what is queued."""
        if not self._writer.is_closing():
            self._writer.close()

    def abort(self) -> None:
        """Close at once, for an end that may never read again."""
        self._writer.transport.abort()


async def connect(
    host: str, port: int, *, key: bytes, label: str, kind: Any, timeout_s: float
) -> Channel[Any]:
    """`kind` is the type, or tagged union, of the messages that this end receives."""
    context = tls_context(key, label, is_server=False)
    with checking_the_secret():
        async with asyncio.timeout(timeout_s):
            reader, writer = await asyncio.open_connection(
                host, port, limit=_READ_BYTES, ssl=context, ssl_handshake_timeout=timeout_s
            )
    return Channel(reader, writer, Frames(kind))


async def listen(
    serve: Callable[[Channel[Any]], Awaitable[None]],
    host: str,
    port: int,
    *,
    key: bytes,
    label: str,
    kind: Any,
    timeout_s: float,
) -> asyncio.Server:
    """Call `serve` for each caller that authenticates within `timeout_s`, and drop the rest.

    The channel is closed when `serve` returns, or raises an `OSError`.
    """

    async def accept(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if writer.is_closing():  # The caller's time ran out just as its handshake ended.
            return
        channel: Channel[Any] = Channel(reader, writer, Frames(kind))
        try:
            await serve(channel)
        except (OSError, asyncio.CancelledError):
            channel.abort()
        finally:
            channel.close()

    def make_protocol() -> asyncio.Protocol:
        return asyncio.StreamReaderProtocol(asyncio.StreamReader(), accept)

    gate = CallerQueue(make_protocol, tls_context(key, label, is_server=True), timeout_s)
    bound = None if host == EVERY_ADDRESS else host  # asyncio would take it for IPv6 alone.
    return await asyncio.get_running_loop().create_server(gate, bound, port, backlog=4096)
