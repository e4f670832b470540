"""How many ranks a job is to have, and the room that they need, or why it cannot run at all."""

import asyncio
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import nullcontext, suppress
from functools import partial
from typing import NamedTuple
from weakref import WeakValueDictionary

from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.allocator import offer_of
from qshard.cluster.coordinator.assignment import (
    Assignment,
    Offer,
    assign,
    fewest_that_help,
    without_harmful_ranks,
)
from qshard.cluster.coordinator.claim import Demand, Room
from qshard.cluster.coordinator.failure import diagnose
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.coordinator.rank_group import await_setup, listing
from qshard.cluster.coordinator.reading import growing_bytes, reading_bytes
from qshard.cluster.coordinator.seating import moved_on
from qshard.cluster.coordinator.speeds import ClusterSpeeds
from qshard.cluster.coordinator.zones import ranks_per_zone, slots_by_zone
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.events import NoticeKind
from qshard.errors import QshardError, RefusedError
from qshard.forecast.machines import (
    AMPLE_BYTES,
    LARGE_STATE_BYTES,
    Host,
    Share,
    halvings,
    in_rank_order,
)
from qshard.state.layout import Shape
from qshard.state.ownership import Ownership
from qshard.wire import clock

_KEPT_PLACEMENTS = 16
_PLACEMENTS_AT_ONCE = 8
"""For jobs that have not started. Each takes a process on some machine."""
_OUTGROWN = 4
_FRESH_PATIENCE = 15
"""A job that has not started can wait this many times longer for machines that are joining."""


class Sizing(NamedTuple):
    """A placement for a job, with the room that it needs."""

    assignment: Assignment
    demand: Demand
    most_ranks: int
    """How many it would take if there were more slots."""
    notice: tuple[NoticeKind, str] | None
    """To be announced once the ledger has let it start."""
    usable: frozenset[str]
    """The machines that the job could use when it was sized. Others may have come since."""


