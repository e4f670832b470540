"""Orders the gates of a tile into steps.

Vector lanes must lie along directions that no gate flips. So the gates are cut into segments that
each leave three directions alone, and between segments the tile changes its coordinates in place.
"""

from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from typing import cast

import numpy as np

from qshard.arithmetic import gate_passes as stored
from qshard.arithmetic.gate_passes import RealGate, RealRotation, TileGate, TileStep, flips_of
from qshard.compiler.gates.merging import with_merged
from qshard.compiler.gates.subspace_search import SubspaceLimits, best_batches, string_table
from qshard.kernels.vector import LANE_BITS, LANES
from qshard.numerics.gf2 import Basis, combine, intersection, restrict, units
from qshard.placement.passes.full_gates import turns_of

_MOST_IN_GROUP = {3: 3, 4: 14}
"""By register bits. The adjoint's quickest loops take three, and 14 tangents cannot overflow."""
_GROUP_WINDOW = 96
_BEAM = 4
_SUBTILE_RANK = {3: 7, 4: 8}
"""By register bits. A subtile has 16 KiB, so that those of two threads fit a first-level cache."""
_LEAST_BITS_FOR_SUBTILES = 15
"""Smaller tiles stay in any second-level cache, and subtiles would only cut their groups short."""
_CACHE_SET_BITS = 6
_SWIZZLE_MASKS = 0x17, 0x2E, 0x1D, 0x3A, 0x35, 0x2B, 0x0F, 0x33, 0x39


def make_steps(
    gates: list[RealGate], tile: list[int], outside: list[int], register_bits: int
) -> tuple[list[TileStep], Basis, Basis]:
    """The steps, and the pass's coordinates before and after them. `tile` starts with its lanes."""
    orders: list[list[TileGate]] = [[*gates], *filter(None, [with_merged(gates)])]
    options = (_in_segments(order, tile, outside, register_bits) for order in orders)
    return min(options, key=lambda option: sum(map(turns_of, option[0])))


def _in_segments(
    gates: list[TileGate], tile: list[int], outside: list[int], register_bits: int
) -> tuple[list[TileStep], Basis, Basis]:
    steps: list[TileStep] = []
    first = own = None
    for segment in _segments(gates, len(tile) - LANE_BITS):
        inside = tile if own is None else own.vectors[: len(tile)]
        flips = Basis(flips_of(segment))
        lanes = Basis(flips.vectors).extend(inside)[:LANE_BITS]
        rest = Basis(lanes).extend(flips.vectors + inside[LANE_BITS:] + inside)
        if own is None:
            first = own = Basis(lanes + _swizzle(rest) + outside)
        else:
            inside = _new_coordinates(Basis(inside), lanes, rest)
            steps.append(stored.ChangeCoordinates(tuple(map(own.coordinates, inside))))
            own = Basis(inside + outside)
        steps += _steps([in_basis(gate, own) for gate in segment], len(tile), register_bits)
    assert first is not None and own is not None
    return steps, first, own


def regrouped(steps: Sequence[TileStep], tile_bits: int, register_bits: int) -> list[TileStep]:
    """Return steps with the same gates and coordinates, in groups for so many registers."""
    found: list[TileStep] = []
    for is_change, run in groupby(steps, lambda step: isinstance(step, stored.ChangeCoordinates)):
        own = list(run)
        found += own if is_change else _steps(list(_gates_in(own)), tile_bits, register_bits)
    return found


def _gates_in(steps: Iterable[TileStep]) -> Iterator[TileGate]:
    for step in steps:
        if isinstance(step, stored.SubtileGroups):
            yield from _gates_in(step.groups)
        elif isinstance(step, stored.RegisterGroup):
            yield from step.rotations
        else:
            yield cast(TileGate, step)


def in_basis(gate: TileGate, basis: Basis) -> TileGate:
    """The same gate, with its masks written in the coordinates of `basis`."""
    vectors = basis.vectors
    if isinstance(gate, stored.MergedRotations):
        rotations = (cast(RealRotation, in_basis(each, basis)) for each in gate.rotations)
        return stored.MergedRotations(tuple(rotations))
    if isinstance(gate, stored.DenseBlock):
        strings = tuple((s, basis.coordinates(x), restrict(z, vectors)) for s, x, z in gate.strings)
        zeros = tuple((restrict(mask, vectors), value) for mask, value in gate.zeros)
        return stored.DenseBlock(strings, zeros, gate.matrix, gate.is_complex)
    conditions = tuple((restrict(mask, vectors), value) for mask, value in gate.conditions)
    x, z = basis.coordinates(gate.x), restrict(gate.z, vectors)
    return RealRotation(x, z, conditions, gate.cos, gate.sin, gate.angle)


