"""The order in which a hop takes its cores. It fixes the rounding, so no machine may change it.

A *tile* is the cores that differ only in the lowest orbitals. It shares strings with the tiles that
have one electron more or less above those. Ascending order keeps only the neighbours in the next
few orbitals close. Ordering by the electron count of several middle orbitals keeps more of them.
"""

import numpy as np

from qshard.arrays import Ints
from qshard.numerics.bit_tables import bit_counts
from qshard.state.strings import strings

_MOST_ASCENDING_CORES = 15_000
"""The strings of so many fit a cache of 2 MiB in any order."""
_TILE_ORBITALS, _MIDDLE_ORBITALS = 10, 6


def core_order(orbitals: int, electrons: int, is_between: bool) -> Ints:
    """Return the cores' numbers in turn. Within a spin they ascend, as the weights' steps do."""
    cores = strings(orbitals, electrons - 1)
    if not is_between or len(cores) <= _MOST_ASCENDING_CORES:
        return np.arange(len(cores))
    lap, middle = np.divmod(cores >> _TILE_ORBITALS, 1 << _MIDDLE_ORBITALS)
    for shift in 1, 2, 4, 8:  # The highest orbitals follow a Gray code.
        lap ^= lap >> shift
    direction = 1 - 2 * (lap & 1)
    return np.lexsort((-direction * middle, direction * bit_counts(middle), lap))


def use_times(orbitals: int, electrons: int, order: Ints) -> Ints:
    """Return, for each string, the ascending places in the order of the cores that use it."""
    cores, every = strings(orbitals, electrons - 1), strings(orbitals, electrons)
    places, times = np.argsort(order, kind="stable"), np.empty((len(every), electrons), np.int64)
    for orbital in range(orbitals):
        holders = np.flatnonzero(every >> orbital & 1)
        below = bit_counts(every[holders] & (1 << orbital) - 1)
        times[holders, below] = places[cores >> orbital & 1 == 0]
    return np.sort(times)
