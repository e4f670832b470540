"""A job that has a run in the ledger. Clients hear of a step only from here, after its commit."""

import asyncio
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import NamedTuple, TypeAlias, TypeVar

from qshard.cluster.coordinator.failure import DigestMismatchError
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.membership import Machine, Round
from qshard.cluster.coordinator.rank_group import RankGroup, Reports
from qshard.cluster.coordinator.shard_store import ShardStore
from qshard.cluster.protocol import orders, records
from qshard.cluster.protocol.events import Notice, NoticeKind, RunState
from qshard.cluster.protocol.options import JobOptions
from qshard.errors import InputError
from qshard.storage import history
from qshard.storage.disk import is_full_disk
from qshard.storage.ledger import DamagedError, FencedError, UnavailableError
from qshard.storage.manifest import Activity, SavedState
from qshard.storage.run import Run
from qshard.storage.state import StoredState

T = TypeVar("T")
_RunChange: TypeAlias = Callable[[Run, list[history.StoredEvent]], object]

_OPERATIONS_PER_WRITE = 3
_PAGE_S = 0.1
"""The time that is allowed for writing one page of history again."""


class RunContext(NamedTuple):
    """What all of a leader's runs share."""

    store: ShardStore
    term: int
    ledger_s: float
    is_private: bool


