"""The election of a cluster that lives in a store, in which any node may lead.

The lease names the leader and the standbys that it has appointed. Only those use the store while
all is well, and the agents follow them as they would a cluster file's coordinators. Any other
coordinator reads the lease only when its own agent hears none of them.
"""

import asyncio
import logging
import math
import random
from collections.abc import Callable, Collection
from contextlib import suppress

from msgspec import Struct, field
from msgspec.structs import replace

from qshard.cluster.coordinator.election import Lease, LeaseWatch, LedgerElection
from qshard.cluster.coordinator.membership import Membership
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol.orders import Endpoint, KeepAlive, LeaseMark
from qshard.cluster.protocol.seats import DownOrder, down_orders, secret_mark
from qshard.errors import QshardError
from qshard.storage.ledger import LEASE_LOG, DamagedError, FencedError, Ledger
from qshard.storage.register import Register
from qshard.wire import clock
from qshard.wire.timeouts import scaled_timeout_s

STANDBYS = 2
_RALLY_LOG = "rally"
_LOOKS_A_HEARTBEAT = 32
"""By all nodes that have lost the coordinators together, as far as `lease_s` allows."""
_POLLS_PER_HEARTBEAT = 4
"""Of what its own agent has said, by a coordinator that rests."""

log = logging.getLogger(__name__)


class _Rally(Struct, frozen=True):
    """Where the nodes gather that cannot reach the coordinators of a term."""

    term: int = field(name="term")
    seat: Endpoint = field(name="seat")


