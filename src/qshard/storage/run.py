"""Changing a run. Each method that changes it is one atomic write to its log."""

import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec import UNSET
from msgspec.structs import asdict, replace

from qshard import codec
from qshard.errors import InputError
from qshard.faults import fault_point
from qshard.storage.advance import Advance
from qshard.storage.audit import Audit
from qshard.storage.checkpoint import Checkpoint
from qshard.storage.envelope import put_blob
from qshard.storage.history import (
    REWOUND,
    Receipt,
    StepRecord,
    StoredEvent,
    answers_per_page,
    extended,
)
from qshard.storage.kept_states import doubted_since_audit
from qshard.storage.ledger import (
    KEPT_ENTRIES,
    DamagedError,
    FencedError,
    LaterTermError,
    Log,
    UnavailableError,
)
from qshard.storage.manifest import (
    Activity,
    FormerPlan,
    KeptState,
    Name,
    RunEntry,
    RunSpec,
    first_entry,
    identity_of,
)
from qshard.storage.names import RunName, store_name
from qshard.storage.retention import UNMARKED, Retention, attempt_name, attempt_order
from qshard.storage.snapshots import fields_at_audit, store_snapshot
from qshard.storage.view import NoSuchRunError, RunView, entries_in

_TAKEOVER_TRIES = 100
_COMMIT_TRIES = 100


