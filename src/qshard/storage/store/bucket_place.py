"""Saved amplitudes in a bucket. A file is a folder of numbered pieces.

So there is no multipart upload, whose parts would be billed unseen if its writer died.
"""

import errno
import itertools
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from io import RawIOBase
from typing import TYPE_CHECKING, TypeVar

from qshard.storage.failures import sort_failure
from qshard.storage.ledger import UnavailableError
from qshard.storage.places import OnProgress, Write
from qshard.storage.store.bucket import TRIES, Bucket

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

T = TypeVar("T")

PIECE_BYTES = 8 << 20
_AT_ONCE = 4
"""Requests for one file. With the piece in hand, they bound the memory that it takes."""
_PROGRESS_S = 0.1
_PATIENCES_OF_A_WRITE = 4
"""Giving a write up costs the work that it was to save. A read is only made again."""


class BucketPlace:
    """A `FilePlace` in a bucket. A file is given up once no piece has moved for `patience_s`."""

    def __init__(self, bucket: Bucket, key: str, patience_s: float = 0.0) -> None:
        self._bucket, self._key, self._patience_s = bucket, key, patience_s

    def __str__(self) -> str:
        return self._bucket.locate(self._key)

    def __truediv__(self, name: str) -> "BucketPlace":
        return BucketPlace(self._bucket, f"{self._key}/{name}".removesuffix("/"), self._patience_s)

    @contextmanager
    def filling(self) -> Iterator[None]:
        """An attempt that filled the bucket can never be committed, so its pieces go at once."""
        try:
            yield
        except UnavailableError as error:
            if sort_failure(error) == "full":
                with suppress(UnavailableError):
                    self.remove()
            raise

    @contextmanager
    def writing(self, on_progress: OnProgress) -> Iterator[Write]:
        piece, count, sending = bytearray(), 0, deque[Future[None]]()

        def send() -> None:
            nonlocal piece, count
            if len(sending) == _AT_ONCE:
                _result_of(sending.popleft(), on_progress)
            sending.append(requests.begin(self._bucket.put, _piece_key(self._key, count), piece))
            piece, count = bytearray(), count + 1

        def write(data: memoryview) -> None:
            while data:
                if len(piece) == PIECE_BYTES:
                    send()
                room = PIECE_BYTES - len(piece)
                piece.extend(data[:room])
                data = data[room:]

        with _Requests(self._bucket, _PATIENCES_OF_A_WRITE * self._patience_s) as requests:
            yield write
            send()
            for request in sending:
                _result_of(request, on_progress)

    @contextmanager
    def reading(self, on_progress: OnProgress) -> Iterator[RawIOBase]:
        with _Requests(self._bucket, self._patience_s) as requests:
            pieces = _result_of(requests.begin(self._bucket.listing, self._key), on_progress)
            if not pieces:
                raise _missing(str(self))
            size_bytes = sum(piece.size for piece in pieces.values())
            yield _PieceReader(self._bucket, self._key, size_bytes, requests, on_progress)

    def names(self, on_progress: OnProgress = lambda: None) -> list[str]:
        with _Requests(self._bucket, self._patience_s) as requests:
            return _result_of(requests.begin(self._bucket.folders, self._key), on_progress)

    def remove(self) -> None:
        with _Requests(self._bucket, self._patience_s) as requests:
            requests.begin(self._bucket.delete_all, self._key).result()

    def remove_if_empty(self) -> None:
        """Do nothing, since a bucket has no empty folders."""


class _Requests:
    """The requests for one file. Those that fail are repeated one at a time, after random pauses.

    So a server that asks for fewer requests gets fewer at once, until it takes them again.
    """

    def __init__(self, bucket: Bucket, patience_s: float) -> None:
        self._bucket, self._patience_s = bucket, patience_s
        self._threads, self._turn = ThreadPoolExecutor(_AT_ONCE), threading.Lock()
        self._moved_at, self._is_over = time.monotonic(), False

    def __enter__(self) -> "_Requests":
        return self

    def __exit__(self, *_: object) -> None:
        self._is_over = True
        self._threads.shutdown(wait=False, cancel_futures=True)

    def begin(self, request: Callable[..., T], *arguments: object) -> Future[T]:
        return self._threads.submit(self._insist, partial(request, *arguments))

    def _insist(self, request: Callable[[], T]) -> T:
        began_at = time.monotonic()
        with ExitStack() as held:
            for attempt in itertools.count():
                try:
                    result = request()
                    break
                except UnavailableError as error:
                    if sort_failure(error) != "unavailable":
                        raise
                    if not attempt:
                        held.enter_context(self._turn)
                    idle_s = time.monotonic() - max(began_at, self._moved_at)
                    if self._is_over or idle_s >= self._patience_s:
                        raise
                self._bucket.pause(TRIES + attempt)
            self._moved_at = time.monotonic()
        return result


class _PieceReader(RawIOBase):
    """Reads a file's pieces, and fetches those ahead of the one in hand."""

    def __init__(
        self,
        bucket: Bucket,
        key: str,
        size_bytes: int,
        requests: _Requests,
        on_progress: OnProgress,
    ) -> None:
        self._bucket, self._key, self._size_bytes = bucket, key, size_bytes
        self._requests, self._on_progress = requests, on_progress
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
                self._pieces[wanted] = self._requests.begin(self._fetch, wanted)
        return _result_of(self._pieces[number], self._on_progress)

    def _fetch(self, number: int) -> bytes:
        if (stored := self._bucket.get(key := _piece_key(self._key, number))) is None:
            raise _missing(self._bucket.locate(key))
        return stored.data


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
