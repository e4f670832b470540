"""Blocks: the amplitudes of a sector that differ only in the qubits of a tile."""

from collections.abc import Callable, Sequence
from functools import lru_cache
from math import comb
from operator import mul
from typing import NamedTuple

import numpy as np

from qshard.state.sector import Counts, Sector

_ADJACENT_STRINGS = 1 << 11


class BlockClass(NamedTuple):
    """Blocks of one shape. The qubits outside the tile are their spectators."""

    spectators: Counts
    """The numbers of ones that the spectators may have."""
    submatrices: Counts
    """Those that the tile's qubits may then have."""
    size: int
    """The amplitudes in one block. With labels, in one block of each label together."""
    blocks: int
    """The blocks in the whole sector."""


def adjacent_columns(order: int) -> int:
    """Blocks that differ only in these bits share cache lines, so a thread takes them in turn."""
    return order * _ADJACENT_STRINGS - 1


@lru_cache(512)
def block_classes(sector: Sector, tile_rows: int, tile_columns: int) -> tuple[BlockClass, ...]:
    """For a tile of so many row axes and column axes, the largest blocks first."""
    rows = sector.row_axes.bit_count() - tile_rows
    columns = sector.column_axes.bit_count() - tile_columns
    inside: dict[tuple[int, int], list[tuple[int, int]]] = {}
    for k, m in sector.counts:
        for i in range(max(0, k - rows), min(k, tile_rows) + 1):
            for j in range(max(0, m - columns), min(m, tile_columns) + 1):
                inside.setdefault((k - i, m - j), []).append((i, j))
    outside: dict[Counts, list[tuple[int, int]]] = {}
    for spectators, submatrices in inside.items():
        outside.setdefault(tuple(submatrices), []).append(spectators)
    classes = [
        BlockClass(
            tuple(spectators),
            submatrices,
            sum(comb(tile_rows, i) * comb(tile_columns, j) for i, j in submatrices),
            sum(comb(rows, p) * comb(columns, q) for p, q in spectators),
        )
        for submatrices, spectators in outside.items()
    ]
    return tuple(sorted(classes, key=lambda each: -each.size))


def typical(classes: Sequence[BlockClass], measure: Callable[[BlockClass], int]) -> int:
    """Return the mean measure of the block of an amplitude that is drawn at random."""
    weights = [member.blocks * member.size for member in classes]
    return sum(map(mul, weights, map(measure, classes))) // sum(weights)


@lru_cache(512)
def typical_block(sector: Sector, tile_rows: int, tile_columns: int) -> int:
    """Return the `typical` size of a block. With labels, that of one block of each together."""
    return typical(block_classes(sector, tile_rows, tile_columns), lambda member: member.size)


@lru_cache(4096)
def largest_block(sector: Sector, tile: int) -> int:
    """Its amplitudes. With labels, a block has only those whose tile's qubits have one label."""
    rows, columns = tile & sector.row_axes, tile & sector.column_axes
    classes = block_classes(sector, rows.bit_count(), columns.bit_count())
    if not sector.labels:
        return classes[0].size
    labels = np.arange(sector.order)
    completing = sector.string_counts(columns)[:, labels[:, None] ^ labels]
    sizes = np.einsum("ig,jgh->ijh", sector.string_counts(rows), completing)
    return max(int(np.max(sum(sizes[own] for own in each.submatrices))) for each in classes)
