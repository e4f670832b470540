"""From what a run's log holds to what a client is told. A local client reads it for itself."""

from collections.abc import Callable, Iterable
from typing import cast

import msgspec

from qshard import codec
from qshard.cluster import calls
from qshard.cluster.events import Committed, Event, Notice, NoticeKind, RunState, RunStatus, Verdict
from qshard.errors import InputError, QshardError
from qshard.optimizers.settings import OptimizerSettings
from qshard.storage import history
from qshard.storage.ledger import Log
from qshard.storage.manifest import Manifest, RunEntry, SavedState
from qshard.storage.state import StoredState
from qshard.storage.view import NoSuchRunError, RunView

_STORAGE_KINDS = {"damage": "damaged", "replan": "replanned"}
_CHECK_TRIES = 10
_FINAL_STATES = ("refused", "stopped", "failed", "done")


def read(log: Log, call: calls.Reading) -> calls.Description | calls.Blob | calls.History:
    if isinstance(call, calls.Describe):
        try:
            return calls.Description(RunView(log).entry)
        except NoSuchRunError:
            return calls.Description(None)
    view = RunView(log)
    if isinstance(call, calls.FetchProblem):
        return calls.Blob(view.blob(view.spec.problem))
    return calls.History(events_of(view))


def events_of(view: RunView, after_step: int = 0, since: float = 0.0) -> list[Event]:
    # A write whose outcome was unknown may have recorded its events twice.
    distinct = {(each.unix_time, each.message): each for each in view.events()}
    notices = (notice_of(each) for each in distinct.values() if each.unix_time >= since)
    steps = map(committed_of, view.history(after_step))
    return in_order([*steps, *(each for each in notices if each.step >= after_step)])


def verdict_of(view: RunView, check_files: Callable[[StoredState], list[str]]) -> Verdict:
    in_ledger = view.verify()
    view.refresh()
    for _ in range(_CHECK_TRIES):
        if (saved := view.saved) is None:
            return Verdict(None, 0, tuple(in_ledger))
        in_files = check_files(saved.state)
        view.refresh()
        if not in_files or (view.saved and view.saved.state.attempt == saved.state.attempt):
            return Verdict(saved.step, saved.state.shards, (*in_ledger, *in_files))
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
    )


def notice_of(event: history.Event) -> Notice:
    kind = cast(NoticeKind, _STORAGE_KINDS.get(event.kind, event.kind))
    return Notice(kind, event.message, event.step, event.unix_time)


def goal_of(entry: RunEntry) -> calls.Goal | None:
    return codec.decode(entry.activity.job, calls.Goal) if entry.activity.job else None


def require_training(run: str, entry: RunEntry) -> OptimizerSettings:
    if entry.spec.optimizer is None:
        raise InputError(f"{run} is a simulation. Run the same simulate to resume or repair it")
    return entry.spec.optimizer


def is_unfinished(entry: RunEntry) -> bool:
    """Whether a coordinator had the run when this was written, and meant to go on."""
    return entry.activity.state in ("queued", "running")


def resting_state(entry: RunEntry) -> RunState:
    """The state of a run that no coordinator is working on."""
    state = entry.activity.state
    return cast(RunState, state) if state in _FINAL_STATES else "stopped"


def status_of(entry: RunEntry, live: calls.Description) -> RunStatus:
    manifest = entry.manifest
    return RunStatus(
        state=live.state or resting_state(entry),
        step=entry.steps.length,
        steps=entry.activity.total_steps,
        energy=manifest.result.energy if manifest else None,
        params=manifest.result.params if manifest else entry.spec.initial_params,
        converged=bool(manifest and manifest.converged),
        optimizer=entry.spec.optimizer,
        manifest=_spelled_out(manifest, entry.saved) if manifest else None,
        coordinator=live.coordinator,
        ranks=live.ranks,
        message=entry.activity.message,
    )


def _spelled_out(manifest: Manifest, saved: SavedState | None) -> dict[str, object]:
    """Every shard gets a record of its own. Digests are text, as JSON's readers round them."""
    fields = msgspec.to_builtins(manifest, enc_hook=lambda array: array.tolist())
    state = manifest.state
    if saved and (saved.step, saved.state.digest) == (manifest.step, state.digest):
        state = saved.state  # A repair, or a save after the step, has other files.
    for point in fields["result"], fields["best"]:
        point["digest"] = f"{point['digest']:016x}"
    fields["state"] = {"shape": fields["state"]["shape"], "digest": f"{state.digest:016x}"}
    fields["layout"] = list(state.layout)
    fields["shards"] = [
        msgspec.structs.asdict(record) | {"digest": f"{record.digest:016x}"}
        for record in state.records()
    ]
    return cast(dict[str, object], fields)
