"""Gives a job ranks, and new ones after each failure, until it is done or out of retries."""

import asyncio
import logging
import time
from collections.abc import Callable, Set
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from qshard.cluster.coordinator.adoption import Orphans, find_orphans
from qshard.cluster.coordinator.allocator import Allocator
from qshard.cluster.coordinator.assignment import Offer, room_on
from qshard.cluster.coordinator.departures import Departures
from qshard.cluster.coordinator.failure import AuditError, DigestMismatchError, Failure, root_cause
from qshard.cluster.coordinator.job import Job, Reason
from qshard.cluster.coordinator.membership import Machine, Membership
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.coordinator.other_runs import LostTargetError
from qshard.cluster.coordinator.rank_group import RankGroup, RestartOnOtherRanks, listing
from qshard.cluster.coordinator.reading import ReadingBytes, reading_bytes
from qshard.cluster.coordinator.ready_spares import ReadySpares
from qshard.cluster.coordinator.reservation import Reservation
from qshard.cluster.coordinator.scale_up import ScaleUpPolicy
from qshard.cluster.coordinator.seating import Seats, moved_on, seats_of
from qshard.cluster.coordinator.sizing import Sizer
from qshard.cluster.coordinator.store_waits import StoreWaits
from qshard.cluster.coordinator.straggler_policy import StragglerPolicy
from qshard.cluster.coordinator.zones import ZoneGathering
from qshard.cluster.node.limits import lasting_cause
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.events import Notice
from qshard.errors import AttemptError, InputError, QshardError, RefusedError
from qshard.faults import fault_point
from qshard.forecast.machines import LARGE_STATE_BYTES
from qshard.wire import clock
from qshard.wire.many_connections import note_large_garbage

MAX_RETRIES = 20
"""In a row, with no progress between them, and beyond the first failure of each machine."""
_MAX_DEFECTS = 2
"""Retries after an unexpected exception, which is probably a bug and will come again."""
_MAX_LIMITS = 2
"""After so many have met a process limit (ulimit), the next one ends the job."""
_FRESH_HEARTBEATS = 3
"""A machine that was heard within so many is alive, though it may not have joined yet."""
_SCALE_UP_SETTLES = 30
"""A few more ranks are taken on once the rank group is this many times `settle_s` old."""

log = logging.getLogger(__name__)


class SharedByJobs(NamedTuple):
    """The parts of the leader that all job runners use."""

    settings: NodeSettings
    membership: Membership
    health: NodeHealth
    sizer: Sizer
    allocator: Allocator


