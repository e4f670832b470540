"""Where saved amplitudes lie: on a disk or in a bucket, behind one small interface."""

import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from io import FileIO, RawIOBase
from pathlib import Path
from typing import Protocol, TypeAlias, TypeVar

from qshard.permissions import private_opener
from qshard.storage.disk import is_full_disk, make_folder, shown, sync_folder

T = TypeVar("T")
OnProgress: TypeAlias = Callable[[], object]
Write: TypeAlias = Callable[[memoryview], None]

_UNSYNCED_BYTES = 128 << 20
"""Bounds the page cache that one writer fills, and the length of its last sync."""
_OWN_FOLDERS = 4
"""Above a file: its attempt's, its run's, that of all shards, and the store."""


class FilePlace(Protocol):
    """A file or a folder, which need not exist. As a string it is its path or URL.

    A disk raises `OSError`. A bucket raises that only for a file that is missing, and otherwise
    `UnavailableError`, since a failed request says nothing about the file.
    `on_progress` is called while a request that has a deadline is awaited.
    """

    def __truediv__(self, name: str) -> "FilePlace": ...

    def filling(self) -> AbstractContextManager[None]:
        """Make this folder for new files, whose names are safe once the block has ended."""

    def writing(self, on_progress: OnProgress) -> AbstractContextManager[Write]:
        """Create this file. It is safe once the block has ended."""

    def reading(self, on_progress: OnProgress) -> AbstractContextManager[RawIOBase]:
        """Open this file. It can seek, but is quick only if it is read from start to end."""

    def names(self, on_progress: OnProgress = ...) -> list[str]:
        """List what this folder holds. One that cannot be found holds nothing."""

    def remove(self) -> None:
        """Remove this file, or this folder with all in it. A bucket raises if something stays."""

    def remove_if_empty(self) -> None: ...


AnyPlace: TypeAlias = Path | FilePlace


def place_of(folder: AnyPlace) -> FilePlace:
    return DiskPlace(folder) if isinstance(folder, Path) else folder


class DiskPlace:
    """A `FilePlace` on a file system. It leaves nothing in the page cache.

    That counts against a job's memory limit, and hides damage on the disk.
    """

    def __init__(self, path: Path) -> None:
        self._path = path

    def __str__(self) -> str:
        return shown(self._path)

    def __truediv__(self, name: str) -> "DiskPlace":
        return DiskPlace(self._path / name)

    @contextmanager
    def filling(self) -> Iterator[None]:
        """An attempt that filled the disk can never be committed, so all ranks' files go at once.

        Garbage collection would wait for the next epoch, whose entry may need the same disk.
        """
        try:
            make_folder(self._path.parent)
            make_folder(self._path)
            yield
            sync_folder(self._path)
        except OSError as error:
            if is_full_disk(error):
                for path in self._path.glob("*.shard"):
                    path.unlink(missing_ok=True)
            raise

    @contextmanager
    def writing(self, on_progress: OnProgress) -> Iterator[Write]:
        unsynced_bytes = 0

        def write(data: memoryview) -> None:
            nonlocal unsynced_bytes
            unsynced_bytes += len(data)
            while data:
                data = data[file.write(data) :]
            if unsynced_bytes >= _UNSYNCED_BYTES:
                unsynced_bytes = 0
                _sync(file)

        with open(self._path, "xb", buffering=0, opener=private_opener) as file:
            yield write
            _sync(file)

    @contextmanager
    def reading(self, on_progress: OnProgress) -> Iterator[RawIOBase]:
        with _afresh(FileIO, self._path) as file:
            yield file
            _drop_cache(file)

    def names(self, on_progress: OnProgress = lambda: None) -> list[str]:
        with suppress(OSError):  # Another machine may be removing the folder.
            return _afresh(lambda path: [each.name for each in path.iterdir()], self._path)
        return []

    def remove(self) -> None:
        shutil.rmtree(self._path, ignore_errors=True)
        with suppress(OSError):
            self._path.unlink()

    def remove_if_empty(self) -> None:
        with suppress(OSError):
            self._path.rmdir()


def _afresh(access: Callable[[Path], T], path: Path) -> T:
    """Make an access, and again if it finds nothing, since NFS remembers that a name was missing.

    Opening a folder renews what is remembered of it.
    """
    try:
        return access(path)
    except FileNotFoundError:
        for folder in reversed(path.parents[:_OWN_FOLDERS]):
            with suppress(OSError):
                os.close(os.open(folder, os.O_RDONLY | os.O_DIRECTORY))
    return access(path)


def _sync(file: FileIO) -> None:
    os.fsync(file.fileno())
    _drop_cache(file)


def _drop_cache(file: FileIO) -> None:
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
