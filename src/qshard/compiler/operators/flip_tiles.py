"""Groups Pauli terms or correlators into passes by the axes they flip, as a greedy set cover.

Each tile is grown to hold many of the remaining flips, and each layout to make many local. What is
too wide for a tile, or too rare to pay for a remap, is streamed.
"""

from typing import Generic, NamedTuple, TypeVar

import numpy as np

from qshard.arithmetic.terms import FlipTable, Terms
from qshard.arrays import Ints
from qshard.numerics.bit_tables import bit_counts
from qshard.numerics.gf2 import union, units
from qshard.state.layout import Shape, mask_of, members_of

_MAX_TILE_BITS = 16
_CACHED_SHARD_BITS = 22
"""Up to here a pass is cheap, and half the tile is quicker: it stays in a second-level cache.
So it is for correlators, each of which goes through the whole tile."""
_LOWEST_BITS = 4
_HEADROOM_BITS = 3
_SAMPLE = 4000
_SWAPS = 30
_BATCH = 1 << 14
_LEAST_SHARE_BITS = 10
"""Choosing a tile or a layout looks at all flips, so it must take 2^-10 of them to stay linear.
Once tiles take less, the flips are halved into batches, down to `_BATCH`. Layouts then stop."""
_LAYOUT_TRIPS = 8
"""What a remap of psi and lam costs, in passes over them."""
_REMOTE_TRIPS = 5
"""What a pass costs that streams from another rank."""


T = TypeVar("T", bound=FlipTable)


class FlipGroup(NamedTuple, Generic[T]):
    """The items of one pass, with the fields of its `Pass`."""

    tile: int
    lowest: tuple[int, ...]
    partner: int
    items: T


def tile_bits_for(shape: Shape, items: FlipTable) -> int:
    smallest = min(shape.shard_bits, 8)
    largest = _MAX_TILE_BITS - (
        shape.shard_bits <= _CACHED_SHARD_BITS or not isinstance(items, Terms)
    )
    return min(max(shape.shard_bits - _HEADROOM_BITS, smallest), largest)


def global_set(spare: int, shape: Shape, current: int) -> int:
    """Spare axes to make global: those that are already, and then the highest."""
    axes = sorted(members_of(spare), key=lambda axis: ((~current >> axis) & 1, -axis))
    return mask_of(axes[: shape.global_bits])


def lowest_outside(global_mask: int, shape: Shape) -> tuple[int, ...]:
    local = members_of(((1 << shape.qubits) - 1) & ~global_mask)
    return (*members_of(shape.imaginary_mask), *local)[:_LOWEST_BITS]


def plan_groups(
    items: T, shape: Shape, global_mask: int, lowest: tuple[int, ...]
) -> list[FlipGroup[T]]:
    """Tiles or streams, whichever cost less, starting where `global_mask` is global."""
    if not len(items):
        return []
    budget = _stream_trips(items, shape, global_mask, lowest)
    groups: list[FlipGroup[T]] = []
    left, last, trips = items, global_mask, 0
    while trips < budget:
        tiled, left = fill_layout(left, shape, last, lowest, budget - trips)
        groups += tiled
        trips += len(tiled)
        following = _quietest_axes(np.unique(left.x), shape, mask_of(lowest), last)
        narrow = bit_counts(left.x | mask_of(lowest)) <= tile_bits_for(shape, items)
        gained = left[narrow & (left.x & following == 0)]
        least = max(_LAYOUT_TRIPS, budget >> _LEAST_SHARE_BITS)
        if following == last or _stream_trips(gained, shape, last, lowest) <= least:
            break
        last = following
        trips += _LAYOUT_TRIPS
    if trips + _stream_trips(left, shape, last, lowest) > budget:
        groups, left, last = [], items, global_mask
    return groups + streams(left, _stream_tile(left, shape, last, lowest))


def fill_layout(
    items: T, shape: Shape, global_mask: int, lowest: tuple[int, ...], most: int
) -> tuple[list[FlipGroup[T]], T]:
    """Up to `most` passes that keep off `global_mask`, and the items that they leave."""
    flips, flip_of = np.unique(items.x, return_inverse=True)
    narrow = bit_counts(flips | mask_of(lowest)) <= tile_bits_for(shape, items)
    batches = [np.flatnonzero(narrow & (flips & global_mask == 0))]
    tiles, tile_of = list[int](), np.full(len(flips), most)
    while batches and len(tiles) < most:
        if not len(batch := batches.pop()):
            continue
        tile = _grow_tile(flips[batch], tile_bits_for(shape, items), shape, global_mask, lowest)
        inside = flips[batch] & ~tile == 0
        tile_of[batch[inside]] = len(tiles)
        tiles.append(tile)
        halved = len(batch) > max(_BATCH, int(inside.sum()) << _LEAST_SHARE_BITS)
        batches += np.array_split(batch[~inside], 1 + halved)
    order = np.argsort(tile_of[flip_of], kind="stable")
    *members, left = np.split(order, np.bincount(tile_of[flip_of])[: len(tiles)].cumsum())
    groups = zip(tiles, members, strict=True)
    return [FlipGroup(tile, lowest, 0, items[rows]) for tile, rows in groups], items[left]


