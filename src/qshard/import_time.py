"""Notes which version of each of qshard's files this process has imported."""

import os
import sys
import time
from contextlib import suppress
from pathlib import Path

IMPORTED_AT = time.time()
_ROOT = Path(__file__).parent.parent
_stamps: dict[str, tuple[int, ...]] = {}


def may_differ_in_memory(file: Path) -> bool:
    """Tell whether a source file has changed since this process imported it.

    For qshard's own files that needs no clock. Of other files, a date in the future is taken to
    come from a file server's clock, and must not turn the cache off.
    """
    if stamp := _stamps.get(str(file)):
        return stamp != _stamp_of(str(file))
    return IMPORTED_AT < file.stat().st_ctime <= time.time()


def _stamp_of(file: str) -> tuple[int, ...]:
    found = os.stat(file)  # noqa: PTH116  A `Path` would take longer than the call.
    return found.st_ino, found.st_size, found.st_mtime_ns


class _ImportWitness:
    """A finder that finds nothing, and stamps each module's file just before it is read."""

    @staticmethod
    def find_spec(fullname: str, path: object = None, target: object = None) -> None:
        if fullname.startswith("qshard."):
            file = f"{_ROOT}/{fullname.replace('.', '/')}.py"
            with suppress(OSError):  # Packages hold no compiled code.
                _stamps[file] = _stamp_of(file)


sys.meta_path.insert(0, _ImportWitness())
