"""The calls that ask about a run, and leave it as it is."""

import asyncio
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor

from msgspec.structs import replace

from qshard import __version__
from qshard.cluster.coordinator.failure import Failure, NotYetError
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.leader_runs import LeaderRuns, Tell
from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Event, Process, Verdict
from qshard.cluster.protocol.redundancy import spare_members
from qshard.errors import QshardError, RefusedError
from qshard.progress import Progress
from qshard.storage.manifest import RunEntry, identity_of
from qshard.storage.state import StoredState
from qshard.storage.view import RunView


class RunQuestions:
    """Describes, follows and verifies runs."""

    def __init__(
        self, runs: LeaderRuns, process: Process, members: Callable[[], Mapping[str, str]]
    ) -> None:
        self._runs, self._scheduler, self._context = runs, runs.scheduler, runs.context
        self._surveyor, self._process = runs.surveyor, process
        self._members = members

    async def describe(self, call: calls.Describe) -> calls.Description:
        """A run that a submission has reached, but that has no job yet, would look stopped."""
        job = self._scheduler.job_of(call.run.name)
        found = await self._look_at(call)
        seems_interrupted = not job and found.entry and records.is_unfinished(found.entry)
        if seems_interrupted or job is not self._scheduler.job_of(call.run.name):
            async with self._scheduler.changing(call.run.name):
                return await self._look_at(call)
        return found

    async def _look_at(self, call: calls.Describe) -> calls.Description:
        job = self._scheduler.job_of(call.run.name)
        group = self._scheduler.runners[job].group if job else None
        state = job.state if job else None
        ranks = group.processes if group else ()
        progress = self._scheduler.progress_of(job) if job else None
        found = await asyncio.to_thread(records.read, self._runs.log_of(call.run.name), call)
        assert isinstance(found, calls.Description)
        found = replace(found, coordinator=self._process, release=__version__)
        found = replace(found, ledger_spares=spare_members(self._members()))
        if job is None and found.entry and self._awaits_disk(call.run, found.entry):
            return replace(found, state="queued")
        if job is None or (found.entry and job.identity != identity_of(found.entry.spec)):
            return found
        spares = self._surveyor.spares_for(group) if group and call.with_figures else None
        found, is_kept = replace(found, audit=job.audit_under_way), job.outlives_refusal
        if job.waits_for and (entry := found.entry):  # The ledger may not be able to record that.
            activity = replace(entry.activity, message=job.waits_for)
            found = replace(found, entry=replace(entry, activity=activity))
        return replace(
            found, state=state, ranks=ranks, progress=progress, spares=spares, is_kept=is_kept
        )

    def _awaits_disk(self, run: RunRef, entry: RunEntry) -> bool:
        return run.name in self._scheduler.unreadable and records.is_unfinished(entry)

    async def list_queue(self) -> calls.QueuedRuns:
        await self._scheduler.store_queue()  # A later leader may have other runs.
        runs = [RunRef(job.run, job.identity) for job in self._scheduler.jobs if job.run]
        return calls.QueuedRuns((*runs, *map(RunRef, sorted(self._scheduler.unreadable))))

    async def watch(self, call: calls.Watch, tell: Tell) -> calls.Description:
        """Replays what the client has missed, then follows the run. The client drops repeats."""
        while True:
            async with self._scheduler.changing(call.run.name):
                job = self._runs.job_of(call.run.name, call.run.identity)
            live: list[Event | Progress] = [*job.notices] if job else []
            listeners = job.listeners if job else []
            listeners.append(live.append)
            try:
                view, past = await asyncio.to_thread(
                    records.read_events,
                    self._runs.log_of(call.run.name),
                    call.run,
                    call.after_step,
                    call.after_notice,
                )
            finally:
                listeners.remove(live.append)
            if call.inode not in (None, view.inode):
                raise QshardError(f"another run has been put in the place of {call.run.name}")
            if job is None and self._awaits_disk(call.run, view.entry):
                raise NotYetError(f"{call.run.name} waits until its files can be written")
            for event in records.in_order([*past, *(e for e in live if isinstance(e, Event))]):
                tell(event)
            if job is None:
                if records.is_unfinished(view.entry):
                    await self._scheduler.store_queue()  # A later leader may have the run.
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
        """Whether a run that had no job, and was then read as unfinished, was resumed meanwhile."""
        async with self._scheduler.changing(run.name):
            if self._runs.job_of(run.name, run.identity):
                return True
            view = await self._runs.existing(RunView, run)
            return not records.is_unfinished(view.entry)

    async def verify(self, run: RunRef) -> Verdict:
        """Verify a run in a thread of its own, since that waits for the nodes' disks.

        It ends with the call.
        """
        loop, thread = asyncio.get_running_loop(), ThreadPoolExecutor(1)

        async def check(state: StoredState) -> list[str]:
            checking = loop.create_task(self._context.store.check(run.name, state, digests=True))
            verdict.add_done_callback(lambda _: checking.cancel())
            return await checking

        def check_files(state: StoredState) -> list[str]:
            return asyncio.run_coroutine_threadsafe(check(state), loop).result()

        log = self._runs.log_of(run.name)
        verdict = loop.run_in_executor(thread, records.verdict_of, log, run, check_files)
        thread.shutdown(wait=False)
        try:
            return await verdict
        except Failure as failure:
            if failure.cause != "crash":
                raise
            raise NotYetError(f"a node was lost while it read the files: {failure}") from None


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
    # One that is unfinished only in its log was at rest, and is being resumed by another client.
    if activity.state not in ("done", "stopped", "queued", "running"):
        raise QshardError(f"the run was interrupted at step {view.step}. Resume it")
    return calls.Description(view.entry)
