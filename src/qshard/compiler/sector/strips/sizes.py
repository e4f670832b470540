"""How long a sector's strips are, and how many of them a tile may have."""

from typing import NamedTuple

from qshard.compiler.gates.subspace_search import SubspaceLimits
from qshard.state.blocks import typical_block
from qshard.state.layout import Shape

_FEWEST_DOUBLES = 1 << 19
"""Of a shard. The strips of a smaller one would be too short."""
_LONGEST_STRIP, _SHORTEST_LIVE_PART = 1500, 100
_MOST_INNER, _MOST_DIMENSIONS, _MOST_PARITIES = 15, 12, 3
_TILE_DOUBLES = 95_000
"""Of both vectors. The cache also holds what has been prefetched of the next tile."""
_FEWEST_TILES = 96
"""Of a shard, for its threads."""
_FEWEST_STRIPS = 24
"""Of a tile."""
_SPARE_ROWS, _SPARE_COLUMNS = 3, 2
"""They stay outside a tile, for slices and for placements on more ranks."""
_WIDEST_EXCITATION = 4
_FEWEST_DOUBLES_A_KEY = 8
"""The kernel tries every key, and few of them are stored if a side is nearly empty or full."""


class StripSizes(NamedTuple):
    """The strips of one shape."""

    shape: Shape
    inner: int
    """The number of their inner axes."""

    @property
    def length(self) -> int:
        return _typical_doubles(self.shape, 0, self.inner)

    @property
    def most_parities(self) -> int:
        """Strips can be sorted by so many, and their live parts still fill vectors."""
        return min(_MOST_PARITIES, max(1, self.length // _SHORTEST_LIVE_PART).bit_length() - 1)

    def limits(self, inner_axes: int, parities: int, vectors: int) -> SubspaceLimits:
        """Return the limits of a tile whose strips are sorted by so many parities."""
        shape, (columns, rows) = self.shape, self.shape.sides
        room = min((_TILE_DOUBLES << parities) // vectors, _shard_doubles(shape) // _FEWEST_TILES)
        outer, dimensions = columns.local_bits - self.inner, 1
        # Flips that keep the count and span d dimensions connect about as much as d + 1 qubits do.
        while dimensions < min(_MOST_DIMENSIONS, rows.local_bits - 1) and (
            _typical_doubles(shape, dimensions + 2, self.inner) <= room
        ):
            dimensions += 1
        return SubspaceLimits(
            dimensions,
            inside=inner_axes,
            rows=rows.axes if inner_axes & columns.axes else columns.axes,
            most_rows=max(_WIDEST_EXCITATION, rows.local_bits - _SPARE_ROWS),
            most_others=max(_WIDEST_EXCITATION, outer - _SPARE_COLUMNS) + (not shape.real),
        )


def strip_sizes(shape: Shape) -> StripSizes | None:
    """Return None for a sector that strips do not suit."""
    assert shape.sector
    totals, doubles = {sum(counts) for counts in shape.sector.counts}, _shard_doubles(shape)
    if len(totals) > 1 or doubles < _FEWEST_DOUBLES:
        return None
    longest = min(_LONGEST_STRIP, doubles // (_FEWEST_TILES * _FEWEST_STRIPS))
    inner = min(_MOST_INNER, shape.sides[0].local_bits)
    while inner > 1 and _typical_doubles(shape, 0, inner) > longest:
        inner -= 1
    is_dense = doubles >= _FEWEST_DOUBLES_A_KEY << (shape.shard_bits - inner)
    return StripSizes(shape, inner) if inner and is_dense else None


def _shard_doubles(shape: Shape) -> int:
    return shape.stored_doubles >> shape.global_bits


def _typical_doubles(shape: Shape, rows: int, columns: int) -> int:
    assert shape.sector
    return typical_block(shape.sector, rows, columns) // shape.sector.order
