"""How much each rank sends when shards trade with each other in a given pattern."""

from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.numerics.bit_tables import bit_counts
from qshard.placement.costs import UNROUNDED_SHARE
from qshard.state.ownership import Ownership
from qshard.state.strings import BINOMIALS


class Transmission(NamedTuple):
    """What one remap or pass sends."""

    volumes: Floats
    """By rank."""
    peers: int
    rounds: int = 1
    """So often a rank sends each peer a message, and waits for the answers."""
    share: float = UNROUNDED_SHARE
    """What TCP carries of the volumes. See `packed_share` for values on a grid."""
    is_turned: bool = False
    """Whether the values travel in another basis, which has none of the plan's zeros."""


class Routes:
    """Volumes are by rank, in units of the largest rank's part of one vector."""

    def __init__(self, ownership: Ownership, ranks_per_machine: int = 1) -> None:
        """Tabulate the shards' owners.

        With `ranks_per_machine`, only what leaves a machine is counted.
        """
        shards, start = range(ownership.shards), ownership.format.start
        self._prefixes = np.array([ownership.format.prefix(shard) for shard in shards])
        self._doubles = np.diff([*map(start, shards), ownership.stored_doubles])
        self._sizes, self._sector = self._doubles / ownership.most_doubles, ownership.sector
        self.owners = ownership.locate(np.array(shards))[0]
        self._machines = np.full(1 << ownership.global_bits, -1)
        """By prefix."""
        self._machines[self._prefixes] = self.owners // ranks_per_machine
        self._ranks, self._together = ownership.ranks, ranks_per_machine
        self.others = max(0, self._ranks - ranks_per_machine)
        """The ranks that a rank's traffic is counted to."""
        self._scatter = -(-ownership.shards // self._ranks) if ownership.sector else 1
        self._remaps: dict[int, Floats] = {}

    @cached_property
    def shards_beside(self) -> Ints:
        """Return a row for each rank with the shards of its machine, filled up with -1."""
        machines = self._machines[self._prefixes]
        order, counts = np.argsort(machines, kind="stable"), np.bincount(machines)
        table = np.full((len(counts), counts.max()), -1)
        table[np.arange(counts.max()) < counts[:, None]] = order
        return table[np.arange(self._ranks) // self._together]

    def peers(self, shards: int) -> int:
        """Count a rank's peers, if each shard trades with so many.

        Those of a sector have scattered owners.
        """
        return min(self.others, shards * self._scatter)

    def lent(self, vectors: int) -> Floats:
        """A rank lends all that it holds. With two vectors it returns an even share of results."""
        own = self._by_rank(np.ones(len(self._sizes)))
        volumes: Floats = (own + (vectors - 1) * own.mean()) * self.others / self._ranks
        return volumes

    def to_partners(self, flip: int) -> Floats:
        """Count what shards send to those whose prefixes differ in these bits, where they exist."""
        return self._by_rank(1.0 * self.are_apart(flip)[self._prefixes])

    def are_apart(self, flip: int) -> NDArray[np.bool_]:
        """Tell by prefix whether the shard that differs in these bits is on another machine."""
        theirs = self._machines[np.arange(len(self._machines)) ^ flip]
        apart: NDArray[np.bool_] = (theirs >= 0) & (theirs != self._machines)
        return apart

    def remap(self, swapped: int) -> Floats:
        """A shard splits among those whose prefixes differ from its own in these bits only."""
        if swapped not in self._remaps:
            kinds, blocks = self._blocks(swapped)
            homes = self._machines[self._prefixes] * len(self._machines) + (
                self._prefixes & ~swapped
            )
            home = np.unique(homes, return_inverse=True)[1]
            neighbours = np.zeros(blocks.shape, np.int64)
            np.add.at(neighbours, (home, kinds), 1)
            staying = (neighbours[home] * blocks).sum(axis=1)
            self._remaps[swapped] = self._by_rank(1 - staying / self._doubles)
        return self._remaps[swapped]

    @cached_property
    def spin_swap(self) -> Floats:
        """The highest bits of an amplitude's row and column say which shard it goes to."""
        stored = self._sector
        assert stored
        [(ones, _)], side = stored.counts, stored.row_bits + stored.global_row_bits
        low = min(stored.row_bits, stored.column_bits)
        highs = np.arange(1 << (side - low))
        highs = highs[bit_counts(highs) <= ones]
        strings = BINOMIALS[low][ones - bit_counts(highs)]
        as_rows = highs >> (stored.row_bits - low) << stored.global_column_bits
        as_columns = highs >> (stored.column_bits - low)
        leaving = np.zeros(len(self._machines), np.int64)
        for row, column, height in zip(as_rows, as_columns, strings, strict=True):
            here, there = row | as_columns, as_rows | column
            is_far = self._machines[here] != self._machines[there]
            np.add.at(leaving, here, stored.planes * height * strings * is_far)
        return self._by_rank(leaving[self._prefixes] / self._doubles)

    def _blocks(self, swapped: int) -> tuple[Ints, Ints]:
        """Each shard's kind, and the doubles in the block that it has for a shard of each kind.

        In a sector the kind is the number of ones in the swapped bits of each side.
        """
        if not (stored := self._sector):
            return np.zeros_like(self._prefixes), self._doubles[:, None] >> swapped.bit_count()
        columns, counts = (1 << stored.global_column_bits) - 1, np.array(stored.counts)
        kinds, strings = np.zeros_like(self._prefixes), []
        for side, bits, ones in zip(
            (~columns, columns), (stored.row_bits, stored.column_bits), counts.T, strict=True
        ):
            width = (swapped & side).bit_count()
            kinds = kinds * (width + 1) + bit_counts(self._prefixes & swapped & side)
            left = (
                ones
                - bit_counts(self._prefixes & side)[:, None]
                - np.arange(width + 1)[:, None, None]
            )
            table = BINOMIALS[bits - width][left] * (left >= 0)
            strings.append(stored.block_widths(width, left) if side == columns else table)
        blocks = stored.planes * np.einsum("asc,bsc->sab", *strings)
        return kinds, blocks.reshape(len(kinds), -1)

    def _by_rank(self, shares: Floats) -> Floats:
        return np.bincount(self.owners, shares * self._sizes).astype(np.float64)
