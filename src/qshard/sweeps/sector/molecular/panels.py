"""Which rank multiplies which panel in which round, and where the pieces lie in its buffer."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import chain
from math import comb
from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.sector.molecular.pair_products import PANEL_ROW
from qshard.kernels.sector.molecular.same_tables import PREFIX_BITS
from qshard.numerics.bit_tables import deposit_bits
from qshard.placement.streaming import Borrowing, borrowed_panels
from qshard.state.layout import mask_of, members_of
from qshard.state.sector_format import Matrix
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import strings
from qshard.sweeps.sector.binding import Binding
from qshard.sweeps.sector.borrowing import Transfer


class BoundSide(NamedTuple):
    """One side of a sector, as it is placed."""

    local_axes: tuple[int, ...]
    global_axes: tuple[int, ...]
    prefix_shift: int
    """Where its global bits start in a shard's prefix."""

    def prefix_of(self, matrix: Matrix) -> int:
        return (matrix.prefix >> self.prefix_shift) & ((1 << len(self.global_axes)) - 1)

    def prefixes(self, electrons: int) -> list[int]:
        """Those that leave a number of electrons that the local bits can hold."""
        every = range(1 << len(self.global_axes))
        return [each for each in every if 0 <= electrons - each.bit_count() <= len(self.local_axes)]

    def places(self, electrons: int) -> Ints:
        """By a string's rank in order of axes: its rank in its shard, and below that its prefix."""
        axes, bits = self.local_axes + self.global_axes, len(self.local_axes)
        ascending = strings(len(axes), electrons)
        placed = deposit_bits(ascending, np.argsort(axes).tolist())
        firsts = np.searchsorted(ascending, (placed >> bits) << bits)
        ranks: Ints = np.searchsorted(ascending, placed) - firsts
        return (ranks << PREFIX_BITS) | (placed >> bits)


def bound_sides(binding: Binding) -> tuple[BoundSide, BoundSide]:
    """The columns, and then the rows."""
    shard_format, layout = binding.format, binding.layout
    columns, top = shard_format.column_bits, layout[shard_format.shard_bits :]
    cut = shard_format.global_column_bits
    return (
        BoundSide(layout[:columns], top[:cut], 0),
        BoundSide(layout[columns : columns + shard_format.row_bits], top[cut:], cut),
    )


class _Panel(NamedTuple):
    """Its lanes are consecutive local strings of the other side, under one prefix of that side."""

    prefix: int
    ones: int
    first_lane: int
    live: int


class PanelSchedule(NamedTuple):
    """One rank's rounds. Offsets are in its buffer."""

    rounds: Ints
    pieces: Ints
    panels: Ints
    transfers: list[Transfer]
    most_panels: int
    """In a round."""


