"""Ends the calls of other threads, which no Ctrl-C reaches."""

import threading
from contextvars import ContextVar

from qshard.errors import QshardError

cancelled: ContextVar[threading.Event | None] = ContextVar("cancelled", default=None)
"""Once this thread's event is set, it starts nothing more, and stops waiting for the leader."""


def raise_if_cancelled() -> None:
    if (event := cancelled.get()) and event.is_set():
        raise QshardError("the call was interrupted")