class Sizer:
    """Sizes jobs for the whole cluster, as if each were alone, or for the room that is left."""

    def __init__(
        self,
        settings: NodeSettings,
        membership: Membership,
        health: NodeHealth,
        speeds: ClusterSpeeds,
    ) -> None:
        self._private, self._timeouts = settings.private, settings.cluster.timeouts
        self._membership, self._health, self.speeds = membership, health, speeds
        self._placements: dict[tuple[object, ...], orders.Placed] = {}
        self._placing = asyncio.Semaphore(_PLACEMENTS_AT_ONCE)
        self._being_placed: WeakValueDictionary[object, asyncio.Lock] = WeakValueDictionary()
        """Jobs that need the same placement wait for the first of them."""

    def usable(self) -> list[Machine]:
        quarantined = self._health.quarantined(clock.now())
        return [each for each in self._membership.having("ready") if each.name not in quarantined]

    def suspects(self, job: Job) -> set[str]:
        return self._health.suspects(clock.now(), job.key)

    async def for_cluster(self, job: Job) -> Sizing:
        """Raises `RefusedError` once it is clear that no more machines are about to join."""
        asked_at = clock.now()
        while True:
            await self._await_machines(job, asked_at)
            try:
                before, sizing = {*self.usable()}, await self._choose(job)
            except RefusedError as refusal:
                if limits := [*filter(None, map(job.limit_on, self.usable()))]:
                    raise RefusedError(f"{refusal}. Left out: {limits[0]}") from None
                if self._is_final(job, asked_at):
                    if stuck := listing(each.name for each in self._membership.having("stuck")):
                        raise RefusedError(f"{refusal}. On {stuck}, {orders.STUCK}") from None
                    raise
                await self._membership.await_change(self._timeouts.heartbeat_s)
            else:
                # A machine that came meanwhile may be the one that its checkpoint needs.
                is_short = sizing.demand.ranks < sum(job.seating.counts)
                if not is_short or before.issuperset(self.usable()):
                    return sizing

    def lacks_ranks_of_checkpoint(self, job: Job, taken: Counter[str]) -> bool:
        """Tell whether the job could start beside `taken` slots, but not from its checkpoint."""
        left = [max(0, each.hello.slots - taken[each.name]) for each in self.usable()]
        could_start = _allows(job, sum(job.seating.counts)) and job.options.min_ranks <= sum(left)
        return could_start and not job.seating.fits(left)

    async def for_room(self, job: Job, whole: Sizing, room: Room, spares: int) -> Sizing | None:
        """Fewer ranks than on the `whole` cluster, which fit beside the other jobs."""
        wanted = min(whole.demand.ranks, room.slots - spares)
        if wanted < job.options.min_ranks:
            return None
        left = room.by_name()
        offers = {
            each: Offer(left[each.name][0], each.hello.cores, left[each.name][1])
            for each in self._membership.having("ready")
            if each.name in left and each.name not in whole.demand.excluded
        }
        try:
            found = await self._assign(job, offers, wanted, forecast=False)
        except RefusedError:
            return None
        ranks, notice = found.placed.ranks, whole.notice
        if ranks < whole.demand.ranks:
            shortage = f"going on with {ranks} of {whole.most_ranks} ranks"
            notice = "degraded", f"{shortage}: other jobs have the rest of the slots or memory"
        demand = Demand.of(found.placed, whole.demand.excluded)
        return whole._replace(assignment=found, demand=demand, notice=notice)

    async def for_machines(
        self,
        job: Job,
        sizing: Sizing,
        counts: dict[Machine, int],
        free_bytes: Callable[[], Counter[str]],
    ) -> tuple[Sizing, dict[Machine, int]] | None:
        """Share the state out by these machines' cores, or as they have its files, or by zones.

        Also returns the machines in rank order. None if the `sizing` stands.
        """
        found, threads = sizing.assignment, job.options.threads
        hosts = {m: Host.of(n, m.hello.cores, AMPLE_BYTES, threads) for m, n in counts.items()}
        saved = None if job.former_seats else _saved_ownership(job, found.placed, counts)
        if job.needs_equal_shares and not found.placed.shares:
            return None
        gains = _are_worth_weights(hosts.values(), found.placed)
        gains |= bool(job.former_seats and found.placed.shares)
        if (saved == found.placed.ownership and not found.placed.shares) or not (saved or gains):
            return await self._for_zones(job, sizing, counts, free_bytes, saved)
        most_threads = threads or max(host.cores for host in hosts.values())
        together = math.gcd(*counts.values())
        for _ in "with ample memory", "with what is free":
            machines = list(counts)
            machines = [machines[index] for index in in_rank_order(list(hosts.values()))]
            if saved:
                machines.sort(key=lambda machine: job.home.index(machine.name))
            elif job.former_seats:
                machines = [*moved_on(job.former_seats, counts)]
            fields = found.placed.ranks, most_threads, tuple(hosts[m] for m in machines), together
            placed = await self._place(job, machines, False, *fields, saved)
            demand, free = Demand.of(placed, sizing.demand.excluded), free_bytes()
            in_order = {machine: counts[machine] for machine in machines}
            if all(own <= free[m.name] for m, own in demand.bytes_by_machine(in_order).items()):
                found = found._replace(placed=placed, threads=most_threads)
                return sizing._replace(assignment=found, demand=demand), in_order
            hosts = {m: Host.of(n, m.hello.cores, free[m.name], threads) for m, n in counts.items()}
        return None

    async def _for_zones(
        self,
        job: Job,
        sizing: Sizing,
        counts: dict[Machine, int],
        free_bytes: Callable[[], Counter[str]],
        saved: Ownership | None,
    ) -> tuple[Sizing, dict[Machine, int]] | None:
        """Place a job on equal machines again, so that few of its bytes leave a zone."""
        found, together = sizing.assignment, math.gcd(*counts.values())
        per_zone = ranks_per_zone((machine.zone, count) for machine, count in counts.items())
        if per_zone <= together or found.placed.shares:
            return None
        fields = found.placed.ranks, found.threads, (), together, saved, per_zone
        placed = await self._place(job, list(counts), False, *fields)
        demand, free = Demand.of(placed, sizing.demand.excluded), free_bytes()
        if any(own > free[each.name] for each, own in demand.bytes_by_machine(counts).items()):
            return None
        return sizing._replace(assignment=found._replace(placed=placed), demand=demand), counts

    def _is_overdue(self, waited_s: float) -> bool:
        """Whether to stop waiting for machines that load their kernels."""
        limit_s = max(self._timeouts.setup_s, _FRESH_PATIENCE * self._timeouts.silence_s)
        loading = self._membership.having("loading")
        return waited_s > limit_s and not any(each.heartbeat.is_compiling for each in loading)

    def _usable_slots(self) -> int:
        return sum(machine.hello.slots for machine in self.usable())

    async def _await_machines(self, job: Job, asked_at: float) -> None:
        """A machine that has just left or joined may be ready in a moment."""
        settle_s = self._timeouts.settle_s
        longest_s = 2 * settle_s * (1 if job.has_started else _FRESH_PATIENCE)
        wanted = job.options.ranks or job.most_wanted or float("inf")
        while self._usable_slots() < wanted or {*job.home} - {each.name for each in self.usable()}:
            waited_s = clock.now() - asked_at
            if self._membership.having("loading") and not job.has_started:
                if self._is_overdue(waited_s):
                    return
            elif self._membership.quiet_s >= settle_s or waited_s >= longest_s:
                return
            await self._membership.await_change(settle_s / 20)

    def _is_final(self, job: Job, asked_at: float) -> bool:
        """Whether a refusal stands. While machines come and go, it may not."""
        now, refuse_s = clock.now(), self._timeouts.refuse_s
        unchanged_s = now - self._membership.changed_at
        if self._is_overdue(now - asked_at):
            return True
        if self._membership.having("loading"):
            return False
        if not self._private:
            return unchanged_s >= refuse_s or job.waits_for_machines
        if self._membership.having("stuck"):  # There is no other machine to go on with.
            return False
        if self._membership.machines:
            # The ranks of an agent that died may still be giving their memory back.
            return unchanged_s >= refuse_s or not job.has_started
        if unchanged_s > _FRESH_PATIENCE * self._timeouts.silence_s:
            raise QshardError(f"this machine's agent did not start in {unchanged_s:.0f} s")
        return False

    async def _choose(self, job: Job) -> Sizing:
        ready = self._membership.having("ready")
        if not ready and (broken := self._membership.having("broken")):
            names = listing(machine.name for machine in broken)
            raise QshardError(f"the kernels do not load on {names}. The node's log says why")
        # A forecast for what is left of the machines would settle for few ranks, and never grow.
        is_short = job.has_started and self._usable_slots() < job.most_wanted
        wanted = job.most_wanted = job.wanted(self._usable_slots())
        if (speeds := self.speeds.for_sizing(job)) != job.speeds:
            job.speeds, job.helpful_ranks = speeds, 0
        forecast = job.chooses_ranks and wanted > job.helpful_ranks and not is_short
        limited = {each.name for each in ready if job.limit_on(each)}
        usable = frozenset(each.name for each in self.usable()) - limited
        ready.sort(key=lambda node: (int(self._health.strikes(node.name)), -node.hello.cores))
        for suspects in self._exclusions(job, {each.name for each in ready}):
            excluded = frozenset(suspects | limited)
            offers = {each: offer_of(each) for each in ready if each.name not in excluded}
            try:
                in_zone = await self._within_a_zone(job, offers, wanted, forecast)
                found = in_zone or await self._assign(job, offers, wanted, forecast)
                break
            except RefusedError:
                if not suspects:
                    raise
        saved, is_held_back = sum(job.seating.counts), False
        if saved != found.placed.ranks and _allows(job, saved):
            with suppress(RefusedError):
                as_saved = await self._assign_up_to(job, offers, False, saved)
                if as_saved.placed.ranks == saved:
                    found, is_held_back = as_saved, saved < found.placed.ranks
        ranks = most_ranks = found.placed.ranks
        spares = found.offered - ranks
        notice: tuple[NoticeKind, str] | None = None
        if is_held_back:
            reason, most_ranks = "its saved position needs just these", wanted
            notice = "degraded", f"going on with {ranks} of {wanted} ranks: {reason}"
        elif in_zone and ranks == max(_slots_by_zone(offers).values()):
            job.most_wanted = ranks
            notice = "spares", "it fits in one zone, and stays there. --ranks all uses the others"
        elif rival := found.rival:
            times = f"{found.placed.seconds:.3g} s, and {rival.seconds:.3g} s on {rival.ranks}"
            reason = f"going on with {ranks} of {wanted} ranks. A step is forecast to take {times}"
            kind: NoticeKind = "spares" if spares and found.offered >= wanted else "degraded"
            notice = kind, f"{reason}. resume --replan plans for another number of ranks"
        elif found.is_enough:
            job.most_wanted = ranks
            reason = f"by the forecast, more ranks than {ranks} would not shorten a step"
            notice = "spares", f"{reason}. Spares: {spares}. --ranks all uses them"
        elif spares:
            reason = f"the plan splits its state into {ranks} shards at most"
            notice = "spares", f"{reason}. Spares: {spares}"
        elif ranks < wanted:
            is_all = ranks == sum(each.slots for each in offers.values())
            limit, most_ranks = ("are healthy", wanted) if is_all else ("fit in memory", ranks)
            notice = "degraded", f"going on with {ranks} of {wanted} ranks: no more {limit}"
        elif planned := _outgrown_ranks(found.placed):
            advice = (
                "resume --replan plans anew, and --ranks N plans a new run for N from its start"
            )
            notice = "spares", f"its plan for {planned} ranks may send more than it must. {advice}"
        return Sizing(found, Demand.of(found.placed, excluded), most_ranks, notice, usable)

    async def _within_a_zone(
        self, job: Job, offers: dict[Machine, Offer], wanted: int, forecast: bool
    ) -> Assignment | None:
        """Size a job that was given no number of ranks for the largest zone, if it fits there."""
        slots = _slots_by_zone(offers)
        if len(slots) < 2 or not job.chooses_ranks:
            return None
        [(zone, most)] = slots.most_common(1)
        own = {machine: offer for machine, offer in offers.items() if machine.zone == zone}
        with suppress(RefusedError):
            found = await self._assign(job, own, min(wanted, most), forecast)
            return found._replace(offered=slots.total(), is_enough=True)
        return None

    def _exclusions(self, job: Job, ready: set[str]) -> Iterator[set[str]]:
        """Yield ever fewer machines to leave out. A homebound job first tries its home alone."""
        now = clock.now()
        for suspects in self._health.exclusions(now, job.key) if job.shunned else ():
            if suspects >= self._health.quarantined(now).keys():  # Such a one is no witness.
                yield suspects | job.shunned
        for turn, suspects in enumerate(self._health.exclusions(now, job.key)):
            if not turn and job.is_homebound and ready > {*job.home}:
                yield suspects | (ready - {*job.home})
            yield suspects

    async def _assign(
        self, job: Job, offers: dict[Machine, Offer], wanted: int, forecast: bool
    ) -> Assignment:
        """Take the most ranks that fit, but none that would slow a step, unless `--ranks` is met.

        With `forecast`, also take none that would not shorten it.
        """
        least, timed = job.options.min_ranks, partial(self._assign_up_to, job, offers, True)
        if forecast:
            found = await fewest_that_help(await timed(wanted), least, timed)
            job.helpful_ranks = found.placed.ranks
            return found
        is_short = sum(offer.slots for offer in offers.values()) < job.most_wanted
        is_large = any(known.state_bytes >= LARGE_STATE_BYTES for known in job.placements.values())
        found = await self._assign_up_to(job, offers, is_short and is_large, wanted)
        if fewer := _rival_counts(job, found.placed):
            most = await timed(wanted)
            found = await without_harmful_ranks(most, fewer, timed)
            if found.rival and most.placed.ranks == job.options.ranks:
                return most._replace(rival=found.placed)
        return found

    async def _assign_up_to(
        self, job: Job, offers: dict[Machine, Offer], forecast: bool, ranks: int
    ) -> Assignment:
        threads, place = job.options.threads, partial(self._place, job, list(offers), forecast)
        least, deal = job.options.min_ranks, job.seating.deal
        found = await assign(list(offers.values()), ranks, least, threads, place, deal)
        used = [(machine, n) for machine, n in zip(offers, found.counts, strict=True) if n]
        hosts = [Host.of(n, machine.hello.cores, AMPLE_BYTES, threads) for machine, n in used]
        if not (forecast and _are_worth_weights(hosts, found.placed)) or found.placed.shares:
            return found
        in_order = tuple(hosts[index] for index in in_rank_order(hosts))
        weighted = await place(found.placed.ranks, found.threads, in_order, math.gcd(*found.counts))
        return found._replace(placed=replace(found.placed, seconds=weighted.seconds))

    async def _place(
        self,
        job: Job,
        machines: list[Machine],
        forecast: bool,
        ranks: int,
        threads: int,
        hosts: tuple[Host, ...],
        together: int,
        saved: Ownership | None = None,
        per_zone: int = 0,
    ) -> orders.Placed:
        """Have the plan placed, and add the memory that the job needs beside its plan."""
        order = orders.Place(0, ranks, threads, (), together, forecast, job.speeds, saved, per_zone)
        if hosts:
            shape = next(reversed(job.placements.values())).shape
            rank_bytes, machine_bytes = _extra_bytes(job, shape)
            hosts = tuple(host.less(machine_bytes + host.ranks * rank_bytes) for host in hosts)
        placed = await self._placed(job, machines, replace(order, hosts=hosts))
        rank_bytes, machine_bytes = _extra_bytes(job, placed.shape)
        return replace(
            placed,
            rank_bytes=placed.rank_bytes + rank_bytes,
            machine_bytes=placed.machine_bytes + machine_bytes,
            shares=tuple(
                Share(count, own_bytes + machine_bytes + count * rank_bytes)
                for count, own_bytes in placed.shares
            ),
        )

    async def _placed(
        self, job: Job, machines: list[Machine], order: orders.Place
    ) -> orders.Placed:
        """Ask a job server unless the answer is known, so that no search ever blocks the leader."""
        key = job.load.plan_hash, codec.encode(order)  # Orders compare by identity.
        placed = job.placements.get(key) or self._placements.get(key)
        if placed is None:
            alike = self._being_placed.setdefault(key, asyncio.Lock())
            async with nullcontext() if job.has_started else self._placing, alike:
                order = replace(order, job=job.key)
                placed = self._placements.get(key) or await self._ask(job, machines, order)
        for cache in job.placements, self._placements:
            cache.pop(key, None)
            cache[key] = placed
            if len(cache) > _KEPT_PLACEMENTS:
                del cache[next(iter(cache))]
        return placed

    async def _ask(self, job: Job, machines: list[Machine], order: orders.Place) -> orders.Placed:
        def load_on(machine: Machine) -> tuple[int, bool, int]:
            strikes = int(self._health.strikes(machine.name))
            return strikes, job.key not in machine.plans, len(machine.plans)

        machine = min(machines, key=load_on)
        self._membership.upload(job.key, job.load, [machine])
        round_ = Round([machine], job.key)
        machine.channel.post(replace(order, ticket=round_.ticket))
        await await_setup(round_, self._timeouts)
        if round_.failures:
            raise diagnose([(machine.name, round_.failures[0][1])], str)
        placed: orders.Placed = round_.answers[machine]
        return placed


