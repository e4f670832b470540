"""The ranks of one epoch, as the leader drives them."""

import asyncio
import math
from bisect import bisect_right
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Container, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate, pairwise
from statistics import median
from typing import Any, TypeVar

from msgspec.structs import replace

from qshard.arrays import Floats
from qshard.cluster.coordinator.claim import Demand
from qshard.cluster.coordinator.failure import DigestMismatchError, Failure, diagnose, holding_up
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.events import Process
from qshard.cluster.protocol.gauge import Gauge
from qshard.cluster.protocol.options import JobOptions
from qshard.forecast.machines import Share
from qshard.numerics.checksums import hash_of
from qshard.numerics.custody import hash_on_arrival
from qshard.procedures.procedure import Ask, JointAnswer
from qshard.progress import Progress
from qshard.rank.requests import WHOLE, Outcome, Report, Request, StateOutline, Step, points_of
from qshard.storage.manifest import PSI
from qshard.storage.state import StoredState
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts
from qshard.wire.timeouts import BUSY_PATIENCE, scaled_timeout_s, timeout_among_s

T = TypeVar("T")

_LATE_REPORTS_S = 0.05
"""How long other machines get to report on a failure, so that its cause can be told."""
_FRESH_HEARTBEATS = 3
_MOST_GROWTH = 20
"""A request is not recorded if it would be too short to hand over at so many times the last."""


class RestartOnOtherRanks(Exception):
    """Starting again on more machines, or without a slow one, is quicker than finishing."""


@dataclass(frozen=True)
class Reports:
    """Every rank's word that it completed one request."""

    by_rank: list[Report]

    @property
    def outcome(self) -> Outcome:
        outcome = self.by_rank[0].outcome
        assert outcome is not None
        return outcome

    @property
    def bytes_sent(self) -> int:
        return sum(report.bytes_sent for report in self.by_rank)

    @property
    def wire_bytes(self) -> int:
        return sum(report.wire_bytes for report in self.by_rank)

    @cached_property
    def phase_seconds(self) -> dict[str, float]:
        """The mean over ranks, so that the phases add up to the whole."""
        totals: defaultdict[str, float] = defaultdict(float)
        for report in self.by_rank:
            for phase, seconds in report.seconds.items():
                totals[phase] += seconds
        return {phase: total / len(self.by_rank) for phase, total in totals.items()}


