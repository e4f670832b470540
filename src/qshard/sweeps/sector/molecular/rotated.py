"""The sweep that runs one stop of a tour through rotated bases on a sector."""

from collections.abc import Sequence
from itertools import product

import numpy as np

from qshard.arithmetic.rotated import RotatedPass
from qshard.arrays import Ints
from qshard.numerics.bit_tables import deposit_bits
from qshard.numerics.checksums import checked_cache
from qshard.placement.lent_columns import must_borrow
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import strings
from qshard.sweeps.binding import Binding
from qshard.sweeps.rotated.borrowed import ShardedMatrix
from qshard.sweeps.rotated.even import EvenHalf
from qshard.sweeps.rotated.scattered import ScatteredRows
from qshard.sweeps.rotated.stop import RotatedStop, StringMatrix, sign_masks
from qshard.sweeps.sector.molecular.sides import bound_sides
from qshard.sweeps.workspace import ALL_PASSES, Workspace


class RotatedSweep:
    """A `RotatedPass`, bound to a layout."""

    length = 1

    def __init__(self, stored: RotatedPass, binding: Binding) -> None:
        columns, rows = bound_sides(binding)
        assert not columns.global_axes and not binding.format.labels
        self._binding, self._overwrites = binding, stored.overwrites
        self._row_axes, self._column_axes = rows.local_axes + rows.global_axes, columns.local_axes
        orbitals = len(self._row_axes), len(self._column_axes)
        half = EvenHalf.of(stored, binding.shape)
        self._stops = {
            ones: RotatedStop(stored.terms, *orbitals, column_strings, half)
            for ones in sorted({ones for _, ones in binding.format.counts})
            for column_strings in [_occupied(strings(orbitals[1], ones), self._column_axes)]
        }
        self._matrices = checked_cache()(self._list_matrices)
        self._borrows = must_borrow(stored.terms, binding.format, binding.layout)
        self._sharded = checked_cache()(self._join_shards)
        self._sliced = checked_cache()(self._slice_matrices)
        self.scratch_doubles = max(stop.scratch_doubles for stop in self._stops.values())

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        assert part == WHOLE or not self._borrows
        stored, has_lam = self._binding.format, work.lam is not None
        for counts, plane in product(stored.counts, range(stored.planes)):
            if (part.value ^ plane * stored.imaginary_mask) & part.fixed & stored.imaginary_mask:
                continue
            if self._borrows:
                self._sharded(work.rank, counts, plane, has_lam).run(work)
            elif part != WHOLE:
                for rows in self._sliced(work.rank, counts, plane, part, has_lam):
                    rows.run(work)
            else:
                own = self._matrices(work.rank, counts, plane)
                self._stops[counts[1]].run(work, own, self._overwrites)

    def _join_shards(
        self, rank: int, counts: tuple[int, int], plane: int, has_lam: bool
    ) -> ShardedMatrix:
        ranks = range(self._binding.ownership.ranks)
        by_rank = [self._list_matrices(owner, counts, plane) for owner in ranks]
        return ShardedMatrix(self._stops[counts[1]], by_rank, rank, has_lam, self._overwrites)

    def _slice_matrices(
        self, rank: int, counts: tuple[int, int], plane: int, part: Slice, has_lam: bool
    ) -> list[ScatteredRows]:
        stored = self._binding.format
        prefixes, local = np.divmod(part, 1 << stored.shard_bits)
        of_rows = prefixes << stored.row_bits | (local & stored.row_mask) >> stored.column_bits
        fixed, value = _occupied(of_rows, self._row_axes)
        return [
            ScatteredRows(self._stops[counts[1]], matrix, is_chosen, has_lam, self._overwrites)
            for matrix in self._matrices(rank, counts, plane)
            if (is_chosen := matrix.row_strings & fixed == value).any()
        ]

    def _list_matrices(self, rank: int, counts: tuple[int, int], plane: int) -> list[StringMatrix]:
        """List a rank's shards of the real or imaginary part of one of the sector's matrices."""
        stored, found = self._binding.format, []
        for matrix in self._binding.ownership.matrices_of(rank):
            if (matrix.row_ones + matrix.prefix.bit_count(), matrix.column_ones) != counts:
                continue
            placed = strings(stored.row_bits, matrix.row_ones) | matrix.prefix << stored.row_bits
            rows = _occupied(placed, self._row_axes)
            masks = sign_masks(rows, sorted(self._row_axes), sorted(self._column_axes))
            offset = matrix.offset + plane * matrix.height * matrix.width
            found.append(StringMatrix(offset, rows, masks))
        return found


def _occupied(placed: Ints, axes: Sequence[int]) -> Ints:
    """Turn strings whose bits hold these axes into masks of orbitals."""
    return deposit_bits(placed, [sorted(axes).index(axis) for axis in axes])
