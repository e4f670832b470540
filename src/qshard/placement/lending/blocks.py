"""The blocks of a stop that psi is lent to, and the pieces of them that each shard holds."""

from math import comb
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.lent import CountedModes
from qshard.arrays import Ints
from qshard.numerics.bit_tables import bit_counts, deposit_bits, extract_bits, subset_table
from qshard.numerics.gf2 import units
from qshard.state.layout import Layout, bits_of, members_of
from qshard.state.ownership import Ownership

NEAR_BITS = 15
"""Doubles that differ only in these bits of their index are fetched from memory together."""


def string_count(modes: int, first: int, last: int) -> int:
    """Count the strings of so many modes with every second count from the first to the last."""
    return sum(comb(modes, count) for count in range(first, last + 1, 2))


def string_counts(side: CountedModes) -> list[int]:
    """Return the length of each group of a side's strings."""
    return [string_count(side.modes.bit_count(), *group) for group in side.groups]


def largest_block(rows: CountedModes, columns: CountedModes) -> int:
    """Count its doubles."""
    return max(string_counts(rows)) * max(string_counts(columns))


class BlockSide:
    """The rows or the columns of a stop's blocks, in a layout.

    A block orders its strings by their global bits, then by their count, and then by their index.
    So each shard holds a rectangle of it. The tables are by group of counts and by shard.
    """

    def __init__(self, side: CountedModes, layout: Layout, ownership: Ownership) -> None:
        self.bits, self._shard_bits = bits_of(side.modes, layout), ownership.shard_bits
        self._local = self.bits & (1 << self._shard_bits) - 1
        self._global = members_of(self.bits >> self._shard_bits)
        size = self._local.bit_count()
        ones = bit_counts(np.arange(1 << len(self._global)))
        firsts, lasts = np.array(side.groups).T[..., None] - ones
        self._firsts = _strings_before(size, firsts)
        self._lengths = _strings_before(size, lasts + 2) - self._firsts
        self.parities: Ints = np.array(side.groups)[:, 0] % 2
        self._of_shards = extract_bits(np.arange(ownership.shards), self._global)
        self.sizes: Ints = self._lengths.sum(axis=1)

    def lengths(self, groups: Ints, shards: Ints) -> Ints:
        """Count the strings of these groups that these shards hold."""
        return self._look_up(self._lengths, groups, shards)

    def firsts(self, groups: Ints, shards: Ints) -> Ints:
        """Return where they begin among the `offsets`."""
        return self._look_up(self._firsts, groups, shards)

    def places(self, groups: Ints, shards: Ints) -> Ints:
        """Return where they begin in their block."""
        return self._look_up(self._lengths.cumsum(axis=1) - self._lengths, groups, shards)

    def _look_up(self, table: Ints, groups: Ints, shards: Ints) -> Ints:
        entries: Ints = table[groups, self._of_shards[shards]]
        return entries

    def offsets(self) -> Ints:
        """List the local strings by their count, even ones first, each as its offset in a shard."""
        offsets = subset_table(units(self._local))
        counts = bit_counts(offsets)
        return offsets[np.lexsort((counts, counts % 2))]

    def indices(self, group: int, offsets: Ints) -> Ints:
        """List a group's strings in their block's order, each as a physical index."""
        firsts, ends = self._firsts[group], self._firsts[group] + self._lengths[group]
        prefixes = deposit_bits(np.arange(len(firsts)), self._global) << self._shard_bits
        ranges = zip(prefixes.tolist(), firsts.tolist(), ends.tolist(), strict=True)
        return np.concatenate([prefix | offsets[first:end] for prefix, first, end in ranges])


def _strings_before(modes: int, counts: Ints) -> Ints:
    """Return where the strings of each count would begin among the `offsets`."""
    below = np.array([string_count(modes, count % 2, count - 2) for count in range(modes + 3)])
    inside = np.minimum(np.maximum(counts, counts % 2), modes + 2 - (counts + modes) % 2)
    places: Ints = below[inside] + counts % 2 * string_count(modes, 0, modes)
    return places


class BlockList(NamedTuple):
    """Some blocks of a stop, with an entry for each in every array."""

    fixed: Ints
    """The physical index of its corner: the value of the bits outside both sides."""
    row_groups: Ints
    column_groups: Ints
    tops: Ints
    bottoms: Ints
    """Only the rows from the top up to the bottom are meant. They are all unless it is spread."""

    def taken(self, chosen: Ints | slice) -> "BlockList":
        return BlockList(*(array[chosen] for array in self))


