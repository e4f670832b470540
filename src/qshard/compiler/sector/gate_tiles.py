"""How large the tiles of a sector's gate passes may be."""

from collections.abc import Collection
from functools import partial
from math import comb
from statistics import fmean
from typing import NamedTuple

from qshard.compiler.gates.subset_search import SubsetRules
from qshard.kernels.vector import LANES
from qshard.numerics.gf2 import dot, union, units
from qshard.state.blocks import block_classes, typical, typical_block
from qshard.state.layout import Shape
from qshard.state.sector import Sector

_LARGEST_BLOCK_BYTES = 8 << 20
_MOST_SIDE_QUBITS = 14
"""With labels, one more."""
_MOST_SPECTATORS = 8
"""So many local ones fill most lanes, with one more for each bit of a label. A small state leaves
fewer, to need fewer passes."""
_SMALL_HALF = 11
"""Up to about twice so many local qubits, fewer passes gain more than those further lanes."""
_MOST_COUNTED = 16
"""A tile holds all counted qubits up to so many, if free qubits are left for lanes and ranks."""
_IN_PLACE_STATES = range(1 << 11, 3 << 14)
"""Of the counted qubits. journal/small-sectors.md has the times."""
_IN_PLACE_SPECTATORS = 2
"""They leave room for four ranks."""
_MOST_FREE_IN_PLACE = 4
"""More of them fill the lanes of a copy, and give blocks to all threads."""
_FEWEST_SIDE_IN_PLACE, _MOST_SIDE_IN_PLACE = 4, 12
"""A tile must hold a double excitation, and each pass lists all patterns of a side."""
_MOST_SHARED = 8
"""Each bit of a label halves the runs, and so adds one."""
_FEWEST_SHARING = 1 << 15
"""A smaller sector is copied one amplitude at a time, so that runs do not matter."""
_FEWEST_SHUFFLED = 1 << 18
"""A smaller sector stays in the cache, where short runs cost less than a shuffle."""
_PASS_COST, _ROWS_ALONE_COST, _SHUFFLE_COST = 2, 3, 2
"""For labelled tiles, in half nanoseconds a double. See journal/irrep-gates.md."""
_ROWS_A_COST = 170
"""A pass costs 1 more for so many rows of a block, since each lies in other pages of memory."""


class TileLimits(NamedTuple):
    """A tile has `size` qubits within the limit of each side, or else row axes alone."""

    row_axes: int
    column_axes: int
    size: int
    most_rows: int
    most_columns: int
    shared: int
    """So many column axes stay from one tile to the next. They make runs of adjacent amplitudes."""
    shuffles: bool
    """Whether those must be at the lowest bits, even if that takes a shuffle."""
    has_labels: bool
    """If so, a pass can reorder only the columns that are at the lowest bits."""
    costs: tuple[int, ...]
    """Of a pass, by its row axes, if shuffles are priced. Otherwise the fewest passes are best."""
    in_place: bool = False
    """If so, a tile has all columns, and leaves them in their order."""
    free: int = 0
    """In place, these qubits enter a tile only for their own gates, since they add zeros to it."""
    is_one_sided: bool = False
    """Whether a tile has row axes alone or column axes alone, as shears need."""

    def oriented(self, transposed: bool) -> "TileLimits":
        exchanged = self._replace(row_axes=self.column_axes, column_axes=self.row_axes)
        return exchanged if transposed else self

    def rules(self, global_mask: int, previous: int) -> list[SubsetRules]:
        """List the rules for a stage's next tile, after one with the column axes `previous`."""
        local = (self.row_axes | self.column_axes) & ~global_mask
        if self.in_place:
            short = SubsetRules(self.most_columns, local, self.column_axes, may_grow=True)
            return [short, SubsetRules(self.size, local & ~self.free, self.column_axes)]
        mixed = SubsetRules(
            self.size,
            local,
            previous=previous & local,
            shared=self.shared,
            rows=self.row_axes,
            most_rows=min(self.most_rows, self.size - self.shared),
            most_columns=self.most_columns,
            may_grow=True,
        )
        rows_alone = SubsetRules(self.most_rows, local & self.row_axes)
        if self.is_one_sided:
            columns = local & self.column_axes
            return [
                mixed._replace(size=self.most_columns, allowed=columns, most_rows=0),
                rows_alone,
            ]
        if not self.costs:
            return [mixed] if mixed.most_rows == self.most_rows else [mixed, rows_alone]
        mixed = mixed._replace(run=self.shared, shuffle_cost=_SHUFFLE_COST)
        most = {cost: rows for rows, cost in enumerate(self.costs[: mixed.most_rows + 1])}
        priced = [
            mixed._replace(most_rows=rows, cost=cost, shared=shared)
            for cost, rows in reversed(most.items())
            for shared in (self.shared, 0)
        ]
        return [*priced, rows_alone._replace(cost=_ROWS_ALONE_COST)]


