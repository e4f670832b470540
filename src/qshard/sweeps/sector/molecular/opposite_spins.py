"""The kernel calls that apply products of an excitation of each spin."""

import copy
from collections.abc import Sequence
from functools import cache

import numpy as np

from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.sector_molecular import OppositeSpinPass
from qshard.arrays import Ints
from qshard.kernels.sector.molecular.opposite_spins import apply_opposite_spins
from qshard.kernels.sector.molecular.opposite_tables import OppositeSpinTables
from qshard.kernels.strings.tables import string_table
from qshard.numerics.checksums import checked_cache
from qshard.state.layout import bits_of, mask_of, members_of
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import label_of
from qshard.sweeps.binding import Binding
from qshard.sweeps.sector.molecular.opposite_tables import OppositeTableBuilder
from qshard.sweeps.tables import GrowingTable, aligned
from qshard.sweeps.workspace import ALL_PASSES, Sweep, Workspace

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
        self._tiles = [bits_of(each.tile, binding.layout) for each in passes]
        self._labelling = binding.format.labelling(binding.layout)
        self._matrices = checked_cache()(self._list_matrices)
        self._spectators = checked_cache()(self._list_spectators)
        self.length = len(passes)
        self.scratch_doubles = builder.scratch_doubles
        self._class_weights = builder.class_weights

    def refilled(self, integrals: SpinIntegrals) -> Sweep:
        sweep, tables = copy.copy(self), OppositeSpinTables._make(self._tables)
        weights = aligned(tables.weights)
        for class_weights in self._class_weights:
            class_weights.refill(weights, integrals)
        sweep._tables = tuple(tables._replace(weights=weights))
        return sweep

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        by_pass = [int(each * (len(work.psi) >> part.bits)) for each in self._work[passes]]
        threads = min(1 + sum(by_pass) // WORK_FOR_A_THREAD, work.team.size)
        ticket_work = 1 + sum(by_pass) // (len(by_pass) * threads * _TICKETS_A_THREAD)
        table_starts, string_tables = self._spectators(part.fixed)
        work.team.run(
            apply_opposite_spins,
            work.team.scratch(self.scratch_doubles),
            (self._tables[0][passes], *self._tables[1:]),
            self._matrices(work.rank, part.value),
            table_starts[passes],
            string_tables,
            part.value,
            ticket_work if threads > 1 else 1 << 62,
            work.psi,
            work.psi[:0] if work.lam is None else work.lam,
            work.energy_sum,
            work.lam_sum,
            work.copies,
            threads=threads,
        )

    def _list_spectators(self, fixed: int) -> tuple[Ints, Ints]:
        """Where the string tables of each pass's lanes start, for rows and columns, and those."""
        labelling, tables, starts = self._labelling, GrowingTable(np.int64), []
        add = cache(lambda labels, free: tables.add(string_table(labels, labelling.order, free)))
        for tile in self._tiles:
            rows, columns = divmod(~(tile | fixed), 1 << len(labelling.columns))
            starts.append((add(labelling.rows, rows), add(labelling.columns, columns)))
        return np.array(starts), tables.whole()

    def _list_matrices(self, rank: int, value: int) -> Ints:
        """List a rank's matrices for the slice with this value."""
        labelling, stored = self._labelling, self._binding.format
        global_axes = self._binding.layout[stored.shard_bits :]
        label = label_of(value, labelling.columns + labelling.rows)
        return np.array(
            [
                (
                    each.offset,
                    each.row_ones - (value & stored.row_mask).bit_count(),
                    each.column_ones - (value & stored.column_mask).bit_count(),
                    each.width,
                    each.height * each.width,
                    mask_of(global_axes[bit] for bit in members_of(each.prefix)),
                    labelling.local_label(each.prefix) ^ label,
                )
                for each in self._binding.ownership.matrices_of(rank)
            ]
        )
