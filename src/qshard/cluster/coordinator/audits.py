"""Audits: machines repeat each other's work, so that one with a lasting defect finishes no run.

The ranks start again with each machine in another's seat, and compute the procedure's proofs.
Earlier steps are repeated in any seats: those of machines that have left, and a lone machine's own.
journal/repeating-work.md has the other designs that were weighed.
"""

import math
import time
from collections.abc import Iterable
from typing import TYPE_CHECKING

from msgspec.structs import replace

from qshard.cluster.coordinator.audit_times import TIME_SHARE, AuditTimes
from qshard.cluster.coordinator.debts import Debts, blamed
from qshard.cluster.coordinator.debts import OtherPlanNeeded as OtherPlanNeeded
from qshard.cluster.coordinator.dissent import Dissent
from qshard.cluster.coordinator.failure import AuditError, DigestMismatchError, Failure
from qshard.cluster.coordinator.inquiry import Comparison, Inquiry
from qshard.cluster.coordinator.job import Reason
from qshard.cluster.coordinator.rank_group import RankGroup, listing
from qshard.cluster.coordinator.seating import has_moved, seats_of
from qshard.cluster.protocol.events import Notice, NoticeKind
from qshard.cluster.protocol.orders import Cause
from qshard.procedures.procedure import Commit
from qshard.storage.advance import Advance
from qshard.storage.audit import Audit
from qshard.storage.history import StoredEvent
from qshard.storage.manifest import RunEntry
from qshard.units import counted

if TYPE_CHECKING:
    from qshard.cluster.coordinator.durable_job import DurableJob


