"""The machines that follow this leader, and rounds of orders to them."""

import asyncio
import logging
import math
import random
import re
import secrets
from collections import defaultdict, deque
from collections.abc import Callable, Container, Iterable, Mapping
from functools import cached_property, lru_cache
from typing import Any, NoReturn
from weakref import WeakValueDictionary

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.silence import Silence
from qshard.cluster.node.relay import OrderStore
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.peer_figures import unpack_figures
from qshard.storage.ledger import FencedError
from qshard.wire import clock
from qshard.wire.channel import Channel
from qshard.wire.cluster_file import Timeouts

_LARGE_BYTES, _LARGE_TOTAL_BYTES = 2 << 10, 64 << 10
"""An order is large if it has both: by itself, and in all its copies."""
_ROOTS, _BRANCHES = 2, 4
"""So many machines get a large order from the leader, and so many from each other machine."""
_KERNEL_HOLDERS = 3
_SURVEYS_PER_HEARTBEAT = 4
"""How often, at most, the evidence about silent machines is gathered from all the others."""
_LEAST_OUTAGE_S, _OUTAGE_HEARTBEATS, _KEPT_OUTAGES = 2.0, 3, 16
_VANISHINGS = 2
"""After so many in a row, a machine that falls silent is not expected back."""

log = logging.getLogger(__name__)


class Machine:
    """One connection of one agent. A machine that comes back is another `Machine`."""

    def __init__(self, hello: orders.Hello, channel: Channel[Any]) -> None:
        self.name, self.zone, self.hello, self.channel = hello.name, hello.zone, hello, channel
        self.heartbeat = hello.heartbeat
        self.plans = dict(hello.plans)
        """The hash of the plan of each job that has a server there."""
        self.kept_ranks = dict(hello.kept_ranks)
        """Until they are adopted or halted."""
        self.joined_at = self.heard_at = self.heartbeat_at = clock.now()
        self.drained_at = clock.now() - hello.drained_s
        self.ends_at = clock.now() + hello.heartbeat.leaves_in_s
        """Finite once its node has had SIGTERM."""
        self.is_cadence_halved = False
        self.mendings, self.mended_at = 0, -math.inf
        """The lost copies that it is sending or receiving, and when the last ended."""
        self.outages: deque[tuple[float, float]] = deque(maxlen=_KEPT_OUTAGES)
        """When each of its last silences ended, and how long it was."""
        self.lost = ""
        """The reason, once it is lost."""
        self.rounds: WeakValueDictionary[int, Round] = WeakValueDictionary()

    def drop(self, reason: str) -> None:
        self.lost = self.lost or reason
        self.channel.abort()
        for round_ in list(self.rounds.values()):
            round_.lose(self)


class Round:
    """One order to each of some machines. It is settled by the last answer or the first failure."""

    def __init__(
        self, machines: Iterable[Machine], job: str = "", ticket: int | None = None
    ) -> None:
        self.job, self.ticket = job, ticket or secrets.randbits(62)
        self.began_at = clock.now()
        self.first_answer_at = math.inf
        self.answers: dict[Machine, Any] = dict.fromkeys(machines)
        self.awaited = set(self.answers)
        self.failures: list[tuple[Machine, orders.Failed]] = []
        self.settled = asyncio.Event()
        self.advanced = self.busy = self.is_setting_up = False
        """Whether any machine has said so since these were cleared."""
        self.is_setup = False
        for machine in self.answers:
            machine.rounds[self.ticket] = self
            if machine.lost:
                self.lose(machine)
        if not self.awaited:
            self.settled.set()

    @cached_property
    def places(self) -> dict[Machine, int]:
        return {machine: place for place, machine in enumerate(self.answers)}

    def hear(self, machine: Machine, answer: orders.NodeAnswer) -> None:
        machine.rounds.pop(self.ticket, None)
        self.awaited.discard(machine)
        self.advanced = True
        if isinstance(answer, orders.Failed):
            self.failures.append((machine, answer))
        else:
            self.answers[machine] = answer
            self.first_answer_at = min(self.first_answer_at, clock.now())
        if self.failures or not self.awaited:
            self.settled.set()

    def replace_machines(self, successors: Mapping[Machine, Machine]) -> None:
        """Expect these machines' answers from their successors."""
        self.places = {successors.get(old, old): place for old, place in self.places.items()}
        self.answers = {successors.get(old, old): answer for old, answer in self.answers.items()}
        self.awaited = {successors.get(old, old) for old in self.awaited}
        for old, successor in successors.items():
            old.rounds.pop(self.ticket, None)
            successor.rounds[self.ticket] = self
            if successor.lost:
                self.lose(successor)

    def lose(self, machine: Machine) -> None:
        self.hear(machine, orders.Failed(self.ticket, "crash", machine.lost))

    async def wait(self, timeout_s: float) -> bool:
        return await clock.wait_for(self.settled, timeout_s)


