"""Where a member last served runs, noted beside the cluster file, which every start must find.

So a wrong `--name` or `--data-folder`, or a disk that is emptied or not mounted, passes for no
first start, even where the cluster file asks for no permit.
"""

import os
from contextlib import suppress
from pathlib import Path

from msgspec import Struct, field

from qshard.cluster.etcd.labels import read_label, write_label
from qshard.storage.disk import mount_of
from qshard.storage.etcd.client import EtcdClient
from qshard.storage.etcd.ledger import OWN_PREFIX, keys_under
from qshard.storage.ledger import UnavailableError
from qshard.wire.cluster_file import ClusterFile
from qshard.wire.keys import derive

_ANY_RUN = {**keys_under(f"{OWN_PREFIX}/next/runs"), "keys_only": True, "limit": 1}
_PROBE_S = 1.0
_UNUSED_FILE = "unused"


class _Place(Struct, frozen=True):
    """A member's folder, and the mount point of its disk."""

    folder: str = field(name="folder")
    mount: str = field(name="mount")

    def __str__(self) -> str:
        return f"{self.folder}, on a disk mounted at {self.mount}"


class FormerFolder:
    """The note of coordinator `index`, whose member now has `folder`."""

    def __init__(self, cluster_path: Path, cluster: ClusterFile, index: int, folder: Path) -> None:
        name = f"{derive(cluster.key, 'former folder').hex()[:8]}-{index}"
        self._path, self._index = Path(f"{cluster_path.absolute()}.folders", name), index
        self._folder, noted = folder, read_label(self._path, _Place)
        self._is_noted = noted == _place_of(folder)
        self.place = str(noted or "")
        """The noted place, for people. Empty if there is none."""

    @property
    def is_unused(self) -> bool:
        """Whether the present folder's ledger is older than any note, and has never had a run.

        In the noted place the mark says nothing: a backup can catch it beside a first run.
        """
        return not self._is_noted and os.path.exists(self._folder / _UNUSED_FILE)  # noqa: PTH110

    def note_serving(self, client: EtcdClient) -> None:
        """Note the present place once the ledger has a run, if the cluster file's folder allows."""
        with suppress(UnavailableError, OSError):
            if not self._is_noted and self._has_run(client):
                self._is_noted, self.place = True, str(here := _place_of(self._folder))
                write_label(self._path, here)
            if not self.place:
                (self._folder / _UNUSED_FILE).touch()
        if self.place:
            with suppress(OSError):
                (self._folder / _UNUSED_FILE).unlink(missing_ok=True)

    def _has_run(self, client: EtcdClient) -> bool:
        return "kvs" in client.call_member(self._index, "kv/range", _ANY_RUN, _PROBE_S)


def _place_of(folder: Path) -> _Place:
    return _Place(_printable(folder.resolve()), _printable(mount_of(folder)))


def _printable(path: Path) -> str:
    return os.fsencode(path).decode(errors="backslashreplace")
