"""How far etcd's write-ahead log goes. etcd itself answers nothing until it has a quorum.

Each record is a length with its padding in the top byte, then a protobuf message with a type, a
CRC-32C of the data of all records so far, and its own data. etcd loads nothing beyond a record
that fails this check, so nothing beyond it counts here.
"""

import os
import re
import threading
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import BinaryIO

import numpy as np
from numpy.typing import NDArray

from qshard.cluster.etcd.database import only_deletes
from qshard.storage.failures import sort_failure
from qshard.storage.ledger import NOWHERE, HighWaterMark

_METADATA, _ENTRY, _STATE, _CHAIN, _SNAPSHOT = range(1, 6)
_FRAME_BYTES = 8
_LONGEST_RECORD_BYTES = 1 << 26
_BLOCK_BYTES = 1 << 20
_SECTOR_BYTES = 512
_ENTRY_OR_STATE = re.compile(rb"(?s)(....)\0\0\0[\0\x81-\x87](?=\x08[\x02\x03]\x10)")
"""The frame of such a record, with its length."""
_CASTAGNOLI = 0x82F63B78
_ALL_ONES = 0xFFFFFFFF
_SPAN_BYTES = 1 << 10
_ROW_STARTS = 256 * np.arange(_SPAN_BYTES)


class WriteAheadLog:
    """Follows the segments in `folder`, and reads each record once."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._lock = folder, threading.Lock()
        self._segment: Path | None = None
        self._offset = self._crc = self._last_index = self._term = self._commit = 0
        self._high_water = self.snapshot = NOWHERE
        self._first_index_by_term: dict[int, int] = {}
        self._sought, self._found = b"", list[int]()
        self.member_id = 0
        self.copied_index = 0
        """Of the last snapshot that came from another member, whose database it brought."""
        self.read_error = ""
        """Why the disk gave no more when it was last read."""

    def high_water(self) -> HighWaterMark:
        """Read the term and index of the last entry or snapshot that etcd would load."""
        with self._lock:
            try:
                with suppress(FileNotFoundError):
                    self._read_segments()
                self.read_error = ""
            except OSError as error:
                if sort_failure(error) != "bad":
                    raise
                self.read_error = str(error)
        return self._high_water

    def term_at(self, index: int) -> int:
        """Find an entry's term. For one that the log no longer has, give the lowest there is."""
        self.high_water()
        begun = (term for term, first in self._first_index_by_term.items() if first <= index)
        return max(begun, default=0)

    def find_puts(self, key: bytes, value: bytes) -> list[int]:
        """List the entries that ask to store this value, and the deletions right after them.

        Call it before any other reading.
        """
        self._sought = _bytes_field(1, key) + _bytes_field(2, value)
        self.high_water()
        return self._found

    def is_broken(self) -> bool:
        """Tell whether anything lies beyond a bad record."""
        self.high_water()
        if self.read_error or not self._segment:
            return bool(self.read_error)
        if self._segment != max(self._folder.glob("*.wal")):
            return True
        with suppress(OSError), self._segment.open("rb") as file:
            file.seek(self._offset)
            length, padding = _read_frame(file)
            if length < _LONGEST_RECORD_BYTES:
                file.seek(length + padding, os.SEEK_CUR)
            blocks = iter(partial(file.read, _BLOCK_BYTES), b"")
            return any(block != bytes(len(block)) for block in blocks)
        return True

    def is_torn(self) -> bool:
        """Tell whether a broken log looks like one unsynced write that has lost some sectors.

        Those are still zero. A write ends with at most one state, which a lone member uses to
        commit that very write. Any other commit beyond the hole shows that the hole was synced.
        """
        if self.read_error or not self._segment or self._segment != max(self._folder.glob("*.wal")):
            return False
        with suppress(OSError), self._segment.open("rb") as file:
            file.seek(self._offset)
            bad_bytes = _FRAME_BYTES + sum(_read_frame(file))
            file.seek(self._offset)
            rest = file.read().rstrip(b"\0")
            ends = range(_SECTOR_BYTES - self._offset % _SECTOR_BYTES, len(rest), _SECTOR_BYTES)
            sectors = ((max(0, end - _SECTOR_BYTES), end) for end in ends)
            has_hole = any(not any(rest[start:end]) for start, end in sectors if start < bad_bytes)
            return has_hole and _is_one_write(rest, self._high_water[1])
        return False

    def finish(self) -> None:
        """End a copy at its last sound record. etcd's own record of what is committed lags."""
        term, index = self.high_water()
        if not self._segment:
            return
        for later in self._folder.glob("*.wal"):
            if later > self._segment:
                later.unlink()
        state = b"\x08" + _varint(max(term, self._term)) + b"\x18" + _varint(index)
        head = b"\x08" + _varint(_STATE) + b"\x10" + _varint(crc32c(state, self._crc))
        record = head + _bytes_field(3, state)
        padding = -len(record) % _FRAME_BYTES
        frame = len(record) | ((0x80 | padding) << 56 if padding else 0)
        with self._segment.open("r+b") as file:
            file.seek(self._offset)
            file.write(frame.to_bytes(_FRAME_BYTES, "little") + record + bytes(padding))
            file.truncate()

    def _read_segments(self) -> None:
        segments = sorted(self._folder.glob("*.wal"))
        if self._segment not in segments:  # etcd removes old segments.
            self._segment, self._crc, self._last_index = None, 0, 0
        for segment in segments[segments.index(self._segment) if self._segment else 0 :]:
            if segment != self._segment:
                self._segment, self._offset = segment, 0
            if not self._read_on(segment):
                break

    def _read_on(self, segment: Path) -> bool:
        """False at a bad record."""
        with segment.open("rb") as file:
            file.seek(self._offset)
            while (frame := _read_frame(file)) != (0, 0):
                length, padding = frame
                if length >= _LONGEST_RECORD_BYTES or not self._take(file.read(length)):
                    return False
                self._offset = file.seek(padding, os.SEEK_CUR)
        return True

    def _take(self, record: bytes) -> bool:
        head, data = _leading_integers(memoryview(record))
        kind, claimed = head.get(1), head.get(2, 0)
        crc = (self._crc or claimed) if kind == _CHAIN else crc32c(data, self._crc)
        if crc != claimed or kind not in (_METADATA, _ENTRY, _STATE, _CHAIN, _SNAPSHOT):
            return False
        fields, request = _leading_integers(data)
        if kind == _ENTRY:
            term, index = fields.get(2, 0), fields.get(3, 0)
            if 0 < self._last_index < index - 1:
                return False
            if index <= self._last_index:
                self._overwrite(term, index)
            self._high_water, self._last_index = (term, index), index
            self._first_index_by_term.setdefault(term, index)
            is_later_deletion = index - 1 in self._found[-1:] and only_deletes(request)
            if is_later_deletion or (self._sought and self._sought in record):
                self._found.append(index)
        elif kind == _SNAPSHOT:
            self.snapshot = fields.get(2, 0), fields.get(1, 0)
            if self.snapshot[1] > self._last_index or self.snapshot > self._high_water:
                self.copied_index = self._last_index = self.snapshot[1]
                self._first_index_by_term = {}
            self._first_index_by_term.setdefault(*self.snapshot)
        elif kind == _METADATA:
            self.member_id = fields.get(1, 0)
        elif kind == _STATE:
            self._term, self._commit = fields.get(1, 0), fields.get(3, 0)
        # etcd ignores a snapshot until a later record says that it is committed.
        if self.snapshot[1] <= self._commit:
            is_end = self.snapshot[1] == self._last_index
            self._high_water = self.snapshot if is_end else max(self._high_water, self.snapshot)
        self._crc = crc
        return True

    def _overwrite(self, term: int, index: int) -> None:
        """Forget the entries that a new leader replaces. Its own may be of an earlier term."""
        terms = self._first_index_by_term.items()
        self._first_index_by_term = {begun: first for begun, first in terms if begun <= term}
        self._found = [found for found in self._found if found < index]


