"""A coordinator's part in keeping track of the etcd ledger's position outside etcd.

`cluster/etcd/witness.py` says what the records are for.
"""

import asyncio
import math
from collections.abc import Callable, Collection
from contextlib import closing, suppress
from typing import NamedTuple

from msgspec.structs import replace

from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.etcd.advice import describe_trouble
from qshard.cluster.etcd.member_status import ASK_S, connect_to_supervisor
from qshard.cluster.etcd.reports import MemberStatus
from qshard.cluster.etcd.witness import SILENT_HEARTBEATS, Testimonies, Testimony
from qshard.cluster.protocol import orders
from qshard.storage.ledger import NOWHERE, Ledger, Position, UnavailableError
from qshard.wire import clock
from qshard.wire.cluster_file import ClusterFile, OwnEtcd
from qshard.wire.errors import AuthenticationError

_LISTENING_HEARTBEATS = 2.5
_LEAST_LISTENING_S = 1.0
"""Twice the longest pause between an agent's calls."""


class _Leading(NamedTuple):
    """What the recorder needs once this coordinator leads."""

    ledger: Ledger
    membership: Membership
    loop: asyncio.AbstractEventLoop


class PositionRecorder:
    """The leader's: has the nodes record the position, first the workers and then the others."""

    def __init__(
        self,
        heartbeat_s: float,
        tell_clients: Callable[[], None],
        identity: Callable[[], str | None],
    ) -> None:
        self.position = NOWHERE
        """The highest that the workers have been given time to record."""
        self._heartbeat_s, self._tell_clients = heartbeat_s, tell_clients
        self._identity = identity
        self._leading: _Leading | None = None
        self._sent = NOWHERE
        self._has_workers = False
        """Whether the last position went to a worker."""

    def record_now(self) -> None:
        """From any thread but the event loop's. Returns when a step may be reported."""
        if self._leading and (self._has_workers or self._workers()):
            recording = self._record(self._leading.ledger.position())
            asyncio.run_coroutine_threadsafe(recording, self._leading.loop).result()

    async def keep_recording(self, ledger: Ledger, membership: Membership) -> None:
        """Between steps too, and for clusters that have no workers."""
        self._leading = _Leading(ledger, membership, asyncio.get_running_loop())
        while True:
            await asyncio.sleep(self._heartbeat_s)
            with suppress(UnavailableError):
                await self._record(await asyncio.to_thread(ledger.position))

    def _machines(self) -> list[Machine]:
        return list(self._leading.membership.machines.values()) if self._leading else []

    def _workers(self) -> list[Machine]:
        return [machine for machine in self._machines() if not machine.hello.is_coordinator]

    async def _record(self, position: Position) -> None:
        if position <= self.position:
            return
        self._sent = max(self._sent, position)
        round_ = _MajorityRound(workers := self._workers())
        self._has_workers = bool(workers)
        for worker in workers:
            worker.channel.post(orders.Record(round_.ticket, self._sent, self._identity()))
        await round_.wait(self._heartbeat_s)
        self.position = max(self.position, position)
        self._tell_clients()
        for machine in self._machines():
            if machine.hello.is_coordinator:
                machine.channel.post(orders.Record(0, self.position, self._identity()))


class _MajorityRound(Round):
    """Settled once most of its machines have succeeded, or all have answered."""

    def hear(self, machine: Machine, answer: orders.NodeAnswer) -> None:
        machine.rounds.pop(self.ticket, None)
        self.awaited.discard(machine)
        if isinstance(answer, orders.Failed):
            self.failures.append((machine, answer))
        succeeded = len(self.answers) - len(self.awaited) - len(self.failures)
        if 2 * succeeded > len(self.answers) or not self.awaited:
            self.settled.set()


