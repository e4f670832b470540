"""Which axes to make global, given what each pass needs local."""

from collections.abc import Container, Sequence
from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.state.layout import Side, mask_of, members_of

Top = tuple[int, ...]
"""The axes at the global bits, lowest bit first."""


class _Event(NamedTuple):
    """A pass, or one side of an outer remap, as the inner bits see it."""

    next_pass: int
    blocked: int
    outer: Top
    is_free: bool = False


def choose_global_sets(
    needs: Sequence[int],
    axes: int,
    global_bits: int,
    inner_bits: int,
    start: Top | None,
    stored: Sequence[int] = (),
) -> list[list[Top]] | None:
    """For each pass, the tops to go through before it. Each is one remap from the one before.

    The outer bits change as seldom as possible, and the `inner_bits` below them fit in between.
    None if the inner bits find no room. The outer bits follow each pass's `stored` global axes.
    """
    every = (1 << axes) - 1
    sides = [Side(every, global_bits - inner_bits)]
    outer = keep_longest(following(stored, needs, sides), sides, start and start[inner_bits:])
    assert outer is not None
    events = []
    before = start[inner_bits:] if start else outer[0]
    for index, (need, after) in enumerate(zip(needs, outer, strict=True)):
        if after != before:
            # No remap takes an axis from one global bit to another, so the inner bits must hold
            # neither side of an outer remap. During it they change for nothing.
            both = mask_of(before + after)
            events += [_Event(index, both, before), _Event(index, both, after, is_free=True)]
        events.append(_Event(index, need | mask_of(after), after))
        before = after
    blocked = [event.blocked for event in events]
    free = {number for number, event in enumerate(events) if event.is_free}
    inner = keep_longest(blocked, [Side(every, inner_bits)], start and start[:inner_bits], free)
    if inner is None:
        return None
    tops: list[list[Top]] = [[] for _ in needs]
    for event, low in zip(events, inner, strict=True):
        tops[event.next_pass].append(low + event.outer)
    return tops


def following(stored: Sequence[int], needs: Sequence[int], sides: Sequence[Side]) -> list[int]:
    """The `needs`, widened so that global axes can only come from each pass's `stored` ones.

    A side with more global bits than that gets the further axes that stay out of tiles longest,
    and of equals those that it has already.
    """
    blocked, first_uses = list(needs), _first_uses(needs, sides)
    for side in sides:
        allowed = last = 0
        for index, wanted in enumerate(stored):
            if not wanted:
                continue
            if wanted != last or allowed & needs[index]:
                use, were_allowed, allowed = first_uses[index].tolist(), allowed, wanted & side.axes
                others = sorted(
                    members_of(side.axes & ~wanted),
                    key=lambda axis: (-use[axis], not were_allowed >> axis & 1),
                )
                allowed |= mask_of(others[: max(0, side.global_bits - allowed.bit_count())])
            blocked[index] |= side.axes & ~allowed
            last = wanted
    return blocked


def keep_longest(
    blocked: Sequence[int], sides: Sequence[Side], start: Top | None, free: Container[int] = ()
) -> list[Top] | None:
    """Global axes for each event, none blocked, with the fewest changes outside `free` events.

    This is Belady's rule for caches, applied to whole sets. All sides change at the same events.
    """
    tops = []
    top = start
    first_uses = _first_uses(blocked, sides)
    for index, mask in enumerate(blocked):
        if top is None or mask & mask_of(top) or index in free:
            if any((mask & side.axes).bit_count() > side.local_bits for side in sides):
                return None
            top = _replace(top, first_uses[index].tolist(), len(blocked), sides)
        tops.append(top)
    return tops


def _first_uses(blocked: Sequence[int], sides: Sequence[Side]) -> Ints:
    """For each event and axis, the first event from there on that blocks the axis."""
    axes = max(side.axes for side in sides).bit_length()
    hits = (np.array(blocked, np.int64)[:, None] >> np.arange(axes)) & 1
    uses = np.where(hits, np.arange(len(blocked))[:, None], len(blocked))
    return np.minimum.accumulate(uses[::-1])[::-1]


def _replace(top: Top | None, first_use: list[int], never: int, sides: Sequence[Side]) -> Top:
    """Keep the axes that outlast the longest run ahead, and add those needed latest."""
    by_use = [sorted(members_of(side.axes), key=first_use.__getitem__) for side in sides]
    end = min(
        first_use[axes[side.local_bits]] if side.global_bits else never
        for side, axes in zip(sides, by_use, strict=True)
    )
    kept = mask_of(axis for axis in top or () if first_use[axis] >= end)
    latest: list[int] = []
    for side, axes in zip(sides, by_use, strict=True):
        # The axes needed soonest take the lowest bits, which are likeliest to stay in a machine.
        latest += [axis for axis in axes if not (kept >> axis) & 1][side.local_bits :]
    if top is None:
        return tuple(latest)
    return tuple(axis if (kept >> axis) & 1 else latest.pop(0) for axis in top)
