"""Writes operations as real gates, and removes X, CX, Z and CZ by tracking a Pauli frame.

Going backwards from the end of the circuit, each of those gates joins the frame, and earlier
operations are conjugated by it. In RY(0) CX(0,1), the frame takes X0 to X0 X1. So the circuit
equals CX(0,1) and then a rotation about Y0 X1, and the CX only changes the initial basis state.
"""

import math
from collections.abc import Iterable, Iterator
from typing import TypeVar

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic import gate_passes as stored
from qshard.arithmetic.gate_passes import RealRotation, pauli_image, pauli_product
from qshard.arithmetic.operations import Condition, Flip, Operation, Rotation, Sign, Unitary
from qshard.arrays import Floats, Ints
from qshard.numerics.gf2 import combine, dot
from qshard.state.layout import Shape, members_of

_Gate = TypeVar("_Gate", bound=stored.RealGate)


class PauliFrame:
    """The absorbed gates, as the Pauli strings into which they take X and Z on each axis."""

    def __init__(self, axes: int) -> None:
        self._x: list[stored.RealPauli] = [(0, 1 << axis, 0) for axis in range(axes)]
        self._z: list[stored.RealPauli] = [(0, 0, 1 << axis) for axis in range(axes)]
        self._absorbed: list[Flip | Sign] = []
        self._is_identity = True

    def absorb(self, operation: Operation, global_mask: int) -> bool:
        """Prepend an X, CX, Z or CZ. False for any other gate, and for a CX onto a global qubit."""
        xs, zs = self._x, self._z
        match operation:
            case Flip(target, 0):
                zs[target] = pauli_product(zs[target], (1, 0, 0))
            case Flip(target, controls) if (
                controls.bit_count() == 1 and not (global_mask >> target) & 1
            ):
                control = controls.bit_length() - 1
                xs[control] = pauli_product(xs[control], xs[target])
                zs[target] = pauli_product(zs[target], zs[control])
            case Sign(qubits) if qubits.bit_count() == 1:
                qubit = qubits.bit_length() - 1
                xs[qubit] = pauli_product(xs[qubit], (1, 0, 0))
            case Sign(qubits) if qubits.bit_count() == 2:
                one, other = members_of(qubits)
                xs[one] = pauli_product(xs[one], zs[other])
                xs[other] = pauli_product(xs[other], zs[one])
            case _:
                return False
        self._absorbed.append(operation)
        self._is_identity = False
        return True

    def turn(self, generator: stored.RealPauli) -> None:
        """Append the rotation (1 + generator) / sqrt(2)."""
        _, x, z = generator
        for images in self._x, self._z:
            for axis, image in enumerate(images):
                if dot(x, image[2]) != dot(z, image[1]):
                    images[axis] = pauli_product(generator, image)
        self._is_identity = False

    def conjugate(self, gate: _Gate) -> _Gate:
        if self._is_identity:
            return gate
        if isinstance(gate, stored.DenseBlock):
            strings = tuple(map(self.image, gate.strings))
            return replace(gate, strings=strings, zeros=self._conditions(gate.zeros))
        negative, x, z = self.image((0, gate.x, gate.z))
        sin = -gate.sin if negative else gate.sin
        return replace(gate, x=x, z=z, conditions=self._conditions(gate.conditions), sin=sin)

    def image(self, string: stored.RealPauli) -> stored.RealPauli:
        negative, x, z = string
        signs = pauli_product((negative, 0, 0), pauli_image(self._z, z))
        return pauli_product(signs, pauli_image(self._x, x))

    def _conditions(self, conditions: Iterable[Condition]) -> tuple[Condition, ...]:
        images = [(pauli_image(self._z, mask), value) for mask, value in conditions]
        return tuple((z, value ^ negative) for (negative, _, z), value in images)

    def flips(self, flips: Iterable[int]) -> list[int]:
        return [pauli_image(self._x, flip)[1] for flip in flips]

    def values(self, parities: Iterable[int]) -> list[int]:
        """The functionals that read these parities, up to a constant."""
        return [pauli_image(self._z, parity)[2] for parity in parities]

    def apply_to(self, state: int) -> tuple[int, int]:
        """The basis state and the sign that the absorbed gates make of a basis state."""
        sign = 1
        for operation in reversed(self._absorbed):
            if isinstance(operation, Flip):
                state ^= (state & operation.controls == operation.controls) << operation.target
            elif state & operation.qubits == operation.qubits:
                sign = -sign
        return state, sign

    def signs_of(self, states: Ints) -> Floats:
        """What many basis states get, if no flip was absorbed."""
        is_negative = np.zeros(len(states), bool)
        for operation in self._absorbed:
            assert isinstance(operation, Sign)
            is_negative ^= states & operation.qubits == operation.qubits
        return 1.0 - 2.0 * is_negative


