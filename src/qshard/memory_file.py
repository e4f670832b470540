"""Files that have no name and touch no disk."""

import ctypes
import io
import os

_CLOSE_ON_EXEC = 1


def open_memory_file() -> io.FileIO:
    """Python lacks `os.memfd_create` where it was built for an old C library."""
    descriptor = ctypes.CDLL(None, use_errno=True).memfd_create(b"qshard", _CLOSE_ON_EXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    os.fchmod(descriptor, 0o600)
    return io.FileIO(descriptor, "r+")
