"""A training as it stood at its last audit, and the entry that takes it back there."""

from contextlib import suppress
from typing import Any

from msgspec import Struct, field
from msgspec.structs import replace

from qshard import codec
from qshard.storage.advance import Advance
from qshard.storage.envelope import put_blob, unwrap, wrap
from qshard.storage.growth import Growth
from qshard.storage.history import Series, StepRecord, StoredAnswer, page_name
from qshard.storage.ledger import DamagedError
from qshard.storage.manifest import Manifest, RunEntry
from qshard.storage.view import RunView


class Snapshot(Struct, frozen=True, eq=False):
    """The parts of an entry that steps change."""

    manifest: Manifest = field(name="manifest")
    steps: Series[StepRecord] = field(name="steps")
    milestone: int = field(name="position")
    growth: Growth | None = field(name="growth")
    plan: bytes = field(name="plan")
    """Of a circuit that grows, since later rounds discard it."""
    arithmetic: int = field(name="arithmetic")
    answers: Series[StoredAnswer] = field(name="answers", default_factory=Series)


def store_snapshot(run: RunView) -> str:
    """Return the blob's hash. Only a training has one, since no other run keeps what it needs."""
    entry = run.entry
    if not entry.manifest:
        return ""
    growth = entry.growth and replace(entry.growth, previous_plan="")
    plan = (run.blob(run.spec.plan) if growth else b""), run.spec.arithmetic
    snapshot = Snapshot(entry.manifest, entry.steps, entry.milestone, growth, *plan, entry.answers)
    return put_blob(run.log, codec.encode(snapshot))


def entry_at(run: RunView, snapshot: str) -> RunEntry:
    """Give the run's entry with the step of a snapshot, so that this can be repeated."""
    kept = codec.decode(run.blob(snapshot), Snapshot)
    return replace(run.entry, manifest=kept.manifest, steps=kept.steps, growth=kept.growth)


def as_computed(entry: RunEntry) -> RunEntry:
    """Give the entry with the plan that has computed its last commit, whatever came after."""
    manifest, growth = entry.manifest, entry.growth
    plan = manifest.plan if manifest else entry.audit.plan or entry.spec.plan
    if manifest and growth and growth.step == manifest.step:  # It has the next round's angles.
        return replace(entry, growth=replace(growth, previous_plan=plan))
    return replace(entry, spec=replace(entry.spec, plan=plan))


def fields_at_audit(run: RunView) -> dict[str, object]:
    """List what changes when the run goes back, and store the objects that it then names.

    The steps' pages get new names, because a page is never written with other rows.
    """
    entry, log = run.entry, run.log
    kept = codec.decode(run.blob(entry.audit.snapshot), Snapshot)
    suffix = f"-{codec.content_hash(codec.encode(entry))[:16]}"
    series: dict[str, Series[Any]] = {
        "steps": replace(kept.steps, suffix=suffix),
        "answers": replace(kept.answers, suffix=suffix),
    }

    def rename(pages: list[str]) -> None:
        old, new = pages
        with suppress(DamagedError):  # The gap stays, and `verify` names it.
            log.put(new, wrap(new, unwrap(log, old, log.get(old))), twice=True)

    renamed = [
        [page_name(name, each, page) for each in (run.series[name], shorter)]
        for name, shorter in series.items()
        for page in range(shorter.pages)
    ]
    list(run.going_through(rename, renamed))
    audit = replace(entry.audit, is_owed=False, deferred=(), doubt="", author="", plan="")
    back = Advance(
        milestone=kept.milestone,
        manifest=kept.manifest,
        growth=kept.growth,
        vectors={},
        audit=audit,
    )
    fields = back.fields_for(entry) | series
    if kept.plan:
        plan = put_blob(log, kept.plan)
        fields["spec"] = replace(entry.spec, plan=plan, arithmetic=kept.arithmetic)
    return fields
