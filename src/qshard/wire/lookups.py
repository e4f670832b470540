"""Looks up host names, so that a name server which hangs holds up nothing else."""

import asyncio
import socket
import threading
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import Future, wait
from contextlib import suppress
from ipaddress import ip_address
from typing import TypeVar

from qshard.wire.errors import AuthenticationError

T = TypeVar("T")

_under_way: dict[tuple[asyncio.AbstractEventLoop, str], asyncio.Future[list[str]]] = {}


async def addresses_of(host: str) -> list[str]:
    """Return a host's addresses, the preferred one first.

    A lookup cannot be cancelled. So it has a thread of its own, and callers that come while it
    lasts share its answer.
    """
    with suppress(ValueError):
        return [str(ip_address(host))]
    loop = asyncio.get_running_loop()

    def forget(lookup: asyncio.Future[list[str]]) -> None:
        del _under_way[loop, host]
        lookup.exception()  # Its callers may all have given up.

    if (loop, host) not in _under_way:
        _under_way[loop, host] = asyncio.wrap_future(_begin_lookup(host))
        _under_way[loop, host].add_done_callback(forget)
    return await asyncio.shield(_under_way[loop, host])


async def dial_in_turn(host: str, dial: Callable[[str], Awaitable[T]]) -> T:
    """Dial a host's addresses until one answers."""
    *preferred, last = await addresses_of(host)
    for address in preferred:
        try:
            return await dial(address)
        except AuthenticationError:
            raise
        except OSError:
            continue
    return await dial(last)


def failed_lookups(hosts: Iterable[str], timeout_s: float) -> dict[str, OSError]:
    """Look these hosts up side by side, and return why some have no address in time."""
    lookups = {host: _begin_lookup(host) for host in hosts}
    wait(lookups.values(), timeout_s)
    late = TimeoutError(f"its name was not resolved in {timeout_s:g} s")
    errors = {host: one.exception() if one.done() else late for host, one in lookups.items()}
    return {host: error for host, error in errors.items() if isinstance(error, OSError)}


def _begin_lookup(host: str) -> Future[list[str]]:
    """Look a host up in a thread that, unlike an executor's, does not hold up Python's exit."""

    def run() -> None:
        try:
            lookup.set_result(_look_up(host))
        except Exception as error:
            lookup.set_exception(error)

    lookup: Future[list[str]] = Future()
    lookup.set_running_or_notify_cancel()
    threading.Thread(target=run, daemon=True).start()
    return lookup


def _look_up(host: str) -> list[str]:
    found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    numeric = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV  # It keeps an IPv6 address's scope.
    return [socket.getnameinfo(address, numeric)[0] for *_, address in found]
