"""The kernel calls that apply products of an excitation of each spin."""

from collections.abc import Sequence
from functools import cache

import numpy as np

from qshard.arithmetic.sector_molecular import OppositeSpinPass
from qshard.arrays import Ints
from qshard.kernels.sector.molecular.opposite_spins import apply_opposite_spins
from qshard.kernels.sector.molecular.opposite_tables import scratch_for
from qshard.state.layout import mask_of, members_of
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.sector.binding import Binding
from qshard.sweeps.sector.molecular.opposite_tables import OppositeTableBuilder
from qshard.sweeps.workspace import ALL_PASSES, Workspace

WORK_FOR_A_THREAD = 1 << 21
"""Fewer multiply-adds than this are done before another thread could start."""
_TICKETS_A_THREAD = 2


class OppositeSpinSweep:
    """Consecutive opposite-spin passes, bound to a layout."""

    def __init__(self, passes: Sequence[OppositeSpinPass], binding: Binding) -> None:
        builder = OppositeTableBuilder(binding)
        for each in passes:
            builder.add(each)
        self._binding, self._tables, self._work = binding, builder.arrays(), builder.work
        self._matrices = cache(self._list_matrices)
        self.length = len(passes)
        self.scratch_doubles = scratch_for(builder.block_rows)

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        by_pass = [int(each * (len(work.psi) >> part.bits)) for each in self._work[passes]]
        threads = min(1 + sum(by_pass) // WORK_FOR_A_THREAD, work.team.size)
        ticket_work = 1 + sum(by_pass) // (len(by_pass) * threads * _TICKETS_A_THREAD)
        work.team.run(
            apply_opposite_spins,
            work.team.scratch(self.scratch_doubles),
            (self._tables[0][passes], *self._tables[1:]),
            self._matrices(work.rank),
            ticket_work if threads > 1 else 1 << 62,
            work.psi,
            work.psi[:0] if work.lam is None else work.lam,
            part.fixed,
            part.value,
            work.energy_sum,
            work.lam_sum,
            threads=threads,
        )

    def _list_matrices(self, rank: int) -> Ints:
        global_axes = self._binding.layout[self._binding.format.shard_bits :]
        return np.array(
            [
                (
                    each.offset,
                    each.row_ones,
                    each.column_ones,
                    each.width,
                    each.height * each.width,
                    mask_of(global_axes[bit] for bit in members_of(each.prefix)),
                )
                for each in self._binding.ownership.matrices_of(rank)
            ]
        )
