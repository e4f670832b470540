"""The client's backend without `--cluster`: one node on loopback, and runs that are directories."""

import os
import secrets
import socket
import threading
import weakref
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import IO, TypeVar

from qshard.cluster.client import live
from qshard.cluster.client.cancellation import raise_if_cancelled
from qshard.cluster.client.following import Following, follow
from qshard.cluster.client.forks import reset_after_fork
from qshard.cluster.client.leader import Leader
from qshard.cluster.node.limits import limits_as_refusals
from qshard.cluster.node.resources import available_memory_bytes
from qshard.cluster.node.settings import NodeSettings, local_shard_folder
from qshard.cluster.node.supervisor import Supervisor
from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Verdict
from qshard.cluster.protocol.options import MAX_RANKS, JobOptions
from qshard.cluster.protocol.status import ClusterStatus
from qshard.errors import InputError, QshardError
from qshard.forecast.machines import Machines
from qshard.storage.directory import RunFolder, is_in_a_ledger
from qshard.storage.ledger import FencedError
from qshard.storage.names import RunName
from qshard.storage.shard_files import verify_shards
from qshard.wire.cluster_file import LOOPBACK, ClusterFile, Coordinator, SharedDirectory, Timeouts

R = TypeVar("R")


class PrivateBackend:
    """A `ClusterBackend` that reads runs itself, and starts a cluster only to compute."""

    is_private = True

    def __init__(self, timeouts: Timeouts) -> None:
        self._timeouts = timeouts
        self._cluster: PrivateCluster | None = None
        self._starting = threading.RLock()
        reset_after_fork(self)

    def after_fork(self) -> None:
        """The parent's cluster ends when the parent likes, so the child gets one of its own."""
        self._starting = threading.RLock()
        self.close()

    def leader(self) -> Leader:
        return self._started().leader

    def close(self) -> None:
        with self._starting:
            cluster, self._cluster = self._cluster, None
        if cluster:
            cluster.close()

    def name_of(self, run: str) -> str:
        path = os.path.realpath(run)
        try:
            path.encode()
        except UnicodeEncodeError:
            raise InputError(
                f"the path {path!a} is not text in this locale. Choose another, or set PYTHONUTF8=1"
            ) from None
        return path

    def machines_for(self, options: JobOptions) -> Machines:
        ranks = options.ranks or options.min_ranks
        return Machines(ranks, ranks, free_bytes=self._memory_for_jobs)

    def read(self, call: calls.Reading, kind: type[R]) -> R:
        found = records.read(RunFolder(Path(call.run.name)), call)
        assert isinstance(found, kind)
        return found

    def describe(self, call: calls.Describe, is_patient: bool = False) -> calls.Description:
        """A run is shown as interrupted only if nobody resumed it while its command was sought."""
        found, before = self.read(call, calls.Description), None
        while found.entry and records.is_unfinished(found.entry):
            if before == (before := found.entry.receipts.length):
                break
            if answer := live.describe(call.run, call.with_figures):
                return answer
            found = self.read(call, calls.Description)
        return found

    def check(self, run: RunRef) -> Verdict:
        log, folder = RunFolder(Path(run.name)), local_shard_folder(run.name)
        if folder.exists() or not is_in_a_ledger(Path(run.name)):
            return records.verdict_of(
                log, run, lambda state: list(map(str, verify_shards(folder, state)))
            )
        verdict = records.verdict_of(log, run, lambda _: [])
        if verdict.files and not verdict.problems:
            raise InputError(
                "the run's ledger is intact, but its cluster keeps the amplitudes elsewhere. To "
                "check them, start the cluster and give the run's name and --cluster"
            )
        return Verdict(None, 0, verdict.problems)

    def claim(self, run: RunRef) -> Callable[[], None]:
        return self._started().claim(run)

    def reserve(self, run: RunRef) -> RunRef:
        with limits_as_refusals():
            return RunRef(run.name, vacancy=RunName(RunFolder(Path(run.name))).reserve())

    def release(self, name: str) -> None:
        if cluster := self._cluster:
            cluster.release(name)

    def follow(self, submitted: calls.Submit, accepted: calls.Accepted) -> Following:
        run, creation = accepted.run, calls.Creation(submitted.creation.spec)
        cluster = self._started()
        cluster.confirm_claim(run)

        def again() -> calls.Submit:
            """A private queue is lost with its coordinator. This also keeps the cluster alive."""
            # This raises if the directory has another run, which must not be claimed.
            entry = self.read(calls.Describe(run), calls.Description).entry
            latest = [each.request for each in entry.receipts.recent[-1:]] if entry else []
            cluster.confirm_claim(run, may_claim_again=latest == [submitted.request])
            return calls.Submit(run, submitted.goal, creation, request=submitted.request)

        return follow(cluster.leader, run, accepted.step, accepted.notices, again=again)

    def watch(self, run: RunRef, after_step: int) -> Following:
        return live.watch(run, after_step)

    def stop(self, run: RunRef) -> None:
        live.stop(run)

    def delete(self, name: str) -> None:
        raise InputError(f"without --cluster a run is only its directory. Remove {name} itself")

    def _memory_for_jobs(self) -> int:
        """With what this cluster's own ranks hold, since the leader ends idle ones, or waits."""
        nodes = self.leader().ask(calls.Survey(), ClusterStatus).nodes
        return max([available_memory_bytes(), *(node.memory_bytes for node in nodes)])

    def _started(self) -> "PrivateCluster":
        with self._starting:
            raise_if_cancelled()
            if self._cluster and self._cluster.leader.known_failure():
                self.close()
            self._cluster = self._cluster or PrivateCluster(self._timeouts)
            return self._cluster


