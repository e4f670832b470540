"""Importing the members' sealed folders into one generation, and recording how far that went."""

import secrets
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from qshard.cluster.etcd import sources
from qshard.cluster.etcd.folder_copy import open_copy
from qshard.cluster.etcd.importing import (
    ImportReport,
    MissingRunsError,
    found_ledger,
    import_ledger,
)
from qshard.cluster.etcd.late_deletions import repeat_deletions
from qshard.cluster.etcd.remote_copy import open_remote_copy
from qshard.cluster.etcd.sources import Folder
from qshard.cluster.etcd.stored_history import StoredHistory
from qshard.errors import QshardError
from qshard.faults import fault_point
from qshard.storage.etcd.access import peer_urls
from qshard.storage.etcd.gate import GatedClient, name_key, serving_key
from qshard.storage.etcd.generation_record import GenerationRecord, member_record, update_record
from qshard.storage.etcd.ledger import OWN_PREFIX, EtcdLedger
from qshard.storage.etcd.old_ledger import LedgerCopy, OldLedger
from qshard.storage.etcd.voters import Voters
from qshard.wire.cluster_file import ClusterFile

_CATCH_UP_S = 3.0


class ShortfallError(QshardError):
    """Confirmed steps may be in a folder that is missing, or that cannot be read."""


