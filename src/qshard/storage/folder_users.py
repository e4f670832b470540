"""Which clusters use a shard folder now.

A restored copy of a ledger has its original's runs. Only while both clusters are up can it be told
from a ledger that was moved, whose old files must go.
"""

import fcntl
import os
from contextlib import ExitStack
from pathlib import Path
from typing import IO

from qshard.storage.disk import make_folder


def use_folder(folder: Path, cluster: str) -> IO[bytes]:
    """The cluster is a user until the file is closed."""
    make_folder(folder)
    with ExitStack() as stack:
        file = stack.enter_context(_lock_file(folder, cluster).open("a+b"))
        fcntl.flock(file, fcntl.LOCK_SH)
        stack.pop_all()
    return file


def is_in_place(lock: IO[bytes]) -> bool:
    """A purge may remove the file, and a mount may cover it."""
    return os.path.samestat(Path(lock.name).stat(), os.fstat(lock.fileno()))


def is_user(folder: Path, cluster: str) -> bool:
    try:
        with _lock_file(folder, cluster).open("r+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


def _lock_file(folder: Path, cluster: str) -> Path:
    return folder / f".cluster-{cluster}"
