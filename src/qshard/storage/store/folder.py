"""A store in a folder that all machines share."""

import os
import shutil
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from qshard.permissions import private_opener
from qshard.storage.directory import HIGH_WATER_NOTE, DirectoryLedger, DirectoryLog, newest_entries
from qshard.storage.disk import (
    disk_access,
    is_full_disk,
    make_folder,
    sync_folder,
    write_new_file,
)
from qshard.storage.ledger import (
    LEASE_LOG,
    NESTED,
    STORE_LABEL,
    UnavailableError,
    UnreadableError,
    checked_name,
)
from qshard.storage.store.head import HEAD
from qshard.storage.tally import LogTally

T = TypeVar("T")

RESERVE_FILE, RESERVE_BYTES = "reserve", 16 << 20
"""It holds room for the ledger, about as much as the history of 20,000 steps takes."""


class _MountedLog(DirectoryLog):
    """A log that takes nothing for absent, and makes no folder, while its store is not there."""

    def __init__(self, folder: Path, store: "FolderStore", tally: LogTally | None = None) -> None:
        super().__init__(folder, tally)
        self._store, self._require_store = store, store.require_label

    def append(self, number: int, data: bytes) -> bool:
        if number == 0:
            self._require_store()
        return self._store.with_reserve(partial(super().append, number, data))

    def entries(self) -> dict[int, bytes]:
        if not (found := super().entries()):
            self._require_store()
        return found

    def put(self, name: str, data: bytes, twice: bool = False) -> None:
        self._require_store()
        self._store.with_reserve(partial(super().put, name, data, twice))

    def get(self, name: str) -> bytes | None:
        if (found := super().get(name)) is None:
            self._require_store()
        return found

    def _read_twice(self, item: int | str, path: Path) -> tuple[bytes | None, str | None]:
        try:
            return super()._read_twice(item, path)
        except UnreadableError:
            self._require_store()  # A network's file system reports an outage as bad data.
            raise

    def nested(self, identity: str) -> "_MountedLog":
        name = checked_name(NESTED + identity)
        return _MountedLog(
            self._folder / name, self._store, self._tally and self._tally.nested(name)
        )


class FolderStore:
    """A `StoreLedger` in a folder. An empty mount point is never taken for it."""

    def __init__(self, folder: Path, identity: str) -> None:
        self._folder, self._identity = folder, identity
        self.high_water_file: Path | None = folder / HIGH_WATER_NOTE

    def run_log(self, name: str) -> DirectoryLog:
        folder = self._folder / "runs" / checked_name(name)
        return _MountedLog(folder, self, LogTally.of_name(folder))

    def cluster_log(self, name: str) -> DirectoryLog:
        return _MountedLog(self._folder / "cluster" / checked_name(name), self)

    def run_logs(self) -> dict[str, int]:
        if not (found := newest_entries(self._folder / "runs")):
            self.require_label()
        return found

    def forget_lost_names(self, names: Iterable[str]) -> None:
        self._as_ledger().forget_lost_names(names)

    def raise_tallies(self) -> None:
        self._as_ledger().raise_tallies()

    def lower_tallies(self) -> None:
        self._as_ledger().lower_tallies()

    def confirm_writes(self) -> None:
        """Do nothing, since no log in an empty mount point takes an entry."""

    def is_of_other_kind(self) -> bool:
        lease = self._folder / "cluster" / LEASE_LOG
        with disk_access("read", lease):
            return (lease / HEAD).exists() and not DirectoryLog(lease).entries()

    def free_bytes(self) -> int:
        with disk_access("measure", self._folder):
            return shutil.disk_usage(self._folder).free

    def close(self) -> None:
        """Do nothing, since nothing is held open."""

    def read_label(self) -> str | None:
        label = self._folder / STORE_LABEL
        with disk_access("read", label), suppress(FileNotFoundError, NotADirectoryError):
            return label.read_text(errors="replace").strip()
        return None

    def write_label(self) -> None:
        with disk_access("create", self._folder), suppress(FileExistsError):
            make_folder(self._folder, mode=0o700)
            write_new_file(self._folder / STORE_LABEL, f"{self._identity}\n".encode())
            sync_folder(self._folder)

    def require_atomic_writes(self) -> None:
        """Do nothing. A file system without hard links fails at the first entry, and says so."""

    def hazards(self) -> list[str]:
        return []

    def keep_reserve(self) -> None:
        """Set the ledger's room aside, if it is not. Raises `UnavailableError` if it is lacking.

        A file holds it, since the free space that a disk shows takes no account of quotas.
        """
        self.require_label()
        path = self._folder / RESERVE_FILE
        with disk_access("keep room for the ledger in", self._folder):
            try:
                with open(path, "ab", opener=private_opener) as file:
                    if os.fstat(file.fileno()).st_size < RESERVE_BYTES:
                        file.write(os.urandom(RESERVE_BYTES))  # Zeros may take no room.
                        os.fsync(file.fileno())
            except OSError:
                path.unlink(missing_ok=True)
                raise

    def with_reserve(self, write: Callable[[], T]) -> T:
        """Make one of the ledger's writes. If the disk is full, repeat it in the reserve's room."""
        try:
            return write()
        except UnavailableError as error:
            if not is_full_disk(error.__cause__):
                raise
            try:
                (self._folder / RESERVE_FILE).unlink()
            except OSError:
                raise error from error.__cause__
        return write()

    def require_label(self) -> None:
        """Raise `UnavailableError` unless this machine finds the store at its path."""
        if self.read_label() != self._identity:
            raise UnavailableError(f"{self._folder} is not the cluster's store. Is it mounted?")

    def _as_ledger(self) -> DirectoryLedger:
        self.require_label()
        return DirectoryLedger(self._folder)
