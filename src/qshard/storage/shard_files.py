"""Shard files: raw little-endian doubles, streamed to and from the vector with no copy of it."""

import os
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from io import FileIO
from itertools import product
from pathlib import Path
from typing import Literal

import numpy as np
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from qshard.arrays import Floats, Ints
from qshard.faults import fault_point
from qshard.permissions import private_opener
from qshard.state.shard_format import Grid
from qshard.storage.disk import disk_access, is_full_disk, make_folder, shown, sync_folder
from qshard.storage.file_digests import digest_of_file
from qshard.storage.ledger import DamagedError, checked_name
from qshard.storage.state import ShardRecord, StoredState, file_name

_DOUBLE_BYTES = 8
_CHUNK_BYTES = 4 << 20
_UNSYNCED_BYTES = 128 << 20
"""Bounds the page cache that one writer fills, and the length of its last sync."""


class ShardFault(Struct, frozen=True):
    shard: int
    path: str
    kind: Literal["missing", "unreadable", "short", "altered", "swapped"]
    detail: str = ""

    def __str__(self) -> str:
        return f"{self.path} is {self.kind}" + (f": {self.detail}" if self.detail else "")


class ShardsDamagedError(DamagedError):
    def __init__(self, faults: list[ShardFault]) -> None:
        super().__init__("; ".join(map(str, faults)))
        self.faults = faults


def _ignore() -> None:
    """The default for `on_progress`, which is called after every few megabytes."""


def write_shards(
    folder: Path,
    attempt: str,
    records: Iterable[ShardRecord],
    vector: Floats,
    on_progress: Callable[[], object] = _ignore,
) -> tuple[ShardRecord, ...]:
    """Save and sync one rank's shards, which lie in `vector` in order from its start.

    Returns the records with their files. Raises `UnavailableError` if the disk is full.
    """
    data = vector.data.cast("B")
    saved = []
    with (
        disk_access("write shard files in", shown(folder / attempt)),
        _room_freed(folder / attempt),
    ):
        make_folder(folder)
        make_folder(folder / checked_name(attempt))
        for record in records:
            name = file_name(attempt, record.shard)
            size = (record.stop - record.start) * _DOUBLE_BYTES
            with open(folder / name, "xb", buffering=0, opener=private_opener) as file:
                file_hash = _write(file, data[:size], record, on_progress)
            saved.append(replace(record, file=name, file_hash=file_hash))
            data = data[size:]
        sync_folder(folder / attempt)
    return tuple(saved)


def read_range(
    folder: Path,
    state: StoredState,
    start: int,
    vector: Floats,
    on_progress: Callable[[], object] = _ignore,
) -> None:
    """Fill `vector` with the doubles of the stored array from `start` on, in `state.layout`.

    Any range will do. Every file that it touches is checked whole. If one fails, this raises
    `ShardsDamagedError`, and `vector` holds nothing of use.
    """
    stop, start_of = start + len(vector), state.ownership.format.start
    if not 0 <= start <= stop <= state.ownership.stored_doubles:
        raise IndexError(f"{start} to {stop} is outside the stored state")
    shards, faults = range(state.shards), []
    first = bisect_right(shards, start, key=start_of) - 1
    for record in map(state.record, shards[first : bisect_left(shards, stop, key=start_of)]):
        low, high = max(start, record.start), min(stop, record.stop)
        into = vector[low - start : high - start].data.cast("B")
        offset = (low - record.start) * _DOUBLE_BYTES
        if fault := _read(folder, state, record, offset, into, on_progress):
            faults.append(fault)
    if faults:
        raise ShardsDamagedError(faults)


def read_grids(
    folder: Path,
    state: StoredState,
    grids: Sequence[Grid],
    vector: Floats,
    on_progress: Callable[[], object] = _ignore,
) -> None:
    """Fill these grids of `vector`, which have logical indices, from a stored sector.

    Their rows must be of the same side as the stored rows. Then each stored grid shares a submatrix
    with each wanted one, in any layout and split. Files are checked as by `read_range`.
    """
    faults = []
    for record in state.records():
        physical = state.ownership.format.grids(record.shard, state.layout)
        stored = [each.relabelled(state.layout) for each in physical]
        shared = [
            (source, target, rows, columns)
            for source, target in product(stored, grids)
            if (rows := _common(source.rows, target.rows)).size
            and (columns := _common(source.columns, target.columns)).size
        ]
        if not shared:
            continue
        if fault := _read(folder, state, record, 0, memoryview(bytearray()), on_progress):
            faults.append(fault)
            continue
        path = folder / str(record.file)
        with disk_access("read", shown(path)), FileIO(path) as file:
            for source, target, rows, columns in shared:
                line = np.empty(len(source.columns))
                for stored_row, row in rows.T.tolist():
                    os.preadv(
                        file.fileno(),
                        [line.data],
                        _DOUBLE_BYTES * source.starts[stored_row],
                    )
                    vector[target.starts[row] + columns[1]] = line[columns[0]]
                    on_progress()
            _drop_cache(file)
    if faults:
        raise ShardsDamagedError(faults)


