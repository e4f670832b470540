"""Looks up host names for asyncio, so that a name server which hangs holds up nothing else."""

import asyncio
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from ipaddress import ip_address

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
        thread = ThreadPoolExecutor(1)
        _under_way[loop, host] = loop.run_in_executor(thread, _look_up, host)
        _under_way[loop, host].add_done_callback(forget)
        thread.shutdown(wait=False)
    return await asyncio.shield(_under_way[loop, host])


def _look_up(host: str) -> list[str]:
    found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    numeric = socket.NI_NUMERICHOST | socket.NI_NUMERICSERV  # It keeps an IPv6 address's scope.
    return [socket.getnameinfo(address, numeric)[0] for *_, address in found]
