"""Runs a `DropPass`, on either storage."""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from qshard import faults
from qshard.arithmetic.gate_passes import DropPass
from qshard.arithmetic.operations import Condition
from qshard.arithmetic.reach import fixed_by
from qshard.arrays import Ints
from qshard.kernels.state.dropping import BATCH_DOUBLES, drop_from_grid
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import parities
from qshard.numerics.exact import zero_sums
from qshard.numerics.gf2 import units
from qshard.state.layout import conditions_at
from qshard.state.shard_format import Grid
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.workspace import ALL_PASSES, Workspace


class DropSweep:
    """Rows that an earlier pass has zeroed are not read, so damage there stays for the checks."""

    length, scratch_doubles = 1, BATCH_DOUBLES + LANES

    def __init__(self, each: DropPass, binding: Binding) -> None:
        layout = binding.layout
        self._kept, self._reached = (conditions_at(c, layout) for c in (each.kept, each.reached))
        self._layout, self._ownership = layout, binding.ownership

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        scratch, totals = work.team.scratch(self.scratch_doubles), zero_sums(2, work.team.size)
        sliced = [(bit, int(bool(bit & part.value))) for bit in units(part.fixed)]
        for grid in self._grids(work):
            is_row, is_column = _meeting(grid, sliced)
            rows = np.flatnonzero(is_row & _meeting(grid, self._reached)[0])
            if not len(rows):
                continue
            runs = np.flatnonzero(np.diff(is_column, prepend=False, append=False)).reshape(-1, 2)
            row_keys, column_keys = condition_keys(grid._replace(rows=grid.rows[rows]), self._kept)
            rows_a_ticket = -(-TICKET_DOUBLES // len(grid.columns))
            for name, vector, total in zip(
                ("psi", "lam"), (work.psi, work.lam), totals, strict=True
            ):
                assert vector is not None
                if name == "psi" and not work.has_psi:
                    continue
                if faults.is_enabled():
                    for row in np.flatnonzero(row_keys != column_keys[runs[0, 0]])[:1]:
                        dropped = vector[grid.starts[rows[row]] + runs[0, 0] :]
                        faults.memory_fault_point("memory.dropped", dropped[:1], vector=name)
                work.team.run(
                    drop_from_grid,
                    vector,
                    grid.starts[rows],
                    row_keys,
                    rows_a_ticket,
                    column_keys,
                    runs,
                    scratch,
                    total,
                    threads=-(-len(rows) // rows_a_ticket),
                )
        work.dropped_squares += totals.sum(axis=1)

    def _grids(self, work: Workspace) -> Iterator[Grid]:
        """A full vector's workspace may be one of a rank's two ranges of shards."""
        ownership, bits = self._ownership, self._ownership.shard_bits
        if ownership.sector:
            yield from (grid for _, grid in ownership.grids_of(work.rank, self._layout))
            return
        for offset in range(0, len(work.psi), 1 << bits):
            for grid in ownership.format.grids(work.index_at(offset) >> bits, self._layout):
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
    rows, columns = condition_keys(grid, conditions)
    return np.isin(rows, columns), np.isin(columns, rows)