class RankGroup:
    """The ranks of one job in one epoch. They are numbered in the order of `counts`."""

    def __init__(
        self,
        job: str,
        counts: dict[Machine, int],
        placed: orders.Placed,
        membership: Membership,
        timeouts: Timeouts,
    ) -> None:
        self.job, self.counts, self.placed = job, counts, placed
        self.pids: dict[Machine, tuple[int, ...]] = {}
        self.patience = 1
        self.worked_s = 0.0
        """From the start of the request that was last waited for to its last progress."""
        self.worked_at = clock.now()
        """No machine of the group had failed by then."""
        self.last_request_s = 0.0
        self.newcomers: dict[Machine, asyncio.Task[bool] | None] = {}
        """Those that took ranks over and are not yet trusted, with any verdict of a rehearsal."""
        self.doubted: set[str] = set()
        """The instances whose rehearsal differed from their predecessor's. A job may share it."""
        self.agrees_with: set[str] = set()
        """The lone machine whose commit these ranks have just reproduced, by name."""
        self.staging = asyncio.Lock()
        """Held by whoever pauses the ranks or gives them a stage, since they take one at a time."""
        self.should_restart: Callable[[], bool] = lambda: False
        self.is_a_target = False
        """Whether a fault test aims at these ranks, so that no audit or move may end them."""
        self._membership, self._timeouts = membership, timeouts
        self._machines = list(counts)
        self._answered_gauges: list[Gauge | None] = [None] * len(counts)
        self._adopted: deque[orders.BegunStep] = deque()
        self._unfinished: dict[Round, orders.Work] = {}
        self._stages: list[Round] = []
        self._began_at = clock.now()
        self._bounds = (0, *accumulate(counts.values()))
        self._bytes_by_machine = Demand.of(placed).bytes_by_machine(counts)
        self.has_other_cores = False
        """Whether ranks were handed over to a machine with more or fewer cores."""

    @property
    def ranks(self) -> int:
        return self._bounds[-1]

    @property
    def names(self) -> set[str]:
        return {machine.name for machine in self._machines}

    @property
    def seats(self) -> list[Machine]:
        """List the machine of each rank."""
        return [machine for machine, count in self.counts.items() for _ in range(count)]

    @property
    def processes(self) -> tuple[Process, ...]:
        return tuple(Process(each.name, pid) for each, pids in self.pids.items() for pid in pids)

    @property
    def work_s(self) -> float:
        """The seconds since the request that was last waited for began."""
        return clock.now() - self._began_at

    @property
    def running_s(self) -> float:
        """Return the age of the request that the ranks are at, or 0 between requests."""
        open_rounds = (round_ for round_ in self._unfinished if round_.awaited)
        return max((clock.now() - round_.began_at for round_ in open_rounds), default=0.0)

    @property
    def progress(self) -> Progress | None:
        """Read the last heartbeat's, unless that is so early that it may be of the last request."""
        round_ = self._membership.in_flight.get(self.job)
        if round_ is None or round_.settled.is_set():
            return None
        first, heartbeat_s = self._machines[0], self._timeouts.heartbeat_s
        activity = first.heartbeat.jobs.get(self.job)
        if (
            not (activity and activity.progress)
            or first.heartbeat_at < round_.began_at + heartbeat_s
        ):
            return None
        return activity.progress.after(clock.now() - first.heartbeat_at + heartbeat_s / 2)

    @property
    def paused_work(self) -> orders.Work:
        """Find the order in which the ranks have paused. A successor would miss any later one."""
        unfinished = [work for round_, work in self._unfinished.items() if round_.awaited]
        if len(unfinished) != 1:
            raise RestartOnOtherRanks
        return unfinished[0]

    @property
    def has_adopted_steps(self) -> bool:
        """Tell whether the ranks are at work that the last leader gave them."""
        return bool(self._adopted)

    @property
    def is_idle(self) -> bool:
        """Tell whether ranks that have answered all requests can be given a stage."""
        return not (self._adopted or self.staging.locked())

    @property
    def has_leavers(self) -> bool:
        """Tell whether a machine is drained or has notice."""
        return min(map(self._membership.deadline_of, self.counts)) < math.inf

    @property
    def can_pause(self) -> bool:
        """Tell whether the ranks are at one request, which has pause points."""
        unfinished = [work for round_, work in self._unfinished.items() if round_.awaited]
        return len(unfinished) == 1 and unfinished[0].is_recorded

    @property
    def is_trusted(self) -> bool:
        """Tell whether every machine that took ranks over has been vouched for."""
        verdicts = self.newcomers.values()
        return all(verdict and verdict.done() and verdict.result() for verdict in verdicts)

    @property
    def bytes_per_s(self) -> float:
        """Return a typical machine's rate in exchanges, or infinity if none is measured."""
        totals = [gauge.totals for gauge in self.gauges() if gauge and gauge.totals.bytes_sent]
        rates = [total.bytes_sent / total.exchange_s for total in totals if total.exchange_s]
        return median(rates) if rates else math.inf

    def is_worth_saving(self, seconds: float) -> bool:
        """Tell whether so much work is worth more than simply doing it again."""
        return seconds >= self._timeouts.settle_s

    @property
    def silence_s(self) -> float:
        """Return the time in which machines that were lost together are all missed."""
        return self._timeouts.silence_s

    def first_rank_of(self, machine: Machine) -> int:
        return self._bounds[self._machines.index(machine)]

    def bytes_on(self, machine: Machine) -> int:
        """Return the memory that one of the machines must have, or a spare in its place."""
        return self.needed_on(machine) + self.counts[machine] * self.placed.spare_bytes

    def needed_on(self, machine: Machine) -> int:
        """Return the part of that which the job cannot do without."""
        return self._bytes_by_machine[machine]

    def share_on(self, machine: Machine) -> Share:
        return Share(self.counts[machine], self.bytes_on(machine))

    @cached_property
    def parts(self) -> list[float]:
        """List the fraction of the state that each of the machines holds."""
        ownership = self.placed.ownership
        ranges = (range(first, end) for first, end in pairwise(self._bounds))
        return [sum(map(ownership.doubles_of, own)) / ownership.stored_doubles for own in ranges]

    @cached_property
    def burdens(self) -> list[float]:
        """List, for each machine, what a rank holds for its cores. Only their ratios matter."""
        slowness = self.placed.ownership.slowness
        shares = zip(self.parts, pairwise(self._bounds), strict=True)
        return [part * float(slowness[first]) / (end - first) for part, (first, end) in shares]

    def part_on(self, machine: Machine) -> float:
        return self.parts[self._machines.index(machine)]

    def replace_machines(
        self, successors: Mapping[Machine, Machine], pids: Mapping[Machine, tuple[int, ...]]
    ) -> None:
        """Put machines that have taken paused ranks over in the place of their predecessors."""
        work = self.paused_work
        self.counts = {successors.get(old, old): count for old, count in self.counts.items()}
        self._bytes_by_machine = Demand.of(self.placed).bytes_by_machine(self.counts)
        pairs = successors.items()
        self.has_other_cores |= any(old.hello.cores != new.hello.cores for old, new in pairs)
        self._machines, known = list(self.counts), {**self.pids, **pids}
        self.pids = {machine: known[machine] for machine in self._machines}
        self._answered_gauges = [None] * len(self._machines)
        next(r for r in self._unfinished if r.ticket == work.ticket).replace_machines(successors)

    async def await_stage(self, round_: Round) -> list[Any]:
        """Wait for a stage of a handover. If it stalls, so does the request, which has a limit."""
        self._stages.append(round_)
        try:
            await round_.settled.wait()
        finally:
            self._stages.remove(round_)
        return await self._answers(round_) if round_.failures else list(round_.answers.values())

    def name_of(self, rank: int) -> str:
        return self._machine_of(rank).name

    async def launch(
        self,
        load: orders.Load,
        run: str,
        inode: int | None,
        epoch: int,
        options: JobOptions,
        most_threads: int,
        doubtful_links: Iterable[tuple[str, ...]],
        roster: orders.Roster,
    ) -> None:
        membership, placed = self._membership, self.placed
        membership.upload(self.job, load, self._machines)
        opening = Round(self._machines, self.job)
        shares_cores = options.threads is None
        order = orders.Open(
            opening.ticket,
            placed.placement,
            0,
            0,
            shares_cores,
            most_threads=most_threads,
            spare_bytes=placed.spare_bytes,
            job=self.job,
        )
        shares = {
            machine: opening_on(machine, self.share_on(machine), order, options.threads)
            for machine in self.counts
        }
        membership.broadcast(order, self._machines, shares)
        addresses = tuple(each.addresses for each in await self._set_up(opening))
        forking = Round(self._machines, self.job)
        firsts = {each.name: rank for each, rank in zip(self.counts, self._bounds, strict=False)}
        links = [ends for ends in doubtful_links if firsts.keys() >= set(ends)]
        places = {
            each: {
                "first_rank": firsts[each.name],
                "probes": tuple(firsts[callee] for caller, callee in links if caller == each.name),
            }
            for each in self._machines
        }
        launch = orders.Launch(
            forking.ticket,
            run,
            epoch,
            0,
            addresses,
            options.transport,
            roster,
            inode=inode,
            job=self.job,
        )
        membership.broadcast(launch, self._machines, places)
        pids = (each.pids for each in await self._set_up(forking))
        self.pids = dict(zip(self._machines, pids, strict=True))

    def adopt(
        self, pids: dict[Machine, tuple[int, ...]], begun: Iterable[orders.BegunStep]
    ) -> None:
        """Take over running ranks, in place of `launch`.

        The first requests must be the steps that were `begun`.
        """
        self.pids, self._adopted = pids, deque(begun)

    def begin(self, request: Request, is_like_last: bool = True) -> Round:
        """Send a request. The ranks record it, unless it is like the last and that was short."""
        begun = self._adopted.popleft() if self._adopted else None
        round_ = Round(self._machines, self.job, begun.ticket if begun else None)
        longest_s = _MOST_GROWTH * self.last_request_s or math.inf
        is_recorded = bool(self._stages) or not is_like_last or self.is_worth_saving(longest_s)
        if begun:
            if not (isinstance(request, Step) and request.step == begun.step):
                raise Failure(
                    "crash", f"the adopted ranks are at step {begun.step}, which is not due"
                )
            request, is_recorded = replace(request, save_as=begun.save_as), begun.is_recorded
            round_.began_at -= begun.work_s
        self._unfinished = {old: work for old, work in self._unfinished.items() if old.awaited}
        self._unfinished[round_] = work = orders.Work(
            round_.ticket, request, is_recorded, hash_on_arrival(request), job=self.job
        )
        self._broadcast(work)
        return round_

    async def finish(self, round_: Round) -> Reports:
        answers = await self._watch(round_)
        self.last_request_s = self.worked_s
        self._answered_gauges = [answer.gauge for answer in answers]
        return Reports([report for answer in answers for report in answer.reports])

    async def rehearse(self, machines: Sequence[Machine], params: Floats) -> dict[int, bytes]:
        """Return the hash of each of these machines' ranks, which lose psi."""
        answers = await self.ask_idle(machines, orders.Rehearse(0, params))
        firsts = dict(zip(self._machines, self._bounds, strict=False))
        return {
            rank: found
            for machine, answer in zip(machines, answers, strict=True)
            for rank, found in enumerate(answer.by_rank, firsts[machine])
        }

    async def ask_idle(
        self,
        machines: Sequence[Machine],
        order: orders.IdleStage,
        prepare: Callable[[], Awaitable[object]] | None = None,
    ) -> list[Any]:
        """Give a stage to ranks between two requests. No pause may be waiting for the next."""
        assert self.is_idle
        async with self.staging:
            if prepare:
                await prepare()
            round_ = Round(machines, self.job)
            self._membership.broadcast(replace(order, ticket=round_.ticket, job=self.job), machines)
            return await self._watch(round_)

    async def excusing(self, round_: Round, work: Awaitable[T]) -> T:
        """Await work that has its own limits, and for which the ranks of this round are paused."""
        working = asyncio.ensure_future(work)
        try:
            while not working.done():
                round_.advanced = True
                await asyncio.wait([working], timeout=self._timeouts.heartbeat_s / 2)
        finally:
            working.cancel()
        return working.result()

    async def _watch(self, round_: Round) -> list[Any]:
        """Wait for the answers. Only the time in which nothing happens has a limit."""
        tick_s = self._timeouts.heartbeat_s
        limit_s = timeout_among_s(self._timeouts.stall_s, len(self._machines)) * self.patience
        self._wait_for(round_)
        stalled_s, was_busy, advanced_at = 0.0, False, round_.began_at
        while not await round_.wait(tick_s):
            stalled_s += tick_s / (
                BUSY_PATIENCE if round_.busy or was_busy else self._grace(round_)
            )
            if round_.advanced:
                stalled_s, advanced_at = 0.0, clock.now()
                self.worked_s = self.work_s
            was_busy, round_.advanced, round_.busy = round_.busy, False, False
            patience_s = scaled_timeout_s(limit_s, advanced_at - round_.began_at)
            if stalled_s >= limit_s and clock.now() - advanced_at >= patience_s:
                raise self._stall(round_, clock.now() - advanced_at)
            if self.should_restart():
                raise RestartOnOtherRanks
        self.worked_s = self.worked_s if round_.failures else self.work_s
        return await self._answers(round_)

    def _grace(self, round_: Round) -> float:
        """Stretch `stall_s` to `silence_s` while idle ranks may only be waiting for the network."""
        timeouts = self._timeouts
        lately = clock.now() - _FRESH_HEARTBEATS * timeouts.heartbeat_s
        holders = [each for each in round_.awaited if self.job in each.heartbeat.jobs]
        heard = (each.heartbeat.jobs[self.job] for each in holders if each.heartbeat_at > lately)
        # In a stage, paused ranks wait for nobody either.
        is_stuck = not self._stages and any(not peers for each in heard for _, peers in each.waits)
        if is_stuck or not holders:
            return 1.0
        return max(1.0, timeouts.silence_s / timeouts.stall_s)

    def gauges(self) -> list[Gauge | None]:
        """The latest gauge of each machine in this launch, from its heartbeat or last answer."""
        latest = []
        for machine, answered in zip(self._machines, self._answered_gauges, strict=True):
            activity = machine.heartbeat.jobs.get(self.job)
            gauge = activity.gauge if activity else None
            if gauge is None or gauge.pid not in self.pids[machine]:
                latest.append(answered)
            else:
                is_older = answered and gauge.totals.age_s <= answered.totals.age_s
                latest.append(answered if is_older else gauge)
        return latest

    async def ask(self, request: Request) -> Reports:
        reports = await self.finish(self.begin(request))
        self.check(reports, points_of(request))
        return reports

    def check(self, reports: Reports, points: Sequence[Floats]) -> None:
        """Raise unless every rank has computed from these `points`, and is heard as it reported."""
        hashes = tuple(hash_of([each]) for each in points)
        for each in reports.by_rank:
            if each.points != hashes:
                fault = "computed from other parameters than the leader holds"
            elif not each.is_intact:
                what = "an optimizer state or a result" if each.optimizer else "a result"
                fault = f"reported {what} that was damaged since"
            elif each.outcome and each.outcome.orbitals and not each.outcome.orbitals.is_intact:
                fault = "reported orbitals that were damaged since"
            else:
                continue
            raise Failure("corruption", f"rank {each.rank} {fault}", (self.name_of(each.rank),))

    def checked_answer(self, ask: Ask, reports: Reports) -> JointAnswer:
        """Join the reports. Each vector must have all its shards, and any digest that is known."""
        self.check(reports, points_of(ask.request) if ask.held_point is None else [ask.held_point])
        by_rank = [report.vectors or {PSI: report.shards} for report in reports.by_rank]
        placed, outcome, vectors = self.placed, reports.outcome, {}
        planned = StateOutline(placed.shape, outcome.layout, placed.ownership)
        for name in by_rank[0]:
            records = [record for own in by_rank for record in own[name]]
            writers = (report.writer or self.name_of(report.rank) for report in reports.by_rank)
            nodes = writers if records[0].file else ()
            outline = outcome.whole if outcome.whole and name == WHOLE else planned
            vectors[name] = StoredState.from_records(*outline, records, nodes, outcome.phase)
        blocks = [report.optimizer for report in reports.by_rank if report.optimizer]
        answer = JointAnswer(outcome, vectors, blocks)
        for known, found in ask.mismatches(answer):
            raise DigestMismatchError(
                f"{ask.subject} has {known}, but computing it again gave {found}"
            )
        return answer

    def halt(self, is_between_plans: bool = False) -> None:
        self.rest()
        self._broadcast(orders.Halt(True, is_between_plans, job=self.job))

    def rest(self) -> None:
        """Note that no work is in flight any more."""
        self._membership.in_flight.pop(self.job, None)

    def _wait_for(self, round_: Round) -> None:
        self._membership.in_flight[self.job], self._began_at = round_, round_.began_at

    def _broadcast(self, order: orders.JobOrder) -> None:
        self._membership.broadcast(order, self._machines)

    def _machine_of(self, rank: int) -> Machine:
        return self._machines[bisect_right(self._bounds, rank) - 1]

    async def _set_up(self, round_: Round) -> list[Any]:
        self._wait_for(round_)
        await await_setup(round_, self._timeouts)
        return await self._answers(round_)

    async def _answers(self, round_: Round) -> list[Any]:
        if not round_.failures:
            # The work came before its answer, and so before a loss that is read at the same time.
            self.worked_at = math.nextafter(round_.first_answer_at, 0)
            return list(round_.answers.values())
        if round_.awaited:
            await asyncio.sleep(_LATE_REPORTS_S)
        if (failure := self._diagnosis(round_)).cause == "link":
            await self._await_word(round_, failure.culprits)
        self._membership.evict_overdue(round_.answers)
        raise self._diagnosis(round_)

    def _diagnosis(self, round_: Round) -> Failure:
        return diagnose([(each.name, report) for each, report in round_.failures], self.name_of)

    async def _await_word(self, round_: Round, ends: Container[str]) -> None:
        """Wait until each end of a broken link has spoken, or is lost.

        The link is to blame only if both ends have outlived it. One that was held up must speak
        twice, since its overdue heartbeat may overtake its report.
        """
        since, membership = clock.now(), self._membership

        async def await_word_of(end: Machine, after: float) -> None:
            while not (end.lost or end.heard_at > after or membership.is_overdue(end)):
                if end in dict(round_.failures):
                    return
                await asyncio.sleep(_LATE_REPORTS_S)

        silent_since = {
            machine: machine.heard_at
            for machine in self._machines
            if machine.name in ends and machine not in dict(round_.failures)
        }
        for end, heard_at in silent_since.items():
            await await_word_of(end, since)
            if end.heard_at - heard_at > 2 * self._timeouts.heartbeat_s:
                await await_word_of(end, end.heard_at)
            if end.lost:  # Perhaps after it had answered.
                round_.lose(end)

    def _stall(self, round_: Round, waited_s: float) -> Failure:
        for each in round_, *self._stages:  # A handover also waits for machines without ranks.
            self._membership.evict_overdue(each.answers)
            if each.failures:
                return self._diagnosis(each)
        activities = filter(None, (each.heartbeat.jobs.get(self.job) for each in round_.awaited))
        waits = {rank: peers for each in activities for rank, peers in each.waits}
        ranks = sorted(holding_up(waits))
        names = tuple(sorted(set(map(self.name_of, ranks))))
        message = f"no rank made progress for {round(waited_s, 1):g} s"
        if self._stages and clock.now() - self._stages[0].began_at < waited_s / 2:
            names = ()  # Most of the wait came before these machines were asked.
        elif self._stages:  # Paused ranks wait for nobody, and would all look stuck.
            names = tuple(sorted(machine.name for machine in self._stages[0].awaited))
            message += f"; a handover is held up by {listing(names)}"
        elif ranks:
            message += f"; held up by rank {listing(map(str, ranks))} on {listing(names)}"
        return Failure("stall", message, names)


async def await_setup(round_: Round, timeouts: Timeouts) -> None:
    """`setup_s` limits only the time in which no machine gets on with it."""
    round_.is_setup, active_at = True, clock.now()
    while not await round_.wait(timeouts.heartbeat_s):
        if round_.is_setting_up:
            round_.is_setting_up, active_at = False, clock.now()
        elif clock.now() - active_at >= timeouts.setup_s:
            names = tuple(sorted(machine.name for machine in round_.awaited))
            message = f"{listing(names)} did not answer in {timeouts.setup_s:g} s"
            raise Failure("stall", message, names)


def listing(items: Iterable[str], most: int = 6) -> str:
    shown = list(items)
    return ", ".join(shown[:most]) + (f" and {len(shown) - most} more" if shown[most:] else "")


def opening_on(
    machine: Machine, share: Share, order: orders.Open, threads: int | None
) -> dict[str, int]:
    """Work out the fields of the order that differ between machines."""
    threads = threads or min(order.most_threads, max(1, machine.hello.cores // share.ranks))
    return {"count": share.ranks, "threads": threads, "memory_bytes": share.memory_bytes}
