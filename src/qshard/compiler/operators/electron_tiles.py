"""Chooses layouts and tiles that make each excitation of a molecule local, by covering designs.

All global axes have one spin, the *split* one. If each pair of its orbitals is local in some
layout, so is each excitation that moves at most one electron of that spin. With six orbitals, two
of them global, three layouts do that. Excitations of two such electrons get one more layout, with
the other spin global. Within a layout, a tile is a block of each spin, from two more designs.

Plans for several ranks take the tours of `electron_tours` instead, where there is one.
"""

from collections.abc import Iterator
from functools import partial
from itertools import pairwise
from math import comb
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.operator_passes import ROW_BITS
from qshard.arithmetic.terms import Doubles
from qshard.arrays import Ints
from qshard.compiler.operators.covering import covering_design
from qshard.compiler.operators.electron_costs import SHUFFLE_CYCLES, CostModel, remap_cycles
from qshard.compiler.operators.excitations import Excitations
from qshard.compiler.operators.products import products_of
from qshard.compiler.operators.tile_order import LayoutTiles, PlacedTile, SidedTile, order_tiles
from qshard.compiler.operators.tours import find_tour
from qshard.numerics.bit_tables import bit_counts
from qshard.state.layout import Shape, Side, mask_of, members_of

_MAX_SIDE = 12
MAX_SAME_SPIN = 16
_FEWEST_MIXING_MODES = 8
LARGE_SHARD_BITS = 26
"""From here on, the tiles leave room to cut each shard into eight."""
_HEADROOM_BITS = 3
_HEADROOM_PENALTIES = 1.2, 1.07, 1.03, 1.0
"""By bits of headroom. A plan that can use more ranks later may be a little slower."""
FINALISTS = 8


class _Covering(NamedTuple):
    """A candidate: its predicted time, and each layout's local split modes and two-spin tiles."""

    cycles: float
    layouts: list[tuple[int, list[SidedTile]]]


def plan_electron_tiles(
    found: Excitations, costs: CostModel, entry_global_mask: int
) -> list[PlacedTile] | None:
    """The tiles in order, or None if shards are too small for electron passes."""
    shape = costs.shape
    flips = found.flips
    modes = int(np.bitwise_or.reduce(flips))
    other, split = sorted([modes & ~found.spin_up, modes & found.spin_up], key=int.bit_count)
    idle = ((1 << shape.qubits) - 1) & ~modes
    needed = max(0, shape.global_bits - idle.bit_count())
    room = room_of(costs)
    if not has_room([split, other], costs):
        return None
    split_tiles, other_tiles = (
        same_spin_tiles(own, covering_design(own.x, min(room, MAX_SAME_SPIN)))
        for spin in (split, other)
        for own in [found.doubles[found.doubles.x & ~spin == 0]]
    )

    def ordered(option: _Covering) -> tuple[float, list[PlacedTile]]:
        layouts = [LayoutTiles(idle | (split & ~local), tiles) for local, tiles in option.layouts]
        layouts[-1] = LayoutTiles(layouts[-1].spare, layouts[-1].tiles + other_tiles)
        layouts.append(LayoutTiles(idle | other, split_tiles))
        if not needed:
            layouts = [LayoutTiles(idle, [tile for each in layouts for tile in each.tiles])]
        placed = list(order_tiles(layouts, shape, entry_global_mask, costs.packed))
        shuffles = sum(before.lowest != after.lowest for before, after in pairwise(placed))
        return option.cycles + SHUFFLE_CYCLES * shuffles, placed

    pairs = [np.unique((flips & spin)[bit_counts(flips & spin) == 2]) for spin in (split, other)]
    coverings = _coverings(pairs[0], pairs[1], split.bit_count() - needed, needed, costs)
    finalists = sorted(coverings, key=lambda option: option.cycles)[:FINALISTS]
    return min(map(ordered, finalists), key=lambda option: option[0])[1]


def plan_mixing_tiles(
    found: Excitations, costs: CostModel, entry_global_mask: int, is_tour: bool
) -> list[PlacedTile] | None:
    """The same for excitations that keep only the total count. Their hops get tiles of one side."""
    shape, room = costs.shape, room_of(costs)
    if room < _FEWEST_MIXING_MODES:
        return None
    doubles, flips, layouts = found.doubles, found.flips, []
    qubits = (1 << shape.qubits) - 1
    outers = _design_of_neighbours(flips, shape.qubits - shape.global_bits)
    if is_tour:
        tour = find_tour(flips, [Side(qubits, shape.global_bits)], entry_global_mask)
        outers = [qubits & ~stop for stop in tour] if len(tour) <= len(outers) else outers
    for outer in outers:
        inside, flips = flips[flips & ~outer == 0], flips[flips & ~outer != 0]
        own, doubles = doubles[doubles.x & ~outer == 0], doubles[doubles.x & ~outer != 0]
        tiles = same_spin_tiles(own, _design_of_neighbours(own.x, min(room, MAX_SAME_SPIN)))
        sides = covering_design(inside[bit_counts(inside) <= 2], min(room, _MAX_SIDE))
        layouts.append(LayoutTiles(qubits & ~outer, tiles + [SidedTile(0, side) for side in sides]))
    return list(order_tiles(layouts, shape, entry_global_mask, costs.packed))


