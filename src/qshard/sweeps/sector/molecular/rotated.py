"""The sweep that runs one stop of a tour through rotated bases on a sector."""

from collections.abc import Sequence

from qshard.arithmetic.rotated import RotatedPass
from qshard.arrays import Ints
from qshard.numerics.bit_tables import deposit_bits
from qshard.numerics.seals import sealed_cache
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import strings
from qshard.sweeps.binding import Binding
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
        self._stops = {
            ones: RotatedStop(
                stored.terms, *orbitals, _occupied(strings(orbitals[1], ones), self._column_axes)
            )
            for ones in sorted({ones for _, ones in binding.format.counts})
        }
        self._matrices = sealed_cache()(self._list_matrices)
        self.scratch_doubles = max(stop.scratch_doubles for stop in self._stops.values())

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        assert part == WHOLE
        for column_ones, stop in self._stops.items():
            stop.run(work, self._matrices(work.rank, column_ones), self._overwrites)

    def _list_matrices(self, rank: int, column_ones: int) -> list[StringMatrix]:
        stored, found = self._binding.format, []
        for matrix in self._binding.ownership.matrices_of(rank):
            if matrix.column_ones != column_ones:
                continue
            placed = strings(stored.row_bits, matrix.row_ones) | matrix.prefix << stored.row_bits
            rows = _occupied(placed, self._row_axes)
            masks = sign_masks(rows, sorted(self._row_axes), sorted(self._column_axes))
            for plane in range(stored.planes):
                offset = matrix.offset + plane * matrix.height * matrix.width
                found.append(StringMatrix(offset, rows, masks))
        return found


def _occupied(placed: Ints, axes: Sequence[int]) -> Ints:
    """Turn strings whose bits hold these axes into masks of orbitals."""
    return deposit_bits(placed, [sorted(axes).index(axis) for axis in axes])
