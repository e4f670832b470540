"""How a member is started: its addresses, certificates and settings."""

import socket
from collections.abc import Iterable, Mapping
from pathlib import Path

from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.program import EtcdProcess, EtcdProgram
from qshard.storage.etcd.access import credentials, peer_urls, url
from qshard.storage.etcd.ledger import QUOTA_BYTES
from qshard.wire.certificates import authority_pem
from qshard.wire.cluster_file import ClusterFile

AUTHORITY_FILE = "authority.pem"

_SETTINGS = {
    "quota-backend-bytes": QUOTA_BYTES,
    # etcd keeps this many entries in memory, and 5,000 more. Its default would take gigabytes.
    "snapshot-count": 1000,
    "max-wals": 2,
    "max-snapshots": 2,
    # A member that comes back must not unseat a healthy leader.
    "pre-vote": "true",
    # The check refuses to replace a lost member while a second one is down.
    "strict-reconfig-check": "false",
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    "logger": "zap",
    # Some reasons for exiting are only warnings.
    "log-level": "warn",
}


def member_name(index: int) -> str:
    return f"coordinator{index}"


def initial_cluster(voters: Iterable[str], index: int, address: str) -> str:
    """Only the name of the member that starts matters."""
    return ",".join(
        f"{member_name(index) if url == address else f'other{place}'}={url}"
        for place, url in enumerate(voters)
    )


def require_free_ports(cluster: ClusterFile, index: int) -> None:
    """Otherwise etcd would keep failing, and a good disk would be blamed."""
    me = cluster.coordinators[index]
    for port in (me.etcd_client_port, me.etcd_peer_port):
        family, *_, address = socket.getaddrinfo(cluster.listen, port)[0]
        socket.create_server(address, family=family).close()


def launch(
    program: EtcdProgram,
    cluster: ClusterFile,
    index: int,
    disk: MemberDisk,
    extra: Mapping[str, str],
) -> EtcdProcess:
    me = cluster.coordinators[index]
    listen = str(socket.getaddrinfo(cluster.listen, None)[0][4][0])
    disk.adopt()
    addresses = peer_urls(cluster)
    peer_key = disk.generation.peer_key(cluster.key, addresses)
    prefix = "experimental-" if program.version < (3, 6) else ""
    flags = {
        "name": member_name(index),
        "data-dir": disk.data,
        "listen-client-urls": url(listen, me.etcd_client_port),
        "advertise-client-urls": url(me.host, me.etcd_client_port),
        "listen-peer-urls": url(listen, me.etcd_peer_port),
        "initial-advertise-peer-urls": addresses[index],
        "initial-cluster": ",".join(f"{member_name(i)}={url}" for i, url in enumerate(addresses)),
        # The identities of the etcd cluster and its first members follow from this.
        "initial-cluster-token": f"qshard {disk.generation.token}",
        **_write_certificates(cluster, cluster.key, disk.folder, ""),
        **_write_certificates(cluster, peer_key, disk.folder, "peer-"),
        # A peer is known by its certificate. It may call from any of its machine's addresses.
        f"{prefix}peer-skip-client-san-verification": "true",
        **_SETTINGS,
        **extra,
    }
    return EtcdProcess(program, flags, disk.folder / "etcd.log")


def _write_certificates(
    cluster: ClusterFile, key: bytes, folder: Path, prefix: str
) -> dict[str, Path]:
    """Returns the flags that name them."""
    authority, holder = folder / f"{prefix}{AUTHORITY_FILE}", folder / f"{prefix}holder.pem"
    authority.write_bytes(authority_pem(key))
    holder.touch(mode=0o600)
    holder.write_bytes(credentials(cluster, key))
    files = {"trusted-ca-file": authority, "cert-file": holder, "key-file": holder}
    return {prefix + name: path for name, path in files.items()}
