"""Deals the blocks of a pass that lends psi to ranks and to rounds. None of it changes a bit."""

from collections.abc import Iterator
from heapq import heapify, heapreplace
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.lent import CountedModes, LentStop
from qshard.arithmetic.plan import Phase
from qshard.arrays import Floats, Ints
from qshard.numerics.seals import sealed_cache
from qshard.placement.lending.blocks import BlockList, StopBlocks, largest_block
from qshard.placement.moves import Loan, PassRange
from qshard.state.layout import Layout
from qshard.state.ownership import Ownership

_MOST_ROUNDS_A_STOP = 32
"""Unless its blocks are too large for that. Still smaller rounds would save little memory."""
_FILLED = 0.95
"""Of a buffer, by the mean round at the first try."""
_LINE_DOUBLES = 8


class DealtRound(NamedTuple):
    """Blocks of one stop that are lent, computed and returned together."""

    stop: int
    blocks: BlockList
    borrowers: Ints
    """The rank that computes each block."""
    lent: Ints
    """By rank, the doubles that it holds of the blocks."""
    borrowed: Ints
    """By rank, the doubles of the blocks that it computes."""
    travels: bool
    """Whether any of them has holders other than its borrower."""


class Deal(NamedTuple):
    """All rounds of a pass, in the order in which their results are added."""

    stops: list[StopBlocks]
    rounds: list[DealtRound]

    def pair_of(self, number: int, pairs: int) -> int:
        """Return a round's pair of buffers. One that stays uses that of the round before it."""
        return (sum(own.travels for own in self.rounds[: number + 1]) - 1) % pairs


def least_loan(stops: tuple[LentStop, ...], ownership: Ownership) -> Loan:
    """Return the buffers without which the pass cannot run."""
    blocks = (largest_block(stop.rows, stop.columns) for stop in stops)
    doubles = max(ownership.most_doubles // _MOST_ROUNDS_A_STOP, *blocks)
    return Loan(doubles + -doubles % _LINE_DOUBLES, pairs=1)


def deal(
    stops: tuple[LentStop, ...], layout: Layout, ownership: Ownership, loan: Loan | None
) -> Deal:
    """Deal the blocks so that no round exceeds a buffer on any rank."""
    sides = tuple((stop.rows, stop.columns) for stop in stops)
    return _deal(sides, layout, ownership, (loan or least_loan(stops, ownership)).doubles)


def deal_of(run: PassRange, phase: Phase, ownership: Ownership) -> Deal:
    """Deal the blocks of a phase that lends psi, as it is placed."""
    return deal(phase.lent_stops, run.layout, ownership, run.loan)


@sealed_cache(4)
def _deal(
    sides: tuple[tuple[CountedModes, CountedModes], ...],
    layout: Layout,
    ownership: Ownership,
    doubles: int,
) -> Deal:
    """Let the first two stops take turns, since their results give the same sum in either order.

    The first often stays at home, and then gives the cores work while the second travels.
    """
    stops = [StopBlocks(rows, columns, layout, ownership) for rows, columns in sides]
    by_stop, totals = list[list[DealtRound]](), np.zeros(ownership.ranks, np.int64)
    for number, stop in enumerate(stops):
        by_stop.append(_Dealer(number, stop, ownership).rounds(doubles, totals))
        totals = totals + sum(own.borrowed for own in by_stop[-1])
    shared = [(at / len(own), -own[at].stop, at) for own in by_stop[:2] for at in range(len(own))]
    first = [by_stop[-stop][at] for _, stop, at in sorted(shared)]
    return Deal(stops, first + [own for later in by_stop[2:] for own in later])


class _Dealer:
    """Gives each block to one of the ranks that hold a part of it, so that this part stays."""

    def __init__(self, number: int, stop: StopBlocks, ownership: Ownership) -> None:
        self._number, self._stop, self._ownership = number, stop, ownership
        self._owners = ownership.locate(np.arange(ownership.shards))[0]
        holders: list[list[int]] = [[] for _ in range(stop.families.max() + 1)]
        for family, rank in sorted(
            {*zip(stop.families.tolist(), self._owners.tolist(), strict=True)}
        ):
            holders[family].append(rank)
        numbers = {own: at for at, own in enumerate(dict.fromkeys(map(tuple, holders)))}
        self._teams = list(numbers)
        """The sets of ranks that hold a block between them."""
        self._team_of = np.array([numbers[tuple(own)] for own in holders])

    def rounds(self, doubles: int, earlier: Ints) -> list[DealtRound]:
        """Find the fewest equal rounds that fit. `earlier` has what each rank has been dealt."""
        blocks = self._stop.in_order()
        ends = self._stop.sizes(blocks).cumsum()
        count = -(-int(ends[-1]) // int(_FILLED * doubles * self._ownership.ranks))
        while True:
            cuts = np.searchsorted(ends, ends[-1] // count * np.arange(1, count), "right")
            bounds = sorted({0, *cuts.tolist(), len(ends)})
            found, totals = [], earlier
            for first, end in pairwise(bounds):
                own = self._round(blocks.taken(slice(first, end)), totals)
                if max(own.lent.max(), own.borrowed.max()) > doubles:
                    break
                found.append(own)
                totals = totals + own.borrowed
            else:
                return found
            count += 1 + count // 8

    def _round(self, blocks: BlockList, totals: Ints) -> DealtRound:
        sizes, teams = self._stop.sizes(blocks), self._team_of[self._stop.families_of(blocks)]
        borrowers = np.zeros(len(sizes), np.int64)
        order = np.lexsort((-sizes, teams))
        borrowers[order] = list(self._largest_first(sizes[order], teams[order], totals))
        lent, borrowed = np.zeros((2, self._ownership.ranks), np.int64)
        np.add.at(lent, self._owners, self._stop.held(blocks))
        np.add.at(borrowed, borrowers, sizes)
        travels = any(len(self._teams[team]) > 1 for team in np.unique(teams))
        return DealtRound(self._number, blocks, borrowers, lent, borrowed, travels)

    def _largest_first(self, sizes: Ints, teams: Ints, totals: Ints) -> Iterator[int]:
        """Yield for each block the holder with least to do: in this round, and then before it."""
        slowness: Floats = self._ownership.slowness
        times, before, each = [0.0] * len(totals), (totals * slowness).tolist(), slowness.tolist()
        queue, last = list[tuple[float, float, int]](), -1
        for size, team in zip(sizes.tolist(), teams.tolist(), strict=True):
            if team != last:
                queue = [(times[rank], before[rank], rank) for rank in self._teams[team]]
                heapify(queue)
            rank, last = queue[0][2], team
            times[rank] += size * each[rank]
            heapreplace(queue, (times[rank], before[rank], rank))
            yield rank
