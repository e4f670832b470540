"""Audits: machines repeat each other's work, so that one with a lasting defect finishes no run.

The ranks start again with each machine in another's seat, and compute the procedure's proof.
Earlier steps are repeated in any seats: those of machines that have left, and a lone machine's own.
journal/repeating-work.md has the other designs that were weighed.
"""

import math
from contextlib import suppress
from copy import copy
from functools import partial
from typing import TYPE_CHECKING, NamedTuple, NoReturn

from msgspec.structs import replace

from qshard.cluster.coordinator.failure import AuditError, DigestMismatchError
from qshard.cluster.coordinator.job import Reason
from qshard.cluster.coordinator.rank_group import RankGroup, listing
from qshard.cluster.coordinator.rehearsals import KnownRehearsal
from qshard.cluster.coordinator.seating import Seats, has_moved, seats_of
from qshard.cluster.protocol.events import NoticeKind
from qshard.cluster.protocol.orders import Load
from qshard.procedures.procedure import Ask, Commit, Procedure
from qshard.storage.advance import Advance
from qshard.storage.ledger import DamagedError
from qshard.storage.manifest import RunEntry
from qshard.storage.snapshots import entry_at
from qshard.wire import clock

if TYPE_CHECKING:
    from qshard.cluster.coordinator.durable_job import DurableJob

STEPS_PER_AUDIT = 100
_TIME_SHARE, _FREE_S = 0.02, 0.5
"""Audits are put off while they have taken more than this share of the job's time, and so much."""
_DISTURBANCES = "leaving", "handed_over", "failed", "adopted"
"""These come in bursts, and the next one must find ranks to hand over or to adopt."""
_MOST_SILENCES = 30
"""An audit waits at most so many times `silence_s` for such a burst to end."""
_WAITS = "failed", "queued", "displaced", "paused", "refused"
_MOST_DEFERRED = 8
"""Steps that wait for one audit. Machines that leave more often would cost more than its share."""


class _Inquiry(NamedTuple):
    """A rehearsal that other seats are to repeat, and what has been found if it differs."""

    finding: str
    rehearsal: KnownRehearsal
    name_of_rank: list[str]
    is_second: bool = False


