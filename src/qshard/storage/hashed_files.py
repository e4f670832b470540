"""Files that are read or written once, in pieces, and hashed on the way."""

import errno
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import xxhash

from qshard.faults import fault_point
from qshard.permissions import private_opener
from qshard.storage.checkpoint import CheckpointFile
from qshard.storage.disk import make_folder, sync_folder
from qshard.storage.failures import FailureKind, sort_failure
from qshard.storage.ledger import UnavailableError
from qshard.storage.places import AnyPlace
from qshard.storage.saved_files import SavedFile, receipt_of

PIECE_BYTES = 4 << 20
_FREE_SHARE, _MOST_FREE_BYTES = 0.05, 1 << 30
"""No checkpoint or copy takes the last of a disk, which the ledger may need."""


class HashedFile:
    """A file that is gone through once. After an error it does nothing, and `problem` tells why.

    So a rank whose disk fails still makes every exchange that its peers wait for.
    """

    def __init__(self, path: AnyPlace, on_progress: Callable[[], None]) -> None:
        self.path, self.problem, self._on_progress = path, "", on_progress
        self.failure: FailureKind | None = None
        """The kind of the error, if the `problem` is one."""
        self._hasher, self._offset = xxhash.xxh3_128(), 0

    @property
    def so_far(self) -> CheckpointFile:
        return CheckpointFile(self._offset, self._hasher.digest())

    def require(self, expected: CheckpointFile | SavedFile) -> None:
        """Compare the size and the hash. A shard that no rank has reported yet has only a size."""
        is_unreported = isinstance(expected, SavedFile) and not expected.file_hash
        file_hash = self.so_far.file_hash if is_unreported else expected.file_hash
        if self.so_far != CheckpointFile(expected.size_bytes, file_hash):
            self.problem = self.problem or f"{self.path} is short or altered"

    def move(self, piece: memoryview) -> None:
        """Read or write the next piece."""
        if not self.problem:
            try:
                count = self._access(piece)
            except (OSError, UnavailableError) as error:
                self._note(error)
            else:
                self._hasher.update(piece[:count])
                self._offset += count
        self._on_progress()

    def _note(self, error: OSError | UnavailableError) -> None:
        self.problem = f"{self.path}: {getattr(error, 'strerror', None) or error}"
        self.failure = sort_failure(error)

    def end_after(self, size_bytes: int) -> None:
        """Take note that the file has only so many bytes more, where it could have had more."""

    def _access(self, piece: memoryview) -> int:
        raise NotImplementedError


class HashedSource(HashedFile):
    """Fills buffers from a file."""

    def check(self, expected: CheckpointFile | SavedFile) -> str:
        """Read all of the file, and return what is wrong with it."""
        buffer = memoryview(bytearray(min(PIECE_BYTES, expected.size_bytes + 1)))
        for _ in range(0, expected.size_bytes + 1, PIECE_BYTES):  # It may be too long.
            self.move(buffer)
        self.require(expected)
        return self.problem


class HashedReader(HashedSource):
    """Reads a file on a disk, and holds nothing open."""

    path: Path

    def has_size(self, size_bytes: int) -> bool:
        with suppress(OSError):
            return self.path.stat().st_size == size_bytes
        return False

    def _access(self, piece: memoryview) -> int:
        with self.path.open("rb") as file:
            file.seek(self._offset)
            return file.readinto(piece)


class HashedWriter(HashedFile):
    """Writes a file of a known size, which is synced with its last piece."""

    path: Path
    _fault_point = "position.writing"
    _spare_bytes = 0
    _unsynced_bytes = 128 << 20
    """Bounds the page cache that one writer fills, and the length of its last sync."""

    def __init__(self, path: Path, size_bytes: int, on_progress: Callable[[], None]) -> None:
        super().__init__(path, on_progress)
        self._size_bytes, self._synced = size_bytes, 0

    def end_after(self, size_bytes: int) -> None:
        self._size_bytes = self._offset + size_bytes

    def _access(self, piece: memoryview) -> int:
        if not self._offset:
            make_folder(self.path.parent)
            self.path.unlink(missing_ok=True)
        self._require_room()
        fault_point(self._fault_point, file=self.path.name)
        end = self._offset + len(piece)
        with open(self.path, "ab", opener=private_opener) as file:
            file.write(piece)
            if end == self._size_bytes or end - self._synced >= self._unsynced_bytes:
                file.flush()
                os.fsync(file.fileno())
                self._synced = end
                with suppress(OSError):
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return len(piece)

    def _require_room(self) -> None:
        """Look before each piece, since files that are written side by side count the same room."""
        disk = shutil.disk_usage(self.path.parent)
        margin_bytes = self._spare_bytes + min(_FREE_SHARE * disk.total, _MOST_FREE_BYTES)
        if disk.free < self._size_bytes - self._offset + margin_bytes:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def finish(self) -> None:
        """Make the file's name survive a power cut."""
        try:
            if not self.problem:
                self._name()
                sync_folder(self.path.parent)
        except OSError as error:
            self._note(error)

    def _name(self) -> None:
        """Do nothing, since the file has its name from the start."""


class HashedCopy(HashedWriter):
    """Writes a copy of a saved file, which takes that file's name only if it has its hash."""

    _fault_point = "copy.writing"
    _unsynced_bytes = 32 << 20
    """The leader takes a long sync for a hung disk, and eight copies may sync at once."""

    def __init__(
        self, path: Path, file: SavedFile, spare_bytes: int, on_progress: Callable[[], None]
    ) -> None:
        super().__init__(path.with_name(f"{path.name}.part"), file.size_bytes, on_progress)
        self._final_path, self._file, self._spare_bytes = path, file, spare_bytes

    def finish(self) -> None:
        """Name the copy, or remove what was written of it."""
        self.require(self._file)
        super().finish()
        with suppress(OSError):
            self.path.unlink()

    def _name(self) -> None:
        self.path.replace(self._final_path)
        if receipt := receipt_of(self._file):
            with suppress(OSError):  # The copy is whole without it.
                open(
                    self.path.with_name(Path(receipt.name).name), "ab", opener=private_opener
                ).close()


def sizes_in(folder: Path) -> dict[str, int]:
    """List the files of a run's shard folder, by their names in it, with their bytes."""
    sizes = {}
    for attempt, _, names in os.walk(folder):
        for name in names:
            with suppress(OSError):  # It may have been removed just now.
                sizes[f"{Path(attempt).name}/{name}"] = Path(attempt, name).stat().st_size
    return sizes
