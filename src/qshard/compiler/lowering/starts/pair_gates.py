"""Constant gates and operations as two by two matrices, which is all that a sparse state takes."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TypeAlias

from qshard.arithmetic.operations import (
    Condition,
    Flip,
    Operation,
    Rotation,
    Sign,
    tested_qubits,
)
from qshard.compiler.lowering.split_circuit import pauli_masks
from qshard.model.circuit import Gate
from qshard.model.expression import Angle
from qshard.model.two_level import two_level_factors
from qshard.numerics import softmath
from qshard.numerics.gf2 import units
from qshard.state.layout import mask_of

PairMatrix: TypeAlias = tuple[complex, complex, complex, complex]
"""Row by row."""

IDENTITY: PairMatrix = (1, 0, 0, 1)
_ROOT_HALF = math.sqrt(0.5)
_MATRICES: dict[str, PairMatrix] = {
    "x": (0, 1, 1, 0),
    "z": (1, 0, 0, -1),
    "h": (_ROOT_HALF, _ROOT_HALF, _ROOT_HALF, -_ROOT_HALF),
}


class PairGate(NamedTuple):
    """A matrix on each pair of states that differ by `x`, where the conditions hold.

    The first of a pair has 0 at the lowest qubit of `x`. Where it has odd parity in `z`, the
    entries off the diagonal are negated. Without `x` the matrix is diagonal, and that parity
    chooses the entry.
    """

    x: int
    z: int
    conditions: tuple[Condition, ...]
    matrix: PairMatrix

    @property
    def qubits(self) -> int:
        return self.x | self.z | tested_qubits(self.conditions)


def of_gate(gate: Gate) -> Iterator[PairGate]:
    """For a primitive gate."""
    x, conditions = mask_of(gate.qubits), tuple((1 << k, value) for k, value in gate.controls)
    if gate.angles:
        factor = -2.0 if gate.name == "gphase" else 1.0
        yield of_rotation(*pauli_masks(gate), conditions, factor * gate.angles[0])
    elif gate.name == "swap":
        yield PairGate(x, 0, (*conditions, (x, 1)), _MATRICES["x"])
    elif gate.matrix is None:
        yield PairGate(x, 0, conditions, _MATRICES[gate.name])
    elif len(gate.qubits) == 1:
        yield PairGate(x, 0, conditions, tuple(gate.matrix.astype(complex).ravel().tolist()))
    else:
        for part in two_level_factors(gate):
            yield from of_gate(part)


def of_operation(op: Operation, angles: Sequence[Angle]) -> Iterator[PairGate]:
    if isinstance(op, Rotation):
        yield of_rotation(op.x, op.z, op.conditions, angles[op.angle])
    elif isinstance(op, Flip):
        yield PairGate(1 << op.target, 0, _all_ones(op.controls), _MATRICES["x"])
    elif isinstance(op, Sign):
        yield PairGate(0, 0, _all_ones(op.qubits), (-1, 0, 0, -1))
    else:
        for each in of_gate(Gate("unitary", op.qubits, matrix=op.matrix)):
            yield each._replace(conditions=each.conditions + op.conditions)


def product(later: PairMatrix, earlier: PairMatrix) -> PairMatrix:
    (a, b, c, d), (e, f, g, h) = later, earlier
    return a * e + b * g, a * f + b * h, c * e + d * g, c * f + d * h


def adjoint(matrix: PairMatrix) -> PairMatrix:
    a, b, c, d = (entry.conjugate() for entry in matrix)
    return a, c, b, d


def of_rotation(x: int, z: int, conditions: tuple[Condition, ...], angle: Angle) -> PairGate:
    assert isinstance(angle, float)
    cos, sin = float(softmath.cos(angle / 2)), float(softmath.sin(angle / 2))
    if not x:
        return PairGate(0, z, conditions, (complex(cos, -sin), 0, 0, complex(cos, sin)))
    ys = (x & z).bit_count()
    lower = sin * (-1j, 1, 1j, -1)[ys % 4]
    return PairGate(x, z, conditions, (cos, -lower if ys % 2 else lower, lower, cos))


def _all_ones(qubits: int) -> tuple[Condition, ...]:
    return tuple((qubit, 1) for qubit in units(qubits))
