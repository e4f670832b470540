"""The cluster that a command without `--cluster` starts for itself: one node on loopback."""

import secrets
import socket
import weakref
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from qshard.cluster import calls
from qshard.cluster.leader import Leader
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.node.supervisor import Supervisor
from qshard.cluster.options import MAX_RANKS
from qshard.errors import InputError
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
        self.close = weakref.finalize(self, _end, *parts)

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


def live_leader(run: str) -> Leader | None:
    """The coordinator of whichever command last said that it works on this run."""
    cluster = _read(Path(run, _LIVE_FILE))
    if cluster is None:
        return None
    brief = msgspec.structs.replace(cluster.timeouts, ledger_s=cluster.timeouts.heartbeat_s * 2)
    return Leader(msgspec.structs.replace(cluster, timeouts=brief))


def describe_live(run: str) -> calls.Description | None:
    """None unless a live command is working on the run."""
    if leader := live_leader(run):
        with closing(leader), suppress(OSError):
            found = leader.ask_once(calls.Describe(run), calls.Description)
            return found if found.state else None
    return None


def _read(path: Path) -> ClusterFile | None:
    with suppress(InputError):
        return read_cluster_file(path)
    return None


def _end(
    leader: Leader,
    supervisor: Supervisor,
    port_holder: socket.socket,
    live_files: set[Path],
    cluster: ClusterFile,
) -> None:
    leader.close()
    supervisor.stop()
    port_holder.close()
    for path in live_files:
        if _read(path) == cluster:
            with suppress(OSError):
                path.unlink()
