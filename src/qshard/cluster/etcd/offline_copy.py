"""Reading the ledger from the files of stopped members, which are left as they are."""

import logging
import os
import shutil
import socket
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import NamedTuple

from cryptography import x509

from qshard.cluster.etcd import reports, witness
from qshard.cluster.etcd.labels import MEMBER_FOLDER
from qshard.cluster.etcd.launch import AUTHORITY_FILE, launch
from qshard.cluster.etcd.maintenance import up_to_date_members
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.program import EtcdProcess, find_etcd
from qshard.cluster.etcd.rejoin import majority
from qshard.cluster.node.identity import living_nodes
from qshard.errors import InputError
from qshard.storage.etcd.access import own_client, peer_urls
from qshard.storage.ledger import UnavailableError
from qshard.wire.certificates import authority_pem
from qshard.wire.cluster_file import LOOPBACK, ClusterFile, Coordinator, OwnEtcd

_ALONE = {"force-new-cluster": "true", "heartbeat-interval": "20", "election-timeout": "100"}
"""etcd then drops the other members, and the entries that it does not know to be committed."""
_POLL_S = 0.05

log = logging.getLogger("qshard.api")


class ServedCopy(NamedTuple):
    """A lone etcd that runs on a copy of one member."""

    cluster: ClusterFile
    """Reaches it."""
    is_newest: bool
    """No copy that can be read goes further."""
    is_echo: bool = False
    """Its database came from another member, and was never found like the others'."""


class ServedCopies(NamedTuple):
    """The newest comes first."""

    copies: list[ServedCopy]
    needed: int
    """How many of them must answer alike."""
    voters: int
    """That many are needed if the echoes are counted."""
    doubt: str
    """Why they may lack confirmed steps. Empty if they are shown to be complete."""


def serve_copies(cluster: ClusterFile, stack: ExitStack) -> ServedCopies:
    """Run a lone etcd on a temporary copy of each member, or of the newest if some are not here.

    Each has a secret of its own, so neither it nor the real members would accept the other. They
    end when `stack` is closed, and not when that is merely collected, as in a forked child.
    """
    program, disks = find_etcd(), _members_of(cluster)
    ranked = _newest_first(disks)
    _require_listed(cluster, ranked[0], disks)
    cause, newest = _cause_for_doubt(cluster, ranked[0], disks), ranked[0].position()
    voters = _voters(cluster, ranked[0])
    needed = 1 if cause else majority(voters)
    # Unlike a TemporaryDirectory, this is not removed when a forked child exits.
    folder = tempfile.mkdtemp(prefix="qshard-etcd-")
    stack.callback(shutil.rmtree, folder, ignore_errors=True)
    # etcd dies with the thread that starts it, and the caller's may end first.
    parent = stack.enter_context(ThreadPoolExecutor(1))

    def serve(original: MemberDisk, with_log: bool) -> ClusterFile:
        disk = MemberDisk(Path(tempfile.mkdtemp(dir=folder)))
        _copy(original, disk, with_log)
        disk.log.finish(commits_all=not cause)  # As the members will when they start.
        alone = ClusterFile(
            data_folder=folder,
            coordinators=(Coordinator(LOOPBACK, *_free_ports(4)),),
            ledger=OwnEtcd(),
            timeouts=cluster.timeouts,
        )
        process = parent.submit(launch, program, alone, 0, disk, _ALONE).result()
        stack.callback(process.wait)
        stack.callback(process.kill)
        _await_serving(alone, process, original.folder)
        return alone

    copies: dict[Path, ServedCopy] = {}
    errors: list[UnavailableError] = []
    for original in _furthest_first(ranked) if cause else ranked:
        # A database that has applied anything can be read without the log and the snapshots.
        is_wanted = len(copies) < needed and original.applied_index() > 0
        for with_log in (True, False) if is_wanted else (True,):
            try:
                alone = serve(original, with_log)
            except UnavailableError as error:
                errors.append(error)
            else:
                is_echo = not cause and original.unchecked_copy() > 0
                is_newest = bool(cause) or (with_log and original.position() == newest)
                copies[original.folder] = ServedCopy(alone, is_newest, is_echo)
                break
        if cause and copies:
            break
    if not copies:
        raise errors[0]
    log.info("Reading a copy of the etcd member in %s.", ", ".join(map(str, copies)))
    if not any(copy.is_newest for copy in copies.values()):
        cause = cause or f"the newest log is of no use ({errors[0]})"
    if errors and len(copies) < needed:
        cause = cause or f"too few members' files could be opened ({errors[0]})"
    doubt = cause and (
        f"the copy in {next(iter(copies))} may lack the latest steps and runs: {cause}. To be "
        "sure, start the cluster, or gather all coordinators' node folders in "
        f"{cluster.data_folder}"
    )
    return ServedCopies([*copies.values()], needed, voters, doubt)


def _copy(original: MemberDisk, disk: MemberDisk, with_log: bool) -> None:
    try:
        if with_log:
            drafts = shutil.ignore_patterns("*.tmp")
            shutil.copytree(original.data, disk.data, ignore=drafts, copy_function=shutil.copyfile)
        else:
            disk.database.parent.mkdir(parents=True)
            shutil.copyfile(original.database, disk.database)
    except OSError as error:
        raise UnavailableError(f"cannot copy {original.data}: {error}") from error
    finally:
        for folder, _, _ in os.walk(disk.data):  # A backup may be write-protected.
            Path(folder).chmod(0o700)


