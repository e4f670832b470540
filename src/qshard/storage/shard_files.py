"""Shard files: raw little-endian doubles, streamed to and from the vector with no copy of it."""

import heapq
import os
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from itertools import product
from operator import itemgetter
from typing import Literal

import numpy as np
import xxhash
from msgspec import Struct
from msgspec.structs import replace

from qshard.arrays import Floats, Ints
from qshard.faults import fault_point
from qshard.state.shard_format import Grid
from qshard.storage.disk import disk_access
from qshard.storage.file_digests import digest_of_file
from qshard.storage.ledger import DamagedError, UnavailableError, UnsavedError, checked_name
from qshard.storage.places import AnyPlace, Write, place_of
from qshard.storage.state import ShardRecord, StoredState, file_name

_DOUBLE_BYTES = 8
_CHUNK_BYTES = 4 << 20
_MOST_UNREAD_IN_A_ROW = 3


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

    @property
    def may_pass(self) -> bool:
        """Whether no file has been found missing or wrong, but only failed to be read."""
        return all(fault.kind == "unreadable" for fault in self.faults)


def _ignore() -> None:
    """The default for `on_progress`, which is called after every few megabytes."""


@contextmanager
def saving() -> Iterator[None]:
    """Mark a failure of storage as that of a save, which a run can do without."""
    try:
        yield
    except UnavailableError as error:
        raise UnsavedError(str(error)) from error.__cause__


def write_shards(
    folder: AnyPlace,
    attempt: str,
    records: Iterable[ShardRecord],
    vector: Floats,
    on_progress: Callable[[], object] = _ignore,
) -> tuple[ShardRecord, ...]:
    """Save and sync one rank's shards, which lie in `vector` in order from its start.

    Returns the records with their files. Raises `UnsavedError` if the place is full or fails.
    """
    data, place, saved = vector.data.cast("B"), place_of(folder), []
    with (
        saving(),
        disk_access("write shard files in", str(own := place / checked_name(attempt))),
        own.filling(),
    ):
        for record in records:
            name = file_name(attempt, record.shard)
            size = (record.stop - record.start) * _DOUBLE_BYTES
            with (place / name).writing(on_progress) as write:
                file_hash = _write(write, data[:size], record, on_progress)
            saved.append(replace(record, file=name, file_hash=file_hash))
            data = data[size:]
    return tuple(saved)


