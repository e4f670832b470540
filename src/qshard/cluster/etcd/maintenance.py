"""What a supervisor asks of etcd: health, changes of membership, and room on the disk."""

import math
import time
from collections.abc import Sequence
from typing import Any

from qshard.storage.etcd.client import EtcdClient
from qshard.storage.etcd.ledger import QUOTA_BYTES
from qshard.storage.ledger import UnavailableError

_PROBE_S = 1.0
_CHANGE_S = 5.0
_DEFRAGMENT_S = 60.0
_ROOMY = 0.9 * QUOTA_BYTES
"""Below this, a database that was full may take writes again."""


def up_to_date_members(client: EtcdClient, member: int) -> list[Any] | None:
    """etcd's member list, if this member can show that it holds all committed entries."""
    try:
        client.call_member(member, "kv/range", {"key": b"health"}, _PROBE_S)
        return list(client.call_member(member, "cluster/member/list", {}, _PROBE_S)["members"])
    except UnavailableError:
        return None


def follow_cluster_file(client: EtcdClient, via: int, addresses: Sequence[str]) -> None:
    """Remove the members that are not at these addresses. A lone member is moved instead."""
    me, urls = member_urls(client, via)
    if urls.keys() == {me} and urls[me] != addresses[via]:
        moved = {"ID": me, "peerURLs": [addresses[via]]}
        client.call_member(via, "cluster/member/update", moved, _CHANGE_S)
    for identity, url in urls.items():
        if identity != me and url not in addresses:
            client.call_member(via, "cluster/member/remove", {"ID": identity}, _CHANGE_S)


def replace_member(client: EtcdClient, via: int, address: str) -> tuple[str, ...]:
    """Give the member at `address` a new identity. Returns the peer URLs of all members.

    Removal comes first, so the quorum never needs the newcomer. It is safe to repeat.
    """
    for identity, url in member_urls(client, via)[1].items():
        if url == address:
            client.call_member(via, "cluster/member/remove", {"ID": identity}, _CHANGE_S)
    added = client.call_member(via, "cluster/member/add", {"peerURLs": [address]}, _CHANGE_S)
    return tuple(sorted(one["peerURLs"][0] for one in added["members"]))


def member_urls(client: EtcdClient, member: int) -> tuple[str, dict[str, str]]:
    """This member's identity, and each member's peer URL by its identity."""
    answer = client.call_member(member, "cluster/member/list", {}, _PROBE_S)
    urls = {one["ID"]: one["peerURLs"][0] for one in answer["members"]}
    return answer["header"]["member_id"], urls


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
        if status.get("leader") == header["member_id"] and revision > self._compacted + 100:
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
