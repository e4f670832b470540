"""Who leads, and which runs wait. Clocks only decide when to try; the ledger decides who wins."""

import asyncio
import logging
import math
from collections.abc import Callable, Collection, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec import field
from msgspec.structs import replace

from qshard.cluster.coordinator.absences import Absences
from qshard.cluster.coordinator.machine_speeds import StoredSpeed
from qshard.cluster.coordinator.membership import Membership
from qshard.cluster.coordinator.node_health import NodeHealth, Quarantine
from qshard.cluster.protocol.orders import KeepAlive, LeaseMark
from qshard.cluster.protocol.seats import LeaseSeats
from qshard.errors import QshardError
from qshard.forecast.measured import Speeds
from qshard.storage.ledger import FencedError, Log, UnavailableError
from qshard.storage.register import Register
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts
from qshard.wire.timeouts import LONGEST_TIMEOUT_S, scaled_timeout_s

T = TypeVar("T")

_LOOKS_PER_HEARTBEAT = 2
_LEASES_WITHOUT_LEDGER = 2

log = logging.getLogger(__name__)


class Lease(LeaseSeats, frozen=True):
    """The newest entry of the cluster's own log: who leads, and what the next leader needs."""

    term: int = field(name="term", default=0)
    leader: int = field(name="leader", default=-1)
    reach: int = field(name="reach", default=0)
    """How many nodes the leader is connected to."""
    queue: tuple[str, ...] = field(name="queue", default=())
    quarantines: tuple[Quarantine, ...] = field(name="sentences", default=())
    drained: tuple[str, ...] = field(name="drained", default=())
    requests: tuple[str, ...] = field(name="requests", default=())
    """The latest drains and lifts, so that a repeat changes nothing."""
    drain_numbers: dict[str, int] = field(name="drain_numbers", default_factory=dict)
    """For each node, the number of its last drain or lift among all of the cluster's."""
    speeds: Speeds | None = field(name="speeds", default=None)
    measured_at: float = field(name="measured_at", default=0.0)
    """In seconds since 1970."""
    machines: tuple[StoredSpeed, ...] = field(name="machines", default=())
    forgotten_number: int = field(name="forgotten_number", default=0)
    """The highest number that has left `drain_numbers`."""
    away_s: dict[str, int] = field(name="away_s", default_factory=dict)
    """For how long each absent machine with a drain, a lift or a quarantine has been away."""
    waiting: tuple[str, ...] = field(name="waiting", default=())
    """The runs of the `queue` that lately had no ranks. A new leader reads the others first."""

    def without_drains_of(self, names: Set[str]) -> "Lease":
        """Return the lease with no trace of these machines' drains and lifts."""
        numbers = dict(self.drain_numbers)
        forgotten = [numbers.pop(name, 0) for name in names]
        return replace(
            self,
            drained=tuple(name for name in self.drained if name not in names),
            drain_numbers=numbers,
            forgotten_number=max([self.forgotten_number, *forgotten]),
        )


class _CutOffWatch:
    """A leader that has lost the network may still renew its lease in a shared folder."""

    def __init__(self, heartbeat_s: float, looks_per_heartbeat: int) -> None:
        self._tick_s, self._looks_per_heartbeat = (
            heartbeat_s / looks_per_heartbeat,
            looks_per_heartbeat,
        )
        self._reached_at: dict[int, float] = {}
        self._looks = 0

    def is_cut_off(self, lease: Lease, keep_alives: Collection[KeepAlive]) -> bool:
        """Whether most of its nodes have missed it at two heartbeats in a row. Call at each look.

        Those that it has lately given up still count, or a minority could pass for most. Idle
        nodes do not outvote one that would sooner wait, as one does with a long request.
        """
        now = self._reached_at[lease.reach] = clock.now()
        nodes = max(n for n, at in self._reached_at.items() if now - at <= LONGEST_TIMEOUT_S)
        missing = sum(each.silent_term == lease.term for each in keep_alives)
        self._looks = self._looks + 1 if 2 * missing > nodes else 0
        work_s = max((each.work_s for each in keep_alives if not each.misses_leader), default=0.0)
        is_worth_it = self._looks * self._tick_s >= scaled_timeout_s(0.0, work_s)
        return self._looks > self._looks_per_heartbeat and is_worth_it


