"""The operations that the steps of lowering pass to each other."""

from typing import TypeAlias

from msgspec import Struct

from qshard.arithmetic.operations import (
    Condition,
    Flip,
    Operation,
    Rotation,
    Sign,
    Unitary,
    tested_qubits,
)
from qshard.compiler.lowering.angles import CONSTANT
from qshard.state.layout import mask_of


class SymbolicRotation(Struct, frozen=True, gc=False):
    """A `Rotation` during lowering, when its angle is `scale` times the base numbered `base`."""

    x: int
    z: int
    conditions: tuple[Condition, ...]
    scale: float
    base: int = CONSTANT


SymbolicOperation: TypeAlias = SymbolicRotation | Flip | Sign | Unitary


def phase_rotation(angle: float, conditions: tuple[Condition, ...] = ()) -> SymbolicRotation:
    """exp(i angle) where the conditions hold."""
    return SymbolicRotation(0, 0, conditions, -2 * angle)


def support(op: SymbolicOperation | Operation) -> int:
    if isinstance(op, Flip):
        return (1 << op.target) | op.controls
    if isinstance(op, Sign):
        return op.qubits
    qubits = op.x | op.z if isinstance(op, SymbolicRotation | Rotation) else mask_of(op.qubits)
    return qubits | tested_qubits(op.conditions)


def is_real(op: SymbolicOperation | Operation) -> bool:
    if isinstance(op, SymbolicRotation | Rotation):
        return (op.x & op.z).bit_count() % 2 == 1
    return not (isinstance(op, Unitary) and op.matrix.imag.any())
