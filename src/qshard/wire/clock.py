"""The clock of coordinators and agents. It is their event loop's, so a test can supply its own."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from typing import Generic, TypeVar

T = TypeVar("T")


def now() -> float:
    """Seconds from an arbitrary start. Setting the date does not change it."""
    return asyncio.get_running_loop().time()


async def wait_for(event: asyncio.Event, timeout_s: float) -> bool:
    """Wait until the event is set or the time is up, and say whether it is set."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    return event.is_set()


class Throttled(Generic[T]):
    """A function whose result serves all calls for `lasts_s`.

    When many machines fall silent at once, a search through all machines for each is too slow.
    """

    _result: T

    def __init__(self, compute: Callable[[], T], lasts_s: float) -> None:
        self._compute, self._lasts_s, self._computed_at = compute, lasts_s, -math.inf

    def __call__(self) -> T:
        if now() - self._computed_at >= self._lasts_s:
            self._result = self._compute()
            self._computed_at = now()
        return self._result
