"""What a run owes its audits. A debt ends only by a repetition, a doubt or a stored notice."""

from contextlib import suppress
from copy import copy
from functools import partial
from typing import TYPE_CHECKING, NoReturn

from msgspec.structs import replace

from qshard.cluster.coordinator.dissent import Dissent
from qshard.cluster.coordinator.failure import AuditError, DigestMismatchError
from qshard.cluster.coordinator.rank_group import RankGroup, listing
from qshard.cluster.coordinator.seating import Seats
from qshard.procedures.procedure import Ask, Procedure
from qshard.storage.audit import Audit
from qshard.storage.history import StoredEvent
from qshard.storage.ledger import DamagedError
from qshard.storage.manifest import RunEntry
from qshard.storage.snapshots import as_computed, entry_at

if TYPE_CHECKING:
    from qshard.cluster.coordinator.durable_job import DurableJob

_MOST_DEFERRED = 8
"""Steps that wait for one audit. Machines that leave more often would cost more than its share."""


class OtherPlanNeeded(Exception):
    """Work is to be repeated that only this earlier plan gives."""

    def __init__(self, plan_hash: str) -> None:
        super().__init__(plan_hash)
        self.plan_hash = plan_hash


class Debts:
    """Repeats committed work on the ranks that it is given, and records what came of that."""

    def __init__(self, job: "DurableJob") -> None:
        self._job, self._dissent = job, Dissent()
        self._authors: Seats = {}
        """Those that computed the last commit, or have repeated it in their place."""
        self._differed = ""
        """The subject of a repetition that has differed once."""
        self._leavers = 0
        """The commits since the last audit after which an untested machine has left."""

    @property
    def way_back(self) -> str:
        """Say how to go on without the work since the last audit."""
        if self._audit.snapshot:
            return (
                f"qshard resume {self._job.run} --from-audit goes on from step {self._audit.step}"
            )
        return "Delete the run, and begin it again"

    @property
    def prover(self) -> Procedure:
        """The procedure whose proofs test a new machine."""
        return self._auditor if self._audit.plan else self._job.procedure

    @property
    def shunned(self) -> set[str]:
        """The machines to do without while another one is to repeat a lone machine's commit."""
        author = self._audit.author
        is_asking = author and self._job.former_seats.keys() == {author}
        return {author, *self._dissent.exhausted} if is_asking else set()

    async def doubt(self, finding: str, blame: str, culprit: str = "") -> NoReturn:
        """Record that the work since the last audit is in doubt, and end the job."""
        await self._store_doubt(finding, blame)
        raise AuditError(self._audit.doubt, culprit)

    async def waive(self, reason: str) -> None:
        """End all debts by a notice that names the steps, since nothing can repeat them."""
        await self._job.write(lambda run, events: run.waive_audit(reason, events))
        self._job.former_seats = {}

    async def give_up_plan(self, plan_hash: str, reason: str) -> None:
        """Do without the repetitions that need an earlier plan, which is lost or does not fit."""
        if self._audit.plan:
            return await self.waive(reason)
        for snapshot in self._audit.deferred:
            earlier = await self._entry_at(snapshot)
            if earlier and self._auditor_at(earlier).proof_plan == plan_hash:
                await self._clear(snapshot, f"step {earlier.steps.length}", reason)
        return None

    @property
    def _audit(self) -> Audit:
        return self._job.entry.audit

    @property
    def _auditor(self) -> Procedure:
        return self._auditor_at(self._job.entry)

    @property
    def _proofs(self) -> list[Ask]:
        return self._proofs_of(self._auditor)

    def _auditor_at(self, entry: RunEntry) -> Procedure:
        """Make the procedure that repeats an entry's last commit, by the plan that computed it."""
        procedure = copy(self._job.procedure)
        procedure.entry = as_computed(replace(entry, audit=replace(entry.audit, is_owed=True)))
        procedure.replanned_at = max(0, min(procedure.replanned_at, entry.steps.length - 1))
        return procedure

    def _proofs_of(self, procedure: Procedure) -> list[Ask]:
        load = self._job.load
        ask = procedure.proof(load.plan) if procedure.proof_plan == load.plan_hash else None
        return [ask, *procedure.further_proofs(load.plan)] if ask and ask.digests else []

    def _require_plan(self, plan_hash: str) -> None:
        if plan_hash != self._job.load.plan_hash:
            raise OtherPlanNeeded(plan_hash)

    async def _defer(self) -> None:
        job, self._leavers = self._job, max(self._leavers, len(self._audit.deferred)) + 1
        if self._leavers <= _MOST_DEFERRED:
            await job.write(lambda run, events: run.defer_audit(events))
        elif self._leavers == _MOST_DEFERRED + 1:
            job.announce(
                "unaudited",
                f"from step {job.step} until the next audit, the steps of machines that leave are "
                f"not repeated, since {_MOST_DEFERRED} have left already",
            )

    async def _entry_at(self, snapshot: str) -> RunEntry | None:
        with suppress(DamagedError):  # No step needs it, and `verify` names it.
            return await self._job.read(partial(entry_at, snapshot=snapshot))
        return None

    async def _repeat_deferred(self, group: RankGroup, changes_plan: bool = True) -> None:
        """Each is cleared by itself, so that no loss has it repeated again."""
        for snapshot in self._audit.deferred:
            if not (earlier := await self._entry_at(snapshot)):
                work = f"one of the steps {self._audit.step + 1} to {self._job.step}"
                await self._clear(snapshot, work, "its snapshot is damaged")
                continue
            auditor, step = self._auditor_at(earlier), earlier.steps.length
            if changes_plan:
                self._require_plan(auditor.proof_plan)
            for ask in self._proofs_of(auditor):
                blame = f"A machine that left after step {step} computed wrongly"
                await self._require(group, ask, f"{blame}, or one of the present ones does")
            if auditor.proof_plan == self._job.load.plan_hash:
                await self._clear(snapshot)

    async def _clear(self, snapshot: str, skipped: str = "", reason: str = "") -> None:
        message = f"{skipped}, after which a machine left, is not audited: {reason}"
        told = [StoredEvent("unaudited", message)] if skipped else []
        await self._job.write(lambda run, events: run.clear_deferred(snapshot, [*events, *told]))

    async def _require(self, group: RankGroup, ask: Ask, blame: str = "") -> None:
        if await self._differs(group, ask, blame):
            raise AuditError(self._audit.doubt)

    async def _differs(self, group: RankGroup, ask: Ask, blame: str = "") -> str:
        """Repeat the work. If it differs a second time, record the doubt and say what differs."""
        job, author = self._job, self._audit.author
        try:
            await job.reproduce(group, ask)
        except DigestMismatchError as error:
            is_disputed = bool(author and job.has_other_machines and self.shunned)
            is_tested = not (group.newcomers or job.untested_in(group) or is_disputed)
            if self._differed != ask.subject or not is_tested:
                self._differed = ask.subject if is_tested else ""
                raise  # The repetition may be what is wrong.
            await self._store_doubt(error.finding, blame or self._blame(group))
            return error.finding
        if self._differed == ask.subject:
            self._differed = ""
        return ""

    def _blame(self, group: RankGroup) -> str:
        """A run that goes on from its vectors has its proofs from its first machines."""
        blame = blamed(sorted(self._authors.keys() | group.names))
        is_old = self._job.procedure.loads_vectors
        return f"{blame}, unless it was a machine that has left the run" if is_old else blame

    async def _store_doubt(self, finding: str, blame: str) -> None:
        work = self._audit.open_work(self._job.step).capitalize()
        message = (
            f"work that was repeated came out otherwise: {finding}. {work} in doubt. "
            f"{blame}. {self.way_back}"
        )
        await self._store(replace(self._audit, doubt=message))

    async def _store(self, audit: Audit) -> None:
        if audit != self._audit:
            await self._job.write(lambda run, events: run.note_audit(audit, events))


def blamed(suspects: list[str]) -> str:
    culprit = suspects[0] if len(suspects) == 1 else f"One of {listing(suspects)}"
    return f"{culprit} computes wrongly, and should be drained"
