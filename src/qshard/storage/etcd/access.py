"""The addresses and credentials by which an etcd is reached."""

import ssl
from typing import Any

from qshard.errors import InputError
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.ledger import UnavailableError
from qshard.wire.certificates import authority_pem, holder_pem
from qshard.wire.cluster_file import ClusterFile, SiteEtcd
from qshard.wire.tls import load_credentials


class SiteClient(EtcdClient):
    """Stays with the etcd that it first reached. Another endpoint may lead to a restored copy."""

    _identity = ""

    def identity(self) -> str:
        """etcd gives a snapshot another when it is restored under other names or addresses."""
        if not self._identity:
            self.call("kv/range", {"key": b"health"})
        return self._identity

    def call_member(
        self, member: int, method: str, request: dict[str, Any], timeout_s: float
    ) -> Any:
        answer = super().call_member(member, method, request, timeout_s)
        identity = answer.get("header", {}).get("cluster_id", "")
        self._identity = self._identity or identity
        if identity != self._identity:
            raise UnavailableError(
                f"{self.endpoints[member]} is another etcd cluster than the one first reached. "
                "Check the cluster file's endpoints"
            )
        return answer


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
    """Its member i is coordinator i's."""
    endpoints = [url(one.host, one.etcd_client_port) for one in cluster.coordinators]
    return EtcdClient(endpoints, caller_tls(cluster, cluster.key), cluster.timeouts.ledger_s)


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
