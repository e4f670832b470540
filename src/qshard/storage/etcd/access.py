"""The addresses and credentials by which an etcd is reached."""

import ssl
from collections import Counter
from contextlib import nullcontext, suppress
from typing import Any

from qshard.errors import InputError
from qshard.storage.etcd.client import EtcdClient, RejectedError
from qshard.storage.ledger import UnavailableError
from qshard.wire.certificates import authority_pem, holder_pem
from qshard.wire.cluster_file import ClusterFile, SiteEtcd
from qshard.wire.tls import load_credentials


class SiteClient(EtcdClient):
    """Stays with one etcd. An endpoint may lead to a restored copy."""

    _identity = _preferred = ""

    def identity(self) -> str:
        """etcd's cluster ID. A restored snapshot has another only if its peer URLs or token do."""
        if not self._identity:
            self.call("kv/range", {"key": b"health"})
        return self._identity

    def prefer(self, identity: str) -> None:
        """Before the first call: the etcd to stay with, if any endpoint leads to it."""
        self._preferred = identity

    def call_member(
        self, member: int, method: str, request: dict[str, Any], timeout_s: float
    ) -> Any:
        if not self._identity:
            chosen = self._choose(member, timeout_s)
            self._identity = self._identity or chosen  # Another thread may have been first.
        answer = super().call_member(member, method, request, timeout_s)
        if _identity_in(answer) != self._identity:
            raise UnavailableError(
                f"{self.endpoints[member]} is another etcd cluster than the one first reached. "
                "Check the cluster file's endpoints"
            )
        return answer

    def _choose(self, member: int, timeout_s: float) -> str:
        """The preferred etcd, the only one that answers, or that of most endpoints.

        One without a quorum may be lost for good. It is never chosen, but it counts against others.
        """
        found: dict[int, str] = {}
        serving: set[str] = set()
        for each in dict.fromkeys([member, *range(len(self.endpoints))]):
            with suppress(UnavailableError) if found else nullcontext():
                found[each] = self._identity_of(each, timeout_s, needs_quorum=False)
            if each in found and found[each] not in serving:
                with suppress(UnavailableError):
                    serving.add(self._identity_of(each, timeout_s, needs_quorum=True))
            if self._preferred in serving:
                return self._preferred
        ((commonest, count),) = Counter(found.values()).most_common(1)
        if count < len(found) and 2 * count <= len(self.endpoints):
            other = next(other for other in found if found[other] != found[member])
            raise RejectedError(
                f"{self.endpoints[member]} and {self.endpoints[other]} are different etcd "
                "clusters, and one may be a restored copy. Check the cluster file's endpoints"
            )
        if commonest not in serving:  # As a timeout, so that a slow etcd gets longer next time.
            raise UnavailableError("the site's etcd has no quorum") from TimeoutError()
        return commonest

    def _identity_of(self, member: int, timeout_s: float, needs_quorum: bool) -> str:
        probe = {"key": b"health", "serializable": not needs_quorum}
        return _identity_in(super().call_member(member, "kv/range", probe, timeout_s))


def _identity_in(answer: Any) -> str:
    return str(answer.get("header", {}).get("cluster_id", ""))


def url(host: str, port: int | None) -> str:
    return f"https://[{host}]:{port}" if ":" in host else f"https://{host}:{port}"


def peer_urls(cluster: ClusterFile) -> tuple[str, ...]:
    """By which the members of the cluster's own etcd know each other."""
    return tuple(url(one.host, one.etcd_peer_port) for one in cluster.coordinators)


def credentials(cluster: ClusterFile, key: bytes) -> bytes:
    return holder_pem(key, (one.host for one in cluster.coordinators))


def caller_tls(cluster: ClusterFile, key: bytes) -> ssl.SSLContext:
    tls = ssl.create_default_context(cadata=authority_pem(key).decode())
    load_credentials(tls, credentials(cluster, key))
    return tls


def own_client(cluster: ClusterFile) -> EtcdClient:
    """A client of the cluster's own etcd, whose member i is coordinator i's."""
    tls = caller_tls(cluster, cluster.key)
    return EtcdClient(client_urls(cluster), tls, cluster.timeouts.ledger_s)


def client_urls(cluster: ClusterFile) -> list[str]:
    return [url(one.host, one.etcd_client_port) for one in cluster.coordinators]


def site_client(site: SiteEtcd, timeout_s: float) -> SiteClient:
    try:
        tls = ssl.create_default_context(cafile=site.ca_file)
        tls.load_cert_chain(site.cert_file, site.key_file, password=b"")
    except OSError as error:
        raise InputError(
            f"cannot load etcd's credentials from {site.ca_file}, {site.cert_file} and "
            f"{site.key_file}: {error.strerror}. They must be PEM files without a password"
        ) from error
    # Python 3.13 would refuse an authority without key usage, which etcd itself accepts.
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return SiteClient(site.endpoints, tls, timeout_s)
