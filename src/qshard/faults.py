"""Named points at which tests can make a process fail.

A test names a folder in `QSHARD_FAULTS` before it starts the processes, and may then `arm`
points in that folder at any time. Without the variable a point costs one comparison.
"""

import errno
import os
import signal
import threading
import uuid
from pathlib import Path
from typing import Any, Literal, TypeAlias

import msgspec

FOLDER_VARIABLE = "QSHARD_FAULTS"
INJECTED_DAMAGE = 1e-3
"""What a point that is asked for damage adds to an amplitude."""

FaultAction: TypeAlias = Literal["kill", "pause", "hang", "disk_full", "io_error", "damage"]
"""SIGKILL; SIGSTOP; block the calling thread for ever; ENOSPC; EIO; make the point return True."""

Where: TypeAlias = dict[str, int | str]

_folder = os.environ.get(FOLDER_VARIABLE)
_context: Where = {}


class Firing(msgspec.Struct, frozen=True):
    pid: int
    where: Where


class Fault(msgspec.Struct, frozen=True):
    """An armed point."""

    path: str
    action: FaultAction
    times: int
    where: Where
    after: "Fault | None" = None
    """It lets all arrivals pass until this one has fired."""

    @property
    def firings(self) -> list[Firing]:
        marks = (self._mark(number) for number in range(self.times))
        return [
            msgspec.json.decode(str(mark.readlink()), type=Firing)
            for mark in marks
            if mark.is_symlink()
        ]

    @property
    def fired_at(self) -> float:
        """The Unix time of its first firing, or a clock's tick before."""
        return self._mark(0).lstat().st_mtime

    def arm(self) -> None:
        draft = Path(self.path).with_suffix(".draft")
        draft.parent.mkdir(parents=True, exist_ok=True)
        draft.write_bytes(msgspec.json.encode(self))
        draft.rename(self.path)

    def disarm(self) -> None:
        Path(self.path).unlink(missing_ok=True)

    def claim(self, where: Where) -> bool:
        """Take one of the firings that are left. A link is made atomically, with its content."""
        record = msgspec.json.encode(Firing(os.getpid(), where)).decode()
        for number in range(self.times):
            try:
                self._mark(number).symlink_to(record)
            except FileExistsError:
                continue
            return True
        return False

    def _mark(self, number: int) -> Path:
        return Path(self.path).with_suffix(f".fired-{number}")


def arm(folder: Path, name: str, action: FaultAction, times: int = 1, **where: int | str) -> Fault:
    """Make the next `times` arrivals at point `name` fail, counting those that match `where`."""
    fault = prepared(folder, name, action, times, **where)
    fault.arm()
    return fault


def prepared(
    folder: Path, name: str, action: FaultAction, times: int = 1, **where: int | str
) -> Fault:
    """Describe what `arm` would, so that another fault can wait for it before it is armed."""
    return Fault(str(folder / name / f"{uuid.uuid4().hex}.armed"), action, times, where)


def is_enabled() -> bool:
    return _folder is not None


def fault_context(**where: int | str) -> None:
    """Say where this process is (node, run, rank, epoch, step, phase), for all its later points."""
    _context.update(where)


def clear_fault_context(but: str) -> None:
    for name in _context.keys() - {but}:
        del _context[name]


def fault_point(name: str, **where: int | str) -> bool:
    """Mark a dangerous point, such as `fault_point("remap.halfway", rank=3)`.

    True asks the caller to damage its data now.
    """
    if _folder is None or not os.access(f"{_folder}/{name}", os.F_OK):
        return False
    here = _context | where
    for path in Path(_folder, name).glob("*.armed"):
        try:
            fault = msgspec.json.decode(path.read_bytes(), type=Fault)
        except FileNotFoundError:
            continue
        is_due = fault.after is None or fault.after.firings
        if is_due and fault.where.items() <= here.items() and fault.claim(here):
            return _act(fault.action)
    return False


def memory_fault_point(name: str, values: Any, **where: int | str) -> None:
    """A `fault_point` whose damage changes one element of the array `values`."""
    if fault_point(name, **where):
        values[len(values) // 3] += INJECTED_DAMAGE


def _act(action: FaultAction) -> bool:
    if action in ("kill", "pause"):
        signal.raise_signal(signal.SIGKILL if action == "kill" else signal.SIGSTOP)
    elif action == "hang":
        threading.Event().wait()
    elif action in ("disk_full", "io_error"):
        code = errno.ENOSPC if action == "disk_full" else errno.EIO
        raise OSError(code, os.strerror(code))
    return action == "damage"