class PrivateCluster:
    """One node's processes. They end with `close`, with the last reference, or with this process.

    In a forked child, `close` only gives up the child's copies of the descriptors.
    """

    def __init__(self, timeouts: Timeouts) -> None:
        self._cleanup, self._descriptors = ExitStack(), ExitStack()
        self._claims: dict[str, _Claim] = {}
        self._owner_pid, self._claiming = os.getpid(), threading.Lock()
        self.close = weakref.finalize(
            self, _end, self._owner_pid, self._cleanup, self._descriptors, self._claims
        )
        # Bound but not listening, which keeps the port for each coordinator in turn.
        port_holder = self._descriptors.enter_context(socket.socket())
        port_holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        port_holder.bind((LOOPBACK, 0))
        self._cluster = ClusterFile(
            data_folder="",
            coordinators=(Coordinator(host=LOOPBACK, port=port_holder.getsockname()[1]),),
            ledger=SharedDirectory(path=""),
            timeouts=timeouts,
        )
        settings = NodeSettings(
            cluster=self._cluster,
            name=socket.gethostname(),
            instance=secrets.token_hex(8),
            slots=MAX_RANKS,
            coordinator=0,
            private=True,
        )
        supervisor = Supervisor(settings)
        self._cleanup.callback(supervisor.stop)
        self.leader = Leader(self._cluster, is_starting=True)
        self.leader.known_failure = lambda: supervisor.failure
        self._cleanup.callback(self.leader.close)

    def claim(self, run: RunRef) -> Callable[[], None]:
        """Threads share a claim. Whichever ends its part stops the job, if that still runs."""
        # Another command gives this one only a few seconds to answer.
        self.leader.ask(calls.Identify(run.name), calls.Identified)
        with self._claiming:
            if (claim := self._claims.get(run.name)) is None:
                claim = self._claims[run.name] = _Claim(run, live.claim(run.name, self._cluster))
            claim.run, claim.calls = run, claim.calls + 1
        return partial(self._end_claim, claim)

    def confirm_claim(self, run: RunRef, may_claim_again: bool = True) -> None:
        """Another command takes a run over if this one does not answer for a while."""
        with self._claiming:
            if (claim := self._claims.get(run.name)) is None:
                raise QshardError(f"{run.name} was stopped")
            claim.run = run
            if live.is_claimed(run.name, claim.lock):
                return None
            with suppress(live.RunInUseError):
                if may_claim_again:
                    lost, claim.lock = claim.lock, live.claim(run.name, self._cluster)
                    return lost.close()
            raise FencedError("another coordinator has taken this run over")

    def release(self, name: str) -> None:
        if claim := self._claims.get(name):
            self._end_claim(claim, for_all=True)

    def _end_claim(self, claim: "_Claim", for_all: bool = False) -> None:
        name = claim.run.name
        if os.getpid() != self._owner_pid or self._claims.get(name) is not claim:
            return
        try:
            with suppress(OSError, QshardError):  # A coordinator that has ended has no jobs.
                self.leader.ask_once(calls.Stop(claim.run), calls.Done)
        finally:
            with self._claiming:
                claim.calls -= 1
                if (for_all or not claim.calls) and self._claims.get(name) is claim:
                    live.give_up(name, self._claims.pop(name).lock)


@dataclass
class _Claim:
    """A run's directory that this process has locked, and how many calls use it."""

    run: RunRef
    lock: IO[bytes]
    calls: int = 0


def _end(
    owner_pid: int, cleanup: ExitStack, descriptors: ExitStack, claims: dict[str, _Claim]
) -> None:
    with descriptors:
        is_owner = os.getpid() == owner_pid
        if is_owner:
            cleanup.close()
        while claims:
            name, claim = claims.popitem()
            if is_owner:
                live.give_up(name, claim.lock)
            claim.lock.close()
