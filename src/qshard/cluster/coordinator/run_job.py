"""A job that has a run in the ledger. Clients hear of a step only from here, after its commit."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, TypeAlias, TypeVar

from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.planner_version import planner_version_of, require_planner
from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.homes import Safety
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.membership import Machine, Round
from qshard.cluster.coordinator.shard_store import ShardStore
from qshard.cluster.protocol import orders, records
from qshard.cluster.protocol.calls import Goal
from qshard.cluster.protocol.events import JobState, Notice, NoticeKind
from qshard.cluster.protocol.options import JobOptions
from qshard.compiler.miscompiled import may_be_miscompiled, refuse_miscompiled
from qshard.errors import InputError, QshardError
from qshard.model.problem import Problem
from qshard.procedures.kinds import procedure_of
from qshard.rank.loss_terms import StoredVector
from qshard.storage import history
from qshard.storage.checkpoint import Checkpoint
from qshard.storage.directory import RunFolder
from qshard.storage.disk import is_full_disk
from qshard.storage.ledger import DamagedError, FencedError, Log, UnavailableError
from qshard.storage.manifest import Activity, KeptState, RunEntry, progress_of
from qshard.storage.retention import CHECKPOINT, Retention
from qshard.storage.run import Run
from qshard.storage.saved_files import Writers, files_of_entry, files_of_states
from qshard.storage.state import StoredState
from qshard.units import UNLIMITED_STEPS
from qshard.wire import clock
from qshard.wire.timeouts import scaled_timeout_s

T = TypeVar("T")
_RunChange: TypeAlias = Callable[[Run, list[history.StoredEvent]], object]

_OPERATIONS_PER_WRITE = 3
_COPIED = "the files that were missing or damaged were copied from other machines"

log = logging.getLogger(__name__)


def _folder_log(name: str) -> Log:
    return RunFolder(Path(name))


class RunContext(NamedTuple):
    """What all of a leader's runs share."""

    store: ShardStore
    term: int
    ledger_s: float
    is_private: bool
    recompute: Callable[[StoredVector, JobOptions], Awaitable[bool]]
    """Has another run compute its lost vector again. False if a job of that run did it."""
    find: Callable[[str, StoredVector, Collection[str]], Awaitable[StoredVector]]
    """Names the files of a state that the run of this name reads, as `Sources.find`."""
    log_of: Callable[[str], Log] = _folder_log
    """Finds any run's log by its name."""


