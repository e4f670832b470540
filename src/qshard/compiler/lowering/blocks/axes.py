"""Writes a circuit's inverse as Pauli rotations, whatever bases a transpiler chose for its qubits.

Constant one-qubit gates are multiplied into a *basis* for each qubit, and move on. Every other
gate turns about some axes of its qubits. Seen through the bases, these are mostly X, Y or Z again.
Only where one is not does a constant rotation remain, by the angle between successive axes. That
angle is the same however the gates were spelled, so all that a transpiler inserted is gone.
"""

import math
from collections.abc import Iterator, Sequence
from functools import cache
from typing import TypeAlias

import numpy as np

from qshard.compiler.lowering.angles import CONSTANT, QUARTER, AngleTable
from qshard.compiler.lowering.blocks.basis_errors import BasisErrors, Rewriting
from qshard.compiler.lowering.blocks.cartan import Cartan, cartan
from qshard.compiler.lowering.blocks.factors import (
    factors_of,
    grouped,
    pair_matrices,
    plain_product,
)
from qshard.compiler.lowering.blocks.rounding import (
    NEGLIGIBLE,
    STEP,
    charge,
    noise,
    snapped,
    tidied,
)
from qshard.compiler.lowering.quaternions import (
    UNITS,
    Quaternion,
    about,
    axis_before,
    inverse,
    times,
)
from qshard.model.circuit import Gate
from qshard.model.expression import Angle
from qshard.numerics import softmath
from qshard.numerics.gf2 import restrict
from qshard.state.layout import members_of

StringRotation: TypeAlias = tuple[int, int, int, float]
"""A rotation: its string (x, z), and the base and scale of its angle."""

CLIFFORD = -1
"""In place of a base. The scale is then a whole number of quarter turns."""
_X, _Y, _Z = range(3)
_AXES = {(1, 0): _X, (1, 1): _Y, (0, 1): _Z}
_NOISE = noise(64)
_IGNORED_SHARE = 0.01
"""Of the budget, for a global phase."""
_FIRM = 0.3
"""A rotation by less does not fix its axis well enough to correct a basis."""


