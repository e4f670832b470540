"""What a machine prepares before it forks its ranks: a port for each, and shared memory."""

import errno
import io
import mmap
import os
import resource
import secrets
import socket
from collections.abc import Iterator

from msgspec import Struct

from qshard.errors import RefusedError
from qshard.exchange import arena
from qshard.memory_file import open_memory_file
from qshard.wire.addresses import EVERY_ADDRESS

_MOST_CHANNELS = 8
_OUTBOX_BYTES_PER_PEER = 17 << 10
_LINE_BYTES = 64


class Address(Struct, frozen=True, array_like=True):
    """How to reach a rank: by TCP, or by its slot if it has the same fabric."""

    host: str
    port: int
    fabric: str
    slot: int


class Fabric:
    """A machine's ports and shared memory in one epoch, for `count` ranks of `threads` threads.

    Peers are told `advertise`, or else `bind`. Ports are the first free ones in `ports`, or else
    any. The memory has no name, so it is gone with the last process that holds it.
    With a `kept_file`, the vectors lie in that memory file, whose pages outlast the ranks. No
    earlier rank may be alive.
    """

    def __init__(
        self,
        count: int,
        bind: str = "127.0.0.1",
        advertise: str | None = None,
        ports: range | None = None,
        threads: int = 1,
        kept_file: io.FileIO | None = None,
    ) -> None:
        _, most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))
        self.count = count
        self.channels = min(threads, _MOST_CHANNELS)
        self.cores_per_rank = len(os.sched_getaffinity(0)) / count
        self.crowded = threads > self.cores_per_rank
        self.outbox_bytes = _OUTBOX_BYTES_PER_PEER * min(max(count, 32), 256)
        self.outbox_bytes += -self.outbox_bytes % mmap.PAGESIZE
        self.mailboxes = mmap.mmap(-1, self.channels * (1 + count) * count * _LINE_BYTES)
        self.outboxes = mmap.mmap(-1, self.channels * count * self.outbox_bytes)
        self.arena_file = io.FileIO(os.dup(kept_file.fileno()), "r+") if kept_file else None
        self.stale_bytes = os.fstat(kept_file.fileno()).st_size if kept_file else 0
        """How much of `arena_file` earlier ranks have used."""
        if not kept_file and count > 1 and arena.is_supported():
            self.arena_file = open_memory_file()
        self._listeners: list[socket.socket] = []
        candidates = iter(ports if ports is not None else [0] * count)
        try:
            while len(self._listeners) < count:
                self._listeners.append(_listen(bind, candidates))
        except OSError as error:
            self.close()
            place = f"{bind}, ports {ports.start} to {ports.stop - 1}" if ports else bind
            raise RefusedError(
                f"cannot open a port for each of {count} ranks on {place}: {error.strerror}"
            ) from error
        name = secrets.token_hex(8)
        self.addresses = [
            Address(advertise or bind, listener.getsockname()[1], name, slot)
            for slot, listener in enumerate(self._listeners)
        ]

    def claim(self, slot: int) -> socket.socket:
        """In a rank: keep this slot's listener and close the rest, so that they die with theirs."""
        listener = self._listeners.pop(slot)
        self._close_listeners()
        return listener

    def close(self) -> None:
        """In the job server after forking, and in any child that makes no mesh."""
        self._close_listeners()
        self.mailboxes.close()
        self.outboxes.close()
        if self.arena_file:
            self.arena_file.close()

    def _close_listeners(self) -> None:
        while self._listeners:
            self._listeners.pop().close()


def _listen(host: str, ports: Iterator[int]) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    for port in ports:
        try:
            return socket.create_server(
                (host, port), family=family, backlog=4096, dualstack_ipv6=host == EVERY_ADDRESS
            )
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
    raise OSError(errno.EADDRINUSE, "too few are free")
