"""The few cores that hold nearly all of a state, and so suffice to estimate its density matrices.

A core is a string of one spin that lacks one or two electrons. Its weight is that of all strings
that contain it. The weights are integers, so every split chooses the same cores.
"""

import numpy as np

from qshard.arrays import Ints
from qshard.numerics.gf2 import units

_DROPPED_BITS = 14
"""Of the strings' weights, since a string counts in hundreds of cores."""


def heavy_cores(strings: Ints, weights: Ints, neglected_share: float) -> list[Ints]:
    """List the cores that lack one electron, and those that lack two, without the lightest."""
    found, weights = [], weights >> _DROPPED_BITS
    for _ in range(2):
        strings, weights = _with_one_electron_fewer(strings, weights)
        rising = np.argsort(weights, kind="stable")
        is_kept = np.cumsum(weights[rising]) > neglected_share * weights.sum()
        found.append(strings[rising[is_kept]])
    return found


def _with_one_electron_fewer(strings: Ints, weights: Ints) -> tuple[Ints, Ints]:
    orbitals = np.array(units(int(np.bitwise_or.reduce(strings))), np.int64)
    sources, emptied = np.nonzero(strings[:, None] & orbitals)
    cores, numbers = np.unique(strings[sources] ^ orbitals[emptied], return_inverse=True)
    totals = np.zeros(len(cores), np.int64)
    np.add.at(totals, numbers, weights[sources])
    return cores, totals
