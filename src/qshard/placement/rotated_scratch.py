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


def panel_batch(own: RotatedRowsPass, threads: int) -> int:
    """Return how many borrowed panels give each thread 8 lanes of its own.

    If blocks cut a panel, threads can share one. An even tour then borrows half as many, which
    leaves the room for the whole copies that it measures.
    """
    lanes = LANES // 2 if own.measures and len(own.blocks) > 1 else LANES
    return -(-threads * lanes // PANEL_ROW)


def stop_doubles(threads: int, height: int, width: int, ranges: int = 1) -> int:
    """Return what all threads need for a matrix. Each range of rows has two spare bands."""
    return threads * thread_doubles(max(height, width)) + ranges * 2 * LANES * width
