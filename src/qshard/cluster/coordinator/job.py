"""Something that a client wants done on ranks."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterable
from enum import Enum
from typing import TYPE_CHECKING, TypeAlias

from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.membership import Machine
from qshard.cluster.coordinator.rank_group import RankGroup, Reports
from qshard.cluster.coordinator.rehearsals import KnownRehearsal
from qshard.cluster.coordinator.seating import Seating, Seats
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.events import Event, JobState, Notice, NoticeKind, Result
from qshard.cluster.protocol.options import JobOptions
from qshard.errors import QshardError, RefusedError
from qshard.forecast.measured import Speeds
from qshard.progress import Progress
from qshard.rank.queries import Query
from qshard.rank.requests import Prepare, RequestSeries
from qshard.storage.checkpoint import Checkpoint
from qshard.storage.state import StoredState
from qshard.wire import clock

if TYPE_CHECKING:
    from qshard.cluster.coordinator.checkpoints import Checkpoints

_MOST_DOUBLINGS = 6
_KEPT_NOTICES = 100
_REPRODUCED_AFTER = 3

log = logging.getLogger(__name__)


class Reason(Enum):
    """Why a job has stopped working on its ranks. For all but the first it needs other ranks."""

    DONE = "it is done"
    NEW_PLAN = "it has another plan"
    ROOM_WANTED = "another job needs its room"
    MACHINE_LEFT_OUT = "a machine is slow or suspect"
    MACHINE_LEAVES = "a machine is drained, or its node ends"
    MORE_RANKS = "it can have more ranks"
    MORE_MEMORY = "it can have more spare memory"
    FEWER_ZONES = "it now fits in fewer zones"
    OTHER_CORES = "its shares were made for a machine with other cores"
    OTHER_SEATS = "its machines change seats for an audit"


ReasonToLeave: TypeAlias = Callable[[], Reason | None]


class Job:
    """Work for ranks. Its runner calls `prepare`, then `work`, and after a failure both again."""

    is_request = False
    """A request is short, and runs between two steps of a run. A run can be displaced."""

    def __init__(self, run: str, options: JobOptions) -> None:
        self.run, self.options = run, options
        """`run` is empty for a job that stores nothing."""
        self.asked_options = options
        """As its client gave them. The leader may choose other `options`."""
        self.identity: str | None = None
        """Of the run."""
        self.inode: int | None = None
        """Of the run's folder, in a private cluster."""
        self.key = ""
        """Names the job to the machines."""
        self.load = orders.Load("", b"")
        self.queries: tuple[Query, ...] = ()
        """All that it asks of the state."""
        self.problem_bytes = 0
        """Of a run whose ranks plan its next round."""
        self.placements: dict[tuple[object, ...], orders.Placed] = {}
        self.state: JobState = "queued"
        self.has_started = self.has_waited = self.has_finished = self.is_ending = False
        self.has_client = False
        """Whether a client waits for its `result`, so that it ends when that client leaves."""
        self.is_inherited = False
        """Whether the last leader ran it, so that its ranks may still be at work."""
        self.machines: tuple[str, ...] = ()
        """Those of a standing cluster that last had its ranks, in rank order."""
        self.former_seats: Seats = {}
        """During an audit, those that each machine must leave."""
        self.has_other_machines = self.is_on_trial = False
        """Whether several machines could have its ranks, and whether a faulty one is sought."""
        self.most_wanted = 0
        self.helpful_ranks = 0
        """The most ranks that the forecast has found to be of use."""
        self.speeds: Speeds | None = None
        """Those by which it was last sized."""
        self.retries = 0
        self.causes: list[orders.Cause] = []
        """Of the attempts that failed since the last progress."""
        self.waits = 0
        """Counts the failures of storage since then, which are no retries."""
        self.waits_for = ""
        """The last of those, until ranks have been started again."""
        self.recent_failures: deque[str] = deque(maxlen=_REPRODUCED_AFTER)
        self.blamed: set[str] = set()
        """The machines that were the first suspect of one of those."""
        self.limited: dict[str, str] = {}
        """For each node whose limits or permissions rule the job out, by instance, the cause."""
        self.limited_at = 0.0
        self._limit_retries = 0
        self.listeners: list[Callable[[Event | Progress], None]] = []
        self.notices: deque[Notice] = deque(maxlen=_KEPT_NOTICES)
        self.ended = asyncio.Event()
        self.error: QshardError | None = None
        self.result: Result | None = None
        self.successor: Job | None = None
        self.checkpoints: Checkpoints | None = None
        """None for a job that stores nothing."""
        self.tested_spares: set[Machine] = set()
        """Those that have repeated a trusted rehearsal while they were idle."""

    @property
    def step(self) -> int:
        return 0

    @property
    def epoch(self) -> int:
        return 0

    @property
    def steps_left(self) -> int:
        return 0

    @property
    def is_complete(self) -> bool:
        return True

    @property
    def outlives_refusal(self) -> bool:
        """Whether it stays queued until there are enough machines."""
        return False

    @property
    def waits_for_machines(self) -> bool:
        """Whether a refusal leaves it waiting, if only while its client has patience."""
        return False

    @property
    def is_elastic(self) -> bool:
        """Whether it takes fewer ranks beside other jobs, instead of waiting for all."""
        return self.has_started or self.options.ranks is None

    @property
    def repeats_its_failure(self) -> bool:
        recent = self.recent_failures
        return len(recent) == _REPRODUCED_AFTER and len(set(recent)) == 1

    @property
    def chooses_ranks(self) -> bool:
        return self.options.chooses_ranks

    @property
    def way_back(self) -> str:
        """Say how to go on if it is the committed work that cannot be reproduced."""
        return ""

    @property
    def shunned(self) -> set[str]:
        """The machines that an audit would rather do without."""
        return set()

    @property
    def needs_equal_shares(self) -> bool:
        """Whether its placement must not depend on the machines' cores, zones or spare memory."""
        return False

    @property
    def audit_under_way(self) -> str:
        """Describe it, if there is one."""
        return ""

    @property
    def checkpoint(self) -> Checkpoint | None:
        return None

    @property
    def seating(self) -> Seating:
        counts = self.checkpoint.machines.values() if self.checkpoint else ()
        return Seating(0 if self.is_request else self.options.spares, tuple(counts))

    @property
    def home_state(self) -> StoredState | None:
        """The saved state that it goes on from, if each rank wrote to its machine's own disk."""
        return None

    @property
    def home(self) -> tuple[str, ...]:
        """The machine of each rank that saved the `home_state`."""
        return self.home_state.nodes if self.home_state else ()

    @property
    def is_homebound(self) -> bool:
        """Whether it would rather wait for its `home` than take other machines that are free."""
        return False

    async def do_without_plan(self, refusal: RefusedError) -> bool:
        """Give up an earlier plan that no ranks can run, and tell whether it was only that."""
        return False

    def rehearsal_within(self, seconds: float) -> orders.Rehearse | None:
        """Make the order that tests a new machine, if one is needed and takes no longer."""
        return None

    def rehearsal_for(self, spare: Machine, group: RankGroup) -> KnownRehearsal | None:
        """Find a trusted rehearsal that an idle machine can repeat, if it is still untested."""
        return None

    def trust(self, spare: Machine) -> None:
        self.tested_spares = {spare, *(other for other in self.tested_spares if not other.lost)}

    def limit_on(self, machine: Machine) -> str | None:
        return self.limited.get(machine.hello.instance)

    def forget_limits(self) -> None:
        self.limited.clear()
        self.causes = [each for each in self.causes if each != "limit"]

    def forget_old_limits(self, first_s: float) -> None:
        """Nobody says when a folder is mended. Each try waits twice as long as the last."""
        wait_s = first_s * 2 ** min(self._limit_retries, _MOST_DOUBLINGS)
        if self.limited and clock.now() - self.limited_at >= wait_s:
            self._limit_retries += 1
            self.forget_limits()

    def wanted(self, slots: int) -> int:
        """Count the ranks that the job wants.

        Without a rank count, spares are the slots that were left over at the best of times.
        """
        options = self.options
        return options.ranks or max(self.most_wanted, slots - options.spares, options.min_ranks)

    async def prepare(self) -> bool:
        """False if nothing is left to do."""
        return True

    async def adopt_epoch(
        self, epoch: int, attempts: Iterable[str], machines: Iterable[Machine]
    ) -> bool:
        """Go on in the last leader's epoch, on its `machines`. False if it has ended."""
        return False

    def note_begun(self, step: int, moment: float) -> None:
        """A machine says when the last leader ordered a step. `moment` is on this one's clock."""

    async def begin_epoch(self) -> int:
        return 0

    async def work(self, group: RankGroup, reason_to_leave: ReasonToLeave) -> Reason:
        """Call `reason_to_leave` after each success, and stop if it gives one."""
        raise NotImplementedError

    async def catch_up(self) -> None:
        """Learn what its task did just before it was cancelled."""

    async def record_notices(self) -> None:
        """Keep the notices of a job that is dropped without an end."""

    async def enter(self, state: JobState, message: str = "") -> None:
        self.state = state

    async def record_refusal(self, message: str) -> None:
        """Keep the reason why a job waits for more machines."""

    async def conclude(self, state: JobState, message: str) -> None:
        self.state = state

    def launched(self, message: str) -> None:
        self.state, self.has_started, self.waits_for = "running", True, ""
        self.announce("started", message)

    def handed_over(self, message: str, work_s: float) -> asyncio.Future[None]:
        """Announce a handover after so much work, and return the write that records it."""
        raise NotImplementedError

    def failed(self, cause: orders.Cause, message: str) -> None:
        if not self.causes:
            self.blamed = set()
            self.recent_failures.clear()
        self.retries += 1
        self.causes.append(cause)
        self.recent_failures.append(message)
        self.announce("failed", message)

    def doubt_files(self, failure: Failure) -> None:
        """Have the stored states checked, since ranks that reach their place could not read one."""

    def lacks_room(self, failure: Failure) -> None:
        """Take note that the last attempt has found a disk full."""

    def go_without_saves(self, lost_s: float) -> bool:
        """Save no amplitudes for a while, if the job can. A save has just cost it `lost_s`."""
        return False

    def announce(self, kind: NoticeKind, message: str) -> Notice:
        notice = Notice(kind, message, self.step, time.time())
        self.publish(notice)
        return notice

    def publish(self, event: Event | Progress) -> None:
        if isinstance(event, Notice):
            log.info("%s: %s", self.run or "request", event.message)
            self.notices.append(event)
        for listener in self.listeners:
            listener(event)

    def add_to_result(self, reports: Reports, seconds: float) -> None:
        """Take the outcome of the last request, and add its traffic to that of the earlier ones."""
        sent = [report.bytes_sent for report in reports.by_rank]
        for rank, earlier in enumerate(self.result.bytes_sent_by_rank if self.result else ()):
            sent[rank] += earlier
        self.result = Result(
            outcome=reports.outcome,
            seconds=seconds,
            setup_seconds=0.0,
            active_ranks=len(reports.by_rank),
            bytes_sent=sum(sent),
            bytes_sent_by_rank=tuple(sent),
            wire_bytes=reports.wire_bytes + (self.result.wire_bytes if self.result else 0),
            retries=self.retries,
            phase_seconds=reports.phase_seconds,
        )


