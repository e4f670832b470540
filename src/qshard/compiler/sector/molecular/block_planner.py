"""A molecule's passes by blocks of orbitals, along the quickest tour of layouts."""

import math
from collections.abc import Iterable, Sequence
from functools import cache, partial
from heapq import nsmallest
from itertools import compress, product
from operator import attrgetter, itemgetter
from typing import NamedTuple

from msgspec.structs import replace

from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.sector_molecular import (
    MolecularPass,
    SameSpinPass,
)
from qshard.compiler.sector.molecular.blocks import (
    BlockPair,
    Covering,
    avoided_stops,
    coverings,
    pairs_by_stop,
)
from qshard.compiler.sector.molecular.costs import SectorCostModel, headroom_penalty
from qshard.compiler.sector.molecular.families import partitions
from qshard.compiler.sector.molecular.lengthening import lengthened
from qshard.compiler.sector.molecular.opposite_spins import OppositeTerms
from qshard.compiler.sector.molecular.stops import MolecularTour, avoiding, home_of, molecular_tours
from qshard.numerics.gf2 import union
from qshard.state.layout import Shape, mask_of

_CUT_SHARE = 1.0
"""About so much is added to the time of a pair of blocks that must be cut."""
_OPTIONS_TO_CUT = 12


class PlannedTour(NamedTuple):
    """What each stop of a tour applies."""

    nanoseconds: float
    tour: MolecularTour
    pairs: list[list[BlockPair]]
    spins: list[Sequence[SameSpinPass | None]]
    """For the columns and for the rows: the pass at each stop."""

    @property
    def last_stop(self) -> int:
        used = zip(self.tour.stops, self.pairs, *self.spins, strict=True)
        return [int(stop) for stop, *work in used if any(work)][-1]


def tour_passes(
    terms: OppositeTerms,
    spins: Sequence[SameSpinPass],
    shape: Shape,
    entry_global_mask: int,
    vectors: int,
) -> tuple[float, list[MolecularPass | ClearPass], int]:
    """The time beyond that of the `spins` with panels, all passes, and the last global axes."""
    planner = _BlockPlanner(terms, spins, shape, vectors)
    tour = planner.quickest(entry_global_mask)
    return tour.nanoseconds - planner.costs.of_panels(vectors), planner.passes(tour), tour.last_stop


