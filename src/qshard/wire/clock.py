"""The clock of coordinators and agents. It is their event loop's, so a test can supply its own."""

import asyncio


def now() -> float:
    """Seconds from an arbitrary start. Setting the date does not change it."""
    return asyncio.get_running_loop().time()
