"""The life of each job in the leader: queued, run beside the others, and ended."""

import asyncio
import logging
import secrets
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple
from weakref import WeakValueDictionary

from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.allocation import in_order
from qshard.cluster.coordinator.allocator import Allocator
from qshard.cluster.coordinator.election import Election
from qshard.cluster.coordinator.failure import Failure, NotYetError
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.job_runner import JobRunner, SharedByJobs
from qshard.cluster.coordinator.membership import Membership
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.coordinator.sizing import Sizer
from qshard.cluster.coordinator.speeds import ClusterSpeeds
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.events import JobState
from qshard.cluster.protocol.options import JobOptions
from qshard.cluster.protocol.orders import Load, NoteDrain
from qshard.errors import InputError, QshardError, RefusedError
from qshard.progress import Progress
from qshard.storage.ledger import FencedError, UnavailableError
from qshard.wire import clock

_CONCLUDE_TRIES = 3
_KEPT_REQUESTS = 256

log = logging.getLogger(__name__)


class _Use(NamedTuple):
    """What idle ranks were last used for."""

    plan_hash: str
    asked_options: JobOptions
    options: JobOptions


def _use_by(job: Job) -> _Use:
    return _Use(job.load.plan_hash, job.asked_options, job.options)


class Scheduler:
    """Runs every job in a task of its own. The allocator decides which of them have ranks."""

    def __init__(self, settings: NodeSettings, membership: Membership, election: Election) -> None:
        self._private, self._timeouts = settings.private, settings.cluster.timeouts
        self._membership, self._election = membership, election
        self.health = NodeHealth(self._timeouts.set_aside_s)
        self.health.inherit(election.lease.quarantines, clock.now())
        self.health.speeds.inherit(election.lease.machines, clock.now())
        membership.drained = set(election.lease.drained)
        self.on_removal: Callable[[str], None] = lambda _: None
        """Is given the run of each job that leaves the queue."""
        self.runners: dict[Job, JobRunner] = {}
        """In the order of submission."""
        self.idle: dict[JobRunner, _Use] = {}
        """Runners that keep their ranks for another request like their last."""
        self.unreadable: set[str] = set()
        """Queued runs that have no job, because their disk reports errors."""
        self.has_whole_queue = asyncio.Event()
        """Clear while a new leader still reads runs of the last one's queue."""
        self.has_whole_queue.set()
        self._locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self._allocator = Allocator(membership, self.health)
        sizer = Sizer(settings, membership, self.health, ClusterSpeeds(election))
        self._shared = SharedByJobs(settings, membership, self.health, sizer, self._allocator)
        self._tasks: dict[Job, asyncio.Task[None]] = {}
        self._fatal: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        membership.is_known_job = lambda key: any(each.key == key for each in self.all_runners)

    @property
    def jobs(self) -> list[Job]:
        """The jobs by priority, and then in the order of submission."""
        jobs = {runner.reservation.claim: job for job, runner in self.runners.items()}
        return [jobs[claim] for claim in in_order(jobs)]

    @property
    def all_runners(self) -> list[JobRunner]:
        return [*self.runners.values(), *self.idle]

    @property
    def has_waiting_job(self) -> bool:
        return any(runner.group is None for runner in self.runners.values())

    def changing(self, run: str) -> asyncio.Lock:
        """Find the lock that is held while a run of this name is submitted, stopped or deleted."""
        return self._locks.setdefault(run, asyncio.Lock())

    def job_of(self, run: str) -> Job | None:
        return next((job for job in self.runners if job.run == run), None)

    async def require_room(self, plan: bytes, options: JobOptions) -> None:
        """Raise the refusal that a job with this plan would meet."""
        trial = Job("", options)
        trial.key, trial.load = secrets.token_hex(8), Load(codec.content_hash(plan), plan)
        try:
            while failure := await self._failure_to_place(trial):
                ready = self._membership.having("ready")
                left = [each for each in ready if not trial.limit_on(each)]
                culprits = [each for each in left if each.name in failure.culprits]
                if failure.cause == "crash" or len(culprits) in (0, len(left)):
                    raise failure
                trial.limited |= {each.hello.instance: str(failure) for each in culprits}
        finally:
            self._membership.release(trial.key)

    async def _failure_to_place(self, job: Job) -> Failure | None:
        try:
            await self._shared.sizer.for_cluster(job)
        except Failure as failure:
            return failure
        return None

    def start(self, job: Job, in_place_of: Job | None = None) -> None:
        """A job that replaces one that was suspended takes over its place and its room."""
        if in_place_of in self.runners:
            runner = self.runners.pop(in_place_of)
        else:
            key = job.key or secrets.token_hex(8)
            runner = self._idle_runner_for(job) or JobRunner(key, self._shared, self._discard)
        self.runners[job], job.key = runner, runner.key
        job.is_ending = False
        runner.reservation.use_for(job)
        self._tasks[job] = task = asyncio.create_task(self._run(job, runner))
        task.add_done_callback(self._note_failure)

    async def suspend(self, job: Job) -> None:
        """End a job's ranks and its task. It keeps its place until `start`, `end` or `remove`."""
        if task := self._tasks.pop(job, None):
            task.cancel()
            await asyncio.wait([task])
        if runner := self.runners.get(job):
            runner.halt()
        await job.catch_up()

    async def drop(self, job: Job) -> None:
        """End a job without recording an end, so that its run is left as interrupted."""
        try:
            await self.suspend(job)
            await job.record_notices()
        finally:
            self.remove(job)
            job.ended.set()
        if job.run:
            with suppress(UnavailableError, FencedError):
                await self.store_queue()

    def remove(self, job: Job) -> None:
        self._tasks.pop(job, None)
        if runner := self.runners.pop(job, None):
            runner.close()
        self.on_removal(job.run)

    def progress_of(self, job: Job) -> Progress | None:
        group = self.runners[job].group
        return group.progress if group else None

    @property
    def drain_count(self) -> int:
        lease = self._election.lease
        return max([lease.forgotten_number, *lease.drain_numbers.values()])

    async def set_drained(self, call: calls.Drain | calls.Lift) -> None:
        """Make jobs leave a machine within its notice, or end its drain and its quarantine."""
        name = call.node
        if name not in self._membership.machines:
            await self._membership.await_quiet()  # It may not have joined this leader yet.
        lease, number = self._election.lease, self.drain_count + 1
        # A request that may have been forgotten counts as made before the node's last one.
        is_old = call.after < number - _KEPT_REQUESTS
        is_overtaken = is_old and call.after < lease.drain_numbers.get(name, 0)
        if call.request in lease.requests or is_overtaken:
            return await self.store_queue()
        if is_old and name not in lease.drain_numbers and call.after < lease.forgotten_number:
            raise QshardError(
                f"{name} is left as it is: over {_KEPT_REQUESTS} drains and lifts came while this "
                "one was on its way, and it might undo one. Give the command again"
            )
        membership, now = self._membership, clock.now()
        if name not in {*membership.machines, *membership.drained, *self.health.quarantined(now)}:
            raise InputError(f"the cluster has no node {name}. See: qshard cluster status")
        if name in membership.machines:
            membership.machines[name].channel.post(NoteDrain(isinstance(call, calls.Drain)))
        if isinstance(call, calls.Drain):
            if name in membership.machines and name not in membership.drained:
                membership.machines[name].drained_at = now
            membership.drained.add(name)
        else:
            membership.drained.discard(name)
            self.health.lift(name)
            for job in self.runners if name in membership.machines else ():
                job.limited.pop(membership.machines[name].hello.instance, None)
        for runner in [each for each in self.idle if not each.has_usable_ranks]:
            self._discard(runner)
        membership.note_change(unsettling=False)
        self._election.lease = replace(
            self._election.lease,
            drain_numbers=lease.drain_numbers | {name: number},
            drained=tuple(sorted(membership.drained)),
            quarantines=self.health.quarantines(now),
            requests=(*lease.requests, call.request)[-_KEPT_REQUESTS:],
        )
        if name not in {*membership.machines, *membership.drained}:
            self._election.lease = self._election.lease.without_drains_of({name})
        return await self.store_queue()

    def forget_limits(self, job: Job) -> None:
        if job.limited:
            job.forget_limits()
            self._membership.note_change(unsettling=False)  # A refused run waits for one.

    def release_idle(self, plan_hash: str, options: JobOptions, is_between_plans: bool) -> None:
        """A client that ranks were kept for has left, or has turned to another plan."""
        for runner, use in list(self.idle.items()):
            if (use.plan_hash, use.asked_options) == (plan_hash, options):
                runner.halt(is_between_plans)
                return self._discard(runner)
        return None

    async def end(self, job: Job, state: JobState, error: QshardError | None = None) -> None:
        """Record the end, then tell the clients."""
        if job.ended.is_set():
            return
        job.is_ending = True
        if job.run and not isinstance(error, FencedError):
            job.announce("ended", str(error) if error else f"{state} at step {job.step}")
            try:
                await self._conclude(job, state, str(error or ""))
            except FencedError as fence:
                if not self._private:
                    raise
                error = fence
            except UnavailableError as failure:
                if job.outlives_refusal or not await self._reaches_ledger():
                    # The run stays queued for whoever reaches the ledger next.
                    raise
                log.warning("cannot record the end of %s: %s", job.run, failure)
        self.remove(job)
        if job.run:
            with suppress(UnavailableError):
                await self.store_queue()
        job.error = error
        job.ended.set()

    async def run(self) -> None:
        """Raises when another leader has taken over, or the ledger stays out of reach."""
        allocating = self._allocator.keep_updating(self._timeouts.heartbeat_s)
        await asyncio.gather(self._fatal, allocating, self._keep_publishing())

    async def store_queue(self) -> None:
        await self.has_whole_queue.wait()
        durable = [job for job in self.runners if job.run]
        durable.sort(key=lambda job: self.runners[job].reservation.claim.number)
        names = *(job.run for job in durable), *sorted(self.unreadable)
        await self._election.set_queue(tuple(dict.fromkeys(names)))

    async def _reaches_ledger(self) -> bool:
        try:
            await self.store_queue()
        except UnavailableError:
            return False
        return True

    async def _keep_publishing(self) -> None:
        """Give clients their jobs' progress, and the next leader the runs that can wait."""
        while True:
            await asyncio.sleep(self._timeouts.heartbeat_s)
            await self.has_whole_queue.wait()
            idle = tuple(job.run for job in self.runners if job.run and job.state == "queued")
            self._election.lease = replace(self._election.lease, waiting=idle)
            for job in self.runners:
                if job.listeners and (progress := self.progress_of(job)):
                    job.publish(progress)

    def _idle_runner_for(self, job: Job) -> JobRunner | None:
        self._allocator.update_if_due()  # A job that waits for the room comes first.
        if not job.is_request:
            return None
        for runner, use in self.idle.items():
            if use == _use_by(job):
                del self.idle[runner]
                return runner
        # A client's leaving frees one runner, so the one that the new runner replaces goes now.
        self.release_idle(job.load.plan_hash, job.asked_options, is_between_plans=False)
        return None

    def _discard(self, idle: JobRunner) -> None:
        del self.idle[idle]
        idle.close()

    def _note_failure(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()) and not self._fatal.done():
            self._fatal.set_exception(error)

    async def _run(self, job: Job, runner: JobRunner) -> None:
        """A run whose own files take no write stays queued, and the leader stays too."""
        try:
            await self._run_to_rest(job, runner)
        except UnavailableError as error:
            if not (job.outlives_refusal and await self._reaches_ledger()):
                raise
            log.error("run %s waits in the queue: %s", job.run, error)
            self.unreadable.add(job.run)
            self.remove(job)
            job.error = NotYetError(str(error))
            job.ended.set()

    async def _run_to_rest(self, job: Job, runner: JobRunner) -> None:
        refused_at = clock.now()
        while isinstance(error := await self._attempt(job, runner), RefusedError):
            refused_at = refused_at if job.state == "refused" else clock.now()
            has_patience = clock.now() - refused_at < self._timeouts.patience_s
            runner.halt()
            runner.reservation.leave_queue()
            changes = self._membership.changes
            # A leader that is cut off or replaced has no machines either.
            is_leading = await self._reaches_ledger()
            if job.outlives_refusal or (job.waits_for_machines and has_patience):
                await self._await_machines(job, error, changes)
            elif is_leading or not job.run:
                return await self.end(job, "refused", error)
            else:
                await self._membership.await_change(self._timeouts.heartbeat_s)
        if job.is_request and not error and runner.has_usable_ranks:
            self.idle[self.runners.pop(job)] = _use_by(job)
            runner.reservation.rest()
        else:
            runner.halt(is_between_plans=self._private and not error)
            runner.reservation.give_up()
        if isinstance(error, FencedError) and not self._private:
            raise error
        if error and self.health.blame_job(job.key):
            self._membership.note_change(unsettling=False)
        state: JobState = "done" if job.is_complete else "stopped"
        return await self.end(job, "failed" if error else state, error)

    async def _attempt(self, job: Job, runner: JobRunner) -> QshardError | None:
        try:
            await runner.run_to_end(job)
        except QshardError as error:
            return error
        except Exception as error:
            log.exception("a job failed")
            return QshardError(f"the coordinator failed on this job: {error!r}")
        return None

    async def _await_machines(self, job: Job, refusal: RefusedError, changes: int) -> None:
        """A refused run tries again when a machine comes or goes, or else now and then."""
        if job.state != "refused":
            job.announce("refused", f"{refusal}. The run goes on when enough ranks are back")
            job.state = "refused"
        with suppress(UnavailableError):
            await job.record_refusal(str(refusal))
        if changes == self._membership.changes:
            await self._membership.await_change(self._timeouts.refuse_s)
        if changes != self._membership.changes:
            job.forget_limits()  # On other machines the shards are of another size.
        job.forget_old_limits(self._timeouts.refuse_s)

    async def _conclude(self, job: Job, state: JobState, message: str) -> None:
        for _ in range(_CONCLUDE_TRIES - 1):
            with suppress(UnavailableError):
                return await job.conclude(state, message)
        return await job.conclude(state, message)
