"""The node agent: follows the leader, and speaks for the machine. Nothing ever blocks it."""

import asyncio
import ipaddress
import itertools
import logging
import math
import os
import socket
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from msgspec.structs import replace

from qshard import __version__
from qshard.cluster.etcd import witness
from qshard.cluster.node.children import keep_alive_until_hangup
from qshard.cluster.node.failure_report import failure_of
from qshard.cluster.node.file_copier import FileCopier
from qshard.cluster.node.fork_server_monitor import ForkServerMonitor
from qshard.cluster.node.heap import map_large_buffers
from qshard.cluster.node.hearsay import Hearsay
from qshard.cluster.node.leader_check import LeaderCheck
from qshard.cluster.node.relay import Relay
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.seats import OTHER_STORE, SeatFinder
from qshard.faults import fault_point
from qshard.storage.backends import require_shard_place, shards_in_bucket
from qshard.storage.directory import RunFolder
from qshard.storage.ledger import UnavailableError, is_name
from qshard.storage.names import RunName
from qshard.storage.places import AnyPlace, place_of
from qshard.storage.retention import collect_garbage
from qshard.storage.shard_files import check_shared_shards, verify_shards
from qshard.wire import clock
from qshard.wire.addresses import WILDCARDS, local_address
from qshard.wire.channel import Channel, connect
from qshard.wire.cluster_file import Coordinator
from qshard.wire.errors import AuthenticationError
from qshard.wire.timeouts import (
    LONG_STEP_FACTOR,
    LONGEST_TIMEOUT_S,
    congested_timeout_s,
    scaled_timeout_s,
)

T = TypeVar("T")

_FOLDER_THREADS = 32
_FIRST_REDIAL_S = 0.02
_LONGEST_REDIAL_S = 0.5
_LEAVING_POLL_S = 0.05
_STAY_HEARTBEATS = 3
_NOT_NAMED = "no coordinator names this one any more"
_OWN = "the node's own coordinator"
_CHECK = "the check of stored files"

log = logging.getLogger(__name__)


def main(settings: NodeSettings, supervisor: socket.socket) -> None:
    map_large_buffers()
    os._exit(asyncio.new_event_loop().run_until_complete(Agent(settings).run(supervisor)))


