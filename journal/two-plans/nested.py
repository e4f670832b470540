"""Global bits chosen level by level, dearest first. It lost to guest shards: see ../two-plans.md.

With `patched([9, 1, 1, 1])`, `place` keeps the top nine bits longest, then the next one, and so on.

It imports from qshard as of commit 86ec48c.
"""

from unittest.mock import patch

from qshard.placement.global_sets import _keep_longest
from qshard.state.layout import mask_of


def nested_sets(needs, axes, levels):
    """As `choose_global_sets` with a free start. `levels` counts bits from the top down."""
    events = [(index, need, ()) for index, need in enumerate(needs)]
    free = set()
    for count in levels:
        blocked = [need | mask_of(top) for _, need, top in events]
        lows = _keep_longest(blocked, axes, count, None, free)
        if lows is None:
            return None
        finer, free, before = [], set(), None
        for (index, need, top), low in zip(events, lows, strict=True):
            if before and low + top != before:
                sides = mask_of(before + low + top)
                free.add(len(finer) + 1)
                finer += [(index, sides, before), (index, sides, low + top)]
            before = low + top
            if need & ~mask_of(before) == need:
                finer.append((index, need, before))
        events = finer
    tops = [[] for _ in needs]
    for index, _, top in events:
        tops[index].append(top)
    return tops


def patched(levels):
    def choose(needs, axes, *_):
        return nested_sets(needs, axes, levels)

    return patch("qshard.placement.placement.choose_global_sets", choose)
