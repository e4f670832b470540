"""Importing an old ledger into the one in use: its runs, its queue and its term.

A run is replaced only by one that contains it. Every function here may be killed and repeated.
"""

from collections.abc import Iterator
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from qshard.cluster.coordinator.election import Lease
from qshard.cluster.protocol.records import is_unfinished, may_be_queued
from qshard.errors import InputError, QshardError
from qshard.faults import fault_point
from qshard.procedures.kinds import procedure_of
from qshard.storage.containment import RunCopy
from qshard.storage.etcd.bulk_copy import copy_into_empty
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.etcd.ledger import EtcdLedger
from qshard.storage.etcd.old_ledger import OldLedger
from qshard.storage.etcd.read_back import missing_runs
from qshard.storage.ledger import LEASE_LOG, DamagedError, FencedError, Ledger, Log
from qshard.storage.manifest import RunEntry
from qshard.storage.names import deleted_under, has_deleted
from qshard.storage.register import Register
from qshard.storage.run_import import Deletions, ImportedRun, RunImport
from qshard.storage.view import NoSuchRunError, RunView

_NO_LEADER = Lease().leader


class MissingRunsError(QshardError):
    """The ledger still lacks runs of the old one after their import."""


class ImportReport(NamedTuple):
    """What an import did."""

    runs: list[ImportedRun]
    unread: dict[str, str]
    """The runs and folders not read whole, with the reason. Their files must be kept."""
    missed: list[str]
    """The runs that the ledger lacked when it was first read back."""

    @property
    def is_whole(self) -> bool:
        """Whether the old files are of no further use."""
        has_deleted_run = any(run.outcome == "deleted" for run in self.runs)
        return not (self.unread or self.missed or has_deleted_run)

    @property
    def notices(self) -> list[str]:
        changes = [str(run) for run in self.runs if run.outcome != "present"]
        changes += [f"{name} was missing when the import was read back" for name in self.missed]
        return changes + [
            f"{name} could not be read whole: {why}" for name, why in self.unread.items()
        ]


def found_ledger(client: EtcdClient, old: OldLedger) -> ImportReport:
    """Fill an etcd that no coordinator uses yet. If it is empty, the keys are copied in bulk."""
    names = old.names()
    if copy_into_empty(client, old.agreed):
        names = [name for name in names if old.dissenters(name)]
    return import_ledger(EtcdLedger.being_founded(client), old, names)


def import_ledger(
    ledger: Ledger, old: OldLedger, names: list[str] | None = None, deletions: Deletions = "kept"
) -> ImportReport:
    """Add an old ledger's runs to one that may be in use. Its deletions are not applied.

    Only `cluster import` has `deletions` undone. It takes no drains, as its source may be foreign.
    The ledger is then read back. Raises `MissingRunsError` if a run cannot be got into it.
    """
    report = ImportReport([], {}, [])
    runs = RunImport(
        ledger,
        old.folder,
        deletions,
        partial(end_term, ledger),
        lambda name: deleted_under(old.agreed.run_log(name)),
    )
    for name in old.names() if names is None else names:
        copies = [*readable_copies(old, name)]
        imported = [runs.add(name, run) for run in copies]
        report.runs.extend([run for run in imported if run.is_change] or imported[:1])
        if not imported and (damage := _damage_of(old, name)):
            report.unread[name] = damage
        for copy, run in zip(copies, imported, strict=True):
            if run.outcome != "deleted" and copy.losses():
                with suppress(NoSuchRunError):
                    if losses := RunCopy(ledger.run_log(run.kept_as)).losses():
                        report.unread[name] = "; ".join(losses)
        if copies and all(copy.lost_entries for copy in copies):
            with suppress(NoSuchRunError):
                kept = RunCopy(ledger.run_log(imported[0].kept_as))
                if lost := steps_in_doubt(copies[0], kept):
                    report.unread[name] = lost

    def find_missing() -> list[tuple[str, RunCopy]]:
        left_out = {run.name for run in report.runs if run.outcome == "deleted"}
        return [(name, run) for name, run in missing_runs(old, ledger) if name not in left_out]

    if missing := find_missing():
        report.missed.extend(dict(missing))
        report.runs.extend(runs.add(name, run) for name, run in missing)
        missing = find_missing()
    fault_point("import.queueing")
    to_queue = [run for run in report.runs if run.is_change or deletions != "kept by name"]
    merge_lease(ledger, old.agreed.cluster_log(LEASE_LOG), to_queue, deletions != "undone")
    if lacking := ", ".join(dict(missing)):
        raise MissingRunsError(f"the ledger lacks all or part of {lacking} from {old.folder}")
    return report


