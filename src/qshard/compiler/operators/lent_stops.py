"""Chooses the stops to which psi is lent, where that is quick in two vectors too.

One stop that turns all rows is enough while its blocks are small beside a shard. Otherwise three
stops leave disjoint sets of rows unturned, and a fourth takes the rows' own terms. A stop sends
nothing if it fixes all of home's global qubits, and less if it fixes some.
"""

from collections.abc import Iterator, Sequence
from itertools import cycle
from math import comb
from typing import NamedTuple

from msgspec.structs import replace

from qshard.arithmetic.lent import CountedModes, LentPass, LentStop
from qshard.arithmetic.rotated import RotatedTerms
from qshard.compiler.operators import rotated_tours
from qshard.compiler.operators.excitations import Excitations
from qshard.compiler.operators.rotated_tours import RotatedTour, Visit
from qshard.compiler.operators.rotated_visits import fit_tour
from qshard.numerics.gf2 import units
from qshard.placement.costs import PLANNED
from qshard.placement.lending.blocks import largest_block, string_count
from qshard.placement.passes.lent import MOVES_A_BLOCK
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Shape, members_of

_MOST_SHARE = 0.36
"""Of a rank's vector, in the largest block. Two such blocks and a class's sums then fit in psi."""
_BUFFERS = 5
"""Stated spare memory counts if it holds so many largest blocks: two pairs, and a margin."""
_SHARE_OF_TWO_PAIRS = 0.1875
"""With larger blocks psi's own memory holds one pair, and no round travels beside another."""
_TAIL_SHARE = 1 / 3
"""The rarest counts of one parity share blocks, up to this part of the commonest count's size."""
_FURTHER_HIDDEN = 0.4
"""Of the shorter of computing and sending, what rounds hide beyond what a tour in place does."""
_LEAST_GAIN = 1.02
"""In a tie the tour is better, since a second forward sweep also slows a single machine."""
_FEWEST_MODES = 6


class Lender(NamedTuple):
    """What decides whether a plan lends psi. None of it depends on the machines."""

    doubles: int
    """Of a rank's vector. Blocks go by the ranks, however many more shards the plan has."""
    spare_doubles: int
    """What the user has stated that each rank has to spare."""
    has_slack: bool
    """Whether a grid will make up for some time that is lost without spare memory."""
    forward_nanoseconds: float = 0.0
    """For one double. Without spare memory, the forward sweep runs twice."""


class Lending(NamedTuple):
    """Stops without their terms, the visits that stand for them, and their time for one double."""

    stops: list[LentStop]
    tour: RotatedTour
    nanoseconds: float
    hidden: float
    """So much more of that time is hidden by overlap than on a tour."""

    def price(self, lender: Lender) -> float:
        """Return the time to compare with a tour's, with the stated spare memory or with none."""
        roomy = self.nanoseconds - self.hidden
        if stated_doubles_for(self.stops) <= lender.spare_doubles:
            return roomy
        has_two_pairs = _largest_block(self.stops) <= _SHARE_OF_TWO_PAIRS * lender.doubles
        lost = lender.forward_nanoseconds + (0.0 if has_two_pairs else 2 * self.hidden)
        return _LEAST_GAIN * (roomy + lost)


def stated_doubles_for(stops: Sequence[LentStop]) -> int:
    """Return how much spare memory a user must state for a plan to count on it."""
    return _BUFFERS * _largest_block(stops)


def _largest_block(stops: Sequence[LentStop]) -> int:
    return max(largest_block(stop.rows, stop.columns) for stop in stops)


def lender_for(shape: Shape, ranks: int, spare_doubles: int, may_round: bool) -> Lender | None:
    """Describe the ranks of a full vector, unless it is too small for rotated bases."""
    shape = replace(shape, global_bits=min(shape.global_bits, (ranks - 1).bit_length()))
    if shape.sector or not (shape.global_bits and rotated_tours.is_large_enough(shape)):
        return None
    return Lender(1 << shape.shard_bits, spare_doubles, may_round)


def choose_lending(found: Excitations, shape: Shape, home: int, lender: Lender) -> Lending | None:
    """Return the quickest stops whose blocks fit, if the operator is nothing but a molecule."""
    spins = found.spins
    modes = sum(spins) // (sum(spins) & -sum(spins))
    is_molecule = not (len(found.rest) or modes & modes + 1)
    if not (is_molecule and shape.global_bits and spins[1].bit_count() >= _FEWEST_MODES):
        return None
    most = int(_MOST_SHARE * lender.doubles)
    options = [
        _priced(stops, shape, home)
        for rows, columns in (spins, spins[::-1])
        for stops in _fitting_stops(rows, columns, home, most)
    ]
    return min(options, key=lambda option: option.price(lender), default=None)


