"""Chooses the stops at which a molecule is applied through rotated bases, if that is quicker.

Each pair of row orbitals must be turned at a stop that has both local, and nearly all columns too.
Three stops with disjoint global rows do that. A fourth, with global columns, takes the rows' own
terms, unless home has all rows local and does that itself. Whatever is too little for a visit of
its own stays with electron passes.
"""

from collections.abc import Iterator, Sequence
from itertools import combinations, permutations
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.rotated import SpinBlock
from qshard.arithmetic.rotated_full import BAND_BITS
from qshard.arrays import Ints
from qshard.bases.own import own_blocks
from qshard.compiler.operators.electron_tiles import most_tile_bits
from qshard.compiler.operators.electron_tours import can_hold_parities, usual_stops
from qshard.compiler.operators.excitations import Excitations
from qshard.compiler.operators.parity_frames import choose_parity_axes
from qshard.compiler.operators.tours import vectors_sent
from qshard.numerics.gf2 import units
from qshard.placement.costs import PLANNED
from qshard.placement.passes.full_operators import HOP_EXCITATIONS
from qshard.placement.passes.rotated_full import block_counts, column_trip_counts, hop_counts
from qshard.placement.passes.rotated_work import WorkOfADouble
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Shape

_FEWEST_AXES, _FEWEST_SHARD_BITS = 24, 21
"""In a smaller state or shard, fitting the weights and starting the passes cost what they save."""
_MOST_VECTORS_SENT = 9.0
"""By a tour, unless electron passes need more."""
_MOST_UNCUT_ORBITALS = 16
"""Beyond these, the strings of one electron count overflow L2, so own terms go in pieces."""
_LEFTOVER_FACTOR = 1.5
"""A few ragged excitations take so many times as long each as a whole molecule's."""
_NEAR_TIE_VECTORS = 0.1
_PARITY_MARKS = 1 << 62, 1 << 61
"""They stand for the global parities where the legs of a tour are counted."""


class Visit(NamedTuple):
    """A stop that turns the rows, for the terms between the spins."""

    stop: int
    """Its number in the tour."""
    rows: int
    reach: int
    """The columns that it applies terms to. They are local here and at all earlier visits."""
    bases: int


class RotatedTour(NamedTuple):
    """The stops, of which the last is home, and the visits that share out the pairs of rows."""

    stops: list[int]
    parities: list[int]
    row_spin: int
    column_spin: int
    visits: list[Visit]
    nanoseconds: float = 0.0
    """What it is forecast to take for one double, with its legs."""

    def holds(self, flips: Ints, watched: Ints | int = 0) -> NDArray[np.bool_]:
        """Say which terms it applies, of those that flip some modes and depend on another."""
        modes = flips | watched
        moved = np.where(flips & (flips - 1), flips & self.row_spin, 0)
        held: NDArray[np.bool_] = modes & self.column_spin == 0
        for visit in self.visits:
            held |= (moved & ~visit.rows == 0) & (modes & self.column_spin & ~visit.reach == 0)
        return held


def is_large_enough(shape: Shape) -> bool:
    """Say whether rotated bases can pay on a state and shards of this size."""
    return shape.axes >= _FEWEST_AXES and shape.shard_bits >= _FEWEST_SHARD_BITS


def choose_rotated_tour(found: Excitations, shape: Shape, home: int) -> RotatedTour | None:
    """Return the quickest tour, or None if electron passes are quicker still."""
    if not is_large_enough(shape):
        return None
    flips, spins = found.flips, found.spins
    parities, usual = _usual_tour(found, shape, home)
    usual_sent = _sent(usual, len(parities))
    best, least = None, _electron_nanoseconds(flips, parities, usual)
    for rows, columns in spins, spins[::-1]:
        for stops in *_own_stops(rows, columns, shape, len(parities), home), usual:
            handicap = _NEAR_TIE_VECTORS * (stops is usual)
            if not _is_tour(stops, flips, parities, shape):
                continue
            if (sent := _sent(stops, len(parities))) > max(usual_sent, _MOST_VECTORS_SENT):
                continue
            for tour in _with_visits(RotatedTour(stops, parities, rows, columns, []), shape):
                total = rotated_nanoseconds(tour) + PLANNED.sent_nanoseconds * (sent + handicap)
                total += _LEFTOVER_FACTOR * _direct_nanoseconds(flips[~tour.holds(flips)])
                if total < least:
                    best, least = tour._replace(nanoseconds=total), total
    return best


def tour_nanoseconds(found: Excitations, shape: Shape, home: int) -> float:
    """Estimate the time of the quickest tour for one double, with or without rotated bases."""
    if tour := choose_rotated_tour(found, shape, home):
        return tour.nanoseconds
    return _electron_nanoseconds(found.flips, *_usual_tour(found, shape, home))


def _usual_tour(found: Excitations, shape: Shape, home: int) -> tuple[list[int], list[int]]:
    """Return the global parities and the stops that electron passes would have."""
    parities = found.spins[: shape.global_bits] if can_hold_parities(found, home) else []
    return parities, [*usual_stops(found, found.spins, shape, len(parities), home), home]


def _direct_nanoseconds(flips: Ints) -> float:
    weights = np.where(np.bitwise_count(flips) == 4, 1, HOP_EXCITATIONS)
    return PLANNED_RATES["excitations"] * int(weights.sum())


def _electron_nanoseconds(flips: Ints, parities: list[int], stops: list[int]) -> float:
    return _direct_nanoseconds(flips) + PLANNED.sent_nanoseconds * _sent(stops, len(parities))