class _BlockPlanner:
    """Plans the terms between the spins, and the passes within each spin that go with them."""

    def __init__(
        self, terms: OppositeTerms, spins: Sequence[SameSpinPass], shape: Shape, vectors: int
    ) -> None:
        self._terms, self._shape, self._spins, self._vectors = terms, shape, spins, vectors
        self.costs = SectorCostModel(shape, terms.parts)
        self._partitions = list(partitions(terms, shape))

    def quickest(self, entry_global_mask: int) -> PlannedTour:
        shape, home = self._shape, home_of(self._shape, entry_global_mask)
        tours = molecular_tours(self._terms.axes, shape, home, closed=self._vectors == 2)
        price = attrgetter("nanoseconds")

        # The shortest tour settles how the terms are split, and may rule out the others.
        *longer, shortest = tours
        options = [(self._plan(shortest, each, home), each) for each in self._partitions]
        best, families = min(options, key=lambda option: price(option[0]))
        for tour in reversed(longer):
            if self._least_nanoseconds(tour, home) <= price(best):
                best = min(self._plan(tour, families, home), best, key=price)
        return best

    def _least_nanoseconds(self, tour: MolecularTour, home: int) -> float:
        """Bound a tour's time from below, if every stop is used."""
        panels = self.costs.of_panels(self._vectors)
        return panels + self.costs.of_tour(tour.stops, home, self._vectors)

    def passes(self, planned: PlannedTour) -> list[MolecularPass | ClearPass]:
        """Rows slice the pass within the columns, and the last blocks share free columns.

        So those lie next to the remaps. Borrowed panels overlap by themselves, and lie between.
        """
        found: list[MolecularPass | ClearPass] = []
        for stop, pairs, column, row in zip(
            planned.tour.widened, planned.pairs, *planned.spins, strict=True
        ):
            opposite = [each for pair in pairs for each in self._terms.passes(pair)]
            middle = len(opposite) // 2
            own = [column, *opposite[:middle], row, *opposite[middle:]]
            passes: list[MolecularPass | ClearPass] = [each for each in own if each]
            if not found:  # The moves that the first block needs come while lam is not in use.
                first = replace(column, overwrites=True) if column else ClearPass(tile=0)
                lowest = opposite[0].lowest if opposite else ()
                first = replace(first, tile=first.tile | mask_of(lowest), lowest=lowest)
                passes = [first, *passes[bool(column) :]] if passes else []
            free = stop & ~union(each.tile for each in passes)
            found += [replace(each, global_axes=free) for each in passes]
        return found

    def _plan(
        self, tour: MolecularTour, families: Sequence[OppositeTerms], home: int
    ) -> PlannedTour:
        if len(families) > 1:
            tiles = [tile for each in families for tile in each.least_tiles]
            tour = avoiding(tour, tiles, self._shape, home)
        nothing = [None] * (len(tour.stops) - 1)
        spins: list[Sequence[SameSpinPass | None]]
        spins = [[self._spins[0], *nothing], [*nothing, self._spins[1]]]
        time = self.costs.of_panels(self._vectors)
        blocks_time, pairs = self._quickest_pairs(tour, families)
        used = [stop for stop, *work in zip(tour.stops, pairs, *spins, strict=True) if any(work)]
        time += blocks_time + self.costs.of_tour(used, home, self._vectors)
        return PlannedTour(time, tour, pairs, spins)

    def _quickest_pairs(
        self, tour: MolecularTour, families: Sequence[OppositeTerms]
    ) -> tuple[float, list[list[BlockPair]]]:
        stops = tour.stops
        pairs = [pair for each in families for pair in self._cover(each, tour.widened, stops)]
        return self._timed(pairs, tour.widened, stops)

    def _timed(
        self, pairs: Iterable[BlockPair], widened: Sequence[int], stops: Sequence[int]
    ) -> tuple[float, list[list[BlockPair]]]:
        """Price the pairs, with longer lines unless those take bits that more ranks would need."""
        costs, shape, shuffle = self.costs, self._shape, self.costs.of_shuffle(self._vectors)
        plain, options = pairs_by_stop(pairs, stops), []
        longer = [lengthened(*k, shape, costs, shuffle) for k in zip(plain, widened, strict=True)]
        for by_stop in plain, longer:
            every = [pair for each in by_stop for pair in each]
            time = costs.of_pairs(every) + costs.of_moves(by_stop, self._vectors)
            options.append((time * headroom_penalty(zip(*every, strict=True), shape), by_stop))
        return min(options, key=itemgetter(0))

    def _cover(
        self, family: OppositeTerms, widened: Sequence[int], stops: Sequence[int]
    ) -> list[BlockPair]:
        """Cover a family's terms by pairs of blocks.

        Only the options that look best before their blocks are cut to fit the stops are cut.
        """
        shape, classes = self._shape, family.classes
        assert shape.sector
        avoided_by = cache(partial(avoided_stops, stops=stops))

        def estimate(option: tuple[Covering, Covering]) -> float:
            times = [self.costs.of_pair(*pair) for pair in product(*option)]
            avoided = product(*([avoided_by(block.axes) for block in each] for each in option))
            misfits = compress(times, (not of_column & of_row for of_column, of_row in avoided))
            time = math.fsum(times) + _CUT_SHARE * math.fsum(misfits)
            return time * headroom_penalty(option, shape)

        columns, rows = (
            [
                [block._replace(classes=classes) for block in covering]
                for covering in coverings(each, side, widened, shape.sector.order)
            ]
            for each, side in zip(family.orbitals, shape.sides, strict=True)
        )
        best = nsmallest(_OPTIONS_TO_CUT, product(columns, rows), estimate)
        options = (list(product(*option)) for option in best)
        return min(options, key=lambda pairs: self._timed(pairs, widened, stops)[0])
