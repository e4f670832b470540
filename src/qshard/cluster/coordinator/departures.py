"""Which machines a run's ranks must leave, which spares take them over, and when."""

import asyncio
import logging
import math
from collections.abc import Callable, Iterable, Set
from functools import partial

from qshard.cluster.coordinator.allocator import Allocator
from qshard.cluster.coordinator.assignment import Offer, room_on
from qshard.cluster.coordinator.checkpoint_saver import CheckpointSaver
from qshard.cluster.coordinator.claim import Claim
from qshard.cluster.coordinator.handover import Handover, SparesFailed, Succession
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.membership import Machine, Membership
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.coordinator.rank_group import RankGroup, listing
from qshard.cluster.coordinator.ready_spares import ReadySpares
from qshard.cluster.coordinator.run_job import RunJob
from qshard.cluster.protocol import orders
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts

_LAST_HEARTBEATS = 1.5
"""A step is given up so long before a notice ends, so that the machine is not lost in it."""
_NOTICE_PER_REHEARSAL = 4
"""Two machines rehearse in turn, and half of the notice is left for the rest."""
_WAIT_PER_TRANSFER = 2
"""A step is finished first if it ends within so many times what sending the state would take."""
_MOST_WAITED_SHARE = 0.1
"""Of a notice that has ample time for the transfer."""

log = logging.getLogger(__name__)


