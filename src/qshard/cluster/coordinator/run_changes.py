"""The calls that change a run or the queue. Each takes effect once, those on one run in turn."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.durable_job import DurableJob
from qshard.cluster.coordinator.failure import Failure, NotYetError
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.leader_runs import LeaderRuns, Tell, has_receipt
from qshard.cluster.coordinator.recomputation import Repair
from qshard.cluster.coordinator.run_job import RunJob
from qshard.cluster.coordinator.sources import Sources
from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Result
from qshard.cluster.protocol.goals import goal_for
from qshard.cluster.protocol.options import JobOptions
from qshard.errors import InputError, QshardError, RefusedError
from qshard.faults import fault_point
from qshard.procedures.kinds import procedure_at
from qshard.storage.disk import is_full_disk
from qshard.storage.history import Receipt, StoredEvent
from qshard.storage.ledger import (
    LEASE_LOG,
    DamagedError,
    FencedError,
    UnavailableError,
    is_answering,
)
from qshard.storage.names import RunName
from qshard.storage.retention import Retention
from qshard.storage.run import Run
from qshard.storage.view import RunView


class RunChanges:
    """Submits, stops, annotates and deletes runs."""

    def __init__(self, runs: LeaderRuns) -> None:
        self._runs, self._scheduler, self._context = runs, runs.scheduler, runs.context
        self._surveyor, self.sources = runs.surveyor, Sources(runs)

    async def require_room(self, call: calls.Submit) -> None:
        """Refuse a submission whose plan would not fit.

        Call this before `submit`. It may wait long, and must end if the client leaves.
        """
        if call.new_plan and not self._context.is_private:  # A private client has checked.
            await self._require_room_for(call, call.new_plan[1])
        elif not (call.new_plan or call.creation.plan) and (plan := await self._resized(call)):
            with suppress(Failure):  # The job meets it again, and may retry.
                await self._require_room_for(call, plan)

    async def submit(self, call: calls.Submit) -> calls.Accepted:
        async with self.sources.kept_for(call.run.name, call.creation, bool(call.new_plan)):
            return await self._submit(call)

    async def _submit(self, call: calls.Submit) -> calls.Accepted:
        async with self._scheduler.changing(call.run.name):
            name, jobs_before = call.run.name, {job.key for job in self._scheduler.runners}
            run = await self._runs.open(call.run, call.creation)
            if not call.goal.repair_only:
                records.require_resumable(name, run.entry)
            entry, receipts = run.entry, await asyncio.to_thread(run.receipts)
            if not has_receipt(receipts, call.request):
                with self._surveyor.showing_as_queued(name):
                    entry = (await self._queue(call, run)).entry
                receipts = [*entry.receipts.recent]
            elif records.is_unfinished(run.entry) and (goal := records.goal_of(run.entry)):
                # A coordinator may have ended between the run's write and the queue's.
                job = DurableJob(name, goal, run, self._context)
                if job.key not in jobs_before:
                    job.inherit()
                    self._scheduler.start(job)
            await self._scheduler.store_queue()
            if call.creation.plan:  # Another client may have started the run that this one created.
                receipts = [Receipt(call.request, 0, 0)]
            receipt = next(each for each in receipts if each.request == call.request)
            ref, steps = RunRef(name, run.identity), entry.activity.total_steps
            return calls.Accepted(ref, receipt.step, receipt.events, steps, run.inode)

    async def attend(self, call: calls.Simulate, tell: Tell) -> Result:
        """Take a run to its end for a client that waits, and answer that client's queries.

        A job that was inherited has neither, so it gives way to the first client that comes.
        """
        async with self.sources.kept_for(call.run.name, call.creation, bool(call.new_plan)):
            return await self._attend(call, tell)

    async def _attend(self, call: calls.Simulate, tell: Tell) -> Result:
        name = call.run.name
        while True:
            async with self._scheduler.changing(call.run.name):  # The run may be being deleted.
                run = await self._runs.open(call.run, call.creation)
                receipts = await asyncio.to_thread(run.receipts)
                if has_receipt(receipts[:-1], call.request) and run.activity.state == "stopped":
                    raise QshardError(f"{name} was stopped")
                other = self._scheduler.job_of(name)
                if other is None or not (other.has_client or other.is_ending):
                    job = DurableJob(name, calls.Goal(0, "final", call.options), run, self._context)
                    job.queries = job.procedure.queries = call.queries
                    if other:
                        job.succeed(other)
                        await self._scheduler.drop(other)
                    new_plan = call.new_plan
                    if new_plan and codec.content_hash(new_plan[1]) == run.spec.plan:
                        new_plan = None
                    await job.accept(call.request, new_plan, run.spec.plan)
                    break
            await other.ended.wait()
        return await self._runs.result_of(job, tell)

    async def _resized(self, call: calls.Submit) -> bytes | None:
        """Fetch the plan of a run that is to be read, or to go on from rest, on other ranks."""
        given, is_read = call.goal.reader or call.goal.options, call.goal.reader is not None
        asks_for_ranks = any((given.ranks, given.min_ranks, given.threads, given.spares))
        has_job = self._runs.job_of(call.run.name, call.run.identity)
        if not asks_for_ranks or (has_job and not is_read):
            return None
        with suppress(InputError, DamagedError):
            run = await self._runs.existing(RunView, call.run)
            stored = records.goal_of(run.entry)
            goal = goal_for(run.entry, call.goal, self._context.is_private)
            is_complete = procedure_at(run.entry, goal.steps).is_complete
            if is_read or (stored and stored.options != goal.options and not is_complete):
                return await asyncio.to_thread(run.blob, run.spec.plan)
        return None

    async def _require_room_for(self, call: calls.Submit, plan: bytes) -> None:
        """Raise unless the plan fits.

        Call this before the plan or the options are replaced, since a refusal must change nothing.
        """
        run = await self._runs.existing(RunView, call.run)
        if not has_receipt(await asyncio.to_thread(run.receipts), call.request):
            goal = goal_for(run.entry, call.goal, self._context.is_private)
            options = goal.options if call.goal.reader is None else goal.reader or goal.options
            try:
                await self._scheduler.require_room(plan, options)
            except RefusedError:
                await self._scheduler.store_queue()  # A replaced leader has no machines either.
                raise
            except Failure as failure:
                if failure.cause != "crash":
                    raise
                raise NotYetError(f"a node was lost while it placed the plan: {failure}") from None

    async def _queue(self, call: calls.Submit, run: Run) -> RunJob:
        """Carry out a submission that has not taken effect yet. Returns the job that has it."""
        name, goal = call.run.name, goal_for(run.entry, call.goal, self._context.is_private)
        ref, old = RunRef(name, run.identity), self._runs.job_of(name, run.identity)
        _require_not_ending(old)
        if call.from_audit:
            records.require_way_back(name, run.entry, is_at_rest=old is None)
        elif call.new_plan and run.entry.audit.doubt:
            raise QshardError(f"a new plan cannot mend {name}, since {run.entry.audit.doubt}")
        if old and not call.new_plan:
            if goal.repair_only:
                raise InputError(f"{name} is {old.state}. Stop it before repairing it")
            if goal.reader or old.goal.reader:
                goal = replace(goal, reader=_shared_options(old, goal.reader or goal.options))
            if old.goal == goal:
                await old.annotate(call.request)
                self._scheduler.forget_limits(old)
                return old
        job = (Repair if goal.repair_only else DurableJob)(name, goal, run, self._context)
        accepting = call.request, call.new_plan, call.creation.spec.plan, call.from_audit
        if old is None:
            await job.accept(*accepting)
            self._scheduler.start(job)
            return job
        # If the write fails, the run goes on as it was. Had it landed, this job would be fenced.
        before = await self._runs.existing(Run, ref)
        successor = DurableJob(name, records.goal_of(before.entry) or goal, before, self._context)
        _require_not_ending(old)
        await self._scheduler.suspend(old)
        try:
            for each in job, successor:
                each.take_notices(old)
            await job.accept(*accepting)
            successor = job
        finally:
            successor.succeed(old)
            old.ended.set()
            self._scheduler.start(successor, in_place_of=old)
        return job

    async def stop(self, call: calls.Stop) -> calls.Done:
        """A repeat completes the first try, unless a later request has taken effect since."""
        async with self._scheduler.changing(call.run.name):
            name, run, receipts = call.run.name, None, []
            if name in self._scheduler.unreadable and not call.run.identity:
                self._scheduler.unreadable.discard(name)  # Its log may take no write.
                await self._with_room(name, self._scheduler.store_queue)
                return calls.Done()
            self._scheduler.unreadable.discard(name)
            with suppress(InputError, DamagedError):
                run = await self._runs.existing(Run, call.run)
                receipts = await asyncio.to_thread(run.receipts)
            job = self._runs.job_of(name, call.run.identity)
            is_overtaken = has_receipt(receipts[:-1], call.request)
            if job is None or is_overtaken:
                # A later leader may have the run.
                await self._with_room(name, self._scheduler.store_queue)
                if run and not (is_overtaken or self._context.is_private):
                    term = self._context.term
                    await asyncio.to_thread(records.stop_at_rest, run, call.request, term)
                    self._surveyor.mark_changed(name)
                return calls.Done()
            _require_not_ending(job)
            await self._scheduler.suspend(job)
            await job.acknowledge(call.request)
            job.is_ending = True
        # Other commands need not wait for a node's disk.
        await self._end_stopped(job, call.request)
        return calls.Done()

    async def _end_stopped(self, job: RunJob, request: str) -> None:
        try:
            await self._with_room(job.run, partial(self._scheduler.end, job, "stopped"))
        except (UnavailableError, FencedError):
            await job.acknowledge(None)
            self._scheduler.start(job, in_place_of=job)
            raise
        if not (self._context.is_private or has_receipt(job.entry.receipts.recent, request)):
            raise NotYetError("the ledger has not recorded that the run is stopped")

    async def _with_room(self, name: str, write: Callable[[], Awaitable[None]]) -> None:
        """Write, and on a full disk retry in the room of the lease's and the run's older copies.

        Otherwise a run could not be stopped, and so not be deleted to make room.
        """
        try:
            await write()
        except UnavailableError as error:
            if not (is_full_disk(error.__cause__) and (ledger := self._runs.ledger)):
                raise
            for log in ledger.run_log(name), ledger.cluster_log(LEASE_LOG):
                await asyncio.to_thread(log.drop_copies, of_objects=False)
            await write()

    async def remark(self, call: calls.Remark) -> calls.Done:
        async with self._scheduler.changing(call.run.name):
            run = await self._runs.existing(Run, call.run)
            if any(call.message == each.message for each in await asyncio.to_thread(run.events)):
                return calls.Done()
            if job := self._runs.job_of(call.run.name, call.run.identity):
                if all(call.message != each.message for each in job.notices):
                    job.announce("yardstick", call.message)
                await job.annotate()
            elif not (self._context.is_private and records.is_unfinished(run.entry)):
                events = [StoredEvent("yardstick", call.message)]
                await asyncio.to_thread(run.begin_epoch, None, events, self._context.term)
            return calls.Done()

    async def delete(self, run: RunRef) -> calls.Done:
        """One write to the run's log deletes it. Any repeat removes what is left of it.

        The queue's write shows that no other leader had the run when its log was read. If one
        has written to it since, the deletion fails.
        """
        if self._surveyor.runs is None:
            raise InputError("a private cluster has no ledger to delete from")
        read = await self.sources.read_by(run.name)
        try:
            with self._surveyor.runs.deleting(run.name):
                return await self._delete(run)
        finally:
            await self.sources.release(read)

    async def _delete(self, run: RunRef) -> calls.Done:
        name, store, saved = RunName(self._runs.log_of(run.name)), self._context.store, None
        async with self._scheduler.changing(run.name):
            if store.is_shared:
                with suppress(InputError, DamagedError):
                    saved = (await self._runs.existing(RunView, run)).saved
            try:
                if delete := await asyncio.to_thread(name.deleter, run.identity):
                    if job := self._scheduler.job_of(run.name):
                        _require_not_ending(job)
                        raise InputError(f"{run.name} is {job.state}. Stop it before deleting it")
                    await self.sources.require_unread(run.name)
                    try:
                        await self._with_room(run.name, self._scheduler.store_queue)
                        fault_point("run.deleting")
                        await asyncio.to_thread(delete)
                    except UnavailableError as error:
                        if is_full_disk(error.__cause__):  # The client asks again.
                            await self._make_room_to_delete(run)
                        raise
                    fault_point("run.deleted")
                deleted = (await asyncio.to_thread(name.read)).deleted
            finally:
                self._surveyor.mark_changed(run.name)
        # Other commands need not wait for a node's disk.
        spared = await store.remove_deleted(run.name, Retention(deleted), saved)
        async with self._scheduler.changing(run.name):
            await asyncio.to_thread(name.tidy)
        return calls.Done(spared)

    async def _make_room_to_delete(self, ref: RunRef) -> None:
        """Remove a resting run's amplitudes and second copies. A later epoch's files stay."""
        with suppress(InputError, DamagedError):
            run = await self._runs.existing(Run, ref)
            if records.is_unfinished(run.entry) and ref.name not in self._scheduler.unreadable:
                return
            retention = Retention(run.retention().runs, (), (run.epoch + 1, 0))
            pruning = self._context.store.prune(ref.name, retention, saved=run.saved)
            await pruning.wait(self._context.ledger_s)
        await asyncio.to_thread(self._runs.log_of(ref.name).drop_copies, of_objects=True)

    async def keep_removing_deleted(self) -> None:
        """Keep removing files from machines that missed a deletion or a state's replacement."""
        await self._context.store.keep_removing(self._retentions_of)

    def _retentions_of(self, name: str) -> list[Retention]:
        """Read which files of a name may go. A run that the ledger does not know is left alone."""
        found = []
        try:
            if deleted := RunName(self._runs.log_of(name)).read().deleted:
                found.append(Retention(deleted))
            if not self._context.store.is_shared:
                found.append(Run(self._runs.log_of(name)).retention())
        except (InputError, DamagedError):
            pass
        except UnavailableError:
            if not (self._runs.ledger and is_answering(self._runs.ledger)):
                raise
        return found


def _shared_options(job: RunJob, later: JobOptions) -> JobOptions:
    """Give a job that two commands wait for the higher priority, and if it waits, fewer ranks."""
    first = job.goal.reader or job.goal.options
    modest = min(first, later, key=lambda each: (each.min_ranks, each.spares, each.ranks or 0))
    kept = modest if job.state in ("queued", "refused") else first
    return replace(kept, priority=max(first.priority, later.priority))


def _require_not_ending(job: Job | None) -> None:
    """Raise `NotYetError` if the job is ending.

    Its end is decided, so a request must wait, and then act on the run at rest.
    """
    if job and job.is_ending:
        raise NotYetError(f"{job.run} is still ending")
