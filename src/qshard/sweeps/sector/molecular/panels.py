"""Which rank multiplies which panel in which round, and where the pieces lie in its buffer."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import chain, pairwise
from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.sector.molecular.pair_products import PANEL_ROW
from qshard.kernels.sector.molecular.same_tables import COUNT
from qshard.placement.streaming import Borrowing, borrowed_panels, borrowers
from qshard.state.layout import mask_of, members_of
from qshard.state.sector_format import Matrix
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.sector.borrowing import Transfer
from qshard.sweeps.sector.molecular.sides import LocalStrings, bound_sides, local_strings

_Matrices = dict[tuple[int, int], list[Matrix]]
"""The matrices of one rank, by the prefix and the local electrons of the other side."""


class _Panel(NamedTuple):
    """A panel whose lanes are the other side's local strings with one label and one prefix."""

    prefix: int
    ones: int
    first_lane: int
    live: int
    label: int
    """Of its own strings."""


class PanelSchedule(NamedTuple):
    """One rank's rounds. Offsets are in its buffer."""

    rounds: Ints
    pieces: Ints
    panels: Ints
    lanes: Ints
    transfers: list[Transfer]
    most_panels: int
    """In a round."""
    first_lanes: Ints
    """Of each of the `panels`, among the `lanes`."""


