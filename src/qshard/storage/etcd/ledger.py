"""The ledger in etcd. One transaction checks a log's next number, appends and trims."""

import struct
from base64 import b64decode
from collections.abc import Callable
from functools import partial
from typing import Any

import xxhash

from qshard.faults import fault_point
from qshard.storage.disk import disk_access
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.ledger import KEPT_ENTRIES, NOWHERE, Position, checked_name

PART_BYTES = 512 << 10
"""Well under etcd's default limit of 1.5 MiB a request."""

_HEAD = struct.Struct("<16sI")
"""Before a value's first part: the hash of all parts, and how many there are."""
_READ_TRIES = 10


class EtcdLog:
    def __init__(self, client: EtcdClient, prefix: str, name: str) -> None:
        self._client = client
        self._next_key = f"{prefix}/next/{name}".encode()
        self._root = f"{prefix}/{name}"
        self._last_revision: dict[int, str] = {}
        """Of the entry that this object wrote last, unless it has read the log since."""

    def append(self, number: int, data: bytes) -> bool:
        key = self.locate(number)
        with disk_access("write", key):
            fault_point("ledger.writing", number=number)
            head = self._write_parts(key, data)
            fault_point("ledger.placing", number=number)
            is_next: dict[str, Any] = {"target": "VALUE", "value": b"%d" % number}
            if number == 0:
                is_next = {"target": "VERSION", "version": 0}
            elif revision := self._last_revision.get(number - 1):
                # The log may have been deleted, and another begun with as many entries.
                is_next = {"target": "MOD", "mod_revision": revision}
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
            answer = self._client.call(
                "kv/txn",
                {
                    "compare": [{"key": self._next_key, "result": "EQUAL", **is_next}],
                    "success": changes,
                    "failure": [{"request_range": {"key": key.encode()}}],
                },
            )
            fault_point("ledger.written", number=number)
        if answer.get("succeeded"):
            self._last_revision = {number: answer["header"]["revision"]}
            return True
        return _values(answer["responses"][0]["response_range"]).get(key) == head

    def entries(self) -> dict[int, bytes]:
        self._last_revision = {}
        found = self._read(_under(f"{self._root}/log"))
        return {int(key.rpartition("/")[2]): data for key, data in found.items()}

    def put(self, name: str, data: bytes) -> None:
        key = self.locate(name)
        self._client.call("kv/put", {"key": key.encode(), "value": self._write_parts(key, data)})

    def get(self, name: str) -> bytes | None:
        key = self.locate(name)
        return self._read({"key": key.encode()}).get(key)

    def discard(self, name: str) -> None:
        key = self.locate(name)
        self._remove([{"key": key.encode()}, _under(self._parts_of(key))])

    def deleter(self) -> Callable[[], None]:
        """For the log that is there now, and no later one."""
        counter = {"key": self._next_key}
        if not (found := self._client.call("kv/range", counter).get("kvs")):
            return lambda: None
        is_same = {"target": "CREATE", "create_revision": found[0]["create_revision"]}
        return partial(self._remove, [counter, _under(self._root)], counter | is_same)

    def locate(self, item: int | str) -> str:
        if isinstance(item, int):
            return f"{self._root}/log/{item:012d}"
        return f"{self._root}/objects/{checked_name(item)}"

    def _remove(self, spans: list[dict[str, bytes]], *conditions: dict[str, Any]) -> None:
        removals = [{"request_delete_range": span} for span in spans]
        self._client.call("kv/txn", {"compare": conditions, "success": removals})

    def _parts_of(self, key: str) -> str:
        return f"{self._root}/parts{key.removeprefix(self._root)}"

    def _part_key(self, key: str, data_hash: bytes, part: int) -> str:
        """With the hash, so that rivals for one key do not overwrite each other's parts."""
        return f"{self._parts_of(key)}/{data_hash.hex()}/{part}"

    def _write_parts(self, key: str, data: bytes) -> bytes:
        """Store all parts but the first, and return the value for `key` itself."""
        data_hash = xxhash.xxh3_128_digest(data)
        starts = range(0, len(data), PART_BYTES)
        for part, start in enumerate(starts[1:], 1):
            part_key = self._part_key(key, data_hash, part).encode()
            self._client.call(
                "kv/put", {"key": part_key, "value": data[start : start + PART_BYTES]}
            )
        return _HEAD.pack(data_hash, len(starts)) + data[:PART_BYTES]

    def _read(self, span: dict[str, bytes]) -> dict[str, bytes]:
        """A value may be trimmed while it is read, or be damaged on one member: then ask another.

        One that stays wrong is returned, and its envelope's checksum names it.
        """
        found = {}
        for _ in range(_READ_TRIES):
            answer = self._client.call("kv/range", span)
            heads = _values(answer)
            found = {key: self._joined(key, head) for key, head in heads.items()}
            if all(heads[key].startswith(xxhash.xxh3_128_digest(found[key])) for key in heads):
                break
            self._client.prefer_another_member()
        return found

    def _joined(self, key: str, head: bytes) -> bytes:
        data_hash, count = _HEAD.unpack_from(head.ljust(_HEAD.size))
        parts = [head[_HEAD.size :]]
        while len(parts) < count and parts[-1]:
            part_key = self._part_key(key, data_hash, len(parts))
            answer = self._client.call("kv/range", {"key": part_key.encode()})
            parts.append(_values(answer).get(part_key, b""))
        return b"".join(parts)


class EtcdLedger:
    def __init__(self, client: EtcdClient, prefix: str) -> None:
        self._client = client
        self._prefix = prefix.rstrip("/")

    def run_log(self, name: str) -> EtcdLog:
        return EtcdLog(self._client, self._prefix, f"runs/{checked_name(name)}")

    def cluster_log(self, name: str) -> EtcdLog:
        return EtcdLog(self._client, self._prefix, f"cluster/{checked_name(name)}")

    def run_names(self) -> list[str]:
        answer = self._client.call("kv/range", _under(f"{self._prefix}/next/runs"))
        return [key.rpartition("/")[2] for key in _values(answer)]

    def deleter_of(self, name: str) -> Callable[[], None]:
        return self.run_log(name).deleter()

    def position(self) -> Position:
        # A linearizable read shows that an entry of its term is committed.
        term = self._client.call("kv/range", {"key": b"health"})["header"]["raft_term"]
        status = self._client.call("maintenance/status", {})
        return (int(term), int(status["raftIndex"])) if status["raftTerm"] == term else NOWHERE

    def close(self) -> None:
        self._client.close()


def _span(start: str, stop: str) -> dict[str, bytes]:
    return {"key": start.encode(), "range_end": stop.encode()}


def _under(folder: str) -> dict[str, bytes]:
    """The character after "/" is "0"."""
    return _span(f"{folder}/", f"{folder}0")


def _values(answer: Any) -> dict[str, bytes]:
    pairs = answer.get("kvs", ())
    return {b64decode(pair["key"]).decode(): b64decode(pair.get("value", "")) for pair in pairs}
