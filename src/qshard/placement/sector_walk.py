"""The moves between the passes of a sector's plan."""

from collections.abc import Iterator, Sequence

from qshard.placement.dealing import split
from qshard.placement.global_sets import Top, following, keep_longest
from qshard.placement.moves import Remap, Shuffle
from qshard.placement.walk import LayoutWalk
from qshard.state.layout import Layout, Pass, Shape, members_of
from qshard.state.sector_format import SectorFormat

_LOWEST_SWAPPED_COLUMN_BIT = 7
"""Swapping a lower one cuts each row into runs too short to copy quickly."""


def sector_layout(shape: Shape, order: Sequence[int]) -> Layout:
    """The layout that keeps each side's qubits in this order, so that the last ones are global."""
    local, top = [], []
    for side in shape.sides:
        axes = [axis for axis in order if (side.axes >> axis) & 1]
        local += axes[: side.local_bits]
        top += axes[side.local_bits :]
    return *local, *members_of(shape.imaginary_mask), *top


class SectorWalk(LayoutWalk):
    """Rows are reached through tables, so only the columns are ever shuffled."""

    def __init__(
        self, shape: Shape, shard_format: SectorFormat, passes: Sequence[Pass], start: Layout | None
    ) -> None:
        shape = split(shape, shard_format.global_row_bits, shard_format.global_column_bits)
        layout = start and sector_layout(shape, start)
        stored = [each.global_axes for each in passes]
        needs = following(stored, [each.tile for each in passes] or [0], shape.sides)
        tops = keep_longest(needs, shape.sides, layout and layout[shape.shard_bits :])
        assert tops is not None
        others = [axis for axis in range(shape.qubits) if axis not in tops[0]]
        layout = layout or sector_layout(shape, [*others, *tops[0]])
        super().__init__(layout, shape.shard_bits, [[top] for top in tops])
        self._column_bits = shard_format.column_bits
        self._next_tops = _next_tops(tops)
        if start is None and passes:
            self.layout = self._arranged(passes[0].lowest, self._next_tops[0])

    def _moves_before(self, each: Pass, vectors: int) -> Iterator[Remap | Shuffle]:
        (top,) = self._targets[self._passes_done]
        leaving = [bit for bit, axis in enumerate(self.layout[: self._column_bits]) if axis in top]
        good_enough = min(_LOWEST_SWAPPED_COLUMN_BIT, self._column_bits - len(leaving) - 1)
        if leaving and leaving[0] < good_enough:
            yield from self._shuffle(self._arranged((), top), vectors)
        yield from self._remap(top, vectors, each.reached)
        if self.layout[: len(each.lowest)] != each.lowest:
            arranged = self._arranged(each.lowest, self._next_tops[self._passes_done])
            yield from self._shuffle(arranged, vectors)

    def _arranged(self, lowest: tuple[int, ...], next_top: Top) -> Layout:
        """Columns in the order: `lowest`, others, and those that go global next."""
        others = [axis for axis in self.layout[: self._column_bits] if axis not in lowest]
        others.sort(key=lambda axis: axis in next_top)
        return *lowest, *others, *self.layout[self._column_bits :]


def _next_tops(tops: Sequence[Top]) -> list[Top]:
    """For each pass, the global axes after the next remap."""
    following: list[Top] = [()]
    for top, after in zip(tops[-2::-1], tops[:0:-1], strict=True):
        following.append(following[-1] if after == top else after)
    return following[::-1]