class Membership:
    """The machines that are connected to this leader, and which jobs have servers on each."""

    def __init__(self, timeouts: Timeouts, heard_at: dict[str, float] | None = None) -> None:
        self._machines: dict[str, Machine] = {}
        self._is_sorted = True
        self.heard_at = {} if heard_at is None else heard_at
        """When any coordinator last heard each machine, apart from its heartbeats."""
        self.listening_since = clock.now()
        """When this coordinator opened its port."""
        self.own_seat: orders.Endpoint | None = None
        """In a store, where this coordinator listens."""
        self.expected = 0
        """How many machines were connected to the last leader."""
        self.adopting: set[str] = set()
        """The jobs whose ranks from the last leader's time are still being looked for."""
        self.changes = 0
        """Counts arrivals, departures and changes of readiness."""
        self.in_flight: dict[str, Round] = {}
        """For each job, the oldest round whose work a failure would throw away."""
        self.drained: set[str] = set()
        """The names of machines that an operator keeps free of jobs."""
        self.is_known_job: Callable[[str], bool] = lambda _: False
        """A machine that joins is told to release the others."""
        self.on_leaving: Callable[[str], None] = lambda _: None
        """Is given the name of each node that says that it ends."""
        self.lease_renewed_at = math.inf
        """Infinite where there is no lease."""
        self.excused: set[str] = set()
        """The machines that are lost by a silence while this leader may itself be cut off."""
        self._vanished: deque[str] = deque(maxlen=_VANISHINGS)
        """The nodes that were given up for their silence since one last came back, by instance."""
        self.large_orders = OrderStore(timeouts)
        self._servers: defaultdict[str, set[Machine]] = defaultdict(set)
        self._timeouts = timeouts
        self._unsettled_at = self.changed_at = clock.now()
        self._changed, self._has_successor = asyncio.Event(), asyncio.Event()
        lasts_s = timeouts.heartbeat_s / _SURVEYS_PER_HEARTBEAT
        self._overdue = clock.Throttled(self._find_overdue, lasts_s)
        self._heard_by_peers = clock.Throttled(self._find_heard_by_peers, lasts_s)

    @property
    def machines(self) -> dict[str, Machine]:
        """The connected machines, in the order of their zones and names."""
        if not self._is_sorted:
            found = sorted(self._machines.values(), key=lambda one: (one.zone, _natural(one.name)))
            self._machines = {machine.name: machine for machine in found}
            self._is_sorted = True
        return self._machines

    @property
    def quiet_s(self) -> float:
        """The seconds since anything happened that more changes are likely to follow."""
        return clock.now() - self._unsettled_at

    @property
    def names(self) -> set[str]:
        """The machines of which something is kept even while they are away."""
        return self.drained | self.excused | self.heard_at.keys()

    def forget_machine(self, name: str) -> None:
        """Drop all that is kept of a machine that has gone for good."""
        if name in self.drained:
            log.info("%s has been away for so long that its drain is forgotten", name)
        self.drained.discard(name)
        self.excused.discard(name)
        self.heard_at.pop(name, None)

    def work_before(self, moment: float, machine: Machine | None = None) -> float:
        """The longest work in flight, of all or on one machine."""
        rounds = (r for r in self.in_flight.values() if machine is None or machine in r.answers)
        return max((moment - each.began_at for each in rounds), default=0.0)

    def deadline_of(self, machine: Machine) -> float:
        """Return when jobs must have left the machine, or infinity if they may stay."""
        if machine.name in self.drained:
            return min(machine.ends_at, machine.drained_at + machine.hello.notice_s)
        return machine.ends_at

    def having(self, readiness: orders.Readiness) -> list[Machine]:
        """List the machines with slots that jobs may stay on, in order."""
        machines = (each for each in self.machines.values() if self.deadline_of(each) == math.inf)
        return [
            each for each in machines if each.hello.slots and each.heartbeat.readiness == readiness
        ]

    def kernel_holders(self, fingerprint: str) -> tuple[orders.Endpoint, ...]:
        """Draw a few machines that have these kernels, so that many callers spread over many."""
        holders = [
            machine.hello.relay
            for machine in self._machines.values()
            if machine.heartbeat.kernels == fingerprint and machine.hello.relay
        ]
        return tuple(random.sample(holders, min(len(holders), _KERNEL_HOLDERS)))

    def upload(self, job: str, load: orders.Load, machines: Iterable[Machine]) -> None:
        """Give the plan to those that lack it."""
        lacking = [machine for machine in machines if machine.plans.get(job) != load.plan_hash]
        for machine in lacking:
            machine.plans[job] = load.plan_hash
            self._servers[job].add(machine)
        if lacking:
            self.broadcast(replace(load, job=job), lacking)

    def broadcast(
        self,
        order: orders.JobOrder,
        machines: Iterable[Machine],
        own: Mapping[Machine, dict[str, Any]] | None = None,
    ) -> None:
        """Give them the order, each with its `own` fields. A large one goes down a tree of them."""
        encoded, machines, own = codec.encode(order), list(machines), own or {}
        is_large = len(encoded) > max(_LARGE_BYTES, _LARGE_TOTAL_BYTES // len(machines))
        tree = [each for each in machines if each.hello.relay and is_large]
        if tree:
            relayed = orders.Relayed(
                type(order).__name__, codec.content_hash(encoded), job=order.job
            )
            ticket = getattr(order, "ticket", None)
            self.large_orders.keep(relayed, encoded, lambda: any(ticket in m.rounds for m in tree))
        for place, machine in enumerate(tree):
            source = tree[(place - _ROOTS) // _BRANCHES].hello.relay if place >= _ROOTS else None
            machine.channel.post(replace(relayed, source=source, own=own.get(machine, {})))
        for machine in machines:
            if not (machine.hello.relay and is_large):
                machine.channel.post(replace(order, **own[machine]) if machine in own else encoded)

    def servers_of(self, job: str) -> set[Machine]:
        return self._servers.get(job, set())

    def release(self, job: str, but: Container[str] = ()) -> None:
        """End a job's servers, except on the machines that are named."""
        for machine in self._servers.pop(job, ()):
            if machine.name in but and not machine.lost:
                self._servers[job].add(machine)
            else:
                del machine.plans[job]
                machine.channel.post(orders.Release(job=job))
        if job not in self._servers:
            self.large_orders.forget(job)

    async def await_change(self, timeout_s: float) -> None:
        await clock.wait_for(self._changed, timeout_s)

    async def await_quiet(self) -> None:
        started = clock.now()
        while self.quiet_s < self._timeouts.settle_s or not self.machines:
            if clock.now() - started > self._timeouts.refuse_s:
                return
            await self.await_change(self._timeouts.heartbeat_s / 10)

    async def await_successor(self) -> NoReturn:
        await self._has_successor.wait()
        raise FencedError("a machine has turned to the leader of a later term")

    async def serve_agent(self, hello: orders.Hello, channel: Channel[Any]) -> None:
        """Serve one agent for as long as it stays."""
        if rival := self._machines.get(hello.name):
            if rival.hello.instance != hello.instance and not self.is_overdue(rival):
                log.error("two nodes are named %r. Give each its own --name", hello.name)
                await asyncio.sleep(self._timeouts.heartbeat_s)
                return None
            rival.drop("it connected again")
        machine = self._machines[hello.name] = Machine(hello, channel)
        self._is_sorted = False
        self.note_change()
        log.info("%s joined with %d slots", hello.name, hello.slots)
        for job in hello.plans:
            self._servers[job].add(machine)
            if job in machine.kept_ranks and job not in self.adopting:
                del machine.kept_ranks[job]
                channel.post(orders.Halt(job=job))
            if not self.is_known_job(job):
                self.release(job)
        self.excused.discard(hello.name)
        if hello.instance in self._vanished:
            self._vanished.clear()
        if hello.drained_s or hello.name in self.drained:
            channel.post(orders.NoteDrain(hello.name in self.drained))

        def is_dead(silent_s: float) -> bool:
            return self._silence_of(machine, silent_s).is_fatal(self._timeouts.silence_s)

        try:
            while True:
                message = await channel.receive_unless(is_dead, self._timeouts.silence_s)
                if isinstance(message, orders.Welcome):
                    return self._has_successor.set()
                self._hear(machine, message)
        except OSError as error:
            is_silent = isinstance(error, TimeoutError)
            if is_silent:
                self._note_silent(machine)
            self.evict(machine, str(error), may_return_soon=not is_silent)

    def is_overdue(self, machine: Machine) -> bool:
        """Tell whether a machine has been silent for long, and not just left unread."""
        limit_s = self._timeouts.silence_s / 2
        is_unheard = clock.now() - machine.heard_at > limit_s
        return is_unheard and not machine.channel.has_spoken_within(limit_s)

    def evict(self, machine: Machine, reason: str, may_return_soon: bool = False) -> None:
        machine.drop(f"the machine is lost ({reason})")
        if self._machines.get(machine.name) is machine:
            log.warning("%s is lost: %s", machine.name, reason)
            del self._machines[machine.name]
            self._overdue().discard(machine)
            self.note_change(may_return_soon and machine.ends_at == math.inf)

    def evict_overdue(self, machines: Iterable[Machine]) -> None:
        """The neighbours of a silent machine may notice it first."""
        silent = [each for each in machines if self.is_overdue(each) and not each.lost]
        for machine in silent:
            self._note_silent(machine)
        for machine in silent:
            self.evict(machine, "silent, and its neighbours have lost it too")

    def silence_at_peers_s(self, job: str, index: int) -> float:
        """Find the seconds since any rank got data from the machine at this index of the roster."""
        heard_at = self._heard_by_peers().get(job, [])
        return clock.now() - heard_at[index] if index < len(heard_at) else math.inf

    def _find_heard_by_peers(self) -> dict[str, list[float]]:
        """Return, for each job and each place in its roster, when a peer last heard the machine."""
        said: defaultdict[str, dict[Machine, bytes]] = defaultdict(dict)
        for machine in self._machines.values():
            for job, activity in machine.heartbeat.jobs.items():
                said[job][machine] = activity.peer_silences
        found = {}
        for job, silences in said.items():
            reporters, peers, heartbeats = unpack_figures(list(silences.values()))
            reported_at = np.array([machine.heartbeat_at for machine in silences])[reporters]
            heard_at = np.full(peers.max(initial=0) + 1, -math.inf)
            np.maximum.at(heard_at, peers, reported_at - heartbeats * self._timeouts.heartbeat_s)
            found[job] = heard_at.tolist()
        return found

    @property
    def is_lease_overdue(self) -> bool:
        """Whether the lease was last renewed over `silence_s / 2` ago.

        This leader may then have been paused or cut off.
        """
        return clock.now() - self.lease_renewed_at > self._timeouts.silence_s / 2

    def _note_silent(self, machine: Machine) -> None:
        if self._may_be_cut_off(machine):
            self.excused.add(machine.name)
        else:
            self._vanished.append(machine.hello.instance)

    def _may_be_cut_off(self, silent: Machine) -> bool:
        """Whether this leader misses the ledger too, or most other machines."""
        return self.is_lease_overdue or self._are_most_overdue(but=silent)

    def _are_most_overdue(self, but: Machine) -> bool:
        overdue = self._overdue()
        others = len(self._machines) - (self._machines.get(but.name) is but)
        return 2 * (len(overdue) - (but in overdue)) > others

    def _find_overdue(self) -> set[Machine]:
        return set(filter(self.is_overdue, self._machines.values()))

    def _silence_of(self, machine: Machine, silent_s: float) -> Silence:
        now = clock.now()
        at_peers = (
            self.silence_at_peers_s(job, round_.places[machine])
            for job, round_ in self.in_flight.items()
            if machine in round_.answers
        )
        return Silence(
            at_leader_s=silent_s,
            at_coordinators_s=now - self.heard_at.get(machine.name, -math.inf),
            at_peers_s=min(at_peers, default=math.inf),
            round_trip_s=machine.channel.round_trip_s,
            is_widespread=self._are_most_overdue(but=machine),
            work_s=self.work_before(machine.heard_at, machine),
            do_machines_vanish=len(self._vanished) == _VANISHINGS,
        )

    def _hear(self, machine: Machine, message: object) -> None:
        heard_before, machine.heard_at = machine.heard_at, clock.now()
        if (silent_s := machine.heard_at - heard_before) > self._timeouts.silence_s:
            log.warning("%s was silent for %.0f s, and was waited for", machine.name, silent_s)
            self._vanished.clear()
        if silent_s >= max(_LEAST_OUTAGE_S, _OUTAGE_HEARTBEATS * self._timeouts.heartbeat_s):
            machine.outages.append((machine.heard_at, silent_s))
        if isinstance(message, orders.Failed):  # Also if its attempt has been given up already.
            log.warning(
                "%s reports a failure (%s): %s", machine.name, message.cause, message.message
            )
        if isinstance(message, orders.Heartbeat):
            before, machine.heartbeat = machine.heartbeat, message
            machine.heartbeat_at = machine.heard_at
            for name, silent_s in message.standby_silences.items():
                self.heard_at[name] = max(self.heard_at.get(name, 0.0), machine.heard_at - silent_s)
            for reference in machine.rounds.valuerefs():  # Far quicker than `values`.
                if (round_ := reference()) and (activity := message.jobs.get(round_.job)):
                    round_.advanced |= activity.advanced
                    round_.busy |= activity.busy
                    round_.is_setting_up |= activity.is_setting_up
            if message.readiness == "stuck":
                for round_ in [each for each in machine.rounds.values() if each.is_setup]:
                    round_.hear(machine, orders.Failed(round_.ticket, "stall", orders.STUCK))
            if message.readiness != before.readiness:
                self.note_change(message.readiness != "ready")
            if message.leaves_in_s < before.leaves_in_s == math.inf:
                log.info("%s leaves within %.0f s", machine.name, message.leaves_in_s)
                machine.ends_at = machine.heard_at + message.leaves_in_s
                self.note_change(unsettling=False)
        elif isinstance(message, orders.Leaving):
            self.on_leaving(machine.name)
        elif isinstance(message, orders.NodeAnswer) and (
            asked := machine.rounds.get(message.ticket)
        ):
            asked.hear(machine, message)

    def note_change(self, unsettling: bool = True) -> None:
        self.changes += 1
        self.changed_at = clock.now()
        if unsettling:
            self._unsettled_at = self.changed_at
        self._changed.set()
        self._changed = asyncio.Event()


@lru_cache(maxsize=16384)
def _natural(name: str) -> list[str]:
    """Puts node9 before node10."""
    return [part.zfill(20) if part.isdigit() else part for part in re.split(r"([0-9]+)", name)]
