"""Joins basis states in a tree, and finds the qubits that tell an edge's ends from other states.

A run is known by its circuit, so ties must always be broken as they are here.
Ranks never call these functions.
"""

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count
from qshard.numerics.jit import compiled

_FIELD = 28
_FIELD_MASK = (1 << _FIELD) - 1


@compiled
def spanning_tree(states: Ints) -> tuple[Ints, Ints]:
    """Order the states by Prim's algorithm, and give the place of each one's parent in that order.

    Of equally near states the first is taken, and of equally near parents the earliest.
    """
    order, parents = np.zeros(len(states), np.int64), np.zeros(len(states), np.int64)
    waiting, newest = states[1:].copy(), states[0]
    # A key holds a waiting state's distance from the tree, its number, and its nearest parent.
    keys = (64 << 2 * _FIELD) | (np.arange(1, len(states)) << _FIELD)
    for place in range(1, len(states)):
        count, least = len(states) - place, keys[0]
        for k in range(count):
            distance = bit_count(waiting[k] ^ newest)
            key = (distance << 2 * _FIELD) | (keys[k] & (_FIELD_MASK << _FIELD)) | (place - 1)
            keys[k] = min(keys[k], key)
            least = min(least, keys[k])
        taken = 0
        while keys[taken] != least:
            taken += 1
        order[place], parents[place] = (least >> _FIELD) & _FIELD_MASK, least & _FIELD_MASK
        newest = waiting[taken]
        waiting[taken], keys[taken] = waiting[count - 1], keys[count - 1]
    return order, parents


@compiled
def bit_planes(states: Ints) -> Ints:
    """Transpose the states: entry [w, b] holds bit b of the 64 states from number 64 w on."""
    width = 1
    while states.max() >> width:
        width += 1
    planes = np.zeros(((len(states) + 63) // 64, width), np.int64)
    for number, state in enumerate(states):
        for bit in range(width):
            planes[number // 64, bit] |= ((state >> bit) & 1) << (number % 64)
    return planes


@compiled
def telling_bits(planes: Ints, count: int, old: int, new: int) -> Ints:
    """Choose few bits, in one of which each other state that a rotation would move differs.

    The rotation joins `old` and `new`, and the others are the first `count` states of `planes`.
    Each bit in turn is the lowest of those that rule out the most.
    """
    width, flip = planes.shape[1], old ^ new
    of_old = -((old >> np.arange(width)) & 1)
    words = np.arange((count + 63) // 64)
    left = np.empty_like(words)
    for word in words:
        like_old = like_new = (1 << count % 64) - 1 if 64 * word + 64 > count else -1
        for bit in range(width):
            if (flip >> bit) & 1:
                like_old &= ~(planes[word, bit] ^ of_old[bit])
                like_new &= planes[word, bit] ^ of_old[bit]
        left[word] = like_old | like_new
    chosen, used, ruled_out = [0][:0], len(words), np.empty(width, np.int64)
    while True:
        ruled_out[:] = 0
        for k in range(used):
            row, mask = planes[words[k]], left[k]
            for bit in range(width):
                ruled_out[bit] += bit_count(mask & (row[bit] ^ of_old[bit]))
        best, most = 0, 0
        for bit in range(width):
            if ruled_out[bit] > most and not (flip >> bit) & 1:
                best, most = bit, ruled_out[bit]
        if not most:
            return np.array(chosen)
        chosen.append(best)
        kept = 0
        for k in range(used):
            words[kept], left[kept] = words[k], left[k] & ~(planes[words[k], best] ^ of_old[best])
            kept += left[kept] != 0
        used = kept
