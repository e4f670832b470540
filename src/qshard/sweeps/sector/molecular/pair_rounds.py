"""Which rank takes which row core in which round, and where the core's rows lie."""

from collections.abc import Callable, Iterator, Sequence
from math import comb
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.pair_cores import CoreClass
from qshard.arrays import Ints
from qshard.kernels.sector.molecular.pair_tables import Jobs
from qshard.kernels.sector.molecular.same_tables import PREFIX_BITS
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import bit_counts, deposit_bits
from qshard.placement.streaming import borrowed_rows, borrowers
from qshard.state.strings import strings
from qshard.sweeps.binding import Binding
from qshard.sweeps.sector.borrowing import Transfer
from qshard.sweeps.sector.molecular.pair_tables import ColumnPart, additions_of
from qshard.sweeps.sector.molecular.sides import bound_sides

_GOLDEN_RATIO = np.uint64(0x9E37_79B9_7F4A_7C15)

_JOB, _START, _OWNER, _LENGTH, _OFFSET = range(5)
"""Columns of a table of pieces. _START is an index into a job's starts."""


class PairRound(NamedTuple):
    """What a rank does between two exchanges. Offsets are in its buffer."""

    jobs: Jobs
    pieces: Ints
    """Those that it lends, in the order in which their results are added."""
    transfer: Transfer


