"""The files of a saved position: a header and then raw vectors, streamed with no copy of them."""

from collections.abc import Callable, Sequence
from contextlib import ExitStack
from io import RawIOBase
from pathlib import Path

import numpy as np

from qshard.arrays import Bytes, Floats
from qshard.faults import fault_point
from qshard.storage.hashed_files import HashedFile, HashedSource, HashedWriter
from qshard.storage.ledger import UnavailableError
from qshard.storage.places import AnyPlace, FilePlace, place_of

_WORD_BYTES = 8


class PositionReader(HashedSource):
    """Fills buffers from a position's file, which stays open until `close`."""

    def __init__(self, path: AnyPlace, on_progress: Callable[[], None]) -> None:
        super().__init__(path, on_progress)
        self._held = ExitStack()
        self._file: RawIOBase | None = None

    def read_header(self) -> memoryview:
        length = bytearray(_WORD_BYTES)
        self.move(memoryview(length))
        size_bytes = int.from_bytes(length, "little")
        padded = memoryview(bytearray(size_bytes + -size_bytes % _WORD_BYTES))
        self.move(padded)
        return padded[:size_bytes]

    def close(self) -> None:
        self._held.close()

    def _access(self, piece: memoryview) -> int:
        if self._file is None:
            self._file = self._held.enter_context(place_of(self.path).reading(self._on_progress))
        return self._file.readinto(piece) or 0


class _Upload(HashedFile):
    """Writes a position's file to a bucket, which has no room to measure and no name to sync."""

    def __init__(self, path: FilePlace, on_progress: Callable[[], None]) -> None:
        super().__init__(path, on_progress)
        self._held = ExitStack()
        self._write = self._held.enter_context(path.writing(on_progress))

    def finish(self) -> None:
        try:
            self._held.close()
        except UnavailableError as error:
            self._note(error)

    def _access(self, piece: memoryview) -> int:
        fault_point("position.writing", file=str(self.path).rpartition("/")[2])
        self._write(piece)
        return len(piece)


def write_position(
    path: AnyPlace, header: bytes, vectors: Sequence[Floats], on_progress: Callable[[], None]
) -> HashedFile:
    opening = len(header).to_bytes(_WORD_BYTES, "little"), header, bytes(-len(header) % _WORD_BYTES)
    arrays: list[Floats | Bytes] = [*(np.frombuffer(part, np.uint8) for part in opening), *vectors]
    size_bytes = sum(array.nbytes for array in arrays)
    writer = (
        HashedWriter(path, size_bytes, on_progress)
        if isinstance(path, Path)
        else _Upload(path, on_progress)
    )
    writer.move_all(arrays)
    writer.finish()
    return writer
