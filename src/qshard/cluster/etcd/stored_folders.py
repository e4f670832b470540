"""Finding stopped members' files in the folders that a user names, and grouping them."""

import fcntl
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from pathlib import Path

from qshard.cluster.etcd.folder_copy import open_copy
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.sources import Folder
from qshard.errors import InputError
from qshard.storage.etcd.generation_record import RECORD_KEY, GenerationRecord, decode_record
from qshard.storage.etcd.old_ledger import OldLedger
from qshard.storage.ledger import Position, UnavailableError
from qshard.wire.cluster_file import Timeouts


class StoredHistory:
    """Folders of one generation on this machine, with at most one of each member."""

    def __init__(self, first: Folder) -> None:
        self.generation, self.folders = first.generation, [first]
        self.record = GenerationRecord(first.generation, first.imported)
        self.errors: dict[str, str] = {}
        """For each folder that `open` could not read, the reason."""

    def lacks_member(self, folder: Folder) -> bool:
        taken = {peer.address for peer in self.folders} - {""}
        return folder.generation == self.generation and folder.address not in taken

    def has_imported(self, other: "StoredHistory") -> bool:
        """Whether this history, once it is open, holds all of another generation's."""
        is_named = other.generation in self.record.imported
        return is_named and all(folder.is_held_by(self.record) for folder in other.folders)

    def open(self, stack: ExitStack, timeouts: Timeouts) -> OldLedger | None:
        """Open the folders. None if all are unreadable, or their generation never served."""
        copies = []
        for folder in self.folders:
            try:
                copies.append(open_copy(Path(folder.path), stack, timeouts))
            except UnavailableError as error:
                self.errors[folder.path] = str(error)
        if not copies:
            return None
        old = OldLedger(copies, max(len(self.folders), len(self.folders[0].members)))
        with suppress(UnavailableError):  # A folder's label may lag behind its database.
            self.record = decode_record(old.get(RECORD_KEY) or b"")
        has_served = any(folder.has_served for folder in self.folders) or old.get(RECORD_KEY)
        return old if has_served else None


def disks_under(folder: Path) -> list[MemberDisk]:
    """Every member's files at any depth of `folder`. No etcd may be running on them."""
    if not folder.is_dir():
        raise InputError(f"{folder} is not a folder. If it is an archive, unpack it first")
    parts = (*folder.glob("**/member/snap"), *folder.glob("**/member/wal"))
    found = sorted({part.parents[1].resolve() for part in parts})
    if not found:
        raise InputError(
            f"{folder} holds no files of etcd. Name a coordinator's node folder, a backup of one, "
            "or a superseded folder in one"
        )
    disks = [MemberDisk(data.parent, data.name) for data in found]
    for disk in filter(_is_in_use, disks):
        raise InputError(
            f"etcd is running on {disk.data}. Name only folders that are not in use, or end its "
            "node first"
        )
    return disks


def in_histories(folders: Sequence[Folder]) -> list[StoredHistory]:
    """Group folders by generation, each before those that it has imported.

    Up to 0.3.0, two folders of one member could go different ways. So they never vote together.
    """
    ancestors = {name for folder in folders for name in folder.imported}

    def recency(folder: Folder) -> tuple[bool, int, Position]:
        return folder.generation not in ancestors, folder.number, folder.position

    histories: list[StoredHistory] = []
    for folder in sorted(folders, key=recency, reverse=True):
        if kin := [history for history in histories if history.lacks_member(folder)]:
            kin[0].folders.append(folder)
        else:
            histories.append(StoredHistory(folder))
    return histories


def _is_in_use(disk: MemberDisk) -> bool:
    """etcd holds a lock on its database for as long as it runs."""
    try:
        with disk.database.open("rb") as database:
            fcntl.flock(database, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
