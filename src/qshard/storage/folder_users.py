"""Which clusters keep files in a shard folder.

A restored copy of a ledger has its original's runs, and cannot tell whether that is only down. So
each cluster leaves a file under its mark, and its attempts stay until an operator removes that.
A mark changes with the coordinators, as in each SLURM job, so the file says where the ledger is.
"""

import fcntl
import logging
import os
import threading
from contextlib import suppress
from pathlib import Path

from qshard.storage.disk import make_folder, sync_folder
from qshard.wire.cluster_file import ClusterFile, SharedDirectory, SiteEtcd

_PREFIX = ".cluster-"

log = logging.getLogger(__name__)


class FolderUser:
    """One node's view of the shard folder that its `cluster` uses under `mark`."""

    def __init__(self, cluster: ClusterFile, folder: Path, mark: str) -> None:
        self._cluster, self._folder, self._mark = cluster, folder, mark
        self._named: set[str] = set()

    def keep_using(self, ended: threading.Event) -> None:
        """Any step may hang with the mount, even closing. So this needs a thread of its own."""
        while not ended.is_set():
            with suppress(OSError):
                self._hold_file(ended)
            ended.wait(self._cluster.timeouts.heartbeat_s)

    def is_others(self, mark: str) -> bool:
        """Whether another ledger may need an attempt. Earlier releases gave theirs no mark."""
        try:
            if mark:
                return self._is_of_another_ledger(mark)
            files = (each for each in self._folder.iterdir() if each.name.startswith(_PREFIX))
            return any(self._is_of_another_ledger(f.name.removeprefix(_PREFIX)) for f in files)
        except OSError:
            return True

    def _hold_file(self, ended: threading.Event) -> None:
        """Until a purge removes it, or a mount covers it."""
        make_folder(self._folder)
        path, places, timeouts = self._file(self._mark), set[str](), self._cluster.timeouts
        with path.open("a+") as file:
            sync_folder(self._folder)
            with suppress(OSError):  # Some file systems have no locks.
                fcntl.flock(file, fcntl.LOCK_SH)
            while os.path.samestat(path.stat(), os.fstat(file.fileno())):
                if not places and (places := _places_of(self._cluster)):
                    file.writelines(f"{each}\n" for each in places - self._places(self._mark))
                    file.flush()
                    os.fsync(file.fileno())
                if ended.wait(timeouts.silence_s if places else timeouts.heartbeat_s):
                    return

    def _is_of_another_ledger(self, mark: str) -> bool:
        if mark == self._mark or not self._file(mark).exists():
            return False
        own = self._places(self._mark) or _places_of(self._cluster)
        if own & self._places(mark) and not _is_locked(self._file(mark)):
            return False
        if mark not in self._named:
            self._named.add(mark)
            log.warning(
                "keeps shard files that another cluster may need. If that one is gone for good, "
                "as after a move of the ledger, remove %s",
                self._file(mark),
            )
        return True

    def _places(self, mark: str) -> set[str]:
        with suppress(FileNotFoundError):
            return set(self._file(mark).read_text(errors="replace").splitlines())
        return set()

    def _file(self, mark: str) -> Path:
        return self._folder / f"{_PREFIX}{mark}"


def _places_of(cluster: ClusterFile) -> set[str]:
    """Clusters that have one in common have the same ledger. None is known without its folder."""
    ledger = cluster.ledger
    if isinstance(ledger, SiteEtcd):
        return {endpoint + ledger.prefix for endpoint in ledger.endpoints}
    if not isinstance(ledger, SharedDirectory):
        # A copy of several members must have the original's addresses.
        folder = cluster.data_folder
        return {f"{each.host}:{each.etcd_peer_port} {folder!a}" for each in cluster.coordinators}
    with suppress(OSError):
        return {f"{ledger.path!a} {Path(ledger.path).stat().st_ino}"}
    return set()


def _is_locked(path: Path) -> bool:
    """A clone of a whole disk has the ledger in the same place. But its original may run."""
    try:
        with path.open("r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