def steps_in_doubt(old: RunCopy, kept: RunCopy) -> str:
    """Say why an imported run may lack its last step, unless the ledger has a later one."""
    if not old.lost_entries or kept.step > old.step:
        return ""
    return f"it may have confirmed steps after step {old.step}, since {'; '.join(old.lost_entries)}"


def readable_copies(old: OldLedger, name: str) -> Iterator[RunCopy]:
    """The run that was agreed to have this name, and then each copy's own if that differs.

    An outvoted copy passes its checksums, so its steps are real. It may lag behind a deletion.
    """
    for keys in old.agreed, *old.dissenters(name):
        with suppress(DamagedError, InputError):
            run = RunCopy(keys.run_log(name))
            if keys is old.agreed or not has_deleted(old.agreed.run_log(name), run.spec):
                yield run


def _damage_of(old: OldLedger, name: str) -> str:
    try:
        with suppress(NoSuchRunError):
            RunView(old.agreed.run_log(name))
    except (DamagedError, InputError) as error:
        return str(error)
    return ""


def _was_waiting(entry: RunEntry, was_in_queue: bool) -> bool:
    """Tell whether a run was meant to go on. A simulation that its client has left was not."""
    if was_in_queue:
        return may_be_queued(entry)
    return is_unfinished(entry) and not procedure_of(entry.spec.kind).needs_client


def end_term(ledger: Ledger) -> None:
    """Take the lease from the leader, unless it is being renewed just now."""
    register = Register(ledger.cluster_log("leader"), Lease)
    if (lease := register.load()) and lease.leader != _NO_LEADER:
        with suppress(FencedError):
            register.store(replace(lease, leader=_NO_LEADER))


def merge_lease(
    ledger: Ledger, old_leases: Log, runs: list[ImportedRun], takes_drains: bool
) -> None:
    """Queue the imported runs that were waiting, and go on from the later of the two terms.

    A change ends the present leader's term, and so does a run that has advanced behind its back.
    The next leader inherits the queue, and adopts the ranks of the other runs.
    """
    theirs = Lease()
    with suppress(DamagedError, InputError):
        theirs = Register(old_leases, Lease).load() or theirs
    places = {name: place for place, name in enumerate(theirs.queue)}
    waiting, term = [], theirs.term
    for run in sorted(runs, key=lambda run: places.get(run.name, len(places))):
        with suppress(DamagedError, InputError):
            entry = RunView(ledger.run_log(run.kept_as)).entry
            term = max(term, entry.term)
            # The old queue says nothing of a run that has changed since it was imported.
            is_theirs = run.is_change or any(e.kind == "imported" for e in entry.events.recent[-1:])
            if run.outcome != "deleted" and _was_waiting(entry, is_theirs and run.name in places):
                waiting.append(run.kept_as)
    is_news = any(
        run.outcome == "advanced" or (run.outcome == "copied" and run.kept_as in waiting)
        for run in runs
    )
    while True:
        register = Register(ledger.cluster_log("leader"), Lease)
        ours = register.load() or Lease()
        # Drained machines go with the side that has had more requests about them.
        base = theirs if takes_drains and {*theirs.requests} > {*ours.requests} else ours
        queue = tuple(dict.fromkeys([*ours.queue, *waiting]))
        if base is ours and queue == ours.queue and term <= ours.term and not is_news:
            return
        with suppress(FencedError):
            register.store(replace(base, queue=queue, term=max(term, ours.term), leader=_NO_LEADER))
            return
