"""Pauli strings with their phases, and what Clifford gates make of them."""

from collections.abc import Sequence
from typing import NamedTuple

from qshard.arithmetic.operations import Flip, Operation, Rotation, Sign
from qshard.compiler.lowering.angles import exact_quarters
from qshard.model.expression import Angle
from qshard.numerics.gf2 import dot
from qshard.state.tapering import TaperedQubit


class String(NamedTuple):
    """i^power X^x Z^z."""

    power: int
    x: int
    z: int

    @classmethod
    def hermitian(cls, x: int, z: int) -> "String":
        return cls((x & z).bit_count(), x, z)

    @property
    def is_negative(self) -> bool:
        """Beside the Hermitian string with the same letters."""
        return bool((self.power - (self.x & self.z).bit_count()) & 2)

    def times(self, other: "String") -> "String":
        power = self.power + other.power + 2 * dot(self.z, other.x)
        return String(power & 3, self.x ^ other.x, self.z ^ other.z)

    def commutes(self, other: "String") -> bool:
        return dot(self.x, other.z) == dot(self.z, other.x)

    def before(self, gate: Operation, quarters: int) -> "String":
        """U+ P U for a Clifford gate U. A rotation turns by `quarters` right angles."""
        power, x, z = self
        match gate:
            case Flip(target, 0):
                power += 2 * (z >> target & 1)
            case Flip(target, control):
                x, z = x ^ dot(x, control) << target, z ^ control * (z >> target & 1)
            case Sign(qubits) if qubits.bit_count() == 1:
                power += 2 * dot(x, qubits)
            case Sign(qubits):
                power += 2 * (x & qubits == qubits)
                z ^= (x & qubits) ^ qubits * dot(x, qubits)
            case Rotation() if not self.commutes(axis := String.hermitian(gate.x, gate.z)):
                power, x, z = self.times(axis) if quarters & 1 else self
                power -= quarters
        return String(power & 3, x, z)


def clifford_quarters(operation: Operation, angles: Sequence[Angle]) -> int | None:
    """The right angles of a one-qubit rotation, 0 for X, CX, Z and CZ, and otherwise None."""
    match operation:
        case Rotation(x, z, (), number) if (x | z).bit_count() == 1:
            return exact_quarters(angle) if isinstance(angle := angles[number], float) else None
        case Flip(_, controls) if controls.bit_count() < 2:
            return 0
        case Sign(qubits) if qubits.bit_count() < 3:
            return 0
    return None


def anchor_of(tapered: TaperedQubit) -> String:
    """A letter that anticommutes with the parity. What is stored has the value 1 for it."""
    bit = 1 << tapered.qubit
    return String(0, 0, bit) if tapered.x else String(0, bit, 0)
