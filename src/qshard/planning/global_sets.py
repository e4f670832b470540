"""Which axes to make global, given what each pass needs local."""

from collections.abc import Sequence

from qshard.planning.layout import mask_of, members_of

Top = tuple[int, ...]
"""The axes at the global bits, lowest bit first."""


def choose_global_sets(
    needs: Sequence[int], axes: int, global_bits: int, inner_bits: int, start: Top | None
) -> list[list[Top]] | None:
    """For each pass, the tops to go through before it. Each is one remap from the one before.

    The outer bits change as seldom as possible, and the `inner_bits` below them fit in between.
    None if the inner bits find no room.
    """
    outer = _keep_longest(needs, axes, global_bits - inner_bits, start and start[inner_bits:])
    assert outer is not None
    # An outer remap is an event of its own for the inner bits, which must hold neither side of it.
    events: list[tuple[int, int, Top, Top]] = []
    before = start[inner_bits:] if start else outer[0]
    for index, (need, after) in enumerate(zip(needs, outer, strict=True)):
        if after != before:
            events.append((index, mask_of(before + after), before, after))
        events.append((index, need | mask_of(after), after, after))
        before = after
    blocked = [event[1] for event in events]
    inner = _keep_longest(blocked, axes, inner_bits, start and start[:inner_bits])
    if inner is None:
        return None
    tops: list[list[Top]] = [[] for _ in needs]
    for (index, _, before, after), low in zip(events, inner, strict=True):
        tops[index] += [low + before, low + after]
    return tops


def _keep_longest(
    blocked: Sequence[int], axes: int, count: int, start: Top | None
) -> list[Top] | None:
    """`count` axes for each event, none of them blocked, with the fewest changes."""
    tops = []
    top = start
    for index, mask in enumerate(blocked):
        if top is None or mask & mask_of(top):
            if mask.bit_count() > axes - count:
                return None
            top = _replace(top, blocked[index:], axes, count)
        tops.append(top)
    return tops


def _replace(top: Top | None, blocked: Sequence[int], axes: int, count: int) -> Top:
    """Keep the axes that outlast the longest run ahead, and add those needed latest."""
    first_use = [len(blocked)] * axes
    seen = run = 0
    for index, mask in enumerate(blocked):
        for axis in members_of(mask & ~seen):
            first_use[axis] = index
        seen |= mask
        if seen.bit_count() <= axes - count:
            run = seen
        elif seen.bit_count() == axes:
            break
    kept = mask_of(top or ()) & ~run
    free = members_of((1 << axes) - 1 & ~run & ~kept)
    latest = sorted(free, key=first_use.__getitem__)[len(free) - count + kept.bit_count() :]
    # The axes needed soonest take the lowest bits, which are the likeliest to stay in a machine.
    if top is None:
        return tuple(latest)
    return tuple(axis if kept >> axis & 1 else latest.pop(0) for axis in top)
