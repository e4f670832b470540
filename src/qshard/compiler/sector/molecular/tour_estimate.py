"""What a molecule's H psi would send on a split, from the lengths of tours and with no search."""

import math

from qshard.arrays import Ints
from qshard.compiler.operators.tours import find_tour
from qshard.compiler.sector.molecular.costs import typical_electrons
from qshard.compiler.sector.molecular.stops import home_of
from qshard.compiler.sector.stages.spin_swaps import can_swap_spins
from qshard.numerics.bit_tables import bit_counts
from qshard.state.layout import Shape, Side

_DISJOINT_STOPS = 5
"""A term flips four axes, so it avoids one of so many stops that have no axis in common."""


def operator_vectors(flips: Ints, shape: Shape, vectors: int) -> float:
    """Estimate the vectors sent for terms with these flips, in the way that sends fewest."""
    assert shape.sector
    columns, rows = shape.sides
    cut = [side for side in shape.sides if side.global_bits and (flips & side.axes).any()]
    between = flips[(flips & columns.axes != 0) & (flips & rows.axes != 0)]
    stops = math.prod(_stops_of(between, side, shape) for side in cut)
    has_late_terms = vectors == 2 and can_swap_spins(shape)
    trips = [stops - 1 + len(cut) * (not has_late_terms)]  # A side's own terms borrow panels.
    if all(_DISJOINT_STOPS * side.global_bits <= side.axes.bit_count() for side in cut):
        trips.append(_DISJOINT_STOPS - 1)
    if not shape.sector.labels:  # A pair pass lends each row once for each of its electrons.
        trips.append(typical_electrons(shape)[1] + 2 * bool(columns.global_bits))
    return vectors * min(trips)


def _stops_of(flips: Ints, side: Side, shape: Shape) -> int:
    own = flips & side.axes
    home = home_of(shape, 0) & side.axes
    return len(find_tour(own[bit_counts(own) <= 2], [side], home, closed=False))