class RunJob(Job):
    """A job that keeps its progress in a run's log."""

    def __init__(self, name: str, options: JobOptions, run: Run, context: RunContext) -> None:
        super().__init__(name, options)
        self.entry = run.entry
        """As of the last write. `run` itself belongs to the thread that writes."""
        self.context, self._run, self.identity = context, run, run.identity
        self.key, self.inode = f"{name} {run.identity}", run.inode
        self._writer = ThreadPoolExecutor(1)
        self._writing = asyncio.Lock()
        self._unrecorded: dict[float, history.StoredEvent] = {}
        self._epoch_is_fresh = self._holds_run = False
        self._has_checked_copies = False
        self._file_holders: set[str] | None = set() if run.entry.change == "create" else None
        """The machines that may have the run's files, if this job has seen all its epochs."""

    @property
    def step(self) -> int:
        return self.entry.steps.length

    @property
    def epoch(self) -> int:
        return self.entry.epoch

    def activity(self, state: RunState, message: str = "") -> Activity:
        return Activity(state=state, message=message)

    def announce(self, kind: NoticeKind, message: str) -> Notice:
        """The next write records it."""
        notice = super().announce(kind, message)
        self._unrecorded[notice.time] = history.StoredEvent(kind, message, unix_time=notice.time)
        return notice

    def launched(self, message: str) -> None:
        super().launched(message)
        if self._file_holders is not None:
            self._file_holders |= self.context.store.holders_of(self.key)

    async def prepare(self) -> bool:
        if not self._holds_run:
            await self._take_run(None)  # The last leader may have finished it since it was read.
        if not self._has_checked_copies:
            for fault in await self.read(Run.restore_copies, _PAGE_S * self.entry.steps.pages):
                self.announce("repaired", f"{fault}. It was written again")
        self._has_checked_copies = True
        if self.load.plan_hash != (plan_hash := self.entry.spec.plan):
            plan = await self.read(lambda run: records.blob_of(run, plan_hash))
            self.load = orders.Load(plan_hash, plan)
        if self.entry.growth and not self.problem_bytes:
            with suppress(DamagedError):  # The next round says what to do about that.
                self.problem_bytes = len(await self.read(lambda run: run.blob(run.spec.problem)))
        return True

    async def adopt_epoch(
        self, epoch: int, attempts: Iterable[str], machines: Iterable[Machine]
    ) -> bool:
        term, answers = self.context.term, []
        await self.write(lambda run, _: answers.append(run.adopt_epoch(epoch, term, [*attempts])))
        self._holds_run = self._has_checked_copies = answers[0]
        return self._holds_run

    async def begin_epoch(self) -> int:
        running = self.activity("running")
        await (self.record(running) if self._epoch_is_fresh else self._take_run(running))
        self._epoch_is_fresh = False
        await self.prune_files()
        return self.entry.epoch

    async def accept(
        self, request: str, new_plan: tuple[int, bytes] | None, plan_before: str
    ) -> None:
        """Queue the run for a client. One write makes the whole change and holds its receipt."""
        queued = self.activity("queued")
        if new_plan is None:
            await self.acknowledge(request)
            return await self.record(queued)
        await self._take_run(None)
        if self.entry.growth and self.entry.spec.plan != plan_before:
            raise InputError(f"{self.run} has grown meanwhile. Stop it, and then replan")
        await self.acknowledge(request)
        return await self.write(lambda run, _: run.replan(new_plan[1], new_plan[0], queued))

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

    async def catch_up(self) -> None:
        """A write goes on in its thread when the task that awaits it is cancelled."""
        with suppress(UnavailableError, FencedError):  # The next write meets the same.
            await self._write(lambda *_: None)

    def take_notices(self, old: "RunJob") -> None:
        """Those that the job which this one replaces has announced, and not recorded."""
        self._unrecorded |= old._unrecorded

    async def record_notices(self) -> None:
        """For a job that is dropped without an end."""
        if self._unrecorded:
            with suppress(UnavailableError, FencedError):
                await self.annotate()

    async def enter(self, state: RunState, message: str = "") -> None:
        await self.record(self.activity(state, message))
        self.state = state

    async def record(self, activity: Activity) -> None:
        if self._holds_run:
            await self.write(lambda run, events: run.note(activity, events))
        else:
            await self._take_run(activity)

    def new_attempt(self) -> str:
        return self._run.new_attempt(self.context.store.mark)

    async def save(self, saved: SavedState) -> None:
        await self.write(lambda run, events: run.save(saved, None, events))
        await self.prune_files()

    async def prune_files(self) -> Round:
        retention, store = await self.read(Run.retention), self.context.store
        return store.prune(self.run, retention, self._file_holders, self.inode, self.entry.saved)

    async def conclude(self, state: RunState, message: str) -> None:
        """Leaves one stored state. Older ones last only while an entry that is kept names them."""
        await self.enter(state, message)
        while len((await self.read(Run.retention)).named) > 1:
            await self.enter(state, message)
        self._file_holders = None  # A machine may have missed an earlier order.
        await (await self.prune_files()).wait(self.context.ledger_s)

    async def read(self, reading: Callable[[Run], T], extra_s: float = 0.0) -> T:
        future = asyncio.get_running_loop().run_in_executor(self._writer, reading, self._run)
        try:
            async with asyncio.timeout(_OPERATIONS_PER_WRITE * self.context.ledger_s + extra_s):
                return await future
        except TimeoutError:
            # The thread is lost, and only a new coordinator can fence out what it may yet write.
            raise FencedError("an access to the ledger hangs, so this coordinator ends") from None
        except OSError as error:
            raise UnavailableError(f"the ledger failed: {error}") from error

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
            self.entry = self._run.entry
            ours = self._unrecorded.keys() & {event.unix_time for event in recorded}
            for time in ours:
                del self._unrecorded[time]
        if steps:
            self.causes = []
        for step in steps:
            self.publish(records.committed_of(step))
        for event in recorded:
            if event.unix_time not in ours:
                self.publish(records.notice_of(event))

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
                self.run, await self.read(Run.retention_without_room), inode=self.inode
            )
            await pruning.wait(self.context.ledger_s)
            await self.write(take)
        self._epoch_is_fresh = True


def matching_state(
    group: RankGroup, reports: Reports, digest: int | None, what: str
) -> StoredState:
    """The reported state, which must have the digest that the ledger holds, if it holds one."""
    state = group.state_of(reports)
    if digest is not None and state.digest != digest:
        raise DigestMismatchError(
            "corruption",
            f"{what} has digest {digest:016x}, but computing it again gave {state.digest:016x}. "
            "A CPU is faulty, or the software has changed and the run needs resume --replan",
        )
    return state