class Agent:
    """A machine's voice. It is connected to every coordinator, so a new leader has it at once."""

    def __init__(
        self,
        settings: NodeSettings,
        monitor: type[ForkServerMonitor] = ForkServerMonitor,
        copier: type[FileCopier] = FileCopier,
        finder: SeatFinder | None = None,
    ) -> None:
        self._settings = settings
        self._timeouts = settings.cluster.timeouts
        self._fork_server = monitor(settings, self._tell_leader)
        self._relay, self._address = Relay(settings, self._pass_to_job), ""
        self._channels: set[Channel[orders.Order]] = set()
        self._leader: Channel[orders.Order] | None = None
        self._term = self._dead_term = 0
        self._heard_leader_at = 0.0
        self._is_cadence_halved = False
        self._leading: Coordinator | None = None
        self._hearsay = settings.seat and Hearsay(settings.seat, self._timeouts)
        self._leader_check = LeaderCheck(settings.cluster, finder)
        self._proofs: dict[Channel[orders.Order], str] = {}
        """For each coordinator that is known to use this node's store, the lease's holder then."""
        self._leaders_machine = ""
        self._standby_silences: dict[str, float] = {}
        self._high_water_file = Path(settings.folder, witness.HIGH_WATER_FILE)
        self._seen = (
            witness.Testimony() if settings.private else witness.recall(self._high_water_file)
        )
        self._has_seen_more, self._record_ticket = asyncio.Event(), 0
        self._read_runs: deque[str] = deque()
        """The run of each block that was checked or copied since the last heartbeat."""
        self._copier = copier(settings, self._read_runs.append, self._collect_in_turn)
        self._shutdown, self._leaves_at = asyncio.Event(), math.inf
        self._stays_until, self._drained_at = -math.inf, math.inf
        self._background: set[asyncio.Task[None]] = set()
        self._folder_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._folder_threads = ThreadPoolExecutor(_FOLDER_THREADS)
        """A hung mount may take them all, but none that looks up a coordinator."""
        self._lease_thread = ThreadPoolExecutor(1)

    async def run(self, supervisor: socket.socket) -> int:
        """The exit code. 0 asks the supervisor to end the node."""
        if self._settings.slots and not self._settings.private:
            await self._relay.open_port(lambda: self._fork_server.kernels, self._copier.serve)
        jobs = [
            *([self._fork_server.keep_running()] if self._settings.slots else []),
            *map(self._follow, self._settings.cluster.coordinators),
            *([self._follow_hearsay(self._hearsay)] if self._hearsay else []),
            self._send_periodically(),
            self._call_silent_leader(),
            self._keep_recording(),
            self._shutdown.wait(),
            keep_alive_until_hangup(supervisor, self._timeouts.heartbeat_s, self.take_notice),
        ]
        tasks: list[asyncio.Task[Any]] = [asyncio.create_task(job) for job in jobs]
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        if not any(task.exception() for task in done):
            for channel in self._channels:
                channel.post(orders.Leaving())
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        await self._fork_server.kill()
        for task in done:
            task.result()
        return 0

    def take_notice(self, leaves_at: float) -> None:
        """Tell the leader that the node ends by that time, and end it once no job needs it."""
        self._leaves_at = leaves_at
        log.info("leaves within %.0f s", leaves_at - clock.now())
        self._tell_leader(self._fork_server.heartbeat())
        if self._settings.coordinator is not None:  # All nodes may have had notice at once.
            self._stays_until = max(self._stays_until, clock.now() + self._timeouts.heartbeat_s)
        if self._copier.has_files:  # So may the other machine that has them.
            self._stay()
        self._in_background(self._end_when_idle())

    def _stay(self) -> None:
        self._stays_until = clock.now() + _STAY_HEARTBEATS * self._timeouts.heartbeat_s

    async def _end_when_idle(self) -> None:
        """Wait for the jobs to leave, unless no coordinator is left that could use their work."""
        while self._channels and (now := clock.now()) < self._leaves_at:
            is_needed = self._fork_server.is_needed or self._copier.callers
            if not is_needed and now >= self._stays_until:
                break
            await asyncio.sleep(_LEAVING_POLL_S)
        self._shutdown.set()

    def _with_notice(self, heartbeat: orders.Heartbeat) -> orders.Heartbeat:
        return replace(heartbeat, leaves_in_s=self._leaves_at - clock.now())

    async def _follow_hearsay(self, hearsay: Hearsay) -> None:
        """Stay connected to the node's own coordinator, the leader, and all that are named."""
        links: dict[Coordinator, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                hearsay.has_changed.clear()
                leading = self._leading if self._leader else None
                named = [each for each in (self._settings.seat, leading, *hearsay.seats) if each]
                for seat in [each for each in links if each not in named]:
                    links.pop(seat).cancel(_NOT_NAMED)
                    hearsay.forget(seat)
                for seat in named:
                    links[seat] = links.get(seat) or group.create_task(self._follow(seat))
                await clock.wait_for(hearsay.has_changed, self._timeouts.silence_s)

    async def _follow(self, coordinator: Coordinator) -> None:
        redial_s, complaint, led_term = _FIRST_REDIAL_S, "", 0
        while True:
            try:
                channel = await self._dial(coordinator, self._timeouts.connect_s / 2)
            except OSError as error:
                if isinstance(error, AuthenticationError) and str(error) != complaint:
                    complaint = str(error)
                    log.error("cannot join %s:%d: %s", coordinator.host, coordinator.port, error)
                if isinstance(error, ConnectionRefusedError) and led_term:
                    self._dead_term, led_term = led_term, 0
                    self._tell_standbys()
                redial_s = min(1.2 * redial_s, _LONGEST_REDIAL_S)
            else:
                redial_s = _FIRST_REDIAL_S
                led_term = await self._converse(channel, coordinator)
            await asyncio.sleep(redial_s)

    async def _dial(self, coordinator: Coordinator, timeout_s: float) -> Channel[orders.Order]:
        is_own = coordinator == self._settings.seat  # Its address may work only from outside.
        return await connect(
            local_address(self._settings.cluster.listen) if is_own else coordinator.host,
            coordinator.port,
            key=self._settings.cluster.key,
            label=orders.LABEL,
            kind=orders.Order,
            timeout_s=timeout_s,
        )

    async def _converse(self, channel: Channel[orders.Order], coordinator: Coordinator) -> int:
        """Returns the term of the coordinator if it led to the end, or else 0."""
        address = self._own_address(channel, coordinator)
        if coordinator == self._settings.seat:
            self._proofs[channel] = _OWN
        self._tell_standbys([channel])

        def gives_up(silent_s: float) -> bool:
            is_leader = channel is self._leader
            work_s = self._fork_server.work_before(self._heard_leader_at) if is_leader else 0.0
            worth_s = math.inf if has_answered and self._gets_through(channel) else work_s
            return silent_s >= scaled_timeout_s(self._timeouts.silence_s, worth_s)

        has_answered = False  # Until then, hanging up costs no ranks.
        with suppress(OSError), self._connected(channel):
            while True:
                order = await channel.receive_unless(gives_up, self._timeouts.silence_s)
                has_answered = True
                if channel is not self._leader and await self._is_strangers(channel, order):
                    continue
                if self._hearsay and isinstance(order, orders.KeepAlive) and not order.silences:
                    self._hearsay.hear(coordinator, order)
                if isinstance(order, orders.Shutdown):
                    self._in_background(self._end_node(coordinator))
                elif isinstance(order, orders.Welcome):
                    if self._leader_check.has_same_file(order):
                        self._turn_to(channel, order.term, address)
                        self._leading, self._leaders_machine = coordinator, order.name
                elif channel is self._leader:
                    self._heard_leader_at = clock.now()
                    self._obey(order, coordinator)
                elif isinstance(order, orders.KeepAlive) and order.silences:
                    self._standby_silences = order.silences
        if self._hearsay:
            self._hearsay.forget(coordinator)
        if channel is not self._leader:
            return 0
        log.warning("lost the leader")
        self._leader = None
        self._halt_unless_adoptable()
        return self._term

    @contextmanager
    def _connected(self, channel: Channel[orders.Order]) -> Iterator[None]:
        """Keep a channel while it is used. A coordinator that is left on purpose is told so."""
        self._channels.add(channel)
        try:
            yield
        except asyncio.CancelledError as error:
            if _NOT_NAMED in error.args:
                channel.post(orders.Leaving())
                channel.close()
            raise
        except OSError:
            channel.abort()
            raise
        finally:
            self._channels.remove(channel)
            self._proofs.pop(channel, None)

    def _gets_through(self, channel: Channel[orders.Order]) -> bool:
        """Tell whether a coordinator's machine receives this one's heartbeats.

        If it is silent all the same, it is starved. Calling again would only add to its load, and
        hanging up would cost the ranks. Standbys replace a starved leader as they do a dead one.
        """
        return channel.has_acknowledged_within(self._timeouts.silence_s / 2)

    async def _is_strangers(self, channel: Channel[orders.Order], order: orders.Order) -> bool:
        """Tell whether a word may come from a copy of the store. Each leader needs a new proof."""
        shown = order.lease if isinstance(order, orders.KeepAlive | orders.Welcome) else None
        if not shown or shown.number < 0 or self._proofs.get(channel) in (_OWN, shown.holder):
            return False
        if await self._leader_check.shares_store(shown):
            self._proofs[channel] = shown.holder
            return False
        self._proofs.pop(channel, None)
        if isinstance(order, orders.Welcome):  # It comes once on a line, and a reading may fail.
            await asyncio.sleep(self._timeouts.heartbeat_s)
            raise ConnectionError(OTHER_STORE)
        return True

    def _is_trusted(self, channel: Channel[orders.Order]) -> bool:
        return not self._hearsay or channel in self._proofs

    async def _end_node(self, told_by: Coordinator) -> None:
        """End the node, beginning with its own coordinator, which may alone hear some other.

        It then gives this agent the order too.
        """
        if (own := self._settings.own_coordinator) and own != told_by:
            limit_s = self._timeouts.connect_s / 2
            with suppress(OSError), closing(await self._dial(own, limit_s)) as channel:
                channel.post(orders.Shutdown(is_under_way=True))
                await asyncio.sleep(limit_s)
        self._shutdown.set()

    def _halt_unless_adoptable(self) -> None:
        """Ranks that train go on, until a leader adopts them or halts them."""
        self._relay.drop_all()
        self._fork_server.halt_all(
            but=() if self._settings.private else self._fork_server.kept_ranks
        )

    def _own_address(self, channel: Channel[orders.Order], coordinator: Coordinator) -> str:
        """Many machines resolve their own name to loopback, which is of no use to the others."""
        if self._settings.advertise:
            return self._settings.advertise
        if self._settings.cluster.listen not in WILDCARDS:
            return self._settings.cluster.listen
        is_here = ipaddress.ip_address(channel.local_host).is_loopback
        return coordinator.host if is_here else channel.local_host

    def _turn_to(self, channel: Channel[orders.Order], term: int, address: str) -> None:
        if self._leader and term < self._term:
            raise ConnectionError("this leader has been replaced")
        if self._leader:
            # Or it would take this machine for lost, and halt the ranks of the others.
            self._leader.post(orders.Welcome(term))
            self._leader.close()
        self._halt_unless_adoptable()
        kept_ranks = self._fork_server.kept_ranks_at(self._heard_leader_at)
        self._leader, self._term, self._dead_term = channel, term, 0
        self._heard_leader_at, self._address = clock.now(), address
        self._is_cadence_halved = False
        self._copier.forget_removals()
        node, servers = self._settings, self._fork_server
        hello = orders.Hello(
            name=node.name,
            instance=node.instance,
            pid=os.getpid(),
            slots=node.slots,
            cores=servers.cores,
            memory_size_bytes=servers.memory_size_bytes,
            plans=servers.plans,
            heartbeat=self._with_notice(servers.heartbeat()),
            is_coordinator=node.coordinator is not None,
            seat=(node.seat.host, node.seat.port) if node.seat and node.coordinator == 0 else None,
            kept_ranks=kept_ranks,
            relay=(address, self._relay.port) if self._relay.port else None,
            release=__version__,
            failures=servers.failures,
            seen=self._seen,
            notice_s=node.notice_s,
            zone=node.zone,
            drained_s=max(0.0, clock.now() - self._drained_at),
        )
        channel.post(hello)
        log.info("follows the leader of term %d at %s", term, channel.peer_host)

    def _pass_to_job(self, order: orders.JobOrder | orders.Release) -> None:
        if isinstance(order, orders.Open):
            order = replace(order, address=self._address)
        self._fork_server.order(order)

    def _obey(self, order: orders.Order, leader: Coordinator) -> None:
        if isinstance(order, orders.JobOrder | orders.Release | orders.Relayed):
            self._relay.take(order, (leader.host, leader.port))
        elif isinstance(order, orders.Cadence):
            self._is_cadence_halved = order.is_halved
        elif isinstance(order, orders.KeepAlive) and order.seen:
            self._obey(orders.Record(order.seen), leader)
            if order.has_waiting_job:
                self._fork_server.hurry()
        elif isinstance(order, orders.Record):
            if order.ticket or order.seen != self._seen:
                self._seen, self._record_ticket = order.seen, order.ticket or self._record_ticket
                self._has_seen_more.set()
        elif isinstance(order, orders.Check):
            self._in_background(self._check(order))
        elif isinstance(order, orders.FindShards):
            self._in_background(self._find_shards(order.ticket))
        elif isinstance(order, orders.CollectGarbage):
            self._in_background(self._remove(order))
        elif isinstance(order, orders.CopyOrder):
            copying = self._copier.obey(order)
            self._in_background(self._answer(order.ticket, copying, "a copy of stored files"))
        elif isinstance(order, orders.Stay):
            self._stay()
            fault_point("node.staying")
        elif isinstance(order, orders.NoteDrain):
            self._drained_at = min(self._drained_at, clock.now()) if order.is_drained else math.inf
        elif isinstance(order, orders.ListRuns):
            self._in_background(self._list_runs(order.ticket))
        elif isinstance(order, orders.NoteLease):
            self._in_background(self._note_lease(order))

    def _in_background(self, work: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(work)
        self._background.add(task)
        task.add_done_callback(self._background.remove)

    async def _check(self, order: orders.Check) -> None:
        fault_point("shard.checking")
        cluster, note = self._settings.cluster, partial(self._read_runs.append, order.run)

        def read(place: AnyPlace) -> orders.Checked:
            what = place, order.state, order.shards, note, order.digests
            if not (cluster.shares_shards or self._settings.private):
                return orders.Checked(order.ticket, tuple(map(str, verify_shards(*what))))
            faults = check_shared_shards(*what, partial(require_shard_place, cluster))
            unread = {each.shard: str(each) for each in faults if each.kind == "unreadable"}
            problems = tuple(str(each) for each in faults if each.shard not in unread)
            return orders.Checked(order.ticket, problems, unread=unread)

        await self._answer(order.ticket, self._in_folder(order.run, read), _CHECK)

    async def _find_shards(self, ticket: int) -> None:
        def find(_: AnyPlace) -> orders.Checked:
            require_shard_place(self._settings.cluster)
            return orders.Checked(ticket)

        await self._answer(ticket, self._in_folder("", find), _CHECK)

    async def _remove(self, order: orders.CollectGarbage) -> None:
        fault_point("shard.collecting")
        self._copier.remember(order)
        self._tell_leader(await self._collect_in_turn(order))

    async def _answer(self, ticket: int, work: Awaitable[orders.NodeAnswer], what: str) -> None:
        try:
            self._tell_leader(await work)
        except Exception as error:  # Such as a lack of memory. The leader waits for an answer.
            self._tell_leader(failure_of(error, ticket, what))

    async def _collect_in_turn(self, order: orders.CollectGarbage) -> orders.Checked:
        return await self._in_folder(order.run, lambda _: self._collect(order))

    async def _in_folder(self, run: str, work: Callable[[AnyPlace], T]) -> T:
        """One at a time for each folder, so that a hung mount holds few threads and not all."""

        def enter() -> T:
            fault_point("shard.folder")
            return work(self._settings.shard_place(run))

        async with self._folder_locks.setdefault(run, asyncio.Lock()):
            return await asyncio.get_running_loop().run_in_executor(self._folder_threads, enter)

    def _collect(self, order: orders.CollectGarbage) -> orders.Checked:
        """Remove files, but none from another folder that has taken a private run's place."""
        cluster = self._settings.cluster
        try:
            if cluster.shard_folder:
                require_shard_place(cluster)
            with self._settings.held_shard_folder(order.run, order.inode) as folder:
                owns_unmarked = partial(self._owns_unmarked, order)
                owns_mark = partial(order.owner.owns, folder.parent)
                place = shards_in_bucket(cluster, order.run) or folder
                spared = collect_garbage(place, order.retention, owns_unmarked, owns_mark)
        except UnavailableError as error:
            return orders.Checked(order.ticket, (str(error),))
        return orders.Checked(order.ticket, spared=tuple(spared))

    def _owns_unmarked(self, order: orders.CollectGarbage) -> bool:
        """A user may empty a private run's folder, and put another old run's files in it."""
        if not self._settings.private:
            return True
        with suppress(UnavailableError):
            return RunName(RunFolder(Path(order.run))).identity() in order.retention.runs
        return False

    async def _list_runs(self, ticket: int) -> None:
        try:
            names = await self._in_folder("", lambda folder: place_of(folder).names())
        except (OSError, UnavailableError) as error:
            self._tell_leader(orders.Failed(ticket, "resource", str(error)))
        else:
            self._tell_leader(orders.Listed(ticket, tuple(filter(is_name, names))))

    async def _note_lease(self, order: orders.NoteLease) -> None:
        note = partial(order.owner.note_if_mounted, self._settings.shard_folder(""), order.number)
        is_noted = await asyncio.get_running_loop().run_in_executor(self._lease_thread, note)
        self._tell_leader(orders.Checked(order.ticket, () if is_noted else ("overtaken",)))

    async def _keep_recording(self) -> None:
        """Write the latest high-water mark, in a thread that no hung lookup or mount can take."""
        thread, loop, complaint = ThreadPoolExecutor(1), asyncio.get_running_loop(), ""
        while await self._has_seen_more.wait():
            self._has_seen_more.clear()
            write = partial(witness.remember, self._high_water_file, self._seen)
            ticket, self._record_ticket, problems = self._record_ticket, 0, []
            try:
                await loop.run_in_executor(thread, write)
            except OSError as error:
                if str(error) != complaint:
                    complaint = str(error)
                    log.warning("cannot record the ledger's position: %s", error)
                problems.append(complaint)
            if ticket:
                self._tell_leader(orders.Checked(ticket, tuple(problems)))

    async def _send_periodically(self) -> None:
        for beat in itertools.count():
            await asyncio.sleep(self._timeouts.heartbeat_s)
            read = [self._read_runs.pop() for _ in range(len(self._read_runs))]
            if self._leader and (read or beat % 2 or not self._is_cadence_halved):
                heartbeat = self._fork_server.heartbeat()
                fetching = dict.fromkeys(self._relay.jobs_that_wait, orders.JobActivity(busy=True))
                checking = dict.fromkeys(read, orders.JobActivity(is_setting_up=True))
                jobs, silences = heartbeat.jobs | fetching | checking, self._standby_silences
                self._tell_leader(replace(heartbeat, jobs=jobs, standby_silences=silences))
            elif not self._leader and clock.now() - self._heard_leader_at > LONGEST_TIMEOUT_S:
                for job in self._fork_server.kept_ranks:
                    self._fork_server.order(orders.Halt(job=job))
            self._standby_silences = {}
            self._tell_standbys()

    async def _call_silent_leader(self) -> None:
        """Dial a silent leader anew.

        After an outage TCP waits as long again before it resends. A new connection need not.
        """
        while True:
            await asyncio.sleep(self._timeouts.heartbeat_s)
            leader, coordinator = self._leader, self._leading
            if not (leader and coordinator) or leader.silent_s <= self._timeouts.silence_s / 2:
                continue
            if not self._gets_through(leader):
                with suppress(OSError):
                    channel = await self._dial(coordinator, self._timeouts.silence_s / 4)
                    channel.post(orders.StillAlive(self._settings.name))
                    channel.close()

    def _tell_standbys(self, channels: Iterable[Channel[orders.Order]] = ()) -> None:
        """Tell these, or else all. One that may use a copy of the store is shown no testimony."""
        keep_alive = self._keep_alive_for_standbys()
        for channel in channels or self._channels - {self._leader}:
            channel.post(
                keep_alive if self._is_trusted(channel) else replace(keep_alive, seen=None)
            )

    def _keep_alive_for_standbys(self) -> orders.KeepAlive:
        work_s = self._fork_server.own_work_before(self._heard_leader_at)
        return orders.KeepAlive(
            max(work_s, self._shared_work_s),
            self._dead_term,
            self._seen,
            name=self._settings.name,
            misses_leader=self._misses_leader,
            wants_lease=bool(self._hearsay and self._hearsay.wants_lease),
            silent_term=self._term if self._leader and self._misses_leader else 0,
            coordinator=self._settings.coordinator,
        )

    @property
    def _shared_work_s(self) -> float:
        """A new leader could only wait for the old one's machine too, if that has ranks."""
        return self._fork_server.shared_work_before(self._heard_leader_at, self._leaders_machine)

    @property
    def _misses_leader(self) -> bool:
        """A long request would not outlive a change of leader, so it is worth more patience."""
        leader, timeouts = self._leader, self._timeouts
        if leader is None:
            return True
        if self._fork_server.request_work_before(self._heard_leader_at) > timeouts.lease_s:
            return False
        shared_s = min(self._shared_work_s, LONG_STEP_FACTOR * timeouts.silence_s)
        least_s = max(timeouts.lease_s - timeouts.heartbeat_s, shared_s)
        return leader.silent_s >= congested_timeout_s(least_s, leader.round_trip_s)

    def _tell_leader(self, message: orders.NodeAnswer | orders.Heartbeat) -> None:
        if isinstance(message, orders.Failed):
            log.warning("reports a failure (%s): %s", message.cause, message.message)
        elif isinstance(message, orders.Heartbeat):
            message = self._with_notice(message)
        if self._leader:
            self._leader.post(message)
