"""Deals the blocks of a pass that lends psi to ranks and to rounds. None of it changes a bit."""

from collections.abc import Callable, Iterator
from heapq import heapify, heapreplace
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.lent import LentStop
from qshard.arithmetic.plan import Phase
from qshard.arithmetic.rotated import RotatedTerms
from qshard.arrays import Floats, Ints
from qshard.kernels.vector import LANES
from qshard.numerics.checksums import checked_cache
from qshard.placement.lending.blocks import BlockList, StopBlocks, largest_block, string_counts
from qshard.placement.moves import Loan, PassRange
from qshard.state.layout import Layout, bits_of
from qshard.state.ownership import Ownership

_MOST_ROUNDS_A_STOP = 32
"""Unless its blocks are too large for that. Still smaller rounds would save little memory."""
_FILLED = 0.95
"""Of a buffer, by the mean round at the first try."""
_LINE_DOUBLES = 8
SPREAD_ROUND_DOUBLES = 1 << 18
"""Of each vector, about what a rank borrows at a time of a spread block."""
_NO_TERMS = RotatedTerms()
_MOST_PAIRS = 3
"""One round then arrives and one leaves while a third is computed."""
_BEST_SHARE, _BEST_BLOCKS = 0.27, 1.25
"""A buffer is of use up to this share of a rank's vector, or else up to so many largest blocks.
Smaller rounds are dealt less evenly. Of larger ones, the first and the last are hidden less."""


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
    opens_a_class: bool = False
    """Whether it is the first of the rounds whose results are added up apart from lam."""
    teams: tuple[int, ...] = ()
    """If its blocks exceed a buffer, each is *spread* over the ranks from one of these up to the
    next. `blocks` then has each rank's rows."""

    @property
    def column_rounds(self) -> int:
        """The rounds, for each basis, in which a team borrows a spread block's columns."""
        return -(-int(self.borrowed.max()) // SPREAD_ROUND_DOUBLES)


class Deal(NamedTuple):
    """All rounds of a pass, in the order in which their results are added."""

    stops: list[StopBlocks]
    rounds: list[DealtRound]

    def pair_of(self, number: int, pairs: int) -> int:
        """Return a round's pair of buffers. One that stays uses that of the round before it."""
        return (sum(own.travels for own in self.rounds[: number + 1]) - 1) % pairs


def loan_within(
    stops: tuple[LentStop, ...], ownership: Ownership, room: int, displaces_psi: bool = False
) -> Loan | None:
    """Fill so many doubles with more pairs of buffers first, and then with larger ones."""
    least = _least_doubles(stops, ownership)
    if not (pairs := min(room // (2 * least), _MOST_PAIRS)):
        return None
    best = int(max(_BEST_SHARE * ownership.most_doubles, _BEST_BLOCKS * least))
    doubles = min(best, room // (2 * pairs)) // _LINE_DOUBLES * _LINE_DOUBLES
    return Loan(max(least, doubles), pairs, displaces_psi)


def least_loan(stops: tuple[LentStop, ...], ownership: Ownership) -> Loan:
    """Return the buffers that need least memory. They lie in psi's own, unless the smallest rank
    is too small even for its part of a spread block, or for what another lends of one."""
    smallest = min(map(ownership.doubles_of, range(ownership.ranks)))
    room = smallest - class_doubles(stops, ownership, smallest)
    if whole_blocks := loan_within(stops, ownership, room, True):
        return whole_blocks
    sides = [[max(string_counts(side)) for side in (stop.rows, stop.columns)] for stop in stops]
    parts = (LANES * -(-height // (LANES * ownership.ranks)) * width for height, width in sides)
    lent = ownership.most_doubles >> _local_spins(stops, ownership)
    if (doubles := room // (2 * _LINE_DOUBLES) * _LINE_DOUBLES) >= max(lent, *parts):
        return Loan(doubles, 1, True)
    return Loan(_least_doubles(stops, ownership), 1)


def _least_doubles(stops: tuple[LentStop, ...], ownership: Ownership) -> int:
    blocks = (largest_block(stop.rows, stop.columns) for stop in stops)
    doubles = max(ownership.most_doubles // _MOST_ROUNDS_A_STOP, *blocks)
    return doubles + -doubles % _LINE_DOUBLES


def class_doubles(stops: tuple[LentStop, ...], ownership: Ownership, doubles: int) -> int:
    """Return how much of a vector holds the sum of a class's results. One stop needs none.

    A *class* is the blocks with the same two parities of electrons, and so a quarter of a shard
    that has a mode of each spin.
    """
    return doubles >> _local_spins(stops, ownership) if len(stops) > 1 else 0


def _local_spins(stops: tuple[LentStop, ...], ownership: Ownership) -> int:
    """Count the spins of which a shard is sure to have a mode."""
    sizes = stops[-1].row_spin.bit_count(), stops[-1].columns.modes.bit_count()
    return sum(modes > ownership.global_bits for modes in (min(sizes), sum(sizes)))


def deal(stops: tuple[LentStop, ...], layout: Layout, ownership: Ownership, loan: Loan) -> Deal:
    """Deal the blocks so that no round exceeds a buffer on any rank."""
    sides = tuple(replace(stop, terms=_NO_TERMS) for stop in stops)
    return _deal(sides, layout, ownership, loan.doubles, loan.displaces_psi and len(stops) > 1)


def deal_of(run: PassRange, phase: Phase, ownership: Ownership) -> Deal:
    """Deal the blocks of a phase that lends psi, as it is placed."""
    assert run.loan
    return deal(phase.lent_stops, run.layout, ownership, run.loan)


@checked_cache(4)
def _deal(
    sides: tuple[LentStop, ...], layout: Layout, ownership: Ownership, doubles: int, by_class: bool
) -> Deal:
    """Let the first two stops take turns, since their results give the same sum in either order.

    The first often stays at home, and then gives the cores work while the second travels.
    """
    stops = [StopBlocks(side.rows, side.columns, layout, ownership) for side in sides]
    dealers = [_Dealer(number, stop, ownership) for number, stop in enumerate(stops)]
    rounds, totals = list[DealtRound](), np.zeros(ownership.ranks, np.int64)
    lists = [
        _classes(stop, side, sides[-1].row_spin, layout) if by_class else [stop.in_order()]
        for stop, side in zip(stops, sides, strict=True)
    ]
    for one_class in zip(*lists, strict=True):
        by_stop = list[list[DealtRound]]()
        for dealer, blocks in zip(dealers, one_class, strict=True):
            by_stop.append(dealer.rounds(blocks, doubles, totals))
            totals = totals + sum(own.borrowed for own in by_stop[-1])
        turns = [(k / len(own), -own[k].stop, k) for own in by_stop[:2] for k in range(len(own))]
        first, *others = (by_stop[-stop][at] for _, stop, at in sorted(turns))
        rounds += first._replace(opens_a_class=by_class), *others
        rounds += (own for later in by_stop[2:] for own in later)
    return Deal(stops, rounds)


def _classes(stop: StopBlocks, side: LentStop, first_spin: int, layout: Layout) -> list[BlockList]:
    """Divide a stop's blocks by the parities of the first spin and of the other."""
    blocks = stop.in_order()
    parities = stop.parities(blocks, bits_of(side.row_spin, layout))
    first, other = parities if side.row_spin == first_spin else parities[::-1]
    return [blocks.taken(np.flatnonzero(first + 2 * other == number)) for number in range(4)]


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

    def rounds(self, blocks: BlockList, doubles: int, earlier: Ints) -> list[DealtRound]:
        """Find the fewest equal rounds that fit. `earlier` has what each rank has been dealt."""
        fits = self._stop.sizes(blocks) <= doubles
        found = list[DealtRound]()
        for chosen, make in (fits, self._round), (~fits, self._spread_round):
            if chosen.any():
                found += self._equal(blocks.taken(np.flatnonzero(chosen)), doubles, earlier, make)
        return found

    def _equal(
        self,
        blocks: BlockList,
        doubles: int,
        earlier: Ints,
        make: Callable[[BlockList, Ints], DealtRound],
    ) -> list[DealtRound]:
        ends = self._stop.sizes(blocks).cumsum()
        count = -(-int(ends[-1]) // int(_FILLED * doubles * self._ownership.ranks))
        while True:
            cuts = np.searchsorted(ends, ends[-1] // count * np.arange(1, count), "right")
            bounds = sorted({0, *cuts.tolist(), len(ends)})
            found, totals = [], earlier
            for first, end in pairwise(bounds):
                own = make(blocks.taken(slice(first, end)), totals)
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
        lent, borrowed = self._lent(blocks), np.zeros(self._ownership.ranks, np.int64)
        np.add.at(borrowed, borrowers, sizes)
        travels = any(len(self._teams[team]) > 1 for team in np.unique(teams))
        return DealtRound(self._number, blocks, borrowers, lent, borrowed, travels)

    def _spread_round(self, blocks: BlockList, _: Ints) -> DealtRound:
        """Give each block one rank, and the others by its size. Cut it into bands of rows."""
        ranks, ends = np.arange(self._ownership.ranks), self._stop.sizes(blocks).cumsum()
        further = (len(ranks) - len(ends)) * np.append(0, ends) // ends[-1]
        teams = np.arange(len(ends) + 1) + further
        numbers = np.searchsorted(teams, ranks, "right") - 1
        whole, members = blocks.taken(numbers), ranks - teams[numbers]
        bands, sizes = -(-whole.bottoms // LANES), np.diff(teams)[numbers]
        tops, bottoms = (
            np.minimum(LANES * (bands * member // sizes), whole.bottoms)
            for member in (members, members + 1)
        )
        parts = whole._replace(tops=tops, bottoms=bottoms)
        lent, borrowed = self._lent(blocks), self._stop.sizes(parts)
        return DealtRound(
            self._number, parts, ranks, lent, borrowed, True, False, (*teams.tolist(),)
        )

    def _lent(self, blocks: BlockList) -> Ints:
        lent = np.zeros(self._ownership.ranks, np.int64)
        np.add.at(lent, self._owners, self._stop.held(blocks))
        return lent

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