class FolderImport:
    """One attempt of coordinator `index` to import into `generation`. `close` cuts it short."""

    def __init__(
        self, cluster: ClusterFile, index: int, generation: str, say: Callable[[str], object]
    ) -> None:
        self._cluster, self._index, self._generation, self._say = cluster, index, generation, say
        self._client = GatedClient(cluster, name_key(generation))
        self._ledger = EtcdLedger(self._client, OWN_PREFIX, voters=Voters(cluster))
        self._record = GenerationRecord(generation, owner=secrets.token_hex(4))
        self._is_first = True

    def close(self) -> None:
        self._ledger.close()

    def found(self, folders: Sequence[Folder], has_word: bool) -> None:
        """Import all folders, and then let the generation serve.

        Only an operator's word lets it go on past a `ShortfallError`. None is needed for a
        generation that the ledger has already gone on without.
        """
        for group in sources.uncovered(folders, self._record):
            if not sources.uncovered(group, self._record):
                continue
            with ExitStack() as stack:
                history = self._open(group, stack)
                is_waived = history.generation in self._record.incomplete
                shortfall = self._shortfall(history) or self._lack_of_majority(history, folders)
                if shortfall and not is_waived:
                    self._require_word(shortfall, has_word)
                self._import(history, self._record, partial(self._fill, history, has_word))
        fault_point("generation.recording")
        update_record(
            self._client, lambda stored: stored or self._record, serving_key(self._cluster)
        )

    def add(self, group: Sequence[Folder], record: GenerationRecord) -> None:
        """Import one generation's folders while the ledger serves, as far as they can be read."""

        def merged(stored: GenerationRecord | None) -> GenerationRecord:
            base = (stored or record).extended(self._record.imported)
            return base.lacking(*self._record.incomplete)

        with ExitStack() as stack:
            shortfall = self._shortfall(history := self._open(group, stack))
            self._import(history, record, partial(self._add_later, history))
        fault_point("generation.recording")
        update_record(self._client, merged, serving_key(self._cluster))
        if shortfall:
            raise ShortfallError(shortfall)

    def mend_from(self, folder: Folder) -> bool:
        """Take from a covered folder what damage has cost the ledger. False if it may hold more."""
        with ExitStack() as stack:
            history = self._open([folder], stack)
            is_whole = not self._shortfall(history)
            if not (history.ledger and history.has_served):
                return is_whole
            report = self._announce(
                import_ledger(self._ledger, history.ledger, deletions="kept by name")
            )
        # A member answers a linearizable read only once it holds all that was committed before.
        member_record(self._client, self._index, _CATCH_UP_S)
        return is_whole and report.is_whole

    def add_runs_of(self, folder: Folder, is_covered: bool) -> None:
        """Do the first part of `mend_from` or of `add`, which needs no member on this node."""
        with ExitStack() as stack:
            history = self._open([folder], stack)
            if history.ledger and history.has_served:
                self._announce(
                    import_ledger(self._ledger, history.ledger, deletions="kept by name")
                    if is_covered
                    else self._add_later(history, history.ledger)
                )

    def _add_later(self, history: StoredHistory, old: OldLedger) -> ImportReport:
        for notice in repeat_deletions(history, self._client, self._ledger):
            self._say(notice)
        return import_ledger(self._ledger, old)

    def _fill(self, history: StoredHistory, has_word: bool, old: OldLedger) -> ImportReport:
        if not self._is_first:
            ledger = EtcdLedger.being_founded(self._client)
            for notice in repeat_deletions(history, self._client, ledger):
                self._say(notice)
        try:
            return found_ledger(self._client, old)
        except MissingRunsError as error:
            self._require_word(str(error), has_word)
            return ImportReport([], {old.folder: str(error)}, [])

    def _require_word(self, shortfall: str, has_word: bool) -> None:
        if not has_word:
            raise ShortfallError(shortfall)
        self._say(f"goes on as it was told, though {shortfall}")

    def _open(self, group: Sequence[Folder], stack: ExitStack) -> StoredHistory:
        def open_folder(folder: Folder) -> LedgerCopy:
            if folder.holder == self._index:
                return open_copy(Path(folder.path), stack, self._cluster.timeouts)
            return open_remote_copy(self._cluster, folder, stack)

        nearest_first = sorted(group, key=lambda folder: folder.holder != self._index)
        return StoredHistory(nearest_first, open_folder, len(self._cluster.coordinators))

    def _shortfall(self, history: StoredHistory) -> str:
        """Say why the opened copies may lack something that the folders hold, if they may."""
        if lack := history.shortfall(self._name):
            self._record = self._record.lacking(history.generation)
        return lack

    def _lack_of_majority(self, history: StoredHistory, folders: Sequence[Folder]) -> str:
        """Say so if too few of the generation's members have sound files among `folders`."""
        may_have_served = history.has_served or any(one.is_damaged for one in history.folders)
        folders = [*folders, *(replace(one, is_damaged=True) for one in history.unopened)]
        addresses = peer_urls(self._cluster)
        if not may_have_served or sources.has_majority(history.folders, folders, addresses):
            return ""
        if history.errors:
            self._record = self._record.lacking(history.generation)
        held = " and ".join(
            self._name(folder) + ", whose log is damaged" * folder.is_damaged
            for folder in history.opened
        )
        return f"too few members have their files, of which there are only {held}{history.cause}"

    def _import(
        self,
        history: StoredHistory,
        held: GenerationRecord,
        run: Callable[[OldLedger], ImportReport],
    ) -> None:
        """Import what was opened, unless the ledger that has `held` holds it."""
        old, group, theirs = history.ledger, history.folders, history.record
        if not old or held.holds_files(history.generation, old.high_water, old.proven):
            return
        if history.has_served:
            self._say(f"imports {', '.join(map(self._name, group))}")
            if not self._announce(run(old)).is_whole:
                self._record = self._record.lacking(history.generation)
            if self._is_first and 2 * sum(folder.is_original for folder in group) > len(group):
                owner, has_mark = theirs.owner or self._record.owner, theirs.has_former_mark
                self._record = replace(self._record, owner=owner, has_former_mark=has_mark)
            self._is_first = False
        self._record = self._record.extended(history.reached()).lacking(*theirs.incomplete)

    def _announce(self, report: ImportReport) -> ImportReport:
        for notice in report.notices:
            self._say(f"reports that {notice}")
        return report

    def _name(self, *folders: Folder) -> str:
        nodes = self._cluster.coordinators
        return " and ".join(f"{folder.path} on {nodes[folder.holder].host}" for folder in folders)
