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
        if len(rows := np.flatnonzero(is_row & _meeting(grid, reached)[0])):
            yield Grid(grid.starts[rows], grid.rows[rows], grid.columns), runs


def slice_of(grid: Grid, part: Slice) -> tuple[NDArray[np.bool_], Ints]:
    """Return flags for the grid's rows that are in a slice, and the runs of its columns."""
    sliced = [(bit, int(bool(bit & part.value))) for bit in units(part.fixed)]
    is_row, is_column = _meeting(grid, sliced)
    return is_row, np.flatnonzero(np.diff(is_column, prepend=False, append=False)).reshape(-1, 2)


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


def _meeting(grid: Grid, conditions: Sequence[Condition]) -> tuple[NDArray[np.bool_], ...]:
    """Flags for the rows and the columns in which some double meets all conditions."""
    if not conditions:
        return np.ones(len(grid.rows), bool), np.ones(len(grid.columns), bool)
    rows, columns = condition_keys(grid, conditions)
    return np.isin(rows, columns), np.isin(columns, rows)
