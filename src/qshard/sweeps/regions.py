"""The rows and columns of a rank's vectors that a plain trip through a slice must visit."""

from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.operations import Condition
from qshard.arithmetic.reach import fixed_by
from qshard.arrays import Ints
from qshard.numerics.bit_tables import parities
from qshard.numerics.gf2 import units
from qshard.state.layout import Parities
from qshard.state.shard_format import Grid
from qshard.state.slices import Slice
from qshard.sweeps.binding import Binding

if TYPE_CHECKING:  # A workspace names the kept states, which are laid out by these.
    from qshard.sweeps.workspace import Workspace


def regions_of(
    work: "Workspace", binding: Binding, part: Slice, reached: Parities
) -> Iterator[tuple[Grid, Ints]]:
    """Yield each grid with only the slice's rows that are `reached`, and its runs of columns."""
    for grid in _grids(work, binding):
        is_row, runs = slice_of(grid, part)
        rows = np.flatnonzero(is_row)
        if reached and len(rows):
            rows = rows[are_among(*condition_keys(grid._replace(rows=grid.rows[rows]), reached))]
        if len(rows):
            yield Grid(grid.starts[rows], grid.rows[rows], grid.columns), runs


def slice_of(grid: Grid, part: Slice) -> tuple[NDArray[np.bool_], Ints]:
    """Return flags for the grid's rows that are in a slice, and the runs of its columns."""
    of_columns = part.fixed and part.fixed & int(np.bitwise_or.reduce(grid.columns))
    is_row = (grid.rows ^ part.value) & (part.fixed ^ of_columns) == 0
    if not of_columns:
        return is_row, np.array([[0, len(grid.columns)]])
    is_column = np.zeros(len(grid.columns) + 2, bool)
    is_column[1:-1] = grid.columns & of_columns == part.value & of_columns
    runs = np.flatnonzero(is_column[1:] != is_column[:-1]).reshape(-1, 2)
    return is_row & bool(len(runs)), runs


def _grids(work: "Workspace", binding: Binding) -> Iterator[Grid]:
    """A full vector's workspace may be one of a rank's two ranges of shards."""
    ownership, bits = binding.ownership, binding.ownership.shard_bits
    if ownership.sector:
        yield from (grid for _, grid in ownership.grids_of(work.rank, binding.layout))
        return
    for offset in range(0, len(work.psi), 1 << bits):
        for grid in ownership.format.grids(work.index_at(offset) >> bits, binding.layout):
            yield grid.shifted(offset)


def condition_keys(grid: Grid, conditions: Sequence[Condition]) -> tuple[Ints, Ints]:
    """Give each row and each column a key. A double meets all conditions if its two are equal."""
    fixed, ones, _ = fixed_by(conditions)
    rows, columns = (grid.rows ^ ones) & fixed, grid.columns & fixed
    others = (each for each in conditions if each[0].bit_count() > 1)
    for (mask, value), bit in zip(others, units(~fixed & ((1 << 63) - 1)), strict=False):
        rows |= bit * (parities(grid.rows & mask) ^ value)
        columns |= bit * parities(grid.columns & mask)
    return rows, columns


def are_among(keys: Ints, others: Ints) -> NDArray[np.bool_]:
    """Flag the keys that equal one of the others. `np.isin` takes ten times as long."""
    rising = np.sort(others)
    flags: NDArray[np.bool_] = rising.take(rising.searchsorted(keys), mode="clip") == keys
    return flags
