"""Starting the etcd program."""

import os
import shutil
import socket
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path

from qshard.errors import InputError
from qshard.storage.etcd.access import credentials, url
from qshard.storage.etcd.member_disk import MemberDisk
from qshard.wire.certificates import authority_pem
from qshard.wire.cluster_file import ClusterFile

QUOTA_BYTES = 8 << 30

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
    # A peer is known by its certificate. It may call from any of its machine's addresses.
    "experimental-peer-skip-client-san-verification": "true",
    "logger": "zap",
    "log-level": "error",
}

_DIE_WITH_PARENT = """
import ctypes, os, signal, sys
ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
if os.getppid() == int(sys.argv[1]):
    os.execv(sys.argv[2], sys.argv[2:])
"""


def find_etcd() -> str:
    if program := shutil.which("etcd"):
        return program
    raise InputError(
        "this cluster keeps its ledger in etcd, which is not on the PATH. "
        "Install it on each coordinator's machine, for example with: apt install etcd-server"
    )


def member_name(index: int) -> str:
    return f"coordinator{index}"


def peer_url(cluster: ClusterFile, index: int) -> str:
    return url(cluster.coordinators[index].host, cluster.coordinators[index].etcd_peer_port)


def log_path(disk: MemberDisk) -> Path:
    return disk.folder / "etcd.log"


def require_free_ports(cluster: ClusterFile, index: int) -> None:
    """Otherwise etcd would keep failing, and a good disk would be blamed."""
    me = cluster.coordinators[index]
    for port in (me.etcd_client_port, me.etcd_peer_port):
        family, *_, address = socket.getaddrinfo(cluster.listen, port)[0]
        socket.create_server(address, family=family).close()


def launch(
    cluster: ClusterFile, index: int, disk: MemberDisk, extra: Mapping[str, str]
) -> subprocess.Popen[bytes]:
    """The process dies with the thread that calls this."""
    me = cluster.coordinators[index]
    listen = str(socket.getaddrinfo(cluster.listen, None)[0][4][0])
    disk.adopt()
    authority, holder = disk.folder / "authority.pem", disk.folder / "holder.pem"
    authority.write_bytes(authority_pem(cluster.key))
    holder.touch(mode=0o600)
    holder.write_bytes(credentials(cluster))
    tls = {"trusted-ca-file": authority, "cert-file": holder, "key-file": holder}
    everyone = range(len(cluster.coordinators))
    flags = {
        "name": member_name(index),
        "data-dir": disk.data,
        "listen-client-urls": url(listen, me.etcd_client_port),
        "advertise-client-urls": url(me.host, me.etcd_client_port),
        "listen-peer-urls": url(listen, me.etcd_peer_port),
        "initial-advertise-peer-urls": peer_url(cluster, index),
        "initial-cluster": ",".join(f"{member_name(i)}={peer_url(cluster, i)}" for i in everyone),
        **tls,
        **{f"peer-{name}": path for name, path in tls.items()},
        **_SETTINGS,
        **extra,
    }
    command = [find_etcd(), *(f"--{name}={value}" for name, value in flags.items())]
    with log_path(disk).open("wb") as log:
        return subprocess.Popen(
            [sys.executable, "-I", "-S", "-c", _DIE_WITH_PARENT, str(os.getpid()), *command],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            # etcd would obey ETCD_* and proxy variables.
            env={"GOMAXPROCS": "4", "LD_LIBRARY_PATH": os.environ.get("LD_LIBRARY_PATH", "")},
        )
