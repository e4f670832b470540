"""The cluster that a command without `--cluster` starts for itself: one node on loopback."""

import math
import os
import secrets
import socket
import weakref
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

from msgspec.structs import replace

from qshard.cluster import calls, records
from qshard.cluster.events import Event
from qshard.cluster.following import follow
from qshard.cluster.leader import Leader, UnreachableError
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.node.supervisor import Supervisor
from qshard.cluster.options import MAX_RANKS
from qshard.errors import InputError
from qshard.storage.directory import DirectoryLog
from qshard.storage.view import RunView
from qshard.wire.cluster_file import (
    LOOPBACK,
    ClusterFile,
    Coordinator,
    SharedDirectory,
    Timeouts,
    read_cluster_file,
    write_cluster_file,
)

_LIVE_FILE = "live.toml"
"""In a run's directory: the cluster file of the command that is working on it."""


class PrivateCluster:
    """It ends with `close`, with its last reference, or with this process."""

    def __init__(self, timeouts: Timeouts) -> None:
        # Bound but not listening, which keeps the port for each coordinator in turn.
        port_holder = socket.socket()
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
        self.leader = Leader(self._cluster, is_starting=True)
        self._live_files: set[Path] = set()
        parts = self.leader, Supervisor(settings), port_holder, self._live_files, self._cluster
        self.close = weakref.finalize(self, _end, os.getpid(), *parts)

    def claim(self, run: str) -> None:
        """Refuse a run that another live command has. A paused one is fenced out by the ledger."""
        path = Path(run, _LIVE_FILE)
        if Path(run).exists() and not Path(run).is_dir():
            raise InputError(f"{run} is a file, and a run is a directory")
        if _read(path) == self._cluster:
            return
        if (live := describe_live(run)) and live.coordinator:
            raise InputError(
                f"another command is working on {run} (its coordinator has pid "
                f"{live.coordinator.pid}). Wait for it, or end it with: qshard stop {run}"
            )
        with suppress(OSError):
            path.unlink(missing_ok=True)
        write_cluster_file(path, self._cluster)
        self._live_files.add(path)


def describe_live(run: str) -> calls.Description | None:
    """None unless a live command is working on the run."""
    if leader := _live_leader(run):
        with closing(leader), suppress(OSError):
            found = leader.ask_once(calls.Describe(run), calls.Description)
            return found if found.state else None
    return None


def stop_live(run: str) -> None:
    """The other command may end its cluster before the answer is sent."""
    if describe_live(run) and (leader := _live_leader(run)):
        with closing(leader), suppress(UnreachableError):
            leader.ask(calls.Stop(run), calls.Done)


def watch_live(run: str, after_step: int) -> Iterator[Event]:
    """Follows the command that has the run. What it did not get to say is in the ledger."""
    since = 0.0
    if describe_live(run) and (leader := _live_leader(run)):
        with closing(leader), suppress(UnreachableError):
            for event in follow(leader, run, after_step, since):
                after_step, since = (
                    max(after_step, event.step),
                    math.nextafter(event.time, math.inf),
                )
                yield event
            return
    yield from records.events_of(RunView(DirectoryLog(Path(run))), after_step, since)


def _live_leader(run: str) -> Leader | None:
    """The coordinator of whichever command last said that it works on this run."""
    cluster = _read(Path(run, _LIVE_FILE))
    if cluster is None:
        return None
    brief = replace(cluster.timeouts, ledger_s=cluster.timeouts.heartbeat_s)
    return Leader(replace(cluster, timeouts=brief), is_starting=True)


def _read(path: Path) -> ClusterFile | None:
    with suppress(InputError):
        return read_cluster_file(path)
    return None


def _end(
    owner_pid: int,
    leader: Leader,
    supervisor: Supervisor,
    port_holder: socket.socket,
    live_files: set[Path],
    cluster: ClusterFile,
) -> None:
    if os.getpid() != owner_pid:  # A fork of the command is exiting.
        return
    leader.close()
    supervisor.stop()
    port_holder.close()
    for path in live_files:
        if _read(path) == cluster:
            with suppress(OSError):
                path.unlink()
