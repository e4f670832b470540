"""The passes that apply any Pauli terms to a sector.

Each layout takes the terms that flip none of its global axes. Terms that are too wide for any
layout, or too few to pay for a remap, go in a last pass that reads rows from other ranks.
"""

import math

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.arithmetic.terms import Terms
from qshard.arrays import Ints
from qshard.compiler.recent import remembered
from qshard.numerics.bit_tables import bit_counts
from qshard.placement.costs import PLANNED
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Shape, members_of
from qshard.state.sector import Counts, Sector
from qshard.state.strings import connects, labels_of

_WIDTHS = 64
_FLIPS_FOR_A_REMAP = math.ceil(2 + 2 * PLANNED_RATES["sector remaps"] / PLANNED.sent_nanoseconds)
"""Reading the rows for so many flips costs about as much as a remap of psi and lam."""
_LEAST_SHARE_BITS = 6
"""A layout must take 2^-6 of the flips that are left, so that planning stays linear."""
_FEWEST_LOCAL_BITS = 4
"""A side with more keeps one out of its tiles, so that twice the ranks can run the plan."""


@remembered
def plan_paulis(
    terms: Terms, shape: Shape, entry_global_mask: int, closed: bool = False
) -> tuple[SectorPauliPass, ...]:
    """If the tour is `closed`, the entry's layout comes last, and otherwise first."""
    assert shape.sector
    left = terms[can_stay(terms.x, shape.sector)]
    cut_sides = sum(side.axes for side in shape.sides if side.global_bits)
    passes: list[SectorPauliPass] = []
    crossing = np.unique(left.x[left.x & entry_global_mask != 0])
    while len(crossing) > _FLIPS_FOR_A_REMAP:
        following = _quietest_axes(crossing, shape, 0)
        gained = np.count_nonzero(crossing & following == 0)
        if gained <= max(_FLIPS_FOR_A_REMAP, len(crossing) >> _LEAST_SHARE_BITS):
            break
        # A closed tour gets its spare axes where they leave no term for a third layout.
        avoided = left.x[left.x & following != 0] if closed else left.x
        home = [] if passes else [_quietest_axes(avoided, shape, entry_global_mask)]
        for mask in *home, following:
            taken, left = left[left.x & mask == 0], left[left.x & mask != 0]
            passes.append(SectorPauliPass(tile=cut_sides & ~mask, global_axes=mask, terms=taken))
        crossing = np.unique(left.x)
    passes = passes[::-1] if closed else passes
    last = passes[-1].global_axes if passes and not closed else entry_global_mask
    stored = last if passes else 0
    for is_remote in False, True:
        own = left[(left.x & last != 0) == is_remote]
        passes.append(SectorPauliPass(tile=0, global_axes=stored, terms=own))
    return tuple(each for each in passes if len(each.terms))


def can_stay(flips: Ints, sector: Sector) -> NDArray[np.bool_]:
    """Whether each flip takes some state of the sector to a state of the sector."""
    keeps_irrep = labels_of(flips, sector.labels) == 0
    return np.asarray(reaches(flips, sector, sector.counts).any(axis=1) & keeps_irrep)


def reaches(flips: Ints, sector: Sector, counts: Counts) -> NDArray[np.bool_]:
    """For each flip and each of the pairs, whether it takes some of the sector's counts there."""
    distinct, kind = np.unique(flip_widths(flips, sector), return_inverse=True)
    return _widths_reach(distinct, sector, counts)[kind]


def staying_widths(sector: Sector) -> NDArray[np.bool_]:
    """By `flip_widths`, whether a flip can keep the sector's counts."""
    widths = np.arange((sector.row_axes.bit_count() + 1) * _WIDTHS)
    return np.asarray(_widths_reach(widths, sector, sector.counts).any(axis=1))


def _widths_reach(widths: Ints, sector: Sector, counts: Counts) -> NDArray[np.bool_]:
    row_flips, column_flips = np.divmod(widths[:, None, None], _WIDTHS)
    k, m = np.array(sector.counts).T
    new_k, new_m = np.array(counts, np.int64).reshape(-1, 2).T[..., None]
    table = connects(sector.row_axes.bit_count(), k, new_k, row_flips)
    table &= connects(sector.column_axes.bit_count(), m, new_m, column_flips)
    return np.asarray(table.any(axis=2))


def flip_widths(flips: Ints, sector: Sector) -> Ints:
    """How many row qubits and how many column qubits each one flips, as one number."""
    return bit_counts(flips & sector.row_axes) * _WIDTHS + bit_counts(flips & sector.column_axes)


def _quietest_axes(flips: Ints, shape: Shape, chosen: int) -> int:
    """`chosen`, filled up to a set of global and spare axes that few of the flips touch."""
    for side in shape.sides:
        has_spare = side.global_bits > 0 and side.local_bits > _FEWEST_LOCAL_BITS
        for _ in range(side.global_bits + has_spare - (chosen & side.axes).bit_count()):
            flips = flips[flips & chosen == 0]
            free = members_of(side.axes & ~chosen)[::-1]
            chosen |= 1 << min(free, key=lambda axis: np.count_nonzero(flips & (1 << axis)))
    return chosen
