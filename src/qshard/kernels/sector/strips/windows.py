"""Lists the windows of an action: which places of two strips it pairs, 8 lanes at a time.

The lists of a long circuit would be too large to keep, so threads make them anew in each call.
Their order, and the lane of each amplitude, fix how a derivative is rounded.
"""

from qshard.arrays import Ints
from qshard.kernels.bits import parity, trailing_zeros
from qshard.kernels.registers import WIDE
from qshard.kernels.sector.gates.instructions import set_entry
from qshard.kernels.sector.strips import tables as t
from qshard.kernels.vector import LANES, word
from qshard.numerics.jit import inlined, kernel

_EACH_BYTE = 0x0101010101010101
_WOVEN_WORDS = 8 * t.WINDOW_WORDS
"""Neighbouring windows overlap, and a load would wait for the store before it. So of so many, every
other one comes first."""


@inlined
def order_parts(sizes: Ints, order: int) -> tuple[int, int, int]:
    """Return where `lists` has the inner strings by kind, their places, and each kind's first."""
    strings = 1 << sizes[t.INNER_BITS]
    return order, order + strings, order + 2 * strings


@inlined
def _find_windows(sizes: Ints, action: Ints, kind: int, lists: Ints, found: Ints) -> int:
    """Return the words written. A window takes pairs until either member leaves its lanes."""
    strings, places, firsts = order_parts(sizes, action[t.ACTION_ORDER])
    flip, z, tested, ones = action[t.X], action[t.Z], action[t.TESTED], action[t.ONES]
    first = second = -LANES
    first_lanes, second_lanes, window = 0, 0, -t.WINDOW_WORDS
    for entry in range(word(lists, firsts + kind), word(lists, firsts + kind + 1)):
        string = word(lists, strings + entry)
        if string & tested != ones:
            continue
        here, there = word(lists, places + string), word(lists, places + (string ^ flip))
        if max(here - first, there - second) >= LANES:
            first, second, first_lanes, second_lanes = here, there, 0, 0
            window += t.WINDOW_WORDS
            set_entry(found, window + t.PLACES, first | second << t.PLACE_BITS)
        flags = t.ACTIVE | t.NEGATIVE * parity(string & z)
        first_lanes |= (flags | (there - second)) << 8 * (here - first)
        second_lanes |= (flags | (here - first)) << 8 * (there - second)
        set_entry(found, window + t.FIRST_LANES, first_lanes)
        set_entry(found, window + t.SECOND_LANES, second_lanes)
    return window + t.WINDOW_WORDS


@inlined
def _active_lanes(found: Ints, window: int) -> int:
    """Return the lowest bit of each byte of the first member's active lanes."""
    lanes: int = word(found, window + t.FIRST_LANES) >> 7 & _EACH_BYTE
    return lanes


@inlined
def _append(found: Ints, window: int, windows: Ints, end: int, is_whole: bool) -> int:
    """Append a window, whole or as a word for each pair, and return the new end."""
    if is_whole:
        for column in range(t.WINDOW_WORDS):
            set_entry(windows, end + column, word(found, window + column))
        return end + t.WINDOW_WORDS
    active = _active_lanes(found, window)
    while active:
        lane, active = trailing_zeros(active) >> 3, active & (active - 1)
        flags = word(found, window + t.FIRST_LANES) >> 8 * lane
        lanes = lane | (flags & (LANES - 1)) << t.PLACE_BITS
        entry = (word(found, window + t.PLACES) + lanes) | lanes << 2 * t.PLACE_BITS
        set_entry(windows, end, entry | parity(flags & t.NEGATIVE) << 63)
        end += 1
    return end


@kernel
def list_windows(sizes: Ints, action: Ints, lists: Ints, windows: Ints, words: Ints) -> None:
    kinds, bounds = (sizes[t.INNER_BITS] + 1) << action[t.ACTION_KIND_BITS], action[t.WINDOWS]
    found, end = words[sizes[t.COPY] :], bounds + 2 * kinds + 1
    for kind in range(kinds):
        set_entry(windows, bounds + 2 * kind, end)
        partial = 0
        for window in range(0, _find_windows(sizes, action, kind, lists, found), t.WINDOW_WORDS):
            if _active_lanes(found, window) == _EACH_BYTE:
                end = _append(found, window, windows, end, True)
            else:
                partial = _append(found, window, found, partial, True)
        set_entry(windows, bounds + 2 * kind + 1, end)
        for first in range(0, partial, _WOVEN_WORDS):
            for start in range(first, first + 2 * t.WINDOW_WORDS, t.WINDOW_WORDS):
                for window in range(start, min(partial, first + _WOVEN_WORDS), 2 * t.WINDOW_WORDS):
                    end = _append(found, window, windows, end, WIDE)
    set_entry(windows, bounds + 2 * kinds, end)
