"""Encrypted control connections for asyncio."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from contextlib import suppress
from copy import copy
from functools import partial
from typing import Any, Generic, cast

from qshard.wire.addresses import EVERY_ADDRESS
from qshard.wire.errors import WireError
from qshard.wire.frames import Frames, Incoming
from qshard.wire.gate import CallerQueue
from qshard.wire.lines import LineServer
from qshard.wire.lookups import dial_in_turn
from qshard.wire.tcp_info import TcpInfo, tcp_info
from qshard.wire.timeouts import scaled_timeout_s
from qshard.wire.tls import checking_the_secret, tls_context

_MAX_UNREAD_BYTES = 2 << 20
_MAX_UNSENT_BYTES = 1 << 30
_POLLS_PER_TIMEOUT = 8


class Channel(asyncio.Protocol, Generic[Incoming]):
    """One end of a connection that carries typed messages. `connect` and `listen` make them.

    One task at a time may receive. `on_open` is called once the connection can be used.
    """

    _transport: asyncio.Transport
    local_host: str
    """This machine's address on the route to the other end."""
    peer_host: str

    def __init__(
        self, kind: Any, on_open: Callable[["Channel[Any]"], None] = lambda _: None
    ) -> None:
        self._frames: Frames[Incoming] = Frames(kind)
        self._on_open, self._loop = on_open, asyncio.get_running_loop()
        self._heard_at = self._loop.time()
        self._unread_bytes = 0
        self._error: Exception | None = None
        """Only copies are raised. A traceback would keep the channel and its buffers in a cycle."""
        self._news: asyncio.Future[None] | None = None
        self._alarm: asyncio.TimerHandle | None = None
        """It outlives the wait that set it, since a timer for each message is costly."""
        self._alarm_at, self._rang_at = math.inf, -math.inf
        self._has_room = asyncio.Event()
        self._has_room.set()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport, self._heard_at = cast(asyncio.Transport, transport), self._loop.time()
        self.local_host = (transport.get_extra_info("sockname") or ("",))[0]
        self.peer_host = (transport.get_extra_info("peername") or ("",))[0]
        self._on_open(self)

    def data_received(self, data: bytes) -> None:
        self._heard_at = self._loop.time()
        if self._frames.received:
            self._unread_bytes += len(data)
            if self._unread_bytes > _MAX_UNREAD_BYTES:
                self._transport.pause_reading()
        self._feed(data)

    def connection_lost(self, error: Exception | None) -> None:
        self._error = self._error or copy(error)
        self._has_room.set()
        self._feed(b"")
        if self._alarm:
            self._alarm.cancel()

    def pause_writing(self) -> None:
        self._has_room.clear()

    def resume_writing(self) -> None:
        self._has_room.set()

    @property
    def is_closing(self) -> bool:
        return self._transport.is_closing()

    @property
    def has_messages(self) -> bool:
        return bool(self._frames.received)

    @property
    def silent_s(self) -> float:
        """The seconds since any bytes were read."""
        return self._loop.time() - self._heard_at

    @property
    def round_trip_s(self) -> float:
        """TCP's smoothed estimate, which a silence leaves as it was. 0 once it is closed."""
        return known.round_trip_us / 1e6 if (known := self._tcp_info()) else 0.0

    def has_spoken_within(self, seconds: float) -> bool:
        """Ask the kernel whether data came. It knows even if this process was starved meanwhile."""
        known = self._tcp_info()
        return bool(known and known.bytes_received and known.since_data_ms < 1000 * seconds)

    def has_acknowledged_within(self, seconds: float) -> bool:
        """Tell whether the other machine's kernel takes what is sent, whatever its process does."""
        known = self._tcp_info()
        return bool(known and known.bytes_acknowledged and known.since_ack_ms < 1000 * seconds)

    def post(self, message: object) -> None:
        """Queue a message without waiting. A broken connection shows in `receive`, not here.

        To send one message to many, pass the bytes from `codec.encode`.
        """
        if self._transport.is_closing():
            return
        if self._transport.get_write_buffer_size() > _MAX_UNSENT_BYTES:
            self.abort()
        else:
            self._transport.write(self._frames.encode(message))

    async def send(self, message: object, timeout_s: float) -> None:
        """`post`, then wait until little is left in the queue."""
        self.post(message)
        async with asyncio.timeout(timeout_s):
            await self._has_room.wait()
        if self._error:
            raise copy(self._error)

    async def receive(self, timeout_s: float) -> Incoming:
        """The next message. Raises `TimeoutError` once nothing has come for `timeout_s`.

        A timeout or cancellation loses nothing, so the call may be repeated.
        """
        began_at, received = self._loop.time(), self._frames.received
        while not received:
            if self._error:
                raise copy(self._error)
            if self._unread_bytes > _MAX_UNREAD_BYTES and not self.is_closing:
                self._transport.resume_reading()
            self._unread_bytes = 0
            deadline = max(began_at, self._heard_at) + timeout_s
            if self._rang_at >= deadline:
                raise TimeoutError
            if deadline < self._alarm_at:
                if self._alarm:
                    self._alarm.cancel()
                self._alarm, self._alarm_at = self._loop.call_at(deadline, self._ring), deadline
            self._news = self._loop.create_future()
            await self._news
        return received.popleft()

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
            if not self.has_spoken_within(least_s / 2) and gives_up(self.silent_s):
                raise TimeoutError(f"silent for {self.silent_s:.0f} s")

    def close(self) -> None:
        """Close after sending what is queued."""
        if not self.is_closing:
            self._transport.close()

    def abort(self) -> None:
        """Close at once, for an end that may never read again."""
        self._transport.abort()

    def _tcp_info(self) -> TcpInfo | None:
        line = None if self.is_closing else self._transport.get_extra_info("socket")
        return tcp_info(line) if line else None

    def _feed(self, data: bytes) -> None:
        if not self._error:
            try:
                self._frames.feed(data)
            except WireError as error:
                self._error = copy(error)
        self._wake()

    def _ring(self) -> None:
        self._alarm_at, self._rang_at = math.inf, self._alarm_at
        self._wake()

    def _wake(self) -> None:
        if self._news and not self._news.done():
            self._news.set_result(None)


