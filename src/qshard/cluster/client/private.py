"""The client's backend without `--cluster`: one node on loopback, and runs that are directories."""

import os
import secrets
import socket
import threading
import weakref
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import TypeVar

from qshard.cluster.client import live
from qshard.cluster.client.cancellation import raise_if_cancelled
from qshard.cluster.client.claims import RunClaims
from qshard.cluster.client.following import Following, follow
from qshard.cluster.client.forks import reset_after_fork
from qshard.cluster.client.leader import Leader
from qshard.cluster.node.limits import limits_as_refusals
from qshard.cluster.node.resources import available_memory_bytes, memory_size_bytes, usable_cores
from qshard.cluster.node.settings import NodeSettings, local_shard_folder
from qshard.cluster.node.supervisor import Supervisor
from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Verdict
from qshard.cluster.protocol.options import MAX_RANKS, JobOptions
from qshard.cluster.protocol.status import ClusterStatus
from qshard.errors import InputError
from qshard.forecast.machines import Machines, MachineSize, share_for_jobs
from qshard.storage.directory import RunFolder, has_shards_elsewhere, require_same_run
from qshard.storage.disk import held_open
from qshard.storage.history import StoredEvent
from qshard.storage.ledger import UnavailableError
from qshard.storage.names import RunName
from qshard.storage.run import Run
from qshard.storage.shard_files import verify_shards
from qshard.wire.addresses import reserve_port
from qshard.wire.cluster_file import LOOPBACK, ClusterFile, Coordinator, SharedDirectory, Timeouts

R = TypeVar("R")


class AmplitudesElsewhereError(InputError):
    """A cluster's run was given as a folder, and has no problem that can be seen from there."""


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

        def sizes() -> list[MachineSize]:
            return [MachineSize(ranks, usable_cores(), share_for_jobs(memory_size_bytes()))]

        return Machines(ranks, ranks, free_bytes=self._memory_for_jobs, sizes=sizes)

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
        if not has_shards_elsewhere(Path(run.name)):
            return records.verdict_of(
                log, run, lambda state: list(map(str, verify_shards(folder, state, digests=True)))
            )
        verdict = records.verdict_of(log, run, lambda _: [])
        if verdict.files and not verdict.problems:
            raise AmplitudesElsewhereError(
                "the run's ledger is intact, but its cluster keeps the amplitudes elsewhere. To "
                "check them, start the cluster and give the run's name and --cluster"
            )
        return Verdict(verdict.step, 0, verdict.problems)

    def repair_for_cluster(self, run: RunRef) -> bool:
        """False unless the folder is a standing cluster's run. A job would replace its goal."""
        if not has_shards_elsewhere(Path(run.name)):
            return False
        with ExitStack() as held, limits_as_refusals():
            held.callback(self.claim(run))
            stored = records.open_run(Run, RunFolder(Path(run.name)), run)
            stored.begin_epoch()
            faults = stored.restore_copies()
            notices = [StoredEvent("repaired", f"{each}. It was written again") for each in faults]
            stored.note(None, notices)
        return True

    def claim(self, run: RunRef) -> Callable[[], None]:
        return self._started().claims.take(run)

    def reserve(self, run: RunRef) -> RunRef:
        with limits_as_refusals():
            return RunRef(run.name, vacancy=RunName(RunFolder(Path(run.name))).reserve())

    def release(self, name: str) -> None:
        if cluster := self._cluster:
            cluster.claims.stop(name)

    def follow(self, submitted: calls.Submit, accepted: calls.Accepted) -> Following:
        run, creation = accepted.run, calls.Creation(submitted.creation.spec)
        cluster = self._started()
        cluster.claims.confirm(run)

        def again() -> calls.Submit:
            """A private queue is lost with its coordinator. This also keeps the cluster alive."""
            repeat = calls.Submit(run, submitted.goal, creation, request=submitted.request)
            cluster.leader.before_repeating(repeat)
            require_same_run(Path(run.name), accepted.inode)
            return repeat

        def events() -> Following:
            with ExitStack() as held:
                with suppress(UnavailableError):  # Some file systems renumber a closed folder.
                    held.enter_context(held_open(Path(run.name, "log")))
                after = accepted.step, accepted.notices
                return (yield from follow(cluster.leader, run, *after, again, accepted.inode))

        return events()

    def watch(self, run: RunRef, after_step: int) -> Following:
        return live.watch(run, after_step)

    def stop(self, run: RunRef) -> None:
        live.stop(run)

    def delete(self, name: str, first: Callable[[RunRef], None]) -> RunRef:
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
        self.close = weakref.finalize(self, _end, os.getpid(), self._cleanup, self._descriptors)
        self._cluster = ClusterFile(
            data_folder="",
            coordinators=(Coordinator(host=LOOPBACK, port=reserve_port(self._descriptors)),),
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
        self.claims = RunClaims(self._cluster, self.leader)
        self.leader.before_repeating = self.claims.before_repeating
        self._descriptors.callback(self.claims.close)


def _end(owner_pid: int, cleanup: ExitStack, descriptors: ExitStack) -> None:
    with descriptors:
        if os.getpid() == owner_pid:
            cleanup.close()
