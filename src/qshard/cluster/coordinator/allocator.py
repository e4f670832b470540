"""The leader's queue of claims. It allocates again whenever a claim or a machine changes."""

import asyncio
from collections.abc import Callable
from typing import NoReturn

from qshard.cluster.coordinator.allocation import allocate
from qshard.cluster.coordinator.assignment import Offer
from qshard.cluster.coordinator.claim import Claim
from qshard.cluster.coordinator.membership import Machine, Membership
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.wire import clock


class Allocator:
    """Applies `allocate` to the live machines, and calls back the jobs that may have to act."""

    def __init__(self, membership: Membership, health: NodeHealth) -> None:
        self.claims: dict[Claim, Callable[[], None]] = {}
        """With the function to call after each allocation."""
        self._membership, self._health = membership, health
        self._changes = membership.changes
        self._is_due = False

    def update_soon(self) -> None:
        """Changes that come together share one allocation."""
        if not self._is_due:
            self._is_due = True
            asyncio.get_running_loop().call_soon(self.update_if_due)

    def update_now(self) -> None:
        self._is_due = True
        self.update_if_due()

    def update_if_due(self) -> None:
        if not self._is_due:
            return
        self._is_due = False
        if self._changes != self._membership.changes:
            self._changes = self._membership.changes
            for claim in self.claims:
                claim.size_again()
        capacity = {each.name: offer_of(each) for each in self._membership.having("ready")}
        strikes = {name: int(self._health.strikes(name)) for name in capacity}
        slowness = dict.fromkeys(capacity, 1.0) | self._health.speeds.slownesses(clock.now())
        zones = {name: self._membership.machines[name].zone for name in capacity}
        allocate(self.claims, capacity, strikes, slowness, zones)
        for callback in list(self.claims.values()):
            callback()

    def note_machines(self) -> None:
        """Call before a demand is made, so that only later changes of the machines outdate it."""
        if self._changes != self._membership.changes:
            self.update_now()

    async def keep_updating(self, interval_s: float) -> NoReturn:
        """Free memory changes unannounced."""
        while True:
            began = clock.now()
            await self._membership.await_change(interval_s)
            if self.claims:
                self.update_soon()
            await asyncio.sleep(max(0.0, interval_s / 20 - (clock.now() - began)))


def offer_of(machine: Machine) -> Offer:
    return Offer(machine.hello.slots, machine.hello.cores, machine.heartbeat.memory_bytes)
