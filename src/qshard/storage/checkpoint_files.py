"""The files of a checkpoint: a header, and then vectors in packed blocks.

A block is its packing in one word, and then its words as the packer leaves them.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from io import RawIOBase
from pathlib import Path

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.faults import fault_point
from qshard.kernels.movement.packer import decode, encode, length_of, room_for
from qshard.storage.hashed_files import PIECE_BYTES, HashedFile, HashedSource, HashedWriter
from qshard.storage.ledger import UnavailableError
from qshard.storage.places import AnyPlace, FilePlace, place_of

_WORD_BYTES = 8
_BLOCK_WORDS = 1 << 15


def _blocks_of(vectors: Sequence[Floats]) -> Iterator[Ints]:
    for words in (vector.view(np.int64) for vector in vectors):
        yield from (words[at : at + _BLOCK_WORDS] for at in range(0, len(words), _BLOCK_WORDS))


def _address_of(words: Ints) -> int:
    return words.ctypes.data // _WORD_BYTES


class CheckpointReader(HashedSource):
    """Fills buffers from a checkpoint's file, which stays open until `close`."""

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

    def read_vectors(self, vectors: Sequence[Floats]) -> None:
        packing, body = np.zeros(1, np.int64), np.zeros(room_for(_BLOCK_WORDS), np.int64)
        for block in _blocks_of(vectors):
            self.move(packing.view(np.uint8).data)
            self.move(body[: length_of(packing[0], len(block))].view(np.uint8).data)
            if not (self.problem or decode(_address_of(body), len(block), packing[0])):
                self.problem = f"{self.path} is short or altered"
            block[:] = body[: len(block)]

    def close(self) -> None:
        self._held.close()

    def _access(self, piece: memoryview) -> int:
        if self._file is None:
            self._file = self._held.enter_context(place_of(self.path).reading(self._on_progress))
        return self._file.readinto(piece) or 0


class _Upload(HashedFile):
    """Writes a checkpoint's file to a bucket, which has no room to measure and no name to sync."""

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


def write_checkpoint(
    path: AnyPlace, header: bytes, vectors: Sequence[Floats], on_progress: Callable[[], None]
) -> HashedFile:
    opening = len(header).to_bytes(_WORD_BYTES, "little") + header
    opening += bytes(-len(opening) % _WORD_BYTES)
    most_words = sum(1 + room_for(len(block)) for block in _blocks_of(vectors))
    writer = (
        HashedWriter(path, len(opening) + _WORD_BYTES * most_words, on_progress)
        if isinstance(path, Path)
        else _Upload(path, on_progress)
    )
    writer.move(memoryview(opening))
    piece, filled = np.empty(min(most_words, PIECE_BYTES // _WORD_BYTES), np.int64), 0
    for block in _blocks_of(vectors):
        if filled + 1 + room_for(len(block)) > len(piece):
            writer.move(piece[:filled].view(np.uint8).data)
            filled = 0
        body = piece[filled + 1 :]
        body[: len(block)] = block
        piece[filled] = packing = encode(_address_of(body), len(block))
        filled += 1 + length_of(packing, len(block))
    writer.end_after(_WORD_BYTES * filled)
    writer.move(piece[:filled].view(np.uint8).data)
    writer.finish()
    return writer