class StopBlocks:
    """A stop's blocks, on the shards of a placement."""

    def __init__(
        self, rows: CountedModes, columns: CountedModes, layout: Layout, ownership: Ownership
    ) -> None:
        self.rows, self.columns = (BlockSide(side, layout, ownership) for side in (rows, columns))
        self._fixed = (1 << len(layout)) - 1 & ~self.rows.bits & ~self.columns.bits
        self._shard_bits = ownership.shard_bits
        self._rank_bits = self._shard_bits + (ownership.shards // ownership.ranks).bit_length() - 1
        self._fixed_global = members_of(self._fixed >> self._shard_bits)
        self.families = extract_bits(np.arange(ownership.shards), self._fixed_global)
        """For each shard. Those of one family hold the same blocks between them."""
        self.is_cut_by_rows = (
            self.rows.bits & -self.rows.bits > self.columns.bits & -self.columns.bits
        )
        """Whether the columns have the lowest bit, so that a row's blocks share cache lines."""

    def sizes(self, blocks: BlockList) -> Ints:
        """Count each block's doubles."""
        return (blocks.bottoms - blocks.tops) * self.columns.sizes[blocks.column_groups]

    def parities(self, blocks: BlockList, row_spin: int) -> tuple[Ints, Ints]:
        """Return each block's parities of electrons: on these bits of the rows, and the columns."""
        of_rows = (bit_counts(blocks.fixed & row_spin) + self.rows.parities[blocks.row_groups]) % 2
        return of_rows, self.columns.parities[blocks.column_groups]

    def families_of(self, blocks: BlockList) -> Ints:
        return extract_bits(blocks.fixed >> self._shard_bits, self._fixed_global)

    def in_order(self) -> BlockList:
        """List all blocks so that any long run of them is spread evenly over the ranks.

        Every second count holds half of each shard, and every fourth about a quarter.
        """
        local = self._fixed & (1 << self._rank_bits) - 1
        far = subset_table(units(local & ~NEAR_BITS))
        near = subset_table(units(self._fixed & ~local) + units(local & NEAR_BITS))
        groups = [_far_apart(len(side.sizes)) for side in (self.rows, self.columns)]
        step = 1 if self.is_cut_by_rows else -1
        far, *groups, near = map(np.ravel, np.meshgrid(far, *groups[::step], near, indexing="ij"))
        rows, columns = groups[::step]
        return BlockList(far | near, rows, columns, np.zeros_like(rows), self.rows.sizes[rows])

    def row_pieces(self, blocks: BlockList, shards: Ints) -> tuple[Ints, Ints, Ints]:
        """Return for the rows that each shard holds of each block: where they begin among the
        offsets, where they begin after the block's top, and how many they are."""
        places = self.rows.places(blocks.row_groups, shards)
        ends = places + self.rows.lengths(blocks.row_groups, shards)
        tops, bottoms = (own.clip(blocks.tops, blocks.bottoms) for own in (places, ends))
        firsts = self.rows.firsts(blocks.row_groups, shards) + tops - places
        return firsts, tops - blocks.tops, bottoms - tops

    def piece_sizes(self, blocks: BlockList, shards: Ints) -> Ints:
        """Count the doubles that each shard holds of each block. The two are broadcast together."""
        heights = self.row_pieces(blocks, shards)[2]
        sizes = heights * self.columns.lengths(blocks.column_groups, shards)
        return np.where(self.families_of(blocks) == self.families[shards], sizes, 0)

    def held(self, blocks: BlockList) -> Ints:
        """Count the doubles that each shard holds of all these whole blocks together."""
        shape = 1 << len(self._fixed_global), len(self.rows.sizes), len(self.columns.sizes)
        counts, shards = np.zeros(shape, np.int64), np.arange(len(self.families))[:, None]
        np.add.at(counts, (self.families_of(blocks), blocks.row_groups, blocks.column_groups), 1)
        heights = self.rows.lengths(np.arange(shape[1]), shards)
        widths = self.columns.lengths(np.arange(shape[2]), shards)
        held: Ints = np.einsum("src,sr,sc->s", counts[self.families], heights, widths)
        return held


def _far_apart(count: int) -> Ints:
    """Order numbers by their lowest bit, then by the next, and so on."""
    return np.array(sorted(range(count), key=lambda number: f"{number:08b}"[::-1]))
