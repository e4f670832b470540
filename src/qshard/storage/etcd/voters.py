"""Whose answers count. Only a member's supervisor knows where its database came from."""

import ssl
import threading
import time
from contextlib import suppress
from typing import Any

from msgspec import Struct

from qshard.storage.ledger import UnavailableError
from qshard.wire.blocking import BlockingChannel
from qshard.wire.cluster_file import ClusterFile


class VoteQuery(Struct, frozen=True, tag=True):
    """Asks a supervisor for its member's `VotingRight`."""


class VotingRight(Struct, frozen=True):
    """Covers what the member has answered in the last `running_s`, unless there is an obstacle."""

    running_s: float = 0.0
    obstacle: str = ""


def supervisor_label(member: int) -> str:
    return f"etcd supervisor {member}"


def call_supervisor(
    cluster: ClusterFile, member: int, kind: Any, timeout_s: float
) -> BlockingChannel[Any]:
    """Open a channel to a member's supervisor, on which answers of type `kind` come."""
    coordinator = cluster.coordinators[member]
    return BlockingChannel(
        coordinator.host,
        coordinator.etcd_supervisor_port or 0,
        key=cluster.key,
        label=supervisor_label(member),
        kind=kind,
        timeout_s=timeout_s,
    )


class Voters:
    """Asks the supervisors of the cluster's own etcd, for any number of threads."""

    def __init__(self, cluster: ClusterFile) -> None:
        self._cluster = cluster
        self._idle: list[list[BlockingChannel[VotingRight]]] = [[] for _ in cluster.coordinators]
        self._lock = threading.Lock()

    def require(self, member: int, asked_at: float, timeout_s: float) -> None:
        """Call after the member has answered what it was asked at `asked_at`."""
        try:
            right = self._ask(member, timeout_s)
        except OSError as error:
            host = self._cluster.coordinators[member].host
            raise UnavailableError(
                f"the node of etcd member {member} on {host}: {error}"
            ) from error
        if right.obstacle or right.running_s < time.monotonic() - asked_at:
            raise UnavailableError(f"etcd member {member} {right.obstacle or 'has just started'}")

    def close(self) -> None:
        for member in range(len(self._idle)):
            self._drop_idle(member)

    def _drop_idle(self, member: int) -> None:
        with self._lock:
            while self._idle[member]:
                self._idle[member].pop().close()

    def _ask(self, member: int, timeout_s: float) -> VotingRight:
        with self._lock:
            idle = self._idle[member].pop() if self._idle[member] else None
        if idle:
            with suppress(ConnectionError, ssl.SSLError):  # It hangs up on silent callers.
                return self._exchange(member, idle, timeout_s)
        channel = call_supervisor(self._cluster, member, VotingRight, timeout_s)
        return self._exchange(member, channel, timeout_s)

    def _exchange(
        self, member: int, channel: BlockingChannel[VotingRight], timeout_s: float
    ) -> VotingRight:
        try:
            channel.send(VoteQuery(), timeout_s)
            right = channel.receive(timeout_s)
        except OSError:
            channel.close()
            self._drop_idle(member)
            raise
        with self._lock:
            self._idle[member].append(channel)
        return right