class Departures:
    """Replaces the machines of one rank group that have notice or are slow, beside its requests.

    Against those that vanish, it keeps spares ready and has checkpoints saved.
    `on_change` is called when the group has other machines.
    """

    def __init__(
        self,
        job: Job,
        group: RankGroup,
        claim: Claim,
        ready_spares: ReadySpares,
        membership: Membership,
        allocator: Allocator,
        health: NodeHealth,
        timeouts: Timeouts,
        on_change: Callable[[], None],
    ) -> None:
        self.slow: set[str] = set()
        """The group's machines that were set aside, and are to be replaced."""
        self._job, self._group, self._claim, self._on_change = job, group, claim, on_change
        self._membership, self._allocator, self._health = membership, allocator, health
        self._timeouts, self._handover = timeouts, Handover(job, group, membership, timeouts)
        self._ready_spares = ready_spares
        self._successions: dict[Machine, Succession] = {}
        """By the machine that leaves. The claim holds room on their spares."""
        self._announced: set[Machine] = set()
        self._failed_spares: set[Machine] = set()
        self._is_paused = False
        self._has_prepared = asyncio.Event()
        self._tasks: list[asyncio.Task[None]] = []
        self._vouching: dict[Machine, asyncio.Task[bool]] = {}
        """By the machine that has left. The claim holds its room until it has rehearsed."""

    @property
    def is_under_way(self) -> bool:
        return bool(self._successions or self.slow)

    @property
    def has_failed(self) -> bool:
        return any(task.done() for task in self._tasks)

    def start(self) -> None:
        assert self._job.checkpoints
        saver = CheckpointSaver(
            self._job.checkpoints,
            self._group,
            self._handover,
            self._membership,
            self._timeouts,
            self._stranded,
        )
        saving = saver.keep_saving(lambda: bool(self._successions)), saver.keep_coordinators()
        for loop in self._keep_preparing(), self._keep_handing_over(), *saving:
            self._tasks.append(asyncio.create_task(loop))
            self._tasks[-1].add_done_callback(_drop_outcome)

    def close(self) -> None:
        """Give up what is under way. The group's ranks must be halted."""
        for task in *self._tasks, *self._vouching.values():
            task.cancel()
        self._ready_spares.stop_preparing()
        self._release([*self._vouching, *(pair.spare for pair in self._successions.values())])
        self._tasks, self._vouching, self._successions = [], {}, {}

    def raise_failure(self) -> None:
        for task in filter(asyncio.Task.done, self._tasks):
            task.result()

    def overdue(self) -> list[str]:
        """Name the machines for which the ranks can wait no longer."""
        margin_s = 0.0 if self._is_paused else _LAST_HEARTBEATS * self._timeouts.heartbeat_s
        latest, deadline_of = clock.now() + margin_s, self._membership.deadline_of
        return [machine.name for machine in self._group.counts if deadline_of(machine) < latest]

    def can_replace_all(self, also: Set[str] = frozenset()) -> bool:
        """Tell whether there is a spare for each machine that leaves, and for these."""
        waiting = [machine for machine in self._leavers(also) if machine not in self._successions]
        return len(self._choose_spares(waiting)) == len(waiting) and not self.has_failed

    def _leavers(self, also: Set[str] = frozenset()) -> list[Machine]:
        """List the machines that leave, the most urgent first."""
        named, deadline_of = self.slow | also, self._membership.deadline_of
        machines = self._group.counts
        leavers = (m for m in machines if m.name in named or deadline_of(m) < math.inf)
        return sorted(leavers, key=deadline_of)

    def _stranded(self) -> list[Machine]:
        """List the machines that have notice and wait for a spare, if there are too few."""
        deadline_of, waiting = self._membership.deadline_of, self._announced - {*self._successions}
        stranded = [m for m in waiting if m in self._group.counts and deadline_of(m) < math.inf]
        return [] if stranded and self.can_replace_all() else stranded

    @property
    def _ready(self) -> list[Succession]:
        return [succession for succession in self._successions.values() if succession.receivers]

    async def _keep_preparing(self) -> None:
        while True:
            if not self._is_paused:
                self._drop_unfit(list(self._successions.values()))
            self._announce_notices(leavers := self._leavers())
            self._reserve(self._choose_spares([m for m in leavers if m not in self._successions]))
            if unprepared := [pair for pair in self._successions.values() if not pair.receivers]:
                await self._prepare(unprepared)
                self._has_prepared.set()
            else:
                self._make_spares_ready()
                await self._membership.await_change(self._timeouts.heartbeat_s)
                await asyncio.sleep(self._timeouts.heartbeat_s / 10)  # Notices come in bursts.

    async def _keep_handing_over(self) -> None:
        """Run beside `_keep_preparing`, so that no notice waits for a later one's spare."""
        while await self._has_prepared.wait():
            self._has_prepared.clear()
            if self._ready:
                await self._finish_step_if_quicker()
                async with self._group.staging:
                    await self._hand_over()

    def _announce_notices(self, leavers: list[Machine]) -> None:
        for machine in leavers:
            left_s = self._membership.deadline_of(machine) - clock.now()
            if machine not in self._announced and left_s < math.inf:
                message = f"{machine.name} leaves within {max(left_s, 0):.0f} s"
                self._job.announce("leaving", message)
        self._announced = set(leavers)

    def _choose_spares(
        self, leavers: list[Machine], but: Set[str] = frozenset()
    ) -> list[Succession]:
        """Find as many as there are. Ranks with short requests are simply started again."""
        group, claim, now = self._group, self._claim, clock.now()
        is_long = group.is_worth_saving(max(group.last_request_s, group.running_s))
        # The room of ranks that are still being adopted is not claimed yet.
        if not (leavers and is_long and self._tasks) or self._membership.adopting:
            return []
        self._allocator.update_now()
        assert claim.room and claim.granted
        room, health, successions = claim.room.by_name(), self._health, []
        taken = {*claim.counts, *claim.granted.excluded, *health.quarantined(now), *but}
        spares = {
            machine: Offer(room[machine.name][0], machine.hello.cores, room[machine.name][1])
            for machine in self._membership.having("ready")
            if not (machine.name in taken or machine in self._failed_spares)
            and not self._job.limit_on(machine)
        }
        slownesses = health.speeds.slownesses(now)

        def drawbacks(leaver: Machine, spare: Machine) -> tuple[float, ...]:
            slowness = round(slownesses.get(spare.name, 1.0), 1)
            is_cold = spare.name not in claim.ready_spares
            lacking = max(0, leaver.hello.cores - spare.hello.cores)
            size = room_on(spares[spare], group.placed), spare.hello.cores
            is_far = spare.zone != leaver.zone
            return is_far, int(health.strikes(spare.name)), lacking, slowness, is_cold, *size

        for leaver in leavers:
            if fitting := [
                spare
                for spare, (slots, _, memory_bytes) in spares.items()
                if slots >= group.counts[leaver] and memory_bytes >= group.bytes_on(leaver)
            ]:
                best = min(fitting, key=partial(drawbacks, leaver))
                successions.append(Succession(leaver, best))
                del spares[best]
        return successions

    def _make_spares_ready(self) -> None:
        """Keep `--spares` slots ready, on the machines that would replace the group's first."""
        job, group, ready = self._job, self._group, self._ready_spares
        if not job.options.spares or self._announced:
            return
        ready.keep_only_for(job.load.plan_hash, group.placed.placement)
        models = list(group.counts)[: math.ceil(job.options.spares / max(group.counts.values()))]
        for model, spare in zip(models, ready.machines, strict=False):
            if job.rehearsal_for(spare, group):
                ready.prepare(job, group, self._handover, Succession(model, spare))
        for succession in self._choose_spares(models[len(ready.machines) :], ready.passed_over):
            ready.prepare(job, group, self._handover, succession)

    def _reserve(self, successions: list[Succession]) -> None:
        for succession in successions:
            self._successions[succession.leaver] = succession
            self._claim.hold_also(succession.spare.name, like=succession.leaver.name)
        if successions:
            self._allocator.update_now()  # Idle ranks of other jobs must go first.

    def _release(self, machines: Iterable[Machine]) -> None:
        if names := [machine.name for machine in machines]:
            self._claim.let_go_of(names)
            self._membership.release(self._group.job, but=self._claim.machines)
            self._allocator.update_soon()

    def _drop_unfit(self, successions: list[Succession]) -> None:
        """Forget each succession whose spare has failed, or must itself leave."""
        for succession in successions:
            spare = succession.spare
            has_notice = self._membership.deadline_of(spare) < math.inf
            if spare.lost or has_notice or spare in self._failed_spares:
                self._release([self._successions.pop(succession.leaver).spare])

    @property
    def _notice_left_s(self) -> float:
        return min(map(self._membership.deadline_of, self._successions)) - clock.now()

    async def _prepare(self, successions: list[Succession]) -> None:
        rehearsal = self._job.rehearsal_within(self._notice_left_s / _NOTICE_PER_REHEARSAL)
        if all(pair.spare in self._job.tested_spares for pair in successions):
            rehearsal = None
        try:
            await self._handover.prepare(successions, rehearsal)
        except SparesFailed as failed:
            self._failed_spares = {spare for spare in self._failed_spares if not spare.lost}
            for spare, reason in failed.reasons.items():
                self._failed_spares.add(spare)
                self._job.announce("leaving", f"{spare.name} cannot take ranks over: {reason}")
            self._drop_unfit(successions)

    async def _finish_step_if_quicker(self) -> None:
        """Wait for a step that is nearly done. The next begins with zeros, which are not sent."""
        group = self._group
        if not ((progress := group.progress) and progress.left_s is not None):
            return
        largest = max(map(group.part_on, self._successions))
        transfer_s = group.placed.state_bytes * largest / group.bytes_per_s
        wait_s = self._notice_left_s
        if _WAIT_PER_TRANSFER * transfer_s < wait_s:
            wait_s = min(_WAIT_PER_TRANSFER * transfer_s, _MOST_WAITED_SHARE * wait_s)
        if progress.left_s < wait_s:
            await self._membership.in_flight[group.job].wait(wait_s)

    async def _hand_over(self) -> None:
        log.info("%s pauses its ranks for a handover", self._job.run)
        point = await self._handover.pause()
        self._is_paused, paused_at = True, clock.now()
        self._drop_unfit(self._ready)
        if successions := self._ready:
            await self._handover.switch(successions, point)
            for succession in successions:
                del self._successions[succession.leaver]
                self._hand_files_on(succession)
                vouching = asyncio.create_task(self._vouch(succession))
                self._vouching[succession.leaver] = vouching
                self._group.newcomers[succession.spare] = vouching
            self.slow &= self._group.names
            moves = listing(f"{pair.leaver.name} to {pair.spare.name}" for pair in successions)
            paused_s = clock.now() - paused_at
            message = f"ranks moved from {moves} in {paused_s:.1f} s. No work is lost"
            recording = self._job.handed_over(message, self._group.work_s)
            recording.add_done_callback(_drop_outcome)  # The step's commit meets the same.
            self._on_change()
            # A new leader may adopt the ranks as soon as they go on, and would know of no move.
            await asyncio.wait([recording], timeout=self._timeouts.heartbeat_s)
        self._handover.resume()
        self._is_paused = False

    def _hand_files_on(self, succession: Succession) -> None:
        """Send what the ranks have saved after them, since the request may outlast the notice."""
        job = self._job
        if isinstance(job, RunJob) and (homes := job.context.store.homes):
            homes.hand_on(job.run, job.entry, succession.leaver, succession.spare)

    async def _vouch(self, succession: Succession) -> bool:
        is_tested = succession.spare in self._job.tested_spares
        is_alike = is_tested or await self._handover.vouch(succession)
        if is_alike:
            succession.spare.channel.post(orders.Vouch(0, job=self._group.job))
        elif is_alike is not None:
            self._group.doubted.add(succession.spare.hello.instance)
        del self._vouching[succession.leaver]
        self._release([succession.leaver])
        return bool(is_alike)


def _drop_outcome(future: asyncio.Future[None]) -> None:
    if not future.cancelled():
        future.exception()
