"""The tables and kernel calls that measure density matrices."""

from collections.abc import Sequence
from itertools import accumulate, pairwise

import numpy as np

from qshard.arithmetic.operator_passes import DensityPass
from qshard.arrays import Floats, Ints
from qshard.kernels.hamiltonian import correlators as kernel
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import extract_bits
from qshard.state.layout import Layout
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.hamiltonian.rows import ODD_LANES, RowSweep, describe, lanes_and_rows
from qshard.sweeps.workspace import Workspace


class DensitySweep(RowSweep):
    """Consecutive density passes, bound to a layout."""

    def __init__(self, passes: Sequence[DensityPass], binding: Binding) -> None:
        layout = binding.layout
        sizes = [len(each.correlators) for each in passes]
        spans = (range(*bounds) for bounds in pairwise(accumulate(sizes, initial=0)))
        rows = [describe(each, layout, span) for each, span in zip(passes, spans, strict=True)]
        super().__init__(rows, binding.shard_bits)
        self._table = np.vstack([_table_of(each, layout) for each in passes])
        tile_bits = max(each.tile.bit_count() for each in passes)
        self.scratch_doubles = kernel.scratch_for(tile_bits, max(sizes))

    def _apply(
        self, work: Workspace, passes: Ints, part: Slice, source: Floats, block: slice
    ) -> None:
        assert part == WHOLE
        work.team.run(
            kernel.measure_correlators,
            work.team.scratch(self.scratch_doubles),
            passes,
            self._table,
            source,
            work.psi[block],
            work.index_at(block.start),
            work.density_sums,
            work.copies,
            threads=1 + ((len(passes) * len(source)) >> 15),
        )


def _table_of(each: DensityPass, layout: Layout) -> Ints:
    lanes, rows = lanes_and_rows(each)
    items = each.correlators
    outer = [
        extract_bits(masks & ~each.tile, layout) for masks in (items.fixed, items.pattern, items.z)
    ]
    inner = [LANES * extract_bits(m, rows) for m in (items.x, ~items.fixed, items.pattern, items.z)]
    flip, fixed, pattern, z = (
        extract_bits(masks, lanes) for masks in (items.x, items.fixed, items.pattern, items.z)
    )
    kept = sum((lane & fixed == pattern).astype(np.int64) << lane for lane in range(LANES))
    _, row_sum = np.unique(np.column_stack([*inner, flip]), axis=0, return_inverse=True)
    columns = items.number, *outer, *inner, flip, kept, np.array(ODD_LANES)[z], row_sum
    return np.column_stack(columns)[np.argsort(row_sum, kind="stable")]
