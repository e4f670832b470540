"""Turns what a run's log holds into what a client is told. A local client reads it for itself."""

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from statistics import fmean
from typing import Any, TypeVar, cast

import msgspec
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.retired import has_retired_passes
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import (
    Committed,
    Event,
    JobState,
    Notice,
    NoticeKind,
    RunStatus,
    Verdict,
)
from qshard.errors import InputError, QshardError
from qshard.model.spin_order import SpinOrder
from qshard.procedures.exact import ExactSearch
from qshard.procedures.kinds import procedure_at, procedure_of
from qshard.state.tapering import stored_qubits
from qshard.storage import history
from qshard.storage.ledger import OTHER_IS_INTACT, DamagedError, Log
from qshard.storage.manifest import Manifest, RunEntry, RunSpec, SavedState, identity_of, params_of
from qshard.storage.names import RunName
from qshard.storage.run import Run
from qshard.storage.state import StoredState
from qshard.storage.view import Gap, NoSuchRunError, RunView
from qshard.units import UNLIMITED_STEPS

View = TypeVar("View", bound=RunView)

_STORAGE_KINDS = {"damage": "damaged", "replan": "replanned"}
_CHECK_TRIES = 10
_AVERAGED_STEPS = 64
_FINAL_STATES = ("refused", "stopped", "failed", "done")


class RunGoneError(InputError):
    """The run that a call is bound to has been deleted."""

    def __init__(self, run: RunRef, is_replaced: bool) -> None:
        successor = (
            ". Its name now belongs to a new run, which may have other inputs"
            if is_replaced
            else ""
        )
        super().__init__(f"the run {run.name} has been deleted{successor}")


class HistoryGapError(DamagedError):
    """A part of a run's history is lost. The message names it, and `events` has all the rest.

    If rows of an evolution are lost, `result` is the `Evolution` at all other times.
    """

    def __init__(self, message: str, events: Iterable[Event] = (), result: Any = None) -> None:
        super().__init__(message)
        self.events, self.result = list(events), result


def whole(found: calls.History) -> list[Event]:
    if found.gaps:
        raise HistoryGapError("; ".join(map(str, found.gaps)), found.events)
    return found.events


def is_other(run: RunRef, spec: RunSpec) -> bool:
    return run.identity not in (None, identity_of(spec))


def open_run(kind: type[View], log: Log, run: RunRef) -> View:
    """Open the run that the reference is bound to, and no other."""
    try:
        view = kind(log)
    except NoSuchRunError:
        if run.identity is None:
            raise
        raise RunGoneError(run, is_replaced=False) from None
    if is_other(run, view.spec):
        raise RunGoneError(run, is_replaced=True)
    return view


def read(
    log: Log, call: calls.Reading
) -> calls.Description | calls.Blob | calls.History | calls.Answers:
    if isinstance(call, calls.Describe):
        try:
            view = open_run(RunView, log, call.run)
        except NoSuchRunError:
            return calls.Description(None, vacancy=RunName(log).read().vacancy)
        return _with_figures(view) if call.with_figures else calls.Description(view.entry)
    if isinstance(call, calls.FetchAnswers):
        return _answers_for(call, open_run(RunView, log, call.run))
    if isinstance(call, calls.FetchObject):
        view = open_run(RunView, log, call.run)
        try:
            return calls.Blob(blob_of(view, getattr(view.spec, call.name)))
        except DamagedError:
            _require_present(log, call.run, view)
            raise
    return _read_history(log, call.run, 0, 0)[1]


def _answers_for(call: calls.FetchAnswers, view: RunView) -> calls.Answers:
    try:
        return calls.Answers(call.run, view.answers(call.step))
    except DamagedError as error:
        if not call.allows_gap:
            raise
        last = call.step + view.entry.answers.page_rows - 1
        return calls.Answers(call.run, (), str(Gap("rows", call.step, last, str(error.__cause__))))


def _with_figures(view: RunView) -> calls.Description:
    seconds = [each.seconds for each in view.history(max(0, view.step - _AVERAGED_STEPS))]
    failures = sum(each.kind == "failed" for each in _notices_of(view, 0))
    step_s = fmean(seconds) if seconds else None
    return calls.Description(view.entry, step_s=step_s, failures=failures)


def blob_of(view: RunView, content_hash: str) -> bytes:
    """Read the run's problem or plan."""
    with naming_remedies(view.spec):
        return view.blob(content_hash)


@contextmanager
def naming_remedies(spec: RunSpec) -> Iterator[None]:
    """Make the error for a damaged problem or plan say how to go on."""
    try:
        yield
    except DamagedError as error:
        raise DamagedError(_with_remedy(str(error), spec)) from error


def has_lost_plan(verdict: Verdict, spec: RunSpec) -> bool:
    return any(
        spec.plan in each and not each.endswith(OTHER_IS_INTACT) for each in verdict.problems
    )


