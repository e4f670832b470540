"""Runs a `DropPass`, on either storage."""

import numpy as np

from qshard import faults
from qshard.arithmetic.gate_passes import DropPass
from qshard.kernels.state.dropping import BATCH_DOUBLES, drop_from_grid
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.kernels.vector import LANES
from qshard.numerics.exact import zero_sums
from qshard.state.layout import conditions_at
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.regions import condition_keys, regions_of
from qshard.sweeps.workspace import ALL_PASSES, Workspace


class DropSweep:
    """Rows that an earlier pass has zeroed are not read, so damage there stays for the checks."""

    length, scratch_doubles = 1, BATCH_DOUBLES + LANES

    def __init__(self, each: DropPass, binding: Binding) -> None:
        layout = binding.layout
        self._kept, self._reached = (conditions_at(c, layout) for c in (each.kept, each.reached))
        self._binding = binding

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        scratch, totals = work.team.scratch(self.scratch_doubles), zero_sums(2, work.team.size)
        for grid, runs in regions_of(work, self._binding, part, self._reached):
            row_keys, column_keys = condition_keys(grid, self._kept)
            rows_a_ticket = -(-TICKET_DOUBLES // len(grid.columns))
            for name, vector, total in zip(
                ("psi", "lam"), (work.psi, work.lam), totals, strict=True
            ):
                assert vector is not None
                if faults.is_enabled():
                    for row in np.flatnonzero(row_keys != column_keys[runs[0, 0]])[:1]:
                        dropped = vector[grid.starts[row] + runs[0, 0] :]
                        faults.memory_fault_point("memory.dropped", dropped[:1], vector=name)
                work.team.run(
                    drop_from_grid,
                    vector,
                    grid.starts,
                    row_keys,
                    rows_a_ticket,
                    column_keys,
                    runs,
                    scratch,
                    total,
                    threads=-(-len(row_keys) // rows_a_ticket),
                )
        work.dropped_squares += totals.sum(axis=1)
