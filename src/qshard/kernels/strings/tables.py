"""Counts of strings, and the tables from which kernels number them. This needs no compiler.

Each bit may have a *label*, and a string's label is the XOR of its ones' labels. A string's
*number* is how many smaller strings have as many ones and the same label. The *order* is the number
of possible labels, a power of two. With order 1 the counts are binomials.
"""

from math import comb

import numpy as np

from qshard.arrays import Ints
from qshard.numerics.checksums import checked_cache

Labels = tuple[int, ...]
"""One for each bit, lowest first."""

BINOMIALS = np.array([[comb(bits, ones) for ones in range(64)] for bits in range(64)])

BITS, ORDER_BITS, MASK, BYTE_LABELS, BYTE_NUMBERS, LABELS = range(6)
COUNTS = LABELS + 64
"""A string table. `BYTE_LABELS` and `BYTE_NUMBERS` hold where those two parts start."""


@checked_cache(512)
def string_counts(labels: Labels, order: int, mask: int = -1) -> Ints:
    """[bits, ones, label]: the strings within the mask that use only so many of the lowest bits."""
    counts = np.zeros((len(labels) + 1, len(labels) + 1, order), np.int64)
    counts[0, 0, 0] = 1
    for bit, label in enumerate(labels):
        counts[bit + 1] = counts[bit]
        if (mask >> bit) & 1:
            counts[bit + 1, 1:] += counts[bit, :-1][:, np.arange(order) ^ label]
    counts.flags.writeable = False
    return counts


@checked_cache(128)
def string_table(labels: Labels, order: int, mask: int = -1) -> Ints:
    """For `kernels.strings.numbers`, of the strings within the mask. Callers must not change it.

    For each byte of a string it has the byte's label, and what the byte adds to the number, by the
    ones and the label of the bits below it. With 22 bits and order 8 that is 0.5 MB.
    """
    bits, places = len(labels), max(2, -(-len(labels) // 8))
    own = np.zeros(64, np.int64)
    own[:bits] = labels
    counts = np.zeros((8 * places, 8 * places + 1, order), np.int64)
    counts[:bits, : bits + 1] = string_counts(labels, order, mask)[:-1]
    byte_labels, byte_numbers = [], []
    for place in range(places):
        ones, label = np.zeros((2, 1), np.int64)
        ones_below, label_below, _ = np.ogrid[: 8 * place + 1, :order, :1]
        added = np.zeros((8 * place + 1, order, 1), np.int64)
        for bit in range(8 * place, 8 * place + 8):
            more = counts[bit][ones_below + ones + 1, label_below ^ label ^ own[bit]]
            added = np.concatenate([added, added + more], axis=2)
            ones, label = np.append(ones, ones + 1), np.append(label, label ^ own[bit])
        byte_labels.append(label)
        byte_numbers.append(added.ravel())
    first = COUNTS + (bits + 1) ** 2 * order
    header = [bits, order.bit_length() - 1, mask & ((1 << bits) - 1), first, first + 256 * places]
    every = string_counts(labels, order, mask).ravel()
    return np.concatenate([header, own, every, *byte_labels, *byte_numbers])
