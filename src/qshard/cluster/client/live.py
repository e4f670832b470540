"""Reaching the command that works on a run's directory, from any process on its machine.

The command keeps its cluster file in the directory, and holds a lock on it. The lock only says
whether asking is worth while: the ledger alone decides who may commit.
"""

import fcntl
import os
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import IO

from qshard.cluster.client.following import Following, RunEvents, follow
from qshard.cluster.client.leader import Leader, UnreachableError
from qshard.cluster.node.limits import exceeded_limit
from qshard.cluster.protocol import calls, records
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Event, Notice
from qshard.cluster.protocol.releases import MixedReleasesError
from qshard.errors import InputError, RefusedError
from qshard.permissions import make_private_folder
from qshard.storage.directory import RunFolder, drop_older_copies
from qshard.storage.disk import is_full_disk
from qshard.storage.ledger import NESTED, FencedError, UnavailableError
from qshard.storage.run import Run
from qshard.wire.cluster_file import ClusterFile, as_toml, read_cluster_file

_LIVE_FILE = "live.toml"
_RESTART_S = 3.0
"""How long a command gets to replace its coordinator."""


class RunInUseError(InputError):
    """Another command is working on the run's directory."""


def claim(run: str, cluster: ClusterFile) -> IO[bytes]:
    """Refuse a run that another command has. A paused one is fenced out by the ledger.

    Returns the file to keep open until `give_up`.
    """
    path, holder, deadline = Path(run, _LIVE_FILE), None, 0.0
    if Path(run).exists() and not Path(run).is_dir():
        raise InputError(f"{run} is a file, and a run is a directory")
    try:
        make_private_folder(path.parent)
        while not (lock := _create_making_room(path, cluster)):
            if _remove_if_left_over(path):
                continue
            if (found := _holder(path)) != holder or not deadline:
                holder, deadline = found, time.monotonic() + _RESTART_S
            if (live := describe(RunRef(run))) and live.coordinator:
                raise RunInUseError(
                    f"another command is working on {run} (its coordinator has pid "
                    f"{live.coordinator.pid}). Wait for it, or end it with: qshard stop {run}"
                )
            if time.monotonic() >= deadline and _holder(path) == holder:
                path.unlink(missing_ok=True)
            time.sleep(_RESTART_S / 100)
    except OSError as error:
        if limit := exceeded_limit(error):
            raise RefusedError(f"refused: cannot use {run} for a run: {error}. {limit}") from error
        raise InputError(f"cannot use {run} for a run: {error}") from error
    return lock


def is_claimed(run: str, lock: IO[bytes]) -> bool:
    """False once another command has taken the run over, or its directory has been replaced."""
    return _is_at(Path(run, _LIVE_FILE), lock)


def give_up(run: str, lock: IO[bytes]) -> None:
    with lock, suppress(OSError):
        if is_claimed(run, lock):
            Path(run, _LIVE_FILE).unlink()


def describe(run: RunRef, with_figures: bool = False) -> calls.Description | None:
    """Ask the command that is working on the run to describe it, if there is one."""
    deadline = time.monotonic() + _RESTART_S
    while time.monotonic() < deadline and (leader := _leader_of(run.name)):
        with closing(leader), suppress(OSError):
            try:
                found = leader.ask_once(calls.Describe(run, with_figures), calls.Description)
            except MixedReleasesError as error:
                raise MixedReleasesError(
                    f"a command of an earlier release of qshard is working on {run.name}. Use that "
                    f"release, wait for the command, or end it with: qshard stop {run.name}"
                ) from error
            if found.state:
                return found
            if not (found.entry and records.is_unfinished(found.entry)):
                return None
        time.sleep(_RESTART_S / 100)
    return None


def stop(run: RunRef) -> None:
    """The other command may end its cluster before the answer is sent, and a third resume.

    One that does not answer may be paused, elsewhere or of an earlier release, and is fenced out.
    """
    call = calls.Stop(run)
    while True:
        leader = None
        with suppress(MixedReleasesError):
            leader = _leader_of(run.name) if describe(run) else None
        if leader:
            with closing(leader), suppress(UnreachableError):
                leader.ask(call, calls.Done)
        stored = records.open_run(Run, RunFolder(Path(run.name)), run)
        has_taken_effect = any(each.request == call.request for each in stored.receipts())
        if has_taken_effect or not records.may_be_queued(stored.entry):
            return None
        if leader is None:
            with suppress(FencedError):  # A resume has come between.
                return _fence_out(stored, call)


def _fence_out(stored: Run, call: calls.Stop) -> None:
    """Stop a run at rest in its ledger, which shuts out any writer.

    Without the file no command has the run, so a full or read-only disk is no obstacle.
    """
    try:
        records.stop_at_rest(stored, call.request)
    except UnavailableError:
        if Path(call.run.name, _LIVE_FILE).exists():
            raise


def watch(run: RunRef, after_step: int) -> Following:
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
            yield from news(events := RunEvents(run, follow(leader, run, after_step, 0)))
            return events.last_entry
    view, rest = records.read_events(RunFolder(Path(run.name)), run, after_step, 0)
    yield from news(rest)
    return view.entry


def _leader_of(run: str) -> Leader | None:
    if cluster := _holder(Path(run, _LIVE_FILE)):
        leader = Leader(cluster, is_starting=True)
        leader.patience_s = _RESTART_S
        return leader
    return None


def _holder(path: Path) -> ClusterFile | None:
    with suppress(OSError, InputError), path.open() as file:
        with suppress(OSError):
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            return None
        return read_cluster_file(path)
    return None


def _create_making_room(path: Path, cluster: ClusterFile) -> IO[bytes] | None:
    """`_create`, also on a full disk, since only a claim can remove a run's uncommitted files."""
    try:
        return _create(path, cluster)
    except OSError as error:
        if not is_full_disk(error):
            raise
    for entries in path.parent.glob(f"{NESTED}{'[0-9a-f]' * 16}/log"):
        drop_older_copies(entries)
    _remove_if_left_over(path)
    return _create(path, cluster)


def _create(path: Path, cluster: ClusterFile) -> IO[bytes] | None:
    """None if there is such a file, or another command took this one for left over."""
    with suppress(FileExistsError), ExitStack() as stack:
        file = stack.enter_context(open(path, "xb", opener=partial(os.open, mode=0o600)))
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return None
        except OSError:
            pass  # Some shared file systems have no locks.
        if _is_at(path, file):
            file.write(as_toml(cluster))
            file.flush()
            stack.pop_all()
            return file
    return None


def _remove_if_left_over(path: Path) -> bool:
    """The lock is held meanwhile, so that no other command's new file is removed instead."""
    with suppress(OSError), path.open("r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if _is_at(path, file):
            path.unlink()
        return True
    return False


def _is_at(path: Path, file: IO[bytes]) -> bool:
    with suppress(OSError):
        return os.path.samestat(path.stat(), os.fstat(file.fileno()))
    return False
