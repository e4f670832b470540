"""Keeps a running member's record of etcd's members true. Starts are decided by that record."""

import asyncio
import time
from contextlib import closing, suppress
from http.client import HTTPException, HTTPSConnection
from typing import Any
from urllib.parse import urlsplit

import msgspec

from qshard.cluster.etcd import maintenance
from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.labels import Seat
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.etcd.access import caller_tls, peer_urls
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.ledger import UnavailableError
from qshard.wire.cluster_file import ClusterFile

_PROBE_S = 1.0
_LOADING_S = 10.0
_UNANSWERED = OSError, HTTPException, ValueError, LookupError, TypeError


def record_seat(client: EtcdClient, index: int, disk: MemberDisk) -> Seat | None:
    """None unless the member answers. It needs no quorum for this, once it has had one."""
    try:
        me, urls = maintenance.member_urls(client, index)
    except UnavailableError:
        return None
    return _record(disk, urls.get(me), list(urls.values()))


def record_seat_as_peer(cluster: ClusterFile, index: int, disk: MemberDisk) -> None:
    """A member that has had no quorum since its start lists the members only to its peers."""
    with suppress(*_UNANSWERED):
        members = _ask_as_peer(cluster, index, disk.generation, "/members")
        urls = {one["id"]: one["peerURLs"][0] for one in members}
        _record(disk, urls.get(disk.log.member_id), list(urls.values()))


async def await_loaded(cluster: ClusterFile, member: int, generation: Generation) -> None:
    """An etcd that joins gives up unless a peer has read the cluster's version from its log."""
    deadline = time.monotonic() + _LOADING_S
    while time.monotonic() < deadline:
        with suppress(*_UNANSWERED):
            found = await asyncio.to_thread(_ask_as_peer, cluster, member, generation, "/version")
            if found["etcdcluster"] != "not_decided":
                return
        await asyncio.sleep(_PROBE_S / 10)


def _ask_as_peer(cluster: ClusterFile, member: int, generation: Generation, path: str) -> Any:
    addresses = peer_urls(cluster)
    tls = caller_tls(cluster, generation.peer_key(cluster.key, addresses))
    connection = HTTPSConnection(urlsplit(addresses[member]).netloc, timeout=_PROBE_S, context=tls)
    with closing(connection):
        connection.request("GET", path)
        return msgspec.json.decode(connection.getresponse().read())


def _record(disk: MemberDisk, address: str | None, voters: list[str]) -> Seat | None:
    if address is None:
        return None
    seat = Seat(address, tuple(sorted(voters)))
    with suppress(OSError):
        disk.take_seat(seat)
    return seat
