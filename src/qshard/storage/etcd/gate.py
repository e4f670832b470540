"""Requests that take effect only in the right generation of the cluster's own etcd.

Generations follow each other at the same addresses, and a coordinator may outlive several. So each
request checks for itself that it has not reached a half-imported ledger, or another history.
"""

from base64 import b64decode
from typing import Any

import xxhash

from qshard.storage.etcd.access import caller_tls, client_urls, peer_urls
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.etcd.generation_record import RECORD_KEY
from qshard.storage.ledger import FencedError, UnavailableError
from qshard.wire.cluster_file import ClusterFile

SERVING_PREFIX = RECORD_KEY + b"/serving/"
"""Of the key that is written together with the record."""


def name_key(generation: str) -> bytes:
    """The key that only this generation's etcd has. Its members write it before any import."""
    return RECORD_KEY + f"/{generation}".encode()


def serving_key(cluster: ClusterFile) -> bytes:
    """The key with the name of a generation that has these members, and has imported the ledger."""
    members = xxhash.xxh3_64_hexdigest(" ".join(sorted(peer_urls(cluster))).encode())
    return SERVING_PREFIX + members.encode()


def shows_service(key: bytes) -> bool:
    """Tell whether a key is one of the two with which a generation begins to serve."""
    return key == RECORD_KEY or SERVING_PREFIX in key


class GatedClient(EtcdClient):
    """Reads and writes the cluster's own etcd only while that has the key `gate`.

    A transaction that has a `gate_value` raises `FencedError` if the key has another.
    """

    def __init__(self, cluster: ClusterFile, gate: bytes) -> None:
        tls = caller_tls(cluster, cluster.key)
        super().__init__(client_urls(cluster), tls, cluster.timeouts.ledger_s)
        self.gate = gate

    def call_member(
        self, member: int, method: str, request: dict[str, Any], timeout_s: float
    ) -> Any:
        if method == "kv/range":
            answer = self._transact(member, timeout_s, success=[{"request_range": request}])
            return answer["responses"][0]["response_range"] | {"header": answer["header"]}
        if method == "kv/txn":
            return self._transact(member, timeout_s, **request)
        return super().call_member(member, method, request, timeout_s)

    def _transact(
        self, member: int, timeout_s: float, gate_value: bytes = b"", **request: Any
    ) -> Any:
        is_open: dict[str, Any] = {"target": "VERSION", "result": "GREATER", "version": 0}
        if gate_value:
            is_open = {"target": "VALUE", "result": "EQUAL", "value": gate_value}
        request["compare"] = [*request.get("compare", ()), {"key": self.gate, **is_open}]
        request["failure"] = [*request.get("failure", ()), {"request_range": {"key": self.gate}}]
        answer = super().call_member(member, "kv/txn", request, timeout_s)
        if "succeeded" in answer:
            return answer
        if not (gates := answer["responses"].pop()["response_range"].get("kvs")):
            raise UnavailableError(f"{self.endpoints[member]} has not imported the ledger yet")
        if gate_value and b64decode(gates[0].get("value", "")) != gate_value:
            raise FencedError("the ledger has gone on in another generation since it was read")
        return answer