def _with_remedy(damage: str, spec: RunSpec) -> str:
    if damage.endswith(OTHER_IS_INTACT):
        return damage
    kind = procedure_of(spec.kind)
    if spec.plan in damage and not kind.needs_client:
        return f"{damage}. It is the run's plan, and qshard resume --replan makes a new one"
    if spec.plan in damage:
        return f"{damage}. It is the simulation's plan. Simulate again with another --run"
    if spec.problem in damage:
        return (
            f"{damage}. It is the run's problem. The same qshard {kind.command} stores it again, "
            "if need be that of the release which began the run"
        )
    return damage


def read_events(
    log: Log, run: RunRef, after_step: int, after_notice: int
) -> tuple[RunView, list[Event]]:
    """The run, and the events for a client that follows it, and that must miss no step."""
    view, found = _read_history(log, run, after_step, after_notice)
    gaps = tuple(gap for gap in found.gaps if gap.series == "steps")
    return view, whole(calls.History(found.events, gaps))


def _read_history(
    log: Log, run: RunRef, after_step: int, after_notice: int
) -> tuple[RunView, calls.History]:
    view = open_run(RunView, log, run)
    events = _events_of(view, after_step, after_notice)
    if view.gaps:
        _require_present(log, run, view)
    return view, calls.History(events, tuple(view.gaps))


def _require_present(log: Log, run: RunRef, view: RunView) -> None:
    """What is missing may have been deleted while it was read."""
    open_run(RunView, log, RunRef(run.name, identity_of(view.spec)))


def _notices_of(view: RunView, after_notice: int) -> list[Notice]:
    # A write whose outcome was unknown may have recorded its events twice.
    distinct: dict[tuple[float, str], history.StoredEvent] = {}
    for each in view.events(after_notice):
        distinct.setdefault((each.unix_time, each.message), each)
    return [*map(notice_of, distinct.values())]


def _events_of(view: RunView, after_step: int, after_notice: int) -> list[Event]:
    notices = _notices_of(view, after_notice)
    steps = map(committed_of, view.history(after_step))
    return in_order([*steps, *(each for each in notices if each.step >= after_step)])


def verdict_of(log: Log, run: RunRef, check_files: Callable[[StoredState], list[str]]) -> Verdict:
    first = open_run(RunView, log, run)
    in_ledger = [_with_remedy(damage, first.spec) for damage in first.verify()]
    view = open_run(RunView, log, run)
    if view.spec.plan != first.spec.plan:  # A run that grows discards its old plans.
        in_ledger = [damage for damage in in_ledger if first.spec.plan not in damage]
    for _ in range(_CHECK_TRIES):
        attempts, vectors, states = view.entry.attempts, view.entry.saved_states, view.entry.states
        in_files = [problem for state in states for problem in check_files(state)]
        view = open_run(RunView, log, run)
        if not in_files or view.entry.attempts == attempts:
            step = max((saved.step for saved in vectors), default=None)
            files = sum(state.shards for state in states)
            return Verdict(step, files, (*in_ledger, *in_files))
    raise QshardError("the run replaces its stored state faster than it can be read. Stop it first")


def in_order(events: Iterable[Event]) -> list[Event]:
    return sorted(events, key=lambda event: (event.step, isinstance(event, Notice)))


def committed_of(record: history.StepRecord) -> Committed:
    return Committed(
        step=record.step,
        energy=record.energy,
        seconds=record.seconds,
        retries=record.retries,
        active_ranks=record.active_ranks,
        bytes_sent=record.bytes_sent,
        gradient_norm=record.gradient_norm,
        accepted=record.accepted,
        time=record.unix_time,
        phase_seconds=record.phase_seconds,
        rounding_bound=record.rounding_bound,
        wire_bytes=record.wire_bytes,
    )


def notice_of(event: history.StoredEvent) -> Notice:
    kind = cast(NoticeKind, _STORAGE_KINDS.get(event.kind, event.kind))
    return Notice(kind, event.message, event.step, event.unix_time)


def goal_of(entry: RunEntry) -> calls.Goal | None:
    return codec.decode(entry.activity.job, calls.Goal) if entry.activity.job else None


def require_resumable(run: str, entry: RunEntry) -> None:
    if procedure_of(entry.spec.kind).needs_client:
        raise InputError(f"{run} is a simulation. Run the same simulate to resume it")


def require_way_back(run: str, entry: RunEntry, is_at_rest: bool) -> None:
    """Refuse to give up confirmed steps, unless the run has failed and has an audited one."""
    if not (is_at_rest and (entry.audit.doubt or entry.activity.state == "failed")):
        raise InputError(f"{run} has not failed, so no step is in doubt. Leave --from-audit out")
    if not entry.audit.snapshot:
        raise InputError(
            f"{run} has no audited step of a training to go back to. Delete it, and begin it again"
        )


def require_kernels(
    entry: RunEntry, fetch_plan: Callable[[], bytes], steps: int | None = None
) -> None:
    """Refuse further steps of a retired plan before a write shuts out the release that runs it."""
    goes_on = procedure_at(entry, steps).has_steps_left
    with suppress(DamagedError):  # Whoever runs the plan says what to do about that.
        if goes_on and has_retired_passes(fetch_plan()):
            raise InputError(
                "this run was planned by an earlier release, with passes that no kernel runs any "
                "more. Go on with resume --replan, which changes its last digits, or with that "
                "release"
            )