def _fitting_stops(rows: int, columns: int, home: int, most: int) -> Iterator[list[LentStop]]:
    """Yield one stop whose blocks fit, or else four, with blocks of half that size if possible."""
    sizes = range(rows.bit_count() // 3 + 1)
    for size in sizes:
        stops = _stops(rows, columns, home, size)
        if _largest_block(stops) <= (most // 2 if 0 < size < sizes[-1] else most):
            yield stops
            return


def _stops(rows: int, columns: int, home: int, size: int) -> list[LentStop]:
    """Leave so many rows unturned at each stop. Home's global qubits go together."""
    if not size:
        return [_stop(rows, columns, 0)]
    row_order, column_order = (units(spin & home) + units(spin & ~home) for spin in (rows, columns))
    fixed_columns = sum(column_order[:size]) | columns & home
    unturned = (sum(row_order[first : first + size]) for first in range(0, 3 * size, size))
    return [_stop(columns, rows, fixed_columns), *(_stop(rows, columns, own) for own in unturned)]


def _stop(rows: int, columns: int, fixed: int) -> LentStop:
    return LentStop(rows=_counted(rows & ~fixed), columns=_counted(columns), row_spin=rows)


def _counted(modes: int) -> CountedModes:
    size = modes.bit_count()
    most = _TAIL_SHARE * comb(size, size // 2)
    rare = (count for count in range(size // 2) if string_count(size, count % 2, count) <= most)
    tail = max(rare, default=0)
    low = [(count % 2, count) for count in range(max(0, tail - 1), tail + 1)]
    high = [(size - last, size - first) for first, last in reversed(low)]
    middle = [(count, count) for count in range(tail + 1, size - tail)]
    return CountedModes(modes, (*low, *middle, *high))


def _priced(stops: list[LentStop], shape: Shape, home: int) -> Lending:
    rows, columns = stops[-1].row_spin, stops[-1].columns.modes
    turned = [stop.rows.modes for stop in stops if stop.row_spin == rows]
    bases = -(-comb(rows.bit_count(), 2) // (turned[0].bit_count() - 1) // len(turned))
    visits = [Visit(number, own, columns, bases) for number, own in enumerate(turned)]
    tour = RotatedTour([rows & ~own for own in turned], [], rows, columns, visits)
    computing, sending = rotated_tours.rotated_nanoseconds(tour), 0.0
    for stop in stops:
        moving = stop.rows.modes | stop.columns.modes
        blocks = len(stop.rows.groups) * len(stop.columns.groups)
        sending += PLANNED.remap_nanoseconds(2, (moving & home).bit_count())
        computing += PLANNED_RATES["moves"] * MOVES_A_BLOCK * blocks / (1 << moving.bit_count())
    return Lending(stops, tour, computing + sending, _FURTHER_HIDDEN * min(computing, sending))


def plan_lent_pass(
    found: Excitations, lending: Lending, shape: Shape, home: int, unit: float
) -> tuple[LentPass, float] | None:
    """Return the pass and a bound on what its weights miss, or None if that is too much.

    The first two stops run side by side, so the last ones take the columns' own terms.
    """
    tour, stops = lending.tour, lending.stops
    if not (fitted := fit_tour(found, tour, shape, unit)):
        return None
    terms = [RotatedTerms(row_bases=fitted.chains[visit.stop]) for visit in tour.visits]
    terms[-1] = replace(terms[-1], constant=fitted.constant, weight=fitted.weight)
    hosts = cycle(range(len(terms))[:-3:-1])
    for block, host in zip(fitted.blocks[tour.column_spin], hosts, strict=False):
        terms[host] = replace(terms[host], column_blocks=(*terms[host].column_blocks, block))
    if len(stops) > 1:
        terms.insert(0, RotatedTerms(column_blocks=fitted.blocks[tour.row_spin]))
    filled = tuple(replace(stop, terms=own) for stop, own in zip(stops, terms, strict=True))
    run_axes = members_of(tour.column_spin & ~home)
    lent = LentPass(tile=0, global_axes=home, stops=filled, run_axes=run_axes)
    return lent, fitted.left.cleanup