def real_rotations(operation: Operation, shape: Shape) -> list[RealRotation]:
    """The operation as rotations of the real vector, in the order in which they act."""
    match operation:
        case Rotation(x, z, conditions, angle):
            # -iP is (-i)^(1 + Ys) Z^z X^x, and -i is ZX on the imaginary axis.
            power = 1 + (x & z).bit_count()
            extra = shape.imaginary_mask if power % 2 else 0
            sin = -1.0 if power & 2 else 1.0
            return [RealRotation(x | extra, z | extra, conditions, 1.0, sin, angle)]
        case Flip(target, controls):
            return [RealRotation(1 << target, 0, _all_set(controls), 0.0, 1.0)]
        case Sign(qubits):
            return [RealRotation(0, 0, _all_set(qubits), -1.0, 0.0)]
        case Unitary(_, _, conditions):
            axes, matrix = _real_form(operation, shape)
            return list(_two_level_rotations(matrix.tolist(), axes, conditions))[::-1]


def _real_form(unitary: Unitary, shape: Shape) -> tuple[list[int], Floats]:
    axes = [1 << qubit for qubit in unitary.qubits]
    real, imaginary = unitary.matrix.real, unitary.matrix.imag
    if not imaginary.any():
        return axes, real.copy()
    return [*axes, shape.imaginary_mask], np.block([[real, -imaginary], [imaginary, real]])


def _two_level_rotations(
    rows: list[list[float]], axes: list[int], conditions: tuple[Condition, ...]
) -> Iterator[RealRotation]:
    """The factors of an orthogonal matrix, the last to act first, by Givens elimination."""
    for column, kept in enumerate(rows):
        state = combine(axes, column)
        for row in range(column + 1, len(rows)):
            cleared = rows[row]
            length = math.sqrt(kept[column] * kept[column] + cleared[column] * cleared[column])
            if not cleared[column] or length < 1e-100:
                continue
            cos, sin = kept[column] / length, cleared[column] / length
            kept[:], cleared[:] = (
                [cos * a + sin * b for a, b in zip(kept, cleared, strict=True)],
                [cos * b - sin * a for a, b in zip(kept, cleared, strict=True)],
            )
            x = combine(axes, row ^ column)
            z = x & -x
            masks = [axis | z if axis & x else axis for axis in axes if axis != z]
            pair = tuple((mask, dot(mask, state)) for mask in masks)
            yield RealRotation(x, z, conditions + pair, cos, sin if state & z else -sin)
        if kept[column] < 0:
            single = tuple((axis, dot(axis, state)) for axis in axes)
            yield RealRotation(0, 0, conditions + single, -1.0, 0.0)


def _all_set(qubits: int) -> tuple[Condition, ...]:
    return tuple((1 << qubit, 1) for qubit in members_of(qubits))


def real_gates(
    operations: Iterable[Operation],
    frame: PauliFrame,
    shape: Shape,
    global_mask: int,
    *,
    absorb: bool,
    most_flips: int,
) -> list[stored.RealGate]:
    """Turn operations into real gates.

    Both the operations and the result run from the end of the circuit towards its start.
    """
    gates: list[stored.RealGate] = []
    for operation in operations:
        if isinstance(operation, Unitary) and not operation.conditions:
            axes, matrix = _real_form(operation, shape)
            if 1 < len(axes) <= most_flips and not sum(axes) & global_mask:
                is_complex = len(axes) > len(operation.qubits)
                strings, zeros = tuple((0, x, 0) for x in axes), tuple((x, 0) for x in axes)
                gates.append(frame.conjugate(stored.DenseBlock(strings, zeros, matrix, is_complex)))
                continue
        if not (absorb and frame.absorb(operation, global_mask)):
            gates += map(frame.conjugate, reversed(real_rotations(operation, shape)))
    return gates
