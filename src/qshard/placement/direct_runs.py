"""Consecutive direct passes, which can travel in pieces as a remap does."""

from collections.abc import Iterable, Iterator
from itertools import groupby
from typing import TypeAlias

from qshard.arithmetic.plan import Phase
from qshard.placement.moves import Action, PassRange, Remap
from qshard.state.layout import Layout, bits_of, members_of


class DirectRun(PassRange, frozen=True, tag=True):
    swaps: tuple[tuple[int, int], ...]
    """Each bit that its rotations flip, paired with itself. Any others can cut it into slices."""
    vectors: int

    def layout_after(self, layout: Layout) -> Layout:
        return layout


Travelling: TypeAlias = Remap | DirectRun
"""What can go in pieces while passes run on other slices."""


def with_direct_runs(actions: Iterable[Action], phase: Phase) -> Iterator[Action]:
    """The same actions, with each range of passes cut around its direct ones."""
    for action in actions:
        if not isinstance(action, PassRange):
            yield action
            continue
        start, layout, passes = (
            action.start,
            action.layout,
            phase.passes[action.start : action.stop],
        )
        for is_direct, group in groupby(passes, lambda each: bool(each.exchanged_axes)):
            stop, before, flips = start, layout, 0
            for each in group:
                stop, layout = stop + 1, each.layout_after(layout)
                flips |= each.exchanged_axes
            if is_direct:
                swaps = tuple((bit, bit) for bit in members_of(bits_of(flips, before)))
                yield DirectRun(start, stop, before, swaps, phase.vectors)
            else:
                yield PassRange(start, stop, before)
            start = stop