def _members_of(cluster: ClusterFile) -> list[MemberDisk]:
    """Those that last ran with its secret. Failing that, those at its addresses."""
    data_folder, addresses = Path(cluster.data_folder), peer_urls(cluster)
    found = map(MemberDisk, sorted(data_folder.glob(f"*/{MEMBER_FOLDER}")))
    stored = [disk for disk in found if disk.has_log() or disk.applied_index()]
    disks = [disk for disk in stored if _has_secret(disk, cluster)] or [
        disk for disk in stored if disk.seat and disk.seat.address in addresses
    ]
    if not disks:
        others = f" {stored[0].folder} last ran with another secret and address." if stored else ""
        raise InputError(
            f"no node in {data_folder} has this cluster's etcd files.{others} Run this on a "
            "coordinator's machine, with the cluster file that its node had"
        )
    if running := sorted(living_nodes(data_folder).keys() & {d.folder.parent.name for d in disks}):
        raise InputError(
            f"the node {running[0]} is running, and etcd's files cannot be copied while they "
            "change. Leave out --offline, or end the node first"
        )
    ledgers = {disk.generation.ledger: str(disk.folder) for disk in disks if not disk.is_blank()}
    if len(ledgers) > 1:
        raise InputError(
            f"{' and '.join(ledgers.values())} hold different ledgers. Move the nodes' folders "
            f"that you do not mean out of {data_folder}"
        )
    # A lone member keeps its identity if it moves. One that joins anew keeps only its address.
    disks = _one_of_each_member(disks, lambda disk: disk.log.member_id)
    return _one_of_each_member(disks, lambda disk: disk.seat and disk.seat.address)


def _one_of_each_member(
    disks: list[MemberDisk], member_of: Callable[[MemberDisk], object]
) -> list[MemberDisk]:
    """A backup that lies beside its original is left out. After a restore, either may be meant."""
    kept: dict[object, MemberDisk] = {}
    for disk in sorted(disks, key=lambda each: (each.position(), each.is_original()), reverse=True):
        twin = kept.setdefault(member_of(disk) or disk.folder, disk)
        is_alike = (disk.position(), disk.generation) == (twin.position(), twin.generation)
        if not (is_alike or (twin.is_original() and not disk.is_original())):
            raise InputError(
                f"{twin.folder} and {disk.folder} hold different files of one member, as after a "
                "restore. Move the node's folder that you do not mean out of "
                f"{disk.folder.parent.parent}"
            )
    return [disk for disk in disks if disk in kept.values()]


def _require_listed(cluster: ClusterFile, newest: MemberDisk, disks: list[MemberDisk]) -> None:
    """A restore that undoes a growth leaves members behind. Or the cluster file is old."""
    addresses, seat = peer_urls(cluster), newest.seat
    ours = {disk: disk.seat for disk in disks if disk.seat and disk.seat.address in addresses}
    if not (seat and ours) or any(disk.position() == newest.position() for disk in ours):
        return
    if all(seat.address not in each.voters for each in ours.values()):
        raise InputError(
            f"{newest.folder} goes furthest, but is of a member that neither the cluster file nor "
            f"{next(iter(ours)).folder} lists, as after a restore. Move the nodes' folders that "
            f"you do not mean out of {cluster.data_folder}"
        )


def _has_secret(disk: MemberDisk, cluster: ClusterFile) -> bool:
    """A member's certificates follow from the secret, and are written at each start."""
    with suppress(OSError, ValueError):
        texts = (disk.folder / AUTHORITY_FILE).read_bytes(), authority_pem(cluster.key)
        stored, wanted = (x509.load_pem_x509_certificate(text).public_key() for text in texts)
        return stored == wanted
    return False


def _newest_first(disks: list[MemberDisk]) -> list[MemberDisk]:
    """Without those that the cluster went on without."""
    statuses: reports.Statuses = {
        place: reports.MemberStatus(
            "own" if disk.is_original() else "restored", disk.position(), False, disk.generation
        )
        for place, disk in enumerate(disks)
    }
    if generation := reports.newest_generation(statuses):
        statuses = reports.counted(statuses, generation)
    usable = [place for place, one in statuses.items() if one.is_usable]
    usable.sort(key=lambda at: (statuses[at].position, statuses[at].disk == "own"), reverse=True)
    return [disks[place] for place in usable]


def _furthest_first(ranked: list[MemberDisk]) -> list[MemberDisk]:
    """A database may have applied more than is left of any log. All of that was committed."""
    kin = (disk for disk in ranked if disk.generation.name == ranked[0].generation.name)
    furthest = max(kin, key=MemberDisk.applied_index)
    if furthest.applied_index() <= ranked[0].position()[1]:
        return ranked
    return sorted(ranked, key=lambda disk: disk is not furthest)


def _voters(cluster: ClusterFile, disk: MemberDisk) -> int:
    return len(disk.seat.voters if disk.seat else cluster.coordinators)


def _cause_for_doubt(cluster: ClusterFile, newest: MemberDisk, disks: list[MemberDisk]) -> str:
    """One member cannot know what the others did after it had stopped."""
    voters = _voters(cluster, newest)
    if seat := newest.seat:  # The folders of removed members may still be here.
        disks = [disk for disk in disks if not disk.seat or disk.seat.address in seat.voters]
    here = {disk.seat.address if disk.seat else disk.folder for disk in disks}
    seen = [
        path.parent.name
        for path in sorted(Path(cluster.data_folder).glob(f"*/{witness.POSITION_FILE}"))
        if (record := witness.recall(path)).position > newest.position()
        and record.ledger == newest.generation.ledger
    ]
    if seen:
        return f"the node {seen[0]} has seen later entries"
    if len(here) < voters:
        return f"this machine has the files of only {len(here)} of etcd's {voters} members"
    damaged = (disk.log.is_broken() or disk.applied_index() > disk.position()[1] for disk in disks)
    if sum(damaged) >= majority(voters):
        return "its log is damaged" if voters == 1 else "most members' logs are damaged"
    return ""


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