class JobRunner:
    """Owns one job's reservation and rank group. Requests on one plan may share a runner in turn.

    `key` names the job to the machines. `on_reclaim` is called if its idle ranks must go.
    """

    def __init__(
        self, key: str, shared: SharedByJobs, on_reclaim: Callable[["JobRunner"], None]
    ) -> None:
        self.key = key
        self.group: RankGroup | None = None
        self._private, self._timeouts = shared.settings.private, shared.settings.cluster.timeouts
        self._cluster = shared.settings.cluster
        self._store_waits = StoreWaits(shared.settings, shared.membership, shared.health)
        self._membership, self._health, self._sizer = shared.membership, shared.health, shared.sizer
        self.reservation = Reservation(
            key,
            shared.allocator,
            shared.sizer,
            shared.membership,
            self._timeouts,
            partial(on_reclaim, self),
        )
        self._departures: Departures | None = None
        self._ready_spares = ReadySpares(
            key, self.reservation.claim, shared.membership, shared.allocator
        )
        self._is_outdated = False
        """Whether the group is to be replaced before its next request."""
        self._changing_seats: Seats = {}
        """Those of ranks that were ended only for an audit. Their next start is no news."""
        self._failed_groups: list[set[str]] = []
        """The machines of each attempt that has failed since the last progress."""
        self._room_at_launch: tuple[int, int] | None = None
        """`_free_room` as the sizing saw it. None unless more room would give more ranks."""
        self._quarantined_at_launch: set[str] = set()
        self._reading = ReadingBytes()
        self._scale_up, self._gathering = ScaleUpPolicy(""), ZoneGathering()
        self._allocator = shared.allocator
        self._stragglers = StragglerPolicy(
            shared.health, shared.allocator, self._ranks_without, self._timeouts.heartbeat_s
        )

    @property
    def has_usable_ranks(self) -> bool:
        return not (self.group is None or self._is_outdated or self.group.has_leavers)

    async def run_to_end(self, job: Job) -> None:
        """Launch ranks for the job to work on, and again after each failure or change of ranks."""
        pause_s = None
        while True:
            has_ranks, began_at = False, clock.now()
            try:
                if pause_s is not None:
                    await self.reservation.pause(job, pause_s)
                    await self._store_waits.compare_machines(job)
                    pause_s, began_at = None, clock.now()
                is_adopted = job.is_inherited and await self._inherit(job)
                if not await job.prepare():
                    return
                if not is_adopted and (not self._suits(job) or self._should_scale_up(job)):
                    announcing = asyncio.create_task(self._announce_compiling(job))
                    try:
                        await self._launch(job)
                    finally:
                        announcing.cancel()
                assert self.group
                has_ranks, job.state = True, "running"
                self._watch_departures(job, self.group)
                self.group.should_restart = partial(self._should_restart, job)
                self.group.patience = 1 << min(job.causes.count("stall"), 4)
                job.has_other_machines = self._has_other_machines(self.group)
                job.is_on_trial = self._health.is_searching(clock.now(), self.key)
                reason = await job.work(self.group, partial(self._reason_to_leave, job))
                if reason is Reason.DONE:
                    job.has_finished = True
                    self.group.rest()
                    return
                log.info("%s ends its ranks: %s", job.run, reason.value)
                if reason is Reason.OTHER_SEATS and not self.reservation.claim.must:
                    self._changing_seats = seats_of(self.group.counts)
                self.halt(reason is Reason.NEW_PLAN)
                await self.reservation.make_room(job)
            except RestartOnOtherRanks:
                self.halt()
            except RefusedError as refusal:
                if not await job.do_without_plan(refusal):
                    raise
            except LostTargetError:  # Its repair may need this job's room.
                self.halt()
                self.reservation.defer()
            except AuditError as error:
                self._health.acquit(job.key)  # Those that contradicted the run may be right.
                self._health.end_search(job.key)
                if error.culprit:
                    job.announce("set_aside", self._health.miscomputed(error.culprit, clock.now()))
                raise
            except AttemptError as error:
                if isinstance(error, Failure) and error.cause == "defect" and not has_ranks:
                    # Placing a plan and building its tables give the same result every time.
                    raise QshardError(f"the job cannot be set up: {error}") from None
                pause_s = self._recover(job, error, began_at)

    def halt(self, is_between_plans: bool = False) -> None:
        """End the epoch. The job keeps its room."""
        if self.group:
            self.group.halt(is_between_plans)
        if self._departures:
            self._departures.close()
        self.group = self._departures = None
        self.reservation.return_spare_memory()
        note_large_garbage()

    def close(self) -> None:
        self.halt()
        self._ready_spares.close()
        self.reservation.close()
        self._health.forget(self.key)

    def _watch_departures(self, job: Job, group: RankGroup) -> None:
        """Start watching for machines that leave.

        Only runs hand their ranks over. A request is finished, or started again.
        """
        self._departures = Departures(
            job,
            group,
            self.reservation.claim,
            self._ready_spares,
            self._membership,
            self._allocator,
            self._health,
            self._timeouts,
            partial(self._note_handover, job, group),
        )
        self._stragglers.can_hand_over = self._departures.can_replace_all
        if job.run and not self._private:
            self._departures.start()

    def _note_handover(self, job: Job, group: RankGroup) -> None:
        job.machines = tuple(machine.name for machine in group.counts)
        self._stragglers.watch(list(group.counts))

    def _finds_slow(self, job: Job, sets_aside: Callable[[Job, RankGroup], bool]) -> bool:
        """Look for slow machines, and mark those that are set aside as leaving."""
        assert self.group and self._departures
        if self._departures.is_under_way or not sets_aside(job, self.group):
            return False
        self._departures.slow |= self._stragglers.left_out
        return True

    def _has_other_machines(self, group: RankGroup) -> bool:
        return len(group.counts) > 1 or any(
            each.hello.slots and each not in group.counts for each in self._sizer.usable()
        )

    def _suits(self, job: Job) -> bool:
        """Ranks that were kept may have no room reserved for a larger answer."""
        if not (self.group and self.has_usable_ranks):
            return False
        return self._reading.covers(reading_bytes(job.queries, self.group.placed.shape))

    def _reason_to_leave(self, job: Job) -> Reason | None:
        """Record a successful step or request. None if the same ranks take the next."""
        assert self.group and self._departures
        claim = self.reservation.claim
        claim.step_s = self.group.worked_s
        job.has_other_machines = self._has_other_machines(self.group)
        self._scale_up.worked(self.group.worked_s, finished=True)
        agreeing, self.group.agrees_with = self.group.names | self.group.agrees_with, set()
        news = self._health.succeeded(agreeing, clock.now(), self.key)
        for message in news or ():
            job.announce("set_aside", message)
        job.forget_old_limits(self._timeouts.set_aside_s)
        reason = None
        if news is None and not (self._departures.is_under_way or self.group.has_leavers):
            self.group.is_a_target |= fault_point("ranks.targeted", run=job.run)
            if self.group.is_a_target:
                return None
        self._finds_slow(job, self._stragglers.should_move)
        if self._departures.slow or news is not None:
            reason = Reason.MACHINE_LEFT_OUT
        elif claim.must:
            reason = Reason.ROOM_WANTED
        elif self._should_scale_up(job):
            reason = Reason.MORE_RANKS
        elif self.group.has_other_cores and self.group.placed.state_bytes >= LARGE_STATE_BYTES:
            reason = Reason.OTHER_CORES
        elif self._can_have_more_memory(job, self.group.placed):
            reason = Reason.MORE_MEMORY
        elif self._fits_fewer_zones(job, self.group):
            reason = Reason.FEWER_ZONES
        self._is_outdated = reason is not None
        may_stay = self._departures.can_replace_all() and not self._departures.overdue()
        return reason or (None if may_stay else Reason.MACHINE_LEAVES)

    def _should_scale_up(self, job: Job) -> bool:
        gather_s = _SCALE_UP_SETTLES * self._timeouts.settle_s
        return self._scale_up.is_due(self._possible_ranks(job, set()), gather_s, clock.now())

    def _can_have_more_memory(self, job: Job, placed: orders.Placed) -> bool:
        """Tell whether spare memory has come free on the job's machines, or with further ones."""
        if self.reservation.has_more_spare_memory(job, placed):
            return True
        is_short = placed.spare_bytes < placed.useful_spare_bytes and self._may_move(job)
        return is_short and self.reservation.has_more_when_spread(placed, self._offers(set()))

    def _may_move(self, job: Job) -> bool:
        """Saved files and the search for a faulty machine outweigh speed, as in the allocation."""
        is_bound = job.is_request or job.home or self.reservation.claim.suspects
        return not is_bound and self._membership.quiet_s >= self._timeouts.settle_s

    def _fits_fewer_zones(self, job: Job, group: RankGroup) -> bool:
        membership, is_apart = self._membership, len({own.zone for own in group.counts}) > 1
        if not (is_apart and self._may_move(job)):
            return False
        offers = self._offers(set())
        room = {
            machine: max(group.counts.get(machine, 0), room_on(offers[machine.name], group.placed))
            for machine in membership.having("ready")
            if machine.name in offers and not job.limit_on(machine)
        }
        return self._gathering.is_due(group.counts, room)

    def _should_restart(self, job: Job) -> bool:
        """Whether this step would end sooner on more ranks that have come, or without slow ones.

        No work is given up for a machine whose quarantine has merely ended, and no checkpoint
        for more ranks.
        """
        assert self.group and self._departures
        self._departures.raise_failure()
        if names := listing(self._departures.overdue()):
            again = "the step starts again, or goes on from a saved position"
            job.announce("leaving", f"the notice of {names} is over, so {again}")
            return True
        if self.group.is_a_target:
            return False
        if self._finds_slow(job, self._stragglers.should_restart):
            return not self._departures.can_replace_all()
        possible = (
            0 if job.seating.counts else self._possible_ranks(job, self._quarantined_at_launch)
        )
        return possible > self.group.ranks and self._scale_up.is_urgent(possible, self.group.work_s)

    def _possible_ranks(self, job: Job, left_out: set[str]) -> int:
        """The ranks that the job could have now, or 0 if it has no more room than at launch."""
        before, claim = self._room_at_launch, self.reservation.claim
        if before is None or self._membership.quiet_s < self._timeouts.settle_s:
            return 0
        machines = self._membership.machines.values() if job.limited else ()
        slots, room = self._free_room(left_out | {m.name for m in machines if job.limit_on(m)})
        has_more = slots > before[0] or room > before[1] or (claim.may_grow and not left_out)
        return min(slots, job.wanted(slots)) if has_more else 0

    def _free_room(self, left_out: set[str]) -> tuple[int, int]:
        """The slots that the job could have, and the ranks that other machines have memory for."""
        claim, offers = self.reservation.claim, self._offers(left_out)
        assert self.group
        others = (offer for name, offer in offers.items() if name not in claim.counts)
        slots = claim.usable(sum(offer.slots for offer in offers.values()))
        return slots, sum(room_on(offer, self.group.placed) for offer in others)

    def _offers(self, left_out: set[str]) -> dict[str, Offer]:
        """Find the room that the job could have on each machine that is not set aside."""
        room = self.reservation.claim.room
        assert room
        left_out = left_out | self._health.quarantined(clock.now()).keys()
        return {
            name: Offer(slots, 0, memory_bytes)
            for name, (slots, memory_bytes) in room.by_name().items()
            if slots and name not in left_out
        }

    def _ranks_without(self, job: Job, names: Set[str]) -> int:
        """The ranks that the job could have without these machines, at most as many as now.

        0 if the other machines are too few, or cannot hold the state.
        """
        group, room = self.group, self.reservation.claim.reclaimable_room
        assert group and room
        left_out, placed = names | self._health.quarantined(clock.now()).keys(), group.placed
        left = [each for name, each in room.by_name().items() if each[0] and name not in left_out]
        ranks = min(group.ranks, sum(slots for slots, _ in left))
        free_bytes = sum(memory_bytes - placed.machine_bytes for _, memory_bytes in left)
        fits = free_bytes >= sum(group.needed_on(m) - placed.machine_bytes for m in group.counts)
        return ranks if fits and ranks >= job.options.min_ranks else 0

    async def _inherit(self, job: Job) -> bool:
        """Go on with the ranks that the job had under the last leader. False if they are halted."""
        job.is_inherited = False
        self._membership.adopting.add(self.key)
        try:
            orphans = None
            if not self._private:
                orphans = await find_orphans(self.key, self._membership, self._timeouts)
            if orphans:
                await self._adopt(job, orphans)
            else:
                await self._await_first_calls(job)
        finally:
            self._membership.adopting.remove(self.key)
            self._allocator.update_soon()
            adopted = self.group.counts if self.group else ()
            for machine in self._membership.machines.values():
                if kept := machine.kept_ranks.pop(self.key, None):
                    for begun in kept.steps:
                        job.note_begun(begun.step, machine.joined_at - begun.age_s)
                    if machine not in adopted:
                        machine.channel.post(orders.Halt(job=self.key))
        if self.group is None:
            message = "the leader ended or was lost, and a new one goes on with the run"
            job.failed("crash", message + self._other_failure(job))
        return self.group is not None

    async def _await_first_calls(self, job: Job) -> None:
        """Give the job's machines time to reach a coordinator that has only just started."""
        until = self._membership.listening_since + self._timeouts.settle_s
        while self._absent(job) and (left_s := until - clock.now()) > 0:
            await self._membership.await_change(min(left_s, self._timeouts.heartbeat_s))

    def _absent(self, job: Job) -> list[str]:
        """Name the machines that last had the job's ranks, and are neither joined nor heard."""
        lately = clock.now() - _FRESH_HEARTBEATS * self._timeouts.heartbeat_s
        heard = {name for name, moment in self._membership.heard_at.items() if moment > lately}
        present = heard | self._membership.machines.keys()
        return [name for name in job.machines if name not in present]

    def _other_failure(self, job: Job) -> str:
        """Say what else struck the last epoch. An earlier one's is in the history already."""
        machines = self._membership.machines
        reports = [
            (machine.name, kept[1])
            for machine in machines.values()
            if (kept := machine.hello.failures.get(self.key)) and kept[0] == job.epoch
        ]
        absent = listing(self._absent(job))
        message = absent and f". {absent}: had ranks, and did not join the new leader"
        if reports:
            name, report = root_cause(reports)
            message += f". Its ranks had failed too. {name}: {report.message}"
        return message

    async def _adopt(self, job: Job, orphans: Orphans) -> None:
        """Take over the last leader's ranks, if the ledger agrees with what they are computing."""
        kept, machines = orphans.first, orphans.by_machine
        newcomers = [machine for machine, own in machines.items() if own.is_newcomer]
        if not await job.adopt_epoch(kept.epoch, orphans.attempts, machines.keys() - newcomers):
            return
        if (begun := orphans.steps_after(job.step)) is None:
            return
        roster, now = orphans.roster, clock.now()
        counts = {machine: roster.counts[machine.name] for machine in machines}
        self.group = RankGroup(self.key, counts, roster.placed, self._membership, self._timeouts)
        self.group.adopt({machine: each.pids for machine, each in machines.items()}, begun)
        self.group.newcomers = dict.fromkeys(newcomers)
        self.reservation.adopt(roster)
        job.most_wanted, job.speeds = max(job.most_wanted, roster.most_ranks), roster.speeds
        self._room_at_launch = (self.group.ranks, 0) if roster.may_grow else None
        self._scale_up.launched(self.group.ranks, roster.placed.cost, now, now)
        self._stragglers.launched(list(counts), 0.0)
        if kept.steps[0].step > job.step:  # The last leader recorded nothing of this launch.
            if roster.notice:
                job.announce(*roster.notice)
            self._announce_start(job, self.group)
        recorded, job.machines = job.machines, tuple(roster.counts)
        pairs = zip(recorded, job.machines, strict=False)
        if moves := listing(f"{old} to {new}" for old, new in pairs if old != new):
            await job.handed_over(f"ranks moved from {moves} under the last leader", 0.0)
        job.announce("adopted", "a new leader goes on with the last one's ranks. No work is lost")

    async def _launch(self, job: Job) -> None:
        while not await self._try_launch(job):
            pass

    async def _try_launch(self, job: Job) -> bool:
        """False if the ranks served only to measure the cluster."""
        self.halt()
        announced, self._changing_seats = self._changing_seats, {}
        sizing, counts = await self.reservation.acquire(job)
        found, options = sizing.assignment, job.options
        found = found._replace(placed=self.reservation.with_spare_memory(job, found.placed))
        in_order = self._in_rank_order(job, counts, found.placed)
        group = RankGroup(self.key, in_order, found.placed, self._membership, self._timeouts)
        self.group, self._is_outdated = group, False
        self._reading = reading_bytes(job.queries, found.placed.shape)
        ranks = group.ranks
        may_grow = found.offered < 2 * ranks if found.is_enough else found.offered == ranks
        may_grow &= ranks != options.ranks
        unseen = self._membership.machines.keys() - sizing.usable
        self._room_at_launch = self._free_room(unseen) if may_grow else None
        self._quarantined_at_launch = set(self._health.quarantined(clock.now()))
        job.machines = () if self._private else tuple(machine.name for machine in in_order)
        began_at, epoch = clock.now(), await job.begin_epoch()
        is_trial = self._sizer.speeds.is_trial(job, group)
        by_name, goal = seats_of(in_order), sizing.most_ranks
        is_news = by_name != announced
        if sizing.notice and is_news and not is_trial:
            job.announce(*sizing.notice)
        links = self._health.doubtful_links
        roster = orders.Roster(
            by_name, replace(found.placed, placement=b""), goal, may_grow, sizing.notice, job.speeds
        )
        roster = replace(roster, is_watched=self._health.is_watching(job.key, clock.now()))
        await group.launch(
            job.load, job.run, job.inode, epoch, options, found.threads, links, roster
        )
        if is_trial:
            await self._sizer.speeds.measure(job, group)
            return False
        self._stragglers.launched(list(in_order), clock.now() - began_at, not is_news)
        if self._scale_up.plan_hash != job.load.plan_hash:
            self._scale_up = ScaleUpPolicy(job.load.plan_hash)
        self._scale_up.launched(ranks, group.placed.cost, began_at, clock.now())
        if is_news:
            self._announce_start(job, group)
        return True

    def _in_rank_order(
        self, job: Job, counts: dict[Machine, int], placed: orders.Placed
    ) -> dict[Machine, int]:
        """Order the machines, if possible so that each has the ranks whose files it holds."""
        joined = {m: counts[m] for m in self._membership.machines.values() if m in counts}
        in_order = counts if placed.shares else joined
        if job.former_seats:
            in_order = moved_on(job.former_seats, counts)
        elif {machine.name for machine in counts} == set(home := job.home):
            in_order = dict(sorted(counts.items(), key=lambda item: home.index(item[0].name)))
        elif job.checkpoints:
            in_order = job.checkpoints.seated(in_order)
        held = self.reservation.claim.memory_bytes
        sizes = [
            [(counts[m], m.hello.cores, held[m.name]) for m in order]
            for order in (counts, in_order)
        ]
        return counts if placed.shares and sizes[0] != sizes[1] else in_order

    async def _announce_compiling(self, job: Job) -> None:
        names: list[str] = []
        while not names:
            await asyncio.sleep(self._timeouts.heartbeat_s)
            machines = self._membership.machines.values()
            names = [each.name for each in machines if each.heartbeat.is_compiling]
        place = "" if self._private else f" on {listing(names)}"
        message = (
            f"compiling kernels{place}. This can take a minute or two, and they are then cached"
        )
        job.publish(Notice("compiling", message, job.step, time.time()))

    def _announce_start(self, job: Job, group: RankGroup) -> None:
        machines = "this machine" if self._private else listing(each.name for each in group.counts)
        ranks = f"{group.ranks} {'rank' if group.ranks == 1 else 'ranks'}"
        storage = ", with half storage" if group.placed.shape.is_half else ""
        shares = ""
        if len(set(group.placed.shares)) > 1 or group.placed.ownership.cores:
            least, most = min(group.parts), max(group.parts)
            shares = f". Machines hold {100 * least:.3g}% to {100 * most:.3g}% of the state"
        job.launched(f"{ranks} started on {machines}{storage}{shares}")

    def _recover(self, job: Job, error: AttemptError, began_at: float) -> float:
        """End the ranks after a failure. Returns the pause, or raises if no retry can help."""
        names = self.group.names if self.group else set()
        worked_at = self.group.worked_at if self.group else began_at
        if self.group:
            self._scale_up.worked(self.group.worked_s, finished=False)
        self.halt()
        cause = error.cause if isinstance(error, Failure) else "resource"
        if cause == "input":
            raise InputError(str(error))
        if self._private and (remedy := lasting_cause(error)):  # in writing the ledger
            raise RefusedError(f"refused: {error}. {remedy}")
        if isinstance(error, Failure) and cause == "limit" and self._exclude_limited(job, error):
            return 0.0
        if self._store_waits.takes(job, error):
            pause_s = self._store_waits.pause_after(job, error, names, worked_at)
            if self._store_waits.holds_others_up(job, error):
                self.reservation.defer()
            return pause_s
        if self._private and isinstance(error, Failure) and cause == "stored" and error.files:
            job.doubt_files(error)  # Its retries count, since nobody else could end a wait.
        job.failed(cause, str(error))
        if isinstance(error, Failure) and error.files == "full":
            job.lacks_room(error)
        retries = len(job.causes)
        if isinstance(error, Failure) and not self._private and cause in ("crash", "link"):
            job.blamed.update(error.culprits[:1])
        # Chance does not give the same wrong digest again, and only another machine could help.
        is_stuck = isinstance(error, DigestMismatchError) and len(self._membership.machines) == 1
        is_hopeless = job.causes.count("defect") > _MAX_DEFECTS or (
            is_stuck and job.repeats_its_failure
        )
        if is_hopeless or retries - len(job.blamed) > MAX_RETRIES:
            way_back = job.way_back if isinstance(error, DigestMismatchError) else ""
            raise QshardError(
                f"gave up after {retries} failed attempts in a row. The last: {error}{way_back}"
            )
        if (
            isinstance(error, Failure)
            and len(self._membership.machines) > 1
            and self._membership.excused.isdisjoint(error.culprits)
            and not (error.files == "full" and self._cluster.shares_shards)
            # Agents that miss their leader end their ranks, which breaks those ranks' links.
            and not (cause == "link" and self._membership.is_lease_overdue)
        ):
            for message in self._health.failed(error, names, clock.now(), job.key, worked_at):
                job.announce("set_aside", message)
        fault_point("recovery", run=job.run, retries=retries)
        self._failed_groups = [*self._failed_groups, names] if retries > 1 else [names]
        if isinstance(error, DigestMismatchError) and self._failed_groups.count(names) == 1:
            return 0.0  # There may be yet other machines to ask.
        # A full disk or a cut needs time to be mended. A dead process does not.
        slow = min(retries - job.causes.count("crash"), MAX_RETRIES)
        longest_s = self._timeouts.settle_s * (1 if self._private else 30)
        return min(0.05 * 2.0**slow, longest_s) if cause != "crash" and slow > 1 else 0.0

    def _exclude_limited(self, job: Job, failure: Failure) -> bool:
        """A machine that has met a limit gets no second attempt. Others may have no such limit.

        False if it is a shared folder that takes no files from any machine.
        """
        machines = self._membership.having("ready")
        for machine in machines:
            if machine.name in failure.culprits:
                job.limited[machine.hello.instance], job.limited_at = str(failure), clock.now()
        is_common = job.causes.count("limit") >= _MAX_LIMITS
        if is_common or all(map(job.limit_on, machines)):
            if failure.files and self._cluster.shares_shards:
                job.forget_limits()
                return False
            raise RefusedError(f"refused: {failure}")
        job.failed("limit", f"{failure}. This job goes on without {listing(failure.culprits)}")
        return True