class LeaseWatch:
    """Decides, from one look at the lease to the next, when a standby tries to take over."""

    def __init__(self, timeouts: Timeouts, looks_per_heartbeat: int) -> None:
        self.unchanged_s = 0.0
        self._lease_s = timeouts.lease_s
        self._cut_off = _CutOffWatch(timeouts.heartbeat_s, looks_per_heartbeat)
        self._number: int | None = None
        self._outreached_s = self._in_flight_s = 0.0

    def is_due(
        self,
        seen: Lease,
        number: int,
        since_s: float,
        reach: int,
        keep_alives: Collection[KeepAlive],
    ) -> bool:
        """Take in the entry with this `number`, which was read `since_s` after the last look."""
        self.unchanged_s = self.unchanged_s + since_s if number == self._number else 0.0
        # A leader that reaches the ledger but few of the nodes is of no use.
        self._outreached_s = self._outreached_s + since_s if reach > 1.5 * seen.reach else 0.0
        self._number, lease_s = number, self._lease_s
        waited_s = max(self.unchanged_s, self._outreached_s)
        work_s = max((keep_alive.work_s for keep_alive in keep_alives), default=0.0)
        # Work that ends during the wait may have been finished by a leader that is back.
        in_flight_s = self._in_flight_s = (
            min(self._in_flight_s, max(work_s, waited_s + lease_s)) if waited_s else work_s
        )
        dead_leader_votes = sum(keep_alive.dead_term == seen.term for keep_alive in keep_alives)
        # Ranks that train outlive a leader, so one that is not heard is not waited for.
        is_missed = 2 * sum(each.misses_leader for each in keep_alives) >= max(1, seen.reach)
        return (
            2 * dead_leader_votes >= max(1, seen.reach)
            or self._cut_off.is_cut_off(seen, keep_alives)
            or self.unchanged_s >= scaled_timeout_s(lease_s, 0.0 if is_missed else in_flight_s)
            or self._outreached_s >= scaled_timeout_s(lease_s / 2, in_flight_s)
        )


class Election:
    """The leadership of a private cluster: there is no rival, and no queue outlives the command."""

    def __init__(self) -> None:
        self.lease = Lease()
        self.last_reach = 0
        """How many nodes the leader before this one was connected to."""
        self.complaint = ""
        """What is wrong with the ledger, as this coordinator last found."""
        self.known_since = -math.inf
        """Before this, the agents could not know that this coordinator may lead."""
        self.known_to_all_at = -math.inf
        """By then, each node has read in the store that this coordinator leads."""

    @property
    def mark(self) -> LeaseMark | None:
        """The last entry of a store's lease that this coordinator knows. None while it rests."""
        return None

    def word(self, keep_alive: KeepAlive) -> KeepAlive:
        """Add to a keep-alive what the agents cannot find in the cluster file."""
        return keep_alive

    async def win(
        self,
        keep_alives: Collection[KeepAlive] = (),
        require_ledger: Callable[[], None] = lambda: None,
    ) -> None:
        """Returns when this coordinator leads. `keep_alives` is a live view of each agent's last.

        `require_ledger` raises if this coordinator's ledger may not be the cluster's.
        """

    async def hold(self, membership: Membership, health: NodeHealth) -> None:
        """Raises when it no longer does."""
        await asyncio.Event().wait()

    async def set_queue(self, queue: tuple[str, ...]) -> None:
        """Raises unless this coordinator still leads, and the next one will find this queue."""

    async def dismiss_standbys(self) -> None:
        """Do nothing, unless this coordinator has appointed them."""

    async def skip_to(self, term: int) -> None:
        """End this leadership, so that the next has a later term. Raises unless it still leads."""
        await self.set_queue(self.lease.queue)
        self.lease = replace(self.lease, term=max(term, self.lease.term))
        await self.set_queue(self.lease.queue)


