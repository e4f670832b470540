"""Authenticated control connections for asyncio."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any, Generic

from qshard.wire.frames import Frames, Incoming
from qshard.wire.handshake import Handshake, Session, WireError, as_caller, as_listener
from qshard.wire.patience import bearable_s

_READ_BYTES = 1 << 20
_MAX_UNSENT_BYTES = 1 << 30
_LOOKS_PER_SILENCE = 8


class Channel(Generic[Incoming]):
    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, frames: Frames[Incoming]
    ) -> None:
        self._reader, self._writer, self._frames = reader, writer, frames
        self.local_host: str = (writer.get_extra_info("sockname") or ("",))[0]
        """This machine's address on the route to the other end."""
        self.peer_host: str = (writer.get_extra_info("peername") or ("",))[0]

    def post(self, message: object) -> None:
        """Queue a message without waiting. A broken connection shows in `receive`, not here.

        To send one message to many, pass the bytes from `codec.encode`.
        """
        if self._writer.transport.get_write_buffer_size() > _MAX_UNSENT_BYTES:
            self.abort()
        if not self._writer.is_closing():
            self._writer.write(self._frames.seal(message))

    async def send(self, message: object, timeout_s: float) -> None:
        """`post`, then wait until little is left in the queue."""
        self.post(message)
        async with asyncio.timeout(timeout_s):
            await self._writer.drain()

    async def receive(self, timeout_s: float) -> Incoming:
        """The next message. Raises `TimeoutError` once no byte has come for `timeout_s`.

        A timeout or cancellation loses nothing, so the call may be repeated.
        """
        while not self._frames.received:
            async with asyncio.timeout(timeout_s):
                data = await self._reader.read(_READ_BYTES)
            if not data:
                raise WireError("the other end closed the connection")
            self._frames.feed(data)
        return self._frames.received.popleft()

    async def outwait(self, least_s: float, work_s: Callable[[], float]) -> Incoming:
        """`receive`, bearing a silence for as long as the work that it puts at stake is worth."""
        silent_s, wait_s = 0.0, least_s
        while True:
            try:
                return await self.receive(wait_s)
            except TimeoutError:
                silent_s, wait_s = silent_s + wait_s, least_s / _LOOKS_PER_SILENCE
                if silent_s >= bearable_s(least_s, work_s()):
                    raise TimeoutError(f"silent for {silent_s:g} s") from None

    def close(self) -> None:
        """Close after sending what is queued."""
        self._writer.close()

    def abort(self) -> None:
        """Close at once, for an end that may never read again."""
        self._writer.transport.abort()


async def connect(
    host: str, port: int, *, key: bytes, label: str, kind: Any, timeout_s: float
) -> Channel[Any]:
    """`kind` is the type, or tagged union, of the messages that this end receives."""
    async with asyncio.timeout(timeout_s):
        reader, writer = await asyncio.open_connection(host, port, limit=_READ_BYTES)
        session = await _authenticate(reader, writer, as_caller(key, label))
    return Channel(reader, writer, Frames(session, kind))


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
        try:
            async with asyncio.timeout(timeout_s):
                session = await _authenticate(reader, writer, as_listener(key, label))
            await serve(Channel(reader, writer, Frames(session, kind)))
        except (OSError, asyncio.CancelledError):
            writer.transport.abort()
        finally:
            writer.close()

    return await asyncio.start_server(accept, host, port, backlog=4096)


async def _authenticate(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, handshake: Handshake
) -> Session:
    try:
        outgoing, wanted = next(handshake)
        while True:
            writer.write(outgoing)
            outgoing, wanted = handshake.send(await reader.readexactly(wanted))
    except StopIteration as finished:
        session: Session = finished.value
        return session
    except BaseException as error:
        writer.transport.abort()
        if isinstance(error, asyncio.IncompleteReadError):
            raise WireError("the other end closed the connection") from error
        raise
