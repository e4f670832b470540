"""The moves between the passes of a sector's plan."""

from collections.abc import Iterator, Sequence
from itertools import takewhile

from qshard.placement.dealing import split
from qshard.placement.global_sets import Top, following, keep_longest
from qshard.placement.moves import Remap, Shuffle, SpinSwap
from qshard.placement.walk import LayoutWalk
from qshard.state.layout import (
    Layout,
    Pass,
    Shape,
    bring_lowest,
    conditions_at,
    mask_of,
    members_of,
)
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
        """`start` is not transposed. Without it the layout is whatever suits the first passes."""
        self._shape = split(shape, shard_format.global_row_bits, shard_format.global_column_bits)
        self._format, self._column_bits = shard_format, shard_format.column_bits
        self._passes, self._passes_done = passes, 0
        self._is_transposed = start is None and bool(passes) and passes[0].transposed
        layout = start and sector_layout(self._shape, start)
        tops = self._tops_until_swap(layout)
        others = [axis for axis in range(shape.qubits) if axis not in tops[0]]
        first_shape = self._shape.oriented(self._is_transposed)
        layout = layout or sector_layout(first_shape, [*self._slicers_last(others, tops), *tops[0]])
        super().__init__(layout, self._shape.shard_bits, [[top] for top in tops])
        self._next_tops = _next_tops(tops)
        if start is None and passes:
            self.layout = self._arranged(passes[0].lowest, self._next_tops[0])

    def _tops_until_swap(self, layout: Layout | None) -> list[Top]:
        """Choose global axes for the passes that run as the matrix lies now, and at least one."""
        coming = (self._passes[at] for at in range(self._passes_done, len(self._passes)))
        passes = list(takewhile(lambda each: each.transposed == self._is_transposed, coming))
        sides = self._shape.oriented(self._is_transposed).sides
        stored = [each.global_axes for each in passes]
        needs = following(stored, [each.tile for each in passes] or [0], sides)
        tops = keep_longest(needs, sides, layout and layout[self._shape.shard_bits :])
        assert tops is not None
        return tops

    def _slicers_last(self, axes: Sequence[int], tops: Sequence[Top]) -> list[int]:
        """Put last the axes whose places will hold the rows that slice a stop in rotated bases.

        Those are the rows that the stop leaves unturned, and that a remap beside it keeps local.
        Only the highest rows can slice it, and rows keep their places until the next spin swap.
        """
        first_holders, wanted = {axis: axis for axis in axes}, set()
        for index, top in enumerate(tops if self._passes else ()):
            earlier, later = tops[max(0, index - 1)], tops[min(index + 1, len(tops) - 1)]
            for returning, leaving in zip(earlier, top, strict=True):
                first_holders[returning] = first_holders.get(leaving, leaving)
            if (stop := self._passes[self._passes_done + index]).turns_psi:
                for other in {earlier, later} - {top}:
                    unturned = members_of(stop.global_axes & ~mask_of({*top, *other}))
                    wanted |= {first_holders.get(axis) for axis in unturned}
        return sorted(axes, key=lambda axis: axis in wanted)

    def _swap_spins(self, each: Pass, vectors: int) -> Iterator[Remap | Shuffle]:
        """The highest columns become the global rows."""
        assert self._format.spin_swaps
        reached, guide = each.reached, self._guide
        self._is_transposed = not self._is_transposed
        tops = self._tops_until_swap(None)
        columns = self._slicers_last(self.layout[: self._column_bits], tops)
        columns.sort(key=lambda axis: axis in tops[0])
        if guide and not each.tile & mask_of(guide[self._shard_bits :]):
            sources = dict(self._format.spin_swaps)
            wanted = [guide[sources[bit]] for bit in range(self._column_bits)]
            if set(wanted) == set(columns):
                columns, self._is_following = wanted, True
        yield from self._shuffle((*columns, *self.layout[self._column_bits :]), vectors, reached)
        swap = SpinSwap(self._format.spin_swaps, vectors, conditions_at(reached, self.layout))
        self.layout = swap.layout_after(self.layout)
        yield swap
        tops, done = self._tops_until_swap(self.layout), self._passes_done
        self._targets[done:] = ([top] for top in tops)
        self._next_tops[done:] = _next_tops(tops)

    def _moves_before(self, each: Pass, vectors: int) -> Iterator[Remap | Shuffle]:
        if each.transposed != self._is_transposed:
            yield from self._swap_spins(each, vectors)
        *detours, top = self._tops_before(each)
        for detour in detours:
            yield from self._moves_to(detour, Pass(tile=0, reached=each.reached), vectors)
        yield from self._moves_to(top, each, vectors)

    def _moves_back(self, layout: Layout, vectors: int) -> Iterator[Remap | Shuffle]:
        """Go to the layout's global axes and order of columns. Ranks then reorder the rows."""
        top, anywhere = layout[self._shard_bits :], Pass(tile=0)
        self._next_tops[self._passes_done :] = [top]
        way = self._way_to(top)
        for detour in (own for own in way if own != top):
            yield from self._moves_to(detour, anywhere, vectors)
        if top not in way and self.layout[self._shard_bits :] != top:
            yield from self._order_global_rows(layout, vectors)
        yield from self._moves_to(top, Pass(tile=0, lowest=layout[: self._column_bits]), vectors)

    def _order_global_rows(self, layout: Layout, vectors: int) -> Iterator[Remap | Shuffle]:
        """With no local row to pass through, rows change places only while they are columns."""
        assert self._format.spin_swaps
        swap, columns = SpinSwap(self._format.spin_swaps, vectors), self._column_bits
        transposed = swap.layout_after(self.layout)
        ordered = swap.layout_after(layout)[:columns] + transposed[columns:]
        yield from (swap, Shuffle(transposed, ordered, vectors), swap)
        self.layout = swap.layout_after(ordered)

    def _may_swap(self, one: int, other: int) -> bool:
        rows = self._shape.sides[1].axes
        return rows >> one & 1 == rows >> other & 1

    def _detour(self, top: Top) -> Top:
        local, now = self.layout[: self._shard_bits], self.layout[self._shard_bits :]
        spare, found = [axis for axis in reversed(local) if axis not in top], []
        for present, wanted in zip(now, top, strict=True):
            if wanted != present and wanted not in local:
                (side,) = (side.axes for side in self._shape.sides if side.axes >> present & 1)
                free = (axis for axis in spare if side >> axis & 1 and axis not in found)
                found.append(next(free, present) if present in top else present)
            else:
                found.append(wanted)
        return tuple(found)

    def _moves_to(self, top: Top, each: Pass, vectors: int) -> Iterator[Remap | Shuffle]:
        leaving = [bit for bit, axis in enumerate(self.layout[: self._column_bits]) if axis in top]
        good_enough = min(_LOWEST_SWAPPED_COLUMN_BIT, self._column_bits - len(leaving) - 1)
        if leaving and self._format.labels:
            yield from self._remap_spread(each, top, vectors)
        elif leaving and leaving[0] < good_enough:
            yield from self._shuffle(self._arranged((), top), vectors, each.reached)
        yield from self._remap(top, vectors, each.reached)
        if self.layout[: len(each.lowest)] != each.lowest:
            yield from self._shuffle(self._with_lowest(each.lowest), vectors, each.reached)

    def _remap_spread(self, each: Pass, top: Top, vectors: int) -> Iterator[Remap | Shuffle]:
        before, self.layout = self.layout, self._arranged((), top)
        reached = conditions_at(each.reached, before)
        yield Shuffle(before, self.layout, vectors, reached, is_spread_after=True)
        yield from self._remap(top, vectors, each.reached)
        before, self.layout = self.layout, self._with_lowest(each.lowest)
        reached = conditions_at(each.reached, before)
        yield Shuffle(before, self.layout, vectors, reached, is_spread_before=True)

    def _with_lowest(self, lowest: tuple[int, ...]) -> Layout:
        """Other columns stay at their bits, where they can slice the work, unless they go next."""
        next_top = self._next_tops[self._passes_done]
        nearest = bring_lowest(self.layout, lowest)
        if any(axis in next_top for axis in nearest[len(lowest) : _LOWEST_SWAPPED_COLUMN_BIT]):
            return self._arranged(lowest, next_top)
        return nearest

    def _arranged(self, lowest: tuple[int, ...], next_top: Top) -> Layout:
        """Columns in the order: `lowest`, others, and those that go global next."""
        others = [axis for axis in self.layout[: self._column_bits] if axis not in lowest]
        others.sort(key=lambda axis: axis in next_top)
        return *lowest, *others, *self.layout[self._column_bits :]


def _next_tops(tops: Sequence[Top]) -> list[Top]:
    """List for each pass the global axes after the next remap."""
    following: list[Top] = [()]
    for top, after in zip(tops[-2::-1], tops[:0:-1], strict=True):
        following.append(following[-1] if after == top else after)
    return following[::-1]
