"""How amplitudes are laid out in shards, and how large each shard is.

Every amplitude has a *physical index*, whose bits the layout assigns to axes. Its lowest
`shard_bits` bits are local, and the others are the *prefix* that names its shard. The *stored
array* is all shards one after another, and a format says where an index lies in it.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple, Protocol

import numpy as np

from qshard.arrays import Ints
from qshard.numerics.bit_tables import deposit_bits
from qshard.state.layout import Layout
from qshard.state.slices import Piece

GRID_COLUMN_BITS = 12


class Grid(NamedTuple):
    """Rows of a shard that hold the same columns.

    The double at `starts[i] + j` has the physical index `rows[i] | columns[j]`.
    """

    starts: Ints
    """From the start of the shard, ascending."""
    rows: Ints
    columns: Ints

    def relabelled(self, places: Sequence[int]) -> "Grid":
        """Move bit b of each index to bit `places[b]`. A layout gives logical indices."""
        return Grid(
            self.starts, deposit_bits(self.rows, places), deposit_bits(self.columns, places)
        )

    def shifted(self, offset: int) -> "Grid":
        return self._replace(starts=self.starts + offset)


class Blocks(NamedTuple):
    """Parts of shards that a remap exchanges. See `kernels.movement` for how they are walked."""

    masks: tuple[int, ...]
    """The local bits that vary within a block: one mask, or a sector's for rows and columns."""
    owners: Ints
    """For each block, the place of its shard in the list that was asked about, ascending."""
    offsets: Ints
    """From the start of its shard. For a sector, that of the matrix of which it is a part."""
    doubles: Ints
    shapes: Ints | None = None
    """For a sector: the rest of each one's record in a table of submatrices."""


class ShardFormat(Protocol):
    """`FullFormat` or `SectorFormat`. Shards are numbered by their place in the stored array."""

    def start(self, shard: int) -> int:
        """Find where the shard starts in the stored array, in doubles.

        The next starts where it ends.
        """

    def prefix(self, shard: int) -> int:
        """The value of the global bits in the shard."""

    def padded(self, doubles: int) -> int:
        """The length of a vector in memory that holds so many stored doubles."""

    def grids(self, shard: int, layout: Layout, most_rows: int | None = None) -> Iterator[Grid]:
        """Together they hold each double of the shard once, but for padding.

        `most_rows` bounds each one's rows of amplitudes, and so the memory that listing them takes.
        """

    def find(self, indices: Ints, layout: Layout, starts: Ints) -> Ints:
        """Find each physical index's offset in a vector, or -1.

        Each shard `starts` there, or at -1.
        """

    def prefixes_of(self, shards: Ints) -> Ints:
        """`prefix` for many shards."""

    def shards_with(self, prefixes: Ints) -> Ints:
        """-1 where there is none."""

    def blocks(self, prefixes: Ints, swapped: int, values: Ints, piece: Piece) -> Blocks:
        """The part of the piece, in each of these shards, with its value in the bits `swapped`.

        Two shards that exchange these bits give blocks of the same shapes in the same order.
        """


class FullFormat(NamedTuple):
    """The format in which every amplitude is stored, at its physical index."""

    shard_bits: int

    def start(self, shard: int) -> int:
        return shard << self.shard_bits

    def prefix(self, shard: int) -> int:
        return shard

    def padded(self, doubles: int) -> int:
        return doubles

    def grids(self, shard: int, layout: Layout, most_rows: int | None = None) -> Iterator[Grid]:
        width, doubles = 1 << min(self.shard_bits, GRID_COLUMN_BITS), 1 << self.shard_bits
        length = most_rows * width if most_rows else doubles
        for first in range(0, doubles, length):
            starts = np.arange(first, min(first + length, doubles), width)
            yield Grid(starts, starts + self.start(shard), np.arange(width))

    def find(self, indices: Ints, layout: Layout, starts: Ints) -> Ints:
        first = starts[indices >> self.shard_bits]
        return np.where(first < 0, -1, first + (indices & ((1 << self.shard_bits) - 1)))

    def prefixes_of(self, shards: Ints) -> Ints:
        return shards

    def shards_with(self, prefixes: Ints) -> Ints:
        return prefixes

    def blocks(self, prefixes: Ints, swapped: int, values: Ints, piece: Piece) -> Blocks:
        """A block of fewer than 8 doubles counts as 8."""
        mask = ((1 << self.shard_bits) - 1) & ~swapped & ~piece.fixed
        owners = np.repeat(np.arange(len(prefixes)), len(piece.values))
        offsets = (values[:, None] | np.array(piece.values)).ravel()
        return Blocks((mask,), owners, offsets, np.full(len(owners), max(8, 1 << mask.bit_count())))
