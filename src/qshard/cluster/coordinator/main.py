"""A coordinator process: stands by, leads for one term, and exits.

Nothing of a term is ever tidied up. The supervisor starts a fresh process.
"""

import asyncio
import logging
import os
import socket
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from msgspec.structs import replace

from qshard import __version__, codec
from qshard.cluster.coordinator.alarm import Alarm, RolledBackError
from qshard.cluster.coordinator.call_handler import CallHandler
from qshard.cluster.coordinator.clones import CloneGuard
from qshard.cluster.coordinator.election import Election, LedgerElection
from qshard.cluster.coordinator.failure import NotYetError
from qshard.cluster.coordinator.high_water_marks import (
    CountedMarks,
    RaftMarks,
    StoreMarks,
)
from qshard.cluster.coordinator.membership import Membership
from qshard.cluster.coordinator.outbox import Outbox
from qshard.cluster.coordinator.recording import record_on_most
from qshard.cluster.coordinator.roll_call import RollCall
from qshard.cluster.coordinator.sharing import Challenge, SharingProof
from qshard.cluster.coordinator.store_election import StoreElection
from qshard.cluster.coordinator.supervisor_links import SupervisorLinks
from qshard.cluster.coordinator.witnesses import Witnesses
from qshard.cluster.etcd.witness import HIGH_WATER_FILE, Testimony, recall
from qshard.cluster.node.children import keep_alive_until_hangup
from qshard.cluster.node.heap import map_large_buffers
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.kernels import KernelHolders, KernelRequest
from qshard.cluster.protocol.options import JobOptions
from qshard.cluster.protocol.releases import MixedReleasesError
from qshard.cluster.protocol.seats import OTHER_STORE
from qshard.errors import QshardError
from qshard.storage.backends import open_ledger
from qshard.storage.etcd.generation_record import read_record
from qshard.storage.ledger import (
    LEASE_LOG,
    NOWHERE,
    FencedError,
    Ledger,
    StoreLedger,
    TalliedLedger,
    UnavailableError,
    WitnessedLedger,
    is_answering,
)
from qshard.storage.shard_owner import UNSHARED, find_owner
from qshard.storage.store.opening import open_store, require_store
from qshard.wire import clock
from qshard.wire.channel import Channel, listen
from qshard.wire.cluster_file import ClusterFile, Store, Timeouts
from qshard.wire.errors import WireError
from qshard.wire.many_connections import run_collecting, run_with_many_connections

_TERM_IS_OVER = 75
_FROM_AGENTS = (
    orders.KeepAlive
    | orders.StillAlive
    | orders.Relayed
    | orders.Welcome
    | orders.Hello
    | orders.Heartbeat
    | orders.Leaving
    | orders.NodeAnswer
)
_FROM_CLIENTS = calls.Greeting | calls.PositionReport | calls.Call
_INCOMING = _FROM_CLIENTS | Challenge | KernelRequest | _FROM_AGENTS
_FOR_EVER_S = 1e6
_MOST_TOLD_AT_ONCE, _SLACK_BEATS = 1500, 5
_GATHERING_S = 1.5
"""For the nodes to reach a coordinator that has just started. They dial twice a second."""

log = logging.getLogger(__name__)


def main(settings: NodeSettings, supervisor: socket.socket) -> None:
    map_large_buffers()
    run = run_collecting if settings.private else run_with_many_connections
    run(CoordinatorProcess(settings).run(supervisor))


async def _note_runs(ledger: TalliedLedger) -> None:
    """Guard the runs that came with a copy or from an earlier release, and then rest."""
    with suppress(UnavailableError):
        await asyncio.to_thread(ledger.raise_tallies)
    await asyncio.Event().wait()


