"""Computes a run's stored vectors again, for a job that can get no intact files of them."""

import asyncio
import fcntl
import os
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, nullcontext, suppress
from pathlib import Path

from msgspec.structs import replace

from qshard.cluster.coordinator.durable_job import DurableJob
from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.leader_runs import LeaderRuns, Tell
from qshard.cluster.coordinator.other_runs import require_repairable
from qshard.cluster.coordinator.run_job import RunContext
from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.events import Event, JobState, Notice
from qshard.cluster.protocol.goals import goal_for
from qshard.cluster.protocol.options import JobOptions
from qshard.errors import QshardError, RefusedError
from qshard.faults import fault_point
from qshard.procedures.kinds import procedure_at
from qshard.progress import Progress
from qshard.rank.loss_terms import StoredVector
from qshard.storage.run import Run
from qshard.storage.state import StoredState
from qshard.storage.view import RunView
from qshard.wire import clock

_POLL_S, _LOCK_POLL_S = 1.0, 0.1


class Repair(DurableJob):
    """Mends a run at rest on whatever ranks there are. A refusal leaves its state as it was."""

    def __init__(self, name: str, goal: calls.Goal, run: Run, context: RunContext) -> None:
        super().__init__(name, goal, run, context)
        self.options, self._at_rest = replace(self.options, min_ranks=1), run.entry

    @property
    def is_elastic(self) -> bool:
        return True

    async def conclude(self, state: JobState, message: str) -> None:
        await super().conclude(state, message)
        if state == "refused" and not records.is_unfinished(self._at_rest):
            await self.record(self._at_rest.activity)


class _Recomputation(Repair):
    """A repair with a request's options.

    The ledger has it as a plain repair, so a new leader needs the request again.
    """

    unread: StoredState
    cause: str

    async def _check_files(self) -> bool:
        if all(saved.state.attempt != self.unread.attempt for saved in self.entry.vectors.values()):
            return await super()._check_files()
        self.announce("damaged", f"{self.cause}. The states are computed again from the start")
        return True


async def recompute(
    runs: LeaderRuns, vector: StoredVector, cause: str, options: JobOptions, tell: Tell
) -> bool:
    """Repair the vector's run with a request's `options`. False if another job had the run."""
    async with _in_turn(Path(vector.run)) if runs.context.is_private else nullcontext():
        return await _recompute(runs, vector, cause, options, tell)


@asynccontextmanager
async def _in_turn(folder: Path) -> AsyncIterator[None]:
    """Wait for other private clusters' repairs of a run, which this one would shut out."""
    with ExitStack() as held:
        with suppress(OSError):  # Some file systems have no such locks.
            held.callback(os.close, descriptor := os.open(folder, os.O_RDONLY))
            while not _takes_lock(descriptor):
                fault_point("repair.waiting")
                await asyncio.sleep(_LOCK_POLL_S)
        yield


def _takes_lock(descriptor: int) -> bool:
    with suppress(BlockingIOError):
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


async def _recompute(
    runs: LeaderRuns, vector: StoredVector, cause: str, options: JobOptions, tell: Tell
) -> bool:
    ref, scheduler = calls.RunRef(vector.run, vector.identity), runs.scheduler
    view = await runs.existing(RunView, ref)
    if vector.state.attempt in view.entry.attempts:
        require_repairable(ref.name, view.entry, vector.state)
    plan = await asyncio.to_thread(records.blob_of, view, view.spec.plan)
    ranks = vector.state.ownership.ranks
    options = replace(options, ranks=ranks, min_ranks=1, ranks_by_forecast=False)
    try:  # Before any write, since a refusal must leave the run as it is.
        await _require_room(runs, plan, options)
    except RefusedError:
        await _require_room(runs, plan, options := replace(options, ranks=None))
    async with scheduler.changing(ref.name):
        job = other = runs.job_of(ref.name, ref.identity)
        if job is None:
            run = await runs.existing(Run, ref)
            is_named = vector.state.attempt in run.entry.attempts
            if not (is_named or vector.state.digest in procedure_at(run.entry).awaited_digests):
                return False
            goal = goal_for(run.entry, calls.GivenGoal(repair_only=True), is_private=False)
            job = _Recomputation(ref.name, goal, run, runs.context)
            job.unread, job.cause, job.options = vector.state, cause, options
            await _finished(asyncio.create_task(_queue(runs, job)))
    await _await_end(runs, job, plan, options.priority, tell)
    if job.state == "stopped":
        raise QshardError(f"{job.run} was stopped before it had its states again")
    if job.error and not other:
        raise job.error
    return not (other or job.successor)


async def recompute_for_a_run(runs: LeaderRuns, vector: StoredVector, options: JobOptions) -> bool:
    """Do as `recompute` does for a run, whose clients hear only of its own job."""
    await runs.scheduler.has_whole_queue.wait()  # The last leader may have queued the repair.
    cause = "another run needs a state whose files are lost or damaged"
    return await recompute(runs, vector, cause, options, lambda _: None)


async def _queue(runs: LeaderRuns, job: DurableJob) -> None:
    await job.accept(calls.new_token(), None, job.entry.spec.plan)
    runs.scheduler.start(job)
    await runs.scheduler.store_queue()


def _options_in_a_hurry(job: Job, priority: int) -> JobOptions:
    """Drop what keeps a request of this priority waiting, unless the job has steps to make."""
    options, is_waiting = job.options, job.state in ("queued", "refused")
    if job.is_ending or job.ended.is_set() or not (is_waiting and job.is_complete):
        return options
    ranks = options.ranks if job.is_elastic and job.state == "queued" else None
    return replace(options, ranks=ranks, min_ranks=1, priority=max(priority, options.priority))


async def _hurry(runs: LeaderRuns, job: Job, priority: int) -> None:
    """Queue a waiting job again for a request. The run's stored options stay."""
    async with runs.scheduler.changing(job.run):
        if (options := _options_in_a_hurry(job, priority)) != job.options:
            await runs.scheduler.suspend(job)
            job.options = options
            runs.scheduler.start(job, in_place_of=job)


async def _finished(task: asyncio.Task[None]) -> None:
    """Wait for a task even if the client leaves, which would leave the run as interrupted."""
    try:
        await asyncio.shield(task)
    finally:
        await asyncio.wait([task])


async def _require_room(runs: LeaderRuns, plan: bytes, options: JobOptions) -> None:
    with suppress(Failure):  # The job meets it again, and may retry.
        await runs.scheduler.require_room(plan, options)


async def _await_end(runs: LeaderRuns, job: Job, plan: bytes, priority: int, tell: Tell) -> None:
    """Pass the job's notices on. It may wait for machines for ever, and a request may not."""

    def pass_on(event: Event | Progress) -> None:
        if isinstance(event, Notice | Progress):
            tell(event)

    for notice in job.notices:
        tell(notice)
    job.listeners.append(pass_on)
    try:
        while not job.ended.is_set():
            if _options_in_a_hurry(job, priority) != job.options:
                await _finished(asyncio.create_task(_hurry(runs, job, priority)))
            elif job.state == "refused" and not job.is_ending:
                await _require_room(runs, plan, job.options)
            await clock.wait_for(job.ended, _POLL_S)
    finally:
        job.listeners.remove(pass_on)
