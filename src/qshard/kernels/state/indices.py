"""From physical to logical indices, and hashing them."""

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.bits import trailing_zeros
from qshard.numerics.jit import inlined


@inlined
def logical_index(physical: int, layout: Ints) -> int:
    logical = 0
    while physical:
        logical |= 1 << layout[trailing_zeros(physical)]
        physical &= physical - 1
    return logical


@inlined
def mix(word: int) -> int:
    """SplitMix64's finaliser: a bijection in which every bit affects every other."""
    value = np.uint64(word)
    value = (value ^ value >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ value >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return np.int64(value ^ value >> np.uint64(31))  # type: ignore[return-value]
