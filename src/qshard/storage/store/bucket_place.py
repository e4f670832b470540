"""Saved amplitudes in a bucket. A file is a folder of numbered pieces.

So there is no multipart upload, whose parts would be billed unseen if its writer died.
"""

import errno
import logging
import os
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import AbstractContextManager, contextmanager, nullcontext
from io import RawIOBase
from typing import TYPE_CHECKING, TypeVar

from qshard.storage.ledger import UnavailableError
from qshard.storage.places import OnProgress, Write
from qshard.storage.store.bucket import Bucket

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

T = TypeVar("T")

PIECE_BYTES = 8 << 20
_AT_ONCE = 4
"""Requests for one file. With the piece in hand, they bound the memory that it takes."""
_PROGRESS_S = 0.1

log = logging.getLogger(__name__)


class BucketPlace:
    """A `FilePlace` in a bucket."""

    def __init__(self, bucket: Bucket, key: str) -> None:
        self._bucket, self._key = bucket, key

    def __str__(self) -> str:
        return self._bucket.locate(self._key)

    def __truediv__(self, name: str) -> "BucketPlace":
        return BucketPlace(self._bucket, f"{self._key}/{name}".removesuffix("/"))

    def filling(self) -> AbstractContextManager[None]:
        return nullcontext()

    @contextmanager
    def writing(self, on_progress: OnProgress) -> Iterator[Write]:
        piece, count, sending = bytearray(), 0, deque[Future[None]]()

        def send() -> None:
            nonlocal piece, count
            if len(sending) == _AT_ONCE:
                _result_of(sending.popleft(), on_progress)
            sending.append(threads.submit(self._bucket.put, _piece_key(self._key, count), piece))
            piece, count = bytearray(), count + 1

        def write(data: memoryview) -> None:
            while data:
                if len(piece) == PIECE_BYTES:
                    send()
                room = PIECE_BYTES - len(piece)
                piece.extend(data[:room])
                data = data[room:]

        with _threads() as threads:
            yield write
            send()
            for request in sending:
                _result_of(request, on_progress)

    @contextmanager
    def reading(self, on_progress: OnProgress) -> Iterator[RawIOBase]:
        with _threads() as threads:
            pieces = _result_of(threads.submit(self._bucket.listing, self._key), on_progress)
            if not pieces:
                raise _missing(str(self))
            size_bytes = sum(piece.size for piece in pieces.values())
            yield _PieceReader(self._bucket, self._key, size_bytes, threads, on_progress)

    def names(self) -> list[str]:
        return self._bucket.folders(self._key)

    def remove(self) -> None:
        try:
            self._bucket.delete_all(self._key)
        except UnavailableError as error:
            log.warning("leaves old amplitudes for later: %s", error)

    def remove_if_empty(self) -> None:
        """Do nothing, since a bucket has no empty folders."""


class _PieceReader(RawIOBase):
    """Reads a file's pieces, and fetches those ahead of the one in hand."""

    def __init__(
        self,
        bucket: Bucket,
        key: str,
        size_bytes: int,
        threads: ThreadPoolExecutor,
        on_progress: OnProgress,
    ) -> None:
        self._bucket, self._key, self._size_bytes = bucket, key, size_bytes
        self._threads, self._on_progress = threads, on_progress
        self._offset = 0
        self._pieces: dict[int, Future[bytes]] = {}

    def tell(self) -> int:
        return self._offset

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._offset = offset + (0, self._offset, self._size_bytes)[whence]
        return self._offset

    def readinto(self, buffer: "WriteableBuffer") -> int:
        rest, began = memoryview(buffer).cast("B"), self._offset
        while rest and self._offset < self._size_bytes:
            number, within = divmod(self._offset, PIECE_BYTES)
            if not (part := memoryview(self._piece(number))[within : within + len(rest)]):
                break
            rest[: len(part)] = part
            rest, self._offset = rest[len(part) :], self._offset + len(part)
        return self._offset - began

    def _piece(self, number: int) -> bytes:
        """Get a piece. The one before it stays, since a row that spans both may be read again."""
        ahead = range(number, min(number + _AT_ONCE, -(-self._size_bytes // PIECE_BYTES)))
        for unwanted in self._pieces.keys() - {number - 1, *ahead, ahead.stop}:
            self._pieces.pop(unwanted).cancel()
        for wanted in ahead:
            if wanted not in self._pieces:
                self._pieces[wanted] = self._threads.submit(self._fetch, wanted)
        return _result_of(self._pieces[number], self._on_progress)

    def _fetch(self, number: int) -> bytes:
        if (stored := self._bucket.get(key := _piece_key(self._key, number))) is None:
            raise _missing(self._bucket.locate(key))
        return stored.data


@contextmanager
def _threads() -> Iterator[ThreadPoolExecutor]:
    threads = ThreadPoolExecutor(_AT_ONCE)
    try:
        yield threads
    finally:
        threads.shutdown(wait=False, cancel_futures=True)


def _result_of(request: Future[T], on_progress: OnProgress) -> T:
    """Await a request. It has a deadline of its own, so the wait is not taken for a stall."""
    while not request.done():
        wait([request], _PROGRESS_S)
        on_progress()
    return request.result()


def _piece_key(file: str, number: int) -> str:
    return f"{file}/{number:06d}"


def _missing(url: str) -> FileNotFoundError:
    return FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), url)
