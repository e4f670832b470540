"""What a supervisor asks of etcd: health, changes of membership, and room on the disk."""

import math
import time
from typing import Any

from qshard.storage.etcd.client import EtcdClient
from qshard.storage.etcd.generation_record import RECORD_KEY
from qshard.storage.etcd.ledger import QUOTA_BYTES
from qshard.storage.ledger import UnavailableError

_PROBE_S = 1.0
_CHANGE_S = 5.0
_DEFRAGMENT_S = 60.0
_REVISIONS = 200
"""Between two compactions. Each step and each heartbeat takes two, with its stamp."""
_ROOMY = 0.9 * QUOTA_BYTES
"""Below this, a database that was full may take writes again."""


def up_to_date_members(client: EtcdClient, member: int) -> list[Any] | None:
    """etcd's member list, if the generation serves and this member holds all committed entries."""
    try:
        probe = {"key": RECORD_KEY, "count_only": True}
        if "count" not in client.call_member(member, "kv/range", probe, _PROBE_S):
            return None
        return _members(client, member)
    except UnavailableError:
        return None


def answers_alone(client: EtcdClient, member: int) -> bool:
    """Whether the member answers a question that needs no quorum, once it has had one."""
    try:
        return bool(_members(client, member))
    except UnavailableError:
        return False


def replace_member(client: EtcdClient, via: int, address: str) -> tuple[str, ...]:
    """Give the member at `address` a new identity. Returns the peer URLs of all members.

    Removal comes first, so the quorum never needs the newcomer. It is safe to repeat.
    """
    for member in _members(client, via):
        if member["peerURLs"][0] == address:
            client.call_member(via, "cluster/member/remove", {"ID": member["ID"]}, _CHANGE_S)
    added = client.call_member(via, "cluster/member/add", {"peerURLs": [address]}, _CHANGE_S)
    return tuple(sorted(one["peerURLs"][0] for one in added["members"]))


def _members(client: EtcdClient, member: int) -> list[Any]:
    return list(client.call_member(member, "cluster/member/list", {}, _PROBE_S)["members"])


class Maintenance:
    """etcd keeps every old value until it is compacted, and its file until it is defragmented."""

    def __init__(
        self, client: EtcdClient, member: int, limit_bytes: int = QUOTA_BYTES // 8
    ) -> None:
        self._client, self._member, self._limit_bytes = client, member, limit_bytes
        self._compacted = 0
        self._sparse_since: float | None = None

    def tidy(self) -> None:
        """Call every second or so. The ledger never reads an old revision."""
        status = self._call("maintenance/status", {}, _PROBE_S)
        header = status["header"]
        revision = int(header["revision"])
        if status.get("leader") == header["member_id"] and revision > self._compacted + _REVISIONS:
            self._compacted = revision
            self._call("kv/compaction", {"revision": revision}, _CHANGE_S)
        size, in_use = int(status["dbSize"]), int(status["dbSizeInUse"])
        is_alarmed = any("NOSPACE" in error for error in status.get("errors", ()))
        # Freed pages are used again, so this is rare. It stops the member while it runs.
        is_due = self._has_turn(is_sparse=size > max(self._limit_bytes, 2 * in_use))
        if is_due or (is_alarmed and in_use < _ROOMY <= size):
            self._call("maintenance/defragment", {}, _DEFRAGMENT_S)
        elif is_alarmed and size < _ROOMY:
            alarm = {"action": "DEACTIVATE", "alarm": "NOSPACE", "memberID": header["member_id"]}
            self._call("maintenance/alarm", alarm, _CHANGE_S)

    def _has_turn(self, is_sparse: bool) -> bool:
        """All databases become sparse at once, and a majority must go on serving."""
        now = time.monotonic()
        self._sparse_since = (self._sparse_since or now) if is_sparse else None
        return now - (self._sparse_since or math.inf) >= self._member * _DEFRAGMENT_S

    def _call(self, method: str, request: dict[str, Any], timeout_s: float) -> Any:
        return self._client.call_member(self._member, method, request, timeout_s)
