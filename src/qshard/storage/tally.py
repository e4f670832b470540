"""A log's last number, noted outside it, to show later that the log has gone back.

A tally is only evidence. One that is late, missing or damaged shows less, so none is synced.
"""

import logging
import os
import struct
import zlib
from collections.abc import Collection
from contextlib import nullcontext, suppress
from functools import cache
from pathlib import Path
from typing import NoReturn

from qshard.permissions import FOLDER_MODE, private_opener
from qshard.storage.disk import disk_access, leave_to_backup
from qshard.storage.ledger import KEPT_ENTRIES, UnreadableError
from qshard.storage.spare_room import require_room_for_marks

_RECORD = struct.Struct("<qI")
"""The number, and a CRC-32 of that and the subject."""
_WRITER_BYTES = 8
_OF_NAME = ".name"

log = logging.getLogger(__name__)


def write_signed_tally(path: Path, number: int, writer: int) -> None:
    """Note a number that is committed, and who says so, if the disk allows."""
    with suppress(OSError):
        _write(path, _record(number, str(writer)) + writer.to_bytes(_WRITER_BYTES, "little"))


def read_signed_tally(path: Path) -> tuple[int, int]:
    """Read the number that was noted, or -1, and its writer."""
    data = _read(path)
    writer = int.from_bytes(data[_RECORD.size :], "little")
    return _number_in(data[: _RECORD.size], str(writer)), writer


class LogTally:
    """The tally of a name's or a run's log, in a ledger's folder `reached`.

    A ledger is not copied at one instant, so a copy's tally may be ahead of its log. It counts only
    if the log's `folder` was put in place after it, as when that is replaced by an older one.
    """

    def __init__(self, path: Path, folder: Path) -> None:
        self._path, self._folder = path, folder
        self.ledger = path.parents[1]

    @classmethod
    def of_name(cls, folder: Path) -> "LogTally":
        """Find the tally of the log in a ledger's `runs/NAME`."""
        return cls(folder.parents[1] / "reached" / (folder.name + _OF_NAME), folder)

    @staticmethod
    def names_in(ledger: Path) -> list[str]:
        """List the names that have a tally in a ledger's folder."""
        return [path.stem for path in ledger.glob(f"reached/*{_OF_NAME}")]

    def nested(self, folder_name: str) -> "LogTally":
        """Find the tally of one of this name's runs."""
        return LogTally(self._path.with_suffix(f".{folder_name}"), self._folder / folder_name)

    def note(self, number: int) -> None:
        try:
            require_room_for_marks(self.ledger)
            self._path.parent.mkdir(FOLDER_MODE, exist_ok=True)
            leave_to_backup(self._path)
            record = _record(number, self._subject())
            _write(self._path, record + _crc_of(record))
        except OSError as error:
            _warn_once(self._path.parent, error.strerror)

    def read(self) -> int:
        with suppress(OSError):
            data = _read(self._path)
            record, checksum = data[: _RECORD.size], data[_RECORD.size :]
            number = _number_in(record, self._subject())
            if number < 0 and checksum == _crc_of(record) and self._came_first():
                number = _RECORD.unpack(record)[0]
            return number
        return -1

    def require(self, reached: int, kept: Collection[int], folder: Path) -> None:
        """Refuse the log in `folder` if it has gone back. Read `reached` before listing `kept`.

        A log that may just have lost its newest entries is `Register`'s affair.
        """
        newest = max(kept, default=reached)
        is_whole = len(kept) == min(newest + 1, KEPT_ENTRIES)
        if newest <= reached - (1 if is_whole else KEPT_ENTRIES):
            self._refuse(f"{folder} has gone back from entry {reached} to entry {newest}", newest)

    def require_unused(self, reached: int, folder: Path) -> None:
        """Refuse a name whose `folder` has gone. A deletion removes only a run's own."""
        if reached >= 0 and self._path.suffix == _OF_NAME:
            self._refuse(f"{folder} has gone back to before it was made", -1)

    def lower_to(self, newest: int | None) -> None:
        """Accept a log that ends there, if it has any entry."""
        if newest is not None and 0 <= newest < self.read():
            self.note(newest)

    def remove(self) -> None:
        """Remove it. That of a run may stay, since nobody reads a deleted run's."""
        may_stay = self._path.suffix != _OF_NAME
        with disk_access("remove", self._path), suppress(OSError) if may_stay else nullcontext():
            self._path.unlink(missing_ok=True)

    def _refuse(self, what: str, newest: int) -> NoReturn:
        refusal = UnreadableError(
            f"{what}, and may lack confirmed steps. Put its later files back. To go on without "
            f"them, remove {self._path}"
        )
        refusal.number = newest
        raise refusal

    def _came_first(self) -> bool:
        """Tell whether it came before the log's folder, or before the name's that holds it."""
        folders = {self._folder, self.ledger / "runs" / self._path.stem}
        return max(each.stat().st_ctime_ns for each in folders) > self._path.stat().st_ctime_ns

    def _subject(self) -> str:
        return str(self._path.parent.stat().st_ino)


@cache
def _warn_once(folder: Path, cause: str | None) -> None:
    log.warning("cannot write in %s, so a run may go back unnoticed: %s", folder, cause)


def _record(number: int, subject: str) -> bytes:
    return _RECORD.pack(number, zlib.crc32(f"{number} {subject}".encode()))


def _crc_of(record: bytes) -> bytes:
    """Make the CRC-32 by which a record is known to be intact where its subject is unknown."""
    return zlib.crc32(record).to_bytes(4, "little")


def _number_in(record: bytes, subject: str) -> int:
    number = _RECORD.unpack(record)[0] if len(record) == _RECORD.size else -1
    return number if record == _record(number, subject) else -1


def _write(path: Path, data: bytes) -> None:
    with os.fdopen(private_opener(path, os.O_WRONLY | os.O_CREAT), "wb") as file:
        file.write(data)


def _read(path: Path) -> bytes:
    with suppress(OSError):
        return path.read_bytes()
    return b""
