"""The client's backend for a standing cluster that is down. It reads the ledger itself."""

import weakref
from contextlib import ExitStack, closing
from pathlib import Path
from typing import NoReturn, TypeVar

from qshard.cluster.client.standing import StandingBackend
from qshard.cluster.protocol import calls, records
from qshard.errors import InputError
from qshard.storage.backends import open_ledger
from qshard.wire.cluster_file import ClusterFile, OwnEtcd, SharedDirectory

R = TypeVar("R")


class OfflineBackend(StandingBackend):
    """A `ClusterBackend` that asks no coordinator, and changes nothing."""

    def __init__(self, cluster: ClusterFile) -> None:
        super().__init__(cluster)
        place = cluster.ledger
        if isinstance(place, SharedDirectory) and not Path(place.path).is_dir():
            raise InputError(f"this machine does not have the cluster's ledger, {place.path}")
        with ExitStack() as stack:
            if isinstance(place, OwnEtcd):
                from qshard.cluster.etcd.offline_copy import serving_a_copy

                cluster = stack.enter_context(serving_a_copy(cluster))
            self._ledger = stack.enter_context(closing(open_ledger(cluster)))
            self._end = weakref.finalize(self, stack.pop_all().close)

    def leader(self) -> NoReturn:
        raise InputError("offline, a run can only be read. This needs the cluster to be running")

    def close(self) -> None:
        self._end()

    def read(self, call: calls.Reading, kind: type[R]) -> R:
        found = records.read(self._ledger.run_log(call.run.name), call)
        assert isinstance(found, kind)
        return found
