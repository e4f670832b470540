"""Folders in `TMPDIR` for copies of a ledger, which must not pile up when processes are killed."""

import fcntl
import os
import shutil
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

_REMOVE_AFTER_HANGUP = 'read _; chmod -R u+w "$0"; rm -rf "$0" || { sleep 1; rm -rf "$0"; }'
"""An etcd in the folder may outlive its parent by a moment."""


@contextmanager
def scratch_folder() -> Iterator[Path]:
    """Make a folder that goes even if this process is killed. Remove those left by power cuts."""
    prefix = f"qshard-etcd-{socket.gethostname()}+"
    for left in Path(tempfile.gettempdir()).glob(f"{prefix}*"):
        with suppress(OSError):
            if any(left.iterdir()):  # An empty one may be about to be locked.
                with _locked(left):
                    shutil.rmtree(left)
    with ExitStack() as stack, tempfile.TemporaryDirectory(prefix=prefix) as folder:
        with suppress(OSError):  # Where there are no locks, nobody removes it either.
            stack.enter_context(_locked(Path(folder)))
        remover = subprocess.Popen(
            ["/bin/sh", "-c", _REMOVE_AFTER_HANGUP, folder],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        stack.enter_context(remover)
        stack.callback(remover.kill)
        yield Path(folder)


@contextmanager
def _locked(folder: Path) -> Iterator[None]:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)
