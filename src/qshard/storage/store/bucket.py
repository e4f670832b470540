"""Objects under one prefix of a bucket, and the conditional write that decides between writers."""

import random
import secrets
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from threading import Barrier
from typing import Any, NamedTuple, TypeAlias

from qshard.errors import InputError
from qshard.storage.disk import disk_access
from qshard.storage.failures import RequestError, sort_failure
from qshard.storage.ledger import UnavailableError
from qshard.wire.cluster_file import BUCKET_SCHEME

Send: TypeAlias = Callable[[str, dict[str, Any]], dict[str, Any]]
"""Makes one request of S3's interface, by boto3's names. It may raise any `OSError`."""

TRIES = 4
_FIRST_PAUSE_S, _MOST_DOUBLINGS = 0.05, 4
_TRIES_OF_A_DOUBTED_KEY = 16
"""With their pauses they take about 5 s."""
_RACERS, _RACES = 4, 3


class Stored(NamedTuple):
    data: bytes
    etag: str


class ObjectInfo(NamedTuple):
    size: int
    etag: str


class Bucket:
    """The objects under `s3://BUCKET/PREFIX`, by their keys within it.

    Any method may raise `UnavailableError`. It first repeats a request that has failed.
    `at_once` is the number of threads that may share the reading of many small objects.
    """

    def __init__(
        self, url: str, send: Send, sleep: Callable[[float], None] = time.sleep, at_once: int = 1
    ) -> None:
        self.url, self._send, self._sleep, self.at_once = url, send, sleep, at_once
        self._rotten: dict[str, str] = {}
        """The ETags of the objects that the server has been found not to hand out."""
        self._name, _, self._prefix = f"{url}/".removeprefix(BUCKET_SCHEME).partition("/")

    def get(self, key: str, tries: int = TRIES) -> Stored | None:
        with disk_access("read", self.locate(key)):
            try:
                reply = self._repeat("get_object", tries, Key=self._prefix + key)
            except RequestError as error:
                if sort_failure(error) == "absent":
                    return None
                raise
        return Stored(reply["Body"], reply["ETag"])

    def get_beside(self, key: str, *others: str) -> Stored | None:
        """Read an object. One that keeps failing, while one of the `others` answers, is rotten.

        A server with checksums of its own hands out no damaged bytes, and answers as it does under
        too much load. A rotten object is returned empty, with the ETag of its listing.
        """
        tries = TRIES
        for attempt in range(_TRIES_OF_A_DOUBTED_KEY):
            try:
                return self.get(key, tries)
            except UnavailableError as error:
                cause = error.__cause__
                has_answered = isinstance(cause, RequestError) and cause.status
                if not has_answered or sort_failure(error) != "unavailable":
                    raise
                if not any(map(self._answers, others)):
                    raise
            if key in self._rotten and self._rotten[key] == self.listed_etag(key):
                break
            self.pause(attempt)
            tries = 1
        etag = self._rotten[key] = self.listed_etag(key)
        return Stored(b"", etag)

    def was_rotten(self, key: str) -> bool:
        return key in self._rotten

    def put(self, key: str, data: bytes | bytearray, tries: int = TRIES) -> None:
        """Store an object. It may land again later, so a key must always get the same data."""
        with disk_access("write", self.locate(key)):
            self._repeat("put_object", tries, Key=self._prefix + key, Body=data)

    def swap(self, key: str, data: bytes, etag: str | None, tries: int = TRIES) -> str | None:
        """Replace the object that has this ETag, or with None create it. Return the new ETag.

        None means that the condition has failed. After that, as after an error, only a read shows
        whether the data is stored: an earlier try, or a proxy's, may have landed.
        """
        condition = {"IfMatch": etag} if etag else {"IfNoneMatch": "*"}
        request = {"Key": self._prefix + key, "Body": data, **condition}
        with disk_access("write", self.locate(key)):
            try:
                return str(self._repeat("put_object", tries, **request)["ETag"])
            except RequestError as error:
                has_lost = error.status in (HTTPStatus.PRECONDITION_FAILED, HTTPStatus.CONFLICT)
                if has_lost or sort_failure(error) == "absent":
                    return None
                raise

    def listing(self, folder: str) -> dict[str, ObjectInfo]:
        """List all objects under `folder/`, by the rest of their keys."""
        prefix = f"{self._prefix}{folder}/"
        return {
            each["Key"].removeprefix(prefix): ObjectInfo(each["Size"], each["ETag"])
            for page in self._pages(folder)
            for each in page.get("Contents", ())
        }

    def folders(self, folder: str) -> list[str]:
        """Name the folders directly under `folder/`."""
        pages = self._pages(folder, Delimiter="/")
        found = (each["Prefix"] for page in pages for each in page.get("CommonPrefixes", ()))
        return [prefix.split("/")[-2] for prefix in found]

    def delete(self, key: str) -> None:
        with disk_access("remove", self.locate(key)):
            self._repeat("delete_object", Key=self._prefix + key)

    def delete_all(self, folder: str) -> None:
        """Remove all objects under `folder/`, with one request for each page of their listing.

        What that request leaves is removed key by key, since older servers refuse its checksum.
        """
        for page in self._pages(folder):
            left = [{"Key": each["Key"]} for each in page.get("Contents", ())]
            with disk_access("remove", self.locate(folder)):
                try:
                    request = {"Objects": left, "Quiet": True}
                    left = left and self._repeat("delete_objects", Delete=request).get("Errors", [])
                except RequestError as error:
                    if sort_failure(error) != "refused":
                        raise
                for each in left:
                    self._repeat("delete_object", Key=each["Key"])

    def locate(self, key: str) -> str:
        return f"{self.url}/{key}"

    def pause(self, attempt: int) -> None:
        """Wait before the try after this one, for a random time that at first doubles."""
        self._sleep(random.uniform(0, _FIRST_PAUSE_S * 2 ** min(attempt, _MOST_DOUBLINGS)))

    def require_atomic_writes(self) -> None:
        """Refuse a server on which two conditional writes can both win.

        Only a race shows that: some servers test the condition first, and write afterwards.
        """
        with ThreadPoolExecutor(_RACERS) as racers:
            for _ in range(_RACES):
                key = f"races/{secrets.token_hex(8)}"
                try:
                    created = self._race(racers, key, None)
                    self._race(racers, key, created)
                finally:
                    with suppress(UnavailableError):
                        self.delete(key)

    def hazards(self) -> list[str]:
        """Warn of versioning, and of rules that expire objects here. Not all users may see them."""
        found = []
        with suppress(RequestError):
            if self._repeat("get_bucket_versioning").get("Status") == "Enabled":
                found.append("it keeps old versions, and so every entry that a step replaces")
        with suppress(RequestError):
            for rule in self._repeat("get_bucket_lifecycle_configuration").get("Rules", ()):
                chosen = rule.get("Filter", rule)
                prefix = chosen.get("And", chosen).get("Prefix", "")
                expires = rule.get("Expiration", {}).keys() & {"Days", "Date"}
                is_here = self._prefix.startswith(prefix) or prefix.startswith(self._prefix)
                if expires and is_here and rule["Status"] == "Enabled":
                    found.append(f"its rule {rule.get('ID')!r} removes objects that runs need")
        return found

    def _answers(self, key: str) -> bool:
        try:
            self.get(key)
        except UnavailableError:
            return False
        return True

    def listed_etag(self, key: str) -> str:
        """Find an object's ETag without reading it. It is empty if the listing has none."""
        with disk_access("list", self.locate(key)):
            page = self._repeat("list_objects_v2", Prefix=self._prefix + key)
        etags = {each["Key"]: str(each["ETag"]) for each in page.get("Contents", ())}
        return etags.get(self._prefix + key, "")

    def _race(self, racers: ThreadPoolExecutor, key: str, etag: str | None) -> str:
        """Have several write under one condition, and one more after them. Return the new ETag."""
        start = Barrier(_RACERS)

        def write(wait: Callable[[], object]) -> str | None:
            wait()
            return self.swap(key, secrets.token_bytes(16), etag)

        winners = list(filter(None, [*racers.map(write, [start.wait] * _RACERS), write(int)]))
        stored = self.get(key)
        if not stored or stored.etag == etag or winners not in ([], [stored.etag]):
            raise InputError(
                f"the server of {self.url} does not honour conditional writes: {len(winners)} of "
                f"{_RACERS + 1} rivals succeeded, where exactly one may. Two leaders could then "
                "overwrite each other's steps. Use a server that does, such as Amazon S3 or MinIO, "
                "or a shared folder"
            )
        return stored.etag

    def _pages(self, folder: str, **request: str) -> Iterator[dict[str, Any]]:
        while True:
            with disk_access("list", self.locate(folder)):
                page = self._repeat("list_objects_v2", Prefix=f"{self._prefix}{folder}/", **request)
            yield page
            if not page.get("IsTruncated"):
                return
            request["ContinuationToken"] = page["NextContinuationToken"]

    def _repeat(self, method: str, tries: int = TRIES, /, **request: Any) -> dict[str, Any]:
        send = partial(self._send, method, {"Bucket": self._name, **request})
        for attempt in range(tries - 1):
            try:
                return send()
            except RequestError as error:
                if sort_failure(error) != "unavailable":
                    raise
            self.pause(attempt)
        return send()
