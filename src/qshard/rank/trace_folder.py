"""Where ranks write their traces. A node checks that at its start, and imports no rank for it."""

import os
from pathlib import Path

from qshard.paths import local_path

FOLDER_VARIABLE = "QSHARD_TRACE"


def trace_folder() -> Path | None:
    """Find the folder for traces, or None if tracing is off.

    Raises `InputError` for what is no local path.
    """
    folder = os.environ.get(FOLDER_VARIABLE)
    return Path(local_path(folder)) if folder else None
