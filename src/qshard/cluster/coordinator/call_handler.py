"""The leader's answers to clients."""

import asyncio
import logging
import os
from collections.abc import Callable, Coroutine, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn
from weakref import WeakValueDictionary

from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.election import Election
from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.job import ComputeJob, Job
from qshard.cluster.coordinator.membership import Membership
from qshard.cluster.coordinator.run_job import RunContext, RunJob
from qshard.cluster.coordinator.scheduler import Scheduler
from qshard.cluster.coordinator.shard_store import ShardStore
from qshard.cluster.coordinator.simulation import SimulationJob
from qshard.cluster.coordinator.survey import Surveyor
from qshard.cluster.coordinator.training import TrainingJob
from qshard.cluster.node.limits import limits_as_refusals
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import calls, orders, records
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Event, Process, Result, Verdict
from qshard.cluster.protocol.goals import goal_for
from qshard.errors import InputError, QshardError, RefusedError
from qshard.faults import fault_point
from qshard.progress import Progress
from qshard.rank.requests import Prepare, RequestSeries
from qshard.storage.directory import RunFolder
from qshard.storage.history import Receipt, StoredEvent
from qshard.storage.ledger import (
    DamagedError,
    FencedError,
    LaterTermError,
    Ledger,
    Log,
    UnavailableError,
    UnreadableError,
)
from qshard.storage.manifest import identity_of
from qshard.storage.names import RunName
from qshard.storage.retention import Retention
from qshard.storage.run import Run
from qshard.storage.state import StoredState
from qshard.storage.view import NoSuchRunError, RunView

_KEPT_PLANS = 8

Tell = Callable[[Event | Progress], None]

log = logging.getLogger(__name__)


class NotYetError(QshardError):
    """The client is to ask again."""


