"""The ledger in etcd. One transaction checks a log's next number, appends and trims."""

import re
import struct
from base64 import b64decode
from collections.abc import Callable, Collection, Iterable
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Protocol, TypeAlias

import xxhash

from qshard.errors import RefusedError
from qshard.faults import fault_point
from qshard.storage.disk import disk_access
from qshard.storage.envelope import is_intact
from qshard.storage.etcd.access import SiteClient
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.etcd.gate import GatedClient
from qshard.storage.etcd.generation_record import RECORD_KEY, is_absent
from qshard.storage.etcd.majority import Majority
from qshard.storage.etcd.voters import Voters
from qshard.storage.ledger import (
    KEPT_ENTRIES,
    NESTED,
    FencedError,
    HighWaterMark,
    UnavailableError,
    checked_name,
    is_name,
)

OWN_PREFIX = "/qshard"
QUOTA_BYTES = 8 << 30
"""Of the cluster's own etcd."""
PART_BYTES = 512 << 10
"""Well under etcd's default limit of 1.5 MiB a request."""

_HEAD = struct.Struct("<16sI")
"""Before a value's first part: the hash of all parts, and how many there are."""
_FULLEST_SHARE = 0.75
_READ_TRIES = 10
_MEMBER_S = 10.0
_RUN_KEY = re.compile(rf"{OWN_PREFIX}/(?:next/)?runs/([^/]+)")
_ITEM_KEY = re.compile(
    rf"{OWN_PREFIX}/(?P<log>\w+/[^/]+(/{NESTED}\w+)?)(/parts)?"
    "/(?P<kind>log|objects)/(?P<item>[^/]+)"
)

EtcdCall: TypeAlias = Callable[[str, dict[str, Any]], Any]


class Keys(Protocol):
    """What a log needs of etcd: a client, the majority of its members, or their stored copies."""

    endpoints: tuple[str, ...]

    def call(self, method: str, request: dict[str, Any]) -> Any: ...

    def call_member(
        self, member: int, method: str, request: dict[str, Any], timeout_s: float
    ) -> Any: ...


class _AnyMember:
    """The `Keys` of members that have all just been given the same values. None is awaited."""

    endpoints: tuple[str, ...] = ()

    def __init__(self, client: EtcdClient) -> None:
        self.call, self.call_member = client.call, client.call_member


class KeyPlace(NamedTuple):
    """The entry or object that a key holds, or holds a part of."""

    log: str
    kind: str
    """Either "log" or "objects"."""
    item: str