def _allows(job: Job, ranks: int) -> bool:
    """Tell whether the job's options, which may have been changed, allow so many ranks."""
    return job.options.min_ranks <= ranks <= (job.options.ranks or ranks)


def _rival_counts(job: Job, placed: orders.Placed) -> list[int]:
    """List fewer ranks that may be quicker, if these are not the number that was planned for."""
    if placed.state_bytes < LARGE_STATE_BYTES:
        return []
    planned_shards, ranks = 1 << placed.shape.global_bits, placed.ranks
    if job.most_wanted <= ranks <= planned_shards:
        return []
    fewest = min(planned_shards, 1 << ranks.bit_length() - 1)
    return [count for count in halvings(ranks, job.options.min_ranks) if count >= fewest]


def _slots_by_zone(offers: dict[Machine, Offer]) -> Counter[str]:
    return slots_by_zone((machine.zone, offer.slots) for machine, offer in offers.items())


def _outgrown_ranks(placed: orders.Placed) -> int:
    """Return the ranks that a large state was planned for, if it has several times as many."""
    if placed.state_bytes < LARGE_STATE_BYTES:
        return 0
    planned = 1 << placed.shape.global_bits
    return planned if placed.ranks >= _OUTGROWN * planned else 0


def _are_worth_weights(hosts: Iterable[Host], placed: orders.Placed) -> bool:
    return len({host.cores for host in hosts}) > 1 and placed.state_bytes >= LARGE_STATE_BYTES


def _saved_ownership(
    job: Job, placed: orders.Placed, counts: dict[Machine, int]
) -> Ownership | None:
    """Return the owners of the files that the job goes on from, if it has just their machines."""
    saved, by_name = job.home_state, {machine.name: count for machine, count in counts.items()}
    is_home = saved and saved.shape == placed.shape and Counter(saved.nodes) == by_name
    return saved.ownership if saved and is_home else None


def _extra_bytes(job: Job, shape: Shape) -> tuple[int, int]:
    """Count what a rank and a machine need for the job's answers, and to plan its next round."""
    reading, growing = reading_bytes(job.queries, shape), growing_bytes(job.problem_bytes)
    return reading.rank + growing.rank, reading.machine + growing.machine
