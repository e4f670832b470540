"""Encrypted connections for bulk data, each with a thread of its own.

TLS in Python passes every 16 KiB through the interpreter, on the event loop's one thread. A line
encrypts and sends megabytes at a time without the interpreter's lock, so lines work side by side.
They share the port of a `Channel`'s server, and begin with the handshake of the ranks' links.

A record is its size in 4 bytes, and then its bytes under AES-256-GCM, with a count as the nonce.
Ranks encrypt theirs in compiled code, which an agent does not load.
"""

import asyncio
import socket
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from qshard.wire.errors import WireError
from qshard.wire.handshake import (
    GREETING,
    Credentials,
    LinkSession,
    as_caller,
    as_listener,
    shake_hands,
)
from qshard.wire.keys import derive
from qshard.wire.lookups import dial_in_turn

MARK = GREETING[:1]
MOST_RECORD_BYTES = 4 << 20
_RECORDS_PER_KEY = 4096
"""A key so encrypts at most 16 GiB."""
_SIZE_BYTES, _TAG_BYTES = 4, 16


class _Direction:
    """The keys and nonces of the records that one end sends."""

    def __init__(self, key: bytes) -> None:
        self._key, self._count = key, 0

    def next_record(self) -> tuple[AESGCM, bytes]:
        generation, number = divmod(self._count, _RECORDS_PER_KEY)
        self._count += 1
        key = derive(self._key, f"records {generation}")
        return AESGCM(key), number.to_bytes(12, "little")


class Line:
    """One end, for one task at a time. Each timeout limits a silence, and not a whole record."""

    def __init__(self, connection: socket.socket, session: LinkSession) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket, self._thread = connection, ThreadPoolExecutor(1)
        self._sent, self._received = _Direction(session.outgoing), _Direction(session.incoming)
        self._encrypted, self._opened = bytearray(), bytearray()

    async def send(self, data: bytes | memoryview, timeout_s: float) -> None:
        await asyncio.get_running_loop().run_in_executor(self._thread, self._send, data, timeout_s)

    async def receive(
        self, timeout_s: float, on_bytes: Callable[[], object] = lambda: None
    ) -> memoryview:
        """Return the next record, which the one after it overwrites."""
        receive = partial(self._receive, timeout_s, on_bytes)
        return await asyncio.get_running_loop().run_in_executor(self._thread, receive)

    def close(self) -> None:
        """Wake the thread, which closes the socket once it no longer uses it."""
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self._thread.submit(self._socket.close)
        self._thread.shutdown(wait=False)

    def _send(self, data: bytes | memoryview, timeout_s: float) -> None:
        record = self._encrypted_room(_SIZE_BYTES + len(data) + _TAG_BYTES)
        record[:_SIZE_BYTES] = len(data).to_bytes(_SIZE_BYTES, "little")
        cipher, nonce = self._sent.next_record()
        cipher.encrypt_into(nonce, data, None, record[_SIZE_BYTES:])
        self._socket.settimeout(timeout_s)
        while record:
            record = record[self._socket.send(record) :]

    def _receive(self, timeout_s: float, on_bytes: Callable[[], object]) -> memoryview:
        self._socket.settimeout(timeout_s)
        size = int.from_bytes(self._read(_SIZE_BYTES, on_bytes), "little")
        if size > MOST_RECORD_BYTES:
            raise WireError(f"a record of {size:,} bytes is over the limit")
        record = self._read(size + _TAG_BYTES, on_bytes)
        if len(self._opened) < size:
            self._opened = bytearray(size)
        data, (cipher, nonce) = memoryview(self._opened)[:size], self._received.next_record()
        try:
            cipher.decrypt_into(nonce, record, None, data)
        except InvalidTag as error:
            raise WireError("a record was damaged on its way") from error
        return data

    def _read(self, size: int, on_bytes: Callable[[], object]) -> memoryview:
        rest = whole = self._encrypted_room(size)
        while rest:
            if not (count := self._socket.recv_into(rest)):
                raise WireError("the other end closed the connection")
            rest = rest[count:]
            on_bytes()
        return whole

    def _encrypted_room(self, size: int) -> memoryview:
        if len(self._encrypted) < size:
            self._encrypted = bytearray(size)
        return memoryview(self._encrypted)[:size]


async def dial_line(host: str, port: int, *, key: bytes, label: str, timeout_s: float) -> Line:
    loop = asyncio.get_running_loop()

    async def dial(address: str) -> Line:
        connection = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET)
        try:
            connection.setblocking(False)
            await loop.sock_connect(connection, (address, port))
            steps = as_caller(_credentials(key, label), 0)
            return Line(connection, await shake_hands(connection, steps))
        except BaseException:
            connection.close()
            raise

    async with asyncio.timeout(timeout_s):
        return await dial_in_turn(host, dial)


class LineServer:
    """Calls `serve` for each caller that proves the secret, and closes its line afterwards."""

    def __init__(self, serve: Callable[[Line], Awaitable[None]], key: bytes, label: str) -> None:
        self._serve, self._credentials = serve, _credentials(key, label)
        self._serving: set[asyncio.Task[None]] = set()

    async def admit(self, connection: socket.socket) -> None:
        """Take over a socket whose first byte is `MARK`. The caller limits the time."""
        session = await shake_hands(connection, as_listener(self._credentials))
        self.start(Line(socket.socket(fileno=connection.detach()), session))

    def start(self, line: Line) -> None:
        async def serve() -> None:
            try:
                with suppress(OSError):
                    await self._serve(line)
            finally:
                line.close()

        self._serving.add(task := asyncio.create_task(serve()))
        task.add_done_callback(self._serving.remove)


def _credentials(key: bytes, label: str) -> Credentials:
    return Credentials(key, f"line {label}", encrypt=True)
