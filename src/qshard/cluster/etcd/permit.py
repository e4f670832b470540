"""The permission to begin an empty ledger in the cluster's own etcd, or in a ledger folder.

Members whose disks were all replaced look just like new ones. So `cluster init` leaves one permit
beside the file that it writes, which copies of that file lack. A node or client that finds it
passes it on, and removes it once the ledger serves. A folder needs one only if its file names no
mount.
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import Self

from qshard.permissions import write_private
from qshard.storage.disk import disk_access, sync_folder

_NAME = "permit"


class Permit:
    """An empty file at `path`. Without a path, there is none."""

    def __init__(self, path: Path | None = None) -> None:
        self._path = path

    @classmethod
    def beside(cls, cluster_path: Path) -> Self:
        """Find the permit of a cluster file."""
        return cls(Path(f"{os.path.realpath(cluster_path)}.{_NAME}"))

    @classmethod
    def of_member(cls, folder: Path) -> Self:
        """Find the permit that was passed to the member or coordinator in `folder`."""
        return cls(folder / _NAME)

    def is_given(self) -> bool:
        """Tell whether it is there. One that could not be used up does not count."""
        path = self._path
        return path is not None and os.access(path, os.F_OK) and os.access(path.parent, os.W_OK)

    def give(self) -> None:
        if self._path:
            with disk_access("create", self._path):
                write_private(self._path, b"")

    def use_up(self) -> None:
        if self._path:
            with suppress(OSError):
                self._path.unlink()
                sync_folder(self._path.parent)


class SpokenPermit(Permit):
    """The permit of `cluster found`, which needs no file."""

    def is_given(self) -> bool:
        return True