def _common(stored: Ints, wanted: Ints) -> Ints:
    """Two rows: the places in each of the values that they share."""
    return np.stack(np.intersect1d(stored, wanted, assume_unique=True, return_indices=True)[1:])


def verify_shards(
    folder: Path,
    state: StoredState,
    shards: Iterable[int] | None = None,
    on_progress: Callable[[], object] = _ignore,
    digests: bool = False,
) -> list[ShardFault]:
    """Read the files of these shards, by default all, and name each one that is wrong.

    With `digests` they are read again, for values that were damaged before their file was hashed.
    """
    records = state.records() if shards is None else map(state.record, shards)
    faults = (
        _read(folder, state, record, 0, memoryview(bytearray()), on_progress)
        or (_check_digest(folder, state, record, on_progress) if digests else None)
        for record in records
    )
    return [fault for fault in faults if fault]


def _check_digest(
    folder: Path, state: StoredState, record: ShardRecord, on_progress: Callable[[], object]
) -> ShardFault | None:
    path = folder / str(record.file)
    try:
        with FileIO(path) as file:
            digest = digest_of_file(file, state, record.shard, on_progress)
            _drop_cache(file)
    except OSError as error:
        return ShardFault(record.shard, shown(path), "unreadable", error.strerror or "")
    detail = "its values do not have the manifest's digest"
    return (
        None
        if digest == record.digest
        else ShardFault(record.shard, shown(path), "altered", detail)
    )


@contextmanager
def _room_freed(attempt: Path) -> Iterator[None]:
    """An attempt that filled the disk can never be committed, so all ranks' files go at once.

    Garbage collection would wait for the next epoch, whose entry may need the same disk.
    """
    try:
        yield
    except OSError as error:
        if is_full_disk(error):
            for path in attempt.glob("*.shard"):
                path.unlink(missing_ok=True)
        raise


def _write(
    file: FileIO, data: memoryview, record: ShardRecord, on_progress: Callable[[], object]
) -> str:
    hasher = xxhash.xxh3_128()
    size = (record.stop - record.start) * _DOUBLE_BYTES
    if len(data) != size:
        raise IndexError(f"the vector ends inside shard {record.shard}")
    written = synced = 0
    while written < size:
        chunk = data[written : written + min(_CHUNK_BYTES, size // 2)]
        count = file.write(chunk)
        hasher.update(chunk[:count])
        if written < size // 2 <= written + count:
            fault_point("shard.writing", rank=record.owner, shard=record.shard)
        written += count
        if written - synced >= _UNSYNCED_BYTES or written == size:
            os.fsync(file.fileno())
            _drop_cache(file)
            synced = written
        on_progress()
    return hasher.hexdigest()


def _read(
    folder: Path,
    state: StoredState,
    record: ShardRecord,
    offset: int,
    into: memoryview,
    on_progress: Callable[[], object],
) -> ShardFault | None:
    """Hash the whole file, and leave the bytes from `offset` on in `into`."""
    if record.file is None:
        raise DamagedError("this state was not saved to files")
    shard, path = record.shard, shown(folder / record.file)
    size = (record.stop - record.start) * _DOUBLE_BYTES
    hasher = xxhash.xxh3_128()
    try:
        with FileIO(folder / record.file) as file:
            # A file of another size is hashed too: it may be that of a shard of that size.
            if (found := os.fstat(file.fileno()).st_size) != size:
                offset, into = 0, memoryview(bytearray())
            scratch = memoryview(bytearray(min(_CHUNK_BYTES, found - len(into))))
            while (position := file.tell()) < found:
                if position < offset:
                    chunk = scratch[: offset - position]
                else:
                    chunk = into[position - offset :][:_CHUNK_BYTES] or scratch
                if not (count := file.readinto(chunk)):
                    found = position
                hasher.update(chunk[:count])
                on_progress()
            _drop_cache(file)
    except FileNotFoundError:
        return ShardFault(shard, path, "missing")
    except OSError as error:
        return ShardFault(shard, path, "unreadable", error.strerror or "")
    if found == size and hasher.hexdigest() == record.file_hash:
        return None
    if (place := state.file_hashes.find(hasher.digest())) >= 0:
        return ShardFault(shard, path, "swapped", f"it holds shard {place // hasher.digest_size}")
    if found < size:
        return ShardFault(shard, path, "short", f"{found:,} of {size:,} bytes")
    if found > size:
        return ShardFault(shard, path, "altered", f"{found:,} bytes instead of {size:,}")
    return ShardFault(shard, path, "altered", "its bytes do not match the manifest's hash")


def _drop_cache(file: FileIO) -> None:
    """The page cache counts against a job's memory limit, and hides damage on the disk."""
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
