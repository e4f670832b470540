"""Which blocks go to which ranks in a remap or a stream. Pure functions of the ownership."""

from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.exchange.primitive import Exchange
from qshard.kernels.movement.submatrices import (
    ADDRESS,
    DOUBLES,
    HEADER_WORDS,
    RECORD_WORDS,
    START,
    STRIDE,
    SUBMATRICES,
)
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import deposit_bits, extract_bits, subset_table
from qshard.numerics.checksums import checked_cache
from qshard.state.layout import mask_of, members_of
from qshard.state.ownership import Ownership
from qshard.state.shard_format import Blocks
from qshard.state.slices import Piece

Swaps = tuple[tuple[int, int], ...]
"""Pairs of a local and a global bit of the physical index."""


class ShardPairs(NamedTuple):
    """Shards that exchange blocks. Each array has a row for this rank's, and one for the others."""

    peers: Ints
    """For each pair, who owns the other shard."""
    prefixes: Ints
    offsets: Ints
    """In their owners' vectors."""

    def blocks(self, side: int, swaps: Swaps, ownership: Ownership, piece: Piece) -> Blocks:
        """What one side's shards give, with offsets counted from the start of their vectors."""
        lows = [low for low, _ in swaps]
        assert ownership.sector or not piece.fixed & mask_of(lows), "a piece fixes a swapped bit"
        highs = [high - ownership.shard_bits for _, high in swaps]
        values = deposit_bits(extract_bits(self.prefixes[1 - side], highs), lows)
        blocks = ownership.format.blocks(self.prefixes[side], mask_of(lows), values, piece)
        return blocks._replace(offsets=blocks.offsets + self.offsets[side, blocks.owners])


@checked_cache(32)
def shard_pairs(
    global_mask: int, ownership: Ownership, rank: int, crossed: Swaps = ()
) -> tuple[ShardPairs, ShardPairs]:
    """The pairs that differ only in these bits of their prefixes: with other ranks, and within.

    The first go by peer, in XOR order, and then in an order on which the peer agrees.
    In a shard's partners, each of the `crossed` pairs of bits has changed places as well.
    """
    shard_format, (owners, offsets) = ownership.format, shard_places(ownership)
    distances = subset_table([1 << bit for bit in members_of(global_mask)])
    own = np.array(ownership.shards_of(rank), np.int64)
    prefixes = shard_format.prefixes_of(own)
    for low, high in crossed:
        prefixes = prefixes ^ ((prefixes >> low ^ prefixes >> high) & 1) * (1 << low | 1 << high)
    others = shard_format.shards_with((prefixes[:, None] ^ distances).ravel())
    shards = np.stack([np.repeat(own, len(distances)), others])
    shards = shards[:, (others >= 0) & (others != shards[0])]
    order = np.lexsort((shards.max(axis=0), shards.min(axis=0), owners[shards[1]] ^ rank))
    shards = shards[:, order]
    is_away = owners[shards[1]] != rank
    away, within = (
        ShardPairs(owners[each[1]], shard_format.prefixes_of(each), offsets[each])
        for each in (shards[:, is_away], shards[:, ~is_away & (shards[0] < shards[1])])
    )
    return away, within


@checked_cache(4)
def shard_places(ownership: Ownership) -> tuple[Ints, Ints]:
    """List each shard's owner, and its offset in the owner's vectors."""
    owners, offsets = np.zeros((2, ownership.shards), np.int64)
    for rank in range(ownership.ranks):
        own = ownership.shard_offsets(rank)
        owners[list(own)], offsets[list(own)] = rank, list(own.values())
    return owners, offsets


class RemapSchedule(NamedTuple):
    """One rank's part in one piece of a remap of given vectors."""

    exchange: Exchange
    own_blocks: tuple[Ints, Ints]
    """Those that change places within this rank."""
    own_rows: int
    patches: Ints | None = None
    """Of a spin swap: the submatrices that are first transposed where they lie."""

    @property
    def nbytes(self) -> int:
        exchange = self.exchange
        tables = exchange.jobs, exchange.sources, exchange.partners, *self.own_blocks
        return sum(table.nbytes for table in (*tables, self.patches) if table is not None)


