"""The order of a molecule's tiles, and the global axes and lanes that each runs with."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import combinations
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.operator_passes import ROW_BITS
from qshard.compiler.operators.flip_tiles import global_set
from qshard.numerics.gf2 import units
from qshard.state.layout import Shape, mask_of, members_of

_SLICE_BITS = 3


class SidedTile(NamedTuple):
    """The modes of an electron pass, in two sides."""

    side_a: int
    side_b: int
    one_spin: bool = False

    @property
    def mask(self) -> int:
        return self.side_a | self.side_b


class LayoutTiles(NamedTuple):
    """Tiles that share a layout, which takes its global axes from `spare`."""

    spare: int
    tiles: list[SidedTile]
    parities: Sequence[int] = ()
    """The spins whose parities are global as well. Each takes one more mode if lanes have it."""
    slices: int = 0
    """Local modes that are in no tile, and that the lanes must leave alone too."""


class PlacedTile(NamedTuple):
    """A tile, with the global axes and the lanes that it runs with."""

    global_mask: int
    lowest: tuple[int, ...]
    tile: SidedTile


def order_tiles(
    layouts: list[LayoutTiles], shape: Shape, global_mask: int, packed: bool
) -> Iterator[PlacedTile]:
    """Start with the layout nearest to `global_mask`, and change the lanes seldom."""
    layouts = [each for each in layouts if each.tiles]
    first = max(layouts, key=lambda each: (each.spare & global_mask).bit_count())
    layouts.sort(key=lambda each: each is not first)
    for number, layout in enumerate(layouts):
        global_mask = global_set(layout.spare, shape, global_mask)
        layouts[number] = layout._replace(spare=global_mask)
    return place_tiles(layouts, shape, packed)


def place_tiles(layouts: list[LayoutTiles], shape: Shape, packed: bool) -> Iterator[PlacedTile]:
    """The layouts in this order, each with all of `spare` global. The lanes change seldom."""
    layouts = [each for each in layouts if each.tiles]
    busy = [[tile.mask | each.spare | each.slices for tile in each.tiles] for each in layouts]
    lanes = -1
    for (global_mask, tiles, parities, slices), ahead in zip(
        layouts, [*busy[1:], []], strict=False
    ):
        if packed:
            yield from (PlacedTile(global_mask, (), tile) for tile in tiles)
        while tiles and not packed:
            here = [tile.mask | global_mask | slices for tile in tiles]
            if not _served(lanes, here) or _lane_bits(lanes, parities) != ROW_BITS:
                lanes = _best_lanes(here, ahead, shape, parities)
            lowest = (
                *members_of(lanes & shape.imaginary_mask),
                *members_of(lanes & ~shape.imaginary_mask),
            )
            yield from (
                PlacedTile(global_mask, lowest, tile) for tile in tiles if not tile.mask & lanes
            )
            tiles = [tile for tile in tiles if tile.mask & lanes]


def for_overlap(
    layouts: list[LayoutTiles], home: int, shape: Shape, held: Mapping[int, int]
) -> Iterator[LayoutTiles]:
    """Each stop of a tour in parts whose tiles leave the same local axes alone, where they can.

    The first and the last part can then run in slices beside a remap. After the loss of a rank,
    the inner bits need to change only between parts. `held` has, by stop, the modes that its other
    passes keep from being sliced.
    """
    masks = [home, *(layout.spare for layout in layouts), home]
    for before, layout, after in zip(masks, layouts, masks[2:], strict=False):
        taken = held.get(layout.spare, 0)
        opening = _sliceable(layout, layout.tiles, before | taken, shape, from_top=bool(held))
        left = [tile for tile in layout.tiles if tile not in opening.tiles]
        closing = _sliceable(layout, left, after, shape)
        part, left = opening, [tile for tile in left if tile not in closing.tiles]
        while len(part.tiles) > 1 or part is opening:
            yield part
            part = _sliceable(layout, left, 0, shape)
            left = [tile for tile in left if tile not in part.tiles]
        yield layout._replace(tiles=part.tiles + left)
        yield closing


def _sliceable(
    layout: LayoutTiles, tiles: list[SidedTile], swapped: int, shape: Shape, from_top: bool = False
) -> LayoutTiles:
    """Return the most tiles that leave some modes alone, which the remap does not swap either.

    Ties go to the lowest modes, unless `from_top` leaves those to lanes and parities.
    """
    room = shape.shard_bits - ROW_BITS - _SLICE_BITS
    tiles = [tile for tile in tiles if tile.mask.bit_count() <= room]
    free = units(((1 << shape.qubits) - 1) & ~layout.spare & ~swapped)
    choices = np.array([*map(sum, combinations(free[::-1] if from_top else free, _SLICE_BITS)), -1])
    masks = np.array([tile.mask for tile in tiles], np.int64)
    slices = int(choices[np.count_nonzero(choices[:, None] & masks == 0, axis=1).argmax()])
    return layout._replace(tiles=[tile for tile in tiles if not tile.mask & slices], slices=slices)


def _best_lanes(here: list[int], ahead: list[int], shape: Shape, parities: Sequence[int]) -> int:
    """The lanes that keep off the most masks. Those that also suit the next layout come last."""

    def merit(lanes: int) -> tuple[int, int]:
        served = _served(lanes, here)
        return served, _served(lanes, ahead) * (1 if served == len(here) else -1)

    def progress(lanes: int) -> tuple[int, int, int]:
        return _served(lanes, here), _lane_bits(lanes, parities), _served(lanes, ahead)

    options = []
    for seed in here:
        lanes = shape.imaginary_mask & ~seed
        while _lane_bits(lanes, parities) < ROW_BITS:
            free = members_of(mask_of(range(shape.qubits)) & ~seed & ~lanes)
            lanes = max((lanes | (1 << axis) for axis in free), key=progress)
        options.append(lanes)
    return max(options, key=merit)


def _lane_bits(modes: int, parities: Sequence[int]) -> int:
    return modes.bit_count() - sum(bool(modes & spin) for spin in parities)


def _served(lanes: int, masks: list[int]) -> int:
    return sum(not lanes & mask for mask in masks)