class CoordinatorProcess:
    """Serves agents and clients on one port, and schedules their jobs while it leads.

    Its clock, connections and threads are those of its event loop.
    """

    def __init__(
        self,
        settings: NodeSettings,
        open_ledger: Callable[[ClusterFile], WitnessedLedger] = open_ledger,
        end_process: Callable[[int], NoReturn] = os._exit,
        open_store: Callable[[Store, Timeouts], StoreLedger] = open_store,
    ) -> None:
        self._open_ledger, self._open_store = open_ledger, open_store
        self._end_process = end_process
        self._settings, self._timeouts = settings, settings.cluster.timeouts
        self._agents: dict[Channel[Any], orders.KeepAlive] = {}
        """For each, what it last said of another coordinator's lead."""
        self._heard_at: dict[str, float] = {}
        """When each machine was last heard, other than as a follower of this coordinator."""
        self._connections: Counter[str] = Counter()
        """How many of `_agents` each machine has."""
        self._work_s = clock.Throttled(self._longest_work_s, self._timeouts.heartbeat_s / 4)
        self._roll_call = RollCall(settings.name, self._agents, self._timeouts)
        self._callers: set[Channel[Any]] = set()
        self._term, self._started_at = 0, 0.0
        self._election = Election()
        self._witnesses = Witnesses(settings)
        self._supervisors = SupervisorLinks(settings.cluster, self._witnesses)
        self._alarm: Alarm | None = None
        self._owner = UNSHARED
        self._led_ledger: Ledger | None = None
        self._proof: SharingProof | None = None
        self._leading: tuple[Membership, CallHandler] | None = None

    async def run(self, supervisor: socket.socket) -> None:
        await self._exit_after_first(self._start(supervisor))

    async def _start(self, supervisor: socket.socket) -> None:
        cluster, own = self._settings.cluster, self._settings.own_coordinator
        assert own
        await listen(
            self._serve,
            cluster.listen,
            own.port,
            key=cluster.key,
            label=orders.LABEL,
            kind=_INCOMING,
            timeout_s=self._timeouts.connect_s,
        )
        self._started_at = clock.now()
        beating = keep_alive_until_hangup(supervisor, self._timeouts.heartbeat_s)
        if not self._settings.private:
            recorded = await asyncio.to_thread(recall, Path(self._settings.folder, HIGH_WATER_FILE))
            self._witnesses.hear(f"node {self._settings.name}", recorded)
        leading = self._lead_store(cluster.store) if cluster.store else self._lead()
        await self._exit_after_first(beating, self._send_periodically(), leading)

    async def _lead_store(self, store: Store) -> NoReturn:
        """Lead a cluster that lives in a store.

        A coordinator that objects to the store holds the lease all the same, and serves nobody.
        So clients find it and hear why, and no node that knows less can lead.
        """
        node = self._settings
        ledger = await asyncio.to_thread(self._open_store, store, self._timeouts)
        election = StoreElection(ledger, node, self._agents.__len__, self._tell_all, self._end_node)
        alarm = Alarm(node, ledger, StoreMarks(ledger), self._witnesses)
        self._election, self._alarm = election, alarm
        alarm.inherit_objection()

        async def lead() -> None:
            await election.win(self._agents.values(), partial(require_store, store, ledger))
            holding = self._hold(ledger, first=alarm.await_consent())
            await self._exit_after_first(holding, _note_runs(ledger))

        await self._exit_after_first(alarm.keep_obeying(), lead())

    async def _lead(self) -> None:
        cluster, index = self._settings.cluster, self._settings.coordinator
        assert index is not None
        if self._settings.private:
            await self._hold(None)
        ledger = await asyncio.to_thread(self._open_ledger, cluster)
        rivals, reach = len(cluster.coordinators) - 1, self._agents.__len__
        leases = ledger.cluster_log(LEASE_LOG)
        self._election = LedgerElection(leases, index, rivals, reach, self._timeouts)
        node = self._settings
        if cluster.members:
            await self._lead_own_etcd(ledger)
        proof = self._proof = SharingProof(cluster, index, ledger, Path(node.folder))
        marks = CountedMarks(ledger)
        alarm = self._alarm = Alarm(node, ledger, marks, self._witnesses)

        def require_ledger() -> None:
            proof.require()
            marks.found()
            alarm.check()

        await proof.challenge_others()
        await self._exit_after_first(
            proof.keep_challenging(), alarm.keep_obeying(), self._elect(ledger, require_ledger)
        )

    async def _lead_own_etcd(self, ledger: WitnessedLedger) -> NoReturn:
        from qshard.storage.etcd.access import own_client  # TLS takes long to import.

        node, cluster = self._settings, self._settings.cluster
        record = partial(read_record, await asyncio.to_thread(own_client, cluster))
        alarm = self._alarm = Alarm(node, ledger, RaftMarks(ledger, record), self._witnesses)
        await asyncio.sleep(self._started_at + _GATHERING_S - clock.now())
        await self._exit_after_first(
            self._supervisors.run(), alarm.keep_obeying(), self._elect(ledger, alarm.check)
        )

    async def _elect(self, ledger: WitnessedLedger, require_ledger: Callable[[], None]) -> None:
        shared = self._settings.cluster.shard_folder
        clones = CloneGuard(shared, self._timeouts) if shared else None

        def prepare() -> None:
            require_ledger()
            record = self._alarm.record if self._alarm else None
            self._owner = find_owner(self._settings.cluster, ledger, record)
            if clones:
                self._owner = clones.owner_of(ledger, self._owner)

        if self._alarm:
            self._alarm.inherit_objection()
        await self._election.win(self._agents.values(), prepare)
        await self._exit_after_first(self._hold(ledger, clones), _note_runs(ledger))

    async def _hold(
        self,
        ledger: Ledger | None,
        clones: CloneGuard | None = None,
        first: Awaitable[None] | None = None,
    ) -> NoReturn:
        """Renew the lease, and do a leader's duties once `first` has ended."""
        election, membership = self._election, Membership(self._timeouts, self._heard_at)
        membership.listening_since = max(self._started_at, election.known_since)
        membership.expected, self._led_ledger = election.last_reach, ledger
        membership.on_leaving = self._roll_call.note_end
        handler = CallHandler(
            self._settings,
            ledger,
            membership,
            election,
            lambda: (self._supervisors.members, self._trouble),
            self._owner,
        )

        async def serve() -> None:
            if first:
                await first
            term = election.lease.term
            duties = [membership.await_successor(), self._schedule(term, membership, handler)]
            if ledger:
                duties += handler.keep_removing_deleted(), handler.keep_reading_runs()
            if ledger and clones and isinstance(election, LedgerElection):
                duties.append(clones.keep_noting(ledger, self._owner, election, membership))
            if self._supervisors.members:
                duties.append(handler.keep_warning())
            if self._alarm:
                duties.append(self._keep_checking(self._alarm, membership))
            await self._exit_after_first(*duties)

        await self._exit_after_first(election.hold(membership, handler.scheduler.health), serve())

    async def _keep_checking(self, alarm: Alarm, membership: Membership) -> NoReturn:
        record = partial(record_on_most, membership, self._timeouts.heartbeat_s)
        try:
            await alarm.keep_checking(record)
        except RolledBackError:
            await self._election.dismiss_standbys()
            raise

    async def _schedule(self, term: int, membership: Membership, handler: CallHandler) -> None:
        log.info("leads in term %d", term)

        def welcome() -> None:
            self._term, self._leading = term, (membership, handler)
            for agent in self._agents:
                agent.post(self._welcome)

        async def inherit() -> None:
            await handler.inherit_queue(welcome)
            await handler.keep_trying_unreadable()

        await asyncio.gather(inherit(), handler.scheduler.run())

    @property
    def _welcome(self) -> orders.Welcome:
        name, cluster, mark = self._settings.name, self._settings.cluster, self._election.mark
        return orders.Welcome(self._term, name, cluster.etcd_members, mark, cluster.shares_shards)

    @property
    def _trouble(self) -> str:
        """What is wrong with the ledger. etcd's supervisors know more than its clients' errors."""
        known = self._supervisors.trouble, self._alarm.objection if self._alarm else ""
        complaint = self._election.complaint or (self._alarm.complaint if self._alarm else "")
        return ". ".join(filter(None, known)) or complaint

    @property
    def _keep_alive(self) -> orders.KeepAlive:
        return self._election.word(orders.KeepAlive(trouble=self._trouble))

    def _tell_all(self) -> None:
        keep_alive = codec.encode(self._keep_alive)
        for channel in self._agents:
            channel.post(keep_alive)

    def _end_node(self) -> None:
        for channel, said in self._agents.items():
            if said.name == self._settings.name:
                channel.post(orders.Shutdown(is_under_way=True))

    async def _send_periodically(self) -> None:
        """Show all that this coordinator lives. Very many agents take turns, if timeouts allow."""
        timeouts, told = self._timeouts, set[Channel[Any]]()
        may_halve = min(timeouts.lease_s, timeouts.silence_s) >= _SLACK_BEATS * timeouts.heartbeat_s
        while True:
            await asyncio.sleep(timeouts.heartbeat_s)
            is_halved = may_halve and len(self._agents) > _MOST_TOLD_AT_ONCE
            word = self._keep_alive
            messages = dict.fromkeys([*self._agents, *self._callers], codec.encode(word))
            # The leader's machines are the ledger's witnesses.
            seen = self._alarm.testimony if self._alarm else None
            is_awaited = bool(self._leading and self._leading[1].scheduler.has_waiting_job)
            high_water = codec.encode(replace(word, seen=seen, has_waiting_job=is_awaited))
            for machine in self._leading[0].machines.values() if self._leading else ():
                messages[machine.channel] = high_water
                if machine.is_cadence_halved != is_halved:
                    machine.is_cadence_halved = is_halved
                    machine.channel.post(orders.Cadence(is_halved))
            if is_halved:
                can_wait = [channel for channel in self._agents if channel in told]
                for channel in can_wait[: len(self._agents) // 2]:
                    del messages[channel]
            told = set(messages)
            for channel, message in messages.items():
                channel.post(message)
            if not self._leading:
                self._tell_own_agent()

    def _tell_own_agent(self) -> None:
        """Tell this node's agent which machines this standby hears.

        It passes that on to the leader.
        """
        silences = {name: clock.now() - at for name, at in self._heard_at.items()}
        for channel, said in self._agents.items():
            if said.name == self._settings.name:
                channel.post(orders.KeepAlive(silences=silences))

    async def _serve(self, channel: Channel[Any]) -> None:
        known = self._election.mark
        first = await channel.receive(self._timeouts.silence_s)
        shown = first.lease if isinstance(first, orders.Shutdown) else None
        if isinstance(first, calls.Greeting) and first.release == __version__:
            first = await channel.receive(self._timeouts.silence_s)
            if isinstance(first, orders.KeepAlive):
                shown, first = first.lease, await channel.receive(self._timeouts.silence_s)
        elif isinstance(first, _FROM_CLIENTS) and not isinstance(first, orders.Shutdown):
            await self._turn_away(channel, first)
            return
        if shown and not (known and shown.bears_out(known) and self._knows_holder_of(shown)):
            await self._await_call(channel, first)
            channel.post(calls.Standby(OTHER_STORE))
            return
        if isinstance(first, calls.PositionReport):
            report, first = first, await channel.receive(self._timeouts.silence_s)
            if refusal := await self._refusal_of(report):
                channel.post(refusal)
                return
        if isinstance(first, orders.KeepAlive):
            self._roll_call.note_arrival(first.name, channel)
            await self._serve_agent(channel, first)
        elif isinstance(first, orders.StillAlive):
            self._heard_at[first.name] = clock.now()
        elif isinstance(first, orders.Relayed):
            if self._leading:
                await self._leading[0].large_orders.serve(channel, first)
        elif isinstance(first, KernelRequest):
            if self._leading:
                channel.post(KernelHolders(self._leading[0].kernel_holders(first.fingerprint)))
        elif isinstance(first, Challenge):
            if self._proof:
                await self._proof.answer(first, channel)
        else:
            await self._serve_client(channel, first)

    def _knows_holder_of(self, shown: orders.LeaseMark) -> bool:
        """Tell whether no term has begun here since a client's reading."""
        return not self._leading or shown.holder == self._election.lease.holder

    async def _await_call(self, channel: Channel[Any], message: object) -> None:
        """Read on, since a client reads no answer before it has sent all of its call."""
        with suppress(WireError):
            while not isinstance(message, calls.Call):
                message = await channel.receive(self._timeouts.silence_s)

    async def _turn_away(self, channel: Channel[Any], message: object) -> None:
        """Refuse a client of another release. A standby leaves that to the leader."""
        theirs = message.release if isinstance(message, calls.Greeting) else "0.4.0 or earlier"
        await self._await_call(channel, message)
        error = MixedReleasesError.between(theirs, __version__)
        channel.post(calls.Error.of(error) if self._leading else calls.Standby())

    async def _refusal_of(self, client: calls.PositionReport) -> calls.Standby | None:
        """Why this coordinator must not answer a client that shows a mark, if it must not.

        A client that was following the cluster before it was resized may keep its old file.
        """
        self._witnesses.hear("a client", client)
        if client.may_found and not self._leading:
            with suppress(UnavailableError):
                await asyncio.to_thread(self._settings.permit.give)
        if not (self._leading and await self._admits("a client", client)):
            return calls.Standby(trouble=self._trouble)
        members = self._settings.cluster.etcd_members
        if client.etcd_members == members or client.high_water != NOWHERE:
            return None
        return calls.Standby(
            trouble=f"{self._settings.name} leads with etcd's members at {members}, but this "
            f"client's cluster file has them at {client.etcd_members}. Give both the present file"
        )

    async def _admits(self, witness: str, seen: Testimony) -> bool:
        return self._alarm is None or await self._alarm.admits(witness, seen)

    async def _serve_agent(self, channel: Channel[Any], first: orders.KeepAlive) -> None:
        name = first.name
        message: object = first
        self._connections[name] += 1
        try:
            if (keep_alive := self._keep_alive).seats:
                channel.post(keep_alive)
            if self._leading:
                channel.post(self._welcome)
            while isinstance(message, orders.KeepAlive):
                self._agents[channel], self._heard_at[message.name] = message, clock.now()
                self._witnesses.hear(f"node {message.name}", message.seen or Testimony())
                message = await channel.receive_scaled(self._timeouts.silence_s, self._work_s)
            if isinstance(message, orders.Hello) and message.release != __version__:
                await self._leave_out(message, channel)
            elif self._leading and isinstance(message, orders.Hello):
                if await self._admits(f"node {message.name}", message.seen):
                    if self._alarm:  # It is then a witness before it does any work.
                        channel.post(orders.Record(self._alarm.testimony))
                    await self._leading[0].serve_agent(message, channel)
            elif isinstance(message, orders.Leaving):
                self._roll_call.note_end(name)
        finally:
            del self._agents[channel]
            self._connections[name] -= 1
            if not self._connections[name]:
                del self._connections[name]
                self._heard_at.pop(name, None)
                self._roll_call.note_loss(name)

    async def _leave_out(self, hello: orders.Hello, channel: Channel[Any]) -> NoReturn:
        """Leave out a node of another release.

        It stays connected, so that `cluster down` still ends it.
        """
        log.error(
            "%s is left out: it runs %s of qshard, and the leader %s. Use one release on all nodes",
            hello.name,
            hello.release or "an earlier release",
            __version__,
        )
        for job in hello.plans:
            channel.post(orders.Release(job=job))
        while True:
            await channel.receive(self._timeouts.silence_s)

    def _longest_work_s(self) -> float:
        """A machine that has done its part of a step is worth as long a wait as the others."""
        return max(each.work_s for each in self._agents.values())

    async def _serve_client(self, channel: Channel[Any], call: calls.Call) -> None:
        if isinstance(call, orders.Shutdown):
            self._callers.add(channel)
            if not call.is_under_way:
                known_at = max(self._started_at, self._election.known_to_all_at)
                await asyncio.sleep(known_at + _GATHERING_S - clock.now())
            await self._roll_call.end_nodes(call)
            self._callers.discard(channel)
            places = (said.coordinator for said in self._agents.values())
            channel.post(calls.Done(ended=tuple(each for each in places if each is not None)))
            return
        if self._leading is None:
            channel.post(calls.Standby(trouble=self._trouble))
            return
        handler = self._leading[1]
        computed: tuple[str, JobOptions] | None = None
        try:
            while True:
                if isinstance(call, calls.Compute | calls.Submit):
                    use = (
                        (call.plan_hash, call.options) if isinstance(call, calls.Compute) else None
                    )
                    if computed and computed != use:
                        handler.scheduler.release_idle(*computed, is_between_plans=True)
                    computed = use
                answering = asyncio.create_task(self._answer(handler, channel, call))
                try:
                    call = await channel.receive(_FOR_EVER_S)
                finally:
                    answering.cancel()
        finally:
            if computed:
                handler.scheduler.release_idle(*computed, is_between_plans=False)

    async def _answer(self, handler: CallHandler, channel: Channel[Any], call: calls.Call) -> None:
        outbox = Outbox(channel, None if isinstance(call, calls.Compute) else self._alarm)
        self._callers.add(channel)
        try:
            outbox.post(await self._reply_to(handler, call, outbox))
            await outbox.flush()
        except Exception as error:
            log.exception("a call failed")
            channel.post(calls.Error(f"the coordinator failed on this call: {error!r}", 1))
        finally:
            self._callers.discard(channel)

    async def _reply_to(
        self, handler: CallHandler, call: calls.Call, outbox: Outbox
    ) -> calls.FromLeader:
        try:
            return await handler.answer(call, outbox.post)
        except QshardError as error:
            elsewhere = isinstance(error, FencedError | UnavailableError)
            if isinstance(error.__cause__, PermissionError) and not self._trouble:
                elsewhere = isinstance(call, calls.Watch)  # Only one run's folder is forbidden.
            if isinstance(error, NotYetError) or (elsewhere and not self._settings.private):
                # The lease may be renewed all the while, so only this call meets the trouble.
                is_of_run = isinstance(error, UnavailableError) and not self._trouble
                is_of_run = is_of_run and await self._reaches_ledger()
                trouble = self._trouble or str(error) * is_of_run
                return calls.Standby(str(error), trouble, is_of_run and not self._trouble)
            return calls.Error.of(error)

    async def _reaches_ledger(self) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(self._timeouts.silence_s / 2):
                ledger = self._led_ledger
                return ledger is not None and await asyncio.to_thread(is_answering, ledger)
        return False

    async def _exit_after_first(self, *coroutines: Coroutine[Any, Any, None]) -> NoReturn:
        """The others do not get another turn, so they say nothing more in a term that is over."""
        tasks = [asyncio.create_task(each) for each in coroutines]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        error = next(task for task in tasks if task.done()).exception()
        if isinstance(error, QshardError | OSError):
            log.error("the coordinator ends: %s", error)
        elif error:
            log.error("the coordinator failed", exc_info=error)
        self._end_process(_TERM_IS_OVER)