def schedule_remap(
    swaps: Swaps,
    ownership: Ownership,
    rank: int,
    piece: Piece,
    starts: Ints,
    peer_starts: Ints | None = None,
) -> RemapSchedule:
    """Each shard keeps one of its 2^len(swaps) parts, and swaps the rest with as many shards.

    `starts` has the addresses of the vectors. `peer_starts` has a row of them for each rank, if
    they are in the arena. A full vector may also swap two global bits.
    """
    bits = ownership.shard_bits
    assert len({bit for swap in swaps for bit in swap}) == 2 * len(swaps)
    assert all(max(low + 1, bits) <= high < bits + ownership.global_bits for low, high in swaps)
    most_peers = _most_shards(ownership) * ((1 << len(swaps)) - 1)
    crossed = tuple((low - bits, high - bits) for low, high in swaps if low >= bits)
    swaps = tuple((low, high) for low, high in swaps if low < bits)
    away, within = shard_pairs(mask_of(high - bits for _, high in swaps), ownership, rank, crossed)
    blocks = away.blocks(0, swaps, ownership, piece)
    peers = away.peers[blocks.owners]
    jobs, words = lay_out(peers, len(starts) * blocks.doubles)
    ours, partners = table_of(blocks, starts, words), None
    if peer_starts is not None:
        partners = table_of(away.blocks(1, swaps, ownership, piece), peer_starts[peers], words)
    doubles = len(starts) * len(piece.values) * ownership.stored_doubles >> piece.fixed.bit_count()
    exchange = Exchange(
        jobs,
        sources=ours,
        targets=ours,
        mask=blocks.masks[0] if blocks.shapes is None else SUBMATRICES,
        most_peers=most_peers,
        volume_rows=doubles // (LANES * ownership.ranks),
        partners=partners,
    )
    these, those = (within.blocks(side, swaps, ownership, piece) for side in (0, 1))
    jobs, words = lay_out(np.full(len(these.owners), rank), len(starts) * these.doubles)
    own_blocks = table_of(these, starts, words), table_of(those, starts, words)
    return RemapSchedule(exchange, own_blocks, int(jobs[:, 2].sum()))


def lay_out(peers: Ints, doubles: Ints) -> tuple[Ints, Ints]:
    """Put blocks end to end, but start a new row for each peer. A peer's must be consecutive.

    Returns the jobs, and the number of each block's first word.
    """
    is_first = np.diff(peers, prepend=-1) != 0
    firsts, job_of = np.flatnonzero(is_first), is_first.cumsum() - 1
    before = np.concatenate([[0], doubles.cumsum()])
    rows = -(-np.diff(before[[*firsts.tolist(), -1]]) // LANES)
    stops = rows.cumsum()
    words = before[:-1] + (LANES * (stops - rows) - before[firsts])[job_of]
    return np.column_stack([peers[firsts], stops - rows, stops]), words


def table_of(blocks: Blocks, starts: Ints, words: Ints) -> Ints:
    """List each block in each of the vectors, as kernels take them."""
    addresses = blocks.offsets[:, None] + starts
    if blocks.shapes is None:
        return addresses.ravel()
    doubles = blocks.doubles[:, None]
    words = words[:, None] + doubles * np.arange(addresses.shape[1])
    table = np.empty(HEADER_WORDS + RECORD_WORDS * addresses.size, np.int64)
    table[:HEADER_WORDS] = blocks.masks
    records = table[HEADER_WORDS:].reshape(*addresses.shape, RECORD_WORDS)
    records[..., START], records[..., DOUBLES] = words, doubles
    records[..., ADDRESS], records[..., STRIDE:] = addresses, blocks.shapes[:, None]
    return table


def block_offsets(ownership: Ownership, rank: int, block_bits: int) -> dict[int, int]:
    """Where each of the rank's blocks lies in its vectors, by physical index."""
    bits = ownership.shard_bits
    within = range(0, 1 << bits, 1 << block_bits)
    shards = enumerate(ownership.shards_of(rank))
    return {(shard << bits) | at: (place << bits) | at for place, shard in shards for at in within}


def stream_pairs(
    ownership: Ownership, rank: int, block_bits: int, flip: int
) -> Iterator[tuple[int, int]]:
    """Each own block with its partner, by physical index. Two own blocks are listed once.

    All ranks follow one order of the pairs, so none can deadlock. It goes by the lower block's
    place in a stretch as long as a rank's vector, so that all ranks are busy at once.
    """
    flip = (flip >> block_bits) << block_bits
    own = block_offsets(ownership, rank, block_bits)
    stretch = 1 << ((_most_shards(ownership) - 1).bit_length() + ownership.shard_bits)
    lower = {min(block, block ^ flip) for block in own}
    for block in sorted(lower, key=lambda block: (block % stretch, block)):
        yield (block, block ^ flip) if block in own else (block ^ flip, block)


@lru_cache(4)
def _most_shards(ownership: Ownership) -> int:
    return int(np.diff(ownership.bounds).max())
