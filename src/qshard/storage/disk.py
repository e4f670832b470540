"""File system steps that survive a power cut."""

import errno
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from qshard.permissions import FOLDER_MODE, private_opener
from qshard.storage.failures import sort_failure
from qshard.storage.ledger import UnavailableError

_HELD = Path("/proc/self/fd")


def sync_folder(folder: Path) -> None:
    """A new name is safe only after this. Syncing the file is not enough."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def make_folder(folder: Path, mode: int = FOLDER_MODE) -> None:
    """Create it and its parents, all with `mode`. Whoever was first may not have synced it yet."""
    if not folder.parent.is_dir():
        make_folder(folder.parent, mode)
    try:
        folder.mkdir(mode, exist_ok=True)
    except FileExistsError:
        raise OSError(errno.ENOTDIR, os.strerror(errno.ENOTDIR), str(folder)) from None
    sync_folder(folder.resolve().parent)


def leave_to_backup(path: Path) -> None:
    """Unlink a file that is about to be written in place, if a hard-linked backup shares it."""
    with suppress(FileNotFoundError):
        if path.stat().st_nlink > 1:
            path.unlink()


def sync_ancestors(folder: Path) -> None:
    """A command, or its user, may have made any of them a moment ago, with a plain mkdir."""
    for ancestor in folder.resolve().parents:
        if os.access(ancestor, os.R_OK | os.W_OK) and ancestor.stat().st_uid == os.geteuid():
            sync_folder(ancestor)
        if ancestor.is_mount():
            return


def write_new_file(path: Path, data: bytes, *copies: Path) -> None:
    """Write and sync a new file and its copies.

    All are written before any is synced, so that the file system can commit them together.
    """
    with ExitStack() as stack:
        files = [
            stack.enter_context(open(each, "xb", opener=private_opener)) for each in (path, *copies)
        ]
        for file in files:
            file.write(data)
            file.flush()
        for file in files:
            os.fsync(file.fileno())


def file_stamp(path: Path) -> str:
    """Differs in a copy of the file: no tool can restore an inode's change time."""
    status = path.stat()
    return f"{status.st_ino} {status.st_ctime_ns}"


def mount_of(path: Path) -> Path:
    """Find the mount point of the disk on which a file is, or would be made."""
    path = path.resolve()
    return next((each for each in (path, *path.parents) if each.is_mount()), Path("/"))


@contextmanager
def held_open(folder: Path) -> Iterator[Path]:
    """A path that stays with the folder, whatever is later put in its place."""
    with disk_access("open", folder):
        descriptor = os.open(folder, os.O_PATH | os.O_DIRECTORY)
    try:
        yield _HELD / str(descriptor)
    finally:
        os.close(descriptor)


def shown(path: Path) -> str:
    """Spell a path for messages, also one under `held_open`."""
    return os.path.realpath(path) if path.is_relative_to(_HELD) else str(path)


def is_full_disk(error: BaseException | None) -> bool:
    return sort_failure(error) == "full"


@contextmanager
def disk_access(doing: str, path: Path | str) -> Iterator[None]:
    """Turn a full or failing disk into a failed attempt that names the place."""
    try:
        yield
    except OSError as error:
        raise UnavailableError(f"cannot {doing} {path}: {error.strerror or error}") from error