def _sent(stops: Sequence[int], parities: int) -> float:
    *away, home = stops
    return vectors_sent([*(stop | sum(_PARITY_MARKS[:parities]) for stop in away), home], home, 2)


def _own_stops(
    rows: int, columns: int, shape: Shape, parities: int, home: int
) -> Iterator[list[int]]:
    """Yield stops without and with the imaginary axis, which real integrals keep as a parity."""
    size = shape.global_bits - parities
    for label in sorted({0, shape.imaginary_mask if size and parities else 0}):
        away = _stops_of_one_spin(rows, columns, size - label.bit_count(), home)
        yield _shortened([*(stop | label for stop in away), home], parities)
        if len(away) > 1 and not home & rows:
            of_rows = (stop | label for stop in away if stop & rows)
            yield _shortened([*of_rows, home], parities)


def _stops_of_one_spin(rows: int, columns: int, size: int, home: int) -> list[int]:
    """Return four stops with so many global modes, in the order that hides the remaps best.

    The first shares home's global rows, and fills up with columns if the rows run out. It has the
    least work to hide a remap behind, so it gets the leg that moves only psi.
    """
    if not size:
        return [0] if home else []
    row_order, column_order = (units(spin & home) + units(spin & ~home) for spin in (rows, columns))
    first, second = sum(row_order[-size:]), sum(row_order[-2 * size : -size])
    third = row_order[: -2 * size][:size]
    if lacking := size - len(third):
        column_order.reverse()
    fillers, fourth = sum(column_order[:lacking]), sum(column_order[lacking:][:size])
    return [sum(third) | fillers, second, fourth, first]


def _shortened(stops: list[int], parities: int) -> list[int]:
    """Return the stops in the order that sends least, unless that saves next to nothing."""
    orders = ([*away, stops[-1]] for away in permutations(stops[:-1]))
    best = min(orders, key=lambda order: _sent(order, parities))
    return best if _sent(best, parities) + _NEAR_TIE_VECTORS < _sent(stops, parities) else stops


def _is_tour(stops: list[int], flips: Ints, parities: list[int], shape: Shape) -> bool:
    *away, home = stops
    return (
        all(stop.bit_count() + len(parities) == shape.global_bits for stop in away)
        and bool((flips[:, None] & stops == 0).any(axis=1).all())
        and not (parities and not choose_parity_axes(parities, away, home, shape))
    )


def _with_visits(tour: RotatedTour, shape: Shape) -> Iterator[RotatedTour]:
    """Yield the tour with one visit, with two and so on. Those with the most columns come first."""
    numbers = range(max(1, len(tour.stops) - 1))
    hosts = [number for number, stop in enumerate(tour.stops) if not stop & tour.row_spin][:1]
    if not (hosts and all(_has_room(tour, number, shape) for number in {*numbers, *hosts})):
        return
    if all(tour.stops[number] & tour.column_spin for number in numbers):
        return
    visits, reach = list[Visit](), tour.column_spin
    pairs = np.array([sum(pair) for pair in combinations(units(tour.row_spin), 2)])

    def merit(number: int) -> tuple[bool, int, int, bool]:
        """The first visit ends with the plain basis, which helps least before a stop of columns."""
        new = int(np.count_nonzero(pairs & tour.stops[number] == 0))
        next_rows = tour.stops[(number + 1) % len(tour.stops)] & tour.row_spin
        return new > 0, (reach & ~tour.stops[number]).bit_count(), new, next_rows > 0

    while merit(number := max(reversed(numbers), key=merit))[0]:
        stop, rows = tour.stops[number], tour.row_spin & ~tour.stops[number]
        bases = -(-merit(number)[2] // (rows.bit_count() - 1))
        pairs, reach = pairs[pairs & stop != 0], reach & ~stop
        visits = [*visits, Visit(number, rows, reach, bases)]
        yield tour._replace(visits=visits)


def _has_room(tour: RotatedTour, number: int, shape: Shape) -> bool:
    """Say whether both sides fill a vector's lanes at a stop, and leave room for more shards."""
    axes = [
        (spin & ~tour.stops[number]).bit_count() - (spin in tour.parities)
        for spin in (tour.row_spin, tour.column_spin)
    ]
    return min(axes) >= BAND_BITS and max(axes) + BAND_BITS <= most_tile_bits(shape)


def rotated_nanoseconds(tour: RotatedTour) -> float:
    """Estimate the time of the visits for one double, before any basis is chosen."""
    return sum(PLANNED_RATES[kind] * count for kind, count in _counts(tour))


def blocks_for(spin: int) -> tuple[SpinBlock, ...]:
    """Return the bases for the terms within a spin whose modes are columns, without weights."""
    return own_blocks(spin.bit_count(), in_pieces=spin.bit_count() > _MOST_UNCUT_ORBITALS)


def _counts(tour: RotatedTour) -> WorkOfADouble:
    for number, visit in enumerate(tour.visits):
        yield "rotated ends", 4
        yield "moves", 6
        yield from column_trip_counts(2 * visit.bases + 2)
        yield "rotated layers", 8 * visit.bases
        columns = tour.column_spin & ~tour.stops[visit.stop]
        for _ in range(visit.bases + (number == 0)):
            yield "band trips", 1
            yield from hop_counts("rotated products", columns.bit_count())
    for spin in tour.row_spin, tour.column_spin:
        yield from block_counts(blocks_for(spin), 2)
