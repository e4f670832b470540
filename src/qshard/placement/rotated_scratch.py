"""The scratch memory of passes through rotated bases. Sweeps and the forecast both read it."""

from math import comb

from qshard.arithmetic.rotated import RotatedRowsPass
from qshard.kernels.rotated.tables import OWN_DOUBLES
from qshard.kernels.sector.molecular.pair_products import PANEL_ROW
from qshard.kernels.vector import LANES

SLICED_ROW_BITS = 3
"""Only so many of the highest row bits may slice a stop. Each lower one would double the ranges
that a slice's rows lie in, and each range needs spare bands."""


def thread_doubles(strings: int) -> int:
    """Return what one thread needs for two panels of so many strings."""
    return OWN_DOUBLES + 2 * LANES * (strings + -strings % LANES)


def borrower_doubles(own: RotatedRowsPass, orbitals: int, electrons: int) -> int:
    """Return what one thread needs, beside the borrowed panels, for the blocks' largest part.

    An even tour measures whole panels.
    """
    sizes = [block.orbitals.bit_count() for block in own.blocks] + [orbitals] * own.measures
    parts = (
        comb(size, electrons - outside)
        for size in sizes
        for outside in range(min(electrons, orbitals - size) + 1)
    )
    return thread_doubles(max(parts, default=0))


def panel_batch(threads: int) -> int:
    """Return how many borrowed panels give each thread 8 lanes of its own."""
    return -(-threads * LANES // PANEL_ROW)


def borrows_half(own: RotatedRowsPass) -> bool:
    """Tell whether a pass needs room to measure whole panels, where its blocks take only parts.

    Threads can share the parts of a panel, so half as many panels keep them nearly as busy.
    """
    return own.measures and len(own.blocks) > 1


def stop_doubles(threads: int, height: int, width: int, ranges: int = 1) -> int:
    """Return what all threads need for a matrix. Each range of rows has two spare bands."""
    return threads * thread_doubles(max(height, width)) + ranges * 2 * LANES * width
