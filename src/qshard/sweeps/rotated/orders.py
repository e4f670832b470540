"""The order of strings in a panel, and the signs of other orders of modes."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Ints
from qshard.kernels.rotated.addresses import LINE
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import bit_counts
from qshard.state.layout import mask_of

Entries = NDArray[np.uint32]


def sort_for_panel(strings: Ints) -> tuple[Ints, Entries]:
    """Return the strings in a panel's order, and each one's offset there, padded to a square."""
    order = np.lexsort((strings, bit_counts(strings)))
    numbers = np.arange(len(strings) + -len(strings) % LANES)
    numbers[order] = np.arange(len(strings))
    return strings[order], (LINE * numbers).astype(np.uint32)


def padded(words: Ints) -> Ints:
    """Append zeros up to a whole number of vectors."""
    return np.concatenate([words, np.zeros(-len(words) % LANES, np.int64)])


def highest_bits(strings: Ints) -> Ints:
    """Return the mask of each string's highest electron, or 0 if it has none."""
    masks: Ints = 1 << np.frexp(strings)[1].astype(np.int64) >> 1
    return masks


def reordering_signs(strings: Ints, order: Sequence[int]) -> Ints:
    """Return 1 for the strings that change sign if these orbitals come first, in this order."""
    passed, earlier = np.zeros_like(strings), 0
    for orbital in order:
        earlier |= 1 << orbital
        passed ^= -(strings >> orbital & 1) & ((1 << orbital) - 1) & ~earlier
    return bit_counts(strings & passed) & 1


def sign_masks(row_strings: Ints, row_axes: Sequence[int], column_axes: Sequence[int]) -> Ints:
    """Return, for each row, the column orbitals that lie below an odd number of its electrons.

    The axes are those of each side's orbitals.
    """
    masks = np.zeros_like(row_strings)
    for orbital, axis in enumerate(row_axes):
        below = mask_of(column for column, other in enumerate(column_axes) if other < axis)
        masks ^= (row_strings >> orbital & 1) * below
    return masks
