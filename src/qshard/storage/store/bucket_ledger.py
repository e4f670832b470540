"""A store's ledger in a bucket. `docs/internals/formats.md` lists the keys."""

import hashlib
import os
from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import TypeVar

from qshard.errors import QshardError
from qshard.faults import Where, fault_point
from qshard.storage.disk import disk_access, is_full_disk
from qshard.storage.envelope import DAMAGED, is_intact
from qshard.storage.ledger import (
    LEASE_LOG,
    NESTED,
    NO_COPY,
    OTHER_IS_INTACT,
    STORE_LABEL,
    FencedError,
    UnavailableError,
    UnreadableError,
    checked_name,
    is_name,
)
from qshard.storage.store.bucket import Bucket
from qshard.storage.store.bucket_tallies import BucketTallies
from qshard.storage.store.folder import RESERVE_BYTES, RESERVE_FILE
from qshard.storage.store.head import CLOSED, COPY, HEAD, Head

T = TypeVar("T")

_HASH_DIGITS = 64
_TRIES_OF_AN_OBJECT = 7
"""An import or a return to an audit writes thousands in a row."""


class BucketLog:
    """A `Log` whose objects and nested logs are under `folder`, and its head under `heads`.

    A name's or a run's belongs to a `store`. Any other reads only its head, while that is intact.
    """

    def __init__(
        self, bucket: Bucket, folder: str, heads: str, store: "BucketStore | None" = None
    ) -> None:
        self.damaged_copies: dict[int, str] = {}
        self.inode: int | None = None
        self._bucket, self._folder, self._head = bucket, folder, Head(bucket, heads)
        self.reads_at_once = bucket.at_once
        self._objects, self._heads, self._store = f"{folder}/objects", heads, store

    def require_room(self) -> None:
        """Do nothing, since anyone can make room in a bucket."""

    def require_right_to_write(self) -> None:
        """Do nothing, since one right covers all runs."""

    def append(self, number: int, data: bytes) -> bool:
        name = self._folder.rpartition("/")[2]
        where: Where = {"number": number, "log": name, "of_run": int(NESTED in name)}
        with disk_access("write", self.locate(number)):
            fault_point("ledger.writing", **where)
            fault_point("ledger.placing", **where)
            if is_placed := self._with_reserve(partial(self._head.append, number, data)):
                if self._store:
                    self._store.tallies.note_written(self._heads, number)
                fault_point("ledger.written", **where)
        return is_placed

    def entries(self) -> dict[int, bytes]:
        if not self._store:
            return self._head.read()
        reached = self._store.tallies.read(self._heads)
        entries, fault = self._head.read_both(reached)
        self.damaged_copies = {max(entries): fault} if fault else {}
        if not entries:
            self._store.require_label()
        is_name_log = self._heads != self._folder  # A run's log is emptied when it is deleted.
        if (newest := max(entries, default=-1)) < reached and (entries or is_name_log):
            raise self._store.tallies.refusal(self._heads, reached, newest)
        if (intact := max(filter(entries.get, entries), default=-1)) > reached:
            self._store.tallies.note_read(self._heads, intact)
        return entries

    def put(self, name: str, data: bytes, twice: bool = False) -> None:
        for key in self._keys_of(name)[: 1 + twice]:
            self._with_reserve(partial(self._bucket.put, key, data, _TRIES_OF_AN_OBJECT))
        if self._head.is_closed():
            self.discard(name)
            raise UnavailableError(f"cannot write {self.locate(name)}: its run has been deleted")

    def get(self, name: str) -> bytes | None:
        key, copy_key = self._keys_of(name)
        first = self._read(key)
        if first is not None and is_intact(name, first):
            return first
        copy = self._read(copy_key)
        if first == copy == b"" and self._bucket.was_rotten(key):
            raise UnreadableError(f"cannot read {self.locate(name)}, nor its copy")
        return first if copy is None else copy

    def sync_objects(self) -> None:
        """Do nothing, since a bucket shows only what it has stored."""

    def damaged_copy(self, name: str) -> str | None:
        first, copy = map(self._read, self._keys_of(name))
        is_first_intact, is_copy_intact = (is_intact(name, data or b"") for data in (first, copy))
        if is_first_intact == is_copy_intact:
            return None
        if is_copy_intact:
            fault = "is missing" if first is None else DAMAGED
            return f"{self.locate(name)} {fault}, but its copy {OTHER_IS_INTACT}"
        if copy is None:
            return f"{self.locate(name)} {NO_COPY}"
        return f"{self.locate(name)}.copy {DAMAGED}, but {name} {OTHER_IS_INTACT}"

    def discard(self, name: str) -> None:
        for key in reversed(self._keys_of(name)):
            self._bucket.delete(key)

    def has_objects(self) -> bool:
        return any(len(name) == _HASH_DIGITS for name in self._bucket.listing(self._objects))

    def discard_objects(self) -> None:
        for name in self._bucket.listing(self._objects):
            self._bucket.delete(f"{self._objects}/{name}")

    def drop_copies(self, of_objects: bool) -> None:
        """Do nothing, since a deletion's entry takes the place of a larger one."""

    def nested(self, identity: str) -> "BucketLog":
        folder = f"{self._folder}/{checked_name(NESTED + identity)}"
        return BucketLog(self._bucket, folder, folder, self._store)

    def nested_identities(self) -> list[str]:
        folders = {
            key.partition("/")[0]
            for key, listed in self._bucket.listing(self._folder).items()
            if not (key.endswith((HEAD, COPY)) and listed.size == len(CLOSED))
        }
        return sorted(name.removeprefix(NESTED) for name in folders if name.startswith(NESTED))

    def remove_nested(self, identity: str) -> None:
        own = self.nested(identity)
        own._head.close()
        own.discard_objects()
        if self._store:
            self._store.tallies.remove(own._heads)

    def discard_shards(self, identities: tuple[str, ...]) -> None:
        """Do nothing, since only a folder can have any."""

    def locate(self, item: int | str) -> str:
        if isinstance(item, int):
            return self._head.locate(item)
        return self._bucket.locate(self._keys_of(item)[0])

    def _with_reserve(self, write: Callable[[], T]) -> T:
        """Make a write. If the bucket is full, repeat it in the reserve's room."""
        try:
            return write()
        except UnavailableError as error:
            if not is_full_disk(error):
                raise
        self._bucket.delete(RESERVE_FILE)
        return write()

    def _keys_of(self, name: str) -> tuple[str, str]:
        key = f"{self._objects}/{checked_name(name)}"
        return key, f"{key}.copy"

    def _read(self, key: str) -> bytes | None:
        twin = key.removesuffix(".copy") if key.endswith(".copy") else f"{key}.copy"
        stored = self._bucket.get_beside(key, twin, *self._head.keys)
        return stored.data if stored else None