class Run(RunView):
    """A coordinator's hold on a run. It may write only after `begin_epoch` or `adopt_epoch`.

    Any write may raise `FencedError`: then stop. After an `UnavailableError` its outcome is
    unknown: call `begin_epoch` until that succeeds, and go on from `step`.
    """

    def __init__(self, log: Log) -> None:
        super().__init__(log)
        self.identity = identity_of(self.spec)
        self._attempt_mark = UNMARKED if self.log is log else self.identity
        self._known_receipts = self.entry.receipts.length
        self._request: str | None = None
        self._held_epoch: int | None = None
        self._in_doubt = True
        self._saves = 0
        self._first_live_checkpoint = 0, 0
        self._commit_seconds = 0.0

    @classmethod
    def create(
        cls, log: Log, spec: RunSpec, problem: bytes, plan: bytes, vacancy: str = ""
    ) -> "Run":
        """Create the run, or open it if it is the same one. An existing run keeps its plan.

        `vacancy` is the name's, as the caller found it. If that was filled by a run which has
        been deleted since, this raises `NoSuchRunError`.
        """
        if (spec.problem, spec.plan) != (codec.content_hash(problem), codec.content_hash(plan)):
            raise ValueError("the spec does not name this problem and plan")

        def write_run(own_log: Log) -> None:
            own_log.require_room()
            put_blob(own_log, problem)
            put_blob(own_log, plan)
            fault_point("run.creating")
            with suppress(FencedError):
                entries_in(own_log).store(first_entry(spec))

        RunName(log).fill(vacancy, identity_of(spec), write_run)
        run = cls(log)
        if isinstance(name := run._name.value, Name) and name.vacancy != vacancy:
            raise NoSuchRunError("the run has been deleted")
        run.require_same(spec)
        run.restore_problem(problem)
        if run.spec.plan == spec.plan:
            put_blob(run.log, plan)
        return run

    def restore_problem(self, problem: bytes) -> None:
        """Store the problem again if its copy is damaged or missing."""
        put_blob(self.log, problem)

    def restore_copies(self) -> list[str]:
        """Write again whatever has a damaged copy. Returns what was wrong, but for entries.

        Those were named when the epoch began, and new entries take their places.
        """
        faults = self._bad_copies()
        for item in faults:
            if data := self.log.get(item):
                self.log.put(item, data, twice=True)
        restored = [fault for each in faults.items() if (fault := self._as_damage(*each))]
        if isinstance(self._named, Name) and self._name.damaged:
            with suppress(FencedError):
                store_name(self._name, self._named)
                restored += self._name.damaged.values()
        register = self._register
        while register.is_ours and any(
            n > register.number - KEPT_ENTRIES for n in register.damaged
        ):
            self.note()
        return restored

    def require_same(self, spec: RunSpec) -> None:
        """Refuse another problem, start or optimizer. The plan may differ."""
        if changes := self._differences(spec):
            raise InputError(
                f"this run was started with other inputs: {'; '.join(changes)}. "
                "Give the same inputs to go on with it, or choose another --run"
            )

    def _differences(self, spec: RunSpec) -> list[str]:
        changes = []
        if spec.problem != self.spec.problem:
            changes.append(
                "the circuit, the Hamiltonian, the pool or its limits differ"
                if spec.grows or self.spec.grows
                else "the circuit or the Hamiltonian differs"
            )
        elif spec.initial_params.tobytes() != self.spec.initial_params.tobytes():
            changes.append("the initial parameters differ")
        old, new = self.spec.optimizer, spec.optimizer
        if old and new:
            changes += [
                f"the optimizer's {name.replace('_', ' ')} was {before!r} and is now {now!r}"
                for name, before in asdict(old).items()
                if before != (now := getattr(new, name)) and UNSET not in (before, now)
            ]
        if spec.kind != self.spec.kind:
            changes.append(f"its job was {self.spec.kind!r} and is now {spec.kind!r}")
        elif spec.settings != self.spec.settings:
            changes.append("its settings differ")
        return changes

    def begin_epoch(
        self, activity: Activity | None = None, events: Sequence[StoredEvent] = (), term: int = 0
    ) -> int:
        """Shut out every earlier attempt and coordinator, and return the new epoch.

        The first call takes the run over, unless a leader of a later `term` has it. Later calls
        fail if another coordinator has taken it since.
        """
        for _ in range(_TAKEOVER_TRIES):
            self._catch_up()
            entry, register = self.entry, self._register
            taken = self._held_epoch is not None and entry.epoch > self._held_epoch
            if (taken and not register.is_ours) or 0 < term < entry.term:
                break
            epoch = self.next_epoch
            damage = [
                StoredEvent("damage", f"{message}. Going on from step {self.step}")
                for message in register.damaged.values()
            ]
            fault_point("epoch.before", epoch=epoch)
            with suppress(FencedError):
                self._write(
                    "epoch", activity, [*damage, *events], epoch=epoch, term=term or entry.term
                )
                self._held_epoch, self._saves = epoch, 0
                fault_point("epoch.after", epoch=epoch)
                return epoch
        raise self._taken_over(term)

    def adopt_epoch(self, epoch: int, term: int, attempts: Sequence[str]) -> bool:
        """Shut out earlier coordinators, but go on in their `epoch`. False if that has ended.

        `attempts` are the names under which that epoch's ranks may be saving.
        """
        for _ in range(_TAKEOVER_TRIES):
            self._catch_up()
            if self.epoch != epoch or self.entry.term >= term or self._register.damaged:
                break
            with suppress(FencedError):
                self._write("note", None, (), term=term)
                orders = filter(None, map(attempt_order, [*attempts, self.retention().checkpoint]))
                self._held_epoch, self._saves = max([self.retention().first_live, *orders])
                return True
        return False

    def acknowledge(self, request: str | None) -> None:
        """Have the next write that succeeds hold a receipt for this request. None takes it back."""
        self._request = request

    def annotate(self, term: int, events: Sequence[StoredEvent] = ()) -> None:
        """Record events like `note`, but without taking the run over if this object has not yet."""
        self._amend(term, lambda: self._write("note", None, events))

    def keep(self, change: Callable[[RunEntry], tuple[KeptState, ...]], term: int = 0) -> None:
        """Change the states that the run keeps. Like `annotate`, this does not take it over."""

        def write() -> None:
            if (kept := change(self.entry)) != self.entry.kept:
                self._write("note", None, (), kept=kept)

        self._amend(term, write)

    def _amend(self, term: int, write: Callable[[], None]) -> None:
        if self._held_epoch is not None:
            self._require_epoch()
            return write()
        for _ in range(_TAKEOVER_TRIES):
            self._catch_up()
            if 0 < term < self.entry.term:
                break
            with suppress(FencedError):
                return write()
        raise self._taken_over(term)

    def new_attempt(self, cluster: str = "") -> str:
        """A fresh name under which ranks may write shard files in this epoch."""
        self._saves += 1
        return attempt_name(self._attempt_mark, self.epoch, self._saves, cluster)

    def commit(
        self,
        advance: Advance,
        record: StepRecord | None = None,
        events: Sequence[StoredEvent] = (),
        patience_s: float = 0.0,
        activity: Activity | None = None,
    ) -> None:
        """Make an advance take effect, with a `record` as the next step, once every rank is done.

        For `patience_s`, a write that fails is repeated with the same bytes.
        """
        self._require_epoch()
        started, fields = time.perf_counter(), advance.fields_for(self.entry)
        attempts = {saved.state.attempt or "" for saved in (advance.vectors or {}).values()}
        for attempt in attempts - self.entry.attempts:
            if not (order := attempt_order(attempt)) or order < self.retention().first_live:
                raise ValueError(f"attempt {attempt} is not a live one")
        if record or advance.vectors:
            fields["former"] = None
        change, rows, labels = "grow" if advance.growth else "save", [], {}
        if record:
            if record.step != self.step + 1:
                raise ValueError(f"step {record.step} cannot follow step {self.step}")
            change, labels = "commit", {"step": record.step}
            rows = [replace(record, commit_seconds=self._commit_seconds)]
        elif advance.growth and advance.plan:
            labels = {"round": advance.growth.round}
        if advance.obsolete_plan:
            self.log.discard(advance.obsolete_plan)
        if advance.plan:
            put_blob(self.log, advance.plan)

        def write() -> None:
            if rows:
                fields["steps"] = extended(self.log, "steps", self.entry.steps, rows)
            if advance.answer:
                row = advance.answer.numbers
                full = answers_per_page(len(self.spec.initial_params if row is None else row))
                answers = replace(self.entry.answers, page_rows=full)
                fields["answers"] = extended(self.log, "answers", answers, [advance.answer])
            if labels:
                fault_point(f"{change}.before", **labels, epoch=self.epoch)
            self._write(change, activity, events, advance.events, **fields)

        _keep_trying(write, started, patience_s)
        self._first_live_checkpoint = self.epoch, self._saves + 1
        self._commit_seconds = time.perf_counter() - started
        if labels:
            fault_point(f"{change}.after", **labels, epoch=self.epoch)

    def note(self, activity: Activity | None = None, events: Sequence[StoredEvent] = ()) -> None:
        self._require_epoch()
        self._write("note", activity, events)

    def note_inside_step(
        self,
        checkpoint: Checkpoint | None,
        activity: Activity,
        events: Sequence[StoredEvent],
        patience_s: float,
    ) -> None:
        """Name the one checkpoint that is kept, of all that ranks have begun to save."""
        self._require_epoch()
        fault_point("position.before")
        write = partial(self._write, "note", activity, events, checkpoint=checkpoint)
        _keep_trying(write, time.perf_counter(), patience_s)
        self._first_live_checkpoint = self.epoch, self._saves + 1
        fault_point("position.after")

    def replan(
        self, plan: bytes, arithmetic: int, activity: Activity | None = None, restart: bool = False
    ) -> None:
        """Go on with another plan, and so with other roundings.

        A `restart` sets the vectors aside, until the new plan has a step or vectors of its own.
        With a plan that the run has already, it keeps them.
        """
        self._require_epoch()
        entry, plan_hash = self.entry, put_blob(self.log, plan)
        fields: dict[str, object] = {"other_plans": ()}
        if restart and self._has_plan(entry.plans, entry.spec.arithmetic, plan_hash, arithmetic):
            plan_hash, fields = entry.spec.plan, {}
        elif restart:
            former = entry.former or FormerPlan.of(entry)
            if self._has_plan(former.plans, former.arithmetic, plan_hash, arithmetic):
                return self.undo_replan(activity)
            anew = Advance(milestone=0, vectors={})
            fields |= anew.fields_for(entry) | {"former": former}
        return self._write_plan(plan_hash, arithmetic, activity, fields)

    def undo_replan(self, activity: Activity | None = None) -> None:
        """Go back to the plan and the vectors that a restart has set aside."""
        self._require_epoch()
        former = self.entry.former
        assert former
        back = Advance(
            milestone=former.milestone,
            data=former.data,
            vectors=former.vectors,
            other_plans=former.plans if len(former.plans) > 1 else (),
        )
        fields = back.fields_for(self.entry) | {"former": None}
        self._write_plan(former.plans[0], former.arithmetic, activity, fields)

    def drop_former(self) -> None:
        """Give up what a restart has set aside, since the new plan has reached the goal."""
        self._require_epoch()
        self._write("note", None, (), former=None)

    def _has_plan(self, plans: Sequence[str], made_for: int, plan: str, arithmetic: int) -> bool:
        """Tell whether a new plan is one of these, and they need no other to mend them."""
        with suppress(DamagedError):
            return plan in plans and arithmetic == made_for and all(map(self.blob, plans))
        return False

    def _write_plan(
        self, plan: str, arithmetic: int, activity: Activity | None, fields: dict[str, object]
    ) -> None:
        message = (
            f"plan {self.spec.plan[:12]} (arithmetic {self.spec.arithmetic}) "
            f"gave way to {plan[:12]} (arithmetic {arithmetic})"
        )
        spec = replace(self.spec, plan=plan, arithmetic=arithmetic)
        audit, told = self.entry.audit.at_replan(
            self.spec.plan, self.spec.arithmetic == arithmetic, self.step
        )
        events = [*told, StoredEvent("replan", message)]
        self._write("replan", activity, events, (), spec=spec, audit=audit, **fields)

    def pass_audit(self, is_interim: bool, events: Sequence[StoredEvent] = ()) -> None:
        """Record that other machines have reproduced the last commit."""
        self._require_epoch()
        earlier, author = self.entry.audit.snapshot, self.entry.audit.author
        audit = Audit(self.step, store_snapshot(self), is_interim=is_interim, author=author)
        self._write("note", None, events, audit=audit)
        if earlier not in ("", audit.snapshot):
            self.log.discard(earlier)

    def defer_audit(self, events: Sequence[StoredEvent] = ()) -> None:
        """Keep the last commit for the next audit to repeat."""
        self._require_epoch()
        deferred = tuple(dict.fromkeys([*self.entry.audit.deferred, store_snapshot(self)]))
        self._write("note", None, events, audit=replace(self.entry.audit, deferred=deferred))

    def clear_deferred(self, snapshot: str, events: Sequence[StoredEvent] = ()) -> None:
        """Record that one such commit has been reproduced."""
        others = tuple(each for each in self.entry.audit.deferred if each != snapshot)
        self.note_audit(replace(self.entry.audit, deferred=others), events)
        self.log.discard(snapshot)

    def waive_audit(self, reason: str, events: Sequence[StoredEvent] = ()) -> None:
        """End the debts that nothing can pay, with a notice that names their steps."""
        deferred, (audit, told) = (
            self.entry.audit.deferred,
            self.entry.audit.waived(self.step, reason),
        )
        self.note_audit(audit, [*events, *told])
        self._discard_all(deferred)

    def note_audit(self, audit: Audit, events: Sequence[StoredEvent] = ()) -> None:
        self._require_epoch()
        self._write("note", None, events, audit=audit)

    def return_to_audit(self, activity: Activity) -> None:
        """Give up the steps since the last audit, which are then computed again."""
        self._require_epoch()
        message = f"the run went back from step {self.step} to {self.entry.audit.step}, on request"
        deferred = self.entry.audit.deferred
        fields = fields_at_audit(self) | {"kept": doubted_since_audit(self.entry)}
        self._write("note", activity, [StoredEvent(REWOUND, message)], (), **fields)
        self._discard_all(deferred)

    def _discard_all(self, blobs: Sequence[str]) -> None:
        for blob in blobs:
            self.log.discard(blob)

    def retention_at_rest(self) -> Retention:
        """Say which files to keep when a job has ended, or `begin_epoch` has found the disk full.

        No write of this object is under way, and it will commit none of the attempts that it has
        named.
        """
        is_own_epoch = self._register.is_ours and self._held_epoch == self.epoch
        retention = self.retention()
        return replace(retention, first_live=(self.epoch + 1, 0)) if is_own_epoch else retention

    def retention(self) -> Retention:
        """What to give `collect_garbage`, on every machine that holds this run's shard files."""
        kept = (entry for entry in self._register.kept.values() if isinstance(entry, RunEntry))
        named = {attempt for entry in kept for attempt in entry.attempts}
        orders = [order for name in named if (order := attempt_order(name))]
        runs = tuple(dict.fromkeys([self.identity, self._attempt_mark]))
        saved, this_epoch = self.entry.checkpoint, (self.epoch, 0)
        return Retention(
            runs,
            tuple(sorted(named)),
            max([this_epoch, *orders]),
            saved.folder if saved else "",
            max(this_epoch, self._first_live_checkpoint),
        )

    def _taken_over(self, term: int) -> FencedError:
        message = f"another coordinator has taken this run over, in epoch {self.epoch}"
        is_later = 0 < term < self.entry.term
        return LaterTermError(message, self.entry.term) if is_later else FencedError(message)

    def _catch_up(self) -> None:
        """Read the log again. Whoever opened the run before another's request must not undo it."""
        try:
            self.refresh()
        except NoSuchRunError:
            raise FencedError("this run has been deleted") from None
        if self.entry.receipts.length > self._known_receipts and not self._register.is_ours:
            raise FencedError("another coordinator has taken this run over, with a new request")
        self._known_receipts = self.entry.receipts.length

    def _require_epoch(self) -> None:
        if not self._register.is_ours:
            raise FencedError("another coordinator has taken this run over")
        if self._in_doubt:
            raise UnavailableError("the last write to the ledger failed, so a new epoch must begin")

    def _write(
        self,
        change: str,
        activity: Activity | None,
        events: Sequence[StoredEvent],
        consequences: Sequence[StoredEvent] = (),
        **fields: Any,
    ) -> None:
        """Store the entry. The `events` stand before any step that it adds, and the rest after."""
        if activity and activity.state == "running":
            self.log.require_right_to_write()
        entry = replace(self.entry, change=change, activity=activity or self.activity, **fields)
        step = min(self.step, entry.steps.length)
        placed = [replace(event, step=step, epoch=entry.epoch) for event in events]
        placed += [replace(x, step=entry.steps.length, epoch=entry.epoch) for x in consequences]
        entry = replace(entry, events=extended(self.log, "events", entry.events, placed))
        if self._request and all(each.request != self._request for each in entry.receipts.recent):
            added = [Receipt(self._request, step, self.entry.events.length)]
            entry = replace(entry, receipts=extended(self.log, "receipts", entry.receipts, added))
        self._in_doubt = True
        self._register.store(entry)
        self._in_doubt, self._request, self._known_receipts = False, None, entry.receipts.length


def _keep_trying(write: Callable[[], None], started: float, patience_s: float) -> None:
    while True:
        try:
            return write()
        except UnavailableError:
            if time.perf_counter() - started >= patience_s:
                raise
            time.sleep(patience_s / _COMMIT_TRIES)
