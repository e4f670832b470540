"""The files of the cache of compiled code. Handling them needs no Numba."""

import hashlib
import os
import re
import secrets
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from msgspec import Struct

_DIGEST_BYTES = 16
_NAME = re.compile(r"(?P<sources>\w+)/qshard\.[\w.]+-\w+-(?P<platform>\w+)\.code")


class CodeSet(Struct, frozen=True):
    """The files in one cache that are for one version of qshard's sources, and one platform."""

    root: str
    platform: str
    """A hash of the CPU with its features, and of the versions of Python and the compiler."""
    sources: frozenset[str]
    """The hashes that name the folders."""

    @property
    def fingerprint(self) -> str:
        """Two machines can use each other's files if this is the same."""
        return digest(" ".join([self.platform, *sorted(self.sources)]).encode()).hex()

    def __contains__(self, name: str) -> bool:
        parts = _NAME.fullmatch(name)
        return bool(
            parts and parts["sources"] in self.sources and parts["platform"] == self.platform
        )

    def stored_names(self) -> list[str]:
        paths = (path for folder in self.sources for path in Path(self.root, folder).glob("*.code"))
        return [name for path in paths if (name := f"{path.parent.name}/{path.name}") in self]


def digest(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()[:_DIGEST_BYTES]


def read_code(root: Path, name: str) -> bytes | None:
    """Return a file's content, or None if it is missing or damaged."""
    try:
        with private_folder(root) as folder:
            stored = (folder / name).read_bytes()
    except OSError:
        return None
    code = stored[_DIGEST_BYTES:]
    return code if stored[:_DIGEST_BYTES] == digest(code) else None


def write_code(root: Path, name: str, code: bytes) -> None:
    """Store a file with its checksum. No reader sees a part of it."""
    root.mkdir(0o700, parents=True, exist_ok=True)  # It may have been deleted.
    with private_folder(root) as folder:
        (path := folder / name).parent.mkdir(exist_ok=True)
        draft = path.with_suffix(f".{secrets.token_hex(8)}")
        try:
            draft.write_bytes(digest(code) + code)
            draft.replace(path)
        finally:
            draft.unlink(missing_ok=True)


@contextmanager
def private_folder(folder: Path) -> Iterator[Path]:
    """Open a folder that is closed to all other users, as one that holds code must be.

    The path that is yielded stays with that folder, whatever is done to the folders above it.
    """
    descriptor = os.open(folder, os.O_PATH | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        found = os.fstat(descriptor)
        if found.st_uid != os.geteuid() or found.st_mode & 0o077:
            raise PermissionError(f"others have access to {folder}")
        yield Path(f"/proc/self/fd/{descriptor}")
    finally:
        os.close(descriptor)