def is_unfinished(entry: RunEntry) -> bool:
    """Whether a coordinator had the run when this was written, and meant to go on."""
    return entry.activity.state in ("queued", "running")


def may_be_queued(entry: RunEntry) -> bool:
    """Tell whether a leader goes on with the run, if its queue names it."""
    return is_unfinished(entry) or entry.activity.state == "refused"


def stop_at_rest(run: Run, request: str, term: int = 0) -> None:
    """Shut out whoever has the run. The receipt keeps a late repeat from stopping it again."""
    stopped = replace(run.activity, state="stopped") if may_be_queued(run.entry) else None
    if stopped or all(each.request != request for each in run.entry.receipts.recent):
        run.acknowledge(request)
        run.begin_epoch(stopped, (), term)


def resting_state(entry: RunEntry) -> JobState:
    """The state of a run that no coordinator is working on."""
    state = entry.activity.state
    return cast(JobState, state) if state in _FINAL_STATES else "stopped"


def committed_at(entry: RunEntry) -> float | None:
    return entry.steps.recent[-1].unix_time if entry.steps.recent else None


def status_of(entry: RunEntry, live: calls.Description) -> RunStatus:
    manifest, procedure = entry.manifest, procedure_at(entry)
    roots = procedure.roots if isinstance(procedure, ExactSearch) else []
    return RunStatus(
        state=live.state or resting_state(entry),
        step=entry.steps.length,
        steps=entry.activity.total_steps,
        energy=procedure.energy,
        energies=[root.energy for root in roots] or None,
        residuals=[root.residual for root in roots] or None,
        params=params_of(entry),
        converged=procedure.has_converged,
        stalled=procedure.has_stalled,
        optimizer=entry.spec.optimizer,
        manifest=_spelled_out(manifest, entry.saved) if manifest else None,
        coordinator=live.coordinator,
        ranks=live.ranks,
        message=entry.activity.message,
        round=entry.growth.round if entry.growth else None,
        pool_gradient=entry.growth.pool_gradient if entry.growth else None,
        pool_gradient_estimate=entry.growth.pool_gradient_estimate if entry.growth else None,
        progress=live.progress,
        audit=live.audit,
        committed_at=committed_at(entry),
        steps_per_hour=3600 / live.step_s if live.step_s else None,
        expected_end=_expected_end(entry, live),
        failures=live.failures,
        spares=live.spares,
        ledger_spares=live.ledger_spares,
        spin_order=cast(SpinOrder | None, entry.spec.labels.get("spin_order")),
        rounding_bound=manifest.result.rounding_bound if manifest else 0.0,
    )


def _expected_end(entry: RunEntry, live: calls.Description) -> float | None:
    total, step_s, now = entry.activity.total_steps, live.step_s, time.time()
    left = total - entry.steps.length
    if live.state != "running" or not step_s or total == UNLIMITED_STEPS or left <= 0:
        return None
    next_commit = entry.steps.recent[-1].unix_time + step_s
    if live.progress and live.progress.left_s is not None:
        next_commit = now + live.progress.left_s
    return max(next_commit, now) + (left - 1) * step_s


def _spelled_out(manifest: Manifest, saved: SavedState | None) -> dict[str, object]:
    """Every shard gets a record of its own. Digests are text, as JSON's readers round them."""
    fields = msgspec.to_builtins(
        replace(manifest, orbitals=None), enc_hook=lambda array: array.tolist()
    )
    if orbitals := manifest.orbitals:
        checksum = f"{orbitals.checksum:016x}"
        fields["orbitals"] = {"gradient_norm": orbitals.gradient_norm, "checksum": checksum}
    for point in fields["result"], fields["best"]:
        point["digest"] = f"{point['digest']:016x}"
    # Files that the step had may be removed. A repair, or a save after the step, has other ones.
    state = msgspec.structs.replace(manifest.state, attempt=None, file_hashes=b"")
    with_files = saved.state if saved and saved.step == manifest.step else None
    fields["half_storage"] = state.shape.lacks_singles
    if state.shape.lacks_singles:
        fields["whole"] = with_files and _state_fields(with_files)
    else:
        state = with_files or state
    return cast(dict[str, object], fields | _state_fields(state))


def _state_fields(state: StoredState) -> dict[str, object]:
    summary = {"shape": msgspec.to_builtins(state.shape), "digest": f"{state.digest:016x}"}
    if (stored := state.ownership.sector) and stored.labels:
        summary["widths"] = list(stored.widths)
    qubits = stored_qubits(state.shape.tapering, state.shape.axes)
    return {
        "state": summary,
        "storage": state.shape.storage,
        "layout": list(state.layout),
        "global_qubits": [qubits[axis] for axis in state.layout[state.ownership.shard_bits :]],
        "shards": [
            msgspec.structs.asdict(record) | {"digest": f"{record.digest:016x}"}
            for record in state.records()
        ],
    }