def crc32c(data: bytes | memoryview, crc: int = 0) -> int:
    """Go on from `crc`, which is that of the data before.

    The checksum is linear, so NumPy looks up a span's bytes at once. A kernel would be quicker, but
    loading Numba took longer than all the rest of a supervisor's start.
    """
    remainder, table = crc ^ _ALL_ONES, _remainders()
    for start in range(0, len(data), _SPAN_BYTES):
        span = data[start : start + _SPAN_BYTES]
        mixed, length = int.from_bytes(span, "little") ^ remainder, len(span)
        values = np.frombuffer(mixed.to_bytes(length + 4, "little"), np.uint8, length)
        parts = table.take(_ROW_STARTS[-length:] + values)
        remainder = mixed >> 8 * length ^ int(np.bitwise_xor.reduce(parts))
    return remainder ^ _ALL_ONES


@cache
def _remainders() -> NDArray[np.uint32]:
    """Tabulate the remainder of each byte at each place of a span that is otherwise zero."""
    last = np.arange(256, dtype=np.uint32)
    for _ in range(8):
        last = (last >> 1) ^ (last & 1) * _CASTAGNOLI
    rows = [last]
    while len(rows) < _SPAN_BYTES:
        rows.append(last[rows[-1] & 255] ^ (rows[-1] >> 8))
    return np.concatenate(rows[::-1])


def _is_one_write(data: bytes, sound_index: int) -> bool:
    """Tell whether no state commits beyond `sound_index`, but for a last one that commits all."""
    commit, last_index = 0, sound_index + 1
    for frame in _ENTRY_OR_STATE.finditer(data):
        if commit > sound_index:
            return False
        end = frame.end() + int.from_bytes(frame[1], "little")
        head, body = _leading_integers(memoryview(data)[frame.end() : end])
        index = _leading_integers(body)[0].get(3, 0)
        commit, last_index = (index, last_index) if head.get(1) == _STATE else (commit, index)
    return commit <= sound_index or commit == last_index


def _read_frame(file: BinaryIO) -> tuple[int, int]:
    """The next record's length and padding."""
    frame = int.from_bytes(file.read(_FRAME_BYTES), "little")
    return frame % 2**56, (frame >> 56) & 7 if frame >> 63 else 0


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _varint(value >> 7)


def _bytes_field(number: int, data: bytes) -> bytes:
    """Encode a field of a protobuf message, which leaves out an empty one."""
    return bytes([number << 3 | 2]) + _varint(len(data)) + data if data else b""


def _leading_integers(message: memoryview) -> tuple[dict[int, int], memoryview]:
    """A protobuf message's integer fields up to its first bytes field, and what that holds."""
    fields: dict[int, int] = {}
    stream = enumerate(message, 1)
    for read, tag in stream:
        value, end = 0, read
        for end, byte in stream:
            value |= (byte & 127) << (7 * (end - read - 1))
            if byte < 128 or end - read == 10:
                break
        if tag & 7:
            return fields, message[end : end + value]
        if tag >> 3 in fields:  # Damage, such as a run of zeros.
            break
        fields[tag >> 3] = value
    return fields, message[:0]
