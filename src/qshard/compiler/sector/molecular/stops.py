"""The tours that are worth trying for a molecule's terms on a sector."""

from collections.abc import Iterator, Sequence
from itertools import combinations
from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.compiler.operators.tours import find_tour
from qshard.numerics.bit_tables import bit_counts
from qshard.numerics.gf2 import union, units
from qshard.state.layout import Shape, mask_of, members_of

_MISFIT_AXES = 2


class MolecularTour(NamedTuple):
    """The global axes of each stop."""

    stops: list[int]
    widened: list[int]
    """With the axes that no stop needs shared out. Other rank counts may make those global."""
    terms: Ints
    """The axes of each that it holds."""


def home_of(shape: Shape, entry_global_mask: int) -> int:
    """Return the entry's global axes, filled up with the highest ones if it leaves a choice."""
    home = 0
    for side in shape.sides:
        axes = sorted(members_of(side.axes), key=lambda axis: (entry_global_mask >> axis) & 1)
        home |= mask_of(axes[side.local_bits :])
    return home


def molecular_tours(
    opposite: Ints, shape: Shape, home: int, closed: bool
) -> Iterator[MolecularTour]:
    """Find tours for the axes of the terms between the spins, the shortest last.

    With many global bits on both sides, the product of a tour of each is the shortest found.
    """
    columns, rows = (
        find_tour(opposite & side.axes, [side], home & side.axes, closed=False)
        for side in shape.sides
    )
    product = [c | r for k, c in enumerate(columns) for r in rows[:: -1 if k % 2 else 1]]
    tours = [product[:: -1 if closed else 1]]
    if len(columns) > 1 and len(rows) > 1 and _has_room(shape):
        joint = find_tour(opposite, shape.sides, home, closed=closed)
        tours += [joint] if len(joint) < len(product) else []
    for stops in tours:
        yield MolecularTour(stops, _widened(stops, opposite, shape), opposite)


def avoiding(tour: MolecularTour, tiles: Sequence[int], shape: Shape, home: int) -> MolecularTour:
    """The same tour with axes outside `home` exchanged, so that many tiles fit a stop whole."""

    def misfit(stops: Ints) -> int:
        """A tile that must be cut costs more than each further axis that is cut off."""
        fewest = bit_counts(np.array(tiles)[:, None] & stops).min(axis=1)
        return int((fewest + _MISFIT_AXES * (fewest > 0)).sum())

    stops = np.array(tour.stops)
    swaps = [a | b for side in shape.sides for a, b in combinations(units(side.axes & ~home), 2)]
    least, before = misfit(stops), None
    while least and least != before:
        before = least
        for swap in swaps:
            trial = stops ^ (swap * (bit_counts(stops & swap) == 1))
            if (found := misfit(trial)) < least and _holds(trial, tour.terms):
                stops, least = trial, found
    return tour._replace(stops=stops.tolist(), widened=_widened(stops.tolist(), tour.terms, shape))


def _holds(stops: Ints, terms: Ints) -> bool:
    return bool((terms[:, None] & stops == 0).any(axis=1).all())


def _has_room(shape: Shape) -> bool:
    """Whether each side has thrice its global bits. With fewer, a search is in vain."""
    return all(
        3 * side.global_bits <= side.axes.bit_count() and side.local_bits >= 2
        for side in shape.sides
    )


def _widened(stops: Sequence[int], terms: Ints, shape: Shape) -> list[int]:
    """Stops that agree on a side get the same axes there, if every term then still avoids one."""
    widened = np.array(stops)
    for side in shape.sides:
        for axis in members_of(side.axes & ~union(stops)) if side.global_bits else ():
            own = widened & side.axes
            trial = widened | ((own == min(own.tolist(), key=int.bit_count)) << axis)
            if _holds(trial, terms):
                widened = trial
    return [int(each) for each in widened]
