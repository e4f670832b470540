"""How much room a row needs if it holds only the columns of one label.

All lists go by the number of ones in the columns. journal/irrep-format.md compares the options.
"""

from collections import Counter
from collections.abc import Iterable
from math import comb

import numpy as np

from qshard.kernels.strings.tables import Labels, string_counts

Widths = tuple[int, ...]

_LEAST_ALIGNED_WIDTH = 512


def longest_rows(labels: Labels, order: int, global_bits: int) -> Widths:
    """The most strings of one label, whichever of these columns are global."""
    counts, absent = np.zeros((1, len(labels) + 1, order), np.int64), np.zeros(1, np.int64)
    counts[0, 0, 0] = 1
    for label, many in Counter(labels).items():
        options = []
        for missing in range(many, -1, -1):
            fits = absent + missing <= global_bits
            options.append((counts[fits], absent[fits] + missing))
            counts = counts + np.roll(counts, 1, axis=1)[..., np.arange(order) ^ label]
        counts, absent = map(np.concatenate, zip(*options, strict=True))
    longest = counts[absent == global_bits].max(axis=(0, 2))
    return tuple(longest[: len(labels) - global_bits + 1].tolist())


def longest_of(choices: Iterable[Labels], order: int) -> Widths:
    """The most strings of one label, for any of these sets of columns."""
    counts = [string_counts(each, order)[-1] for each in {tuple(sorted(k)) for k in choices}]
    return tuple(np.max(counts, axis=(0, 2)).tolist())


def side_by_side(segments: Widths, bits: int) -> Widths:
    """For one segment for each value of so many further bits."""
    return tuple(np.convolve(segments, [comb(bits, ones) for ones in range(bits + 1)]).tolist())


def aligned(widths: Iterable[int]) -> Widths:
    """Long rows take an odd number of cache lines, so that their starts spread over the cache."""
    return tuple(each + (8 - each) % 16 * (each >= _LEAST_ALIGNED_WIDTH) for each in widths)
