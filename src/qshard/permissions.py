"""Creates files and folders that only their owner and group can use.

The umask still applies, and so decides what the group may do.
"""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

FOLDER_MODE = 0o770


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
    """Tighten the process's umask, for a library that takes no mode."""
    before = os.umask(0o077)
    try:
        yield
    finally:
        os.umask(before)
