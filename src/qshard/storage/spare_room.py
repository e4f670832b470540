"""Keeping the last room on a ledger's disk for the lease, without which nobody deletes a run.

Files that only help to notice a fault are not written there. So a ledger that an earlier release
has filled is still led, though it has none of them.
"""

import errno
import os
import shutil
from contextlib import suppress
from pathlib import Path

from qshard.storage.ledger import Ledger, UnavailableError

_SPARE_BYTES = 128 << 10


def has_spare_room(ledger: Ledger) -> bool:
    """Tell whether such files may be written. They may if the room cannot be measured."""
    with suppress(UnavailableError):
        return (free_bytes := ledger.free_bytes()) is None or free_bytes >= _SPARE_BYTES
    return True


def require_room_for_marks(folder: Path) -> None:
    """Raise the `OSError` of a full disk while a ledger folder is led without high-water marks."""
    logs = folder / "cluster"
    is_waiting = not any(logs.glob("position/log/" + "[0-9]" * 12)) and (logs / "leader").exists()
    if is_waiting and shutil.disk_usage(folder).free < _SPARE_BYTES:
        advice = f"Runs go on once {_SPARE_BYTES >> 10} KiB are free. Delete one, or other files"
        raise OSError(errno.ENOSPC, f"{os.strerror(errno.ENOSPC)}. {advice}", folder)
