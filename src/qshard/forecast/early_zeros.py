"""The zeros of a young state that no parity proves, and that the exchange still leaves out.

Excitations that all empty the same few orbitals soon span the whole sector, but reach few of its
states. Those are listed one by one, for as long as they are few. So are the strings that they have
on the qubits that start filled. That only bounds their number, but stays short for far longer.
"""

from collections.abc import Iterator
from itertools import zip_longest
from typing import cast

import numpy as np

from qshard.arithmetic.plan import Phase, Plan
from qshard.arithmetic.reach import reached_share
from qshard.arithmetic.sector_gates import SectorSweepPass
from qshard.arrays import Ints
from qshard.compiler.recent import remembered
from qshard.numerics.bit_tables import bit_counts, parities
from qshard.numerics.gf2 import eliminate
from qshard.placement.passes.row import squeezed
from qshard.state.layout import Parities, Shape
from qshard.state.sector import Sector
from qshard.state.strings import BINOMIALS

_MOST_STRINGS = 1 << 20
_LARGEST_SHARE = 0.4


def early_shares(plan: Plan) -> Iterator[float]:
    """Yield what is sent before each of a sector's first passes, over what its parities leave."""
    if not plan.shape.sector or plan.product:
        return
    forward = plan.phases["forward"]
    states = plan.start.states if plan.start else np.array([forward.basis_state])
    bounds = _bounds(forward, states, plan.shape, _MOST_STRINGS)
    for bound, each in zip(bounds, forward.passes, strict=False):
        shares = bound, reached_share(plan.shape, each.reached)
        listed, proved = squeezed(np.ones(2), np.array(shares)).tolist()
        yield min(1.0, listed / proved)


@remembered
def _bounds(forward: Phase, states: Ints, shape: Shape, most_strings: int) -> list[float]:
    """Bound the share that is reached before each of the first passes. It can take seconds."""
    assert shape.sector
    qubits = shape.sector.row_axes | shape.sector.column_axes
    masks = qubits, qubits & forward.basis_state
    listings = (_listed(forward, states, shape, axes, most_strings) for axes in masks)
    return list(map(min, zip_longest(*listings, fillvalue=1.0)))


def _listed(
    forward: Phase, states: Ints, shape: Shape, axes: int, most_strings: int
) -> Iterator[float]:
    """Yield before each pass the share of the sector whose strings on these axes can be reached."""
    assert shape.sector
    strings, others = np.unique(states & axes), ((1 << shape.axes) - 1) ^ axes
    applied: set[tuple[int, Parities]] = set()  # These gates would add nothing to the strings.
    for each in cast(tuple[SectorSweepPass, ...], forward.passes):
        yield (share := _share_with(strings, axes, shape.sector))
        for rotation in each.rotations:
            if len(strings) > most_strings or share > _LARGEST_SHARE:
                return
            gate = rotation.x & axes, tuple(eliminate(rotation.conditions, others)[1])
            if gate[0] and gate not in applied:
                known, strings = len(strings), _after(strings, *gate)
                applied = applied | {gate} if len(strings) == known else {gate}


def _share_with(strings: Ints, axes: int, sector: Sector) -> float:
    """The other qubits, if any, are taken to have all labels equally often."""

    def completions(side: int, ones: int) -> Ints:
        left = ones - bit_counts(strings & side)
        found: Ints = BINOMIALS[(side & ~axes).bit_count(), left] * (left >= 0)
        return found

    rows, columns = sector.row_axes, sector.column_axes
    states = sum(int(completions(rows, k) @ completions(columns, m)) for k, m in sector.counts)
    return states / sector.size / (sector.order if (rows | columns) & ~axes else 1)


def _after(strings: Ints, flip: int, conditions: Parities) -> Ints:
    """Both are sorted."""
    turned = strings
    for mask, value in conditions:
        turned = turned[parities(turned & mask) == value]
    turned = np.sort(turned ^ flip)
    places = strings.searchsorted(turned)
    is_new = strings[places % len(strings)] != turned
    return np.insert(strings, places[is_new], turned[is_new])
