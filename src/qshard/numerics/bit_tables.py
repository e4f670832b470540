"""Moves the bits of many integers at once, through tables."""

from collections.abc import Sequence

import numpy as np

from qshard.arrays import Ints

_TABLE_BITS = 12


def spread(places: Sequence[int]) -> Ints:
    """Entry i has bit `places[k]` set for each bit k of i."""
    table = np.zeros(1, np.int64)
    for place in places:
        table = np.concatenate([table, table | 1 << place])
    return table


def moved_bits(masks: Ints, places: Sequence[int]) -> Ints:
    """Bit k goes to bit `places[k]`, and higher bits are dropped."""
    moved = np.zeros(len(masks), np.int64)
    for first in range(0, len(places), _TABLE_BITS):
        table = spread(places[first : first + _TABLE_BITS])
        moved |= table[masks >> first & len(table) - 1]
    return moved


def selected_bits(masks: Ints, chosen: Sequence[int]) -> Ints:
    """Bit `chosen[k]` goes to bit k. A bit may be chosen twice, and -1 gives a zero."""
    selected = np.zeros(len(masks), np.int64)
    for first in range(0, max(chosen, default=0) + 1, _TABLE_BITS):
        values, table = np.arange(1 << _TABLE_BITS) << first, np.zeros(1 << _TABLE_BITS, np.int64)
        for place, bit in enumerate(chosen):
            table |= (values >> bit & 1) << place if bit >= 0 else 0
        selected |= table[masks >> first & len(table) - 1]
    return selected