class Audits(Debts):
    """Decides when one job's debts are paid, and in which seats."""

    def __init__(self, job: "DurableJob") -> None:
        super().__init__(job)
        self._times = AuditTimes()
        self._untested: set[str] = set()
        """Those of the last commit's machines without which it has not been repeated."""
        self._first: RunEntry | None = None
        """This job's first entry with a step of the present plan."""
        self._inquiry: Inquiry | None = None
        self._passed: set[str] = set()
        """The subjects that other seats have repeated since the last commit."""
        self._is_last = self._has_tried = False
        """The second tells whether an audit was made since the last commit, even if in vain."""

    @property
    def is_owed(self) -> bool:
        """Whether the run may not end without one."""
        audit = self._audit
        is_open = audit.is_owed or audit.deferred or self._differed or self._is_owed_alone
        return bool(is_open) and not self._job.goal.repair_only

    @property
    def needs_equal_shares(self) -> bool:
        return bool(self._inquiry and self._inquiry.needs_equal_shares)

    @property
    def description(self) -> str:
        """Say what the audit that is under way has left to do, if there is one."""
        if not (self._job.former_seats or self._times.is_running):
            return ""
        text = "machines are repeating each other's work"
        if deferred := len(self._audit.deferred):
            text += f", and first {counted(deferred, 'step')} of machines that have left"
        return f"{text}. Audits have taken {100 * self._times.share:.2g}% of the job's time"

    def is_alone(self, group: RankGroup) -> bool:
        """Tell whether the ranks' one machine has done all the work, and no other can be asked."""
        job, audit = self._job, self._audit
        is_own = not audit.is_owed and group.names >= {audit.author} - {""}
        return job.context.is_private or (is_own and not job.has_other_machines)

    async def require_no_doubt(self) -> None:
        """Refuse to go on from doubted work, or compute it again if the doubt had no ground."""
        if self._audit.has_groundless_doubt:
            event = StoredEvent("repaired", "its audit was no fair test, so the run begins again")
            anew = Advance(milestone=0, data=b"", vectors={}, audit=Audit(), events=(event,))
            await self._job.write(lambda run, events: run.commit(anew, None, events))
        if self._audit.doubt and not self._inquiry:
            raise AuditError(self._audit.doubt)

    def note(self, kind: NoticeKind) -> None:
        """Take in a notice."""
        self._times.note(kind)

    def note_failure(self, cause: Cause) -> None:
        """Put off an audit on the way that a loss has cut short. What it has repeated stays."""
        is_disputed = self._differed or self._dissent.dissenters or cause == "corruption"
        if self._audit.doubt:
            self._inquiry = None
        elif not (self._is_last or self._audit.plan or is_disputed):
            self._job.former_seats = {}

    async def weigh(self, failure: Failure, group: RankGroup) -> None:
        """Draw what follows from a failure of these ranks, before they are started again.

        If they have contradicted a lone machine, only a third can tell who is right.
        """
        if failure.cause != "corruption":
            return
        job, author = self._job, self._audit.author
        was_last_resort = bool(self.shunned) and group.names <= self._dissent.exhausted
        self._dissent.note_failure(group)
        if not isinstance(failure, DigestMismatchError) or self._audit.doubt:
            return
        if self._dissent.is_confirmed(failure.finding, group):
            finding = f"two groups of machines contradict the run: {failure.finding}"
            if self._audit.step == job.step > 0:
                raise AuditError(f"{finding}. {failure.causes}")
            await self.doubt(finding, "A machine that had the run's ranks computed wrongly")
        if was_last_resort:
            self._require_no_dissent()
        is_last_word = not job.has_other_machines and self._dissent.is_repeated(failure.finding)
        if is_last_word and author not in ("", *group.names) and not job.context.is_private:
            raise AuditError(f"{_deadlock(group.names, author)}. Add one, and resume. {failure}")
        if author and job.has_other_machines and not job.goal.repair_only:
            job.former_seats = {author: 1}
            await self._store(replace(self._audit, is_owed=True))

    def require_witness(self, group: RankGroup, result: str) -> None:
        """Let a repetition take the last commit's place only if other seats have got it too."""
        if not (self.is_alone(group) or self._dissent.overrules(result, group)):
            self._job.former_seats = seats_of(group.counts)
            raise DigestMismatchError(
                f"the work up to step {self._job.step} came out otherwise, as {result}"
            )

    async def defer_for_leavers(self, commit: Commit, group: RankGroup) -> None:
        """Keep the last commit for the next audit, if one of its machines has left.

        Call this before a commit. To repeat it now would undo what a ready spare gains.
        """
        job = self._job
        if job.entry.manifest:
            if job.step > job.procedure.replanned_at:
                self._first = self._first or job.entry
            if self._untested - group.names and self._audit.step < job.step:
                await self._defer()
            if commit.advance.plan and self._audit.deferred:  # Its commit discards older plans.
                self._times.start()
                await self._repeat_deferred(group)
                self._times.stop()
                self._leavers = 0
        self._untested = group.names

    def note_repeated(self, group: RankGroup) -> None:
        """Note that these ranks have reproduced the last commit."""
        self._untested &= group.names
        group.agrees_with = {self._audit.author} - {""}

    def with_debt(self, commit: Commit, group: RankGroup) -> Advance:
        """Mark an advance as unaudited if other seats can repeat it.

        A lone machine has first repeated the last commit of any others. Its own work needs another
        machine only if that was contradicted, or done during the search for a faulty one.
        """
        job, audit = self._job, self._audit
        if not (commit.is_step or commit.is_work or commit.advance.milestone is not None):
            return commit.advance
        self._authors, self._dissent, self._passed = seats_of(group.counts), Dissent(), set()
        is_alone, self._has_tried = len(self._authors) == 1, False
        author = min(self._authors) if is_alone and not job.context.is_private else ""
        is_suspect = job.is_on_trial or (audit.is_owed and audit.author == author)
        is_owed = not is_alone or bool(author and is_suspect)
        return replace(commit.advance, audit=replace(audit, is_owed=is_owed, author=author))

    def is_due_after(self, commit: Commit, group: RankGroup) -> bool:
        """Tell whether a hundredth step is unaudited, and new ranks would lose no work."""
        job, is_alone = self._job, len(group.counts) == 1
        self._times.note_commit()
        loses_nothing = commit.advance.vectors if job.procedure.loads_vectors else commit.is_step
        if not loses_nothing or (is_alone and not (self._can_repeat_alone or self._audit.is_owed)):
            return False
        step = job.step + commit.is_step
        return self._times.is_due(self._audit.step, step, is_alone, group.silence_s)

    def begin(self, group: RankGroup, is_last: bool = False) -> bool:
        """Ask for ranks in other seats, unless there is nothing for them to repeat."""
        return self.is_owed and self._ask_for_other_seats(group, is_last)

    def _ask_for_other_seats(self, group: RankGroup, is_last: bool = False) -> bool:
        job, author = self._job, self._audit.author
        authors = {author: 1} if author else self._authors or seats_of(group.counts)
        can_move = (
            job.has_other_machines or author not in group.names if author else len(authors) > 1
        )
        if not (self._audit.is_owed and can_move and self._proofs):
            return False
        job.former_seats, self._is_last = authors, is_last
        self._dissent.drop_repetitions()
        self._start(group)
        return True

    async def begin_before_new_plan(self, group: RankGroup) -> bool:
        """Like `begin`, also in a repair. If other seats cannot pay the debt, end it here."""
        if not self._has_tried and self._ask_for_other_seats(group):
            return True
        await self.settle_in_place(group)
        return False

    async def end(self, group: RankGroup) -> Reason:
        """Begin the last audit of a run that has reached its goal, or make it in these seats."""
        job = self._job
        if job.goal.repair_only:
            return Reason.DONE
        if self._audit.is_owed and self._auditor.proof_plan != job.load.plan_hash:
            await self._store(replace(self._audit, plan=job.entry.spec.plan))
            raise OtherPlanNeeded(self._auditor.proof_plan)
        if self.begin(group, is_last=True):
            if job.procedure.proves_a_sample and len(group.placed.stops) > 1:
                await self._open_inquiry(group, "their rehearsals differed twice")
            return Reason.OTHER_SEATS
        await self.repeat_in_place(group, is_last=True)
        await self.settle_in_place(group)
        return Reason.DONE

    async def pay_for_plan(self, group: RankGroup) -> bool:
        """Make the audit that a replaced plan still owes. Return False if it needs other seats."""
        job = self._job
        await self._repeat_deferred(group, changes_plan=bool(self._audit.plan))
        if not self._audit.plan or job.goal.repair_only:
            return True
        if self._audit.is_owed:
            self._require_plan(self._auditor.proof_plan)
            if not job.former_seats and self.begin(group):
                return False
            if job.former_seats and not await self._compare(group):
                return False
            self._finish(group)
            await self.settle_in_place(group)
        await self._store(replace(self._audit, plan=""))
        return True

    async def settle_in_place(self, group: RankGroup) -> None:
        """End a debt that no other seats can pay. A lone machine can repeat the work of others."""
        if not self._audit.is_owed:
            return
        if len(group.counts) > 1 or self._audit.author in group.names or not self._proofs:
            await self.waive("no machine could be given another's work to repeat")
        else:
            for ask in self._proofs:
                await self._require(group, ask)
            await self._job.write(lambda run, events: run.pass_audit(False, events))

    async def repeat_in_place(self, group: RankGroup, is_last: bool = False) -> bool:
        """Repeat the deferred steps. A lone machine also repeats its last audited one, or first.

        That shows a defect which has begun since. Tell whether the ranks have lost what they held.
        """
        job, has_deferred = self._job, bool(self._audit.deferred)
        if self._audit.author in group.names and not has_deferred:
            await self.settle_in_place(group)  # Or that debt would end its own audits.
        can_afford = not is_last or self._has_paid_alone or bool(self._differed)
        repeats_own = can_afford and self._can_repeat_alone and not self._audit.is_owed
        if has_deferred or repeats_own:
            self._start(group)
        await self._repeat_deferred(group)
        if repeats_own:
            snapshot = self._audited_snapshot
            earlier = (snapshot and await self._entry_at(snapshot)) or self._first
            if earlier and (asks := self._proofs_of(self._auditor_at(earlier))):
                await self._require(group, asks[0], blamed(sorted(group.names)))
                if not self._first and self._proofs:  # Another machine may have computed it.
                    await self._require(group, self._proofs[0])
                await job.write(lambda run, events: run.pass_audit(not is_last, events))
        self._times.stop()
        self._times.tried_step, self._differed, self._leavers = job.step, "", 0
        return has_deferred or repeats_own

    async def carry_out(self, group: RankGroup) -> Reason | None:
        """Have tested machines repeat the work. Return None if their ranks go on with the run."""
        job = self._job
        self._times.start()
        await self._repeat_deferred(group)
        if not await self._compare(group):
            return Reason.OTHER_SEATS
        goes_back = bool(job.home or group.placed.shares) and not self._dissent.awaits_other_seats
        is_last = self._finish(group, launches=1 + goes_back)
        if is_last or group.names == {self._audit.author}:
            await self.settle_in_place(group)
        if is_last:
            return Reason.DONE
        return Reason.OTHER_SEATS if goes_back else None

    async def go_on_with_inquiry(self, group: RankGroup) -> bool:
        """Name the faulty machine after a failed audit. Return True if that needs other seats."""
        return bool(self._inquiry and self._audit.doubt) and not await self._inquire(group)

    def leavers(self, group: RankGroup) -> set[str]:
        """Name the last commit's machines that are gone, so that no audit can test their work.

        A ready spare in the place of one lets that wait for the next audit.
        """
        job = self._job
        spares = {machine.name for machine in job.tested_spares} & group.names
        gone, successors = self._authors.keys() - group.names, spares - self._authors.keys()
        can_wait = bool(job.entry.manifest) and len(gone) <= len(successors)
        return gone if self._audit.is_owed and not (can_wait or job.former_seats) else set()

    async def repeat_for_leavers(self, group: RankGroup) -> None:
        if self.is_owed and self.leavers(group) and (asks := self._proofs):
            for ask in asks:
                await self._require(group, ask)
            self.note_repeated(group)

    def note_tested(self, group: RankGroup) -> None:
        """Let tested machines answer for the last commit, if its own are gone or not known."""
        if not self._authors:
            self._untested = group.names
        if not self._authors or self.leavers(group):
            self._authors = seats_of(group.counts)

    @property
    def _can_repeat_alone(self) -> bool:
        """Whether the plan that computed the earlier steps lasts."""
        entry, has_earlier = self._job.entry, bool(self._first or self._audited_snapshot)
        return has_earlier and not entry.spec.grows and entry.audit.step < self._job.step

    @property
    def _audited_snapshot(self) -> str:
        """Name the last audit's snapshot, unless another plan has computed its step."""
        return self._audit.snapshot if self._audit.step > self._job.procedure.replanned_at else ""

    @property
    def _has_paid_alone(self) -> bool:
        """Whether the entry shows that a last audit is within its share, whatever job makes it.

        A hundred steps pay for two, so one may follow an audit on the way.
        """
        return self._audit.is_interim or TIME_SHARE * (self._job.step - self._audit.step) >= 1

    @property
    def _is_owed_alone(self) -> bool:
        return bool(self._audited_snapshot and self._can_repeat_alone and self._has_paid_alone)

    def _start(self, group: RankGroup) -> None:
        """Clients hear of an audit only if they would notice the wait."""
        self._times.start()
        if group.is_worth_saving(group.worked_s):
            self._job.publish(Notice("audit", self.description, self._job.step, time.time()))

    def _finish(self, group: RankGroup, launches: int = 1) -> bool:
        """Forget the audit that has been made, and tell whether it was the last."""
        job, is_last, self._is_last = self._job, self._is_last, False
        self._times.stop(launches)
        self._has_tried, self._passed = True, set()
        self._times.tried_step, self._differed, self._leavers = job.step, "", 0
        job.former_seats, self._authors, self._inquiry = {}, seats_of(group.counts), None
        return is_last

    async def _compare(self, group: RankGroup) -> bool:
        """Pass the audit if these seats reproduce the work. Return False if it needs further ones.

        Machines that have not moved show nothing, and leave the debt as it is.
        """
        job, author, seats = self._job, self._audit.author, seats_of(group.counts)
        if author in group.names and len(seats) == 1:
            self._require_no_dissent()
        is_audit = has_moved(job.former_seats, seats) and not self._dissent.awaits_other_seats
        if not (is_audit and (asks := self._proofs)):
            return True
        for ask in asks:
            if ask.subject not in self._passed and (finding := await self._differs(group, ask)):
                if not await self._open_inquiry(group, finding):
                    raise AuditError(self._audit.doubt)
                job.former_seats = seats
                return False
            self._passed.add(ask.subject)
        if self._inquiry and not await self._inquire(group):
            return False
        if self._audit.is_owed:
            self.note_repeated(group)
            self._dissent.dissenters.clear()
            await job.write(lambda run, events: run.pass_audit(not self._is_last, events))
        return True

    def _require_no_dissent(self) -> None:
        """End the job if one machine's word stands against another's."""
        author = self._audit.author
        others = sorted(
            {each.name for each in self._dissent.dissenters if not each.lost} - {author}
        )
        if others:
            raise AuditError(
                f"{_deadlock(others, author)}. Add one, or drain the faulty one, and resume"
            )

    async def _open_inquiry(self, group: RankGroup, finding: str) -> bool:
        """Make the first of two rehearsals, if the run has any."""
        job, self._inquiry = self._job, None
        order = job.rehearsal_within(math.inf)
        if order and len(group.counts) > 1 and job.load.plan_hash == job.entry.spec.plan:
            self._inquiry = Inquiry(finding, job.load.plan_hash, order.params)
            await self._inquiry.rehearse(group)
        return self._inquiry is not None

    async def _inquire(self, group: RankGroup) -> bool:
        """Compare a rehearsal with that of the last seats. Return False if it needs further ones.

        Without a doubt, one difference may have been a passing error.
        """
        inquiry, doubt = self._inquiry, self._audit.doubt
        assert inquiry
        comparison = await inquiry.compare(group)
        if comparison is Comparison.DIFFERENT:
            if doubt or inquiry.differences > 1:
                culprit = inquiry.suspects[0] if len(inquiry.suspects) == 1 else ""
                await self.doubt(inquiry.finding, blamed(inquiry.suspects), culprit)
            await inquiry.rehearse(group)
        elif comparison is Comparison.SAME or inquiry.is_hopeless:
            if doubt:
                raise AuditError(doubt)
            if comparison is Comparison.NOT_COMPARABLE:
                await self.waive("only a trial stage was repeated, as no two seatings were alike")
            return True
        self._job.former_seats = seats_of(group.counts)
        return False


def _deadlock(others: Iterable[str], author: str) -> str:
    return (
        f"{listing(others)} did not reproduce what {author} has computed, and no other machine "
        "can tell which is right"
    )