class RunJob(Job):
    """A job's hold on its run's log: the goal, the epochs, the notices and the files."""

    def __init__(self, name: str, goal: Goal, run: Run, context: RunContext) -> None:
        super().__init__(name, goal.reader or goal.options)
        self.goal, kind = goal, procedure_of(run.spec.kind)
        aim = replace(goal, steps=UNLIMITED_STEPS, save_state="final") if goal.reader else goal
        self.procedure = kind(run.entry, aim.steps, aim.save_state, aim.repair_only)
        self.last_commit_at: float | None = None
        self.has_committed = self.has_new_plan = False
        self.context, self._run, self.identity = context, run, run.identity
        self.key, self.inode = f"{name} {run.identity}", run.inode
        self._writer = ThreadPoolExecutor(1)
        self.pruning: Round | None = None
        self._superseded: set[str] = set()
        self._writing = asyncio.Lock()
        self._unrecorded: dict[float, history.StoredEvent] = {}
        self._epoch_is_fresh = self._holds_run = False
        self._has_checked_copies = self._has_checked_files = False
        self._was_checked = False
        """Whether the last leader had read the stored files."""
        self._unread, self._has_tried_copies = "", False
        """Why ranks could not load the vectors, and whether copies have since been put in place."""
        self._may_be_intact = self._are_targets_unread = False
        """Whether they have only failed to read them, and whether other runs' are in doubt."""
        self._lacks_copies = False
        self._full_disks: Sequence[str] = ()
        """The machines on which copies must make way for the next save."""
        self._of_last_launch: dict[NoticeKind, Notice] = {}
        self._before_change: RunEntry | None = None
        self._file_holders: set[str] | None = set() if run.entry.change == "create" else None
        """The machines that may have the run's files, if this job has seen all its epochs."""

    @property
    def entry(self) -> RunEntry:
        """The run as of the last write. The `Run` itself belongs to the thread that writes."""
        return self.procedure.entry

    @property
    def step(self) -> int:
        return self.entry.steps.length

    @property
    def epoch(self) -> int:
        return self.entry.epoch

    @property
    def is_complete(self) -> bool:
        return self.procedure.is_complete

    @property
    def needs_ranks(self) -> bool:
        return self.procedure.needs_ranks

    @property
    def steps_left(self) -> int:
        """Beyond the one that is about to be committed."""
        return self.procedure.steps - self.step - 1

    @property
    def outlives_refusal(self) -> bool:
        """Whether the run stays queued, instead of ending, when too few ranks are left."""
        if self.context.is_private or self.has_client or (self.limited and not self.has_committed):
            return False
        return self.has_started or self.has_waited

    @property
    def waits_for_machines(self) -> bool:
        is_under_way = self.has_client and self.has_started and not self.limited
        return self.outlives_refusal or (is_under_way and not self.context.is_private)

    @property
    def checkpoint(self) -> Checkpoint | None:
        return self.entry.checkpoint

    @property
    def home_state(self) -> StoredState | None:
        is_loaded = self.procedure.loads_vectors and not self.procedure.files_are_damaged
        if self.context.store.is_shared or not is_loaded:
            return None
        return next((saved.state for saved in self.entry.vectors.values()), None)

    def inherit(self) -> None:
        """Restore from the ledger what the last leader knew of this job."""
        self.has_waited = True
        if self.entry.activity.state == "queued":
            return
        self.has_started = self._was_checked = True
        self.machines = self.entry.activity.machines
        if recent := self.entry.steps.recent:
            self.most_wanted = recent[-1].active_ranks
            self.last_commit_at = clock.now()
        self.is_inherited = True

    def note_begun(self, step: int, moment: float) -> None:
        """Dates cannot time a step across leaders: clocks differ between machines, and jump."""
        if step == self.step + 1:
            self.last_commit_at = min(moment, self.last_commit_at or moment)

    def succeed(self, old: Job) -> None:
        """Take the place of a job for the same run with another goal."""
        old.successor = self
        self.has_started, self.has_waited = old.has_started, old.has_waited

    def activity(self, state: JobState, message: str = "") -> Activity:
        steps, job = self.goal.steps, codec.encode(self.goal)
        machines = self.machines if state == "running" else ()
        return Activity(state=state, message=message, total_steps=steps, job=job, machines=machines)

    def announce(self, kind: NoticeKind, message: str) -> Notice:
        """Publish a notice, which the next write records.

        Each new plan starts new ranks. That is no news if they are like the last.
        """
        last = self._of_last_launch.get(kind)
        if last and self.has_new_plan and last.message == message:
            return last
        notice, self.has_new_plan = super().announce(kind, message), False
        self._unrecorded[notice.time] = history.StoredEvent(kind, message, unix_time=notice.time)
        if last and kind == "started":  # A shortage from before these ranks will be news again.
            kept = self._of_last_launch.items()
            self._of_last_launch = {key: news for key, news in kept if news.time > last.time}
        if kind in ("started", "spares", "degraded"):
            self._of_last_launch[kind] = notice
        return notice

    def failed(self, cause: orders.Cause, message: str) -> None:
        super().failed(cause, message)
        self._are_targets_unread |= cause == "stored"
        if cause == "stored" and self.procedure.loads_vectors:
            self._unread = message

    def doubt_files(self, failure: Failure) -> None:
        self._are_targets_unread = True
        if self.procedure.loads_vectors:
            self._unread, self._may_be_intact = str(failure), True

    def lacks_room(self, failure: Failure) -> None:
        named = [name for name in self.machines if str(failure).startswith(f"{name}: ")]
        self._full_disks = self.machines if named and self.causes.count("resource") > 1 else named

    def launched(self, message: str) -> None:
        super().launched(message)
        self._note_file_holders()

    def handed_over(self, message: str, work_s: float) -> asyncio.Future[None]:
        self.announce("handed_over", message)
        self._note_file_holders()
        return self._note_inside_step(lambda run: run.entry.checkpoint, work_s)

    def new_checkpoint_folder(self) -> str:
        return CHECKPOINT + self.new_attempt()

    def keep_checkpoint(self, saved: Checkpoint | None, work_s: float) -> asyncio.Future[None]:
        """Begin the write that names this checkpoint, after which all others are removed."""
        return self._note_inside_step(lambda _: saved, work_s, prunes=True)

    def check_files_again(self) -> None:
        self._has_checked_files = self._was_checked = False

    def _note_inside_step(
        self,
        checkpoint_of: Callable[[Run], Checkpoint | None],
        work_s: float,
        prunes: bool = False,
    ) -> asyncio.Future[None]:
        """Write beside the job's own task, ahead of its next write. Nothing cancels this one."""
        patience_s = scaled_timeout_s(0.0, work_s)

        def change(run: Run, events: list[history.StoredEvent]) -> None:
            activity = replace(run.activity, machines=run.activity.machines and self.machines)
            run.note_inside_step(checkpoint_of(run), activity, events, patience_s)

        async def write() -> None:
            try:
                await self._write(change, patience_s)
            except UnavailableError:
                self._holds_run = False
                raise
            if prunes:
                await self.prune_files()

        writing = asyncio.create_task(write())
        writing.add_done_callback(lambda task: task.cancelled() or task.exception())
        return asyncio.shield(writing)

    def _note_file_holders(self) -> None:
        if self._file_holders is not None:
            self._file_holders |= self.context.store.holders_of(self.key)

    async def prepare(self) -> bool:
        if not self._holds_run:
            await self._take_run(None)  # The last leader may have finished it since it was read.
        if not self._has_checked_copies:
            for fault in await self.read(Run.restore_copies):
                self.announce("repaired", f"{fault}. It was written again")
        self._has_checked_copies = True
        if self.load.plan_hash != (plan_hash := self.entry.spec.plan):
            plan = await self.read(lambda run: records.blob_of(run, plan_hash))
            self.load = orders.Load(plan_hash, plan)
        if self.procedure.makes_plans and not self.problem_bytes:
            with suppress(DamagedError):  # The next round says what to do about that.
                self.problem_bytes = len(await self.read(lambda run: run.blob(run.spec.problem)))
        # A stop has landed though its call failed, or the last leader has ended the run meanwhile.
        if self.entry.activity.state == "failed":
            raise QshardError(self.entry.activity.message)
        if self.entry.activity.state in ("stopped", "done"):
            return False
        if not self._has_checked_files:
            await self._refuse_a_wrong_plan()
            if self.procedure.will_plan_again:
                require_planner(planner_version_of(self.load.plan))
            self.procedure.replanned_at = await self.read(Run.replanned_at)
            self.procedure.files_are_damaged = await self._check_files()
            self._has_checked_files = True
        if self._unread:
            await self._replace_unread_files()
        if self._full_disks and (homes := self.context.store.homes):
            await homes.make_room(self.run, files_of_entry(self.entry), self._full_disks)
            self._full_disks = ()
        return self.needs_ranks

    async def adopt_epoch(
        self, epoch: int, attempts: Iterable[str], machines: Iterable[Machine]
    ) -> bool:
        term, answers = self.context.term, []
        await self.write(lambda run, _: answers.append(run.adopt_epoch(epoch, term, [*attempts])))
        self._holds_run = self._has_checked_copies = answers[0]
        self.machines = self.entry.activity.machines  # The last leader may have written since.
        return self._holds_run

    async def begin_epoch(self) -> int:
        running = self.activity("running")
        await (self.record(running) if self._epoch_is_fresh else self._take_run(running))
        self._epoch_is_fresh = False
        await self.prune_files()
        return self.entry.epoch

    async def accept(
        self,
        request: str,
        new_plan: tuple[int, bytes] | None,
        plan_before: str,
        from_audit: bool = False,
    ) -> None:
        """Queue the run for a client. One write makes the whole change and holds its receipt."""
        queued, stored = self.activity("queued"), records.goal_of(self.entry)
        is_resized = stored and stored.options != self.goal.options
        if from_audit:
            await self._take_run(None)
            await self.acknowledge(request)
            return await self.write(lambda run, _: run.return_to_audit(queued))
        self._before_change = self.entry if new_plan or is_resized else None
        if new_plan is None:
            await self.acknowledge(request)
            return await self.record(queued)
        await self._take_run(None)
        if self.procedure.makes_plans and self.entry.spec.plan != plan_before:
            raise InputError(f"{self.run} has grown meanwhile. Stop it, and then replan")
        await self.acknowledge(request)
        return await self._replan(new_plan[1], new_plan[0], queued)

    async def acknowledge(self, request: str | None) -> None:
        """The next write holds its receipt."""
        await self.read(lambda run: run.acknowledge(request))

    async def annotate(self, request: str | None = None) -> None:
        """Record a receipt and the latest notices now, while the job goes on undisturbed."""

        def change(run: Run, events: list[history.StoredEvent]) -> None:
            if request:
                run.acknowledge(request)
            run.annotate(self.context.term, events)

        await self._write(change)

    async def keep(self, change: Callable[[RunEntry], tuple[KeptState, ...]]) -> None:
        """Change the states that the run keeps, while the job goes on undisturbed."""
        await self._write(lambda run, _: run.keep(change, self.context.term))

    async def catch_up(self) -> None:
        """A write goes on in its thread when the task that awaits it is cancelled."""
        with suppress(UnavailableError, FencedError):  # The next write meets the same.
            await self._write(lambda *_: None)

    def take_notices(self, old: "RunJob") -> None:
        """Take over the notices that the replaced job has announced, and not recorded."""
        self._unrecorded |= old._unrecorded

    async def record_notices(self) -> None:
        if self._unrecorded:
            with suppress(UnavailableError, FencedError):
                await self.annotate()

    async def record_refusal(self, message: str) -> None:
        if self.entry.activity.state != "refused":
            await self.enter("refused", message)

    async def enter(self, state: JobState, message: str = "") -> None:
        await self.record(self.activity(state, message))
        self.state = state

    async def record(self, activity: Activity) -> None:
        if self._holds_run:
            await self.write(lambda run, events: run.note(activity, events))
        else:
            await self._take_run(activity)

    def new_attempt(self) -> str:
        return self._run.new_attempt(self.context.store.mark)

    async def secure(self, files: Writers, replaces: bool) -> Safety:
        """Give new files their second home. A copy that fails is announced once, and made later."""
        if not (homes := self.context.store.homes):
            return Safety(is_safe=True, is_settled=True)
        safety = await homes.secure(self.run, files, replaces)
        if safety.problem and not (safety.lost_on or self._lacks_copies):
            message = (
                f"a saved file is on only one machine, since it was not copied {safety.problem}"
            )
            self.announce("degraded", message)
        self._lacks_copies = bool(safety.problem)
        return safety

    def note_named(self, safety: Safety) -> None:
        """Have the copies that are still lacking made, now that the ledger names their files."""
        if (homes := self.context.store.homes) and not safety.is_settled:
            homes.mend_soon([self.run])

    async def prune_files(self, retention_of: Callable[[Run], Retention] = Run.retention) -> Round:
        retention, store = await self.read(retention_of), self.context.store
        self._superseded = {*retention.named} - self.entry.attempts
        self.pruning = store.prune(
            self.run, retention, self._file_holders, self.inode, self.entry.saved
        )
        return self.pruning

    async def has_released_files(self) -> bool:
        """Tell whether files that the last pruning had to spare are now named by no entry."""
        if not self._superseded:
            return False
        return not self._superseded.issubset((await self.read(Run.retention)).named)

    async def conclude(self, state: JobState, message: str) -> None:
        """Record the end, and remove the files that only older entries name.

        A plan or options that no ranks could run give way to the old ones. So does a plan that
        has failed before it could replace the old one's vectors.
        """
        before, former = self._before_change, self.entry.former
        if former and state != "stopped" and not self._holds_run:
            await self._take_run(None)
        if former and state == "done":
            await self.write(lambda run, _: run.drop_former())
        elif former and state in ("refused", "failed"):
            self.goal = codec.decode(former.job, Goal) if former.job else self.goal
            await self.write(lambda run, _: run.undo_replan(self.activity(state, message)))
        elif state == "refused" and before and progress_of(before) == progress_of(self.entry):
            self.goal = records.goal_of(before) or self.goal
            if before.spec.plan != self.entry.spec.plan:
                with suppress(DamagedError):
                    plan = await self.read(lambda run: run.blob(before.spec.plan))
                    await self._replan(plan, before.spec.arithmetic, self.activity(state, message))
        await self.enter(state, message)
        if self.entry.checkpoint and state in ("done", "failed"):
            await self.keep_checkpoint(None, 0.0)
        while len((await self.read(Run.retention)).named) > len(self.entry.attempts):
            await self.enter(state, message)
        self._file_holders = None  # A machine may have missed an earlier order.
        await (await self.prune_files(Run.retention_at_rest)).wait(self.context.ledger_s)

    async def read(self, reading: Callable[[Run], T], extra_s: float = 0.0) -> T:
        """Use the run in its thread. The deadline begins anew with each of many objects."""
        future = asyncio.get_running_loop().run_in_executor(self._writer, reading, self._run)
        limit_s = _OPERATIONS_PER_WRITE * self.context.ledger_s + extra_s
        try:
            while not future.done():
                progress = self._run.progress
                await asyncio.wait([future], timeout=limit_s)
                if not future.done() and self._run.progress == progress:
                    # The thread is lost, and only a new coordinator can fence out its writes.
                    raise FencedError("an access to the ledger hangs, so this coordinator ends")
            return future.result()
        except OSError as error:
            raise UnavailableError(f"the ledger failed: {error}") from error
        finally:
            future.cancel()

    async def write(self, change: _RunChange, extra_s: float = 0.0) -> None:
        """One change to the run. Then publishes all that is new, whichever write brought it."""
        self._holds_run = False  # If this is cancelled or fails, its outcome is unknown.
        await self._write(change, extra_s)
        self._holds_run = True

    async def _write(self, change: _RunChange, extra_s: float = 0.0) -> None:
        async with self._writing:
            before, events = self.entry, list(self._unrecorded.values())

            def apply(run: Run) -> tuple[list[history.StepRecord], list[history.StoredEvent]]:
                change(run, events)
                return run.history(before.steps.length), run.events(before.events.length)

            steps, recorded = await self.read(apply, extra_s)
            self.procedure.entry = self._run.entry
            ours = self._unrecorded.keys() & {event.unix_time for event in recorded}
            for time in ours:
                del self._unrecorded[time]
        if progress_of(self.entry) != progress_of(before):
            self.causes, self.waits, self._has_tried_copies = [], 0, False
        for step in steps:
            self.publish(records.committed_of(step))
        for event in recorded:
            if event.unix_time not in ours:
                self.publish(records.notice_of(event))

    async def _check_files(self) -> bool:
        """Read the stored files, and tell whether they are to be saved again."""
        procedure, vectors, store = self.procedure, self.entry.vectors.values(), self.context.store
        if not vectors or (procedure.loads_vectors and procedure.needs_ranks):
            return False  # Ranks find any damage when they load the files.
        if self._was_checked and procedure.has_steps_left:
            events = await self.read(Run.events)
            if not any(event.kind == "damaged" and event.step == self.step for event in events):
                return False
        problems, doubted, digests = [], [], self.goal.repair_only
        try:
            for saved in vectors:
                if found := await store.check(self.run, saved.state, digests):
                    problems += found
                    doubted.append(saved.state)
        except Failure as failure:
            if not (failure.files and procedure.has_steps_left):
                raise
            log.warning("%s goes on, since its steps load no files: %s", self.run, failure)
        for problem in problems:
            self.announce("damaged", problem)
        if problems and store.homes and not (doubted := await self._past_mending(doubted, digests)):
            self.announce("repaired", _COPIED)
            return False
        procedure.damaged_attempts |= {state.attempt for state in doubted}
        return bool(problems) and not (procedure.has_steps_left and self.goal.save_state == "never")

    async def _past_mending(self, states: list[StoredState], digests: bool) -> list[StoredState]:
        """Mend each of these vectors from its copies, and list those that stay damaged."""
        store = self.context.store
        return [state for state in states if not await store.mend(self.run, [state], digests)]

    async def _replace_unread_files(self) -> None:
        """Go on from the files or their copies, if these are intact. Otherwise from the start.

        Files that ranks have found wrong get only one more try.
        """
        store, procedure, saved = self.context.store, self.procedure, self.entry.vectors.values()
        known = procedure.damaged_attempts if procedure.keeps_intact_vectors else ()
        states = [each.state for each in saved if each.state.attempt not in known]
        may_retry = states and (self._may_be_intact or not self._has_tried_copies)
        if (
            store.homes
            and may_retry
            and await store.homes.repair(self.run, files_of_states(*states))
        ):
            self.announce("damaged", self._unread)
            self.announce("repaired", _COPIED)
            self._has_tried_copies = True
        elif not store.homes and may_retry and await store.mend(self.run, states, digests=True):
            self._has_tried_copies |= not self._may_be_intact
        else:
            self.announce("damaged", f"{self._unread}. The state is computed again from the start")
            if procedure.keeps_intact_vectors:
                states = await self._past_mending(states, digests=True) or states
            procedure.damaged_attempts |= {state.attempt for state in states}
            procedure.files_are_damaged = True
        self._unread, self._may_be_intact = "", False

    async def _refuse_a_wrong_plan(self) -> None:
        spec, plan = self.entry.spec, self.load.plan
        if not may_be_miscompiled(plan):
            return
        try:
            problem = await self.read(lambda run: records.blob_of(run, spec.problem))
        except DamagedError as error:  # Steps do not need it.
            doubt = "the plan cannot be checked for an earlier release's controlled constant term"
            self.announce("damaged", f"{error}. Until then {doubt}")
            return
        await asyncio.to_thread(lambda: refuse_miscompiled(codec.decode(problem, Problem), plan))

    async def _replan(self, plan: bytes, arithmetic: int, activity: Activity) -> None:
        restart = self.procedure.loads_vectors
        await self.write(lambda run, _: run.replan(plan, arithmetic, activity, restart))

    async def _take_run(self, activity: Activity | None) -> None:
        def take(run: Run, events: list[history.StoredEvent]) -> None:
            run.begin_epoch(activity, events, self.context.term)

        try:
            await self.write(take)
        except UnavailableError as error:
            if not is_full_disk(error.__cause__):
                raise
            # The files of an attempt that was never committed may be what fills the disk.
            pruning = self.context.store.prune(
                self.run, await self.read(Run.retention_at_rest), inode=self.inode
            )
            await pruning.wait(self.context.ledger_s)
            await self.write(take)
        self._epoch_is_fresh = True
