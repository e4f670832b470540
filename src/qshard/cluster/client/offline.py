"""The client's backend for a standing cluster that is down. It reads the ledger itself."""

import logging
import os
import weakref
from collections import defaultdict
from contextlib import ExitStack
from typing import NoReturn, TypeVar

from qshard import codec
from qshard.cluster.client.forks import reset_after_fork
from qshard.cluster.client.standing import StandingBackend
from qshard.cluster.protocol import calls, records
from qshard.errors import InputError, QshardError
from qshard.storage.backends import open_ledger, require_reachable
from qshard.wire.cluster_file import ClusterFile, OwnEtcd

R = TypeVar("R")

log = logging.getLogger("qshard.api")


class OfflineBackend(StandingBackend):
    """A `ClusterBackend` that asks no coordinator, and changes nothing."""

    def __init__(self, cluster: ClusterFile) -> None:
        super().__init__(cluster)
        place = cluster.ledger
        require_reachable(cluster)
        self.doubt = ""
        """Why what was read may lack confirmed steps."""
        self._copies, self._needed, self._voters, doubt = [(cluster, True, False)], 1, 1, ""
        with ExitStack() as stack:
            if isinstance(place, OwnEtcd):
                from qshard.cluster.etcd.offline_copy import serve_copies

                served = serve_copies(cluster, stack)
                self._copies, doubt = [*served.copies], served.doubt
                self._needed, self._voters = served.needed, served.voters
            self.after_fork()
            self._end = weakref.finalize(self, _release, stack.pop_all(), os.getpid())
        self._note(doubt)
        reset_after_fork(self)

    def after_fork(self) -> None:
        """A child reads on connections of its own, for as long as its parent keeps etcd."""
        self._ledgers = [open_ledger(file) for file, *_ in self._copies]

    def leader(self) -> NoReturn:
        raise InputError("offline, a run can only be read. This needs the cluster to be running")

    def close(self) -> None:
        for ledger in self._ledgers:
            ledger.close()
        self._end()

    def read(self, call: calls.Reading, kind: type[R]) -> R:
        found = self._agreed(call)
        if isinstance(found, QshardError):
            raise found
        assert isinstance(found, kind)
        return found

    def _agreed(self, call: calls.Reading) -> object:
        """The answer or error that a majority of the copies gives, a newest among them.

        An echo repeats any damage of its source, so it counts only if all members agree.
        """
        outcomes: list[object] = []
        voters: defaultdict[bytes, list[tuple[bool, bool]]] = defaultdict(list)
        for ledger, (_, is_newest, is_echo) in zip(self._ledgers, self._copies, strict=True):
            try:
                found: object = records.read(ledger.run_log(call.run.name), call)
            except QshardError as error:
                found = error
            outcomes.append(found)
            alike = voters[codec.encode(str(found) if isinstance(found, QshardError) else found)]
            alike.append((is_newest, is_echo))
            newest, echoes = map(sum, zip(*alike, strict=True))
            if newest and (len(alike) - echoes >= self._needed or len(alike) >= self._voters):
                return found
        self._note("the files of etcd's members differ, and too few agree. Start the cluster")
        return next((each for each in outcomes if not isinstance(each, QshardError)), outcomes[0])

    def _note(self, doubt: str) -> None:
        if doubt and not self.doubt:
            self.doubt = doubt
            log.warning("What follows is not shown to be the latest: %s.", doubt)


def _release(held: ExitStack, owner: int) -> None:
    if os.getpid() == owner:
        held.close()