class JobDealer:
    """Deals out the row cores of one class to all ranks in turn.

    Their order fixes the rounding, and depends on no layout. It is scrambled by Fibonacci hashing,
    so that neighbours seldom share a row, and each round takes about the same share of each shard.
    """

    def __init__(self, cores: CoreClass, binding: Binding, parts: Sequence[ColumnPart]) -> None:
        self._cores, self._binding, self._parts = cores, binding, parts
        side = bound_sides(binding)[1]
        axes = sorted(side.local_axes + side.global_axes)
        ascending = strings(cores.rows, cores.row_ones)
        own = ascending[np.argsort(np.arange(len(ascending), dtype=np.uint64) * _GOLDEN_RATIO)]
        added = {gain: additions_of(own, cores.rows, gain) for gain in cores.gains}
        self._rows = {}
        """For each gain, job and member: its rank in its shard, and below that its prefix."""
        for gain, masks in added.items():
            ranks = np.searchsorted(
                strings(cores.rows, cores.row_ones + gain), own[:, None] | masks
            )
            self._rows[gain] = side.places(cores.row_ones + gain)[ranks]
        self._masks = deposit_bits(own, axes), deposit_bits(np.hstack([*added.values()]), axes)
        last = parts[-1]
        self._runs = last.first_run + cores.planes * -(-cores.members(last.gain) // LANES)

    def local_jobs(self) -> Jobs:
        """For a rank that is alone. They read psi and add to lam, each row in the order of jobs."""
        pieces = self._pieces(0, lambda jobs, owners: owners == 0)
        starts = np.zeros((self._cores.row_cores, self._runs, LANES), np.int64)
        starts.reshape(len(starts), -1)[pieces[:, _JOB], pieces[:, _START]] = pieces[:, _OFFSET]
        cores, added = self._masks
        rows = (cores[:, None] | added).ravel()
        order, earlier = np.argsort(rows, kind="stable"), np.zeros_like(rows)
        follows = rows[order[1:]] == rows[order[:-1]]
        earlier[order[1:]] = follows * (1 + order[:-1] // added.shape[1])
        return Jobs(cores, added, starts, earlier.reshape(added.shape))

    def rounds(self, rank: int, overlaps: bool) -> list[PairRound]:
        ownership, jobs = self._binding.ownership, self._cores.row_cores
        turns = borrowers(ownership, borrowed_rows(ownership, self._cores, overlaps).items_a_round)
        step, takers = len(turns), np.resize(turns, jobs)
        pieces = self._pieces(rank, lambda jobs, owners: (takers[jobs] == rank) | (owners == rank))
        pieces = pieces[np.argsort(pieces[:, _JOB], kind="stable")]
        firsts = range(0, jobs, step)
        by_round = np.split(pieces, np.searchsorted(pieces[:, _JOB], firsts[1:]))
        return [
            self._round(rank, takers, slice(first, first + step), own)
            for first, own in zip(firsts, by_round, strict=True)
        ]

    def _round(self, rank: int, takers: Ints, dealt: slice, pieces: Ints) -> PairRound:
        """Lay out the round of the jobs `dealt`. `takers` has the rank for every job."""
        jobs = dealt.start + np.flatnonzero(takers[dealt] == rank)
        borrowed = pieces[takers[pieces[:, _JOB]] == rank]
        lent = pieces[pieces[:, _OWNER] == rank]
        workers, owners = takers[lent[:, _JOB]], borrowed[:, _OWNER]
        transfer = Transfer.of(
            _totals(workers, lent[:, _LENGTH]), _totals(owners, borrowed[:, _LENGTH])
        )
        sources = _offsets(owners, borrowed[:, _LENGTH], transfer.borrowed)
        places = _offsets(workers, lent[:, _LENGTH], transfer.lent)
        cores, added = (np.ascontiguousarray(masks[jobs]) for masks in self._masks)
        starts = np.zeros((len(cores), self._runs * LANES), np.int64)
        starts[jobs.searchsorted(borrowed[:, _JOB]), borrowed[:, _START]] = sources
        return PairRound(
            Jobs(cores, added, starts.reshape(-1, self._runs, LANES), np.zeros_like(added)),
            np.column_stack([lent[:, _OFFSET], places, lent[:, _LENGTH]]),
            transfer,
        )

    def _pieces(self, rank: int, is_wanted: Callable[[Ints, Ints], Ints]) -> Ints:
        """A piece is one plane of one member in one shard. Offsets hold only for the rank's own."""
        return np.concatenate([*self._pieces_by_part(rank, is_wanted)])

    def _pieces_by_part(self, rank: int, is_wanted: Callable[[Ints, Ints], Ints]) -> Iterator[Ints]:
        cores, ownership, stored = self._cores, self._binding.ownership, self._binding.format
        owners = np.repeat(np.arange(ownership.ranks), np.diff(ownership.bounds))
        offsets = {gain: np.zeros(1 << stored.global_bits, np.int64) for gain in cores.gains}
        for each in ownership.matrices_of(rank):
            row_ones = each.row_ones + (each.prefix >> stored.global_column_bits).bit_count()
            gain, ones = row_ones - cores.row_ones, each.row_ones + each.column_ones
            is_two_more = ones + each.prefix.bit_count() == cores.row_ones + cores.column_ones + 2
            if is_two_more and gain in offsets:
                offsets[gain][each.prefix] = each.offset
        heights = np.array([comb(stored.row_bits, ones) for ones in range(cores.rows + 1)])
        for part in self._parts:
            rows, row_prefixes = np.divmod(self._rows[part.gain], 1 << PREFIX_BITS)
            prefixes = part.prefix | (row_prefixes << stored.global_column_bits)
            held_by = owners[stored.shard_of_prefix[prefixes]]
            wanted = job, member = np.nonzero(is_wanted(np.arange(len(rows))[:, None], held_by))
            height = heights[cores.row_ones + part.gain - bit_counts(row_prefixes[wanted])]
            for plane in range(cores.planes):
                run = part.first_run + plane * -(-cores.members(part.gain) // LANES)
                within = (plane * height + rows[wanted]) * part.length
                offset = offsets[part.gain][prefixes[wanted]] + within
                fields = job, LANES * run + member, held_by[wanted], part.length, offset
                yield np.stack(np.broadcast_arrays(*fields), axis=1)


def _totals(peers: Ints, lengths: Ints) -> dict[int, int]:
    totals = np.bincount(peers, lengths)
    return {peer: int(totals[peer]) for peer in np.flatnonzero(totals).tolist()}


def _offsets(peers: Ints, lengths: Ints, parts: dict[int, slice]) -> Ints:
    """Of each piece, if those of a peer lie in order in its part."""
    order, offsets = np.argsort(peers, kind="stable"), np.zeros_like(lengths)
    packed = np.cumsum(lengths[order]) - lengths[order]
    present, firsts, counts = np.unique(peers[order], return_index=True, return_counts=True)
    starts = np.array([parts[peer].start for peer in present.tolist()], np.int64)
    offsets[order] = packed + np.repeat(starts - packed[firsts], counts)
    return offsets
