"""Importing an old ledger into the one in use: its runs, its queue and its term.

A run is replaced only by one that contains it. Every function here may be killed and repeated.
"""

from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from qshard.cluster.coordinator.election import Lease
from qshard.cluster.protocol.records import is_unfinished
from qshard.errors import InputError
from qshard.faults import fault_point
from qshard.procedures.kinds import procedure_of
from qshard.storage.containment import RunCopy
from qshard.storage.etcd.bulk_copy import copy_into_empty
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.etcd.ledger import OWN_PREFIX, EtcdLedger
from qshard.storage.etcd.old_ledger import OldLedger
from qshard.storage.ledger import DamagedError, FencedError, Ledger
from qshard.storage.manifest import RunEntry, identity_of
from qshard.storage.names import RunName
from qshard.storage.register import Register
from qshard.storage.run_import import ImportedRun, RunImport
from qshard.storage.view import NoSuchRunError, RunView

_NO_LEADER = Lease().leader


class ImportReport(NamedTuple):
    """What an import did."""

    runs: list[ImportedRun]
    unread: dict[str, str]
    """The runs and folders that could not be read, with the reason. Their files must be kept."""

    @property
    def notices(self) -> list[str]:
        changes = [str(run) for run in self.runs if run.is_change]
        return changes + [f"{name} was not imported: {why}" for name, why in self.unread.items()]


def found_ledger(client: EtcdClient, old: OldLedger) -> ImportReport:
    """Fill an etcd that no coordinator uses yet. If it is empty, the keys are copied in bulk."""
    names = old.names()
    if copy_into_empty(client, old.agreed):
        names = [name for name in names if old.dissenters(name)]
    return import_ledger(EtcdLedger(client, OWN_PREFIX), old, names)


def import_ledger(
    ledger: Ledger, old: OldLedger, names: list[str] | None = None, is_covered: bool = False
) -> ImportReport:
    """Add an old ledger's runs to one that may be in use. No deletion of either is applied.

    If the old one `is_covered`, it is part of this ledger's own past, and deletions hold.
    """
    report, runs = ImportReport([], {}), RunImport(ledger, old.folder, is_covered)
    for name in old.names() if names is None else names:
        imported = [runs.add(name, run) for run in readable_copies(old, name)]
        report.runs.extend([run for run in imported if run.is_change] or imported[:1])
        if not imported and (damage := _damage_of(old, name)):
            report.unread[name] = damage
    fault_point("import.queueing")
    _merge_lease(ledger, old, [run for run in report.runs if run.is_change or not is_covered])
    return report


def readable_copies(old: OldLedger, name: str) -> Iterator[RunCopy]:
    """The run that was agreed to have this name, and then each copy's own if that differs.

    An outvoted copy passes its checksums, so its steps are real. It may lag behind a deletion.
    """
    deleted: tuple[str, ...] = ()
    with suppress(DamagedError, InputError):
        deleted = RunName(old.agreed.run_log(name)).read().deleted
    for keys in old.agreed, *old.dissenters(name):
        with suppress(DamagedError, InputError):
            run = RunCopy(keys.run_log(name))
            if keys is old.agreed or not {run.spec.identity, identity_of(run.spec)} & {*deleted}:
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
        return is_unfinished(entry) or entry.activity.state == "refused"
    return is_unfinished(entry) and not procedure_of(entry.spec.kind).needs_client


def _merge_lease(ledger: Ledger, old: OldLedger, runs: list[ImportedRun]) -> None:
    """Queue the imported runs that were waiting, and go on from the later of the two terms.

    A change ends the present leader's term, and so does a run that has advanced behind its back.
    The next leader inherits the queue, and adopts the ranks of the other runs.
    """
    theirs = Lease()
    with suppress(DamagedError, InputError):
        theirs = Register(old.agreed.cluster_log("leader"), Lease).load() or theirs
    places = {name: place for place, name in enumerate(theirs.queue)}
    waiting, term = [], theirs.term
    for run in sorted(runs, key=lambda run: places.get(run.name, len(places))):
        with suppress(DamagedError, InputError):
            entry = RunView(ledger.run_log(run.kept_as)).entry
            term = max(term, entry.term)
            if _was_waiting(entry, was_in_queue=run.name in places):
                waiting.append(run.kept_as)
    is_news = any(
        run.outcome == "advanced" or (run.outcome == "copied" and run.kept_as in waiting)
        for run in runs
    )
    while True:
        register = Register(ledger.cluster_log("leader"), Lease)
        ours = register.load() or Lease()
        # Drained machines go with the side that has had more requests about them.
        base = theirs if {*theirs.requests} > {*ours.requests} else ours
        queue = tuple(dict.fromkeys([*ours.queue, *waiting]))
        if base is ours and queue == ours.queue and term <= ours.term and not is_news:
            return
        with suppress(FencedError):
            register.store(replace(base, queue=queue, term=max(term, ours.term), leader=_NO_LEADER))
            return
