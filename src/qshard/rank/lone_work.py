"""Progress for work that a rank does by itself, in Python, and that counts no tile or chunk.

Planning a round or building its tables can take any time, so the processor time that it uses
stands in for the counters. A loop without end is still found, since only an hour of it counts.
"""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

_TICK_S = 0.01
_LONGEST_S = 3600.0

_current: tuple[int, float] | None = None
"""The clock of the thread that is at such work, and its time at the start."""


@contextmanager
def lone_work() -> Iterator[None]:
    """Enclose such work, or decorate a function that does it."""
    global _current
    clock, outer = time.pthread_getcpuclockid(threading.get_ident()), _current
    _current = outer or (clock, time.clock_gettime(clock))
    try:
        yield
    finally:
        _current = outer


def lone_progress() -> int:
    """Return a count that changes while such work goes on. Any thread may ask."""
    if (current := _current) is None:
        return 0
    clock, began_at = current
    return int(min(time.clock_gettime(clock) - began_at, _LONGEST_S) / _TICK_S)
