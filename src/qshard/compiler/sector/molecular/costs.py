"""The predicted time of molecular passes and moves, in core-nanoseconds for each amplitude.

It uses only correctly rounded operations, so every machine chooses the same plan.
"""

import math
from collections.abc import Iterable, Sequence
from functools import cache
from itertools import pairwise, starmap
from math import comb

from qshard.compiler.operators.tours import vectors_sent
from qshard.compiler.sector.molecular.blocks import BlockPair, BlockSizes, ExcitationBlock
from qshard.kernels.sector.molecular.opposite_tables import MAX_LINE, MAX_SIDE
from qshard.placement.costs import PLANNED
from qshard.placement.passes.opposite_work import Filling, TileSide, block_work
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Shape, Side

_REMAP_CALL_NS = 100_000
_SHUFFLE_CALL_NS = 100_000
_PASS_CALL_NS = 5_000
_HEADROOM_PENALTIES = 4.0, 1.15, 1.05, 1.0
"""By the local bits that no tile needs. A plan that can use more ranks may be a little slower."""
_MOST_BLOCK_ROWS = 120_000
"""15 MiB of scratch memory for each thread."""


def typical_electrons(shape: Shape) -> tuple[int, int]:
    """Count the electrons of the columns and of the rows, in the sector's largest matrix."""
    assert shape.sector
    columns, rows = (side.axes.bit_count() for side in shape.sides)
    return max(shape.sector.counts, key=lambda k: comb(rows, k[0]) * comb(columns, k[1]))[::-1]


def local_ones(side: Side, electrons: int) -> int:
    """Estimate the ones in a side's local bits, in a typical shard."""
    orbitals = side.axes.bit_count()
    return (2 * electrons * side.local_bits + orbitals) // max(1, 2 * orbitals)


class SectorCostModel:
    """Looks at a typical shard of the sector's largest matrix."""

    def __init__(self, shape: Shape, parts: int) -> None:
        """Complex integrals have 2 parts."""
        assert shape.sector
        self._shape, self._sector, self._parts = shape, shape.sector, parts
        self.electrons = typical_electrons(shape)
        self._ones = list(map(local_ones, shape.sides, self.electrons))
        strings = map(comb, (side.local_bits for side in shape.sides), self._ones)
        self.amplitudes = math.prod(strings) / self._sector.order
        self._of_sizes, self._fits = cache(self._find_nanoseconds), cache(self._lines_fit)

    def of_pairs(self, pairs: Iterable[BlockPair]) -> float:
        return math.fsum(starmap(self.of_pair, pairs))

    def of_pair(self, column: ExcitationBlock, row: ExcitationBlock) -> float:
        fits = self._fits(column.axes)
        return self._of_sizes(column.sizes, row.sizes, column.classes) if fits else math.inf

    def of_moves(self, by_stop: Sequence[Sequence[BlockPair]], vectors: int) -> float:
        """The shuffles that bring each block of columns to the lowest bits."""
        columns = [column.axes for pairs in by_stop for column, _ in pairs]
        shuffles = sum(old != new for old, new in pairwise(columns))
        return shuffles * self.of_shuffle(vectors)

    def of_shuffle(self, vectors: int) -> float:
        return vectors * PLANNED_RATES["sector shuffles"] + _SHUFFLE_CALL_NS / self.amplitudes

    def of_tour(self, stops: Sequence[int], home: int, vectors: int) -> float:
        """Price a tour's remaps. With two vectors, both must end at `home`."""
        stops = [*stops, home] if vectors == 2 else stops
        each = PLANNED.sent_nanoseconds + PLANNED_RATES["sector remaps"]
        legs = sum(old != new for old, new in pairwise([home, *stops]))
        return vectors_sent(stops, home, vectors) * each + legs * _REMAP_CALL_NS / self.amplitudes

    def of_panels(self, vectors: int) -> float:
        """What borrowing adds to the passes within each spin."""
        return math.fsum(
            PLANNED_RATES["streamed panels"]
            + PLANNED.remap_nanoseconds(vectors, self._shape.global_bits)
            + vectors * _REMAP_CALL_NS / self.amplitudes
            for side in self._shape.sides
            if side.global_bits
        )

    def _lines_fit(self, columns: int) -> bool:
        if comb(size := columns.bit_count(), size // 2) <= MAX_LINE:
            return True
        counts = self._sector.string_counts(columns)[: 1 + max(k[1] for k in self._sector.counts)]
        return size <= MAX_SIDE and bool(counts.max() <= MAX_LINE)

    def _find_nanoseconds(self, column: BlockSizes, row: BlockSizes, classes: float) -> float:
        columns, rows = (
            TileSide(*sizes, side.local_bits, ones)
            for sizes, side, ones in zip((column, row), self._shape.sides, self._ones, strict=True)
        )
        filling = Filling(classes, self._sector.order, 2 - self._shape.real, self._parts)
        counts, most_rows = block_work(rows, columns, filling)
        time = math.fsum(PLANNED_RATES[kind] * count for kind, count in counts.items())
        return math.inf if most_rows > _MOST_BLOCK_ROWS else time + _PASS_CALL_NS / self.amplitudes


def headroom_penalty(sides: Iterable[Iterable[ExcitationBlock]], shape: Shape) -> float:
    """Find the penalty for blocks on each side that leave few local bits free."""
    widest = sum(max((block.axes.bit_count() for block in each), default=0) for each in sides)
    headroom = shape.qubits - shape.global_bits - widest
    return _HEADROOM_PENALTIES[min(headroom, len(_HEADROOM_PENALTIES) - 1)]
