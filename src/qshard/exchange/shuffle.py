"""Permuting the local bits of the index, in place."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.exchange.primitive import addresses_of
from qshard.kernels.movement.tiles import permute_tiles
from qshard.kernels.team import Team
from qshard.numerics.bit_tables import subset_table
from qshard.numerics.checksums import checked_cache
from qshard.state.layout import Layout, members_of
from qshard.state.slices import WHOLE, Slice

_FEWEST_TILE_BITS = 9  # the old lanes, the new lanes, and three bits to stand in for them
_USUAL_TILE_BITS = 15
_MOST_TILE_BITS = 16
RUN_BITS = 6  # shorter runs than this waste memory bandwidth
_NON_TEMPORAL_DOUBLES = 1 << 22  # so many leave the cache anyway

Moves = tuple[int, ...]
"""The bit to which each bit goes."""


class _TileMove(NamedTuple):
    """The tables of one call of `permute_tiles`, which is one trip through memory."""

    inward: Ints
    outward: Ints
    outer: Ints


def shuffle(
    vectors: Sequence[Floats],
    before: Layout,
    after: Layout,
    shard_bits: int,
    team: Team,
    part: Slice = WHOLE,
) -> None:
    """Bring whole shards from one layout to another that has the same global axes.

    This takes one trip through memory, or two if the lowest bits are on very long cycles.
    The bits that a `part` fixes must stay in place, lie above `RUN_BITS`, and leave 9 others.
    """
    if before == after:
        return
    assert before[shard_bits:] == after[shard_bits:], "a shuffle cannot move global axes"
    moves = tuple(after.index(axis) for axis in before[:shard_bits])
    if shard_bits < _FEWEST_TILE_BITS:
        targets = subset_table([1 << bit for bit in moves], np.add)
        for vector in vectors:
            rows = vector.reshape(-1, len(targets))
            rows[:, targets] = rows.copy()
        return
    starts = np.arange(part.value, len(vectors[0]), 1 << shard_bits)
    shards = (addresses_of(vectors)[:, None] + starts).ravel()
    doubles = (len(vectors) * len(vectors[0])) >> part.bits
    threads, non_temporal = (
        max(1, doubles >> 16),
        doubles >= _NON_TEMPORAL_DOUBLES and not (shards % 8).any(),
    )
    for move in _plan(moves, part.fixed):
        scratch = addresses_of(list(team.scratch(2 << (shard_bits - part.bits - len(move.outer)))))
        team.run(permute_tiles, shards, *move, scratch, non_temporal, threads=threads)


@checked_cache(256)
def _plan(moves: Moves, fixed: int) -> list[_TileMove]:
    if _FEWEST_TILE_BITS <= len(_tile(moves, fixed)) <= _MOST_TILE_BITS:
        return [_tile_move(moves, fixed)]
    # Any permutation is two rounds of exchanges: reflect each cycle twice.
    first = list(moves)
    for cycle in {tuple(_cycle(moves, min(_cycle(moves, bit)))) for bit in moves}:
        for place, bit in enumerate(cycle):
            first[bit] = cycle[-place]
    return [_tile_move(tuple(first), fixed), _tile_move(tuple(moves[bit] for bit in first), fixed)]


def _tile(moves: Moves, fixed: int) -> set[int]:
    """Whole cycles: those through the lowest bits, and then as many others as fit."""
    tile: set[int] = set()
    for bit in members_of(((1 << len(moves)) - 1) & ~fixed):
        wider = tile.union(_cycle(moves, bit))
        needed = len(tile) < _FEWEST_TILE_BITS and len(wider) <= _MOST_TILE_BITS
        if bit < RUN_BITS or needed or len(wider) <= _USUAL_TILE_BITS:
            tile = wider
    return tile


def _cycle(moves: Moves, start: int) -> Iterator[int]:
    yield start
    bit = moves[start]
    while bit != start:
        yield bit
        bit = moves[bit]


def _tile_move(moves: Moves, fixed: int) -> _TileMove:
    tile = _tile(moves, fixed)
    new_lanes = [moves.index(lane) for lane in range(3)]
    stand_ins = sorted(tile - {0, 1, 2, *new_lanes})[:3]
    rest = sorted(tile - {0, 1, 2, *stand_ins})
    in_scratch = {bit: place for place, bit in enumerate([*stand_ins, 0, 1, 2, *rest])}
    remaining = sorted(tile - {*new_lanes, *stand_ins}, key=moves.__getitem__)
    others = members_of(((1 << len(moves)) - 1) & ~fixed)
    outer = [(1 << bit, 1 << moves[bit]) for bit in others if bit not in tile]
    return _TileMove(
        _walk([*stand_ins, *rest], list(range(3, len(tile)))),
        _walk(
            [in_scratch[bit] for bit in new_lanes + remaining],
            [moves[bit] for bit in stand_ins + remaining],
        ),
        np.array(outer, np.int64).reshape(-1, 2),
    )


def _walk(*columns: list[int]) -> Ints:
    strides = [[1 << bit for bit in bits] for bits in columns]
    walks = [np.concatenate([steps[:3], subset_table(steps[3:], np.add)]) for steps in strides]
    return np.column_stack(walks)
