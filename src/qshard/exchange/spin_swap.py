"""Which blocks go to which ranks when a square sector is transposed.

The matrix is cut into *patches*: submatrices whose rows, and whose columns, differ only in their
lowest few bits. A patch is named by its other row bits and its other column bits, and changes
places with the patch that has these two the other way round. Both hold equally many doubles. So
once each has been transposed within its own words, they are exchanged like the blocks of a remap.
"""

import numpy as np

from qshard.arrays import Ints
from qshard.exchange.primitive import Exchange
from qshard.exchange.schedule import RemapSchedule, lay_out, shard_places, table_of
from qshard.kernels.movement.submatrices import SUBMATRICES
from qshard.kernels.movement.transposition import MOST_SIDE_BITS
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import bit_counts, subset_table
from qshard.numerics.gf2 import units
from qshard.state.ownership import Ownership
from qshard.state.shard_format import Blocks
from qshard.state.slices import Piece
from qshard.state.strings import BINOMIALS


def schedule_spin_swap(
    ownership: Ownership, rank: int, piece: Piece, starts: Ints, peer_starts: Ints | None = None
) -> RemapSchedule:
    """As `schedule_remap`. The piece must be its own transposition."""
    patches = _Patches(ownership, piece)
    own = patches.of_rank(rank)
    peers = patches.owners(own[::-1])

    def tables(names: Ints, peers: Ints, theirs: Ints | None) -> tuple[Ints, Ints, Ints | None]:
        """The jobs, these patches, and their partners if the vectors of those are known."""
        blocks = patches.blocks(names)
        jobs, words = lay_out(peers[blocks.owners], len(starts) * blocks.doubles)
        ours = table_of(blocks, starts, words)
        if theirs is None:
            return jobs, ours, None
        return jobs, ours, table_of(patches.blocks(names[::-1]), theirs[blocks.owners], words)

    rows, columns = np.where(rank < peers, own, own[::-1])
    away = np.lexsort((columns, rows, peers ^ rank))[np.count_nonzero(peers == rank) :]
    theirs = None if peer_starts is None else peer_starts[peers[away]]
    jobs, ours, partners = tables(own[:, away], peers[away], theirs)
    doubles = len(starts) * len(piece.values) * ownership.stored_doubles >> piece.fixed.bit_count()
    volume_rows = doubles // (LANES * ownership.ranks)
    exchange = Exchange(
        jobs, ours, ours, SUBMATRICES, ownership.ranks - 1, volume_rows, partners=partners
    )
    within = np.flatnonzero((peers == rank) & (own[0] < own[1]))
    jobs, these, those = tables(own[:, within], peers[within], np.tile(starts, (len(within), 1)))
    assert those is not None
    every = tables(own, np.zeros_like(peers), None)[1]
    return RemapSchedule(exchange, (these, those), int(jobs[:, 2].sum()), every)


class _Patches:
    """Those of one piece. Lists of them have a row for each part of their names."""

    def __init__(self, ownership: Ownership, piece: Piece) -> None:
        assert ownership.sector
        self._ownership, self._stored, self._piece = ownership, ownership.sector, piece
        stored, fixed = self._stored, piece.fixed & ownership.sector.column_mask
        assert piece.fixed == fixed | fixed << stored.column_bits
        [(self._ones, _)] = stored.counts
        free = ~fixed & ((1 << min(stored.row_bits, stored.column_bits)) - 1)
        self._mask = sum(units(free)[:MOST_SIDE_BITS])

    def of_rank(self, rank: int) -> Ints:
        stored, names = self._stored, []
        for prefix in map(stored.prefix, self._ownership.shards_of(rank)):
            row_prefix, column_prefix = divmod(prefix, 1 << stored.global_column_bits)
            rows = self._names(row_prefix, stored.row_bits)
            columns = self._names(column_prefix, stored.column_bits)
            names.append(np.reshape(np.meshgrid(rows, columns, indexing="ij"), (2, -1)))
        every = np.concatenate(names, axis=1)
        rows, columns = every & self._piece.fixed & stored.column_mask
        chosen: Ints = every[:, np.isin(rows << stored.column_bits | columns, self._piece.values)]
        return chosen

    def owners(self, names: Ints) -> Ints:
        owners: Ints = shard_places(self._ownership)[0][self._shards(names)]
        return owners

    def blocks(self, names: Ints) -> Blocks:
        """One for each plane, with offsets counted from the start of their owners' vectors."""
        stored, numbers = self._stored, np.repeat(np.arange(names.shape[1]), self._stored.planes)
        names, bits = names[:, numbers], np.array([[stored.row_bits], [stored.column_bits]])
        values, ones = names & ((1 << bits) - 1), self._ones - bit_counts(names)
        heights, strides = BINOMIALS[bits, ones + bit_counts(values)]
        sides = BINOMIALS[self._mask.bit_count(), ones]
        offsets = shard_places(self._ownership)[1][self._shards(names)]
        offsets += np.arange(len(numbers)) % stored.planes * heights * strides
        shapes = np.column_stack([strides, sides[1], values[0], ones[0], values[1], ones[1]])
        return Blocks((self._mask, self._mask), numbers, offsets, sides.prod(axis=0), shapes)

    def _names(self, prefix: int, local_bits: int) -> Ints:
        """On one side of a shard."""
        names = prefix << local_bits | subset_table(units(((1 << local_bits) - 1) & ~self._mask))
        ones = self._ones - bit_counts(names)
        found: Ints = names[(ones >= 0) & (ones <= self._mask.bit_count())]
        return found

    def _shards(self, names: Ints) -> Ints:
        stored, (rows, columns) = self._stored, names
        row_prefixes = rows >> stored.row_bits << stored.global_column_bits
        return stored.shards_with(row_prefixes | columns >> stored.column_bits)