def _grow_tile(
    flips: Ints, size: int, shape: Shape, global_mask: int, lowest: tuple[int, ...]
) -> int:
    """Add, one by one, the axis that brings the most flips nearest to fitting."""
    tile, every = mask_of(lowest), flips
    free = np.array(members_of(((1 << shape.axes) - 1) & ~tile & ~global_mask))
    for room in range(size - len(lowest), 0, -1):
        flips = flips[np.bitwise_count(flips & ~tile) <= room]
        missing = flips[:: len(flips) // _SAMPLE + 1] & ~tile
        weights = 1 << (2 * (_MAX_TILE_BITS - bit_counts(missing)))
        best = np.argmax(((missing >> free[:, None]) & 1) @ weights)
        tile, free = tile | (1 << int(free[best])), np.delete(free, best)
    return _improved(tile, every[:: len(every) // _SAMPLE + 1], mask_of(lowest), free)


def _improved(start: int, flips: Ints, fixed: int, free: Ints) -> int:
    """Tabu search: swap an axis of the tile for a `free` one, and keep the best tile that is met.

    A flip weighs more the wider it is, since narrow ones will fit some later tile anyway.
    """
    inside, outside = np.array(units(start & ~fixed)), 1 << free
    held = flips & ~start == 0
    if not (len(inside) and len(outside) and held.any()) or held.all():
        return start
    weights = 3 ** np.minimum(bit_counts(flips & ~fixed), _MAX_TILE_BITS)
    tile = best = start
    most, recent = weights @ held, [0] * min(3, len(inside) - 1, len(outside) - 1)
    for _ in range(_SWAPS):
        near = np.bitwise_count(flips & ~tile) <= 1
        missing, kept = flips[near] & ~tile, flips[near] & inside[:, None] == 0
        gains = (kept * weights[near]) @ (missing[:, None] & ~outside == 0)
        gains[(inside[:, None] | outside) & union(recent) != 0] = -1
        leaving, entering = np.unravel_index(np.argmax(gains), gains.shape)
        inside[leaving], outside[entering] = outside[entering], inside[leaving]
        swap = int(inside[leaving] | outside[entering])
        tile, recent = tile ^ swap, [*recent, swap][1:]
        if gains[leaving, entering] > most:
            best, most = tile, gains[leaving, entering]
    return best


def _quietest_axes(flips: Ints, shape: Shape, keep_local: int, current: int) -> int:
    """A global set that few of the flips touch, sharing with `current` where that is free."""
    chosen = 0
    for _ in range(shape.global_bits):
        free = members_of(((1 << shape.qubits) - 1) & ~keep_local & ~chosen)
        uses = {axis: np.count_nonzero(flips & (1 << axis)) for axis in free}
        chosen |= 1 << min(free, key=lambda axis: (uses[axis], (~current >> axis) & 1, -axis))
        flips = flips[flips & chosen == 0]
    return chosen


def _stream_tile(
    items: FlipTable, shape: Shape, global_mask: int, lowest: tuple[int, ...]
) -> tuple[int, ...]:
    """`lowest`, then the local axes that most items flip."""
    free = members_of(((1 << shape.axes) - 1) & ~global_mask & ~mask_of(lowest))
    busiest = sorted(free, key=lambda axis: -int(((items.x >> axis) & 1).sum()))
    return (*lowest, *sorted(busiest[: tile_bits_for(shape, items) - len(lowest)]))


def _stream_trips(items: FlipTable, shape: Shape, global_mask: int, lowest: tuple[int, ...]) -> int:
    partners = np.unique(items.x & ~mask_of(_stream_tile(items, shape, global_mask, lowest)))
    return int(np.where(partners & global_mask, _REMOTE_TRIPS, 1).sum())


def streams(items: T, lowest: tuple[int, ...]) -> list[FlipGroup[T]]:
    tile = mask_of(lowest)
    items = items[np.argsort(items.x & ~tile, kind="stable")]
    partners, starts = np.unique(items.x & ~tile, return_index=True)
    spans = zip(partners.tolist(), starts, [*starts[1:], len(items)], strict=False)
    return [FlipGroup(tile, lowest, partner, items[start:stop]) for partner, start, stop in spans]
