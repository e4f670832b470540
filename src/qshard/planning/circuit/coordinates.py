"""Turns visits into passes, by choosing what the axes stand for between them.

A pass may apply any linear map that keeps each tile in its place. It uses that to line the axes up
with the visits to come, so that what is needed soonest lies lowest, and what is needed last can be
made global.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from qshard.kernels.vector import LANE_BITS
from qshard.planning.circuit.operations import Condition
from qshard.planning.circuit.passes import GatePass, Group, Step, StreamPass, TilePass, Turn
from qshard.planning.circuit.spans import Limits, best_runs, string_table
from qshard.planning.circuit.subspace import (
    Basis,
    combine,
    dot,
    kernel,
    reduced,
    restrict,
    support,
    units,
)
from qshard.planning.circuit.visits import Visit
from qshard.planning.layout import mask_of, members_of

_MOST_IN_GROUP = {3: 6, 4: 14}
"""By register bits. So many tangents cannot overflow, even multiplied together in the adjoint."""
_GROUP_WINDOW = 96
_CACHE_SET_BITS = 6


def make_passes(
    visits: Sequence[Visit],
    lowest: tuple[int, ...],
    axes: int,
    register_bits: int,
    start: int | None,
) -> tuple[list[GatePass], Basis]:
    """Passes from the end of the circuit back to `start`, and the vectors that the axes hold there.

    Without a `start` the axes stay what they are.
    """
    memory = Basis(units((1 << axes) - 1))
    passes: list[GatePass] = []
    tiles_ahead = _spans_ahead([visit.tile for visit in visits])
    flips_ahead = _spans_ahead([[turn.x for turn in visit.turns] for visit in visits])
    for visit, upcoming, flips in zip(visits, tiles_ahead, flips_ahead, strict=True):
        if not visit.tile:
            turn = _express(visit.turns[0], memory)
            tile = mask_of(lowest)
            passes.append(StreamPass(tile=tile, lowest=lowest, partner=turn.x & ~tile, turn=turn))
            continue
        inside = _swizzle(visit.tile)
        places = [memory.coordinates(vector) for vector in inside]
        rows = [1 << axis for axis in lowest] + reduced(each & ~mask_of(lowest) for each in places)
        outside = members_of((1 << axes) - 1 & ~Basis(rows).pivots)
        own = Basis(inside + [memory.vectors[axis] for axis in outside])
        source = (*places, *(1 << axis for axis in outside))
        if start is not None:
            memory = _line_up(own, rows, outside, upcoming)
        turns = [_express(turn, own) for turn in visit.turns]
        passes.append(
            TilePass(
                tile=support(places),
                lowest=lowest,
                steps=tuple(_steps(turns, len(inside), register_bits)),
                tile_bits=len(inside),
                source=source,
                target=tuple(map(memory.coordinates, own.vectors)),
                live=() if start is None else _live(own, inside + flips, start),
            )
        )
    return passes, memory


def _spans_ahead(groups: list[list[int]]) -> list[list[int]]:
    """For each group, a basis of those after it, in the order of first use."""
    spans: list[list[int]] = [[]]
    for group in reversed(groups[1:]):
        spans.append(Basis(group + spans[-1]).vectors)
    return spans[::-1]


def _swizzle(tile: list[int]) -> list[int]:
    """Another basis, in which the vectors of a register group fall into different cache sets."""
    lanes, rest = tile[:LANE_BITS], tile[LANE_BITS:]
    low, high = rest[:_CACHE_SET_BITS], rest[_CACHE_SET_BITS:]
    mixes = 0b010111, 0b101110, 0b011101, 0b111010, 0b110101, 0b101011, 0b001111, 0b110011, 0b111001
    return lanes + low + [each ^ combine(low, mix) for each, mix in zip(high, mixes, strict=False)]


def _line_up(own: Basis, rows: list[int], outside: tuple[int, ...], upcoming: list[int]) -> Basis:
    """Give the tile's `rows` its vectors by first use, and shift the other axes within the tile."""
    tile_bits = len(rows)
    outer, lifts, inner = Basis(), list[int](), Basis()
    for vector in upcoming + own.vectors:
        name = own.coordinates(vector) >> tile_bits
        if outer.add(name):
            lifts.append(vector)
        else:
            inner.add(vector ^ combine(lifts, outer.coordinates(name)))
    held = [0] * len(own)
    for place, axis in enumerate(outside):
        held[axis] = combine(lifts, outer.coordinates(1 << place))
    for row, vector in zip(rows, inner.vectors, strict=True):
        held[row.bit_length() - 1] = vector ^ combine(held, row)
    return Basis(held)


def _express(turn: Turn, basis: Basis) -> Turn:
    vectors = basis.vectors
    conditions = tuple((restrict(mask, vectors), value) for mask, value in turn.conditions)
    x, z = basis.coordinates(turn.x), restrict(turn.z, vectors)
    return Turn(x, z, conditions, turn.cos, turn.sin, turn.angle)


def _live(own: Basis, reachable: list[int], start: int) -> tuple[Condition, ...]:
    masks = kernel(units((1 << len(own)) - 1), map(own.coordinates, Basis(reachable).vectors))
    return tuple((mask, dot(mask, own.coordinates(start))) for mask in masks)


def _steps(turns: list[Turn], tile_bits: int, register_bits: int) -> Iterator[Step]:
    table, pending = string_table(turns), np.arange(len(turns))
    plain = np.array([turn.is_plain_rotation for turn in turns], np.int64)
    spare = [1 << bit for bit in range(LANE_BITS, max(tile_bits, LANE_BITS + register_bits))]
    while len(pending):
        if plain[pending[0]]:
            window = pending[:_GROUP_WINDOW]
            ran = best_runs(table, window, plain, Limits(register_bits), 4)[0]
            places = np.flatnonzero(ran)[: _MOST_IN_GROUP[register_bits]]
            members = tuple(turns[row] for row in pending[places].tolist())
            registers = Basis(turn.x for turn in members)
            registers.extend(spare, register_bits)
            yield Group(tuple(registers.vectors), members)
            pending = np.delete(pending, places)
        else:
            yield turns[pending[0]]
            pending = pending[1:]
