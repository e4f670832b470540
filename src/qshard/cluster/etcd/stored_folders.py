"""Finding stopped members' files in the folders that a user names, and grouping them."""

import fcntl
from collections.abc import Sequence
from contextlib import ExitStack
from itertools import product
from pathlib import Path

from qshard.cluster.etcd.folder_copy import open_copy
from qshard.cluster.etcd.member_disk import IMPORTED, OWN_FILES, RETIRED_FILES, MemberDisk
from qshard.cluster.etcd.sources import Folder
from qshard.cluster.etcd.stored_history import StoredHistory
from qshard.errors import InputError
from qshard.storage.ledger import HighWaterMark
from qshard.wire.cluster_file import Timeouts


def open_history(folders: Sequence[Folder], stack: ExitStack, timeouts: Timeouts) -> StoredHistory:
    """Open one generation's folders on this machine, until `stack` is closed."""
    return StoredHistory(folders, lambda folder: open_copy(Path(folder.path), stack, timeouts))


def disks_under(folder: Path) -> list[MemberDisk]:
    """Find every member's files at any depth of `folder`. No etcd may be running on them.

    Files that a later generation has imported count only if `folder` itself is theirs, since they
    hold the runs that were deleted in that generation.
    """
    if not folder.is_dir():
        raise InputError(f"{folder} is not a folder. If it is an archive, unpack it first")
    parts = product((OWN_FILES, RETIRED_FILES), ("snap", "wal"))
    held = {one.parents[1] for files, part in parts for one in folder.glob(f"**/{files}/{part}")}
    wanted = (data for data in held if data == folder or not data.match(f"{IMPORTED}*.*"))
    found = sorted({data.resolve() for data in wanted})
    if not found:
        raise InputError(
            f"{folder} holds no files of etcd. Name a coordinator's node folder, a backup of one, "
            "or a superseded or imported folder in one"
        )
    disks = [MemberDisk(data.parent, data.name) for data in found]
    for disk in filter(_is_in_use, disks):
        raise InputError(
            f"etcd is running on {disk.data}. Name only folders that are not in use, or end its "
            "node first"
        )
    return disks


def in_histories(folders: Sequence[Folder]) -> list[list[Folder]]:
    """Group folders by generation, each before those that it has imported.

    Up to 0.3.0, two folders of one member could go different ways. So they never vote together.
    """
    ancestors = {name for folder in folders for name in folder.imported}

    def recency(folder: Folder) -> tuple[bool, int, HighWaterMark]:
        return folder.generation not in ancestors, folder.number, folder.high_water

    def belongs(folder: Folder, history: list[Folder]) -> bool:
        taken = {peer.address for peer in history} - {""}
        return folder.generation == history[0].generation and folder.address not in taken

    histories: list[list[Folder]] = []
    for folder in sorted(folders, key=recency, reverse=True):
        if kin := [history for history in histories if belongs(folder, history)]:
            kin[0].append(folder)
        else:
            histories.append([folder])
    return histories


def _is_in_use(disk: MemberDisk) -> bool:
    """etcd holds a lock on its database for as long as it runs."""
    try:
        with disk.database.open("rb") as database:
            fcntl.flock(database, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