class SupervisorLinks:
    """A coordinator's links to etcd's supervisors. Positions go out, and statuses come back."""

    def __init__(self, cluster: ClusterFile, keep_alives: Collection[orders.KeepAlive]) -> None:
        """`keep_alives` is a live view of each connected agent's last."""
        self._cluster, self._keep_alives = cluster, keep_alives
        self._statuses: dict[int, MemberStatus] = {}
        self._from_clients, self._heard_clients_at = NOWHERE, 0.0
        self._from_workers: dict[str, tuple[orders.Witnessed, float]] = {}
        """Of those that have called afresh, with the time."""
        self._asked_at: dict[int, float] = {}
        """When each linked supervisor was last asked. The next question follows its answer."""
        self._listening_since = 0.0

    @property
    def trouble(self) -> str:
        return describe_trouble(self._statuses)

    @property
    def members(self) -> dict[str, str]:
        """The state of each, by its address."""
        states = {number: each.state for number, each in self._statuses.items()}
        return {
            f"{each.host}:{each.etcd_client_port}": states.get(number, "unreachable")
            for number, each in enumerate(self._cluster.coordinators)
            if isinstance(self._cluster.ledger, OwnEtcd)
        }

    def identity(self) -> str | None:
        """Of the ledger that the members serve."""
        ledgers = {one.generation.ledger for one in self._statuses.values() if one.running}
        return ledgers.pop() if len(ledgers) == 1 else None

    def hear_client(self, position: Position) -> None:
        if position >= self._told_by_clients():
            self._from_clients, self._heard_clients_at = position, clock.now()

    def hear_worker(self, said: orders.Witnessed) -> None:
        self._from_workers[said.name] = said, clock.now()

    async def run(self) -> None:
        self._listening_since, members = clock.now(), range(len(self._cluster.coordinators))
        await asyncio.gather(*map(self._keep_linked, members), *map(self._call_if_silent, members))

    def _told_by_clients(self) -> Position:
        is_recent = clock.now() - self._heard_clients_at < self._cluster.timeouts.silence_s
        return self._from_clients if is_recent else NOWHERE

    def _testimonies(self) -> Testimonies:
        """The highest for each ledger."""
        since = clock.now() - self._cluster.timeouts.silence_s
        workers = {name: said for name, (said, at) in self._from_workers.items() if at > since}
        connected = {each.name for each in self._keep_alives}
        nodes: list[orders.KeepAlive | orders.Witnessed] = [*self._keep_alives]
        nodes += (workers[name] for name in workers.keys() - connected)
        heard = [Testimony(a.position, a.ledger, f"node {a.name}") for a in nodes]
        heard.append(Testimony(self._told_by_clients(), None, "a client"))
        highest = {each.ledger: each for each in sorted(heard, key=lambda each: each.position)}
        needed_s = _LISTENING_HEARTBEATS * self._cluster.timeouts.heartbeat_s
        has_listened = clock.now() - self._listening_since > max(needed_s, _LEAST_LISTENING_S)
        of_members = tuple(
            Testimony(one.position, one.generation.ledger, f"coordinator {member}")
            for member, one in self._statuses.items()
            if one.has_history and len(one.addresses) > 1
        )
        return Testimonies(tuple(highest.values()), has_listened, of_members=of_members)

    async def _keep_linked(self, member: int) -> None:
        timeouts = self._cluster.timeouts
        while True:
            try:
                with closing(await connect_to_supervisor(self._cluster, member)) as channel:
                    while True:
                        self._asked_at[member] = clock.now()
                        channel.post(self._testimonies())
                        self._statuses[member] = await channel.receive(timeouts.silence_s)
                        await asyncio.sleep(timeouts.heartbeat_s)
            except OSError as error:
                self._statuses.pop(member, None)
                self._asked_at.pop(member, None)
                await self._try_as_lone(member, error)
            await asyncio.sleep(timeouts.heartbeat_s)

    async def _call_if_silent(self, member: int) -> None:
        heartbeat_s = self._cluster.timeouts.heartbeat_s
        while True:
            await asyncio.sleep(heartbeat_s / 2)
            silent_s = clock.now() - self._asked_at.get(member, math.inf)
            if silent_s > SILENT_HEARTBEATS * heartbeat_s:
                try:
                    await self._testify(self._cluster, member)
                except OSError as error:
                    await self._try_as_lone(member, error)

    async def _try_as_lone(self, member: int, error: OSError) -> None:
        """A supervisor that has the cluster file of its lone time takes itself for member 0."""
        if member and isinstance(error, AuthenticationError):
            alone = replace(self._cluster, coordinators=(self._cluster.coordinators[member],))
            with suppress(OSError):
                await self._testify(alone, 0)

    async def _testify(self, cluster: ClusterFile, member: int) -> None:
        with closing(await connect_to_supervisor(cluster, member)) as channel:
            channel.post(self._testimonies())
            await channel.receive(ASK_S)
