"""An event loop for a process that may have thousands of connections."""

import asyncio
import asyncio.sslproto
import gc
import selectors
import time
from collections.abc import Coroutine
from typing import Any

_TLS_BUFFER_BYTES = 32 << 10
_OBJECTS_PER_COLLECTION = 100_000
_MANY_SOCKETS = 256
_GATHERING_S = 0.01


class _GatheringSelector(selectors.DefaultSelector):
    """Lets the messages of many sockets gather. Waking up for one costs more than handling it."""

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        if len(self.get_map()) < _MANY_SOCKETS or timeout == 0:
            return super().select(timeout)
        time.sleep(min(timeout or _GATHERING_S, _GATHERING_S))
        return super().select(0)


def run_with_many_connections(main: Coroutine[Any, Any, None]) -> None:
    """Do what `asyncio.run` does, after tuning the whole process.

    asyncio would give each connection a buffer of 256 KiB, and Python would search all their
    objects for garbage several times a second.
    """
    asyncio.sslproto.SSLProtocol.max_size = _TLS_BUFFER_BYTES
    gc.set_threshold(_OBJECTS_PER_COLLECTION, 1, 1)
    loop = asyncio.SelectorEventLoop(_GatheringSelector())
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(main)
