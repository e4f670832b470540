"""Chooses a closed tour of layouts for a molecule's excitations, and the tiles of each stop.

No excitation changes the parity of either spin's electrons. So those parities can be two of the
global bits at every stop, which leaves fewer global qubits, and needs fewer stops.
"""

from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.terms import Doubles
from qshard.arrays import Ints
from qshard.compiler.operators import electron_tiles as tiles
from qshard.compiler.operators.covering import covering_design
from qshard.compiler.operators.electron_costs import SHUFFLE_CYCLES, CostModel, remap_cycles
from qshard.compiler.operators.excitations import Excitations
from qshard.compiler.operators.parity_frames import ParityAxes, choose_parity_axes
from qshard.compiler.operators.spin_tours import rearranged
from qshard.compiler.operators.tile_order import (
    LayoutTiles,
    PlacedTile,
    SidedTile,
    for_overlap,
    place_tiles,
)
from qshard.compiler.operators.tours import find_tour
from qshard.numerics.bit_tables import bit_counts
from qshard.state.layout import Shape, Side, mask_of

_CHOICES_A_SIZE = 3
_SLICED_BITS = 5
"""With fewer global bits or small shards, more changes of lanes cost what the overlap gains."""


class ElectronTour(NamedTuple):
    """Tiles in order. With `parities`, those of the stops before the last count as `away`."""

    cycles: float
    away: list[PlacedTile]
    at_home: list[PlacedTile]
    parities: ParityAxes | None


class _Blocking(NamedTuple):
    """The tiles of both spins at one stop, their time, and the most modes in one."""

    cycles: float
    modes: int
    tiles: list[SidedTile]


def plan_electron_tour(found: Excitations, costs: CostModel, home: int) -> ElectronTour | None:
    """The quickest that ends with `home` global, or None if shards are too small."""
    shape, modes = costs.shape, int(np.bitwise_or.reduce(found.flips))
    spins = sorted([modes & found.spin_up, modes & ~found.spin_up], key=int.bit_count)[::-1]
    if not tiles.has_room(spins, costs):
        return None

    def toured(parities: list[int]) -> ElectronTour | None:
        stops = usual_stops(found, spins, shape, len(parities), home)
        return tile_tour(found, spins, stops, parities, home, costs, {})

    options = [toured([])]
    if can_hold_parities(found, home) and not costs.packed:
        options.append(toured(spins[: shape.global_bits]))
    return min(filter(None, options), key=lambda option: option.cycles, default=None)


def can_hold_parities(found: Excitations, home: int) -> bool:
    """Say whether parities can be global. Other terms may flip one, so they must run at home."""
    return bool((found.flips & home).any() and not (found.rest.x & home).any())


def usual_stops(
    found: Excitations, spins: list[int], shape: Shape, parities: int, home: int
) -> list[int]:
    """Return few stops with short legs, which with `home` hold every excitation."""
    side = Side((1 << shape.qubits) - 1, shape.global_bits - parities)
    return rearranged(find_tour(found.flips, [side], home)[:-1], spins, parities, home)


def tile_tour(
    found: Excitations,
    spins: list[int],
    stops: list[int],
    parities: list[int],
    home: int,
    costs: CostModel,
    busy: Mapping[int, int],
) -> ElectronTour | None:
    """Choose the tiles of each stop. One without any is left out, unless it is `busy` otherwise.

    That gives each such stop's column modes. Home then takes all that it can, so that the tiles of
    the others leave rows by which their bands can be sliced.
    """
    masks = [*stops, home]
    step = -1 if busy else 1
    two_spins = list(_two_spin_options(found.flips, spins, masks[::step], costs))[::step]
    one_spin = _one_spin_tiles(found.doubles, spins, masks, costs)
    works = zip(stops, two_spins, one_spin, strict=False)
    used = [mask for mask, *work in works if any(work) or mask in busy]
    axes = choose_parity_axes(parities, used, home, costs.shape) if parities else None
    if parities and not axes:
        return None
    own = mask_of(axes.axes) if axes else 0
    legs = [(a & ~b).bit_count() for a, b in pairwise([home, *(own | each for each in used), home])]
    sent = sum(map(remap_cycles, legs)) - remap_cycles(legs[0]) / 2

    shape = costs.shape
    is_sliced = shape.global_bits >= _SLICED_BITS and shape.shard_bits >= tiles.LARGE_SHARD_BITS

    def ordered(chosen: Sequence[_Blocking]) -> ElectronTour:
        layouts = [
            LayoutTiles(mask, both.tiles + same, parities if number < len(stops) else ())
            for number, (mask, both, same) in enumerate(zip(masks, chosen, one_spin, strict=True))
        ]
        parts = list(for_overlap(layouts, home, shape, busy)) if is_sliced else layouts
        placed = list(place_tiles(parts, shape, costs.packed))
        shuffles = sum(before.lowest != after.lowest for before, after in pairwise(placed))
        trips = shuffles + bool(parities) * (len(used) + 1) + sum(map(len, one_spin))
        away = len(placed) - len(layouts[-1].tiles)
        return ElectronTour(
            cycles(chosen) + SHUFFLE_CYCLES * trips, placed[:away], placed[away:], axes
        )

    def cycles(chosen: Sequence[_Blocking]) -> float:
        factor = tiles.penalty(max(each.modes for each in chosen), costs)
        return factor * (sent + sum(each.cycles for each in chosen))

    finalists = sorted(_choices(two_spins), key=cycles)[: tiles.FINALISTS]
    return min(map(ordered, finalists), key=lambda option: option.cycles)