def _design_of_neighbours(sets: Ints, size: int) -> list[int]:
    """Axes 2k and 2k + 1 count as one point, which leaves the search a sixteenth of the sets."""
    used = int(np.bitwise_or.reduce(sets))
    if used.bit_count() <= size:
        return [used] if used else []
    points = (sets | (sets >> 1)) & 0x5555_5555_5555_5555
    return [3 * block & used for block in covering_design(points, size // 2)]


def has_room(spins: list[int], costs: CostModel) -> bool:
    """Whether three modes of each spin stay local, even if all global ones have that spin."""
    shape, sizes = costs.shape, [spin.bit_count() for spin in spins]
    needed = max(0, shape.global_bits - (shape.qubits - sum(sizes)))
    return min(min(sizes) - needed, room_of(costs) // 2) >= 3


def penalty(modes: int, costs: CostModel) -> float:
    """The factor on the time of tiles with so many modes, for the ranks that they rule out."""
    headroom = costs.shape.shard_bits - modes - (0 if costs.packed else ROW_BITS)
    return _HEADROOM_PENALTIES[min(headroom, _HEADROOM_BITS)]


def room_of(costs: CostModel) -> int:
    """The bits for both sides. Packed lanes may lie in the headroom, and go idle as it is used."""
    bits = min(most_tile_bits(costs.shape), costs.widest_tile)
    return min(bits, costs.shape.shard_bits - ROW_BITS) if costs.packed else bits - ROW_BITS


def most_tile_bits(shape: Shape) -> int:
    """Leave room for twice the ranks, or for 16, and for large shards to be shared evenly."""
    if shape.global_bits == 0:
        return shape.axes
    if shape.axes < 20:
        return max(shape.shard_bits - 1, min(shape.shard_bits, 12))
    if shape.shard_bits >= LARGE_SHARD_BITS:
        return shape.shard_bits - _HEADROOM_BITS
    return shape.axes - max(shape.global_bits + 1, 4)


def _coverings(
    split_pairs: Ints, other_pairs: Ints, local: int, global_bits: int, costs: CostModel
) -> Iterator[_Covering]:
    """A candidate for each choice of block sizes."""
    room = room_of(costs)
    for split_size in side_sizes(split_pairs, min(local, room - 3)):
        for local_size in sorted({local, split_size}) if global_bits else [local]:
            outers = share_out(split_pairs, local_size)
            shares = [(outer, share_out(pairs, split_size)) for outer, pairs in outers]
            for other_size in side_sizes(other_pairs, room - split_size):
                blocks = share_out(other_pairs, other_size)
                cycles = len(shares) * remap_cycles(global_bits)
                layouts = []
                for outer, inner in shares:
                    timed = [oriented(one, two, costs) for one in inner for two in blocks]
                    cycles += sum(time for time, _ in timed)
                    layouts.append((outer, [tile for _, tile in timed]))
                yield _Covering(cycles * penalty(split_size + other_size, costs), layouts)


def side_sizes(pairs: Ints, most: int) -> range:
    modes = int(np.bitwise_or.reduce(pairs)).bit_count()
    largest = max(2, min(modes, most, _MAX_SIDE))
    return range(min(largest, max(3, (modes + 2) // 3)), largest + 1)


def share_out(sets: Ints, size: int) -> list[tuple[int, Ints]]:
    """Blocks that cover the sets, each with those that no earlier block holds."""
    shares = []
    for block in covering_design(sets, size) or [0]:
        shares.append((block, sets[sets & ~block == 0]))
        sets = sets[sets & ~block != 0]
    return shares


def oriented(
    first: tuple[int, Ints], second: tuple[int, Ints], costs: CostModel
) -> tuple[float, SidedTile]:
    """The tile and its time. Side A is the smaller block, since the kernel is slower there."""
    (side_a, on_a), (side_b, on_b) = sorted([first, second], key=lambda each: len(each[1]))
    tile = SidedTile(side_a, side_b)
    return costs.cycles(tile, len(on_a), len(on_b)), tile


def same_spin_tiles(doubles: Doubles, blocks: list[int]) -> list[SidedTile]:
    tiles = []
    for block in blocks:
        inside = doubles.x & ~block == 0
        splits = _splits(np.unique(doubles.x[inside]), block)
        tiles.append(min(splits, key=partial(_cycles, doubles[inside])))
        doubles = doubles[~inside]
    return tiles


def _splits(flips: Ints, block: int) -> Iterator[SidedTile]:
    """Side A takes the modes that the fewest or the most excitations touch, or some of each."""
    modes = sorted(members_of(block), key=lambda mode: int(((flips >> mode) & 1).sum()))
    size = _side_a_size(len(modes))
    regular = len(flips) == comb(len(modes), 4)
    for rare in [size] if regular else sorted({size, size // 2, 0}):
        side_a = mask_of(modes[:rare] + modes[len(modes) - size + rare :])
        yield SidedTile(side_a, block & ~side_a, one_spin=True)


def _side_a_size(modes: int) -> int:
    return 0 if modes <= 8 else (2 * modes + 2) // 5


def _cycles(doubles: Doubles, tile: SidedTile) -> float:
    products = products_of(doubles, members_of(tile.side_a), members_of(tile.side_b))
    return sum(product.cycles for product in products)
