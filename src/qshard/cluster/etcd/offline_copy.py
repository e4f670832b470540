"""Reading the ledger from the files of one stopped member, which are left as they are."""

import logging
import shutil
import socket
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from qshard.cluster.etcd.launch import launch
from qshard.cluster.etcd.maintenance import up_to_date_members
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.program import EtcdProcess, find_etcd
from qshard.cluster.node.identity import living_nodes
from qshard.errors import InputError
from qshard.storage.etcd.access import own_client
from qshard.storage.ledger import UnavailableError
from qshard.wire.cluster_file import LOOPBACK, ClusterFile, Coordinator, OwnEtcd

_ALONE = {"force-new-cluster": "true", "heartbeat-interval": "20", "election-timeout": "100"}
"""etcd then drops the other members, and the entries that it does not know to be committed."""
_POLL_S = 0.05

log = logging.getLogger("qshard.api")


@contextmanager
def serving_a_copy(cluster: ClusterFile) -> Iterator[ClusterFile]:
    """Run a lone etcd on a temporary copy of a member's files, and give the file that reaches it.

    It has a secret of its own, so neither it nor the real members would accept the other.
    """
    program, original = find_etcd(), _newest_member(Path(cluster.data_folder))
    log.info("Reading a copy of the etcd member in %s.", original.folder)
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="qshard-etcd-"))
        disk = MemberDisk(Path(folder))
        shutil.copytree(original.data, disk.data)
        alone = ClusterFile(
            data_folder=folder,
            coordinators=(Coordinator(LOOPBACK, *_free_ports(4)),),
            ledger=OwnEtcd(),
            timeouts=cluster.timeouts,
        )
        # etcd dies with the thread that starts it, and the caller's may end first.
        parent = stack.enter_context(ThreadPoolExecutor(1))
        process = parent.submit(launch, program, alone, 0, disk, _ALONE).result()
        stack.callback(process.wait)
        stack.callback(process.kill)
        _await_serving(alone, process, original.folder)
        yield alone


def _newest_member(data_folder: Path) -> MemberDisk:
    disks = [disk for disk in map(MemberDisk, data_folder.glob("*/etcd")) if disk.has_log()]
    if not disks:
        raise InputError(
            f"no node in {data_folder} has etcd's files. Run this on a coordinator's machine"
        )
    if running := sorted(living_nodes(data_folder).keys() & {d.folder.parent.name for d in disks}):
        raise InputError(
            f"the node {running[0]} is running, and etcd's files cannot be copied while they "
            "change. Leave out --offline, or end the node first"
        )
    return max(
        disks, key=lambda disk: (disk.generation.author_of(disk.position()).number, disk.position())
    )


def _free_ports(count: int) -> list[int]:
    with ExitStack() as held:
        servers = [held.enter_context(socket.create_server((LOOPBACK, 0))) for _ in range(count)]
        return [each.getsockname()[1] for each in servers]


def _await_serving(alone: ClusterFile, process: EtcdProcess, origin: Path) -> None:
    limit_s = alone.timeouts.setup_s
    deadline = time.monotonic() + limit_s
    with closing(own_client(alone)) as client:
        while not up_to_date_members(client, 0):
            if process.poll() is not None:
                raise UnavailableError(f"etcd cannot read {origin}: {process.last_error()}")
            if time.monotonic() > deadline:
                raise UnavailableError(f"etcd has not opened {origin} in {limit_s:g} s")
            time.sleep(_POLL_S)
