"""Large orders pass from machine to machine, on connections of their own.

The leader sends each machine only the order's hash, and names another machine to get it from.
So its work hardly grows with the machines, and no heartbeat waits behind a plan. A machine
that cannot get the order there asks the leader.
"""

import asyncio
import logging
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any, NamedTuple, TypeAlias

from msgspec.structs import replace

from qshard import codec
from qshard.cluster.node.kernel_sharing import serve_kernels
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.kernels import KernelRequest
from qshard.faults import fault_point
from qshard.numerics.code_files import CodeSet
from qshard.wire import clock
from qshard.wire.channel import Channel, connect, listen
from qshard.wire.cluster_file import Timeouts
from qshard.wire.errors import WireError
from qshard.wire.lines import Line, LineServer

_MOST_TRANSFERS = 8
"""At one time, which bounds the memory and the work of a leader that all machines ask."""

_Wanted: TypeAlias = orders.Relayed | KernelRequest

log = logging.getLogger(__name__)


class _Kept(NamedTuple):
    """One order in the store."""

    encoded: bytes | None
    is_needed: Callable[[], bool]


class OrderStore:
    """Large orders, for the machines that ask.

    An order replaces its job's earlier ones of the same kind, unless those are still needed.
    """

    def __init__(self, timeouts: Timeouts) -> None:
        self._timeouts = timeouts
        self._orders: dict[tuple[str, str], dict[str, _Kept]] = {}
        """By job and kind, and then by digest."""
        self._transfers = 0
        self._changed = asyncio.Event()

    def keep(
        self,
        order: orders.Relayed,
        encoded: bytes | None,
        is_needed: Callable[[], bool] = lambda: False,
    ) -> None:
        """Keep an order's content. None says that it is on its way."""
        earlier = self._orders.get((order.job, order.kind), {})
        needed = {digest: kept for digest, kept in earlier.items() if kept.is_needed()}
        self._orders[order.job, order.kind] = needed | {order.digest: _Kept(encoded, is_needed)}
        self._note_change()

    def forget(self, job: str) -> None:
        self._orders = {key: each for key, each in self._orders.items() if key[0] != job}

    async def serve(self, channel: Channel[Any], wanted: orders.Relayed) -> None:
        """The caller may have heard of the order before this machine, so it is waited for."""
        give_up_at = clock.now() + self._timeouts.silence_s / 2
        while True:
            kept = self._orders.get((wanted.job, wanted.kind), {}).get(wanted.digest)
            if kept and (encoded := kept.encoded) and self._transfers < _MOST_TRANSFERS:
                break
            if not kept and clock.now() > give_up_at:
                return
            try:
                async with asyncio.timeout(self._timeouts.heartbeat_s):
                    await self._changed.wait()
            except TimeoutError:
                channel.post(orders.KeepAlive())
        fault_point("relay.sending", from_agent=int(wanted.source is not None))
        channel.post(orders.Content(encoded))
        self._transfers += 1
        try:
            with suppress(TimeoutError):  # The caller hangs up once it has everything.
                await channel.receive(self._timeouts.silence_s)
        finally:
            self._transfers -= 1
            self._note_change()
        await channel.receive(self._timeouts.setup_s)

    def _note_change(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()


class Relay:
    """An agent's side: fetches large orders, passes them on, and keeps a job's orders in turn."""

    def __init__(
        self, settings: NodeSettings, obey: Callable[[orders.JobOrder | orders.Release], None]
    ) -> None:
        self.port = 0
        """0 if this machine passes nothing on."""
        self._settings, self._timeouts, self._obey = settings, settings.cluster.timeouts, obey
        self._store = OrderStore(self._timeouts)
        self._waiting: defaultdict[str, deque[_Waiting]] = defaultdict(deque)

    @property
    def jobs_that_wait(self) -> list[str]:
        return [job for job, queue in self._waiting.items() if queue]

    async def open_port(
        self,
        kernels: Callable[[], CodeSet | None] = lambda: None,
        serve_files: Callable[[Line], Awaitable[None]] | None = None,
    ) -> None:
        """Serve the machines that ask for an order, for the `kernels`, or for saved files."""

        async def serve(channel: Channel[_Wanted]) -> None:
            wanted = await channel.receive(self._timeouts.silence_s)
            if isinstance(wanted, KernelRequest):
                await serve_kernels(kernels(), wanted, channel, self._timeouts.silence_s)
            else:
                await self._store.serve(channel, wanted)

        cluster, ports = self._settings.cluster, self._settings.rank_ports
        try:
            server = await listen(
                serve,
                cluster.listen,
                ports[-1] if ports else 0,
                key=cluster.key,
                label=orders.LABEL,
                kind=_Wanted,
                timeout_s=self._timeouts.connect_s,
                lines=serve_files and LineServer(serve_files, cluster.key, orders.LABEL),
            )
        except OSError as error:
            log.warning("this machine cannot pass plans or files on to others: %s", error)
        else:
            self.port = server.sockets[0].getsockname()[1]

    def take(
        self, order: orders.JobOrder | orders.Release | orders.Relayed, leader: orders.Endpoint
    ) -> None:
        """Obey it once all earlier orders of its job have been, or are of no use any more."""
        if isinstance(order, orders.Release):
            self._drop(order.job, lambda _: True)
            self._store.forget(order.job)
        elif isinstance(order, orders.Halt):
            self._drop(order.job, lambda kind: kind != "Load")
            return self._obey(order)
        elif _kind_of(order) == "Load":
            self._drop(order.job, lambda kind: kind == "Load")
        waiting = _Waiting(order)
        if isinstance(order, orders.Relayed):
            self._store.keep(order, None)
            waiting.fetching = asyncio.create_task(self._fetch(waiting, order, leader))
            waiting.fetching.add_done_callback(lambda task: task.cancelled() or task.result())
        self._waiting[order.job].append(waiting)
        return self._obey_what_has_come(order.job)

    def drop_all(self) -> None:
        """The leader that gave these orders is gone."""
        for job in list(self._waiting):
            self._drop(job, lambda _: True)
        self._waiting.clear()

    def _drop(self, job: str, is_dropped: Callable[[str], bool]) -> None:
        for each in [each for each in self._waiting.get(job, ()) if is_dropped(each.kind)]:
            self._waiting[job].remove(each)
            if each.fetching and isinstance(each.order, orders.Relayed):
                each.fetching.cancel()
                self._store.keep(replace(each.order, digest=""), None)

    def _obey_what_has_come(self, job: str) -> None:
        queue = self._waiting[job]
        while queue and not isinstance(order := queue[0].order, orders.Relayed):
            queue.popleft()
            self._obey(order)
        if not queue:
            del self._waiting[job]

    async def _fetch(
        self, waiting: "_Waiting", order: orders.Relayed, leader: orders.Endpoint
    ) -> None:
        while True:
            source = order.source or leader
            try:
                encoded = await self._fetch_from(source, order)
                break
            except OSError as error:
                log.warning("an order for %s did not come from %s: %s", order.job, source[0], error)
                await asyncio.sleep(self._timeouts.heartbeat_s if source == leader else 0)
                order = replace(order, source=None)
        self._store.keep(order, encoded)
        kind: Any = orders.JobOrder
        waiting.order = replace(codec.decode(encoded, kind), **order.own)
        self._obey_what_has_come(order.job)

    async def _fetch_from(self, source: orders.Endpoint, order: orders.Relayed) -> bytes:
        timeout_s, key = self._timeouts.silence_s / 2, self._settings.cluster.key
        kind = orders.KeepAlive | orders.Content
        channel = await connect(
            *source, key=key, label=orders.LABEL, kind=kind, timeout_s=timeout_s
        )
        try:
            channel.post(order)
            while not isinstance(message := await channel.receive(timeout_s), orders.Content):
                pass
        finally:
            channel.abort()
        if codec.content_hash(message.encoded) != order.digest:
            raise WireError("it does not match its hash")
        return message.encoded


class _Waiting:
    """An order that is being fetched, or that follows one."""

    def __init__(self, order: orders.JobOrder | orders.Release | orders.Relayed) -> None:
        self.order, self.kind = order, _kind_of(order)
        self.fetching: asyncio.Task[None] | None = None


def _kind_of(order: object) -> str:
    return order.kind if isinstance(order, orders.Relayed) else type(order).__name__
