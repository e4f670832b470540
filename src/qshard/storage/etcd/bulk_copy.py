"""Copying every key of an old ledger into an etcd that no coordinator uses yet.

Entries keep their numbers, so the new ledger is the old one to whoever still has a run open.
"""

import secrets
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from qshard.faults import fault_point
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.etcd.generation_record import RECORD_KEY
from qshard.storage.etcd.ledger import OWN_PREFIX, PART_BYTES, keys_under
from qshard.storage.etcd.old_ledger import StoredKeys
from qshard.storage.ledger import UnavailableError

COPIER_KEY = b"/copying"
"""Holds a random token of the copy that is under way. Only that copy's writes take effect."""

_KEYS_PER_WRITE = 128
"""etcd's default limit for a transaction."""
_WRITERS = 4


def copy_into_empty(client: EtcdClient, old: StoredKeys) -> bool:
    """Copy all keys, in place of any unfinished copy. False if etcd holds a ledger already."""
    token = secrets.token_hex(8).encode()
    everything = keys_under(OWN_PREFIX)
    is_unfinished = {"key": COPIER_KEY, "target": "VERSION", "result": "GREATER", "version": 0}
    is_empty = {**everything, "target": "VERSION", "result": "EQUAL", "version": 0}
    is_unserved = {"key": RECORD_KEY, "target": "VERSION", "result": "EQUAL", "version": 0}
    is_ours = {"key": COPIER_KEY, "target": "VALUE", "result": "EQUAL", "value": token}

    def change_if(condition: dict[str, Any], changes: list[dict[str, Any]]) -> bool:
        request = {"compare": [is_unserved, condition], "success": changes}
        return "succeeded" in client.call("kv/txn", request)

    def write(changes: list[dict[str, Any]]) -> None:
        fault_point("import.copying")
        if not change_if(is_ours, changes):
            raise UnavailableError("another import has taken over the copying of the old ledger")

    def copy(keys: list[bytes]) -> None:
        write([_put(key, old.value(key)) for key in keys])

    begin = [{"request_delete_range": everything}, _put(COPIER_KEY, token)]
    if not (change_if(is_unfinished, begin) or change_if(is_empty, begin)):
        return False
    with ThreadPoolExecutor(_WRITERS) as writers:
        list(writers.map(copy, _batches(old)))
    write([{"request_delete_range": {"key": COPIER_KEY}}])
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