class LedgerElection(Election):
    """The leader writes its lease again at every heartbeat, and standbys watch for that."""

    def __init__(
        self, ledger_log: Log, index: int, rivals: int, reach: Callable[[], int], timeouts: Timeouts
    ) -> None:
        super().__init__()
        self.entry_number = -1
        """Of this coordinator's last entry that is known to be committed."""
        self._register = Register(ledger_log, Lease)
        self._index, self._rivals, self._reach, self._timeouts = index, rivals, reach, timeouts
        self._thread = ThreadPoolExecutor(1)
        self._wanted, self._stored_call = (0, self.lease), 0
        """The number and lease of the last call of `set_queue`, and the last that is stored."""

    async def win(
        self,
        keep_alives: Collection[KeepAlive] = (),
        require_ledger: Callable[[], None] = lambda: None,
    ) -> None:
        tick_s = self._timeouts.heartbeat_s / _LOOKS_PER_HEARTBEAT
        watch = LeaseWatch(self._timeouts, _LOOKS_PER_HEARTBEAT)
        while True:
            try:
                seen = await self._in_thread(self._register.load) or Lease()
                is_due = watch.is_due(
                    seen, self._register.number, tick_s, self._reach(), keep_alives
                )
                is_vacant = seen.leader in (-1, self._index) or not self._rivals
                if (is_vacant or is_due) and await self._take(seen, require_ledger):
                    return
                self.complaint = ""
            except QshardError as error:
                self._complain(error)
            await asyncio.sleep(tick_s)

    async def hold(self, membership: Membership, health: NodeHealth) -> None:
        limit_s = least_s = _LEASES_WITHOUT_LEDGER * self._timeouts.lease_s
        renewed_at = membership.lease_renewed_at = clock.now()
        term, absences = self.lease.term, Absences(self.lease.away_s, clock.now())
        while not self._rivals or clock.now() - renewed_at < limit_s:
            await asyncio.sleep(self._timeouts.heartbeat_s)
            if self.lease.term != term:
                await self.set_queue(self.lease.queue)
                raise FencedError(f"a run has term {self.lease.term}, so a later one must begin")
            self._review_machines(membership, health, absences)
            self._appoint(membership)
            try:
                async with asyncio.timeout(least_s):
                    await self.set_queue(self.lease.queue)
                renewed_at = membership.lease_renewed_at = clock.now()
                self.complaint = ""
            except (UnavailableError, TimeoutError) as error:
                self.complaint = str(error)
                log.warning("cannot renew the lease: %s", str(error) or "no answer")
            if any(not each.settled.is_set() for each in membership.in_flight.values()):
                # Ranks need no ledger, and may be what congests it. A successor would take them.
                renewed_at = clock.now()
            limit_s = scaled_timeout_s(least_s, membership.work_before(renewed_at))
        raise FencedError(
            f"the ledger was out of reach for {round(limit_s, 1):g} s, so another may lead"
        )

    async def set_queue(self, queue: tuple[str, ...]) -> None:
        self.lease = replace(self.lease, reach=self._reach(), queue=queue)
        self._wanted = (number := self._wanted[0] + 1), self.lease
        await self._in_thread(partial(self._store_up_to, number))

    async def _take(self, seen: Lease, require_ledger: Callable[[], None]) -> bool:
        """Try to write the entry after `seen`, and so begin a term."""
        await self._in_thread(require_ledger)
        self.last_reach, self.lease = seen.reach, self._succeeding(seen)
        with suppress(FencedError):
            await self._in_thread(lambda: self._register.store(self.lease))
            self.complaint, self.entry_number = "", self._register.number
            return True
        return False

    def _succeeding(self, seen: Lease) -> Lease:
        return replace(seen, term=seen.term + 1, leader=self._index, reach=self._reach())

    def _appoint(self, membership: Membership) -> None:
        """Do nothing, since the cluster file names the standbys."""

    def _complain(self, error: QshardError) -> None:
        if str(error) != self.complaint:
            self.complaint = str(error)
            log.warning("waiting for the ledger: %s", error)

    def _review_machines(
        self, membership: Membership, health: NodeHealth, absences: Absences
    ) -> None:
        """Forget the machines that have gone, and put what is known of the others in the lease."""
        now = clock.now()
        known = membership.names | health.names | self.lease.drain_numbers.keys()
        gone = absences.find_gone(known - membership.machines.keys(), membership.drained, now)
        for name in sorted(gone):
            membership.forget_machine(name)
            health.forget_machine(name)
        lease, quarantines = self.lease.without_drains_of(gone), health.quarantines(now)
        named = {*lease.drained, *lease.drain_numbers, *(record.name for record in quarantines)}
        self.lease = replace(
            lease,
            quarantines=quarantines,
            machines=health.speeds.stored(now),
            away_s=absences.away_s(named, now),
        )

    def _store_up_to(self, call: int) -> None:
        """Write the latest lease, so that all calls that have waited together share one write."""
        if self._stored_call < call:
            latest, lease = self._wanted
            self._store(lease)
            self._stored_call = latest

    def _store(self, lease: Lease) -> None:
        """Store the lease only after this coordinator's own entry, so one that lost stays out.

        A write of its own whose outcome was unknown may have taken the number, so it looks again.
        """
        for _ in range(2):
            if self._register.is_ours:
                with suppress(FencedError):
                    self._register.store(lease)
                    self.entry_number = self._register.number
                    return
                self._register.load()
        raise FencedError(f"another coordinator has ended term {lease.term}")

    def _in_thread(self, call: Callable[[], T]) -> "asyncio.Future[T]":
        return asyncio.get_running_loop().run_in_executor(self._thread, call)
