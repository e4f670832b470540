"""A log's last number, noted outside it, to show later that the log has gone back.

A tally is only evidence. One that is late, missing or damaged shows less, so none is synced.
"""

import os
import struct
import zlib
from contextlib import suppress
from pathlib import Path

_RECORD = struct.Struct("<qI")
"""The number, and a CRC-32 of that and the subject."""


def write_tally(path: Path, number: int, subject: str = "") -> None:
    """Note a number that is committed, if the disk allows."""
    with suppress(OSError), os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
        file.write(_RECORD.pack(number, _checksum(number, subject)))


def read_tally(path: Path, subject: str = "") -> int:
    """Read the number that was noted for this `subject`, or -1."""
    with suppress(OSError, struct.error):
        number, checksum = _RECORD.unpack(path.read_bytes())
        if checksum == _checksum(number, subject):
            return int(number)
    return -1


def _checksum(number: int, subject: str) -> int:
    return zlib.crc32(f"{number} {subject}".encode())
