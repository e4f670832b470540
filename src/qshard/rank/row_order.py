"""Permuting the local row bits of a sector's shards, in place."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.state.combining import cycle_rows
from qshard.numerics.bit_tables import deposit_bits, extract_bits
from qshard.numerics.checksums import checked_cache
from qshard.state.layout import Layout
from qshard.state.ownership import Ownership
from qshard.state.strings import strings

if TYPE_CHECKING:
    from qshard.rank.state import LocalState


def reorder_rows(
    state: "LocalState", vectors: Sequence[Floats], now: Layout, wanted: Layout
) -> None:
    """Take the vectors to a layout that differs only in its local rows."""
    for cycles in _row_cycles(state.ownership, state.mesh.rank, now, wanted):
        for vector in vectors:
            state.team.run(cycle_rows, vector, *cycles)


@checked_cache(128)
def _row_cycles(
    ownership: Ownership, rank: int, now: Layout, wanted: Layout
) -> list[tuple[Ints, Ints, int]]:
    """List the arguments of `cycle_rows` for each plane of each of the rank's matrices."""
    stored, found = ownership.sector, []
    assert stored
    local = slice(stored.column_bits, stored.column_bits + stored.row_bits)
    for matrix in ownership.matrices_of(rank):
        rows = strings(stored.row_bits, matrix.row_ones)
        sources = rows.searchsorted(extract_bits(deposit_bits(rows, wanted[local]), now[local]))
        moving = {row: source for row, source in enumerate(sources.tolist()) if row != source}
        members, bounds = [], [0]
        while moving:
            row, source = moving.popitem()
            members.append(row)
            while source != row:
                members.append(source)
                source = moving.pop(source)
            bounds.append(len(members))
        for plane in range(stored.planes):
            starts = (np.array(members, np.int64) + plane * matrix.height) * matrix.width
            found.append((matrix.offset + starts, np.array(bounds), matrix.width))
    return found
