"""The files of a saved position: a header and then raw vectors, streamed with no copy of them."""

import errno
import os
import shutil
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

import numpy as np
import xxhash

from qshard.arrays import Bytes, Floats
from qshard.faults import fault_point
from qshard.permissions import private_opener
from qshard.storage.disk import make_folder, sync_folder
from qshard.storage.saved_position import PositionFile

PIECE_BYTES = 4 << 20
_PIECES_PER_SYNC = 32
"""Bounds the page cache that one writer fills, and the length of its last sync."""
_FREE_SHARE, _MOST_FREE_BYTES = 0.05, 1 << 30
"""No position takes the last of a disk, which the ledger may need."""
_WORD_BYTES = 8


class _HashedFile:
    """A file that is gone through once. After an error it does nothing, and `problem` tells why.

    So a rank whose disk fails still makes every exchange that its peers wait for.
    """

    def __init__(self, path: Path, on_progress: Callable[[], None]) -> None:
        self.path, self.problem, self._on_progress = path, "", on_progress
        self._hasher, self._offset = xxhash.xxh3_128(), 0

    @property
    def so_far(self) -> PositionFile:
        return PositionFile(self._offset, self._hasher.digest())

    def require(self, expected: PositionFile) -> None:
        if not self.problem and self.so_far != expected:
            self.problem = f"{self.path} is short or altered"

    def move(self, piece: memoryview) -> None:
        """Read or write the next piece."""
        if not self.problem:
            try:
                count = self._access(piece)
            except OSError as error:
                self.problem = f"{self.path}: {error.strerror or error}"
            else:
                self._hasher.update(piece[:count])
                self._offset += count
        self._on_progress()

    def move_all(self, arrays: Sequence[Floats | Bytes]) -> None:
        for data in (array.view(np.uint8).data for array in arrays):
            for at in range(0, len(data), PIECE_BYTES):
                self.move(data[at : at + PIECE_BYTES])

    def _access(self, piece: memoryview) -> int:
        raise NotImplementedError


class PositionReader(_HashedFile):
    """Fills buffers from a file."""

    def read_header(self) -> memoryview:
        length = bytearray(_WORD_BYTES)
        self.move(memoryview(length))
        size_bytes = int.from_bytes(length, "little")
        padded = memoryview(bytearray(size_bytes + -size_bytes % _WORD_BYTES))
        self.move(padded)
        return padded[:size_bytes]

    def check(self, expected: PositionFile) -> str:
        """Read all of the file, and return what is wrong with it."""
        buffer = memoryview(bytearray(PIECE_BYTES))
        for at in range(0, expected.size_bytes, PIECE_BYTES):
            self.move(buffer[: expected.size_bytes - at])
        self.require(expected)
        return self.problem

    def _access(self, piece: memoryview) -> int:
        with self.path.open("rb") as file:
            file.seek(self._offset)
            return file.readinto(piece)


class PositionWriter(_HashedFile):
    """Writes a file of a known size, which is synced with its last piece."""

    def __init__(self, path: Path, size_bytes: int, on_progress: Callable[[], None]) -> None:
        super().__init__(path, on_progress)
        self._size_bytes, self._pieces = size_bytes, 0

    def _access(self, piece: memoryview) -> int:
        if not self._offset:
            self._make_room()
        fault_point("position.writing", file=self.path.name)
        self._pieces += 1
        is_last = self._offset + len(piece) == self._size_bytes
        with open(self.path, "ab", opener=private_opener) as file:
            file.write(piece)
            if is_last or self._pieces % _PIECES_PER_SYNC == 0:
                file.flush()
                os.fsync(file.fileno())
                with suppress(OSError):
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if is_last:
            sync_folder(self.path.parent)
        return len(piece)

    def _make_room(self) -> None:
        make_folder(self.path.parent)
        self.path.unlink(missing_ok=True)
        disk = shutil.disk_usage(self.path.parent)
        if disk.free < self._size_bytes + min(_FREE_SHARE * disk.total, _MOST_FREE_BYTES):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def write_position(
    path: Path, header: bytes, vectors: Sequence[Floats], on_progress: Callable[[], None]
) -> PositionWriter:
    opening = len(header).to_bytes(_WORD_BYTES, "little"), header, bytes(-len(header) % _WORD_BYTES)
    arrays: list[Floats | Bytes] = [*(np.frombuffer(part, np.uint8) for part in opening), *vectors]
    writer = PositionWriter(path, sum(array.nbytes for array in arrays), on_progress)
    writer.move_all(arrays)
    return writer
