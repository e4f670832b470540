"""Makes passes of scheduled tiles, by choosing which parity of qubits each axis holds between them.

A pass may write its tiles back through any linear map that keeps each in its place. It picks one
that puts what the next passes flip soonest at the lowest axes, and frees the rest to become global.
"""

from collections.abc import Sequence

from qshard.arithmetic.gate_passes import GatePass, RealRotation, StreamPass, TilePass, flips_of
from qshard.arithmetic.operations import Condition
from qshard.compiler.gates.tile_search import ScheduledTile
from qshard.compiler.gates.tile_steps import in_basis, make_steps
from qshard.numerics.gf2 import Basis, combine, dot, echelon_form, null_space, union, units
from qshard.state.layout import mask_of, members_of


def make_passes(
    schedule: Sequence[ScheduledTile],
    lowest: tuple[int, ...],
    axes: int,
    register_bits: int,
    start: int | None,
) -> tuple[list[GatePass], list[Basis]]:
    """Passes from the end of the circuit back to `start`, and the vectors that the axes hold.

    Those are given before each pass and after the last. Without a `start` they never change.
    """
    memory, low = Basis(units((1 << axes) - 1)), mask_of(lowest)
    passes: list[GatePass] = []
    memories = []
    tiles_ahead = spans_ahead([scheduled.tile for scheduled in schedule])
    flips_ahead = spans_ahead([flips_of(scheduled.gates) for scheduled in schedule])
    for scheduled, upcoming, flips in zip(schedule, tiles_ahead, flips_ahead, strict=True):
        memories.append(memory)
        if not scheduled.tile:
            rotation = in_basis(scheduled.gates[0], memory)
            assert isinstance(rotation, RealRotation)
            partner = rotation.x & ~low
            passes.append(StreamPass(tile=low, lowest=lowest, partner=partner, rotation=rotation))
            continue
        places = [memory.coordinates(vector) for vector in scheduled.tile]
        rows = [1 << axis for axis in lowest] + echelon_form(each & ~low for each in places)
        outside = members_of(((1 << axes) - 1) & ~Basis(rows).pivots)
        inner = [combine(memory.vectors, row) for row in rows]
        outer = [memory.vectors[axis] for axis in outside]
        steps, before, after = make_steps(scheduled.gates, inner, outer, register_bits)
        source = tuple(map(memory.coordinates, before.vectors))
        if start is not None:
            memory = _axes_by_first_use(after, rows, outside, upcoming)
        passes.append(
            TilePass(
                tile=union(rows),
                lowest=lowest,
                steps=tuple(steps),
                tile_bits=len(rows),
                source=source,
                target=tuple(map(memory.coordinates, after.vectors)),
                live=() if start is None else _live(after, scheduled.tile + flips, start),
            )
        )
    return passes, [*memories, memory]


def spans_ahead(groups: list[list[int]]) -> list[list[int]]:
    """For each group, a basis of those after it, in the order of first use."""
    spans: list[list[int]] = [[]]
    for group in reversed(groups[1:]):
        spans.append(Basis(group + spans[-1]).vectors)
    return spans[::-1] if groups else []


def _axes_by_first_use(
    own: Basis, rows: list[int], outside: tuple[int, ...], upcoming: list[int]
) -> Basis:
    """Give the tile's `rows` its vectors by first use, and shift the other axes within the tile."""
    tile_bits = len(rows)
    outer, lifts, inner = Basis(), list[int](), Basis()
    for vector in upcoming + own.vectors:
        label = own.coordinates(vector) >> tile_bits
        if outer.add(label):
            lifts.append(vector)
        else:
            inner.add(vector ^ combine(lifts, outer.coordinates(label)))
    held = [0] * len(own)
    for place, axis in enumerate(outside):
        held[axis] = combine(lifts, outer.coordinates(1 << place))
    for row, vector in zip(rows, inner.vectors, strict=True):
        held[row.bit_length() - 1] = vector ^ combine(held, row)
    return Basis(held)


def _live(own: Basis, reachable: list[int], start: int) -> tuple[Condition, ...]:
    masks = null_space(units((1 << len(own)) - 1), map(own.coordinates, Basis(reachable).vectors))
    return tuple((mask, dot(mask, own.coordinates(start))) for mask in masks)
