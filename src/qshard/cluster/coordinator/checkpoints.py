"""A run's checkpoint: when one is due, which request it belongs to, and whether to use it."""

import asyncio
import logging
import math
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property
from typing import TYPE_CHECKING

from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.handover import Handover
from qshard.cluster.coordinator.membership import Machine, Round
from qshard.cluster.coordinator.rank_group import RankGroup, listing
from qshard.cluster.protocol import orders
from qshard.faults import fault_point
from qshard.forecast.checkpoints import is_save_due, save_seconds
from qshard.procedures.procedure import Ask, Procedure
from qshard.rank.requests import CheckpointReply, Operate, Prepare, Request, Step, without_saves
from qshard.storage.checkpoint import Checkpoint
from qshard.storage.manifest import PSI, RunEntry, progress_of
from qshard.storage.retention import attempt_order
from qshard.storage.saved_files import files_of_checkpoint
from qshard.units import duration
from qshard.wire import clock

if TYPE_CHECKING:
    from qshard.cluster.coordinator.run_job import RunJob

_LOSSES: tuple[orders.Cause, ...] = ("crash", "link", "stall")
"""These failures say nothing against the work before them."""
_KEPT_PER_LOSS = 0.9
"""Of the evidence on the rate of losses. So about the last ten count."""
_MOST_USES = 8
"""After so many failed attempts a checkpoint may itself be the cause. Damage counts as all."""
_UNREAD_PAUSE_S = 0.5

log = logging.getLogger(__name__)


class LossRate:
    """How often a run loses its ranks. A new leader starts from the ledger's recent steps."""

    def __init__(self, entry: RunEntry) -> None:
        steps, saved = entry.steps.recent, entry.checkpoint
        self._losses = float(sum(step.retries for step in steps) + bool(saved))
        self._earlier_s = sum(step.seconds for step in steps) + (saved.work_seconds if saved else 0)

    @cached_property
    def _since(self) -> float:
        """Start the clock at the first question, since a job in the queue loses nothing."""
        return clock.now() - self._earlier_s

    @property
    def per_s(self) -> float:
        return self._losses / max(clock.now() - self._since, 1.0)

    def note_loss(self) -> None:
        self._losses = _KEPT_PER_LOSS * self._losses + 1
        self._since += (1 - _KEPT_PER_LOSS) * (clock.now() - self._since)


@dataclass
class _Awaited:
    """The request whose answer the job is waiting for. Only its checkpoints are saved."""

    round_: Round
    ask: Ask
    held: Mapping[str, int]
    saved_s: float
    """The work that its last checkpoint holds."""
    unsaved_since: float


