"""Passes for any Pauli terms: few layouts, few tiles in each, and streams for what is left."""

import numpy as np

from qshard.arrays import Ints
from qshard.planning.hamiltonian.passes import PauliPass
from qshard.planning.hamiltonian.terms import Terms, counts
from qshard.planning.layout import Shape, mask_of, members_of

_MAX_TILE_BITS = 15
"""A tile and its result fill half of a second-level cache."""
_LOWEST_BITS = 4
_HEADROOM_BITS = 3
_LAYOUT_TRIPS = 8
"""What a remap of psi and lam costs, in passes over them."""
_REMOTE_TRIPS = 5
"""What a pass costs that streams from another rank."""


def tile_bits_for(shape: Shape) -> int:
    smallest = min(shape.shard_bits, 8)
    return min(max(shape.shard_bits - _HEADROOM_BITS, smallest), _MAX_TILE_BITS)


def lowest_outside(global_mask: int, shape: Shape) -> tuple[int, ...]:
    local = members_of((1 << shape.qubits) - 1 & ~global_mask)
    return (*members_of(shape.imaginary_mask), *local)[:_LOWEST_BITS]


def plan_paulis(
    terms: Terms, shape: Shape, global_mask: int, lowest: tuple[int, ...]
) -> list[PauliPass]:
    """Tiles or streams, whichever cost less, starting where `global_mask` is global."""
    if not len(terms):
        return []
    budget = _stream_trips(terms, shape, global_mask, lowest)
    passes: list[PauliPass] = []
    left, last, trips = terms, global_mask, 0
    while trips < budget:
        tiled, left = fill_layout(left, shape, last, lowest, budget - trips)
        passes += tiled
        trips += len(tiled)
        following = _quietest_axes(np.unique(left.x), shape, mask_of(lowest), last)
        narrow = counts(left.x | mask_of(lowest)) <= tile_bits_for(shape)
        gained = left[narrow & (left.x & following == 0)]
        if following == last or _stream_trips(gained, shape, last, lowest) <= _LAYOUT_TRIPS:
            break
        last = following
        trips += _LAYOUT_TRIPS
    if trips + _stream_trips(left, shape, last, lowest) > budget:
        passes, left, last = [], terms, global_mask
    return passes + _streams(left, _stream_tile(left, shape, last, lowest))


def fill_layout(
    terms: Terms, shape: Shape, global_mask: int, lowest: tuple[int, ...], most: int
) -> tuple[list[PauliPass], Terms]:
    """Up to `most` passes that keep off `global_mask`, and the terms that they leave."""
    passes: list[PauliPass] = []
    size = tile_bits_for(shape)
    flips = np.unique(terms.x)
    flips = flips[(flips & global_mask == 0) & (counts(flips | mask_of(lowest)) <= size)]
    while len(flips) and len(passes) < most:
        tile = grow_tile(flips, shape, global_mask, lowest)
        inside = terms.x & ~tile == 0
        passes.append(PauliPass(tile=tile, lowest=lowest, terms=terms[inside]))
        terms, flips = terms[~inside], flips[flips & ~tile != 0]
    return passes, terms


def grow_tile(flips: Ints, shape: Shape, global_mask: int, lowest: tuple[int, ...]) -> int:
    """Add, one by one, the axis that brings the most flips nearest to fitting."""
    tile = mask_of(lowest)
    for room in range(tile_bits_for(shape) - len(lowest), 0, -1):
        flips = flips[counts(flips & ~tile) <= room]
        missing = flips & ~tile
        weights = 1 << 2 * (_MAX_TILE_BITS - counts(missing))
        free = members_of((1 << shape.axes) - 1 & ~tile & ~global_mask)
        scores = [(weights * (missing >> axis & 1)).sum() for axis in free]
        tile |= 1 << free[int(np.argmax(scores))]
    return tile


def _quietest_axes(flips: Ints, shape: Shape, keep_local: int, current: int) -> int:
    """A global set that few of the flips touch, sharing with `current` where that is free."""
    chosen = 0
    for _ in range(shape.global_bits):
        free = members_of((1 << shape.qubits) - 1 & ~keep_local & ~chosen)
        scores = [(int((flips >> axis & 1).sum()), ~current >> axis & 1, -axis) for axis in free]
        chosen |= 1 << -min(scores)[2]
        flips = flips[flips & chosen == 0]
    return chosen


def _stream_tile(
    terms: Terms, shape: Shape, global_mask: int, lowest: tuple[int, ...]
) -> tuple[int, ...]:
    """`lowest`, then the local axes that most terms flip."""
    free = members_of((1 << shape.axes) - 1 & ~global_mask & ~mask_of(lowest))
    busiest = sorted(free, key=lambda axis: -int((terms.x >> axis & 1).sum()))
    return (*lowest, *sorted(busiest[: tile_bits_for(shape) - len(lowest)]))


def _stream_trips(terms: Terms, shape: Shape, global_mask: int, lowest: tuple[int, ...]) -> int:
    partners = np.unique(terms.x & ~mask_of(_stream_tile(terms, shape, global_mask, lowest)))
    return int(np.where(partners & global_mask, _REMOTE_TRIPS, 1).sum())


def _streams(terms: Terms, lowest: tuple[int, ...]) -> list[PauliPass]:
    tile = mask_of(lowest)
    terms = terms[np.argsort(terms.x & ~tile, kind="stable")]
    partners, starts = np.unique(terms.x & ~tile, return_index=True)
    bounds = [*starts.tolist(), len(terms)]
    return [
        PauliPass(tile=tile, lowest=lowest, partner=partner, terms=terms[start:stop])
        for partner, start, stop in zip(partners.tolist(), bounds, bounds[1:], strict=False)
    ]
