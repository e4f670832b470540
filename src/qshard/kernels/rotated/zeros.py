"""Finds the items that hold only zeros. In a filled state, the first vector gives the answer.

It reads the vectors themselves. Were a copy damaged to zero, the balance would miss the skip.
"""

from qshard.arrays import Ints
from qshard.kernels.rotated.addresses import LINE, entry_at, prefetch_at, word_at
from qshard.kernels.rotated.columns import prefetch_square
from qshard.kernels.vector import LANES
from qshard.numerics.jit import inlined

_AHEAD = 64


@inlined
def _is_zero(place: int, doubles: int) -> bool:
    bits = 0
    for index in range(doubles):
        bits |= word_at(place, index)
    return bits << 1 == 0


@inlined
def are_strings_zero(band: int, entries: int, count: int) -> bool:
    """Say whether the strings that a gather's entries list are zero."""
    for string in range(count):
        if not _is_zero(band + (entry_at(entries, string) & -LINE), LANES):
            return False
        prefetch_at(band + entry_at(entries, min(string + _AHEAD, count - 1)))
    return True


@inlined
def are_columns_zero(bands: Ints, first: int) -> bool:
    """Say whether the 8 columns from `first` on are zero in all bands."""
    for band in range(len(bands)):
        if not _is_zero(bands[band] + LINE * first, LANES * LANES):
            return False
        prefetch_square(bands, band, first)
    return True
