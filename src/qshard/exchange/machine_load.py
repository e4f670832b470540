"""Whether other programs compete for this machine's cores."""

import os
from contextlib import suppress
from pathlib import Path

_LOAD_FILE = Path("/proc/loadavg")
_MOST_THREADS_A_CORE = 1.5
"""A job that has the machine to itself runs one, beside a few of its node's."""


def is_machine_overloaded() -> bool:
    """Tell whether far more threads want to run now than there are cores. False if unknown."""
    with suppress(OSError, ValueError, IndexError):
        runnable = int(_LOAD_FILE.read_text().split()[3].partition("/")[0])
        return runnable > _MOST_THREADS_A_CORE * (os.cpu_count() or 1)
    return False