def _segments(gates: list[TileGate], rank: int) -> Iterator[list[TileGate]]:
    """One or more runs of gates, each with flips that span at most `rank` dimensions."""
    table, pending = string_table(gates), np.arange(len(gates))
    allowed = np.ones_like(pending)
    while len(Basis(flips_of(gates[row] for row in pending.tolist()))) > rank:
        ran = best_batches(table, pending, allowed, SubspaceLimits(rank), _BEAM)[0]
        yield [gates[row] for row in ran.tolist()]
        pending = np.setdiff1d(pending, ran, assume_unique=True)
    yield [gates[row] for row in pending.tolist()]


def _swizzle(vectors: list[int]) -> list[int]:
    """Another basis, in which the vectors of a register group fall into different cache sets."""
    low, high = vectors[:_CACHE_SET_BITS], vectors[_CACHE_SET_BITS:]
    return low + [each ^ combine(low, _SWIZZLE_MASKS[place]) for place, each in enumerate(high)]


def _new_coordinates(old: Basis, lanes: list[int], rest: list[int]) -> list[int]:
    """A basis of `lanes` and `rest` that moves amplitudes only along the old and the new lanes."""
    moved = old.vectors[:LANE_BITS] + lanes
    exchanged = intersection(rest, moved)
    stay = Basis(exchanged).extend(rest)
    freed = Basis(old.coordinates(lane) & -LANES for lane in lanes).vectors
    places = Basis(freed + [old.coordinates(vector) & -LANES for vector in stay])
    above = units((1 << len(old)) - LANES)
    return lanes + [combine(exchanged + stay, places.coordinates(unit)) for unit in above]


def _steps(gates: list[TileGate], tile_bits: int, register_bits: int) -> Iterator[TileStep]:
    """The gates as steps. A merged one takes the whole tile, so no subtile lasts beyond it."""
    for is_merged, run in groupby(gates, lambda gate: isinstance(gate, stored.MergedRotations)):
        own = list(run)
        yield from own if is_merged else _in_subtiles(own, tile_bits, register_bits)


def _in_subtiles(gates: list[TileGate], tile_bits: int, register_bits: int) -> Iterator[TileStep]:
    """The gates as steps. In a large tile, runs of groups share subtiles."""
    rank = _SUBTILE_RANK[register_bits]
    vectors = units((1 << max(tile_bits, LANE_BITS + register_bits)) - LANES)
    if tile_bits < _LEAST_BITS_FOR_SUBTILES:
        yield from _grouped(gates, vectors, register_bits)
        return
    for run in _segments(gates, rank):
        span = Basis(flips_of(run))
        span.extend(vectors, rank)
        for kind, steps in groupby(_grouped(run, span.vectors, register_bits), type):
            if kind is stored.RegisterGroup:
                groups = cast(tuple[stored.RegisterGroup, ...], tuple(steps))
                yield stored.SubtileGroups(tuple(span.vectors), groups)
            else:
                yield from steps


def _grouped(gates: Sequence[TileGate], spare: list[int], register_bits: int) -> Iterator[TileStep]:
    """The gates as steps, with plain rotations gathered into register groups."""
    table, pending = string_table(gates), np.arange(len(gates))
    plain = np.array([gate.is_plain_rotation for gate in gates], np.int64)
    while len(pending):
        if plain[pending[0]]:
            window = pending[:_GROUP_WINDOW]
            ran = best_batches(table, window, plain, SubspaceLimits(register_bits), _BEAM)[0]
            places = np.searchsorted(pending, ran[: _MOST_IN_GROUP[register_bits]])
            members = tuple(cast(RealRotation, gates[row]) for row in pending[places].tolist())
            registers = Basis(rotation.x for rotation in members)
            registers.extend(spare, register_bits)
            yield stored.RegisterGroup(tuple(registers.vectors), members)
            pending = np.delete(pending, places)
        else:
            yield gates[pending[0]]
            pending = pending[1:]
