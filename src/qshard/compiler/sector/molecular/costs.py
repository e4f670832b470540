"""The predicted time of molecular passes and moves, in core-nanoseconds for each amplitude.

It uses only correctly rounded operations, so every machine chooses the same plan.
"""

import math
from collections.abc import Iterable, Sequence
from functools import cache, lru_cache
from itertools import pairwise
from math import comb
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.sector_molecular import LocalSpinPass
from qshard.arrays import Floats
from qshard.compiler.operators.tours import vectors_sent
from qshard.compiler.sector.molecular.blocks import BlockPair, Covering, ExcitationBlock
from qshard.kernels.hamiltonian.multiply import ROW
from qshard.placement.costs import PLANNED
from qshard.placement.rates import NANOSECONDS
from qshard.state.layout import Shape, Side

_COPY_NS = 2.2
"""To gather an amplitude and add its result to lam."""
_SOURCE_NS = 0.07
"""To bring an amplitude into a register, from a block that fits the cache."""
_FAR_SOURCE_NS = 0.15
"""What that costs in addition for each level of cache that the block overflows."""
_TARGET_NS = 0.03
_FAR_TARGET_NS = 0.015
_CACHED_BLOCK_ROWS = 8_000, 24_000
_CACHED_LINE_ROWS = 300
_LINE_NS = 12.0
_REMAP_CALL_NS = 100_000
_SHUFFLE_CALL_NS = 100_000
_PASS_CALL_NS = 5_000
_HEADROOM_PENALTIES = 4.0, 1.15, 1.05, 1.0
"""By the local bits that no tile needs. A plan that can use more ranks may be a little slower."""
_MOST_BLOCK_ROWS = 120_000
"""15 MiB of scratch memory for each thread."""


class _BlockSizes(NamedTuple):
    orbitals: int
    pairs: int
    has_numbers: bool


class SideCounts(NamedTuple):
    """One block's part in the cost, for each number of electrons in it."""

    strings: Floats
    lanes: Floats
    """The strings of the local axes outside the block."""
    links: Floats
    """The excitations that act on a string, on average."""


