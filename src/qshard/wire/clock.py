"""The clock of coordinators and agents. It is their event loop's, so a test can supply its own."""

import asyncio
from contextlib import suppress


def now() -> float:
    """Seconds from an arbitrary start. Setting the date does not change it."""
    return asyncio.get_running_loop().time()


async def wait_for(event: asyncio.Event, timeout_s: float) -> bool:
    """Wait until the event is set or the time is up, and say whether it is set."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    return event.is_set()
