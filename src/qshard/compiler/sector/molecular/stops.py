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

_LOCAL_BITS_OF_A_TERM = 4
_MISFIT_AXES = 2


class MolecularTour(NamedTuple):
    """The global axes of each stop."""

    stops: list[int]
    widened: list[int]
    """With the axes that no stop needs shared out. Other rank counts may make those global."""
    holds_spins: bool
    """Whether it also holds the terms within each spin, so that no panel is borrowed."""
    terms: Ints
    """The axes of each that it holds."""

    def allows_more_bits(self, shape: Shape) -> bool:
        """A pass within a spin needs all axes of its side but those of its widened stop."""
        return not self.holds_spins or any(
            all((stop & side.axes).bit_count() > side.global_bits for stop in self.widened)
            for side in shape.sides
        )


def home_of(shape: Shape, entry_global_mask: int) -> int:
    """Return the entry's global axes, filled up with the highest ones if it leaves a choice."""
    home = 0
    for side in shape.sides:
        axes = sorted(members_of(side.axes), key=lambda axis: (entry_global_mask >> axis) & 1)
        home |= mask_of(axes[side.local_bits :])
    return home


def molecular_tours(
    opposite: Ints, same: Ints | None, shape: Shape, home: int, closed: bool
) -> Iterator[MolecularTour]:
    """For the axes of the terms between the spins, and of those within one if a tour may hold them.

    With global bits on one side, panels send less than the two further stops that would replace
    them. With many on both, the product of a tour of each side is the shortest that is found.
    """
    columns, rows = (
        find_tour(opposite & side.axes, [side], home & side.axes, closed=False)
        for side in shape.sides
    )
    product = [c | r for k, c in enumerate(columns) for r in rows[:: -1 if k % 2 else 1]]
    tours = [(product[:: -1 if closed else 1], opposite)]
    if len(columns) > 1 and len(rows) > 1 and _has_room(shape, 3, 2):
        joint = find_tour(opposite, shape.sides, home, closed=closed)
        tours += [(joint, opposite)] if len(joint) < len(product) else []
        if same is not None and _has_room(shape, 3.5, _LOCAL_BITS_OF_A_TERM):
            every = np.concatenate([opposite, same])
            tours.append((find_tour(every, shape.sides, home, closed=closed), every))
    for stops, terms in tours:
        yield MolecularTour(stops, _widened(stops, terms, shape), terms is not opposite, terms)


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


def _has_room(shape: Shape, times: float, local_bits: int) -> bool:
    """Whether each side has so many times its global bits. With fewer, a search is in vain."""
    return all(
        times * side.global_bits <= side.axes.bit_count() and side.local_bits >= local_bits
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