def read_range(
    folder: AnyPlace,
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
    folder: AnyPlace,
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
        path = place_of(folder) / str(record.file)
        with disk_access("read", str(path)), path.reading(on_progress) as file:
            lines = heapq.merge(*(_lines_of(*each) for each in shared), key=itemgetter(0))
            for start, width, target_start, columns in lines:
                file.seek(_DOUBLE_BYTES * start)
                file.readinto((line := np.empty(width)).data)
                vector[target_start + columns[1]] = line[columns[0]]
                on_progress()
    if faults:
        raise ShardsDamagedError(faults)


def _lines_of(
    source: Grid, target: Grid, rows: Ints, columns: Ints
) -> Iterator[tuple[int, int, int, Ints]]:
    """Yield the shared rows in the file's order: their start, width, new start and `columns`."""
    starts, new_starts = source.starts[rows[0]], target.starts[rows[1]]
    for row in np.argsort(starts):
        yield int(starts[row]), len(source.columns), int(new_starts[row]), columns


def _common(stored: Ints, wanted: Ints) -> Ints:
    """Two rows: the places in each of the values that they share."""
    return np.stack(np.intersect1d(stored, wanted, assume_unique=True, return_indices=True)[1:])


def verify_shards(
    folder: AnyPlace,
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


def fault_of(
    folder: AnyPlace,
    state: StoredState,
    shard: int,
    on_progress: Callable[[], object] = _ignore,
    digests: bool = False,
) -> ShardFault | None:
    """Do as `verify_shards` for one file, which is "unreadable" if a bucket keeps it back."""
    try:
        return next(iter(verify_shards(folder, state, [shard], on_progress, digests)), None)
    except UnavailableError as error:
        path = str(place_of(folder) / str(state.record(shard).file))
        return ShardFault(shard, path, "unreadable", str(error.__cause__ or error))


def check_shared_shards(
    folder: AnyPlace,
    state: StoredState,
    shards: Iterable[int],
    on_progress: Callable[[], object],
    digests: bool,
    require_place: Callable[[], object],
) -> list[ShardFault]:
    """Do as `verify_shards`, but raise `UnavailableError` if the whole place is out of reach.

    A file is missing or unreadable only if `require_place` finds the place before and after.
    """
    read = partial(fault_of, folder, state, on_progress=on_progress, digests=digests)
    faults, in_a_row = [], 0
    require_place()
    for shard in shards:
        if (fault := read(shard)) and fault.kind == "missing":
            require_place()
            fault = read(shard)  # The mount may have been away for just that moment.
        if fault and fault.kind in ("missing", "unreadable"):
            require_place()
        in_a_row = in_a_row + 1 if fault and fault.kind == "unreadable" else 0
        if in_a_row == _MOST_UNREAD_IN_A_ROW:
            raise UnavailableError(f"{fault}, and so are other files of that save")
        faults += [fault] if fault else []
    return faults


def _check_digest(
    folder: AnyPlace, state: StoredState, record: ShardRecord, on_progress: Callable[[], object]
) -> ShardFault | None:
    path = place_of(folder) / str(record.file)
    try:
        with path.reading(on_progress) as file:
            digest = digest_of_file(file, state, record.shard, on_progress)
    except OSError as error:
        return ShardFault(record.shard, str(path), "unreadable", error.strerror or "")
    detail = "its values do not have the manifest's digest"
    return (
        None if digest == record.digest else ShardFault(record.shard, str(path), "altered", detail)
    )


def _write(
    write: Write, data: memoryview, record: ShardRecord, on_progress: Callable[[], object]
) -> str:
    hasher = xxhash.xxh3_128()
    size = (record.stop - record.start) * _DOUBLE_BYTES
    if len(data) != size:
        raise IndexError(f"the vector ends inside shard {record.shard}")
    chunk_bytes = min(_CHUNK_BYTES, size // 2)
    for written in range(0, size, chunk_bytes or 1):
        write(chunk := data[written : written + chunk_bytes])
        hasher.update(chunk)
        if written < size // 2 <= written + len(chunk):
            fault_point("shard.writing", rank=record.owner, shard=record.shard)
        on_progress()
    return hasher.hexdigest()


def _read(
    folder: AnyPlace,
    state: StoredState,
    record: ShardRecord,
    offset: int,
    into: memoryview,
    on_progress: Callable[[], object],
) -> ShardFault | None:
    """Hash the whole file, and leave the bytes from `offset` on in `into`."""
    if record.file is None:
        raise DamagedError("this state was not saved to files")
    shard, path = record.shard, str(place := place_of(folder) / record.file)
    size = (record.stop - record.start) * _DOUBLE_BYTES
    hasher = xxhash.xxh3_128()
    try:
        fault_point("shard.reading", shard=shard, attempt=str(state.attempt))
        with place.reading(on_progress) as file:
            # A file of another size is hashed too: it may be that of a shard of that size.
            if (found := file.seek(0, os.SEEK_END)) != size:
                offset, into = 0, memoryview(bytearray())
            file.seek(0)
            scratch = memoryview(bytearray(min(_CHUNK_BYTES, found - len(into))))
            while (position := file.tell()) < found:
                if position < offset:
                    chunk = scratch[: offset - position]
                else:
                    chunk = into[position - offset :][:_CHUNK_BYTES] or scratch
                if not (count := file.readinto(chunk) or 0):
                    found = position
                hasher.update(chunk[:count])
                on_progress()
    except FileNotFoundError:
        return ShardFault(shard, path, "missing")
    except OSError as error:
        return ShardFault(shard, path, "unreadable", error.strerror or "")
    if found == size and hasher.hexdigest() == record.file_hash:
        return None
    if (at := state.file_hashes.find(hasher.digest())) >= 0:
        return ShardFault(shard, path, "swapped", f"it holds shard {at // hasher.digest_size}")
    if found < size:
        return ShardFault(shard, path, "short", f"{found:,} of {size:,} bytes")
    if found > size:
        return ShardFault(shard, path, "altered", f"{found:,} bytes instead of {size:,}")
    return ShardFault(shard, path, "altered", "its bytes do not match the manifest's hash")
