"""Loads a stored vector into any plan that has room for it, from whichever ranks have its files."""

from collections.abc import Iterable, Iterator

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.state.sums import clear
from qshard.numerics.bit_tables import extract_bits
from qshard.placement.moves import moves_between
from qshard.rank.state import LocalState
from qshard.state.layout import Layout
from qshard.storage.disk import disk_access
from qshard.storage.file_digests import amplitudes_in_file
from qshard.storage.places import AnyPlace, place_of
from qshard.storage.shard_files import ShardsDamagedError, read_grids, read_range, verify_shards
from qshard.storage.state import StoredState


def read_into(state: LocalState, folder: AnyPlace, stored: StoredState, wanted: Layout) -> None:
    """Make psi any plan's stored vector, in the `wanted` layout. The caller checks its digest."""
    shape = state.program.plan.shape
    state.layout = wanted
    state.scan(clear, state.work.psi)  # Where padding lies depends on the layout.
    reach = _reach(state, folder, stored)
    is_shared, own, theirs = len(set(reach)) == 1, shape.sector, stored.shape.sector
    if is_shared and own and theirs and own.row_axes == theirs.row_axes:
        grids = [
            grid.relabelled(wanted) for _, grid in state.ownership.grids_of(state.mesh.rank, wanted)
        ]
        if not state.ownership.sector or state.ownership.sector.shape_in(wanted).sector == own:
            return read_grids(folder, stored, grids, state.work.psi, state.note_file_progress)
    if is_shared and not (own or theirs) and shape.axes == stored.shape.axes:
        state.layout = stored.layout
        for part in state.work.ranges():
            read_range(folder, stored, part.first_index, part.psi, state.note_file_progress)
        return state.execute(moves_between(stored.layout, wanted, state.ownership.shard_bits))
    return _deal_out(
        state, _batches(state, folder, stored, _own_part(state, folder, stored, reach))
    )


def read_between_passes(state: LocalState, folder: AnyPlace, stored: StoredState) -> None:
    """Make psi a vector that the same plan has stored, in `state.layout`.

    Each rank reads what it needs. If some of that is only on other ranks' disks, they send it.
    """
    lacks_files = False
    try:
        _read_own_amplitudes(state, folder, stored)
    except ShardsDamagedError as error:
        if not (lacks_files := all(fault.kind == "missing" for fault in error.faults)):
            raise
    if any(state.mesh.all_gather(b"lacks" * lacks_files)):
        shards = _own_part(state, folder, stored, _reach(state, folder, stored))
        state.scan(clear, state.work.psi)
        _deal_out(state, _batches(state, folder, stored, shards, with_negative_zeros=True))


def _read_own_amplitudes(state: LocalState, folder: AnyPlace, stored: StoredState) -> None:
    if stored.ownership.sector:
        own = (grid for _, grid in state.ownership.grids_of(state.mesh.rank, state.layout))
        grids = [grid.relabelled(state.layout) for grid in own]
        state.scan(clear, state.work.psi)  # Where padding lies depends on the layout.
        read_grids(folder, stored, grids, state.work.psi, state.note_file_progress)
    else:
        for part in state.work.ranges():
            read_range(folder, stored, part.first_index, part.psi, state.note_file_progress)


def _reach(state: LocalState, folder: AnyPlace, stored: StoredState) -> list[bytes]:
    """Tell, for each rank and each file, whether the rank has it."""
    names = (place_of(folder) / f"{stored.attempt}").names(state.note_file_progress)
    here = {f"{stored.attempt}/{name}" for name in names}
    is_here = bytes(record.file in here for record in stored.records())
    return state.mesh.all_gather(is_here)


def _own_part(
    state: LocalState, folder: AnyPlace, stored: StoredState, reach: list[bytes]
) -> list[int]:
    """Choose the shards that this rank reads for all, and check their files."""
    readers = (_reader(reach, stored, shard) for shard in range(stored.shards))
    shards = [shard for shard, reader in enumerate(readers) if reader == state.mesh.rank]
    if faults := verify_shards(folder, stored, shards, state.note_file_progress):
        raise ShardsDamagedError(faults)
    return shards


def _reader(reach: list[bytes], stored: StoredState, shard: int) -> int:
    """Choose the rank that reads a file. If none has it, the first will say so.

    That in its writer's place is preferred, since the amplitudes are most likely its own.
    """
    ownership = stored.ownership
    if reach[successor := ownership.owner_of(shard) * len(reach) // ownership.ranks][shard]:
        return successor
    holders = [rank for rank, is_there in enumerate(reach) if is_there[shard]] or [0]
    return holders[shard % len(holders)]


def _batches(
    state: LocalState,
    folder: AnyPlace,
    stored: StoredState,
    shards: Iterable[int],
    with_negative_zeros: bool = False,
) -> Iterator[tuple[Ints, Floats]]:
    for shard in shards:
        path = place_of(folder) / str(stored.record(shard).file)
        with disk_access("read", str(path)), path.reading(state.note_file_progress) as file:
            for rows, columns, values in amplitudes_in_file(file, stored, shard):
                is_sent = (values.view(np.int64) if with_negative_zeros else values) != 0
                yield (rows[:, None] | columns)[is_sent], values[is_sent]


def _deal_out(state: LocalState, batches: Iterator[tuple[Ints, Floats]]) -> None:
    """Send each amplitude that a rank reads to its owner, until no rank has any left."""
    mesh, ownership = state.mesh, state.ownership
    while True:
        batch = next(batches, None)
        logical, values = batch or (np.zeros(0, np.int64), np.zeros(0))
        indices = extract_bits(logical, state.layout)
        owners = ownership.locate(ownership.format.shards_with(indices >> ownership.shard_bits))[0]
        counts = np.bincount(owners, minlength=mesh.ranks)
        announced = mesh.all_gather(counts.astype(np.int32).tobytes() if batch else b"")
        if not any(announced):
            return
        pairs = np.column_stack([indices.view(float), values])[np.argsort(owners, kind="stable")]
        parts = np.split(pairs.ravel(), 2 * counts.cumsum()[:-1])
        sends = {rank: part for rank, part in enumerate(parts) if len(part)}
        coming = {
            rank: np.frombuffer(row, np.int32)[mesh.rank]
            for rank, row in enumerate(announced)
            if row
        }
        receives = {rank: np.empty(2 * count) for rank, count in coming.items() if count}
        state.work.exchange_buffers(sends, receives)
        for buffer in receives.values():
            offsets = ownership.offsets_in(
                mesh.rank, buffer[::2].copy().view(np.int64), state.layout
            )
            state.work.psi[offsets] = buffer[1::2]
        state.note_file_progress()