class EtcdLog:
    """A `Log` in etcd.

    With the `gate` of a `GatedClient`, it writes only to the generation whose entries it has read.
    """

    def __init__(
        self,
        client: Keys,
        prefix: str,
        name: str,
        gate: bytes = b"",
        require_room: Callable[[], None] = lambda: None,
    ) -> None:
        self.damaged_copies: dict[int, str] = {}
        self.inode: int | None = None
        self.require_room = require_room
        self._client, self._gate = client, gate
        self._pin: dict[str, bytes] = {}
        """Goes into each write, to tie it to the generation in which the log was last read."""
        self._prefix, self._name = prefix, name
        self._next_key = f"{prefix}/next/{name}".encode()
        self._root = f"{prefix}/{name}"
        self._has_entries = False
        """From then on a log that has gone was deleted, and no write leaves anything there."""
        self._counter_before: dict[int, bytes | None] = {}
        """What the counter was when the log was last read, by the number that was next then."""

    def require_right_to_write(self) -> None:
        """Do nothing, since one right covers all runs."""

    def append(self, number: int, data: bytes) -> bool:
        key, where = self.locate(number), {"number": number, "of_run": int(NESTED in self._name)}
        with disk_access("write", key):
            fault_point("ledger.writing", **where)
            head = self._write_parts(key, data)
            fault_point("ledger.placing", **where)
            counter = self._counter_before.get(number, b"%d" % number if number else None)
            is_next = is_absent({"key": self._next_key})
            if counter is not None:
                is_next = {"key": self._next_key, "target": "VALUE", "value": counter}
            changes = [
                {"request_put": {"key": self._next_key, "value": b"%d" % (number + 1)}},
                {"request_put": {"key": key.encode(), "value": head}},
            ]
            if number >= KEPT_ENTRIES:
                first, kept = self.locate(0), self.locate(number - KEPT_ENTRIES + 1)
                changes += [
                    {"request_delete_range": _span(first, kept)},
                    {"request_delete_range": _span(self._parts_of(first), self._parts_of(kept))},
                ]
            is_placed = self._place(key, head, is_next, changes)
            fault_point("ledger.written", **where)
        self._has_entries |= is_placed
        return is_placed

    def entries(self) -> dict[int, bytes]:
        """Read the entries, so that the number after the last can always be appended.

        A last entry that only the counter shows is given as empty, and so as damaged.
        """
        found = self._read(self._read_entries, f"{self._root}/log")
        counter = found.pop(self._next_key.decode(), None)
        generation = found.pop(self._gate.decode(), None)
        following = count_of(counter or b"")
        stored = {int(key[-12:]): data for key, data in found.items()}
        own = own_entries(stored, following, lambda number: is_intact(number, stored[number]))
        entries = {number: stored[number] for number in own}
        if entries and max(entries) < following - 1:
            entries[following - 1] = b""
        self._pin = {"gate_value": generation} if generation else {}
        self._counter_before = {max(entries, default=-1) + 1: counter}
        self._has_entries |= bool(entries) and counter is not None
        return entries

    def put(self, name: str, data: bytes, twice: bool = False) -> None:
        """Store an object once, since each member has a copy in any case."""
        key = self.locate(name)
        self._put(key, self._write_parts(key, data))

    def get(self, name: str) -> bytes | None:
        key = self.locate(name)
        return self._read(partial(self._read_object, key), key).get(key)

    def sync_objects(self) -> None:
        """etcd shows only what is committed."""

    def damaged_copy(self, name: str) -> None:
        """A read passes over a member whose copy is damaged."""

    def discard(self, name: str) -> None:
        key = self.locate(name)
        self._remove([{"key": key.encode()}, keys_under(self._parts_of(key))])

    def has_objects(self) -> bool:
        first = {**keys_under(f"{self._root}/objects"), "keys_only": True, "limit": 1}
        return bool(_values(self._client.call("kv/range", first)))

    def discard_objects(self) -> None:
        objects = f"{self._root}/objects"
        self._remove([keys_under(objects), keys_under(self._parts_of(objects))])

    def drop_copies(self, of_objects: bool) -> None:
        """Do nothing, since the copies are the members' own."""

    def nested(self, identity: str) -> "EtcdLog":
        name = f"{self._name}/{checked_name(NESTED + identity)}"
        return EtcdLog(self._client, self._prefix, name, self._gate, self.require_room)

    def nested_identities(self) -> list[str]:
        answer = self._client.call("kv/range", keys_under(self._next_key.decode()))
        return [key.rpartition(NESTED)[2] for key in _values(answer)]

    def remove_nested(self, identity: str) -> None:
        log = self.nested(identity)
        self._remove([{"key": log._next_key}, keys_under(log._root)])

    def discard_shards(self, identities: tuple[str, ...]) -> None:
        """Do nothing, since only a folder can have shards."""

    def locate(self, item: int | str) -> str:
        if isinstance(item, int):
            return f"{self._root}/log/{item:012d}"
        return f"{self._root}/objects/{checked_name(item)}"

    def _place(self, key: str, head: bytes, is_next: dict[str, Any], changes: list[Any]) -> bool:
        """Make the changes if the counter allows. True if `key` then has this head."""
        read = {"key": key.encode()}
        try:
            answer = self._write([is_next], changes, failure=[{"request_range": read}])
        except FencedError:  # An earlier try may have been committed, and imported.
            return _values(self._client.call("kv/range", read)).get(key) == head
        if answer.get("succeeded"):
            return True
        return _values(answer["responses"][0]["response_range"]).get(key) == head

    def _write(self, compare: list[Any], success: list[Any], **more: Any) -> Any:
        request = {"compare": compare, "success": success, **more, **self._pin}
        return self._client.call("kv/txn", request)

    def _put(self, key: str, value: bytes) -> None:
        exists = {"key": self._next_key, "target": "VERSION", "result": "GREATER", "version": 0}
        put = {"request_put": {"key": key.encode(), "value": value}}
        self._write([exists] * self._has_entries, [put])

    def _remove(self, spans: list[dict[str, bytes]]) -> None:
        self._write([], [{"request_delete_range": span} for span in spans])

    def _parts_of(self, key: str) -> str:
        return f"{self._root}/parts{key.removeprefix(self._root)}"

    def _part_key(self, key: str, data_hash: bytes, part: int) -> str:
        """Name a part with the hash, so that rivals for one key do not overwrite each other."""
        return f"{self._parts_of(key)}/{data_hash.hex()}/{part}"

    def _write_parts(self, key: str, data: bytes) -> bytes:
        """Store all parts but the first, and return the value for `key` itself."""
        data_hash = xxhash.xxh3_128_digest(data)
        starts = range(0, len(data), PART_BYTES)
        for part, start in enumerate(starts[1:], 1):
            self._put(self._part_key(key, data_hash, part), data[start : start + PART_BYTES])
        return _HEAD.pack(data_hash, len(starts)) + data[:PART_BYTES]

    def _read(
        self, read: Callable[[EtcdCall], tuple[dict[str, bytes], bool]], what: str
    ) -> dict[str, bytes]:
        """`read` returns values by key, and whether they are whole.

        They may have been trimmed while they were read, or be damaged on one member. Values that
        are wrong on every member are returned, and their envelopes' checksums name them.
        """
        for _ in range(_READ_TRIES):
            found, is_whole = read(self._client.call)
            if is_whole:
                return found
        silent = []
        for member, endpoint in enumerate(self._client.endpoints):
            try:
                other, is_whole = read(
                    partial(self._client.call_member, member, timeout_s=_MEMBER_S)
                )
            except UnavailableError:
                silent.append(endpoint)
                continue
            if is_whole:
                return other
        if silent:
            raise UnavailableError(
                f"{what} is damaged on every etcd member that answers. "
                f"Start {', '.join(silent)}, which may hold an intact copy"
            )
        return found

    def _read_object(self, key: str, call: EtcdCall) -> tuple[dict[str, bytes], bool]:
        def read(key: str) -> dict[str, bytes]:
            return _values(call("kv/range", {"key": key.encode()}))

        return self._joined(read(key), lambda part: read(part).get(part))

    def _read_entries(self, call: EtcdCall) -> tuple[dict[str, bytes], bool]:
        """Read the entries, the counter and the gate at one instant, as each commit drops parts."""
        log = f"{self._root}/log"
        spans = [{"key": self._next_key}, keys_under(log), keys_under(self._parts_of(log))]
        spans += [{"key": self._gate}] if self._gate else []
        answer = call("kv/txn", {"success": [{"request_range": span} for span in spans]})
        ranges = (_values(each["response_range"]) for each in answer["responses"])
        counter, heads, parts, *gates = ranges
        following = count_of(counter.get(self._next_key.decode(), b""))
        kept = set(map(self.locate, range(max(0, following - KEPT_ENTRIES), following)))
        numbered = {key: head for key, head in heads.items() if key[-12:].isdecimal()}
        found, is_whole = self._joined(numbered, parts.get)
        for key, values in zip((self._next_key, self._gate), (counter, *gates), strict=False):
            found.update((key.decode(), value) for value in values.values())
        return found, is_whole and heads.keys() == kept

    def _joined(
        self, heads: dict[str, bytes], read_part: Callable[[str], bytes | None]
    ) -> tuple[dict[str, bytes], bool]:
        found = {}
        for key, head in heads.items():
            data_hash, count = _HEAD.unpack_from(head.ljust(_HEAD.size))
            parts = [head[_HEAD.size :]]
            while len(parts) < count and parts[-1]:
                parts.append(read_part(self._part_key(key, data_hash, len(parts))) or b"")
            found[key] = b"".join(parts)
        return found, all(
            heads[key].startswith(xxhash.xxh3_128_digest(found[key])) for key in heads
        )


