"""The files of a saved position: a header and then raw vectors, streamed with no copy of them."""

from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np

from qshard.arrays import Bytes, Floats
from qshard.storage.hashed_files import HashedReader, HashedWriter

_WORD_BYTES = 8


class PositionReader(HashedReader):
    """Fills buffers from a position's file."""

    def read_header(self) -> memoryview:
        length = bytearray(_WORD_BYTES)
        self.move(memoryview(length))
        size_bytes = int.from_bytes(length, "little")
        padded = memoryview(bytearray(size_bytes + -size_bytes % _WORD_BYTES))
        self.move(padded)
        return padded[:size_bytes]


def write_position(
    path: Path, header: bytes, vectors: Sequence[Floats], on_progress: Callable[[], None]
) -> HashedWriter:
    opening = len(header).to_bytes(_WORD_BYTES, "little"), header, bytes(-len(header) % _WORD_BYTES)
    arrays: list[Floats | Bytes] = [*(np.frombuffer(part, np.uint8) for part in opening), *vectors]
    writer = HashedWriter(path, sum(array.nbytes for array in arrays), on_progress)
    writer.move_all(arrays)
    writer.finish()
    return writer
