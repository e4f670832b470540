"""Copying every key of an old ledger into an etcd that no coordinator uses yet.

Entries keep their numbers, so the new ledger is the old one to whoever still has a run open.
"""

import secrets
from base64 import b64decode
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from qshard.faults import fault_point
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.etcd.generation_record import (
    COPIER_KEY,
    RECORD_KEY,
    UnfinishedImportError,
    is_absent,
)
from qshard.storage.etcd.ledger import OWN_PREFIX, PART_BYTES, keys_under
from qshard.storage.etcd.old_ledger import StoredKeys

_BEGUN_KEY = b"copied"
"""Is never removed, so that a copy's first request changes nothing if it lands late or twice."""
_KEYS_PER_WRITE = 128
"""etcd's default limit for a transaction."""
_WRITERS = 4


def copy_into_empty(client: EtcdClient, old: StoredKeys) -> bool:
    """Copy all keys. False if etcd holds a ledger already, or has had its one copy.

    Raises `UnfinishedImportError` if it holds half of another copy.
    """
    token = secrets.token_hex(8).encode()
    is_ours = {"key": COPIER_KEY, "target": "VALUE", "result": "EQUAL", "value": token}

    def change_if(conditions: list[dict[str, Any]], changes: list[dict[str, Any]]) -> bool:
        """Make the changes, and tell whether this copy was under way."""
        read = {"request_range": {"key": COPIER_KEY}}
        request = {"compare": conditions, "success": changes, "failure": [read]}
        if "succeeded" in (answer := client.call("kv/txn", request)):
            return True
        copiers = answer["responses"][0]["response_range"].get("kvs", ())
        if any(b64decode(copier.get("value", "")) != token for copier in copiers):
            raise UnfinishedImportError
        return bool(copiers)

    def copy(keys: list[bytes]) -> None:
        puts = [_put(key, old.value(key)) for key in keys]
        fault_point("import.copying")
        if not change_if([is_ours], puts):
            raise UnfinishedImportError

    spans = {"key": RECORD_KEY}, {"key": _BEGUN_KEY}, keys_under(OWN_PREFIX)
    if not change_if([*map(is_absent, spans)], [_put(COPIER_KEY, token), _put(_BEGUN_KEY, token)]):
        return False
    with ThreadPoolExecutor(_WRITERS) as writers:
        list(writers.map(copy, _batches(old)))
    fault_point("import.copying")
    change_if([is_ours], [{"request_delete_range": {"key": COPIER_KEY}}])
    return True


def _put(key: bytes, value: bytes) -> dict[str, Any]:
    return {"request_put": {"key": key, "value": value}}


def _batches(old: StoredKeys) -> Iterator[list[bytes]]:
    batch: list[bytes] = []
    batch_bytes = 0
    for key in old.between(*keys_under(OWN_PREFIX).values()):
        size, _ = old.fingerprint(key) or (0, 0)
        if batch and (batch_bytes + size > PART_BYTES or len(batch) == _KEYS_PER_WRITE):
            yield batch
            batch, batch_bytes = [], 0
        batch.append(key)
        batch_bytes += size
    yield batch