class UnreadFilesError(QshardError):
    """A request's ranks cannot load a stored state.

    `readers` names their machines, if they have found nothing wrong with it but failed to read it.
    """

    def __init__(self, message: str, readers: tuple[str, ...] = ()) -> None:
        super().__init__(message)
        self.readers = readers


class ComputeJob(Job):
    """One request. Its ranks stay for the next one on the same plan.

    If it loads stored states, `home` has the machines that saved them, and `bring_files` is given
    the machine of each rank before they begin. It returns why a file did not arrive.
    """

    is_request = True

    def __init__(
        self,
        call: calls.Compute,
        load: orders.Load,
        home: tuple[str, ...] = (),
        bring_files: Callable[[list[Machine]], Awaitable[str]] | None = None,
    ) -> None:
        super().__init__("", call.options)
        self._home, self._bring_files, self._copy_problem = home, bring_files, ""
        self.load, self._request = load, call.request
        parts = call.request.requests if isinstance(call.request, RequestSeries) else [call.request]
        self.queries = tuple(q for each in parts if isinstance(each, Prepare) for q in each.queries)

    @property
    def home(self) -> tuple[str, ...]:
        return self._home

    @property
    def is_homebound(self) -> bool:
        return bool(self._home) and not self.has_waited

    def failed(self, cause: orders.Cause, message: str) -> None:
        if cause == "stored":
            uncopied = self._copy_problem and f". It was not copied {self._copy_problem}"
            raise UnreadFilesError(message + uncopied)
        super().failed(cause, message)

    def doubt_files(self, failure: Failure) -> None:
        raise UnreadFilesError(str(failure), failure.culprits)

    async def work(self, group: RankGroup, reason_to_leave: ReasonToLeave) -> Reason:
        if self._bring_files:
            self._copy_problem = await self._bring_files(group.seats)
        started = clock.now()
        reports = await group.ask(self._request)
        self.add_to_result(reports, clock.now() - started)
        reason_to_leave()
        return Reason.DONE
