"""Which address a cluster's ports bind to, so that its hosts reach them by IPv4 or IPv6."""

import socket
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from ipaddress import IPv4Address, IPv6Address, ip_address, ip_network
from pathlib import Path

import psutil

from qshard.errors import InputError, RefusedError
from qshard.wire.cluster_file import LOOPBACK

EVERY_ADDRESS = "::"
"""Of both families. "0.0.0.0" is every IPv4 address."""
WILDCARDS = "0.0.0.0", EVERY_ADDRESS
_IPV6_LOOPBACK = "::1"
_ROUTES = Path("/proc/net/route")
"""Its columns 0, 6 and 7 are the interface, the metric and the mask."""


def reserve_port(stack: ExitStack) -> int:
    """Pick a free port on loopback, which no other process is given until `stack` is closed.

    The port is bound but not listened on, so servers that name it can use it, one after another.
    """
    _require_loopback()
    holder = stack.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind((LOOPBACK, 0))
    return int(holder.getsockname()[1])


def listen_address(hosts: Sequence[str], chosen: str | None = None) -> str:
    """`chosen`, if the hosts can be reached there, or by default loopback for a local cluster."""
    ipv6_hosts = [host for host in hosts if _families(host) == {socket.AF_INET6}]
    if chosen:
        if ipv6_hosts and _families(chosen) == {socket.AF_INET}:
            raise InputError(
                f"{ipv6_hosts[0]} has only an IPv6 address, and --listen {chosen} is IPv4. "
                f"Give an IPv6 address, or {EVERY_ADDRESS} for all"
            )
        return chosen
    if all(host in (LOOPBACK, "localhost") for host in hosts):
        return LOOPBACK
    if all(host == _IPV6_LOOPBACK for host in hosts):
        return _IPV6_LOOPBACK
    return EVERY_ADDRESS if ipv6_hosts else "0.0.0.0"


def exchange_address(network: str, listen: str) -> str:
    """Find this machine's address on an interface such as ib0, or in a subnet like 10.1.0.0/16."""
    try:
        subnet = ip_network(network, strict=False) if "/" in network else None
    except ValueError as error:
        raise InputError(f"exchange_network is not a subnet: {error}") from error
    own = _own_addresses()
    on_network = [at for name, at in own if (at in subnet if subnet else name == network)]
    if not on_network:
        listed = ", ".join(f"{name} ({address})" for name, address in own)
        raise InputError(
            f"this machine has no address on exchange_network {network}, only {listed}"
        )
    for address in on_network:
        if listen in (EVERY_ADDRESS, str(address)) or (listen, address.version) == ("0.0.0.0", 4):
            return str(address)
    raise InputError(
        f"exchange_network {network} is reached at {on_network[0]}, but the cluster listens on "
        f"{listen}. Set listen to 0.0.0.0, or to {EVERY_ADDRESS} for IPv6"
    )


def own_address(listen: str) -> str:
    """Find where others are likeliest to reach a port of this machine that is bound to `listen`.

    That is the interface of the default route, or else the first that is running.
    """
    if listen not in WILDCARDS:
        return listen
    outward, stats = _default_interfaces(), psutil.net_if_stats()
    usable = [
        (interface not in outward, address.is_loopback, address.version, place, str(address))
        for place, (interface, address) in enumerate(_own_addresses())
        if stats[interface].isup and (listen == EVERY_ADDRESS or address.version == 4)
    ]
    return min(usable)[-1] if usable else LOOPBACK


def local_address(listen: str) -> str:
    """Give the address at which this machine itself reaches a port that is bound to `listen`."""
    return {"0.0.0.0": LOOPBACK, EVERY_ADDRESS: _IPV6_LOOPBACK}.get(listen, listen)


def _own_addresses() -> list[tuple[str, IPv4Address | IPv6Address]]:
    return [
        (interface, address)
        for interface, found in psutil.net_if_addrs().items()
        for each in sorted(found, key=lambda each: each.family)
        if each.family in (socket.AF_INET, socket.AF_INET6)
        and not (address := ip_address(each.address)).is_link_local
    ]


def _default_interfaces() -> list[str]:
    """Name the interface of the cheapest default route for IPv4, if there is one."""
    routes = [line.split() for line in _ROUTES.read_text().splitlines()[1:]]
    defaults = [(int(route[6]), route[0]) for route in routes if int(route[7], 16) == 0]
    return [interface for _, interface in sorted(defaults)[:1]]


def _require_loopback() -> None:
    """A port may be bound while the interface is down, and its callers would wait in vain."""
    with suppress(OSError, KeyError):  # A sandbox may hide its interfaces.
        if "up" not in psutil.net_if_stats()["lo"].flags.split(","):
            raise RefusedError(
                "refused: the loopback interface is down, and qshard's processes talk to each "
                f"other on {LOOPBACK}. Bring it up, as with: ip link set lo up"
            )


def _families(host: str) -> set[socket.AddressFamily]:
    """Empty for a name that this machine does not know, which the nodes may still."""
    try:
        return {found[0] for found in socket.getaddrinfo(host, None)}
    except (OSError, UnicodeError):
        return set()