def _choices(options: list[list[_Blocking]]) -> Iterator[Sequence[_Blocking]]:
    """For each limit on a tile's modes: the quickest at every stop, the second quickest, and on."""
    options = [each or [_Blocking(0.0, 0, [])] for each in options]
    for most in sorted({option.modes for each in options for option in each}):
        fitting = [[option for option in each if option.modes <= most] for each in options]
        for place in range(_CHOICES_A_SIZE * all(fitting)):
            yield [each[min(place, len(each) - 1)] for each in fitting]


def _two_spin_options(
    flips: Ints, spins: list[int], masks: Sequence[int], costs: CostModel
) -> Iterator[list[_Blocking]]:
    """For each stop, ways to tile what it is the first to hold, quickest first.

    A hop counts as a pair of one spin that meets an empty pair of the other.
    """
    flips = np.unique(flips)
    flips = flips[(bit_counts(flips & spins[0]) == 2) | (bit_counts(flips & spins[1]) == 2)]
    for mask in masks:
        own, flips = flips[flips & mask == 0], flips[flips & mask != 0]
        options = [
            option
            for one, other in (spins, spins[::-1])
            for option in (_blockings(own & one, own & other, costs) if len(own) else ())
        ]
        yield sorted({each[:2]: each for each in options}.values(), key=lambda each: each[:2])


def _blockings(ones: Ints, others: Ints, costs: CostModel) -> Iterator[_Blocking]:
    """Blocks that cover one spin's pairs, and for each, blocks for the pairs that it meets."""
    room = tiles.room_of(costs)
    pairs, numbers = np.unique(ones, return_inverse=True)
    partners, partner_numbers = np.unique(others, return_inverse=True)
    meets = np.zeros((len(pairs), len(partners)), bool)
    meets[numbers, partner_numbers] = True
    for size in tiles.side_sizes(pairs, room - 3):
        blocks = tiles.share_out(pairs, size)
        met = [partners[meets[np.searchsorted(pairs, own)].any(axis=0)] for _, own in blocks]
        for other_size in tiles.side_sizes(partners, room - size):
            timed = [
                tiles.oriented(one, two, costs)
                for one, own in zip(blocks, met, strict=True)
                for two in tiles.share_out(own, other_size)
            ]
            modes = max(tile.mask.bit_count() for _, tile in timed)
            yield _Blocking(sum(time for time, _ in timed), modes, [tile for _, tile in timed])


def _one_spin_tiles(
    doubles: Doubles, spins: list[int], masks: Sequence[int], costs: CostModel
) -> list[list[SidedTile]]:
    """For each stop. The one that holds the most of a spin's excitations takes all that it can."""
    found: list[list[SidedTile]] = [[] for _ in masks]
    size = min(tiles.room_of(costs), tiles.MAX_SAME_SPIN)
    for spin in spins:
        left = doubles[doubles.x & ~spin == 0]
        while len(left):
            held = [left.x & mask == 0 for mask in masks]
            best = int(np.argmax(np.count_nonzero(held, axis=1)))
            own, left = left[held[best]], left[~held[best]]
            found[best] += tiles.same_spin_tiles(own, covering_design(own.x, size))
    return found
