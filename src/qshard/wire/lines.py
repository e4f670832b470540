"""Encrypted connections for bulk data, each with a thread of its own.

TLS in Python passes every 16 KiB through the interpreter, on the event loop's one thread. A line
encrypts and sends megabytes at a time without the interpreter's lock, so lines work side by side.
They share the port of a `Channel`'s server, and begin with a handshake that proves the secret:

    caller   -> MARK, nonce
    listener -> nonce, proof
    caller   -> proof

A record is its size in 4 bytes, and then its bytes under AES-256-GCM, with a count as the nonce.
"""

import asyncio
import hmac
import secrets
import socket
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Literal

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from qshard.wire.errors import AuthenticationError, WireError
from qshard.wire.keys import derive
from qshard.wire.lookups import dial_in_turn

MARK = b"q"
"""No TLS handshake begins with it."""
MOST_RECORD_BYTES = 4 << 20
_RECORDS_PER_KEY = 4096
"""A key so encrypts at most 16 GiB."""
_NONCE_BYTES, _PROOF_BYTES, _SIZE_BYTES, _TAG_BYTES = 32, 32, 4, 16
_CLOSED = "the other end closed the connection"

_Role = Literal["caller", "listener"]


class _Direction:
    """The keys and nonces of the records that one end sends."""

    def __init__(self, key: bytes, sender: _Role) -> None:
        self._key, self._sender, self._count = key, sender, 0

    def next_record(self) -> tuple[AESGCM, bytes]:
        generation, number = divmod(self._count, _RECORDS_PER_KEY)
        self._count += 1
        key = derive(self._key, f"records of the {self._sender} {generation}")
        return AESGCM(key), number.to_bytes(12, "little")


class Line:
    """One end, for one task at a time. Each timeout limits a silence, and not a whole record."""

    def __init__(self, connection: socket.socket, key: bytes, role: _Role) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket, self._thread = connection, ThreadPoolExecutor(1)
        self._sent = _Direction(key, role)
        self._received = _Direction(key, "caller" if role == "listener" else "listener")
        self._sealed, self._opened = bytearray(), bytearray()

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
        record = self._sealed_room(_SIZE_BYTES + len(data) + _TAG_BYTES)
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
        rest = whole = self._sealed_room(size)
        while rest:
            if not (count := self._socket.recv_into(rest)):
                raise WireError(_CLOSED)
            rest = rest[count:]
            on_bytes()
        return whole

    def _sealed_room(self, size: int) -> memoryview:
        if len(self._sealed) < size:
            self._sealed = bytearray(size)
        return memoryview(self._sealed)[:size]


async def dial_line(host: str, port: int, *, key: bytes, label: str, timeout_s: float) -> Line:
    loop = asyncio.get_running_loop()

    async def dial(address: str) -> Line:
        connection = socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET)
        try:
            connection.setblocking(False)
            await loop.sock_connect(connection, (address, port))
            await loop.sock_sendall(connection, MARK + (ours := secrets.token_bytes(_NONCE_BYTES)))
            own_key = _key_of_line(key, label, ours, await _read(connection, _NONCE_BYTES))
            await _require_proof(connection, own_key, "listener")
            await loop.sock_sendall(connection, _proof(own_key, "caller"))
            return Line(connection, own_key, "caller")
        except BaseException:
            connection.close()
            raise

    async with asyncio.timeout(timeout_s):
        return await dial_in_turn(host, dial)


class LineServer:
    """Calls `serve` for each caller that proves the secret, and closes its line afterwards."""

    def __init__(self, serve: Callable[[Line], Awaitable[None]], key: bytes, label: str) -> None:
        self._serve, self._key, self._label = serve, key, label
        self._serving: set[asyncio.Task[None]] = set()

    async def admit(self, connection: socket.socket) -> None:
        """Take over a socket whose first byte is `MARK`. The caller limits the time."""
        theirs = (await _read(connection, len(MARK) + _NONCE_BYTES)).removeprefix(MARK)
        ours = secrets.token_bytes(_NONCE_BYTES)
        own_key = _key_of_line(self._key, self._label, theirs, ours)
        answer = ours + _proof(own_key, "listener")
        await asyncio.get_running_loop().sock_sendall(connection, answer)
        await _require_proof(connection, own_key, "caller")
        self.start(Line(socket.socket(fileno=connection.detach()), own_key, "listener"))

    def start(self, line: Line) -> None:
        async def serve() -> None:
            try:
                with suppress(OSError):
                    await self._serve(line)
            finally:
                line.close()

        self._serving.add(task := asyncio.create_task(serve()))
        task.add_done_callback(self._serving.remove)


def _key_of_line(key: bytes, label: str, callers_nonce: bytes, listeners_nonce: bytes) -> bytes:
    return derive(key, f"line {label} {callers_nonce.hex()} {listeners_nonce.hex()}")


def _proof(key: bytes, role: _Role) -> bytes:
    return derive(key, f"proof of the {role}")


async def _require_proof(connection: socket.socket, key: bytes, role: _Role) -> None:
    if not hmac.compare_digest(await _read(connection, _PROOF_BYTES), _proof(key, role)):
        raise AuthenticationError


async def _read(connection: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        if not (more := await asyncio.get_running_loop().sock_recv(connection, size - len(data))):
            raise WireError(_CLOSED)
        data += more
    return data