class PanelDealer:
    """Deals out the panels of the matrices that have a given number of electrons on one side.

    If that side has no global bits, or a panel holds only one `prefix` of it, each panel stays with
    its owner. Otherwise they go to all ranks in turn, in an order that takes about the same share
    of every shard in each round.
    """

    def __init__(
        self, binding: Binding, on_rows: bool, electrons: int, prefix: int | None = None
    ) -> None:
        sides = bound_sides(binding)
        self._binding, self._on_rows, self._electrons = binding, on_rows, electrons
        self._side, self._other = sides[on_rows], sides[not on_rows]
        self._prefixes = self._side.prefixes(electrons) if prefix is None else [prefix]
        is_spread = prefix is None and bool(self._side.global_axes)
        self.is_streamed = is_spread and binding.ownership.ranks > 1
        self.panel_doubles = sum(map(self._doubles, self._prefixes))
        self.longest_piece = max(map(self._doubles, self._prefixes)) // PANEL_ROW

    def borrowing(self, overlaps: bool) -> Borrowing:
        return borrowed_panels(self._binding.ownership, self._on_rows, self._electrons, overlaps)

    def schedule(self, rank: int, panels_a_round: int, part: Slice = WHOLE) -> PanelSchedule:
        """The slice is given in the local bits of the other side."""
        ownership = self._binding.ownership
        owners = np.repeat(np.arange(ownership.ranks), np.diff(ownership.bounds))
        self._owners = owners[self._binding.format.shard_of_prefix].tolist()
        self._matrices: dict[tuple[int, int], list[Matrix]] = defaultdict(list)
        for each in ownership.matrices_of(rank):
            (ones, other_ones), prefix = self._ones(each), self._side.prefix_of(each)
            if ones + prefix.bit_count() == self._electrons and prefix in self._prefixes:
                self._matrices[self._other.prefix_of(each), other_ones].append(each)
        panels = self._panels(part)
        workers = range(ownership.ranks) if self.is_streamed else [rank]
        count = -(-len(panels) // (len(workers) * panels_a_round))
        step = len(workers) * -(-len(panels) // (len(workers) * max(1, count)))
        rounds, pieces, starts, transfers = [], list[tuple[int, ...]](), list[list[int]](), []
        for first in range(0, len(panels), step or 1):
            own = panels[first : first + step]
            by_worker = {each: own[k :: len(workers)] for k, each in enumerate(workers)}
            before = len(pieces), len(starts)
            transfers.append(self._lay_out(rank, by_worker, pieces, starts))
            rounds.append((before[0], len(pieces), before[1], len(starts)))
        return PanelSchedule(
            np.array(rounds, np.int64).reshape(-1, 4),
            np.array(pieces, np.int64).reshape(-1, 10),
            np.array(starts, np.int64).reshape(-1, (1 << len(self._side.global_axes)) + 1),
            transfers,
            step // len(workers),
        )

    def _ones(self, matrix: Matrix) -> tuple[int, int]:
        """In the side's local bits, and in the other side's."""
        if self._on_rows:
            return matrix.row_ones, matrix.column_ones
        return matrix.column_ones, matrix.row_ones

    def _panels(self, part: Slice) -> list[_Panel]:
        shard_format, room = self._binding.format, PANEL_ROW // self._binding.format.planes
        counts = shard_format.counts if self._on_rows else [k[::-1] for k in shard_format.counts]
        free_bits = len(self._other.local_axes) - part.bits
        panels = [
            ((first + room / 2) / lanes, _Panel(prefix, ones, first, min(room, lanes - first)))
            for own, other in counts
            if own == self._electrons
            for prefix in self._other.prefixes(other)
            for ones in [other - prefix.bit_count()]
            if self.is_streamed or (prefix, ones) in self._matrices
            if ones >= part.value.bit_count()
            for lanes in [comb(free_bits, ones - part.value.bit_count())]
            for first in range(0, lanes, room)
        ]
        return [panel for _, panel in sorted(panels)]

    def _doubles(self, prefix: int) -> int:
        """In a piece."""
        return PANEL_ROW * comb(len(self._side.local_axes), self._electrons - prefix.bit_count())

    def _lay_out(
        self,
        rank: int,
        by_worker: dict[int, list[_Panel]],
        pieces: list[tuple[int, ...]],
        starts: list[list[int]],
    ) -> Transfer:
        """Adds a round's rows to both tables. A peer's pieces lie in order of panel and prefix."""
        lent, borrowed = Counter[int](), Counter[int]()
        wanted, given = [], []
        for panel in by_worker[rank]:
            starts.append([0] * (1 << len(self._side.global_axes)) + [panel.live])
            other = panel.prefix << self._other.prefix_shift
            for prefix in self._prefixes:
                owner = self._owners[other | (prefix << self._side.prefix_shift)]
                wanted.append((starts[-1], prefix, owner, borrowed[owner]))
                borrowed[owner] += self._doubles(prefix)
        for worker, panels in by_worker.items():
            for prefix, piece in chain.from_iterable(map(self._pieces_of, panels)):
                given.append((piece, worker, lent[worker]))
                lent[worker] += self._doubles(prefix)
        transfer = Transfer.of(lent, borrowed)
        for own_starts, prefix, owner, offset in wanted:
            own_starts[prefix] = transfer.borrowed[owner].start + offset
        pieces += [(*piece, transfer.lent[worker].start + at) for piece, worker, at in given]
        return transfer

    def _pieces_of(self, panel: _Panel) -> Iterator[tuple[int, tuple[int, ...]]]:
        """This rank's, in order of prefix: each with its row of the table, up to its offset."""
        matrices = self._matrices.get(panel[:2], [])
        for matrix in sorted(matrices, key=self._side.prefix_of):
            prefix = self._side.prefix_of(matrix)
            occupied = mask_of(self._other.global_axes[bit] for bit in members_of(panel.prefix))
            extent = matrix.offset, matrix.width, matrix.height * matrix.width
            yield prefix, (*extent, *self._ones(matrix), prefix, occupied, *panel[2:])