class Checkpoints:
    """Saves and restores the checkpoints of one job, over all its rank groups."""

    def __init__(self, job: "RunJob") -> None:
        self.losses = LossRate(job.entry)
        self._job = job
        self._awaited: _Awaited | None = None
        self._save_s = saved.save_seconds if (saved := job.checkpoint) else None
        self._uses, self._restored_s = 0, 0.0
        self._reached_in = -1
        """The last epoch whose ranks have come to the checkpoint's request."""
        self._failed_saves, self._next_save_at = 0, -math.inf
        self._unsaved_s = 0.0
        """The work of the ranks' earlier requests that no safe vector holds."""
        self._held_s = 0.0
        """The part of that which the checkpoint holds."""

    @property
    def earlier_s(self) -> float:
        """The work of earlier requests, whose vectors a machine that leaves would take with it."""
        return self._unsaved_s - (self._held_s if self._job.checkpoint else 0.0)

    def begin_anew(self) -> None:
        """Forget the work of the last ranks."""
        self._unsaved_s = self._held_s = self._restored_s = 0.0

    def note_save(self, is_safe: bool) -> None:
        """Take note of a commit of vectors, which `is_safe` if they would outlive any machine."""
        if is_safe:
            self._unsaved_s = self._held_s = 0.0

    def note_failure(self, cause: orders.Cause) -> None:
        if cause in _LOSSES:
            self.losses.note_loss()
        elif cause in ("resource", "limit"):
            self._uses += _MOST_USES // 2
        else:
            self._uses = _MOST_USES

    def seated(self, counts: dict[Machine, int]) -> dict[Machine, int]:
        """Swap like machines in a roster, so that those which saved a rank get it again."""
        checkpoint, machines = self._job.checkpoint, list(counts)
        saved = checkpoint.machines if checkpoint else Counter(self._job.home)
        if len(saved) != len(counts):
            return counts
        if sorted(saved.values()) == sorted(counts.values()):
            by_count = {n: iter([m for m in counts if counts[m] == n]) for n in {*counts.values()}}
            machines = [next(by_count[count]) for count in saved.values()]
        seats = {machine.name: seat for seat, machine in enumerate(machines)}
        for seat, name in enumerate(saved):
            sitting, owner = machines[seat], machines[other := seats.get(name, seat)]
            if (counts[sitting], sitting.hello.cores) == (counts[owner], owner.hello.cores):
                machines[seat], machines[other] = owner, sitting
                seats[owner.name], seats[sitting.name] = seat, other
        return {machine: counts[machine] for machine in machines}

    @contextmanager
    def awaiting(self, round_: Round, ask: Ask, held: Mapping[str, int] | None) -> Iterator[None]:
        """Let a request have checkpoints, unless it is a proof, or only leads up to a saved one."""
        is_ahead = self._job.checkpoint and self._reached_in != self._job.epoch
        if held is not None and not (ask.is_interlude and is_ahead):
            self._awaited = _Awaited(round_, ask, held, self._restored_s, round_.began_at)
        try:
            yield
        finally:
            if self._job.procedure.loads_vectors:
                self._unsaved_s += self._restored_s + clock.now() - round_.began_at
            self._awaited, self._restored_s = None, 0.0

    def save_s(self, group: RankGroup) -> float:
        """Return how long the last save took, or forecast the first."""
        if self._save_s is not None:
            return self._save_s
        machine_bytes = group.placed.state_bytes * max(group.parts)
        return save_seconds(machine_bytes, group.bytes_per_s)

    def unsaved_s(self, group: RankGroup) -> float:
        """Return the work that a save would keep, or 0 if none can be made now."""
        if not (self._awaited and group.can_pause and group.is_trusted):
            return 0.0
        now = clock.now()
        return now - self._awaited.unsaved_since if now >= self._next_save_at else 0.0

    def is_due(self, group: RankGroup) -> bool:
        if not (unsaved_s := self.unsaved_s(group)):
            return False
        left_s, rate = progress.left_s if (progress := group.progress) else None, self.losses.per_s
        pays = rate > 0 and is_save_due(unsaved_s, left_s, self.save_s(group), rate)
        return fault_point("position.due") or (pays and group.is_worth_saving(unsaved_s))

    async def save(self, group: RankGroup, handover: Handover) -> asyncio.Future[None] | None:
        """Have the paused ranks save their checkpoint. Return the write that names it, if any."""
        job, awaited, began_at = self._job, self._awaited, clock.now()
        if not (awaited and awaited.round_.ticket == group.paused_work.ticket and group.is_trusted):
            return None
        order = orders.SavePosition(0, job.new_checkpoint_folder())
        reports = _reports_in(await handover.ask_ranks(list(group.counts), order))
        saved = Checkpoint(
            folder=order.folder,
            inputs=inputs_of(awaited.ask, job.procedure, awaited.held),
            arrangement=reports[0].arrangement,
            machines={machine.name: count for machine, count in group.counts.items()},
            speeds=codec.encode(job.speeds) if job.speeds else b"",
            spare_bytes=group.placed.spare_bytes,
            files=tuple(report.file for report in reports if report.file),
            attempts=reports[0].attempts,
            work_seconds=awaited.saved_s + began_at - awaited.unsaved_since,
            save_seconds=0.0,
            earlier_seconds=self._unsaved_s,
        )
        if not (problem := self._problem_in(reports, group)):
            copying = job.secure(files_of_checkpoint(saved), replaces=bool(job.checkpoint))
            safety = await group.excusing(awaited.round_, copying)
            if any(machine.lost for machine in group.counts) and not safety.is_safe:
                return None  # The request has failed, and the earlier checkpoint may be whole.
            problem = listing(safety.lost_on) and f"{listing(safety.lost_on)} lost a file at once"
        now = clock.now()
        if problem:
            self._failed_saves += 1
            self._next_save_at = now + (now - awaited.unsaved_since) * self._failed_saves
            if self._failed_saves == 1:
                job.announce("position", f"no position inside the step can be saved: {problem}")
            return job.keep_checkpoint(job.checkpoint, group.work_s)
        awaited.saved_s, self._held_s = saved.work_seconds, saved.earlier_seconds
        awaited.unsaved_since, self._save_s = now, now - began_at
        self._uses, self._failed_saves, self._reached_in = 0, 0, job.epoch
        log.info("%s saves %.1f s of a step, in %.1f s", job.run, awaited.saved_s, self._save_s)
        naming = job.keep_checkpoint(replace(saved, save_seconds=self._save_s), group.work_s)
        naming.add_done_callback(lambda _: job.note_named(safety))
        return naming

    async def restore(self, group: RankGroup, ask: Ask, held: Mapping[str, int]) -> Request | None:
        """Have idle ranks load the checkpoint of this work. Return the request that it needs."""
        job, saved = self._job, self._job.checkpoint
        if not saved or self._reached_in == job.epoch or group.has_adopted_steps:
            return None
        if saved.inputs != inputs_of(ask, job.procedure, held):
            return None
        self._reached_in = job.epoch
        if self._uses >= _MOST_USES:
            job.announce("position", "the saved position may be at fault, so the step starts again")
            await job.keep_checkpoint(None, 0.0)
            return None
        problem = "it needs as many ranks on each machine as saved it"
        machines = {machine.name: count for machine, count in group.counts.items()}
        if not group.is_idle:
            problem = "a handover is waiting for the step"
        elif list(saved.machines.values()) == list(machines.values()):
            self._uses += 1
            fault_point("handover.order", order="RestorePosition")
            report = await self._load(group, saved)
            problem, request = report.problem, report.request
            if request:
                self._restored_s, kept = saved.work_seconds, duration(saved.work_seconds)
                self._unsaved_s = self._held_s = saved.earlier_seconds
                job.announce("position", f"the step goes on from a saved position, {kept} into it")
                await job.keep_checkpoint(replace(saved, machines=machines), saved.work_seconds)
                return without_saves(request)
        job.announce("position", f"the step starts again without its saved position: {problem}")
        return None

    async def _load(self, group: RankGroup, saved: Checkpoint) -> CheckpointReply:
        """Have each rank get its file and load it. If one is damaged, a copy takes its place.

        Files that are out of reach are awaited for as long as their work would take again.
        """
        job, order, machines = self._job, orders.RestorePosition(0, saved), list(group.counts)
        homes, files, reply = job.context.store.homes, files_of_checkpoint(saved), None

        async def bring_files() -> None:
            if homes and (reply is None or await homes.repair(job.run, files)):
                await homes.bring_each(job.run, files, group.seats)

        async def pause() -> None:
            await asyncio.sleep(_UNREAD_PAUSE_S)

        until = clock.now() + saved.work_seconds + saved.earlier_seconds
        reply = _reports_in(await group.ask_idle(machines, order, bring_files))[0]
        if homes and reply.problem and group.is_idle:
            reply = _reports_in(await group.ask_idle(machines, order, bring_files))[0]
        if reply.may_pass:
            job.announce("position", f"the step waits for its saved position: {reply.problem}")
            fault_point("position.unread")
        while reply.may_pass and group.is_idle and not group.has_leavers:
            reply = _reports_in(await group.ask_idle(machines, order, pause))[0]
            if clock.now() >= until:
                break
        return reply

    def _problem_in(self, reports: Sequence[CheckpointReply], group: RankGroup) -> str:
        for rank, report in enumerate(reports):
            if report.problem:
                return f"{group.name_of(rank)}: {report.problem}"
        if reports[0].attempts and self._job.procedure.loads_vectors:
            return "it has written shard files, which a loss would leave incomplete"
        return ""


