"""Finds the first gates that leave the state a product of one vector for each side.

Each flips and tests only one side. It may still take signs from the other, as a Jordan-Wigner
string does between interleaved spins, if some CZ gates between the sides account for them all.
See journal/product-start.md.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.operations import tested_qubits
from qshard.arithmetic.reach import reached_share
from qshard.arrays import Ints
from qshard.compiler.gates.footprints import NEEDS
from qshard.compiler.gates.pending import Pending
from qshard.compiler.gates.subset_search import runnable
from qshard.numerics.gf2 import Basis, dot, eliminate, units
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Shape, members_of
from qshard.state.sector import Sector

_SERIAL_NANOSECONDS = 3e7
"""Making and undoing the factors holds up all threads of a rank."""
_FACTOR_TURN_NANOSECONDS = 1.5
"""For a double of a factor, whose lanes are half empty: twice forwards, and once backwards."""


class FactorGates(NamedTuple):
    """The gates that make one factor."""

    shape: Shape
    """Its columns are the side, and its rows hold no ones."""
    basis_state: int
    rotations: list[RealRotation]


class ProductOpening(NamedTuple):
    """A circuit as the gates of a product, the CZ gates that follow them, and all other gates."""

    sides: list[FactorGates]
    signs: tuple[int, ...]
    rest: list[RealRotation]


def product_opening(
    rotations: Sequence[RealRotation], table: Ints, initial: int, shape: Shape
) -> ProductOpening | None:
    """Split the rotations, whose footprints are `table`, if that is exact and saves time."""
    sector = shape.sector
    if not (sector and rotations) or sector.labels or len(sector.counts) > 1:
        return None
    owners = np.array([_side_of(rotation, shape) for rotation in rotations])
    marked = table.copy()
    marked[:, NEEDS] = owners < 0
    first = runnable(marked, Pending.all_of(len(table)), 0)
    sides = [
        FactorGates(
            _shape_of(axes, initial, shape), initial & axes, [rotations[k] for k in own.tolist()]
        )
        for number, (axes, _) in enumerate(shape.sides)
        for own in [first[owners[first] == number]]
    ]
    if not _pays(sides, shape) or (signs := _signs_between(sides, shape)) is None:
        return None
    if sum(dot(signs[qubit], initial) for qubit in members_of(sides[0].basis_state)) % 2:
        sides[0].rotations.append(RealRotation(0, 0, (), -1.0, 0.0))
    rest = np.delete(np.arange(len(rotations)), first).tolist()
    return ProductOpening(sides, signs, [rotations[number] for number in rest])


def _side_of(rotation: RealRotation, shape: Shape) -> int:
    """Return the number of the one side that it flips and tests, or -1. A phase flips none."""
    flipped = rotation.x & ~shape.imaginary_mask
    touched = (flipped or rotation.z) | tested_qubits(rotation.conditions)
    columns, rows = (touched & side.axes for side in shape.sides)
    return -1 if columns and rows else int(bool(rows))


def _shape_of(axes: int, initial: int, shape: Shape) -> Shape:
    others = ((1 << shape.qubits) - 1) & ~axes
    return Shape(
        shape.qubits, shape.real, 0, Sector(others, axes, ((0, (initial & axes).bit_count()),))
    )


def _pays(sides: Sequence[FactorGates], shape: Shape) -> bool:
    """Whether a product start saves time.

    Without a product, one side's gates would run first and cost next to nothing.
    """
    turns = [sum(_turns(side)) for side in sides]
    saved = min(turns) * (PLANNED_RATES["sector shears"] + PLANNED_RATES["sector adjoint shears"])
    doubles = sum(own * side.shape.stored_doubles for own, side in zip(turns, sides, strict=True))
    spent = _SERIAL_NANOSECONDS + _FACTOR_TURN_NANOSECONDS * doubles
    shard_doubles = shape.stored_doubles >> shape.global_bits
    return saved > 3 * PLANNED_RATES["sector product trips"] + spent / max(1, shard_doubles)


def _turns(side: FactorGates) -> Iterator[float]:
    """Yield the share of a factor's amplitudes that each of its gates turns."""
    unflipped, share = side.shape.sides[0].axes, 0.0
    for rotation in side.rotations:
        if rotation.x & unflipped:
            unflipped &= ~rotation.x
            fixed = [(qubit, dot(qubit, side.basis_state)) for qubit in units(unflipped)]
            share = reached_share(side.shape, fixed)
        yield share / (1 << len(rotation.conditions))


def _signs_between(sides: Sequence[FactorGates], shape: Shape) -> tuple[int, ...] | None:
    """Solve for the CZ gates that give every flip its Z on the other side, if there are any.

    The unknown for two qubits is bit `higher * qubits + lower`.
    """

    def unknown(one: int, other: int) -> int:
        return 1 << max(one, other) * shape.qubits + min(one, other)

    equations = []
    for side in sides:
        own, others = (part.axes for part in side.shape.sides)
        masks = {turn.x & own | turn.z & others: None for turn in side.rotations}
        equations += [
            (sum(unknown(qubit, other) for qubit in members_of(mask & own)), mask >> other & 1)
            for mask in Basis(masks).vectors
            for other in members_of(others)
        ]
    solved, rest = eliminate(equations, -1)
    if any(value for _, value in rest):
        return None
    chosen, qubits = sum(pivot for _, value, pivot in solved if value), range(shape.qubits)
    return tuple(
        sum(1 << other for other in qubits if chosen & unknown(qubit, other)) for qubit in qubits
    )
