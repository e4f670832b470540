"""Which node this is: its folder, and its place among the coordinators."""

import fcntl
import logging
import os
import socket
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import IO

import psutil

from qshard.cluster.etcd.labels import MEMBER_FOLDER, read_seat
from qshard.cluster.etcd.witness import HIGH_WATER_FILE, recall
from qshard.errors import InputError
from qshard.storage.disk import make_folder, sync_ancestors
from qshard.wire.addresses import own_address
from qshard.wire.cluster_file import ClusterFile, Coordinator
from qshard.wire.keys import derive

_LOCK_FILE = "node.lock"
_MOST_SEATS = 1024
"""On one machine."""

log = logging.getLogger(__name__)


def make_node_folder(folder: Path) -> None:
    try:
        make_folder(folder, mode=0o700)
        sync_ancestors(folder)
    except OSError as error:
        raise InputError(f"cannot use the data folder {folder}: {error.strerror}") from error


def lock_folder(folder: Path, cluster: ClusterFile | None = None) -> IO[str]:
    """Held until it is closed. The file names this process and its cluster."""
    make_node_folder(folder)
    try:
        lock = (folder / _LOCK_FILE).open("a")
    except OSError as error:
        raise InputError(f"cannot use the data folder {folder}: {error.strerror}") from error
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        is_taken = False
    except BlockingIOError:
        is_taken = True
    except OSError:  # Lustre's noflock, or NFS without its lock service
        is_taken = folder.name in living_nodes(folder.parent)
    if is_taken:
        lock.close()
        raise InputError(f"a node already runs in {folder}. Give a second one another --name")
    if cluster:
        _drop_foreign_high_water(folder, cluster)
    lock.truncate(0)
    lock.write(f"{_mark_of(psutil.Process())}\n{_fingerprints(cluster)[-1] if cluster else ''}")
    lock.flush()
    return lock


def _drop_foreign_high_water(folder: Path, cluster: ClusterFile) -> None:
    """Remove a mark that 0.3.0 recorded for another cluster, since it would stop this one.

    Such a record does not name its cluster, but the lock file of the same time does.
    """
    with suppress(OSError):
        _, _, fingerprint = (folder / _LOCK_FILE).read_text(errors="replace").partition("\n")
        is_foreign = fingerprint not in ("", *_fingerprints(cluster))
        if is_foreign and not recall(folder / HIGH_WATER_FILE).cluster:
            (folder / HIGH_WATER_FILE).unlink()


def living_nodes(
    data_folder: Path, cluster: ClusterFile | None = None
) -> dict[str, psutil.Process]:
    """The nodes that run in this very folder on this machine, by name. Only `cluster`'s, if given.

    A copy of a folder names the original's process, which does not have the copy's file open.
    """
    found = {}
    for path in data_folder.glob(f"*/{_LOCK_FILE}"):
        with suppress(OSError, ValueError, IndexError, psutil.Error):
            mark, _, fingerprint = path.read_text().partition("\n")
            process = psutil.Process(int(mark.split()[0]))
            # Earlier releases wrote no fingerprint.
            is_ours = not cluster or fingerprint in ("", *_fingerprints(cluster))
            if is_ours and _mark_of(process) == mark and _has_open(process, path):
                found[path.parent.name] = process
    return found


def choose_coordinator(
    cluster: ClusterFile, folder: Path, wanted: int | None, held: ExitStack
) -> int | None:
    """The one whose etcd member has its files in the node's `folder`.

    Otherwise the first free one whose host is this node's name, or else this machine.
    """
    everyone = range(len(cluster.coordinators))
    if wanted == -1:
        return None
    if (seat := _seat_in(folder, cluster)) is not None:
        if wanted not in (None, seat):
            raise InputError(
                f"{folder} has the etcd member of coordinator {seat}, so it cannot be coordinator "
                f"{wanted}. Give --coordinator {seat}, or another --name"
            )
        wanted = seat if is_local(cluster.coordinators[seat].host) else wanted
    if wanted is None:
        hosts = [each.host for each in cluster.coordinators]
        named = [index for index in everyone if hosts[index] == folder.name]
        candidates = named or _unclaimed(cluster, folder.parent)
        free = (i for i in candidates if _take(cluster.listen, cluster.coordinators[i].port, held))
        return next(free, None)
    if wanted not in everyone:
        raise InputError(f"there is no coordinator {wanted}: they are 0 to {everyone[-1]}")
    if not _take(cluster.listen, port := cluster.coordinators[wanted].port, held):
        raise InputError(f"cannot be coordinator {wanted}: {cluster.listen}:{port} is not free")
    return wanted


def choose_seat(
    listen: str, first_port: int, advertise: str | None, held: ExitStack
) -> Coordinator:
    """Find this node's address in a cluster with a store, and reserve the first free port."""
    for port in range(first_port, min(first_port + _MOST_SEATS, 1 << 16)):
        if _take(listen, port, held):
            return Coordinator(advertise or own_address(listen), port)
    raise InputError(f"this machine cannot listen on {listen} at any port from {first_port} on")


def _unclaimed(cluster: ClusterFile, data_folder: Path) -> list[int]:
    """List this machine's coordinators, but for those whose members' files another node has."""
    local = [index for index, each in enumerate(cluster.coordinators) if is_local(each.host)]
    members = data_folder.glob(f"*/{MEMBER_FOLDER}") if local else ()
    for folder in (member.parent for member in members):
        if (seat := _seat_in(folder, cluster)) in local:
            local.remove(seat)
            log.warning("coordinator %d is left to the node whose files are in %s", seat, folder)
    return local


def _seat_in(folder: Path, cluster: ClusterFile) -> int | None:
    seat = read_seat(folder / MEMBER_FOLDER) if cluster.members else None
    if seat is None:
        return None
    from qshard.storage.etcd.access import peer_urls  # TLS takes long to import.

    addresses = peer_urls(cluster)
    return addresses.index(seat.address) if seat.address in addresses else None


def _take(host: str, port: int, held: ExitStack) -> bool:
    """An abstract socket's name keeps other nodes off the port while its coordinator restarts."""
    if not _can_bind(host, port):
        return False
    try:
        held.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0qshard {host} {port}")
    except OSError:
        return False
    return True


def is_local(host: str) -> bool:
    return host == socket.gethostname() or _can_bind(host, 0)


def _can_bind(host: str, port: int) -> bool:
    try:
        family = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0][0]
        socket.create_server((host, port), family=family).close()
    except OSError:
        return False
    return True


def _mark_of(process: psutil.Process) -> str:
    """A pid alone may be reused, or be another machine's on a shared file system."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    start_ticks = Path(f"/proc/{process.pid}/stat").read_bytes().rpartition(b") ")[2].split()[19]
    return f"{process.pid} {boot} {os.fsdecode(start_ticks)}"


def _has_open(process: psutil.Process, path: Path) -> bool:
    """Whether the process has this name open. A hard link in a backup would be the same file."""
    wanted = str(path.resolve())
    for descriptor in Path(f"/proc/{process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if str(descriptor.readlink()) == wanted:
                return True
    return False


def _fingerprints(cluster: ClusterFile) -> list[str]:
    """List what a lock may say, the present form last. A store's copy has its original's secret."""
    places = ["", *([f" {cluster.store.location!a}"] if cluster.store else [])]
    return [derive(cluster.key, f"node lock{place}").hex() for place in places]