class StoreElection(LedgerElection):
    """`on_news` is called when the agents should be given a new `word`, and `end_node` when
    the store holds a `cluster down` for this node.

    A leader that cannot reach the store stays. If others can, they replace it.
    """

    def __init__(
        self,
        ledger: Ledger,
        settings: NodeSettings,
        reach: Callable[[], int],
        on_news: Callable[[], None] = lambda: None,
        end_node: Callable[[], None] = lambda: None,
    ) -> None:
        super().__init__(ledger.cluster_log(LEASE_LOG), 0, 0, reach, settings.cluster.timeouts)
        assert settings.seat
        self._settings, self._on_news = settings, on_news
        self._ledger, self._end_node = ledger, end_node
        self._seat: Endpoint = settings.seat.host, settings.seat.port
        self._may_lead = settings.coordinator is not None
        self._rallies = Register(ledger.cluster_log(_RALLY_LOG), _Rally)
        self._rally: _Rally | None = None
        """The last one read that is for the present term."""
        self._is_rallying = False
        self._most_standbys = STANDBYS
        self._seats: tuple[Endpoint, ...] = ()
        self._on_duty_at = -math.inf
        """When the store last showed that this coordinator leads or stands by."""
        self._random = random.Random(settings.instance)
        self._read: LeaseMark | None = None

    @property
    def mark(self) -> LeaseMark | None:
        has_won = self.entry_number >= 0
        return LeaseMark(self.lease.holder, self.entry_number) if has_won else self._read

    def word(self, keep_alive: KeepAlive) -> KeepAlive:
        is_on_duty = clock.now() - self._on_duty_at < self._timeouts.lease_s
        return replace(keep_alive, seats=self._seats, is_on_duty=is_on_duty, lease=self.mark)

    async def win(
        self,
        keep_alives: Collection[KeepAlive] = (),
        require_ledger: Callable[[], None] = lambda: None,
    ) -> None:
        def own_agent() -> KeepAlive:
            said = (each for each in keep_alives if each.name == self._settings.name)
            return next(said, KeepAlive())

        while True:
            if not own_agent().wants_lease:
                self._publish((), is_on_duty=False)
                self.complaint, self._read = "", None
                await asyncio.sleep(self._timeouts.heartbeat_s / _POLLS_PER_HEARTBEAT)
                continue
            self._read = self._read or LeaseMark()
            try:
                if await self._watch(keep_alives, own_agent, require_ledger):
                    return
            except QshardError as error:  # The watch begins anew, so an outage deposes nobody.
                self._complain(error)
                await asyncio.sleep(self._pause_s(self._register.value or Lease()))

    async def hold(self, membership: Membership, health: NodeHealth) -> None:
        membership.own_seat = self._seat
        await super().hold(membership, health)

    async def set_queue(self, queue: tuple[str, ...]) -> None:
        await super().set_queue(queue)
        self._publish(self.lease.seats, is_on_duty=True)

    async def dismiss_standbys(self) -> None:
        """Leave the lease to this node's next coordinator, which then has `lease_s` to start."""
        self._most_standbys, self.lease = 0, replace(self.lease, seats=(self._seat,))
        with suppress(QshardError, TimeoutError):
            async with asyncio.timeout(self._timeouts.heartbeat_s):
                await self.set_queue(self.lease.queue)

    async def _watch(
        self,
        keep_alives: Collection[KeepAlive],
        own_agent: Callable[[], KeepAlive],
        require_ledger: Callable[[], None],
    ) -> bool:
        """Read the lease until this coordinator has won it, or has no more reason to."""
        watch, term = LeaseWatch(self._timeouts, looks_per_heartbeat=1), None
        pause_s = unreached_s = 0.0
        while True:
            seen = await self._in_thread(self._register.load) or Lease()
            self.complaint, own = "", own_agent()
            self._read = LeaseMark(seen.holder, self._register.number)
            if own.misses_leader and await self._in_thread(self._is_ordered_down):
                self._end_node()
                await asyncio.sleep(self._timeouts.heartbeat_s)
                return False
            if seen.term != term or not own.misses_leader:
                term, unreached_s, self._rally, self._is_rallying = seen.term, 0.0, None, False
            is_due = watch.is_due(seen, self._register.number, pause_s, self._reach(), keep_alives)
            if not self._stands_by(seen):  # Few agents call it, so only the lease's age counts.
                work_s = 0.0 if own.misses_leader else own.work_s
                is_due = watch.unchanged_s >= scaled_timeout_s(self._timeouts.lease_s, work_s)
            is_vacant = seen.leader == -1 or seen.holder in ("", self._settings.instance)
            if self._may_lead and (is_due or is_vacant):
                if await self._take(seen, require_ledger):
                    return True
                pause_s = 0.0
                continue
            if unreached_s >= self._timeouts.lease_s and self._seat not in seen.seats[1:]:
                unreached_s = await self._gather(seen, unreached_s)
            rallies = [self._seat] * self._is_rallying + ([self._rally.seat] if self._rally else [])
            self._publish((*seen.seats, *rallies), is_on_duty := self._stands_by(seen))
            pause_s = self._timeouts.heartbeat_s if is_on_duty else self._pause_s(seen)
            await asyncio.sleep(pause_s)
            if not (is_on_duty or own_agent().wants_lease):
                self._rally = None
                return False
            unreached_s += pause_s

    def _is_ordered_down(self) -> bool:
        order = down_orders(self._ledger).value or DownOrder()
        return order.stamp > self._settings.down_stamp and order.lease == self._register.number

    def _stands_by(self, seen: Lease) -> bool:
        return self._may_lead and (self._is_rallying or self._seat in seen.seats[1:])

    async def _gather(self, seen: Lease, unreached_s: float) -> float:
        """Find where the nodes gather that cannot reach the lease's holder, or have them come here.

        That node then stands by, and takes over if it reaches far more of them. Returns the time
        for which nobody was reached, which is set back whenever there is another node to try.
        """
        found, lease_s = None, self._timeouts.lease_s
        with suppress(DamagedError):
            found = await self._in_thread(self._rallies.load)
        if found and found.term == seen.term and found != self._rally:
            self._rally = found
            return lease_s
        is_in_vain = self._rally is None or unreached_s >= 2 * lease_s
        if is_in_vain and self._may_lead and not self._is_rallying:
            log.warning(
                "cannot reach the leader at %s:%d, and gathers the nodes that cannot either. If "
                "that lasts, check the firewall, and each node's --advertise",
                *seen.seats[0],
            )
            rally = _Rally(seen.term, self._seat)
            with suppress(FencedError):
                await self._in_thread(lambda: self._rallies.store(rally))
                self._rally, self._is_rallying = rally, True
        return unreached_s

    async def _take(self, seen: Lease, require_ledger: Callable[[], None]) -> bool:
        if not (was_known := self._stands_by(seen)):  # A client may see the lease before it is won.
            self.known_to_all_at = clock.now() + 2 * self._least_pause_s(seen)
        if has_won := await super()._take(seen, require_ledger):
            self.known_since = -math.inf if was_known else clock.now()
            self._publish(self.lease.seats, is_on_duty=True)
        return has_won

    def _succeeding(self, seen: Lease) -> Lease:
        return replace(
            super()._succeeding(seen),
            seats=(self._seat, *(seat for seat in seen.seats[1:] if seat != self._seat)),
            holder=self._settings.instance,
            secret_mark=secret_mark(self._settings.cluster),
        )

    def _appoint(self, membership: Membership) -> None:
        """Keep the standbys that are sound and stay, and replace the others, in other zones."""
        ranked = [
            (
                membership.is_overdue(machine),
                membership.deadline_of(machine) < math.inf,
                seat not in self.lease.seats,
                bool(machine.hello.slots),
                seat,
                machine.zone,
            )
            for machine in membership.machines.values()
            if (seat := machine.hello.seat) and seat != self._seat
        ]
        standbys: list[Endpoint] = []
        taken = {self._settings.zone}
        while ranked and len(standbys) < self._most_standbys:
            best = min(ranked, key=lambda row: (*row[:2], row[-1] in taken, *row[2:]))
            ranked.remove(best)
            standbys.append(best[-2])
            taken.add(best[-1])
        self.lease = replace(self.lease, seats=(self._seat, *sorted(standbys)))

    def _pause_s(self, seen: Lease) -> float:
        """Draw the time until the next look. The more nodes may be looking, the longer it is."""
        return self._least_pause_s(seen) * self._random.uniform(1, 2)

    def _least_pause_s(self, seen: Lease) -> float:
        heartbeats = max(0.5, seen.reach / _LOOKS_A_HEARTBEAT)
        return min(heartbeats * self._timeouts.heartbeat_s, self._timeouts.lease_s)

    def _publish(self, seats: tuple[Endpoint, ...], is_on_duty: bool) -> None:
        self._on_duty_at = clock.now() if is_on_duty else -math.inf
        before, self._seats = self._seats, tuple(dict.fromkeys(seats))
        if self._seats != before:
            self._on_news()
