"""Finds the runs of Givens rotations that are quicker as shears, and cuts them into windows.

A tile of shears has qubits of one side only. It may be large, since most of the work is done in
windows that stay in L1. See journal/givens-windows.md.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import groupby

import numpy as np
from msgspec.structs import asdict, replace

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.sector_gates import (
    SectorShearPass,
    SectorSweepPass,
    has_complex_sine,
    is_givens,
)
from qshard.arrays import Ints
from qshard.compiler.gates.footprints import NEEDS
from qshard.compiler.gates.pending import Pending
from qshard.compiler.gates.subset_search import SubsetRules, runnable, search_subsets
from qshard.compiler.sector.gate_tiles import TileLimits
from qshard.compiler.sector.stages.segments import Segment
from qshard.kernels.sector.gates.tables import MOST_IN_WINDOW
from qshard.kernels.vector import LANES
from qshard.placement.passes.sector_gates import gate_work
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.blocks import typical_block
from qshard.state.layout import Shape

_FEWEST_ROTATIONS = 24
"""Fewer do not repay the passes that are cut short around them."""
_FEWEST_ELEMENTS = 100
"""Of a typical block. A smaller one is in L1 anyway, and its scales would take longer than it."""
_SET_BYTES = 28 << 10
"""Of a typical set of a window, in all vectors."""
_EFFORT = 1 << 18
"""For the windows of one pass."""

Batches = Callable[[TileLimits, Segment], list[Ints]]
"""Gives the rotations of each pass that a quick search finds."""


def with_shears(
    segments: Sequence[Segment],
    rotations: Sequence[RealRotation],
    shape: Shape,
    limits: tuple[TileLimits, TileLimits],
    batches: Batches,
) -> Iterator[Segment]:
    """Yield the same rotations in finer segments, of which some are marked to be sheared.

    The `limits` are those of the usual tiles, and of tiles of one side.
    """
    sides = (limits[1].most_rows, 0), (0, limits[1].most_columns)
    if min(_typical_elements(shape, *side) for side in sides) < _FEWEST_ELEMENTS:
        yield from segments
        return

    def price(segment: Segment) -> float:
        passes = batches(limits[segment.is_sheared], segment)
        members = [[rotations[number] for number in own.tolist()] for own in passes]
        return sum(_price(own, shape, segment.is_sheared) for own in members)

    for segment in segments:
        is_free = not (segment.is_direct or segment.inner)
        parts = list(_runs(segment, rotations, shape)) if is_free else []
        if any(part.is_sheared for part in parts):
            chosen = [
                min(part._replace(is_sheared=False), part, key=price) if part.is_sheared else part
                for part in parts
            ]
            parts = list(_joined(chosen))
        pays = any(part.is_sheared for part in parts) and sum(map(price, parts)) < price(segment)
        yield from parts if pays else [segment]


def in_windows(whole: SectorSweepPass, table: Ints, shape: Shape, vectors: int) -> SectorShearPass:
    """Group the rotations of a pass, whose footprints are the rows of `table`."""
    assert shape.sector
    is_complex = any(has_complex_sine(turn, shape.imaginary_mask) for turn in whole.rotations)
    most = _SET_BYTES // (8 * LANES * vectors * (1 + is_complex))
    has_rows, width = bool(whole.tile & shape.sector.row_axes), whole.tile.bit_count()
    while _typical_elements(shape, width * has_rows, width * (not has_rows)) > most:
        width -= 1
    groups: list[Ints] = []
    for layer in _layers(table, whole.tile):
        if not table[layer[0], NEEDS]:
            groups.append(layer)
            continue
        for batch in search_subsets(table[layer], SubsetRules(width, whole.tile), _EFFORT):
            own = layer[batch.operations]
            groups += np.array_split(own, -(-len(own) // MOST_IN_WINDOW))
    ordered = tuple(whole.rotations[row] for group in groups for row in group.tolist())
    fields = asdict(replace(whole, rotations=ordered))
    return SectorShearPass(**fields, groups=tuple(map(len, groups)))


def _layers(table: Ints, tile: int) -> Iterator[Ints]:
    """Yield all Givens rotations that can run, then all diagonal ones that can, and so on."""
    marked, pending = table.copy(), Pending.all_of(len(table))
    outside = ~tile & (tile + 1)
    marked[table[:, NEEDS] == 0, NEEDS] = outside
    while pending:
        for inside in tile, outside:
            if pending and len(layer := runnable(marked, pending, inside)):
                pending = pending.without(layer)
                yield layer


def _runs(segment: Segment, rotations: Sequence[RealRotation], shape: Shape) -> Iterator[Segment]:
    """Cut a segment around its long runs of Givens rotations and diagonal ones, and mark those."""

    def flips(number: int) -> bool:
        return bool(rotations[number].x & ~shape.imaginary_mask)

    def fits(number: int) -> bool:
        return not flips(number) or is_givens(rotations[number], shape)

    parts = []
    for fit, run in groupby(segment.rotations.tolist(), fits):
        numbers = list(run)
        is_long = fit and sum(map(flips, numbers)) >= _FEWEST_ROTATIONS
        parts.append(segment._replace(rotations=np.array(numbers), is_sheared=is_long))
    return _joined(parts)


def _joined(parts: Sequence[Segment]) -> Iterator[Segment]:
    for _, run in groupby(parts, lambda part: part.is_sheared):
        alike = list(run)
        yield alike[0]._replace(rotations=np.concatenate([part.rotations for part in alike]))


def _typical_elements(shape: Shape, rows: int, columns: int) -> int:
    assert shape.sector
    return typical_block(shape.sector, rows, columns) // shape.sector.order


def _price(rotations: Sequence[RealRotation], shape: Shape, is_sheared: bool) -> float:
    """Return the nanoseconds a double that one pass takes in both sweeps together."""
    counts = (gate_work(rotations, shape.imaginary_mask, own, is_sheared) for own in (1, 2))
    return sum(PLANNED_RATES[kind] * count for own in counts for kind, count in own)
