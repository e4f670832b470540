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
from qshard.storage.ledger import UnavailableError
from qshard.wire.cluster_file import BUCKET_SCHEME

Send: TypeAlias = Callable[[str, dict[str, Any]], dict[str, Any]]
"""Makes one request of S3's interface, by boto3's names. It may raise any `OSError`."""

TRIES = 4
_FIRST_PAUSE_S = 0.05
_PASSING = HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.CONFLICT, HTTPStatus.TOO_MANY_REQUESTS
_RACERS, _RACES = 4, 3


class RequestError(OSError):
    """A request has failed. Without a `status` no reply came, and it may still take effect."""

    def __init__(self, message: str, status: int = 0, code: str = "") -> None:
        super().__init__(message)
        self.status, self.code = status, code

    @property
    def is_refusal(self) -> bool:
        """Whether the same request would fail again."""
        is_callers = self.status // 100 in (3, 4) or self.status == HTTPStatus.NOT_IMPLEMENTED
        return is_callers and self.status not in _PASSING and self.code != "RequestTimeout"


class Stored(NamedTuple):
    data: bytes
    etag: str


class ObjectInfo(NamedTuple):
    size: int
    etag: str


class Bucket:
    """The objects under `s3://BUCKET/PREFIX`, by their keys within it.

    Any method may raise `UnavailableError`. It first repeats a request that has failed.
    """

    def __init__(self, url: str, send: Send, sleep: Callable[[float], None] = time.sleep) -> None:
        self.url, self._send, self._sleep = url, send, sleep
        self._name, _, self._prefix = f"{url}/".removeprefix(BUCKET_SCHEME).partition("/")

    def get(self, key: str) -> Stored | None:
        with disk_access("read", self.locate(key)):
            try:
                reply = self._repeat("get_object", Key=self._prefix + key)
            except RequestError as error:
                if error.code == "NoSuchKey":
                    return None
                raise
        return Stored(reply["Body"], reply["ETag"])

    def put(self, key: str, data: bytes | bytearray) -> None:
        """Store an object. It may land again later, so a key must always get the same data."""
        with disk_access("write", self.locate(key)):
            self._repeat("put_object", Key=self._prefix + key, Body=data)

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
                if has_lost or error.code == "NoSuchKey":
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
        """Remove all objects under `folder/`, with one request for each page of their listing."""
        for page in self._pages(folder):
            if keys := [{"Key": each["Key"]} for each in page.get("Contents", ())]:
                with disk_access("remove", self.locate(folder)):
                    reply = self._repeat("delete_objects", Delete={"Objects": keys, "Quiet": True})
                    for error in reply.get("Errors", ()):
                        raise RequestError(error["Message"])

    def locate(self, key: str) -> str:
        return f"{self.url}/{key}"

    def pause(self, attempt: int) -> None:
        """Wait before the try after this one, for a random time that doubles with each."""
        self._sleep(random.uniform(0, _FIRST_PAUSE_S * 2**attempt))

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
            for rule in self._repeat("get_bucket_lifecycle_configuration")["Rules"]:
                chosen = rule.get("Filter", rule)
                prefix = chosen.get("And", chosen).get("Prefix", "")
                expires = rule.get("Expiration", {}).keys() & {"Days", "Date"}
                is_here = self._prefix.startswith(prefix) or prefix.startswith(self._prefix)
                if expires and is_here and rule["Status"] == "Enabled":
                    found.append(f"its rule {rule.get('ID')!r} removes objects that runs need")
        return found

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
                if error.is_refusal:
                    raise
            self.pause(attempt)
        return send()


def is_refusal(error: UnavailableError) -> bool:
    """Tell whether a store has refused a request, so that waiting would not help."""
    cause = error.__cause__
    return (
        cause.is_refusal if isinstance(cause, RequestError) else isinstance(cause, PermissionError)
    )