class BucketStore:
    """A `StoreLedger` in a bucket. Names have their heads apart, so one listing finds them all."""

    high_water_file: Path | None = None

    def __init__(self, bucket: Bucket, identity: str) -> None:
        self._bucket, self._identity, self._label = bucket, identity, f"{identity}\n".encode()
        self.tallies = BucketTallies(bucket)
        self._newest: dict[str, tuple[list[str], int]] = {}
        """For each name, the ETags of its head and copy, and its newest entry's number then."""

    def run_log(self, name: str) -> BucketLog:
        return BucketLog(self._bucket, f"runs/{checked_name(name)}", f"names/{name}", self)

    def cluster_log(self, name: str) -> BucketLog:
        folder = f"cluster/{checked_name(name)}"
        return BucketLog(self._bucket, folder, folder)

    def run_logs(self) -> dict[str, int]:
        etags: defaultdict[str, list[str]] = defaultdict(list)
        for key, listed in self._bucket.listing("names").items():
            name, _, rest = key.partition("/")
            if is_name(name) and rest in (HEAD, COPY):
                etags[name].append(listed.etag)
        for name, now in etags.items():
            if name not in self._newest or self._newest[name][0] != now:
                try:
                    entries = Head(self._bucket, f"names/{name}").read()
                except UnavailableError:
                    self.read_label()  # If that fails too, so would the other names.
                    now, entries = [], {}  # Whoever reads the run is told why.
                self._newest[name] = now, max(entries, default=-1)
        return {name: self._newest[name][1] for name in etags}

    def forget_lost_names(self, names: Iterable[str]) -> None:
        for name in names:
            if not Head(self._bucket, heads := f"names/{name}").read():
                self.tallies.remove(heads)

    def raise_tallies(self) -> None:
        """Do nothing, since a log's end is noted whenever it is read."""

    def lower_tallies(self) -> None:
        for heads in self.tallies.logs():
            if self.tallies.read(heads) > max(Head(self._bucket, heads).read(), default=-1):
                self.tallies.remove(heads)

    def confirm_writes(self) -> None:
        """Some servers take a conditional write to a key that is missing, as in an emptied bucket.

        The leader must then end, or it would report those entries once the objects are back.
        """
        self.require_label(FencedError)
        self.tallies.write()

    def require_label(self, kind: type[QshardError] = UnavailableError) -> None:
        if self.read_label() != self._identity:
            raise kind(f"{self._bucket.url} is not the cluster's store. Has it lost its objects?")

    def is_of_other_kind(self) -> bool:
        keys = {f"log/{name}" for name in self._bucket.listing(f"cluster/{LEASE_LOG}/log")}
        return bool(keys) and keys.isdisjoint((HEAD, COPY))

    def free_bytes(self) -> None:
        """Return nothing, since a bucket has no size."""

    def close(self) -> None:
        """Do nothing, since the connections belong to the process."""

    def read_label(self) -> str | None:
        """A rotten label is written again, if its ETag shows that it was this cluster's."""
        stored = self._bucket.get_beside(STORE_LABEL, f"cluster/{LEASE_LOG}/{HEAD}")
        if not stored or stored.data or not self._bucket.was_rotten(STORE_LABEL):
            return stored.data.decode(errors="replace").strip() if stored else None
        if stored.etag.strip('"') != hashlib.md5(self._label, usedforsecurity=False).hexdigest():
            raise UnavailableError(
                f"cannot read {self._bucket.locate(STORE_LABEL)}. If that lasts, put the cluster "
                "file's `identity` in it"
            )
        self._bucket.swap(STORE_LABEL, self._label, stored.etag)
        return self._identity

    def keep_reserve(self) -> None:
        """Set the ledger's room aside, if it is not. Raises `UnavailableError` if it is lacking."""
        if not self._bucket.listed_etag(RESERVE_FILE):
            self._bucket.put(RESERVE_FILE, os.urandom(RESERVE_BYTES))

    def write_label(self) -> None:
        self._bucket.swap(STORE_LABEL, self._label, None)

    def require_atomic_writes(self) -> None:
        self._bucket.require_atomic_writes()

    def hazards(self) -> list[str]:
        return self._bucket.hazards()
