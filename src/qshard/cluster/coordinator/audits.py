"""Audits: machines repeat each other's work, so that one with a lasting defect finishes no run.

The ranks start again with each machine in another's seat, and compute the procedure's proof.
journal/repeating-work.md has the other designs that were weighed.
"""

import math
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from qshard.cluster.coordinator.failure import AuditError, DigestMismatchError
from qshard.cluster.coordinator.job import Reason
from qshard.cluster.coordinator.rank_group import RankGroup, listing
from qshard.cluster.coordinator.rehearsals import KnownRehearsal
from qshard.cluster.coordinator.seating import Seats, has_moved, seats_of
from qshard.cluster.protocol.events import NoticeKind
from qshard.faults import fault_point
from qshard.procedures.procedure import Ask, Commit
from qshard.storage.advance import Advance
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


class _Inquiry(NamedTuple):
    """What a failed audit has found, and the rehearsal that other seats are to repeat."""

    finding: str
    rehearsal: KnownRehearsal
    name_of_rank: list[str]


class Audits:
    """Decides when one job's audits are due, and carries them out over two groups of ranks."""

    def __init__(self, job: "DurableJob") -> None:
        self._job = job
        self._authors: Seats = {}
        """Those that computed the last commit, or have repeated it in their place."""
        self._inquiry: _Inquiry | None = None
        self._has_differed = self._is_last = False
        self._tried_step = 0
        self._since = self._began_at = self._due_since = math.inf
        self._spent_s, self._disturbed_at = 0.0, -math.inf

    @property
    def is_owed(self) -> bool:
        """Whether the run may not end without one."""
        job = self._job
        return job.entry.audit.is_owed and not job.goal.repair_only and self._repetition is not None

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

    def with_debt(self, commit: Commit, group: RankGroup) -> Advance:
        """Mark an advance as unaudited if several machines have computed it.

        A lone machine has first repeated the last commit of any others.
        """
        if not (commit.is_step or commit.advance.position is not None):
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
        if len(group.counts) == 1 or self._spent_s - _TIME_SHARE * (now - self._since) >= _FREE_S:
            return False
        self._due_since = min(self._due_since, now)
        is_overdue = now - self._due_since >= _MOST_SILENCES * group.silence_s
        return is_overdue or now - self._disturbed_at >= group.silence_s

    def begin(self, group: RankGroup, is_last: bool = False) -> bool:
        """Ask for ranks in other seats, unless there is nothing for them to repeat."""
        authors, self._tried_step = self._authors or seats_of(group.counts), self._job.step
        self._due_since = math.inf
        if not (self.is_owed and len(authors) > 1):
            return False
        self._job.former_seats, self._is_last, self._began_at = authors, is_last, clock.now()
        fault_point("audit.reseating")
        return True

    async def carry_out(self, group: RankGroup) -> Reason | None:
        """Have tested machines repeat the work. Return None if their ranks go on with the run."""
        job = self._job
        if has_moved(job.former_seats, seats_of(group.counts)) and (ask := self._repetition):
            if finding := await self._contradiction(group, ask):
                return await self._begin_inquiry(group, finding)
            await job.write(lambda run, events: run.pass_audit(events))
        launches = 2 if job.home or group.placed.shares else 1  # They go back to their own seats.
        self._spent_s += launches * max(0.0, clock.now() - self._began_at)
        job.former_seats, self._authors = {}, seats_of(group.counts)
        if self._is_last:
            return Reason.DONE
        fault_point("audit.reseating")
        return Reason.OTHER_SEATS if launches > 1 else None

    def leavers(self, group: RankGroup) -> set[str]:
        """Name the last commit's machines that are gone, so that no audit can test their work.

        A ready spare in the place of one has repeated a rehearsal of those machines instead.
        """
        job = self._job
        spares = {machine.name for machine in job.tested_spares} & group.names
        gone, successors = self._authors.keys() - group.names, spares - self._authors.keys()
        is_untested = job.entry.audit.is_owed and len(gone) > len(successors)
        return gone if is_untested and not job.former_seats else set()

    async def repeat_for_leavers(self, group: RankGroup) -> None:
        ask = self._repetition if self.is_owed and self.leavers(group) else None
        if ask and await self._contradiction(group, ask):
            raise AuditError(self._job.entry.audit.doubt)

    def note_tested(self, group: RankGroup) -> None:
        """Let tested machines answer for the last commit, if its own are gone or not known."""
        if not self._authors or self.leavers(group):
            self._authors = seats_of(group.counts)

    async def conclude_inquiry(self, group: RankGroup) -> None:
        """After a failed audit, name the machine that is in each pair of differing rehearsals."""
        if not (inquiry := self._inquiry):
            return
        earlier, pairs = inquiry.rehearsal, []
        if earlier.fits(group, self._job.load.plan_hash) and group.is_idle:
            later = await group.rehearse(list(group.counts), earlier.params)
            differing = (rank for rank in later if later[rank] != earlier.by_rank[rank])
            pairs = [{inquiry.name_of_rank[rank], group.name_of(rank)} for rank in differing]
        common = set.intersection(*pairs) if pairs else set()
        suspects = sorted(common or set().union(*pairs))
        if suspects:
            await self._doubt(inquiry.finding, suspects)
        raise AuditError(self._job.entry.audit.doubt, suspects[0] if len(suspects) == 1 else "")

    @property
    def _repetition(self) -> Ask | None:
        procedure, load = self._job.procedure, self._job.load
        ask = procedure.proof(load.plan) if procedure.proof_plan == load.plan_hash else None
        return ask if ask and ask.digests else None

    async def _contradiction(self, group: RankGroup, ask: Ask) -> str:
        """Repeat the work. If it differs a second time, record the doubt and say what differs."""
        try:
            await self._job.reproduce(group, ask)
        except DigestMismatchError as error:
            if not self._has_differed or group.newcomers:
                self._has_differed = not group.newcomers
                raise  # The repetition may be what is wrong.
            await self._doubt(error.finding, sorted(self._authors.keys() | group.names))
            return error.finding
        self._has_differed = False
        return ""

    async def _begin_inquiry(self, group: RankGroup, finding: str) -> Reason:
        """Look for the faulty machine, by a rehearsal in these seats and then in others."""
        job = self._job
        if not ((order := job.rehearsal_within(math.inf)) and group.is_idle):
            raise AuditError(job.entry.audit.doubt)
        rehearsal = await KnownRehearsal.made_by(group, job.load.plan_hash, order.params)
        self._inquiry = _Inquiry(finding, rehearsal, [*map(group.name_of, range(group.ranks))])
        job.former_seats = seats_of(group.counts)
        return Reason.OTHER_SEATS

    async def _doubt(self, finding: str, suspects: list[str]) -> None:
        job, audit = self._job, self._job.entry.audit
        first, work = audit.step + 1, "The stored state is"
        if job.step:
            work = f"Steps {first} to {job.step} are" if first < job.step else f"Step {job.step} is"
        culprit = suspects[0] if len(suspects) == 1 else f"One of {listing(suspects)}"
        message = (
            f"machines that repeated each other's work disagree: {finding}. {work} in doubt. "
            f"{culprit} computes wrongly, and should be drained. {self.way_back}"
        )
        advance = Advance(audit=replace(audit, doubt=message))
        await job.write(lambda run, events: run.commit(advance, None, events))
