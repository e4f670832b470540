"""The work of an opposite-spin pass, for the planner that chooses it and for the forecast.

Every label is taken to have as many strings. Only correctly rounded operations are used.
"""

import math
from functools import lru_cache
from math import comb
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats
from qshard.kernels.hamiltonian.multiply import ROW

_CACHES = (6_000, 1), (28_000, 8)
"""A thread's share of two levels, in rows of a block, and the weight of a source from beyond it."""
_CACHED_LINE_ROWS = 300
_SOURCES_A_CHUNK = 10


class TileSide(NamedTuple):
    """The rows or the columns of a tile, in a typical shard."""

    orbitals: int
    hops: int
    """Its excitations that move an electron."""
    has_numbers: bool
    local_bits: int
    local_ones: int

    def by_ones(self) -> tuple[Floats, Floats, Floats]:
        """For each number of electrons in the tile: its strings, those of the other local bits,
        and the excitations that act on a string, of which all number operators count as one."""
        size, ones = self.orbitals, np.arange(min(self.orbitals, self.local_ones) + 1)
        inside = [comb(size, k) for k in ones.tolist()]
        outside = [comb(self.local_bits - size, self.local_ones - k) for k in ones.tolist()]
        links = self.hops * ones * (size - ones) / max(1, size * (size - 1))
        return (
            np.array(inside, float),
            np.array(outside, float),
            links + self.has_numbers * (ones > 0),
        )


class Filling(NamedTuple):
    """What a pass's work depends on, beside its tile."""

    classes: float
    """All products of excitations, over those that are multiplied."""
    order: int
    planes: int
    parts: int
    """Of the weights: 2 if they are complex."""
    shards: int = 1
    """Whose lanes share blocks."""


class BlockWork(NamedTuple):
    counts: dict[str, float]
    """By kind of work, for each double. Idle lanes count too."""
    most_rows: float
    """In a block."""


def block_work(rows: TileSide, columns: TileSide, filling: Filling) -> BlockWork:
    classes, order, planes, parts, shards = filling
    one_hop = [TileSide(k.orbitals, 1, False, k.local_bits, k.local_ones) for k in (rows, columns)]
    blocks = _mean_block(one_hop[0], one_hop[1], order, planes, shards)
    sources = parts * (rows.hops * blocks.row_links + rows.has_numbers)
    targets = (columns.hops * blocks.column_links + columns.has_numbers) / classes
    updates = targets * max(sources / _SOURCES_A_CHUNK, min(sources, classes))
    counts = {
        "opposite spin trips": 1.0,
        "opposite spin lines": blocks.lines,
        "opposite spin sources": sources,
        "opposite spin far sources": sources * blocks.far,
        "opposite spin targets": updates * (1 + blocks.long),
        "opposite spin products": sources * targets,
    }
    return BlockWork({kind: blocks.slots * each for kind, each in counts.items()}, blocks.most_rows)


class _MeanBlock(NamedTuple):
    slots: float
    """For each double, with those of idle lanes. The next five are means over them."""
    row_links: float
    column_links: float
    lines: float
    far: float
    """The weight of the caches that a source misses."""
    long: float
    """The share of a line that overflows the first."""
    most_rows: float


@lru_cache(1024)
def _mean_block(
    rows: TileSide, columns: TileSide, order: int, planes: int, shards: int
) -> _MeanBlock:
    heights, row_lanes, row_links = rows.by_ones()
    widths, column_lanes, column_links = columns.by_ones()
    lanes, widths = np.outer(row_lanes, column_lanes) * shards / order, widths / order
    block_rows = np.outer(heights, widths)
    slots = block_rows * np.ceil(lanes * planes / ROW) * (ROW // planes) * np.minimum(1, lanes)
    total = math.fsum(slots.ravel())
    values = (
        row_links[:, None],
        column_links,
        1 / np.maximum(1, widths),
        sum(weight * (1 - np.minimum(1, cached / block_rows)) for cached, weight in _CACHES),
        1 - np.minimum(1, _CACHED_LINE_ROWS / widths),
    )
    means = (math.fsum((slots * each).ravel()) / total for each in values)
    doubles = math.fsum((lanes * block_rows).ravel())
    return _MeanBlock._make([total / doubles, *means, float(block_rows[lanes > 0].max())])