async def connect(
    host: str, port: int, *, key: bytes, label: str, kind: Any, timeout_s: float
) -> Channel[Any]:
    """`kind` is the type, or tagged union, of the messages that this end receives."""
    context, loop = tls_context(key, label, is_server=False), asyncio.get_running_loop()

    async def dial(address: str) -> Channel[Any]:
        make_channel = partial(Channel[Any], kind)
        with checking_the_secret():
            _, channel = await loop.create_connection(
                make_channel, address, port, ssl=context, ssl_handshake_timeout=timeout_s
            )
        return channel

    async with asyncio.timeout(timeout_s):
        return await dial_in_turn(host, dial)


async def listen(
    serve: Callable[[Channel[Any]], Awaitable[None]],
    host: str,
    port: int,
    *,
    key: bytes,
    label: str,
    kind: Any,
    timeout_s: float,
    lines: LineServer | None = None,
) -> asyncio.Server:
    """Call `serve` for each caller that authenticates within `timeout_s`, and drop the rest.

    The channel is closed when `serve` returns, or raises an `OSError`. With `lines`, the port
    serves those too.
    """
    serving: set[asyncio.Task[None]] = set()

    async def accept(channel: Channel[Any]) -> None:
        if channel.is_closing and not channel.has_messages:  # Its time ran out just now.
            return
        try:
            await serve(channel)
        except (OSError, asyncio.CancelledError):
            channel.abort()
        finally:
            channel.close()

    def start(channel: Channel[Any]) -> None:
        serving.add(task := asyncio.create_task(accept(channel)))
        task.add_done_callback(serving.remove)

    context = tls_context(key, label, is_server=True)
    gate = CallerQueue(lambda: Channel(kind, start), context, timeout_s, lines)
    bound = None if host == EVERY_ADDRESS else host  # asyncio would take it for IPv6 alone.
    return await asyncio.get_running_loop().create_server(gate, bound, port, backlog=4096)
