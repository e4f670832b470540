"""Runs a stop on a matrix whose turned rows lie in several shards, with the bits of one shard.

Trips by bands stay where the rows are. For each trip by columns, every rank borrows some columns of
all bands, runs the trip on that narrow matrix, and gives them back. That sends the vectors twice
for each basis, so it serves only plans that run on more ranks than they were made for.
"""

from collections.abc import Sequence
from contextlib import ExitStack
from functools import partial
from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.kernels.team import allocate
from qshard.kernels.vector import LANES
from qshard.placement.lent_columns import columns_a_round
from qshard.placement.rotated_scratch import thread_doubles
from qshard.placement.streaming import Results
from qshard.sweeps.rotated.program import Trip, TripProgram
from qshard.sweeps.rotated.steps import PanelStep
from qshard.sweeps.rotated.stop import RotatedStop, StringMatrix
from qshard.sweeps.sector.borrowing import RoundMemory, Transfer, borrow, team_memory
from qshard.sweeps.workspace import Workspace


class _SharedTrip(NamedTuple):
    programs: list[TripProgram]
    """One for all shards if it goes by columns, and else one for each of the rank's."""
    lent_slots: list[int]


class ShardedMatrix:
    """One rank's part in a stop. `by_rank` lists each rank's shards of the matrix.

    It may list only some ranks, from `first_rank` on. Other such teams then run the same stop at
    the same time, and all are told in how many `rounds` to borrow.
    """

    def __init__(
        self,
        stop: RotatedStop,
        by_rank: Sequence[list[StringMatrix]],
        rank: int,
        has_lam: bool,
        overwrites: bool,
        first_rank: int = 0,
        rounds: int = 0,
    ) -> None:
        rank -= first_rank
        self._stop, self._own, self._first_rank = stop, by_rank[rank], first_rank
        rows = [[shard.row_strings for shard in shards] for shards in by_rank]
        self._bands = [sum(-(-len(strings) // LANES) for strings in own) for own in rows]
        every_shard = [strings for own in rows for strings in own]
        by_shard = [
            stop.itinerary.trips(strings, has_lam, overwrites, every_shard)
            for strings in rows[rank] or every_shard[:1]
        ]
        self._trips = []
        for alike in zip(*by_shard, strict=True):
            slots = sorted({step.source for step in alike[0].steps if step.kind == at.LOAD_COLUMNS})
            programs = [TripProgram([trip]) for trip in alike[: 1 if slots else len(self._own)]]
            self._trips.append(_SharedTrip(programs, slots))
        height = LANES * sum(self._bands)
        self._scratch_doubles = thread_doubles(max(height, stop.width))
        self._share = columns_a_round(height, stop.width, len(by_rank))
        if rounds:
            self._share = LANES * -(-stop.width // (LANES * len(by_rank) * rounds))
        self._rounds = rounds or -(-stop.width // (len(by_rank) * self._share))

    def run(self, work: Workspace) -> None:
        """Run the stop. All ranks take part, also those that hold no row."""
        band_doubles = LANES * self._stop.width
        spares = allocate(2 * band_doubles * max(1, len(self._own))).reshape(-1, 2, band_doubles)
        with ExitStack() as stack:
            opened = [
                stack.enter_context(self._stop.in_bands(work, shard, spare))
                for shard, spare in zip(self._own, spares, strict=False)
            ]
            bands = np.hstack([np.zeros((2, 0), np.int64), *(items for _, items in opened)])
            for programs, slots in self._trips:
                if slots:
                    self._by_columns(work, programs[0], slots, bands[slots].ravel())
                    continue
                scratches = team_memory(work.team, self._scratch_doubles, 0, 0).scratches
                for program, (words, items) in zip(programs, opened, strict=True):
                    program.run(work, scratches, words, items, band_doubles * items.shape[1])

    def _by_columns(
        self, work: Workspace, program: TripProgram, slots: list[int], own_bands: Ints
    ) -> None:
        """Run one trip by columns. `own_bands` has the address of each band of each slot."""
        ranks, share, width = len(self._bands), self._share, self._stop.width
        firsts = share * np.arange(self._rounds * ranks).reshape(-1, ranks)
        first_rank, own = self._first_rank, work.rank - self._first_rank
        widths = np.clip(width - firsts, 0, share).tolist()
        doubles = [len(slots) * LANES * bands for bands in self._bands]
        transfers = [
            Transfer.of(
                _sizes(row, doubles[own], first_rank), _sizes(doubles, row[own], first_rank)
            )
            for row in widths
        ]

        def copy(is_back: bool, memory: RoundMemory) -> None:
            by_width: dict[int, list[Ints]] = {}
            for peer, part in transfers[memory.number].lent.items():
                member = peer - first_rank
                count, first = widths[memory.number][member], firsts[memory.number, member]
                ends = np.stack([own_bands + LINE * first, _pieces(memory, part, count)])
                by_width.setdefault(count, []).append(ends[::-1] if is_back else ends)
            for count, pieces in by_width.items():
                mover = TripProgram([Trip([PanelStep(at.MOVE, at.PSI, at.LAM, count)])])
                _run(work, mover, memory, np.hstack(pieces), count)

        def compute(memory: RoundMemory) -> None:
            if count := widths[memory.number][own]:
                items = np.zeros((2, sum(self._bands)), np.int64)
                parts = transfers[memory.number].borrowed.values()
                pieces = [_pieces(memory, part, count).reshape(len(slots), -1) for part in parts]
                items[slots] = np.hstack(pieces)
                _run(work, program, memory, items, count)

        lend, take_back = partial(copy, False), partial(copy, True)
        borrow(work, transfers, self._scratch_doubles, lend, compute, Results.IN_PLACE, take_back)


def _sizes(by_peer: Sequence[int], factor: int, first: int) -> dict[int, int]:
    return {peer: factor * size for peer, size in enumerate(by_peer, first) if factor * size}


def _pieces(memory: RoundMemory, part: slice, columns: int) -> Ints:
    """Return the addresses of the bands of so many columns that fill a part of the buffer."""
    addresses: Ints = memory.buffer.ctypes.data + 8 * np.arange(
        part.start, part.stop, LANES * columns
    )
    return addresses


def _run(
    work: Workspace, program: TripProgram, memory: RoundMemory, items: Ints, width: int
) -> None:
    words = np.zeros(at.WIDTH + 1, np.int64)
    words[at.WIDTH] = width
    program.run(work, memory.scratches, words, items, LANES * width * items.shape[1])