class AxisFollower:
    """Reads primitive gates from the last to the first. Wires are named as in `SplitCircuit`."""

    def __init__(self, qubits: int, angles: AngleTable, measures: bool) -> None:
        """Begin with no gates.

        If it `measures`, all that it drops and does not charge goes to the table's noise.
        """
        self.wires = list(range(qubits))
        self.phases = [0.0] * qubits
        """What each qubit's 1 at the start gains beside its 0, which the turns leave out."""
        self._angles = angles
        self._bases = [UNITS[0]] * qubits
        self._last_axes = [_Z] * qubits
        self._doubts = [0] * qubits
        """After an angle that was poorly determined, so many changes of axis may correct it.

        Tiny rotations are kept until then, since they are no errors of the circuit.
        """
        self._turns: list[StringRotation] = []
        self._single, self._cartan = cache(_single), cache(self._decomposed)
        self._matrices = cache(pair_matrices)
        self._errors = BasisErrors(qubits) if measures else None
        self._tiny_phase = 0.0

    def turns(self, gates: list[Gate]) -> Iterator[StringRotation]:
        """Undoing them on |0...0>, last first, makes the circuit's state, but for its phase.

        That goes to the table of angles.
        """
        for mask, group in grouped(reversed(gates)):
            if not mask:
                for x, z, angle in reversed(factors_of(group[0])):
                    self._rotate(x, z, -angle)
            elif mask & (mask - 1):
                self._add_pair(group, members_of(mask))
            else:
                qubit = mask.bit_length() - 1
                for gate in group:
                    undone, phase = self._single(gate) if gate.matrix is None else _single(gate)
                    self._bases[qubit] = tidied(times(undone, self._bases[qubit]))
                    self._add_phase(phase)
                if self._errors:
                    self._errors.unmeasured[qubit] += group
            yield from self._turns
            self._turns.clear()
        for qubit in range(len(self.wires)):
            self._return_to_zero(qubit)
        if abs(self._tiny_phase) > self._angles.rules.most * _IGNORED_SHARE:
            self._angles.add_phase(self._tiny_phase)
        else:
            self._angles.noise += abs(self._tiny_phase)
        yield from self._turns

    def _add_pair(self, gates: list[Gate], qubits: tuple[int, ...]) -> None:
        decompose = self._cartan if _is_hashable(gates) else self._decomposed
        block, removed = decompose(tuple(gates), qubits), self._angles.removed
        wires = [1 << self.wires[qubit] for qubit in qubits]
        low, high = qubits
        self._interact(block, high, low)
        self._add_phase(-block.phase)
        if self._errors:
            bases, phase = (self._bases[low], self._bases[high]), (0, 0, -2 * block.phase)
            found = Rewriting(_on_wires(self._turns, wires), block.swaps, bases, phase)
            self._count(self._errors.measure(qubits, gates, found), removed)

    def _face(self, qubit: int, axis: int, offset: float | None) -> None:
        """Turn the basis by `offset` about this axis, and align it with the axis."""
        removed, first = self._angles.removed, len(self._turns)
        if offset is not None:
            self._bases[qubit] = times(about(axis, offset), self._bases[qubit])
        self._align(qubit, axis)
        if self._errors:
            rotations = _on_wires(self._turns[first:], [1 << self.wires[qubit]])
            undone = int(axis != _Z), int(axis != _X), -(offset or 0.0)
            found = Rewriting(rotations, False, (self._bases[qubit],), undone)
            self._count(self._errors.measure((qubit,), (), found), removed)

    def _count(self, error: float, removed_before: float) -> None:
        """Count as noise what the budget was not charged of a step's error."""
        self._angles.noise += max(error - (self._angles.removed - removed_before), 0.0)

    def _decomposed(self, gates: tuple[Gate, ...], qubits: tuple[int, ...]) -> Cartan:
        matrices = self._matrices if _is_hashable(gates) else pair_matrices
        factors = np.array([each for gate in gates for each in matrices(gate, qubits)[::-1]])
        return cartan(np.ascontiguousarray(factors.conj().transpose(0, 2, 1)))

    def _add_phase(self, phase: float) -> None:
        """Add a global phase. Multiples of pi/4 are counted, so that they stay exact."""
        eighths = round(2 * phase / QUARTER)
        rest = phase - eighths * QUARTER / 2
        self._angles.add_eighths(eighths)
        if abs(rest) > 1e-15:
            self._angles.add_phase(rest)
        else:
            self._tiny_phase += rest

    def _rotate(self, x: int, z: int, angle: Angle) -> None:
        if not x | z:
            scale, base = self._angles.whole(angle, is_phase=True)
            self._angles.add_phase(scale / 2, base)
            return
        offset, atoms = self._angles.form(angle)
        axes = {qubit: _AXES[(x >> qubit) & 1, (z >> qubit) & 1] for qubit in members_of(x | z)}
        for qubit, axis in axes.items():
            self._face(qubit, axis, offset if len(axes) == 1 else None)
        for atom, coefficient in atoms.items():
            number, product = plain_product(atom)
            scale, base = self._angles.whole(product)
            self._emit(axes, coefficient * number * scale, base)
        if len(axes) > 1:
            self._emit(axes, offset)

    def _interact(self, block: Cartan, *qubits: int) -> None:
        """Where angles are equal, the axes may turn together. They then follow the first basis."""
        bases, (first, second) = self._bases, qubits
        for qubit, before in zip(qubits, block.before, strict=True):
            bases[qubit] = times(before, bases[qubit])
        x, y, z = map(abs, block.angles)
        largest, joint = max(x, y, z), UNITS[0]
        if largest - min(x, y, z) <= NEGLIGIBLE:
            charge(largest - min(x, y, z), self._angles)
            joint = self._turn_together(bases[first], qubits)
        if largest > NEGLIGIBLE:
            for qubit in qubits:
                self._align(qubit, _Z, largest)
        if max(x, y) > NEGLIGIBLE:
            axis = _nearest(axis_before(bases[first], _X))
            along = axis_before(inverse(bases[first]), axis)
            angle = math.remainder(softmath.atan2(along[_Y], along[_X]), QUARTER)
            if abs(angle * (x - y)) <= NEGLIGIBLE:
                charge(abs(angle * (x - y)), self._angles)
                joint = times(joint, self._turn_together(about(_Z, angle), qubits))
            for qubit in qubits:
                self._align(qubit, _X, max(x, y))
        for axis, angle in enumerate(block.angles):
            self._emit(dict.fromkeys(qubits, axis), angle)
        if block.swaps:
            wires = self.wires
            bases[first], bases[second] = bases[second], bases[first]
            wires[first], wires[second] = wires[second], wires[first]
        for qubit, after in zip(qubits, block.after, strict=True):
            bases[qubit] = tidied(times(after, times(joint, bases[qubit])))

    def _turn_together(self, joint: Quaternion, qubits: tuple[int, ...]) -> Quaternion:
        for qubit in qubits:
            self._bases[qubit] = times(inverse(joint), self._bases[qubit])
        return joint

    def _align(self, qubit: int, axis: int, size: float = 1.0) -> None:
        """Split rotations off the basis until it sees this axis, of a rotation, as X, Y or Z."""
        size, wire = 1.0 if size > _FIRM else size, self.wires[qubit]
        small = (_NOISE if self._doubts[wire] else NEGLIGIBLE) / size
        direction = axis_before(self._bases[qubit], axis)
        missing = sum(abs(each) <= small for each in direction)
        if not missing:
            self._split_off(qubit, direction, self._last_axes[wire], small)
            direction = axis_before(self._bases[qubit], axis)
        if missing < 2:
            sizes = list(map(abs, direction))
            self._split_off(qubit, direction, sizes.index(min(sizes)), small)
            if size < 1 or (not missing and sorted(sizes)[1] < _FIRM):
                self._doubts[wire] = 3
            direction = axis_before(self._bases[qubit], axis)
        near = _nearest(direction)
        if self._doubts[wire] and size == 1 and near != self._last_axes[wire]:
            self._doubts[wire] -= 1
        self._last_axes[wire] = near
        one, two = direction[near - 2], direction[near - 1]
        charge(size * math.sqrt(one * one + two * two) / 2, self._angles)
        if size == 1 and (one or two):
            tilt = [0.0, 0.0, 0.0]
            tilt[near - 2], tilt[near - 1] = -two / direction[near] / 2, one / direction[near] / 2
            x, y, z = tilt
            self._bases[qubit] = tidied(times(self._bases[qubit], (1.0, x, y, z)))

    def _split_off(
        self, qubit: int, direction: tuple[float, float, float], axis: int, small: float
    ) -> None:
        """The least rotation about this axis that turns the direction into a coordinate plane."""
        one, two = direction[axis - 2], direction[axis - 1]
        angle = softmath.atan(-two / one if abs(one) > abs(two) else one / two)
        exact = round(angle / STEP) * STEP
        if abs(angle - exact) * math.sqrt(one * one + two * two) <= small:
            angle = exact  # Close to the axis, the direction tells the angle only roughly.
        self._peel(qubit, axis, angle)
        if angle:
            self._turns.append((*self._string(qubit, axis), CONSTANT, angle))

    def _peel(self, qubit: int, axis: int, angle: float) -> None:
        self._bases[qubit] = tidied(times(self._bases[qubit], about(axis, -angle)))

    def _string(self, qubit: int, axis: int) -> tuple[int, int]:
        return (axis != _Z) << self.wires[qubit], (axis != _X) << self.wires[qubit]

    def _emit(self, axes: dict[int, int], scale: float, base: int = CONSTANT) -> None:
        if base == CONSTANT:
            scale = snapped(scale, self._angles)
            if scale == (quarters := round(scale / QUARTER)) * QUARTER:
                scale, base = quarters, CLIFFORD
        if not scale:
            return
        x = z = 0
        for qubit, axis in axes.items():
            direction = axis_before(self._bases[qubit], axis)
            near = _nearest(direction)
            own_x, own_z = self._string(qubit, near)
            x, z, scale = x | own_x, z | own_z, scale if direction[near] > 0 else -scale
        self._turns.append((x, z, base, scale))

    def _return_to_zero(self, qubit: int) -> None:
        """Leave a basis that is a rotation about Z, and so only a phase on |0>."""
        self._face(qubit, _Z, None)
        direction = axis_before(self._bases[qubit], _Z)
        near = _nearest(direction)
        sign = round(direction[near])
        axis, quarters = ((_Y, -sign), (_X, sign), (_X, 1 - sign))[near]
        self._peel(qubit, axis, quarters * QUARTER)
        self._turns.append((*self._string(qubit, axis), CLIFFORD, quarters))
        w, _, _, z = self._bases[qubit]
        self._add_phase(phase := softmath.atan2(z, w))
        self.phases[qubit] = -2 * phase


def _on_wires(
    turns: list[StringRotation], wires: Sequence[int]
) -> tuple[tuple[int, int, float], ...]:
    """Give constant turns as (x, z, angle), with a bit for each of these masks of wires."""
    return tuple(
        (restrict(x, wires), restrict(z, wires), scale * QUARTER if base == CLIFFORD else scale)
        for x, z, base, scale in turns
    )


def _nearest(direction: tuple[float, float, float]) -> int:
    x, y, _ = direction
    return _X if abs(x) > 0.7 else _Y if abs(y) > 0.7 else _Z


def _is_hashable(gates: list[Gate] | tuple[Gate, ...]) -> bool:
    return all(gate.matrix is None for gate in gates)


def _single(gate: Gate) -> tuple[Quaternion, float]:
    """The inverse of a constant gate on one qubit, and the phase that the gate has besides."""
    product, phase = UNITS[0], 0.0
    for x, z, angle in factors_of(gate):
        assert isinstance(angle, float)
        if x | z:
            product = times(about(_AXES[bool(x), bool(z)], angle), product)
        else:
            phase -= angle / 2
    return inverse(product), phase
