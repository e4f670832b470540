"""The stopped folders of one generation, opened together, and what they are shown to hold."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from qshard.cluster.etcd.sources import Folder, furthest
from qshard.errors import QshardError
from qshard.storage.etcd.generation_record import (
    CLAIMED,
    RECORD_KEY,
    GenerationRecord,
    decode_record,
    unread_name,
)
from qshard.storage.etcd.old_ledger import LedgerCopy, OldLedger
from qshard.storage.ledger import NOWHERE, HighWaterMark, UnavailableError


class StoredHistory:
    """Opens `folders` side by side. `members` is the size of a generation that does not say."""

    def __init__(
        self,
        folders: Sequence[Folder],
        open_folder: Callable[[Folder], LedgerCopy],
        members: int = 0,
    ) -> None:
        def try_to_open(folder: Folder) -> LedgerCopy | None:
            try:
                return open_folder(folder)
            except QshardError as error:
                self.errors[folder.path] = str(error)
                return None

        self.generation, self.folders = folders[0].generation, folders
        self.errors: dict[str, str] = {}
        """For the path of each folder that could not be read, the reason."""
        with ThreadPoolExecutor(len(folders)) as readers:
            copies = list(readers.map(try_to_open, folders))
        self.opened = [folder for folder, copy in zip(folders, copies, strict=True) if copy]
        self.unopened = [folder for folder in folders if folder not in self.opened]
        refusals = (copy.listing.refusal for copy in copies if copy)
        self._refusal = next((f" ({refusal})" for refusal in refusals if refusal), "")
        self._members = len(folders[0].members) or members or len(folders)
        self.ledger = OldLedger([*filter(None, copies)], self._members) if self.opened else None
        stored_record = self.ledger and self.ledger.get(RECORD_KEY)
        self.has_served = bool(stored_record) or any(folder.has_served for folder in folders)
        """False for a generation that ended during its first import, and so holds nothing new."""
        self.record = self._find_record()

    @property
    def cause(self) -> str:
        """Why a folder could not be read, in brackets, to end a message."""
        return next((f" ({error})" for error in self.errors.values()), "")

    def shortfall(self, name: Callable[..., str]) -> str:
        """Say why the opened copies may lack something of the folders, which `name` names."""
        old, longest = self.ledger, furthest(self.folders)
        sound = max((one.high_water for one in self.folders if not one.is_damaged), default=NOWHERE)
        if old and old.disputed:
            return (
                f"the databases in {name(*self.folders)} differ, and nothing shows which is right"
            )
        if not old or old.high_water < longest.high_water or old.proven < sound:
            return f"{name(longest)} cannot be read to its end{self.cause or self._refusal}"
        if old.unmended and self.errors:
            return f"a run is damaged, and {name(*self.unopened)} cannot be read{self.cause}"
        return ""

    def reached(self) -> dict[str, HighWaterMark]:
        """List what importing it adds to `GenerationRecord.imported`."""
        reached = dict(self.record.imported)
        if self.ledger:
            reached[self.generation] = self.ledger.proven
            if self.ledger.proven < self.ledger.high_water:
                reached[CLAIMED + self.generation] = self.ledger.high_water
            unread = {*self.folders[0].members} - {folder.address for folder in self.opened}
            for address in unread or [""] * (len(self.opened) < self._members):
                reached[unread_name(self.generation, address)] = self.ledger.high_water
        return reached

    def _find_record(self) -> GenerationRecord:
        """Find what the generation had imported: in its database, or else on its folder's label."""
        longest, old = furthest(self.folders), self.ledger
        if not old:
            return GenerationRecord(self.generation)
        if not longest.keeps_record:
            reached = {name: min(end, old.proven) for name, end in longest.imported.items()}
            return GenerationRecord(self.generation, reached, has_former_mark=True)
        with suppress(UnavailableError):
            return decode_record(old.get(RECORD_KEY) or b"")
        is_whole = old.high_water >= longest.high_water and not longest.is_damaged
        reached = longest.imported if is_whole else {}
        return GenerationRecord(self.generation, reached, incomplete=longest.incomplete)
