"""Creates files and folders that only their owner and group can use.

The umask still applies, and so decides what the group may do.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from qshard.fork_guard import hold_across_forks

FOLDER_MODE = 0o770

_umasks: list[int] = []
"""The program's own umask, once for each caller that is within `closed_to_others`."""
_umask_lock = threading.RLock()
hold_across_forks(_umask_lock)


def private_opener(path: str | Path, flags: int) -> int:
    """Open a descriptor, as the `opener` of `open`. A file that exists keeps its mode."""
    return os.open(path, flags, 0o660)


def write_private(path: Path, data: bytes) -> None:
    with open(path, "wb", opener=private_opener) as file:
        file.write(data)


def make_private_folder(folder: Path) -> None:
    """Create a folder and its missing parents. Those that exist keep their modes."""
    if not folder.parent.exists():
        make_private_folder(folder.parent)
    folder.mkdir(FOLDER_MODE, exist_ok=True)


@contextmanager
def closed_to_others() -> Iterator[None]:
    """Take other users out of the process's umask, for a library that takes no mode.

    Other threads may create runs meanwhile, so the group keeps its rights. The last to leave
    restores the umask.
    """
    with _umask_lock:
        _umasks.append(_umasks[0] if _umasks else os.umask(0o077))
        os.umask(_umasks[0] | 0o007)
    try:
        yield
    finally:
        with _umask_lock:
            before = _umasks.pop()
            if not _umasks:
                os.umask(before)
