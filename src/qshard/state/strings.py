"""Strings: the patterns of a number of bits that have a given number of ones."""

from functools import reduce
from operator import xor

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Ints
from qshard.kernels.strings.tables import BINOMIALS as BINOMIALS
from qshard.kernels.strings.tables import Labels, string_counts
from qshard.numerics.bit_tables import subset_table
from qshard.numerics.checksums import checked_cache

_TABLE_BITS = 11


@checked_cache(64)
def strings(bits: int, ones: int) -> Ints:
    """List all C(bits, ones) strings in ascending order, read-only."""
    none = np.zeros(0, np.int64)
    by_ones = {0: np.zeros(1, np.int64)}
    for bit in range(bits):
        wanted = range(max(0, ones - (bits - 1 - bit)), min(ones, bit + 1) + 1)
        by_ones = {
            count: np.concatenate(
                [by_ones.get(count, none), by_ones.get(count - 1, none) | (1 << bit)]
            )
            for count in wanted
        }
    found = by_ones.get(ones, none)
    found.flags.writeable = False
    return found


def order_of(labels: Labels) -> int:
    """The number of labels that strings can have."""
    return 1 << max(labels, default=0).bit_length()


def label_of(string: int, labels: Labels) -> int:
    """Bits beyond the labels have label 0."""
    return reduce(xor, (label for bit, label in enumerate(labels) if (string >> bit) & 1), 0)


def labels_of(values: Ints, labels: Labels) -> Ints:
    """`label_of` for many strings."""
    found = np.zeros(values.shape, np.int64)
    for first in range(0, len(labels) if any(labels) else 0, _TABLE_BITS):
        table = subset_table(labels[first : first + _TABLE_BITS], np.bitwise_xor)
        found ^= table[(values >> first) & (len(table) - 1)]
    return found


@checked_cache(16)
def strings_by_label(labels: Labels, order: int, ones: int) -> list[Ints]:
    """List each label's strings in ascending order. Callers must not change them."""
    every = strings(len(labels), ones)
    if order == 1:
        return [every]
    own = labels_of(every, labels)
    return [every[own == label] for label in range(order)]


def numbers_of(values: Ints, labels: Labels) -> Ints:
    """Count for each string the smaller ones that have as many ones and the same label."""
    counts = string_counts(labels, order_of(labels))
    numbers, ones, label = (np.zeros(values.shape, np.int64) for _ in range(3))
    for bit, own in enumerate(labels):
        is_set = (values >> bit) & 1
        ones += is_set
        label ^= is_set * own
        numbers += is_set * counts[bit][ones, label]
    return numbers


def connects(bits: int, ones: Ints, other_ones: Ints | int, flipped: Ints) -> NDArray[np.bool_]:
    """Whether flipping so many of a string's bits can change its number of ones to the other."""
    both = ones + other_ones
    most = np.minimum(both, 2 * bits - both)
    fits: NDArray[np.bool_] = (abs(ones - other_ones) <= flipped) & (flipped <= most)
    fits &= (both + flipped) & 1 == 0
    return fits