class CallHandler:
    """Answers each call of a client, from the ledger or through the scheduler."""

    def __init__(
        self,
        settings: NodeSettings,
        ledger: Ledger | None,
        membership: Membership,
        election: Election,
        ledger_news: Callable[[], tuple[dict[str, str], str]],
    ) -> None:
        self.scheduler = scheduler = Scheduler(settings, membership, election)
        self._surveyor = Surveyor(settings, ledger, membership, election, scheduler, ledger_news)
        scheduler.on_removal = self._surveyor.mark_changed
        self._ledger, self._election, self._timeouts = ledger, election, settings.cluster.timeouts
        self._process = Process(settings.name, os.getpid())
        store, ledger_s = ShardStore(settings, membership), settings.cluster.timeouts.ledger_s
        self._context = RunContext(store, election.lease.term, ledger_s, settings.private)
        self._plans: dict[str, orders.Load] = {}
        self._turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def inherit_queue(self) -> None:
        for job in [await self._inherited(name) for name in self._election.lease.queue]:
            if job:
                self.scheduler.start(job)

    async def keep_trying_unreadable(self) -> NoReturn:
        """Queued runs whose disk reported errors. They keep their place, and hold up no other."""
        while True:
            await asyncio.sleep(self._timeouts.settle_s)
            for name in sorted(self.scheduler.unreadable):
                async with self.scheduler.changing:
                    with suppress(UnavailableError):
                        if name in self.scheduler.unreadable and (
                            job := await self._inherited(name)
                        ):
                            self.scheduler.unreadable.discard(name)
                            self.scheduler.start(job)

    async def _inherited(self, name: str) -> TrainingJob | None:
        """The job of a run in the last leader's queue, if it can go on now."""
        unreadable = self.scheduler.unreadable
        try:
            run = await asyncio.to_thread(Run, self._log(name))
            plan = partial(run.blob, run.spec.plan)
            await asyncio.to_thread(records.require_kernels, run.entry, plan)
        except UnreadableError as error:
            if name not in unreadable:
                log.error("run %s waits in the queue: %s", name, error)
            unreadable.add(name)
            return None
        except (InputError, DamagedError) as error:
            log.error("run %s is dropped from the queue: %s", name, error)
            unreadable.discard(name)
            return None
        if run.entry.term > self._context.term:
            await self._election.skip_to(run.entry.term)
            raise FencedError(f"run {name} has a later term, so another must begin")
        goal = records.goal_of(run.entry)
        is_waiting = run.activity.state in ("queued", "running", "refused")
        if not (goal and is_waiting) or self.scheduler.job_of(name):
            unreadable.discard(name)
            return None
        job = TrainingJob(name, goal, run, self._context)
        job.inherit()
        return job

    async def keep_removing_deleted(self) -> None:
        """From the disks of machines that missed a deletion."""
        await self._context.store.keep_removing(self._deleted_runs_of)

    async def keep_reading_runs(self) -> None:
        assert self._surveyor.runs
        await self._surveyor.runs.keep_reading()

    async def answer(self, call: calls.Call, tell: Tell) -> calls.Reply:
        """It is cancelled if the client leaves. A change to the queue is then still completed."""
        try:
            with limits_as_refusals():
                return await self._answer(call, tell)
        except LaterTermError as error:
            await self._election.skip_to(error.term)
            raise
        except UnreadableError as error:  # Another leader would read the same disk.
            raise DamagedError(str(error)) from error

    async def _answer(self, call: calls.Call, tell: Tell) -> calls.Reply:
        match call:
            case calls.Describe():
                return await self._describe(call)
            case calls.FetchObject() | calls.FetchHistory():
                return await asyncio.to_thread(records.read, self._log(call.run.name), call)
            case calls.Submit():
                return await _completed(self._submit(call))
            case calls.Watch():
                return await self._watch(call, tell)
            case calls.Identify():
                identity = await asyncio.to_thread(RunName(self._log(call.name)).identity)
                return calls.Identified(RunRef(call.name, identity))
            case calls.Stop():
                return await _completed(self._stop(call))
            case calls.Remark():
                return await _completed(self._remark(call))
            case calls.Delete():
                return await _completed(self._delete(call.run))
            case calls.Verify():
                return await self._verify(call.run)
            case calls.Compute():
                return await self._compute(call, tell)
            case calls.Simulate():
                return await self._simulate(call, tell)
            case calls.Survey():
                return await self._surveyor.survey(call)
            case calls.Drain() | calls.Lift():
                is_drained = isinstance(call, calls.Drain)
                await self.scheduler.set_drained(call.node, is_drained, call.request)
                return calls.Done()
        raise InputError(f"the leader does not answer {type(call).__name__}")

    def _log(self, run: str) -> Log:
        return self._ledger.run_log(run) if self._ledger else RunFolder(Path(run))

    def _deleted_runs_of(self, name: str) -> tuple[str, ...]:
        """Only what the ledger records as deleted. A run that it does not know is left alone."""
        try:
            return RunName(self._log(name)).read().deleted
        except (InputError, DamagedError):
            return ()

    async def _open(self, ref: RunRef, creation: calls.Creation) -> Run:
        run_log = self._log(ref.name)
        if creation.plan:
            made_of = creation.spec, creation.problem, creation.plan
            try:
                return await asyncio.to_thread(Run.create, run_log, *made_of, ref.vacancy)
            except NoSuchRunError:
                raise records.RunGoneError(ref, is_replaced=False) from None
            finally:
                self._surveyor.mark_changed(ref.name)
        run = await asyncio.to_thread(records.open_run, Run, run_log, ref)
        run.require_same(creation.spec)
        if creation.problem:
            await asyncio.to_thread(run.restore_problem, creation.problem)
        return run

    def _job_of(self, name: str, identity: str | None) -> RunJob | None:
        """A private cluster may still have the job of a run whose directory was replaced."""
        jobs = (job for job in self.scheduler.runners if isinstance(job, RunJob))
        return next((job for job in jobs if (job.run, job.identity) == (name, identity)), None)

    async def _describe(self, call: calls.Describe) -> calls.Description:
        """A run that a submission has reached, but that has no job yet, would look stopped."""
        job = self.scheduler.job_of(call.run.name)
        found = await self._look_at(call)
        seems_interrupted = not job and found.entry and records.is_unfinished(found.entry)
        if seems_interrupted or job is not self.scheduler.job_of(call.run.name):
            async with self.scheduler.changing:
                return await self._look_at(call)
        return found

    async def _look_at(self, call: calls.Describe) -> calls.Description:
        job = self.scheduler.job_of(call.run.name)
        group = self.scheduler.runners[job].group if job else None
        state = job.state if job else None
        ranks = group.processes if group else ()
        progress = self.scheduler.progress_of(job) if job else None
        found = await asyncio.to_thread(records.read, self._log(call.run.name), call)
        assert isinstance(found, calls.Description)
        found = replace(found, coordinator=self._process)
        if job is None or (found.entry and job.identity != identity_of(found.entry.spec)):
            return found
        spares = self._surveyor.spares_for(group) if group and call.with_figures else None
        is_kept = job.outlives_refusal
        return replace(
            found, state=state, ranks=ranks, progress=progress, spares=spares, is_kept=is_kept
        )

    async def _require_room_for(self, call: calls.Submit, plan: bytes) -> None:
        """Before the plan is replaced, since no command brings the old one back."""
        run = await asyncio.to_thread(records.open_run, RunView, self._log(call.run.name), call.run)
        if not _has_receipt(await asyncio.to_thread(run.receipts), call.request):
            try:
                await self.scheduler.require_room(
                    plan, goal_for(run.entry, call.goal, False).options
                )
            except Failure as failure:
                if failure.cause != "crash":
                    raise
                raise NotYetError(f"a node was lost while it placed the plan: {failure}") from None

    async def _submit(self, call: calls.Submit) -> calls.Accepted:
        if call.new_plan and not self._context.is_private:  # A private client has checked.
            await self._require_room_for(call, call.new_plan[1])
        async with self.scheduler.changing:
            name, jobs_before = call.run.name, {job.key for job in self.scheduler.runners}
            run = await self._open(call.run, call.creation)
            records.require_training(name, run.entry)
            entry, receipts = run.entry, await asyncio.to_thread(run.receipts)
            if not _has_receipt(receipts, call.request):
                with self._surveyor.showing_as_queued(name):
                    entry = (await self._queue(call, run)).entry
                receipts = [*entry.receipts.recent]
            elif records.is_unfinished(run.entry) and (goal := records.goal_of(run.entry)):
                # A coordinator may have ended between the run's write and the queue's.
                job = TrainingJob(name, goal, run, self._context)
                if job.key not in jobs_before:
                    job.inherit()
                    self.scheduler.start(job)
            await self.scheduler.store_queue()
            if call.creation.plan:  # Another client may have started the run that this one created.
                receipts = [Receipt(call.request, 0, 0)]
            receipt = next(each for each in receipts if each.request == call.request)
            ref, steps = RunRef(name, run.identity), entry.activity.total_steps
            return calls.Accepted(ref, receipt.step, receipt.events, steps)

    async def _queue(self, call: calls.Submit, run: Run) -> RunJob:
        """Carry out a submission that has not taken effect yet. Returns the job that has it."""
        name, goal = call.run.name, goal_for(run.entry, call.goal, self._context.is_private)
        ref, old = RunRef(name, run.identity), self._job_of(name, run.identity)
        _require_not_ending(old)
        if isinstance(old, TrainingJob) and not call.new_plan:
            if goal.repair_only:
                raise InputError(f"{name} is {old.state}. Stop it before repairing it")
            if old.goal == goal:
                await old.annotate(call.request)
                return old
        job = TrainingJob(name, goal, run, self._context)
        accepting = call.request, call.new_plan, call.creation.spec.plan
        if old is None:
            await job.accept(*accepting)
            self.scheduler.start(job)
            return job
        # If the write fails, the run goes on as it was. Had it landed, this job would be fenced.
        before = await asyncio.to_thread(records.open_run, Run, self._log(name), ref)
        successor = TrainingJob(name, records.goal_of(before.entry) or goal, before, self._context)
        _require_not_ending(old)
        await self.scheduler.suspend(old)
        try:
            for each in job, successor:
                each.take_notices(old)
            await job.accept(*accepting)
            successor = job
        finally:
            successor.succeed(old)
            old.ended.set()
            self.scheduler.start(successor, in_place_of=old)
        return job

    async def _stop(self, call: calls.Stop) -> calls.Done:
        """A repeat completes the first try, unless a later request has taken effect since."""
        async with self.scheduler.changing:
            name, run, receipts = call.run.name, None, []
            self.scheduler.unreadable.discard(name)
            with suppress(InputError, DamagedError):
                run = await asyncio.to_thread(records.open_run, Run, self._log(name), call.run)
                receipts = await asyncio.to_thread(run.receipts)
            job = self._job_of(name, call.run.identity)
            is_overtaken = _has_receipt(receipts[:-1], call.request)
            if job and not is_overtaken:
                _require_not_ending(job)
                await self._stop_job(job, call.request)
                return calls.Done()
            await self.scheduler.store_queue()  # A later leader may have the run.
            if run and not (is_overtaken or self._context.is_private):
                await asyncio.to_thread(records.stop_at_rest, run, call.request, self._context.term)
                self._surveyor.mark_changed(name)
            return calls.Done()

    async def _stop_job(self, job: RunJob, request: str) -> None:
        await self.scheduler.suspend(job)
        await job.acknowledge(request)
        try:
            await self.scheduler.end(job, "stopped")
        except (UnavailableError, FencedError):
            await job.acknowledge(None)
            self.scheduler.start(job, in_place_of=job)
            raise
        if not (self._context.is_private or _has_receipt(job.entry.receipts.recent, request)):
            raise NotYetError("the ledger has not recorded that the run is stopped")

    async def _remark(self, call: calls.Remark) -> calls.Done:
        async with self.scheduler.changing:
            run_log = self._log(call.run.name)
            run = await asyncio.to_thread(records.open_run, Run, run_log, call.run)
            if any(call.message == each.message for each in await asyncio.to_thread(run.events)):
                return calls.Done()
            if job := self._job_of(call.run.name, call.run.identity):
                if all(call.message != each.message for each in job.notices):
                    job.announce("yardstick", call.message)
                await job.annotate()
            elif not (self._context.is_private and records.is_unfinished(run.entry)):
                events = [StoredEvent("yardstick", call.message)]
                await asyncio.to_thread(run.begin_epoch, None, events, self._context.term)
            return calls.Done()

    async def _delete(self, run: RunRef) -> calls.Done:
        """One write to the run's log deletes it. Any repeat removes what is left of it.

        The queue's write shows that no other leader had the run when its log was read. If one
        has written to it since, the deletion fails.
        """
        if self._ledger is None:
            raise InputError("a private cluster has no ledger to delete from")
        name = RunName(self._log(run.name))
        async with self.scheduler.changing:
            try:
                if delete := await asyncio.to_thread(name.deleter, run.identity):
                    if job := self.scheduler.job_of(run.name):
                        _require_not_ending(job)
                        raise InputError(f"{run.name} is {job.state}. Stop it before deleting it")
                    await self.scheduler.store_queue()
                    fault_point("run.deleting")
                    await asyncio.to_thread(delete)
                    fault_point("run.deleted")
                deleted = (await asyncio.to_thread(name.read)).deleted
                pruning = self._context.store.prune(run.name, Retention(deleted))
                await pruning.wait(self._context.ledger_s)
                if pruning.failures:
                    raise NotYetError("a node was lost while it removed the run's files")
                await asyncio.to_thread(name.tidy)
            finally:
                self._surveyor.mark_changed(run.name)
        return calls.Done()

    async def _watch(self, call: calls.Watch, tell: Tell) -> calls.Description:
        """Replays what the client has missed, then follows the run. The client drops repeats."""
        while True:
            async with self.scheduler.changing:
                job = self._job_of(call.run.name, call.run.identity)
            live: list[Event | Progress] = [*job.notices] if job else []
            listeners = job.listeners if job else []
            listeners.append(live.append)
            try:
                view, past = await asyncio.to_thread(
                    records.read_events,
                    self._log(call.run.name),
                    call.run,
                    call.after_step,
                    call.after_notice,
                )
            finally:
                listeners.remove(live.append)
            for event in records.in_order([*past, *(e for e in live if isinstance(e, Event))]):
                tell(event)
            if job is None:
                if records.is_unfinished(view.entry):
                    await self.scheduler.store_queue()  # A later leader may have the run.
                    if await self._was_resumed(call.run):
                        continue
                return _verdict_on(view, self._context.is_private)
            await _follow(job, tell)
            if job.error:
                raise job.error
            if job.successor is None:
                return calls.Description(job.entry)
            call = replace(call, after_step=job.step)

    async def _was_resumed(self, run: RunRef) -> bool:
        """For a run that had no job, and was then read as unfinished."""
        async with self.scheduler.changing:
            if self._job_of(run.name, run.identity):
                return True
            view = await asyncio.to_thread(records.open_run, RunView, self._log(run.name), run)
            return not records.is_unfinished(view.entry)

    async def _verify(self, run: RunRef) -> Verdict:
        loop = asyncio.get_running_loop()

        def check_files(state: StoredState) -> list[str]:
            checking = self._context.store.check(run.name, state)
            return asyncio.run_coroutine_threadsafe(checking, loop).result()

        try:
            return await asyncio.to_thread(
                records.verdict_of, self._log(run.name), run, check_files
            )
        except Failure as failure:
            if failure.cause != "crash":
                raise
            raise NotYetError(f"a node was lost while it read the files: {failure}") from None

    async def _compute(self, call: calls.Compute, tell: Tell) -> Result | calls.PlanWanted:
        parts = call.request.requests if isinstance(call.request, RequestSeries) else [call.request]
        if any(isinstance(each, Prepare) and (each.save_as or each.start) for each in parts):
            raise InputError("only a run can save a state or start from one")
        if call.plan and codec.content_hash(call.plan) != call.plan_hash:
            raise QshardError("the plan does not have the hash that it was sent under")
        load = self._plans.pop(call.plan_hash, None)
        if load is None and not call.plan:
            return calls.PlanWanted()
        if len(self._plans) >= _KEPT_PLANS:
            del self._plans[next(iter(self._plans))]
        load = self._plans[call.plan_hash] = load or orders.Load(call.plan_hash, call.plan)
        if not self._context.is_private:
            return await self._run_for_client(ComputeJob(call, load), tell)
        # A second copy of the state on the one machine would gain nothing.
        async with self._turns.setdefault(call.plan_hash, asyncio.Lock()):
            return await self._run_for_client(ComputeJob(call, load), tell)

    async def _simulate(self, call: calls.Simulate, tell: Tell) -> Result:
        while True:
            async with self.scheduler.changing:  # The run may be being deleted.
                run = await self._open(call.run, call.creation)
                receipts = await asyncio.to_thread(run.receipts)
                if _has_receipt(receipts[:-1], call.request) and run.activity.state == "stopped":
                    raise QshardError(f"{call.run.name} was stopped")
                if (other := self.scheduler.job_of(call.run.name)) is None:
                    job, new_plan = SimulationJob(call, run, self._context), call.new_plan
                    job.queries = call.preparation.queries
                    if new_plan and codec.content_hash(new_plan[1]) == run.spec.plan:
                        new_plan = None
                    if not _has_receipt(receipts, call.request):
                        await job.accept(call.request, new_plan, run.spec.plan)
                    break
            await other.ended.wait()
        return await self._run_for_client(job, tell)

    async def _run_for_client(self, job: Job, tell: Tell) -> Result:
        """Run a job that is of no use without its client."""
        try:
            job.listeners.append(tell)
            self.scheduler.start(job)
            await job.ended.wait()
        finally:
            if not job.ended.is_set():
                await self.scheduler.suspend(job)
                if isinstance(job, RunJob):
                    await job.record_notices()
                self.scheduler.remove(job)
                job.ended.set()
        if job.result is None:
            raise job.error or QshardError(f"{job.run} was stopped")
        return job.result


