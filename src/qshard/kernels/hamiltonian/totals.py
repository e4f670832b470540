"""The two exact sums that every thread keeps while it applies an operator."""

from qshard.arrays import Ints
from qshard.kernels.team import fetch_add
from qshard.kernels.vector import Vector, lane_sum
from qshard.numerics.exact import LIMBS, accumulate
from qshard.numerics.jit import inlined, kernel

TOTALS_DOUBLES = 2 * LIMBS
"""They take this much at the start of a thread's scratch."""


@kernel
def add_totals(totals: Ints, energy: Vector, added: Vector) -> None:
    accumulate(totals[:LIMBS], lane_sum(energy))
    accumulate(totals[LIMBS:], lane_sum(added))


@inlined
def close_totals(totals: Ints, energy_sum: Ints, lam_sum: Ints, has_lam: bool) -> None:
    for limb in range(LIMBS):
        fetch_add(energy_sum, limb, totals[limb])
        if has_lam:
            fetch_add(lam_sum, limb, totals[LIMBS + limb])
