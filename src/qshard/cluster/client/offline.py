"""The client's backend for a standing cluster that is down. It reads the ledger itself."""

import logging
from collections.abc import Callable
from contextlib import ExitStack
from functools import cache
from typing import NoReturn, TypeVar

from qshard.cluster.client.forks import reset_after_fork
from qshard.cluster.client.standing import StandingBackend
from qshard.cluster.protocol import calls, records
from qshard.errors import InputError
from qshard.storage.backends import open_any_ledger, require_reachable
from qshard.storage.ledger import Log, checked_name
from qshard.wire.cluster_file import ClusterFile

R = TypeVar("R")

log = logging.getLogger("qshard.api")


class OfflineBackend(StandingBackend):
    """A `ClusterBackend` that asks no coordinator, and changes nothing."""

    def __init__(self, cluster: ClusterFile) -> None:
        super().__init__(cluster)
        require_reachable(cluster)
        self.doubt = ""
        """Why what was read may lack confirmed steps."""
        self._file, self._held = cluster, ExitStack()
        self._find: Callable[[str], tuple[Log, str]]
        if cluster.members:
            from qshard.cluster.etcd.offline_copy import StoppedLedger

            with ExitStack() as stack:
                stopped = StoppedLedger(cluster, stack)
                self._find, self._held = stopped.find, stack.pop_all()
            self._note(stopped.doubt)
        else:
            self.after_fork()
            reset_after_fork(self)

    def after_fork(self) -> None:
        """Open the ledger anew, since a child must not share its parent's connections."""
        from qshard.cluster.client.local_witnesses import doubt_about  # TLS takes long to import.

        ledger, self._held = open_any_ledger(self._file), ExitStack()
        self._held.callback(ledger.close)
        doubt = cache(lambda: doubt_about(ledger, self._file))
        self._find = lambda name: (ledger.run_log(name), doubt())

    def leader(self) -> NoReturn:
        raise InputError("offline, a run can only be read. This needs the cluster to be running")

    def close(self) -> None:
        self._held.close()

    def read(self, call: calls.Reading, kind: type[R]) -> R:
        run_log, doubt = self._find(checked_name(call.run.name))
        self._note(doubt)
        found = records.read(run_log, call)
        assert isinstance(found, kind)
        return found

    def _note(self, doubt: str) -> None:
        if doubt and not self.doubt:
            self.doubt = doubt
            log.warning("What follows is not shown to be the latest: %s.", doubt)