class PanelDealer:
    """Deals out the panels of the matrices that have a given number of electrons on one side.

    If that side has no global bits, each panel stays with its owner. Otherwise they go to all ranks
    in turn, in an order that takes about the same share of every shard in each round.
    """

    def __init__(self, binding: Binding, on_rows: bool, electrons: int) -> None:
        sides = bound_sides(binding)
        self._binding, self._on_rows, self._electrons = binding, on_rows, electrons
        self._side, self._other = sides[on_rows], sides[not on_rows]
        self._prefixes = self._side.prefixes(electrons)
        self.is_streamed = bool(self._side.global_axes) and binding.ownership.ranks > 1
        ones = tuple(sorted({electrons - k.bit_count() for k in self._prefixes}))
        self.strings, bounds = local_strings(
            self._side.local_labels, self._side.order, on_rows, ones
        )
        owners = np.repeat(np.arange(binding.ownership.ranks), np.diff(binding.ownership.bounds))
        self._owners = owners[binding.format.shard_of_prefix]
        self._spans = [
            {k: self._span(bounds, k, label) for k in self._prefixes}
            for label in range(self._side.order)
        ]
        """By a panel's label and a prefix: its piece's first string, and how many it has."""
        lengths = np.array([[count for _, count in each.values()] for each in self._spans])
        self.panel_doubles = PANEL_ROW * int(lengths.sum(axis=1).max())
        self.longest_piece = int(lengths.max())

    def borrowing(self, overlaps: bool) -> Borrowing:
        return borrowed_panels(self._binding.ownership, self._on_rows, self._electrons, overlaps)

    def schedule(self, rank: int, panels_a_round: int, part: Slice = WHOLE) -> PanelSchedule:
        """The slice is given in the local bits of the other side."""
        ownership = self._binding.ownership
        matrices: _Matrices = defaultdict(list)
        for each in ownership.matrices_of(rank):
            (ones, other_ones), prefix = self._ones(each), self._side.prefix_of(each)
            if ones + prefix.bit_count() == self._electrons:
                matrices[self._other.prefix_of(each), other_ones].append(each)
        lanes, panels = self._panels(part, matrices)
        workers = range(ownership.ranks) if self.is_streamed else [rank]
        count = -(-len(panels) // (len(workers) * panels_a_round))
        step = len(workers) * -(-len(panels) // (len(workers) * max(1, count)))
        rounds, pieces, starts, transfers = [], list[tuple[int, ...]](), list[list[int]](), []
        first_lanes = list[int]()
        turns = borrowers(ownership, step // len(workers)) if self.is_streamed else (rank,) * step
        for first in range(0, len(panels), step or 1):
            by_worker: dict[int, list[_Panel]] = {worker: [] for worker in workers}
            for worker, panel in zip(turns, panels[first : first + step], strict=False):
                by_worker[worker].append(panel)
            before = len(pieces), len(starts)
            first_lanes += (panel.first_lane for panel in by_worker[rank])
            transfers.append(self._lay_out(rank, matrices, by_worker, pieces, starts))
            rounds.append((before[0], len(pieces), before[1], len(starts)))
        return PanelSchedule(
            np.array(rounds, np.int64).reshape(-1, 4),
            np.array(pieces, np.int64).reshape(-1, 10),
            np.array(starts, np.int64).reshape(-1, (1 << len(self._side.global_axes)) + 2),
            lanes.table,
            transfers,
            max(Counter(turns).values(), default=0),
            np.array(first_lanes, np.int64),
        )

    def _ones(self, matrix: Matrix) -> tuple[int, int]:
        """Count a matrix's ones in the side's local bits, and in the other side's."""
        if self._on_rows:
            return matrix.row_ones, matrix.column_ones
        return matrix.column_ones, matrix.row_ones

    def _span(self, bounds: dict[int, list[int]], prefix: int, label: int) -> tuple[int, int]:
        own = bounds[self._electrons - prefix.bit_count()][label ^ self._side.label_of(prefix) :]
        return own[0], own[1] - own[0]

    def _panels(self, part: Slice, matrices: _Matrices) -> tuple[LocalStrings, list[_Panel]]:
        stored, other = self._binding.format, self._other
        counts = stored.counts if self._on_rows else [k[::-1] for k in stored.counts]
        held = [
            (prefix, electrons - prefix.bit_count())
            for own, electrons in counts
            if own == self._electrons
            for prefix in other.prefixes(electrons)
        ]
        every = tuple(sorted({ones for _, ones in held}))
        lanes = local_strings(other.local_labels, other.order, not self._on_rows, every, part)
        room, panels = PANEL_ROW // stored.planes, []
        for prefix, ones in held if self.is_streamed else matrices:
            for label, (start, end) in enumerate(pairwise(lanes.bounds[ones])):
                own = stored.irrep ^ other.label_of(prefix) ^ label
                for first in range(start, end, room):
                    panel = _Panel(prefix, ones, first, min(room, end - first), own)
                    panels.append(((first - start + room / 2) / (end - start), panel))
        return lanes, [panel for _, panel in sorted(panels)]

    def _lay_out(
        self,
        rank: int,
        matrices: _Matrices,
        by_worker: dict[int, list[_Panel]],
        pieces: list[tuple[int, ...]],
        starts: list[list[int]],
    ) -> Transfer:
        """Adds a round's rows to both tables. A peer's pieces lie in order of panel and prefix."""
        lent, borrowed = Counter[int](), Counter[int]()
        wanted, given = [], []
        for panel in by_worker[rank]:
            starts.append([0] * (1 << len(self._side.global_axes)) + [panel.live, panel.label])
            other = panel.prefix << self._other.prefix_shift
            for prefix in self._prefixes:
                owner = int(self._owners[other | (prefix << self._side.prefix_shift)])
                wanted.append((starts[-1], prefix, owner, borrowed[owner]))
                borrowed[owner] += PANEL_ROW * self._spans[panel.label][prefix][1]
        for worker, panels in by_worker.items():
            for piece in chain.from_iterable(self._pieces_of(panel, matrices) for panel in panels):
                given.append((piece, worker, lent[worker]))
                lent[worker] += PANEL_ROW * piece[COUNT]
        transfer = Transfer.of(lent, borrowed)
        for own_starts, prefix, owner, offset in wanted:
            own_starts[prefix] = transfer.borrowed[owner].start + offset
        pieces += [(*piece, transfer.lent[worker].start + at) for piece, worker, at in given]
        return transfer

    def _pieces_of(self, panel: _Panel, matrices: _Matrices) -> Iterator[tuple[int, ...]]:
        """List this rank's pieces in order of prefix, as rows of the table up to their offsets."""
        own = matrices.get(panel[:2], [])
        for matrix in sorted(own, key=self._side.prefix_of):
            prefix = self._side.prefix_of(matrix)
            occupied = mask_of(self._other.global_axes[bit] for bit in members_of(panel.prefix))
            extent = matrix.offset, matrix.width, matrix.height * matrix.width
            span = self._spans[panel.label][prefix]
            yield *extent, *span, prefix, occupied, panel.first_lane, panel.live
