"""Packs trips into the kernel's tables, and runs them."""

from collections.abc import Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.trips import run_trips
from qshard.kernels.vector import LANES
from qshard.numerics.checksums import Checksum, TablesWithAddresses, checked_cache
from qshard.numerics.exact import zero_sums
from qshard.sweeps.rotated.even import measured_sums
from qshard.sweeps.rotated.steps import PanelStep, Word
from qshard.sweeps.workspace import Workspace

_STEPS = 0
"""Their key among the tables. Every other key is the id of a table's source."""
_DOUBLES_FOR_A_THREAD = 1 << 13
_SHARES_A_THREAD = 3
"""A ticket takes this part of what is left for each thread."""
_MOST_ITEMS_A_TICKET = 32
"""Neighbouring items go to one thread, since each prefetches for the next."""
_MOST_CACHED_ROWS = 8192
"""A higher panel has pushed its squares out of L2 by the time that it is stored."""


class Trip(NamedTuple):
    steps: list[PanelStep]
    by_columns: bool = False
    waits: bool = True


def _pipelined(trip: Trip) -> Iterator[Trip]:
    """Cut a trip by columns wherever no panel is held, so that each slot keeps to one vector.

    Storing a panel can then load the next item's, if the rows stay in their order.
    """
    steps, orders = list[PanelStep](), dict[int, Word]()
    stored, stored_before = set[int](), set[int]()
    for step in trip.steps:
        steps.append(step)
        if step.kind == at.LOAD_COLUMNS:
            orders[step.target] = step.table
        elif step.kind == at.STORE_COLUMNS:
            keeps_order = orders.pop(step.source) is step.table
            is_high = np.asarray(step.table).size > _MOST_CACHED_ROWS
            steps[-1] = step._replace(length=at.EXCHANGES * keeps_order | at.SKIPS_CACHES * is_high)
            stored.add(step.target)
            if not orders:
                waits = bool(stored & stored_before) if stored_before else trip.waits
                yield trip._replace(steps=steps, waits=waits)
                steps, stored, stored_before = [], set(), stored_before | stored
    if steps:
        yield trip._replace(steps=steps)


def _at_tables(trip: Trip) -> Iterator[Trip]:
    """Cut a trip so that all threads fill tables of weights, and later drop them, by themselves."""
    kinds = at.FILL_TABLE, at.DROP_TABLE
    pieces = groupby(trip.steps, lambda step: step.kind if step.kind in kinds else None)
    for number, (_, steps) in enumerate(pieces):
        yield trip._replace(steps=list(steps), waits=trip.waits or number > 0)


@checked_cache(256)
def _ticket_bounds(items: int, threads: int) -> Ints:
    """Cut a trip into tickets that shrink towards its end, so that threads finish together."""
    bounds = [0]
    while left := items - bounds[-1]:
        share = -(-left // (_SHARES_A_THREAD * threads))
        bounds.append(bounds[-1] + min(share, _MOST_ITEMS_A_TICKET))
    return np.array(bounds)


class TripProgram:
    """Trips in the kernel's format, and the tables whose addresses they hold."""

    def __init__(self, trips: Sequence[Trip]) -> None:
        self._tables = TablesWithAddresses()
        trips = [piece for trip in trips for part in _pipelined(trip) for piece in _at_tables(part)]
        steps = [step for trip in trips for step in trip.steps]
        self._sums = measured_sums(steps)
        rows = [list(map(self._word, step)) for step in steps]
        self._tables[_STEPS] = np.array(rows, np.int64).reshape(-1, len(PanelStep._fields))
        self._trips = list(trips)

    def run(
        self, work: Workspace, scratches: Floats, matrix: Ints, items: Ints, doubles: int
    ) -> None:
        """Run all trips on items that have so many doubles in all."""
        threads = min(work.team.size, 1 + doubles // _DOUBLES_FOR_A_THREAD)
        bands, squares = items.shape[1], -(-int(matrix[at.WIDTH]) // LANES)
        by_bands, by_columns = _ticket_bounds(bands, threads), _ticket_bounds(squares, threads)
        trips, first = np.empty((len(self._trips), at.TRIP_WORDS), np.int64), 0
        for row, trip in zip(trips, self._trips, strict=True):
            end = first + len(trip.steps)
            bounds = by_columns if trip.by_columns else by_bands
            row[:] = first, end, len(bounds) - 1, bounds.ctypes.data, trip.waits
            first = end
        checksum = Checksum("tables of a pass", [trips, matrix, items])
        tables = trips, self._tables[_STEPS], matrix, items
        sums = work.energy_sum, work.lam_sum, work.checksum, work.copies
        measured = zero_sums(threads, 1 + len(self._sums))
        work.team.run(
            run_trips, scratches, *tables, *sums, measured, self._sums.start, threads=threads
        )
        totals = measured.sum(axis=0)
        work.dropped_squares[0] += totals[0]
        work.density_sums[self._sums.start : self._sums.stop] += totals[1:]
        checksum.check()

    def _word(self, value: Word) -> int:
        if isinstance(value, int):
            return value
        if id(value) not in self._tables:
            is_record = isinstance(value, tuple)
            table = np.array(list(map(self._word, value))) if is_record else np.asarray(value)
            assert table.flags.c_contiguous
            self._tables[id(value)] = table
        return self._tables[id(value)].ctypes.data
