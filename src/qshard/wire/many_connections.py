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
_COLLECTION_PERIOD_S, _TIME_PER_COLLECTION = 0.5, 20
_MANY_SOCKETS = 256
_GATHERING_S = 0.01
_collections_due = 0


class _GatheringSelector(selectors.DefaultSelector):
    """Lets the messages of many sockets gather. Waking up for one costs more than handling it."""

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        if len(self.get_map()) < _MANY_SOCKETS or timeout == 0:
            return super().select(timeout)
        time.sleep(min(timeout or _GATHERING_S, _GATHERING_S))
        return super().select(0)


def note_large_garbage() -> None:
    """Have garbage collected soon.

    Python counts only objects, and a few of an ended job can hold a plan, integrals and a thread.
    """
    global _collections_due
    _collections_due = 2  # Its clients may still hold it at the first.


def _keep_collecting(loop: asyncio.AbstractEventLoop) -> None:
    """Make the collections that are due, in a small share of the time."""
    global _collections_due
    began_at = time.thread_time()
    if _collections_due:
        _collections_due -= 1
        gc.collect()
    pause_s = max(_COLLECTION_PERIOD_S, _TIME_PER_COLLECTION * (time.thread_time() - began_at))
    loop.call_later(pause_s, _keep_collecting, loop)


def run_collecting(
    main: Coroutine[Any, Any, None], loop: asyncio.AbstractEventLoop | None = None
) -> None:
    """Do what `asyncio.run` does, and collect garbage after each `note_large_garbage`."""
    gc.freeze()  # The modules never become garbage.
    with asyncio.Runner(loop_factory=lambda: loop or asyncio.new_event_loop()) as runner:
        runner.get_loop().call_soon(_keep_collecting, runner.get_loop())
        runner.run(main)


def run_with_many_connections(main: Coroutine[Any, Any, None]) -> None:
    """Do what `run_collecting` does, after tuning the whole process.

    asyncio would give each connection a buffer of 256 KiB, and Python would search all their
    objects for garbage several times a second.
    """
    asyncio.sslproto.SSLProtocol.max_size = _TLS_BUFFER_BYTES
    gc.set_threshold(_OBJECTS_PER_COLLECTION, 1, 1)
    run_collecting(main, asyncio.SelectorEventLoop(_GatheringSelector()))
