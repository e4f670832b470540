"""The last number of each log in a bucket, noted outside it, to show that it has gone back.

A tally is only evidence. One that is late, missing or damaged shows less. Each costs a request, so
it is written when entries are reported, and not with each.
"""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Lock

from qshard import codec
from qshard.storage.envelope import is_intact, unwrap_body, wrap
from qshard.storage.ledger import UnavailableError, UnreadableError
from qshard.storage.store.bucket import Bucket

_FOLDER = "cluster/reached"
_SUFFIX = "/tally"


class BucketTallies:
    """The tallies of one bucket's logs, by the folders of their heads. Any thread may use it."""

    def __init__(self, bucket: Bucket) -> None:
        self._bucket, self._lock = bucket, Lock()
        self._unwritten: dict[str, int] = {}

    def read(self, log: str) -> int:
        if (number := self._unwritten.get(log)) is not None:
            return number
        with suppress(UnavailableError):
            stored = self._bucket.get(key := _key_of(log), tries=2)
            if stored and is_intact(key, stored.data):
                return codec.decode(unwrap_body(self._bucket.locate(key), stored.data), int)
        return -1

    def note_written(self, log: str, number: int) -> None:
        """Note an entry that has just been added. It is the end even of a log that went back."""
        with self._lock:
            self._unwritten[log] = number

    def note_read(self, log: str, number: int) -> None:
        with self._lock:
            self._unwritten[log] = max(number, self._unwritten.get(log, number))

    def write(self) -> None:
        """Store what has been noted, as far as the bucket takes it."""
        with self._lock:
            noted = list(self._unwritten.items())
        with suppress(UnavailableError):
            if (threads := min(len(noted), self._bucket.at_once)) > 1:
                with ThreadPoolExecutor(threads) as pool:
                    list(pool.map(self._write, noted))
            else:
                list(map(self._write, noted))

    def logs(self) -> list[str]:
        with self._lock:
            noted = set(self._unwritten)
        return sorted(noted | {key.removesuffix(_SUFFIX) for key in self._bucket.listing(_FOLDER)})

    def remove(self, log: str) -> None:
        with self._lock:
            self._unwritten.pop(log, None)
        self._bucket.delete(_key_of(log))

    def refusal(self, log: str, reached: int, newest: int) -> UnreadableError:
        end = f"entry {newest}" if newest >= 0 else "before it was made"
        error = UnreadableError(
            f"{self._bucket.locate(log)} has gone back from entry {reached} to {end}, and may lack "
            "confirmed steps. Put its later objects back. To go on without them, remove "
            f"{self._bucket.locate(_key_of(log))}"
        )
        error.number = newest
        return error

    def _write(self, noted: tuple[str, int]) -> None:
        log, number = noted
        self._bucket.put(key := _key_of(log), wrap(key, codec.encode(number)))
        with self._lock:
            if self._unwritten.get(log) == number:
                del self._unwritten[log]


def _key_of(log: str) -> str:
    return f"{_FOLDER}/{log}{_SUFFIX}"
