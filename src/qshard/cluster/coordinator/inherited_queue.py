"""Going on with the runs that the last leader had queued."""

import asyncio
import logging
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import NoReturn

from qshard.cluster.coordinator.claim import sequence
from qshard.cluster.coordinator.durable_job import DurableJob
from qshard.cluster.coordinator.election import Election
from qshard.cluster.coordinator.leader_runs import LeaderRuns
from qshard.cluster.protocol import records
from qshard.errors import InputError
from qshard.storage.ledger import DamagedError, FencedError, UnavailableError
from qshard.storage.run import Run

_READ_AT_ONCE = 4
"""More threads would keep the interpreter from the leader's heartbeats."""

log = logging.getLogger(__name__)


class InheritedQueue:
    """Makes jobs of the names in the lease."""

    def __init__(self, runs: LeaderRuns, election: Election, settle_s: float) -> None:
        self._runs, self._scheduler, self._context = runs, runs.scheduler, runs.context
        self._election, self._settle_s = election, settle_s

    async def start(self, on_adopting: Callable[[], object]) -> None:
        """Start the jobs that may have ranks, call `on_adopting`, and then start the others."""
        lease, scheduler = self._election.lease, self._scheduler
        places, waiting = {name: next(sequence) for name in lease.queue}, set(lease.waiting)
        reading = asyncio.Semaphore(_READ_AT_ONCE)

        async def read(name: str) -> DurableJob | None:
            async with reading:
                with suppress(UnavailableError):
                    return await self._inherited(name)
                await self._election.set_queue(self._election.lease.queue)  # Or it is an outage.
                try:
                    return await self._inherited(name)
                except UnavailableError as error:
                    log.error("run %s waits in the queue: %s", name, error)
                    scheduler.unreadable.add(name)
                    return None

        async def start_all(names: Iterable[str]) -> None:
            for job in filter(None, await asyncio.gather(*map(read, names))):
                scheduler.start(job)
                scheduler.runners[job].reservation.claim.number = places[job.run]

        scheduler.has_whole_queue.clear()
        await start_all(name for name in places if name not in waiting)
        on_adopting()
        await start_all(name for name in places if name in waiting)
        scheduler.has_whole_queue.set()

    async def keep_trying_unreadable(self) -> NoReturn:
        """Queued runs that could not be read or written keep their place, and hold up no other."""
        while True:
            await asyncio.sleep(self._settle_s)
            for name in sorted(self._scheduler.unreadable):
                async with self._scheduler.changing(name):
                    with suppress(UnavailableError):
                        if name in self._scheduler.unreadable and (
                            job := await self._inherited(name)
                        ):
                            self._scheduler.unreadable.discard(name)
                            job.is_inherited = False  # Its ranks have been ended.
                            self._scheduler.start(job)

    async def _inherited(self, name: str) -> DurableJob | None:
        """The job of a run in the last leader's queue, if it can go on now."""
        unreadable = self._scheduler.unreadable
        try:
            run = await asyncio.to_thread(Run, self._runs.log_of(name))
            if not run.spec.identity:  # Others' plans are left to their job servers, to save time.
                plan = partial(run.blob, run.spec.plan)
                await asyncio.to_thread(records.require_kernels, run.entry, plan)
            await asyncio.to_thread(run.log.require_right_to_write)
        except UnavailableError:  # It may be a `DamagedError` too.
            raise
        except (InputError, DamagedError) as error:
            log.error("run %s is dropped from the queue: %s", name, error)
            unreadable.discard(name)
            return None
        if run.entry.term > self._context.term:
            await self._election.skip_to(run.entry.term)
            raise FencedError(f"run {name} has a later term, so another must begin")
        goal = records.goal_of(run.entry)
        is_waiting = records.may_be_queued(run.entry)
        if not (goal and is_waiting) or self._scheduler.job_of(name):
            unreadable.discard(name)
            return None
        job = DurableJob(name, goal, run, self._context)
        job.inherit()
        return job