class EtcdLedger:
    """A `Ledger` in etcd.

    With `voters` it is the cluster's own: its endpoints are members, and its quota `QUOTA_BYTES`.
    """

    high_water_file: Path | None = None

    def __init__(
        self,
        client: EtcdClient,
        prefix: str,
        voters: Voters | None = None,
    ) -> None:
        self._client, self._voters = client, voters
        self._gate = client.gate if isinstance(client, GatedClient) else b""
        is_voted = len(client.endpoints) > 1
        self._keys: Keys = Majority(client, voters) if voters and is_voted else client
        self._prefix = prefix.rstrip("/")

    @classmethod
    def being_founded(cls, client: EtcdClient) -> "EtcdLedger":
        """Open a new generation. A missing member cannot hold a better copy of a damaged value."""
        ledger = cls(client, OWN_PREFIX)
        ledger._keys = _AnyMember(client)
        return ledger

    def run_log(self, name: str) -> EtcdLog:
        name = f"runs/{checked_name(name)}"
        return EtcdLog(self._keys, self._prefix, name, self._gate, self._require_room)

    def cluster_log(self, name: str) -> EtcdLog:
        return EtcdLog(self._keys, self._prefix, f"cluster/{checked_name(name)}", self._gate)

    def run_logs(self) -> dict[str, int]:
        folder = f"{self._prefix}/next/runs"
        counters = _values(self._keys.call("kv/range", keys_under(folder))).items()
        names = {key.removeprefix(f"{folder}/"): text for key, text in counters}
        return {
            n: int(text) - 1 if text.isdigit() else 0 for n, text in names.items() if "/" not in n
        }

    def forget_lost_names(self, names: Iterable[str]) -> None:
        """Do nothing, since etcd's logs go back only all together."""

    def raise_tallies(self) -> None:
        """Do nothing, for the same reason."""

    def lower_tallies(self) -> None:
        """Do nothing, for the same reason."""

    def log_ends(self) -> dict[Path, int | None]:
        return {}

    def free_bytes(self) -> None:
        """Return nothing, since each member has a disk of its own."""

    def high_water(self) -> HighWaterMark:
        """A linearizable read shows that an entry of its term is committed.

        The status may come from another member, so it must have got as far as that read.
        """
        for _ in range(_READ_TRIES):
            read = self._client.call("kv/range", {"key": b"health"})["header"]
            status = self._client.call("maintenance/status", {})
            is_as_far = int(status["header"]["revision"]) >= int(read["revision"])
            if is_as_far and status["raftTerm"] == read["raft_term"]:
                return int(read["raft_term"]), int(status["raftAppliedIndex"])
        raise UnavailableError("etcd keeps changing its leader")

    def fingerprint(self) -> str:
        return self._client.identity() if isinstance(self._client, SiteClient) else ""

    def prefer(self, fingerprint: str) -> None:
        if isinstance(self._client, SiteClient):
            self._client.prefer(fingerprint)

    def close(self) -> None:
        self._client.close()
        if self._voters:
            self._voters.close()

    def _require_room(self) -> None:
        """A full etcd takes no write at all, and a deletion begins with one."""
        if not self._voters:
            return
        used = int(self._client.call("maintenance/status", {})["dbSizeInUse"])
        if used > _FULLEST_SHARE * QUOTA_BYTES:
            raise RefusedError(
                f"refused: the ledger holds {used / QUOTA_BYTES:.0%} of etcd's quota, and the rest "
                "is kept for the runs that it has. Remove finished ones with qshard delete"
            )


