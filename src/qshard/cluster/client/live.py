"""Reaching the command that works on a run's directory, from any process on its machine.

The command keeps its cluster file in the directory, and holds a lock on it. The lock only says
whether asking is worth while: the ledger alone decides who may commit.
"""

import fcntl
import time
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import IO

from msgspec.structs import replace

from qshard.cluster.client.following import follow
from qshard.cluster.client.leader import Leader, UnreachableError
from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Event, Notice
from qshard.errors import InputError
from qshard.storage.directory import RunFolder
from qshard.storage.view import RunView
from qshard.wire.cluster_file import ClusterFile, read_cluster_file, write_cluster_file

_LIVE_FILE = "live.toml"
_RESTART_S = 3.0
"""How long a command gets to replace its coordinator."""


class RunInUseError(InputError):
    """Another command is working on the run's directory."""


def claim(run: str, cluster: ClusterFile) -> IO[str] | None:
    """Refuse a run that another command has. A paused one is fenced out by the ledger.

    Returns the file to keep open until `give_up`, unless the cluster has the run already.
    """
    path = Path(run, _LIVE_FILE)
    if Path(run).exists() and not Path(run).is_dir():
        raise InputError(f"{run} is a file, and a run is a directory")
    if _holder(path) == cluster:
        return None
    if (live := describe(RunRef(run))) and live.coordinator:
        raise RunInUseError(
            f"another command is working on {run} (its coordinator has pid "
            f"{live.coordinator.pid}). Wait for it, or end it with: qshard stop {run}"
        )
    _remove(path)
    try:
        write_cluster_file(path, cluster)
    except InputError as error:
        raise InputError(f"cannot use {run} for a run: {error.__cause__}") from error
    lock = path.open("r+")
    with suppress(OSError):  # Some shared file systems have no locks.
        fcntl.flock(lock, fcntl.LOCK_EX)
    return lock


def give_up(run: str, cluster: ClusterFile) -> None:
    if _holder(path := Path(run, _LIVE_FILE)) == cluster:
        _remove(path)


def describe(run: RunRef, with_figures: bool = False) -> calls.Description | None:
    """None unless a command is working on the run."""
    deadline = time.monotonic() + _RESTART_S
    while time.monotonic() < deadline and (leader := _leader_of(run.name)):
        with closing(leader), suppress(OSError):
            found = leader.ask_once(calls.Describe(run, with_figures), calls.Description)
            if found.state:
                return found
            if not (found.entry and records.is_unfinished(found.entry)):
                return None
        time.sleep(_RESTART_S / 100)
    return None


def stop(run: RunRef) -> None:
    """The other command may end its cluster before the answer is sent, and a third resume."""
    call = calls.Stop(run)
    while describe(run) and (leader := _leader_of(run.name)):
        with closing(leader), suppress(UnreachableError):
            leader.ask(call, calls.Done)
        receipts = records.open_run(RunView, RunFolder(Path(run.name)), run).receipts()
        if any(each.request == call.request for each in receipts):
            return


def watch(run: RunRef, after_step: int) -> Iterator[Event]:
    """What the other command did not get to say is read from the ledger."""
    told: set[Notice] = set()

    def news(events: Iterable[Event]) -> Iterator[Event]:
        nonlocal after_step
        for event in events:
            if event.step > after_step:
                after_step = event.step
                told.clear()
            if isinstance(event, Notice):
                if event in told:
                    continue
                told.add(event)
            yield event

    while describe(run) and (leader := _leader_of(run.name)):
        with closing(leader), suppress(UnreachableError):
            yield from news(follow(leader, run, after_step, 0))
            return
    yield from news(records.read_events(RunFolder(Path(run.name)), run, after_step, 0)[1])


def _leader_of(run: str) -> Leader | None:
    if cluster := _holder(Path(run, _LIVE_FILE)):
        brief = replace(cluster.timeouts, ledger_s=_RESTART_S / 2)
        return Leader(replace(cluster, timeouts=brief), is_starting=True)
    return None


def _holder(path: Path) -> ClusterFile | None:
    with suppress(OSError, InputError), path.open() as file:
        with suppress(OSError):
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            return None
        return read_cluster_file(path)
    return None


def _remove(path: Path) -> None:
    with suppress(OSError):
        path.unlink()