class Audits:
    """Decides when one job's audits are due, and carries them out over two groups of ranks."""

    def __init__(self, job: "DurableJob") -> None:
        self._job = job
        self._authors: Seats = {}
        """Those that computed the last commit, or have repeated it in their place."""
        self._untested: set[str] = set()
        """Those of the last commit's machines without which it has not been repeated."""
        self._first: RunEntry | None = None
        """This job's first entry with a step of the present plan."""
        self._sample: _Inquiry | None = None
        """The rehearsal that other seats are to repeat, beside a proof that may lack a kernel."""
        self._inquiry: _Inquiry | None = None
        self._differed = ""
        """The subject of a repetition that has differed once."""
        self._is_last = False
        self._tried_step = 0
        self._since = self._began_at = self._due_since = math.inf
        self._spent_s, self._disturbed_at = 0.0, -math.inf

    @property
    def is_owed(self) -> bool:
        """Whether the run may not end without one."""
        job = self._job
        is_open = bool(self._differed or job.entry.audit.deferred or self._is_owed_alone)
        return self._needs_other_seats or (is_open and not job.goal.repair_only)

    @property
    def way_back(self) -> str:
        """Say how to go on without the work since the last audit."""
        name, audit = self._job.run, self._job.entry.audit
        if audit.snapshot:
            return f"qshard resume {name} --from-audit goes on from step {audit.step}"
        return "Delete the run, and begin it again"

    def require_no_doubt(self) -> None:
        if (doubt := self._job.entry.audit.doubt) and not self._inquiry:
            raise AuditError(doubt)

    def note(self, kind: NoticeKind) -> None:
        """Take in a notice. A failure ends an inquiry, and no wait is a cost of an audit."""
        if kind in _DISTURBANCES:
            self._disturbed_at = clock.now()
        if kind in _WAITS:
            self._began_at = math.inf
        if kind == "failed":
            self._inquiry = None

    async def defer_for_leavers(self, commit: Commit, group: RankGroup) -> None:
        """Keep the last commit for the next audit, if one of its machines has left.

        Call this before a commit. To repeat it now would undo what a ready spare gains. A new plan
        could not repeat it.
        """
        job, audit = self._job, self._job.entry.audit
        if job.entry.manifest:
            if job.step > job.procedure.replanned_at:
                self._first = self._first or job.entry
            has_room = len(audit.deferred) < _MOST_DEFERRED
            if self._untested - group.names and audit.step < job.step and has_room:
                await job.write(lambda run, events: run.defer_audit(events))
            if commit.advance.plan and job.entry.audit.deferred:
                await self._repeat_deferred(group)
        self._untested = group.names

    def note_repeated(self, group: RankGroup) -> None:
        self._untested &= group.names

    def with_debt(self, commit: Commit, group: RankGroup) -> Advance:
        """Mark an advance as unaudited if several machines have computed it.

        A lone machine has first repeated the last commit of any others.
        """
        if not (commit.is_step or commit.advance.milestone is not None):
            return commit.advance
        self._authors, audit = seats_of(group.counts), self._job.entry.audit
        return replace(commit.advance, audit=replace(audit, is_owed=len(self._authors) > 1))

    def is_due_after(self, commit: Commit, group: RankGroup) -> bool:
        """Tell whether a hundredth step is unaudited, and new ranks would lose no work."""
        job, now = self._job, clock.now()
        self._since = min(self._since, now)
        loses_nothing = commit.advance.vectors if job.procedure.loads_vectors else commit.is_step
        last, step = max(job.entry.audit.step, self._tried_step), job.step + commit.is_step
        if not (loses_nothing and last // STEPS_PER_AUDIT < step // STEPS_PER_AUDIT):
            return False
        is_alone = len(group.counts) == 1
        if is_alone and not self._can_repeat_alone:
            return False
        if self._spent_s - _TIME_SHARE * (now - self._since) > _FREE_S * (not is_alone):
            return False
        self._due_since = min(self._due_since, now)
        is_overdue = now - self._due_since >= _MOST_SILENCES * group.silence_s
        return is_overdue or now - self._disturbed_at >= group.silence_s

    def begin(self, group: RankGroup, is_last: bool = False) -> bool:
        """Ask for ranks in other seats, unless there is nothing for them to repeat."""
        authors, self._due_since = self._authors or seats_of(group.counts), math.inf
        if not (self._needs_other_seats and len(authors) > 1):
            return False
        self._tried_step = self._job.step
        self._job.former_seats, self._is_last, self._began_at = authors, is_last, clock.now()
        return True

    async def end(self, group: RankGroup) -> Reason:
        """Begin the last audit of a run that has reached its goal, or make it in these seats."""
        job = self._job
        if self.begin(group, is_last=True):
            if job.procedure.proves_a_sample and len(group.placed.stops) > 1:
                self._sample = await self._rehearsed(group, "their rehearsals differ")
            return Reason.OTHER_SEATS
        if not job.goal.repair_only:
            await self.repeat_in_place(group, is_last=True)
        return Reason.DONE

    async def repeat_in_place(self, group: RankGroup, is_last: bool = False) -> bool:
        """Repeat the deferred steps. A lone machine also repeats its last audited one, or first.

        That shows a defect which has begun since. Tell whether the ranks have lost what they held.
        """
        job, began_at, has_deferred = self._job, clock.now(), bool(self._job.entry.audit.deferred)
        await self._repeat_deferred(group)
        was_alone, can_afford = not job.entry.audit.is_owed, not is_last or self._has_paid_alone
        repeats_own = was_alone and self._can_repeat_alone and bool(can_afford or self._differed)
        if repeats_own:
            snapshot = self._audited_snapshot
            earlier = (snapshot and await self._entry_at(snapshot)) or self._first
            if earlier and (ask := self._repetition_of(earlier)):
                await self._require(group, ask, _blamed(sorted(group.names)))
                if not self._first and (last := self._repetition_of(job.entry)):
                    await self._require(group, last)  # Another machine may have computed it.
                await job.write(lambda run, events: run.pass_audit(not is_last, events))
        self._tried_step, self._differed = job.step, ""
        self._spent_s += clock.now() - began_at
        return has_deferred or repeats_own

    async def carry_out(self, group: RankGroup) -> Reason | None:
        """Have tested machines repeat the work. Return None if their ranks go on with the run."""
        job, sample, self._sample = self._job, self._sample, None
        await self._repeat_deferred(group)
        if has_moved(job.former_seats, seats_of(group.counts)) and (ask := self._repetition):
            if sample and (pairs := await self._differing(sample, group)):
                return await self._after_differing_sample(group, sample, pairs)
            if finding := await self._contradiction(group, ask):
                return await self._begin_inquiry(group, finding)
            await job.write(lambda run, events: run.pass_audit(not self._is_last, events))
        launches = 2 if job.home or group.placed.shares else 1  # They go back to their own seats.
        self._spent_s += launches * max(0.0, clock.now() - self._began_at)
        job.former_seats, self._authors, self._differed = {}, seats_of(group.counts), ""
        if self._is_last:
            return Reason.DONE
        return Reason.OTHER_SEATS if launches > 1 else None

    def leavers(self, group: RankGroup) -> set[str]:
        """Name the last commit's machines that are gone, so that no audit can test their work.

        A ready spare in the place of one lets that wait for the next audit.
        """
        job = self._job
        spares = {machine.name for machine in job.tested_spares} & group.names
        gone, successors = self._authors.keys() - group.names, spares - self._authors.keys()
        is_untested = job.entry.audit.is_owed and len(gone) > len(successors)
        return gone if is_untested and not job.former_seats else set()

    async def repeat_for_leavers(self, group: RankGroup) -> None:
        if ask := self._needs_other_seats and self.leavers(group) and self._repetition:
            await self._require(group, ask)
            self.note_repeated(group)

    def note_tested(self, group: RankGroup) -> None:
        """Let tested machines answer for the last commit, if its own are gone or not known."""
        if not self._authors:
            self._untested = group.names
        if not self._authors or self.leavers(group):
            self._authors = seats_of(group.counts)

    async def conclude_inquiry(self, group: RankGroup) -> None:
        """Name the machine that is in each pair of differing rehearsals, after a failed audit."""
        if inquiry := self._inquiry:
            await self._accuse(inquiry.finding, await self._differing(inquiry, group))

    @property
    def _needs_other_seats(self) -> bool:
        job = self._job
        return job.entry.audit.is_owed and not job.goal.repair_only and self._repetition is not None

    @property
    def _can_repeat_alone(self) -> bool:
        """Whether the plan that computed the earlier steps lasts."""
        entry, has_earlier = self._job.entry, bool(self._first or self._audited_snapshot)
        return has_earlier and not entry.spec.grows and entry.audit.step < self._job.step

    @property
    def _audited_snapshot(self) -> str:
        """Name the last audit's snapshot, unless another plan has computed its step."""
        audit = self._job.entry.audit
        return audit.snapshot if audit.step > self._job.procedure.replanned_at else ""

    @property
    def _has_paid_alone(self) -> bool:
        """Whether the entry shows that a last audit is within its share, whatever job makes it.

        A hundred steps pay for two, so one may follow an audit on the way.
        """
        audit = self._job.entry.audit
        return audit.is_interim or _TIME_SHARE * (self._job.step - audit.step) >= 1

    @property
    def _is_owed_alone(self) -> bool:
        is_possible = self._audited_snapshot and self._can_repeat_alone
        return bool(is_possible and not self._job.entry.audit.is_owed and self._has_paid_alone)

    @property
    def _repetition(self) -> Ask | None:
        return _proof_of(self._job.procedure, self._job.load)

    def _repetition_of(self, earlier: RunEntry) -> Ask | None:
        procedure = copy(self._job.procedure)
        procedure.entry = replace(earlier, audit=replace(earlier.audit, is_owed=True))
        return _proof_of(procedure, self._job.load)

    async def _entry_at(self, snapshot: str) -> RunEntry | None:
        with suppress(DamagedError):  # No step needs it, and `verify` names it.
            return await self._job.read(partial(entry_at, snapshot=snapshot))
        return None

    async def _repeat_deferred(self, group: RankGroup) -> None:
        if not (deferred := self._job.entry.audit.deferred):
            return
        for snapshot in deferred:
            earlier = await self._entry_at(snapshot)
            if earlier and (ask := self._repetition_of(earlier)):
                blame = f"A machine that left after step {earlier.steps.length} computed wrongly"
                await self._require(group, ask, f"{blame}, or one of the present ones does")
        await self._job.write(lambda run, events: run.clear_deferred(events))

    async def _require(self, group: RankGroup, ask: Ask, blame: str = "") -> None:
        if await self._contradiction(group, ask, blame):
            raise AuditError(self._job.entry.audit.doubt)

    async def _contradiction(self, group: RankGroup, ask: Ask, blame: str = "") -> str:
        """Repeat the work. If it differs a second time, record the doubt and say what differs."""
        try:
            await self._job.reproduce(group, ask)
        except DigestMismatchError as error:
            if self._differed != ask.subject or group.newcomers:
                self._differed = "" if group.newcomers else ask.subject
                raise  # The repetition may be what is wrong.
            blame = blame or _blamed(sorted(self._authors.keys() | group.names))
            await self._doubt(error.finding, blame)
            return error.finding
        if self._differed == ask.subject:
            self._differed = ""
        return ""

    async def _begin_inquiry(self, group: RankGroup, finding: str) -> Reason:
        """Look for the faulty machine, by a rehearsal in these seats and then in others."""
        self._inquiry = await self._rehearsed(group, finding)
        if not self._inquiry:
            raise AuditError(self._job.entry.audit.doubt)
        self._job.former_seats = seats_of(group.counts)
        return Reason.OTHER_SEATS

    async def _after_differing_sample(
        self, group: RankGroup, sample: _Inquiry, pairs: list[set[str]]
    ) -> Reason:
        """Rehearse in two seatings once more, since one error may have been a passing one."""
        if sample.is_second:
            await self._accuse(sample.finding, pairs)
        again = await self._rehearsed(group, sample.finding)
        self._sample = again and again._replace(is_second=True)
        self._job.former_seats = seats_of(group.counts)
        return Reason.OTHER_SEATS

    async def _rehearsed(self, group: RankGroup, finding: str) -> _Inquiry | None:
        if not ((order := self._job.rehearsal_within(math.inf)) and group.is_idle):
            return None
        rehearsal = await KnownRehearsal.made_by(group, self._job.load.plan_hash, order.params)
        return _Inquiry(finding, rehearsal, [*map(group.name_of, range(group.ranks))])

    async def _differing(self, inquiry: _Inquiry, group: RankGroup) -> list[set[str]]:
        """Repeat a rehearsal, and name the two machines of each rank whose hashes differ."""
        earlier = inquiry.rehearsal
        if not (earlier.fits(group, self._job.load.plan_hash) and group.is_idle):
            return []
        later = await group.rehearse(list(group.counts), earlier.params)
        differing = (rank for rank in later if later[rank] != earlier.by_rank[rank])
        return [{inquiry.name_of_rank[rank], group.name_of(rank)} for rank in differing]

    async def _accuse(self, finding: str, pairs: list[set[str]]) -> NoReturn:
        common = set.intersection(*pairs) if pairs else set()
        suspects = sorted(common or set().union(*pairs))
        if suspects:
            await self._doubt(finding, _blamed(suspects))
        raise AuditError(self._job.entry.audit.doubt, suspects[0] if len(suspects) == 1 else "")

    async def _doubt(self, finding: str, blame: str) -> None:
        job, audit = self._job, self._job.entry.audit
        first, work = audit.step + 1, "The stored state is"
        if job.step:
            work = f"Steps {first} to {job.step} are" if first < job.step else f"Step {job.step} is"
        message = (
            f"work that was repeated came out otherwise: {finding}. {work} in doubt. "
            f"{blame}. {self.way_back}"
        )
        advance = Advance(audit=replace(audit, doubt=message))
        await job.write(lambda run, events: run.commit(advance, None, events))


def _proof_of(procedure: Procedure, load: Load) -> Ask | None:
    ask = procedure.proof(load.plan) if procedure.proof_plan == load.plan_hash else None
    return ask if ask and ask.digests else None


def _blamed(suspects: list[str]) -> str:
    culprit = suspects[0] if len(suspects) == 1 else f"One of {listing(suspects)}"
    return f"{culprit} computes wrongly, and should be drained"