def in_place_limits(shape: Shape, free: int) -> TileLimits | None:
    """Tiles of whole rows, if the sector is too small to fill lanes and to keep threads busy."""
    sector = shape.sector
    assert sector
    if shape.global_bits or sector.labels or free & sector.column_axes:
        return None
    counted = Sector(
        sector.row_axes & ~free, sector.column_axes, sector.without_ones_in(free).counts
    )
    if counted.size not in _IN_PLACE_STATES or free.bit_count() > _MOST_FREE_IN_PLACE:
        return None
    rows = counted.row_axes.bit_count() - max(0, _IN_PLACE_SPECTATORS - free.bit_count())
    columns = counted.column_axes.bit_count()
    if min(rows, columns) < _FEWEST_SIDE_IN_PLACE or max(rows, columns) > _MOST_SIDE_IN_PLACE:
        return None
    sides = sector.row_axes, sector.column_axes
    return TileLimits(*sides, rows + columns, rows, columns, 0, False, False, (), True, free)


def tile_limits(shape: Shape, block_bytes: int, flips: Collection[int], free: int) -> TileLimits:
    """`block_bytes` bounds the block of a typical amplitude, for one vector.
    The `free` qubits belong to no count, and are taken to be spectators.

    Tiles leave local qubits on both sides, for lanes, threads and placements on more ranks.
    But if the gates' `flips` leave none anyway, one tile holds a whole shard.
    """
    sector = shape.sector
    assert sector
    fits = partial(_fits, shape, sector.without_ones_in(free), block_bytes, union(flips))
    label_bits = sector.order.bit_length() - 1
    columns, rows = (side.local_bits for side in shape.sides)
    half = (rows + columns) // 2
    most_spectators = _MOST_SPECTATORS + max(0, min(label_bits, half - _SMALL_HALF - label_bits))
    size = rows + columns - min(most_spectators, max(half - 4, min(2, half)))
    most_side = min(size, _MOST_SIDE_QUBITS + bool(label_bits))
    most_rows = min(rows - (rows > 2) - (rows > 10), most_side)
    most_columns = min(columns - (columns > 2) - (columns > 13), most_side)
    if all(
        any((each & side.axes).bit_count() == side.local_bits for each in flips)
        for side in shape.sides
    ):
        size, most_rows, most_columns = rows + columns, rows, columns
    counted = (sector.row_axes & ~free).bit_count(), (sector.column_axes & ~free).bit_count()
    pays = free.bit_count() > 1 and not in_place_limits(shape, free)
    if pays and sum(counted) <= _MOST_COUNTED and not shape.global_bits:
        size = max(size, sum(counted))
        most_rows, most_columns = map(max, (most_rows, most_columns), counted)
    while not fits(most_rows, 0):
        most_rows -= 1
    while not fits(0, most_columns):
        most_columns -= 1
    size = min(size, most_rows + most_columns)
    while not fits(even := min(most_rows, max(size // 2, size - most_columns)), size - even):
        size -= 1
    shuffles, shares = sector.size >= _FEWEST_SHUFFLED, sector.size >= _FEWEST_SHARING
    shared = max(0, min(_MOST_SHARED, most_columns - 2, size // 2 - 1))
    costs: tuple[int, ...] = ()
    if label_bits:
        shared = max(0, min(_MOST_SHARED + label_bits, most_columns - 2, size // 2 + 1))
        shares = shuffles
        heights = (_height(shape, each, shared) for each in range(most_rows + 1) if shuffles)
        costs = tuple(_PASS_COST + each // _ROWS_A_COST for each in heights)
    return TileLimits(
        sector.row_axes,
        sector.column_axes,
        size,
        min(most_rows, size),
        min(most_columns, size),
        shared if shares else 0,
        shuffles=shuffles,
        has_labels=label_bits > 0,
        costs=costs,
    )


def _height(shape: Shape, rows: int, columns: int) -> int:
    """The rows that a typical block has in all its submatrices and planes."""
    assert shape.sector
    classes = block_classes(shape.sector, rows, columns)
    height = typical(classes, lambda each: sum(comb(rows, i) for i, _ in each.submatrices))
    return height << (not shape.real)


def _fits(
    shape: Shape, usual: Sector, block_bytes: int, flipped: int, rows: int, columns: int
) -> bool:
    assert shape.sector
    largest = block_classes(shape.sector, rows, columns)[0].size
    common = typical_block(usual, rows, columns)
    element_bytes = 8 * LANES * (1 if shape.real else 2)
    share = element_bytes * _label_share(shape.sector, flipped, rows, columns)
    return share * common <= block_bytes and share * largest <= _LARGEST_BLOCK_BYTES


def _label_share(sector: Sector, flipped: int, rows: int, columns: int) -> float:
    """The share of a block that has one label, on average over the tiles of the flipped qubits.

    A parity of the labels divides a block unless it has all or none of each side of the tile.
    """

    def undivided(parity: int, side: int, size: int) -> float:
        labels = list(map(sector.label_of, units(side & flipped)))
        odd, size = sum(dot(each, parity) for each in labels), min(size, len(labels))
        return min(1.0, (comb(odd, size) + comb(len(labels) - odd, size)) / comb(len(labels), size))

    return fmean(
        undivided(parity, sector.row_axes, rows) * undivided(parity, sector.column_axes, columns)
        for parity in range(sector.order)
    )