def run_name_in(key: bytes) -> str:
    """The name under which a key of the cluster's own etcd lies. Empty if it is no run's."""
    found = _RUN_KEY.match(key.decode(errors="replace"))
    return found[1] if found and is_name(found[1]) else ""


def place_of(key: bytes) -> KeyPlace | None:
    """Take apart a key of the cluster's own etcd. None if it is no entry's or object's."""
    found = _ITEM_KEY.match(key.decode(errors="replace"))
    return KeyPlace(**found.groupdict()) if found else None


def count_of(counter: bytes) -> int:
    """Read a log's counter, which is its next number. One that is no number gives 0."""
    return int(counter) if counter.isdigit() else 0


def own_entries(numbers: Collection[int], count: int, is_sound: Callable[[int], bool]) -> list[int]:
    """Leave out the entries beyond a log's counter that a damaged key has put there.

    The counter has no checksum, and an entry's does not cover its log. So a sound one counts
    against the counter, but only if the log shows that it was appended: that drops the oldest.
    """
    is_trimmed = not all(number in numbers for number in range(max(0, count - KEPT_ENTRIES), count))
    return [
        number
        for number in numbers
        if number < count
        or ((is_trimmed or not count or number < KEPT_ENTRIES) and is_sound(number))
    ]


def matches_own_hash(value: bytes) -> bool:
    """Tell whether a key's value is intact and has no further parts."""
    return value.startswith(xxhash.xxh3_128_digest(value[_HEAD.size :]))


def is_intact_key(keys: Keys, key: bytes) -> bool:
    """Whether the value that has this key, or that has a part with it, matches its hash."""
    text = key.decode(errors="replace")
    if not (place := place_of(key)):
        value = _values(keys.call("kv/range", {"key": key})).get(text, b"")
        return key == RECORD_KEY and matches_own_hash(value)
    log = EtcdLog(keys, OWN_PREFIX, place.log)
    heads, is_whole = log._read_object(f"{log._root}/{place.kind}/{place.item}", keys.call)
    item = int(place.item) if place.kind == "log" and place.item.isdecimal() else place.item
    return is_whole and any(is_intact(item, data) for data in heads.values())


def _span(start: str, stop: str) -> dict[str, bytes]:
    return {"key": start.encode(), "range_end": stop.encode()}


def keys_under(folder: str) -> dict[str, bytes]:
    """The character after "/" is "0"."""
    return _span(f"{folder}/", f"{folder}0")


def _values(answer: Any) -> dict[str, bytes]:
    pairs = answer.get("kvs", ())
    return {
        b64decode(pair.get("key", "")).decode(errors="replace"): b64decode(pair.get("value", ""))
        for pair in pairs
    }
