"""A new machine copies compiled kernels from one like it, which saves minutes of compiling.

They are machine code, so they pass only between holders of the cluster's secret. A file is named by
all that its code depends on, and is loaded only by a name that this machine works out for itself.
"""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

from qshard.cluster.protocol import kernels, orders
from qshard.cluster.protocol.seats import SeatFinder
from qshard.errors import QshardError
from qshard.numerics.code_files import CodeSet, digest, read_code, write_code
from qshard.wire.blocking import BlockingChannel
from qshard.wire.channel import Channel
from qshard.wire.cluster_file import ClusterFile
from qshard.wire.errors import WireError

log = logging.getLogger(__name__)


def fetch_kernels(cluster: ClusterFile, own: CodeSet, is_lacking: Callable[[], bool]) -> None:
    """Fill the cache from the peers that the leader names. What none gives is left to compile."""
    request = kernels.KernelRequest(own.fingerprint)
    for peer in _find_peers(cluster, request):
        try:
            count = _copy_from(peer, cluster, request, own)
        except OSError as error:
            log.warning("compiled kernels did not come from %s: %s", peer[0], error)
            continue
        log.info("took %d files of compiled kernels from %s", count, peer[0])
        if not is_lacking():
            return


async def serve_kernels(
    own: CodeSet | None, request: kernels.KernelRequest, channel: Channel[Any], timeout_s: float
) -> None:
    """Send every intact file, if the caller is for the same sources and platform."""
    if own and own.fingerprint == request.fingerprint:
        for name in await asyncio.to_thread(own.stored_names):
            if code := await asyncio.to_thread(read_code, Path(own.root), name):
                await channel.send(kernels.KernelFile(name, code, digest(code)), timeout_s)
    channel.post(kernels.KernelsSent())
    await channel.receive(timeout_s)  # The caller hangs up once it has everything.


def _find_peers(
    cluster: ClusterFile, request: kernels.KernelRequest
) -> tuple[orders.Endpoint, ...]:
    """Ask the coordinators in turn, for as long as an election may take. A standby hangs up."""
    timeouts = cluster.timeouts
    give_up_at, timeout_s = time.monotonic() + timeouts.connect_s, timeouts.connect_s / 4
    finder, coordinators = SeatFinder(cluster), cluster.coordinators
    while time.monotonic() < give_up_at:
        with suppress(QshardError):
            coordinators = finder.find()
        for coordinator in coordinators:
            address = coordinator.host, coordinator.port
            with (
                suppress(OSError),
                closing(_dial(address, cluster, kernels.KernelHolders, timeout_s)) as channel,
            ):
                channel.send(request, timeout_s)
                holders: kernels.KernelHolders = channel.receive(timeout_s)
                return holders.endpoints
        time.sleep(timeouts.heartbeat_s / 2)
    return ()


def _copy_from(
    peer: orders.Endpoint, cluster: ClusterFile, request: kernels.KernelRequest, own: CodeSet
) -> int:
    count, timeout_s = 0, cluster.timeouts.silence_s / 2
    kind = kernels.KernelFile | kernels.KernelsSent
    with closing(_dial(peer, cluster, kind, timeout_s)) as channel:
        channel.send(request, timeout_s)
        while isinstance(file := channel.receive(timeout_s), kernels.KernelFile):
            if file.name not in own:
                raise WireError(f"{file.name!r} is not for this machine")
            if digest(file.code) != file.digest:
                raise WireError(f"{file.name} is damaged")
            write_code(Path(own.root), file.name, file.code)
            count += 1
    return count


def _dial(
    address: orders.Endpoint, cluster: ClusterFile, kind: Any, timeout_s: float
) -> BlockingChannel[Any]:
    return BlockingChannel(
        *address, key=cluster.key, label=orders.LABEL, kind=kind, timeout_s=timeout_s
    )
