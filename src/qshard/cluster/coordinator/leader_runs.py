"""What all of the leader's answers share: the runs' logs, and the jobs that have them."""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import TypeVar

from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.run_job import RunContext, RunJob
from qshard.cluster.coordinator.scheduler import Scheduler
from qshard.cluster.coordinator.survey import Surveyor
from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Event, Result
from qshard.errors import InputError, QshardError
from qshard.progress import Progress
from qshard.storage.history import Receipt
from qshard.storage.ledger import DamagedError, Ledger, Log
from qshard.storage.run import Run
from qshard.storage.saved_files import Writers, files_of_entry
from qshard.storage.view import NoSuchRunError, RunView

V = TypeVar("V", bound=RunView)
Tell = Callable[[Event | Progress], None]


class LeaderRuns:
    """Finds a run, at rest in the ledger or as a job in the queue."""

    def __init__(
        self, ledger: Ledger | None, scheduler: Scheduler, surveyor: Surveyor, context: RunContext
    ) -> None:
        self.ledger, self.scheduler, self.surveyor = ledger, scheduler, surveyor
        self.context = context

    def log_of(self, name: str) -> Log:
        return self.ledger.run_log(name) if self.ledger else self.context.log_of(name)

    def files_of(self, name: str) -> Writers:
        """Read which files the run of this name has, if there is one."""
        with suppress(InputError, DamagedError):
            return files_of_entry(RunView(self.log_of(name)).entry)
        return {}

    async def existing(self, kind: type[V], ref: RunRef) -> V:
        return await asyncio.to_thread(records.open_run, kind, self.log_of(ref.name), ref)

    async def open(self, ref: RunRef, creation: calls.Creation) -> Run:
        run_log = self.log_of(ref.name)
        if creation.plan:
            made_of = creation.spec, creation.problem, creation.plan
            try:
                return await asyncio.to_thread(Run.create, run_log, *made_of, ref.vacancy)
            except NoSuchRunError:
                raise records.RunGoneError(ref, is_replaced=False) from None
            finally:
                self.surveyor.mark_changed(ref.name)
        run = await self.existing(Run, ref)
        run.require_same(creation.spec)
        if creation.problem:
            await asyncio.to_thread(run.restore_problem, creation.problem)
        return run

    def job_of(self, name: str, identity: str | None) -> RunJob | None:
        """A private cluster may still have the job of a run whose directory was replaced."""
        jobs = (job for job in self.scheduler.runners if isinstance(job, RunJob))
        named = (job for job in jobs if job.run == name)
        return next((job for job in named if identity in (None, job.identity)), None)

    async def result_of(self, job: Job, tell: Tell) -> Result:
        """Run a job for as long as its client waits, and return the result."""
        job.has_client = True
        job.listeners.append(tell)
        try:
            self.scheduler.start(job)
            if job.run:
                await self.scheduler.store_queue()
            await job.ended.wait()
        finally:
            if not job.ended.is_set():
                await self.scheduler.drop(job)
        if not (job.result and job.has_finished):
            raise job.error or QshardError(f"{job.run} was stopped")
        return job.result


def has_receipt(receipts: Iterable[Receipt], request: str) -> bool:
    return any(each.request == request for each in receipts)
