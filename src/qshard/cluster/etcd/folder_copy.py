"""Opening the copy of the ledger in a stopped member's files, which are left as they are."""

import os
import shutil
import tempfile
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from msgspec.structs import replace

from qshard.cluster.etcd.database import (
    applied_index,
    last_revision,
    set_applied_index,
    stored_values,
)
from qshard.cluster.etcd.launch import launch
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.program import FULL_DISK, find_etcd
from qshard.cluster.etcd.scratch import scratch_folder
from qshard.storage.disk import disk_access
from qshard.storage.etcd.access import own_client
from qshard.storage.etcd.gate import shows_service
from qshard.storage.etcd.generation_record import COPIER_KEY
from qshard.storage.etcd.old_ledger import Fingerprint, LedgerCopy, Listing, fingerprint_of
from qshard.storage.ledger import UnavailableError
from qshard.wire.addresses import reserve_port
from qshard.wire.cluster_file import LOOPBACK, ClusterFile, Coordinator, OwnEtcd, Timeouts

_ALONE = {"force-new-cluster": "true", "heartbeat-interval": "20", "election-timeout": "100"}
"""etcd then drops the other members, and the entries that it does not know to be committed."""
_POLL_S = 0.05
_WRITE_S = 1.0


def open_copy(data: Path, stack: ExitStack, timeouts: Timeouts) -> LedgerCopy:
    """Open the ledger in `data`, as of the end of its log, until `stack` is closed.

    The last entries may never have been confirmed, but one member's files cannot show that. If
    the database lacks some, they are applied to a copy in `TMPDIR`.
    """
    disk = MemberDisk(data.parent, data.name)
    with disk_access("read", str(data)):
        (term, index), applied = disk.high_water(), disk.checked_index()
    if index > applied:
        try:
            with disk_access("copy", str(data)), scratch_folder() as folder:
                database = _replayed(disk, MemberDisk(folder), applied, timeouts)
                return _opened(database, disk, (term, index), applied, stack)
        except UnavailableError as error:
            if FULL_DISK.search(str(error)):
                advice = f"Make room in {tempfile.gettempdir()}, or set TMPDIR to another folder"
                raise UnavailableError(f"{error}. {advice}") from error
            # A database can be read without its log and snapshots.
            if not (applied and isinstance(error, _RefusedFilesError)):
                raise
            term = disk.log.term_at(applied := min(index, disk.applied_index()))
            copy = _opened(disk.database, disk, (term, applied), applied, stack)
            return copy._replace(listing=replace(copy.listing, refusal=str(error)))
    return _opened(disk.database, disk, (term, applied), applied, stack)


class _RefusedFilesError(UnavailableError):
    """etcd has ended instead of loading a log."""


def _opened(
    database: Path, disk: MemberDisk, high_water: tuple[int, int], applied: int, stack: ExitStack
) -> LedgerCopy:
    """List a database's keys. Its values stay readable if the file is removed."""
    offsets: dict[bytes, int] = {}
    keys: dict[bytes, Fingerprint] = {}
    for key, offset, value in stored_values(database):
        keys.pop(key, None)
        if value is not None:
            offsets[key] = offset
            keys[key] = fingerprint_of(value)
    # Half a copy holds nothing of its own, unless 0.4.0 went on to serve it.
    if COPIER_KEY in keys and not any(map(shows_service, keys)):
        keys = {}
    descriptor = stack.enter_context(database.open("rb")).fileno()

    def values(wanted: list[bytes]) -> list[bytes]:
        with disk_access("read", str(disk.database)):
            return [os.pread(descriptor, keys[key].size, offsets[key]) for key in wanted]

    is_echo, log_end = disk.unchecked_copy() > 0, disk.high_water()
    short_log = log_end if 0 < log_end[1] < applied else None
    revision = last_revision(database)
    listing = Listing(str(disk.data), high_water, applied, is_echo, keys, revision, short_log)
    return LedgerCopy(listing, values)


def _replayed(original: MemberDisk, disk: MemberDisk, applied: int, timeouts: Timeouts) -> Path:
    """Copy a member to `disk`, and have a lone etcd apply all its log. Returns the database."""
    try:
        drafts = shutil.ignore_patterns("*.tmp")
        shutil.copytree(original.data, disk.data, ignore=drafts, copy_function=_copy_or_stop)
    finally:
        for folder, _, _ in os.walk(disk.data):  # A backup may be write-protected.
            Path(folder).chmod(0o700)
    with suppress(FileNotFoundError):
        (disk.data / original.files.name).rename(disk.files)
    disk.log.finish()
    set_applied_index(disk.database, applied)
    last_index = disk.high_water()[1]
    if (error := _run_alone(disk, last_index, timeouts)) is not None:
        raise _RefusedFilesError(f"etcd cannot read {original.data}: {error}")
    return disk.database


def _copy_or_stop(source: str, target: str) -> None:
    """Copy a file. After an `OSError`, `copytree` would go on, and list every file in its error."""
    with disk_access("copy", source):
        shutil.copyfile(source, target)


def _run_alone(disk: MemberDisk, last_index: int, timeouts: Timeouts) -> str | None:
    """Run etcd until its database holds a later entry. Returns its error if it ends before that.

    It has a secret of its own, so neither it nor the real members would accept the other.
    """
    deadline = time.monotonic() + timeouts.setup_s
    with ExitStack() as stack:
        member = Coordinator(LOOPBACK, *(reserve_port(stack) for _ in range(4)))
        alone = ClusterFile(data_folder=str(disk.folder), coordinators=(member,), ledger=OwnEtcd())
        process = launch(find_etcd(), alone, 0, disk, _ALONE)
        stack.callback(process.wait)
        stack.callback(process.kill)
        client = stack.enter_context(closing(own_client(alone)))
        while applied_index(disk.database) <= last_index:
            if (code := process.poll()) is not None and code >= 0:
                return process.last_error()
            if code is not None or time.monotonic() > deadline:
                raise UnavailableError("etcd was killed, or too slow, while it read an old folder")
            with suppress(UnavailableError):
                client.call_member(0, "kv/put", {"key": b"replayed"}, _WRITE_S)
            time.sleep(_POLL_S)
    return None
