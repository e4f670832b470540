"""Importing the members' sealed folders into one generation, and recording how far that went."""

import secrets
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from qshard.cluster.etcd import sources
from qshard.cluster.etcd.folder_copy import open_copy
from qshard.cluster.etcd.importing import ImportReport, found_ledger, import_ledger
from qshard.cluster.etcd.remote_copy import open_remote_copy
from qshard.cluster.etcd.sources import Folder
from qshard.errors import QshardError
from qshard.faults import fault_point
from qshard.storage.etcd.access import peer_urls
from qshard.storage.etcd.gate import GatedClient, name_key, serving_key
from qshard.storage.etcd.generation_record import (
    RECORD_KEY,
    GenerationRecord,
    decode_record,
    imported_as,
    update_record,
)
from qshard.storage.etcd.ledger import OWN_PREFIX, EtcdLedger
from qshard.storage.etcd.old_ledger import LedgerCopy, OldLedger
from qshard.storage.etcd.voters import Voters
from qshard.storage.ledger import NOWHERE, UnavailableError
from qshard.wire.cluster_file import ClusterFile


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
                name = group[0].generation
                is_waived = name in self._record.incomplete
                old, shortfall = self._open(group, stack, among=folders)
                if shortfall and not is_waived:
                    if not has_word:
                        raise ShortfallError(shortfall)
                    self._say(f"goes on as it was told, though {shortfall}")
                if old and not self._record.holds_files(name, old.position, old.proven):
                    self._import(group, old, partial(found_ledger, self._client))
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
            old, shortfall = self._open(group, stack)
            if old and not record.holds_files(group[0].generation, old.position, old.proven):
                self._import(group, old, partial(import_ledger, self._ledger))
                fault_point("generation.recording")
        update_record(self._client, merged, serving_key(self._cluster))
        if shortfall:
            raise ShortfallError(shortfall)

    def _open(
        self, group: Sequence[Folder], stack: ExitStack, among: Sequence[Folder] = ()
    ) -> tuple[OldLedger | None, str]:
        """Open the copies that can be read, and say why they may lack something, if they may.

        `among` are all members' folders, if a majority of those must be sound.
        """
        errors: dict[tuple[int, str], str] = {}

        def try_to_open(folder: Folder) -> LedgerCopy | None:
            try:
                if folder.holder == self._index:
                    return open_copy(Path(folder.path), stack, self._cluster.timeouts)
                return open_remote_copy(self._cluster, folder, stack)
            except QshardError as error:
                errors[folder.holder, folder.path] = f" ({error})"
                return None

        nearest_first = sorted(group, key=lambda folder: folder.holder != self._index)
        with ThreadPoolExecutor(len(group)) as readers:
            copies = list(filter(None, readers.map(try_to_open, nearest_first)))
        members = len(group[0].members or self._cluster.coordinators)
        old, longest = OldLedger(copies, members) if copies else None, sources.furthest(group)
        cause = next(iter(errors.values()), "")
        if old and old.disputed:
            names = " and ".join(map(self._name, group))
            return old, f"the databases in {names} differ, and nothing shows which is right"
        sound = max((folder.position for folder in group if not folder.is_damaged), default=NOWHERE)
        if not old or old.position < longest.position or old.proven < sound:
            self._note_incomplete(group)
            return old, f"{self._name(longest)} cannot be read to its end{cause}"
        for folder in group:  # One that was not opened may be all that could mend another.
            peers = sum(copy.listing.position >= folder.position for copy in copies)
            if (error := errors.get((folder.holder, folder.path))) and peers < 2:
                self._note_incomplete(group)
                if old.unmended:
                    return old, f"a run is damaged, and {self._name(folder)} cannot be read{error}"
        readable = [folder for folder in among if (folder.holder, folder.path) not in errors]
        if among and _has_served(group, old) and (lack := self._lack_of_majority(group, readable)):
            if errors:
                self._note_incomplete(group)
            return old, lack + cause
        return old, ""

    def _note_incomplete(self, group: Sequence[Folder]) -> None:
        self._record = self._record.lacking(group[0].generation)

    def _lack_of_majority(self, group: Sequence[Folder], readable: Sequence[Folder]) -> str:
        if sources.has_majority(group, readable, peer_urls(self._cluster)):
            return ""
        held = (
            self._name(folder) + ", whose log is damaged" * folder.is_damaged
            for folder in group
            if folder in readable
        )
        return f"too few members have their files, of which there are only {' and '.join(held)}"

    def _import(
        self, group: Sequence[Folder], old: OldLedger, run: Callable[[OldLedger], ImportReport]
    ) -> None:
        name, theirs = group[0].generation, _record_in(group, old)
        if _has_served(group, old):
            self._say(f"imports {', '.join(map(self._name, group))}")
            report = run(old)
            for notice in report.notices:
                self._say(f"reports that {notice}")
            if report.unread or old.disputed:
                self._note_incomplete(group)
            if self._is_first and 2 * sum(folder.is_original for folder in group) > len(group):
                owner, has_mark = theirs.owner or self._record.owner, theirs.has_former_mark
                self._record = replace(self._record, owner=owner, has_former_mark=has_mark)
            self._is_first = False
        reached = theirs.imported | imported_as(name, old.position, old.proven)
        self._record = self._record.extended(reached).lacking(*theirs.incomplete)

    def _name(self, folder: Folder) -> str:
        return f"{folder.path} on {self._cluster.coordinators[folder.holder].host}"


def _has_served(group: Sequence[Folder], old: OldLedger) -> bool:
    """False for a generation that ended during its first import, and so holds nothing new."""
    return any(folder.has_served for folder in group) or old.get(RECORD_KEY) is not None


def _record_in(group: Sequence[Folder], old: OldLedger) -> GenerationRecord:
    """Find what the old generation had imported: in its database, or else on its folder's label."""
    longest = sources.furthest(group)
    if not longest.keeps_record:
        reached = {name: min(end, old.position) for name, end in longest.imported.items()}
        return GenerationRecord(longest.generation, reached, has_former_mark=True)
    with suppress(UnavailableError):
        return decode_record(old.get(RECORD_KEY) or b"")
    is_whole = old.position >= longest.position and not longest.is_damaged
    reached = longest.imported if is_whole else {}
    return GenerationRecord(longest.generation, reached, incomplete=longest.incomplete)