class SectorCostModel:
    """Looks at a typical shard of the sector's largest matrix."""

    def __init__(
        self, shape: Shape, density: float, parts: int = 1, product_ns: float | None = None
    ) -> None:
        """`density` is the share of the integrals that are not zero. Complex ones have 2 parts."""
        self._product_ns = product_ns or NANOSECONDS["opposite spin products"]
        assert shape.sector
        self._parts, self._order = parts, shape.sector.order
        self._shape, self._classes = shape, min(1 / density, 8.0)
        columns, rows = (side.axes.bit_count() for side in shape.sides)
        self.electrons = max(
            shape.sector.counts, key=lambda k: comb(rows, k[0]) * comb(columns, k[1])
        )[::-1]
        """Of the columns, and of the rows."""
        self.amplitudes = (
            math.prod(
                comb(side.local_bits, _local_ones(side, electrons))
                for side, electrons in zip(shape.sides, self.electrons, strict=True)
            )
            / self._order
        )
        self._of_sizes = cache(self._find_nanoseconds)

    def on_a_shard(self, pair: BlockPair) -> float:
        """For all its amplitudes, and without the call."""
        return self._of_sizes(*map(_sizes, pair))

    def of_pairs(self, pairs: Iterable[BlockPair]) -> float:
        return math.fsum(self.on_a_shard(pair) + _PASS_CALL_NS for pair in pairs) / self.amplitudes

    def of_moves(self, by_stop: Sequence[Sequence[BlockPair]], vectors: int) -> float:
        """The shuffles that bring each block of columns to the lowest bits."""
        columns = [column.axes for pairs in by_stop for column, _ in pairs]
        shuffles = sum(old != new for old, new in pairwise(columns))
        each = vectors * NANOSECONDS["sector shuffles"] + _SHUFFLE_CALL_NS / self.amplitudes
        return shuffles * each

    def of_tour(self, stops: Sequence[int], home: int, vectors: int) -> float:
        """With two vectors, both must end at `home`."""
        stops = [*stops, home] if vectors == 2 else stops
        each = PLANNED.sent_nanoseconds + NANOSECONDS["sector remaps"]
        legs = sum(old != new for old, new in pairwise([home, *stops]))
        return vectors_sent(stops, home, vectors) * each + legs * _REMAP_CALL_NS / self.amplitudes

    def of_panels(self, vectors: int) -> float:
        """What borrowing adds to the passes within each spin."""
        return math.fsum(
            NANOSECONDS["streamed panels"]
            + PLANNED.remap_nanoseconds(vectors, self._shape.global_bits)
            + vectors * _REMAP_CALL_NS / self.amplitudes
            for side in self._shape.sides
            if side.global_bits
        )

    def of_local_spins(self, passes: Iterable[LocalSpinPass]) -> float:
        """What they take beside the products, which are the same as with panels."""
        total = 0.0
        for each in passes:
            orbitals = self._shape.sides[each.on_rows].axes.bit_count()
            members = comb(self.electrons[each.on_rows], 2) * len(each.pairs) / comb(orbitals, 2)
            total += NANOSECONDS["local spin trips"] + members * NANOSECONDS["local spin members"]
            total += _SHUFFLE_CALL_NS / self.amplitudes
        return total

    def _find_nanoseconds(self, *sizes: _BlockSizes) -> float:
        column, row = map(_counts, sizes, self._shape.sides, self.electrons)
        return self._pass(row, column)

    def _pass(self, row: SideCounts, column: SideCounts) -> float:
        lanes_at_once = ROW if self._shape.real else ROW // 2
        lanes = np.ceil(np.outer(row.lanes, column.lanes) / self._order / lanes_at_once)
        lanes, line = lanes * lanes_at_once * self._order, column.strings / self._order
        block_rows = np.outer(row.strings, line)
        if (block_rows[lanes > 0] > _MOST_BLOCK_ROWS).any():
            return math.inf
        sources, targets = self._parts * row.links[:, None], column.links / self._classes
        is_far = sum(1 - np.minimum(1, rows / block_rows) for rows in _CACHED_BLOCK_ROWS)
        is_long = 1 - np.minimum(1, _CACHED_LINE_ROWS / line)
        chunks = np.maximum(sources / 10, np.minimum(sources, self._classes))
        each = (
            _COPY_NS
            + _LINE_NS / line
            + sources * (targets * self._product_ns + _SOURCE_NS + _FAR_SOURCE_NS * is_far)
            + chunks * targets * (_TARGET_NS + _FAR_TARGET_NS * is_long)
        )
        return math.fsum((lanes * block_rows * each * (sources * targets > 0)).ravel())


def headroom_penalty(coverings: Iterable[Covering], shape: Shape) -> float:
    widest = sum(max(block.axes.bit_count() for block in each) for each in coverings)
    headroom = shape.qubits - shape.global_bits - widest
    return _HEADROOM_PENALTIES[min(headroom, len(_HEADROOM_PENALTIES) - 1)]


def _sizes(block: ExcitationBlock) -> _BlockSizes:
    return _BlockSizes(block.axes.bit_count(), block.pairs, block.pairs < len(block.orbitals))


def _local_ones(side: Side, electrons: int) -> int:
    orbitals = side.axes.bit_count()
    return (2 * electrons * side.local_bits + orbitals) // max(1, 2 * orbitals)


@lru_cache(1024)
def _counts(block: _BlockSizes, side: Side, electrons: int) -> SideCounts:
    (size, pairs, has_numbers), local = block, _local_ones(side, electrons)
    ones = np.arange(min(size, local) + 1)
    links = 2 * pairs * ones * (size - ones) / max(1, size * (size - 1))
    return SideCounts(
        np.array([comb(size, k) for k in ones.tolist()], float),
        np.array([comb(side.local_bits - size, local - k) for k in ones.tolist()], float),
        links + has_numbers * (ones > 0),
    )
