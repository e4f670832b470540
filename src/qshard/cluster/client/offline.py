"""The client's backend for a standing cluster that is down. It reads the ledger itself."""

import logging
import os
import weakref
from contextlib import ExitStack
from pathlib import Path
from typing import NoReturn, TypeVar

from qshard.cluster.client.forks import reset_after_fork
from qshard.cluster.client.standing import StandingBackend
from qshard.cluster.protocol import calls, records
from qshard.errors import InputError
from qshard.storage.backends import open_ledger
from qshard.wire.cluster_file import ClusterFile, OwnEtcd, SharedDirectory

R = TypeVar("R")

log = logging.getLogger("qshard.api")


class OfflineBackend(StandingBackend):
    """A `ClusterBackend` that asks no coordinator, and changes nothing."""

    def __init__(self, cluster: ClusterFile) -> None:
        super().__init__(cluster)
        place = cluster.ledger
        if isinstance(place, SharedDirectory) and not Path(place.path).is_dir():
            raise InputError(f"this machine does not have the cluster's ledger, {place.path}")
        self.doubt = ""
        """Why the ledger that is read may lack confirmed steps."""
        with ExitStack() as stack:
            if isinstance(place, OwnEtcd):
                from qshard.cluster.etcd.offline_copy import serve_a_copy

                cluster, self.doubt = serve_a_copy(cluster, stack)
            self._served, self._ledger = cluster, open_ledger(cluster)
            self._end = weakref.finalize(self, _release, stack.pop_all(), os.getpid())
        if self.doubt:
            log.warning("What follows is not shown to be the latest: %s.", self.doubt)
        reset_after_fork(self)

    def after_fork(self) -> None:
        """The child reads on connections of its own, for as long as its parent keeps etcd."""
        self._ledger = open_ledger(self._served)

    def leader(self) -> NoReturn:
        raise InputError("offline, a run can only be read. This needs the cluster to be running")

    def close(self) -> None:
        self._ledger.close()
        self._end()

    def read(self, call: calls.Reading, kind: type[R]) -> R:
        found = records.read(self._ledger.run_log(call.run.name), call)
        assert isinstance(found, kind)
        return found


def _release(held: ExitStack, owner: int) -> None:
    if os.getpid() == owner:
        held.close()
