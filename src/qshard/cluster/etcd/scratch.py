"""Folders in `TMPDIR` for copies of a ledger, which must not pile up when processes are killed."""

import fcntl
import os
import shutil
import socket
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path


@contextmanager
def scratch_folder() -> Iterator[Path]:
    """Make a temporary folder, and remove those that this machine's dead processes have left."""
    prefix = f"qshard-etcd-{socket.gethostname()}+"
    for left in Path(tempfile.gettempdir()).glob(f"{prefix}*"):
        with suppress(OSError):
            if any(left.iterdir()):  # An empty one may be about to be locked.
                with _locked(left):
                    shutil.rmtree(left)
    with ExitStack() as lock, tempfile.TemporaryDirectory(prefix=prefix) as folder:
        with suppress(OSError):  # Where there are no locks, nobody removes it either.
            lock.enter_context(_locked(Path(folder)))
        yield Path(folder)


@contextmanager
def _locked(folder: Path) -> Iterator[None]:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)
