"""Layouts and tiles that cover a molecule's excitations.

All global axes have one spin. Blocks that cover the pairs of that spin then make every
excitation local, except those that move two electrons of it, which get one layout more.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from math import comb

import numpy as np

from qshard.arrays import Ints
from qshard.planning.hamiltonian.covering import cover
from qshard.planning.hamiltonian.excitations import Doubles, Excitations
from qshard.planning.hamiltonian.products import product_cycles, products_of
from qshard.planning.hamiltonian.terms import counts
from qshard.planning.layout import Shape, mask_of, members_of

ROW_BITS = 4
"""A row is two vectors, on axes that its pass does not flip."""

_MAX_SIDE = 12
_MAX_SAME_SPIN_B = 10
_MAX_SAME_SPIN = 16
_MAX_BLOCK_ROWS = 1 << 16
_CACHED_ROWS = 6000
# Cycles for a row.
_TRIP_CYCLES = 50
_SHUFFLE_CYCLES = 100
_REMAP_CYCLES = 1500


@dataclass(frozen=True)
class Tile:
    side_a: int
    side_b: int

    @property
    def mask(self) -> int:
        return self.side_a | self.side_b


@dataclass(frozen=True)
class Station:
    """Tiles that share a layout, which keeps its global axes among `spare`."""

    spare: int
    tiles: list[Tile]


def plan_stations(found: Excitations, shape: Shape) -> list[Station] | None:
    """None if shards are too small for this method."""
    flips = np.concatenate([found.doubles.x, found.hops.x])
    modes = int(np.bitwise_or.reduce(flips))
    other, split = sorted([modes & ~found.spin_up, modes & found.spin_up], key=int.bit_count)
    idle = (1 << shape.qubits) - 1 & ~modes
    needed = max(0, shape.global_bits - idle.bit_count())
    room = _tile_bits(shape) - ROW_BITS
    if min(other.bit_count() - needed, room // 2) < 3:
        return None
    pairs = [np.unique((flips & spin)[counts(flips & spin) == 2]) for spin in (split, other)]
    options = _mixed_stations(pairs[0], pairs[1], split.bit_count() - needed, room, needed)
    _, mixed = min(options, key=lambda option: option[0])
    stations = [Station(idle | split & ~local, tiles) for local, tiles in mixed]
    stations[-1].tiles.extend(_same_spin_tiles(found.doubles, other, room))
    last = Station(idle | other, list(_same_spin_tiles(found.doubles, split, room)))
    if not needed:
        return [Station(idle, [tile for each in [*stations, last] for tile in each.tiles])]
    return [*stations, last]


def _tile_bits(shape: Shape) -> int:
    """Large runs keep room to lose a machine, and small ones to go on with twice the ranks."""
    if shape.global_bits > 4 and shape.shard_bits >= 20:
        return shape.shard_bits - 3
    return max(shape.axes - max(shape.global_bits + 1, 4), min(shape.shard_bits, 16))


def _mixed_stations(
    split_pairs: Ints, other_pairs: Ints, local: int, room: int, global_bits: int
) -> Iterator[tuple[float, list[tuple[int, list[Tile]]]]]:
    """Options for moves of one electron of each spin: cycles, and tiles by their local axes."""
    split_modes, other_modes = (
        int(np.bitwise_or.reduce(pairs)).bit_count() for pairs in (split_pairs, other_pairs)
    )
    for split_size in _sizes(split_modes, min(local, room - 3)):
        for local_size in sorted({local, split_size}) if global_bits else [local]:
            layouts = [
                (outer, _share_out(pairs, cover(pairs, split_size) or [0]))
                for outer, pairs in _share_out(split_pairs, cover(split_pairs, local_size) or [0])
            ]
            moving = _REMAP_CYCLES * len(layouts) * (1 - 1 / (1 << global_bits))
            for other_size in _sizes(other_modes, room - split_size):
                blocks = _share_out(other_pairs, cover(other_pairs, other_size) or [0])
                cycles = moving + _SHUFFLE_CYCLES * min(
                    len(blocks), sum(len(inner) for _, inner in layouts)
                )
                stations = []
                for outer, inner in layouts:
                    timed = [_oriented(first, second) for first in inner for second in blocks]
                    cycles += sum(time for time, _ in timed)
                    stations.append((outer, [tile for _, tile in timed]))
                yield cycles, stations


def _sizes(modes: int, most: int) -> range:
    largest = max(2, min(modes, most, _MAX_SIDE))
    return range(min(largest, max(3, (modes + 2) // 3)), largest + 1)


def _share_out(sets: Ints, blocks: list[int]) -> list[tuple[int, Ints]]:
    """Each block with the sets that no earlier block holds."""
    shares = []
    for block in blocks:
        shares.append((block, sets[sets & ~block == 0]))
        sets = sets[sets & ~block != 0]
    return shares


def _oriented(first: tuple[int, Ints], second: tuple[int, Ints]) -> tuple[float, Tile]:
    """The smaller block is side A, since the kernel reads its moves from farther away."""
    (side_a, on_a), (side_b, on_b) = sorted([first, second], key=lambda each: len(each[1]))
    rows = _widest_sector(side_a) * _widest_sector(side_b)
    if rows > _MAX_BLOCK_ROWS:
        return np.inf, Tile(side_a, side_b)
    missed = max(0.0, 1 - _CACHED_ROWS / rows)
    cycles = product_cycles(len(on_a) / 2, len(on_b) / 2) + 4 * missed * len(on_a)
    return _TRIP_CYCLES + cycles, Tile(side_a, side_b)


def _widest_sector(side: int) -> int:
    return comb(side.bit_count(), side.bit_count() // 2)


def _same_spin_tiles(doubles: Doubles, spin: int, room: int) -> Iterator[Tile]:
    doubles = doubles[doubles.x & ~spin == 0]
    for block in cover(doubles.x, min(room, _MAX_SAME_SPIN)):
        inside = doubles.x & ~block == 0
        yield min(_splits(doubles.x[inside], block), key=partial(_cycles, doubles[inside]))
        doubles = doubles[~inside]


def _splits(flips: Ints, block: int) -> Iterator[Tile]:
    """Side A takes the modes that the fewest or the most excitations touch, or some of each."""
    modes = sorted(members_of(block), key=lambda mode: int((flips >> mode & 1).sum()))
    size = _side_a_size(len(modes))
    regular = len(flips) == comb(len(modes), 4)
    for rare in [size] if regular else sorted({size, size // 2, 0}):
        side_a = mask_of(modes[:rare] + modes[len(modes) - size + rare :])
        yield Tile(side_a, block & ~side_a)


def _side_a_size(modes: int) -> int:
    return max(modes - _MAX_SAME_SPIN_B, (2 * modes + 2) // 5)


def _cycles(doubles: Doubles, tile: Tile) -> float:
    products = products_of(doubles, members_of(tile.side_a), members_of(tile.side_b))
    return sum(product.cycles for product in products)