def _require_not_ending(job: Job | None) -> None:
    """Its end is decided, so a request must wait, and then act on the run at rest."""
    if job and job.is_ending:
        raise NotYetError(f"{job.run} is still ending")


def _has_receipt(receipts: Iterable[Receipt], request: str) -> bool:
    return any(each.request == request for each in receipts)


async def _completed(change: Coroutine[None, None, calls.Reply]) -> calls.Reply:
    """It goes on if the client leaves. An error that nobody is then told of is logged."""

    def log_error(task: asyncio.Task[calls.Reply]) -> None:
        if not task.cancelled() and (error := task.exception()):
            defect = None if isinstance(error, QshardError) else error
            log.warning("a call failed after its client had left: %s", error, exc_info=defect)

    changing = asyncio.create_task(change)
    try:
        return await asyncio.shield(changing)
    except asyncio.CancelledError:
        changing.add_done_callback(log_error)
        raise


async def _follow(job: Job, tell: Tell) -> None:
    job.listeners.append(tell)
    try:
        await job.ended.wait()
    finally:
        job.listeners.remove(tell)


def _verdict_on(view: RunView, is_private: bool) -> calls.Description:
    """How a run that has left the queue ended."""
    activity = view.activity
    if activity.state == "refused":
        raise RefusedError(activity.message)
    if activity.state == "failed":
        raise QshardError(activity.message)
    if is_private and records.is_unfinished(view.entry):
        raise NotYetError("the run's command has not submitted it again")
    # One that is queued only in its log was at rest, and is being resumed by another client.
    if activity.state not in ("done", "stopped", "queued"):
        raise QshardError(f"the run was interrupted at step {view.step}. Resume it")
    return calls.Description(view.entry)