def inputs_of(ask: Ask, procedure: Procedure, held: Mapping[str, int]) -> str:
    """Hash what decides a request's result, whether the ranks hold its start or are sent it.

    `held` has the digests of the vectors that the last request left them.
    """
    request, entry, digests = ask.request, procedure.entry, {}
    saves_last = isinstance(request, Operate) or (
        isinstance(request, Prepare) and not request.queries
    )
    saves = () if saves_last else ask.saves  # No pause point follows those.
    if isinstance(request, Step):
        request = Step(request.step, request.optimizer)
    elif isinstance(request, Prepare):
        request = replace(request, start=None)
    elif isinstance(request, Operate) and ask != procedure.next_ask():
        known = {**held, **{name: stored.digest for name, stored in request.start.items()}}
        digests = {name: known.get(name, held.get(PSI)) for name in request.vectors}
        request = replace(request, start={}, start_pass=0)
    decisive = entry.spec.plan, progress_of(entry), request, digests, saves, ask.held_point
    return codec.content_hash(codec.shortest(codec.encode(decisive)))


def has_files_from_before_a_loss(before: RunEntry, after: RunEntry) -> bool:
    """Tell whether a commit names shard files that an earlier epoch's ranks wrote for it."""
    pending = before.checkpoint.attempts if before.checkpoint else ()
    orders_ = filter(None, map(attempt_order, after.attempts.intersection(pending)))
    return any(epoch < after.epoch for epoch, _ in orders_)


def _reports_in(answers: Iterable[orders.Complied]) -> list[CheckpointReply]:
    return [codec.decode(own, CheckpointReply) for answer in answers for own in answer.by_rank]
