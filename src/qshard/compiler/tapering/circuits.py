"""A circuit without its tapered qubits.

Let G be a parity, and A a letter on its qubit that anticommutes with G. The stored state is the
root of 2 times <a|psi>, where <a| is the state of that qubit with A = 1. A string that commutes
with A acts on the stored state as it does on psi, with 1 for A. Any other is multiplied by G first.

The walk goes from the circuit's end to its start, and takes G, A and <a| through the Clifford gates
on the way. It proves the parity: every other gate commutes with G, and G keeps the initial state.
"""

import cmath
import math
from collections.abc import Sequence
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.operations import (
    Condition,
    Flip,
    LoweredCircuit,
    Operation,
    Rotation,
    Sign,
    Unitary,
)
from qshard.arrays import Complexes
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.lowering.symbolic import support
from qshard.compiler.parities import flips_of
from qshard.compiler.tapering.strings import String, anchor_of, clifford_quarters
from qshard.model.expression import Angle
from qshard.numerics.gf2 import Basis, combine, dot, units
from qshard.state.layout import mask_of
from qshard.state.tapering import TaperedQubit, Tapering, stored_qubits


class NotTapered(Exception):
    """The circuit does not keep the parity, or a gate cannot do without the qubit."""


def tapered_circuit(circuit: LoweredCircuit, tapering: Tapering) -> LoweredCircuit:
    """As `tapered_in_order`, with the gates that a parity's flips would widen as early as can be.

    There G flips only the qubits that have been prepared, and the rest of the state is still zero.
    """
    qubits = mask_of(each.qubit for each in tapering if each.x)
    with suppress(NotTapered):
        early = _with_cone_first(circuit.operations, qubits)
        return tapered_in_order(replace(circuit, operations=early), tapering)
    return tapered_in_order(circuit, tapering)


def _with_cone_first(operations: Sequence[Operation], qubits: int) -> tuple[Operation, ...]:
    """First the operations that flip these qubits, and all that must come before them."""
    cone, rest, flipped, touched = list[Operation](), list[Operation](), 0, qubits
    for each in reversed(operations):
        if flipped_qubits(each) & touched or support(each) & flipped:
            flipped, touched = flipped | flipped_qubits(each), touched | support(each)
            cone.append(each)
        else:
            rest.append(each)
    return (*cone[::-1], *rest[::-1])


def tapered_in_order(circuit: LoweredCircuit, tapering: Tapering) -> LoweredCircuit:
    """On the stored qubits. Its `start_axes` has -1 for the others."""
    for number in range(len(tapering)):
        circuit = without_last(circuit, tapering[: number + 1])
    kept = stored_qubits(tapering, circuit.qubits - len(tapering))
    axes = [kept.index(qubit) if qubit in kept else -1 for qubit in range(circuit.qubits)]
    bits = [0 if axis < 0 else 1 << axis for axis in axes]
    return replace(
        circuit,
        qubits=len(kept),
        initial=combine(bits, circuit.initial),
        operations=tuple(_renumbered(each, axes, bits) for each in circuit.operations),
        start_axes=tuple(axes[each] for each in circuit.start_axes),
        conserved=(),
    )


def without_last(circuit: LoweredCircuit, tapering: Tapering) -> LoweredCircuit:
    """No operation touches the last of these qubits, as none of `circuit` touches the others."""
    *earlier, last = tapering
    left = ~mask_of(each.qubit for each in earlier)
    walk = _Walk(replace(last, x=last.x & left, z=last.z & left), circuit.angles)
    backwards = [each for op in reversed(circuit.operations) for each in walk.through(op)]
    phase = circuit.phase + walk.phase_at(circuit.initial)
    return replace(circuit, operations=(*backwards[::-1],), angles=(*walk.angles,), phase=phase)


def factors_of(operation: Operation) -> list[String]:
    """The operation is a function of these strings, so it commutes with whatever they all do."""
    match operation:
        case Rotation(x, z, conditions):
            return [String(0, x, z), *(String(0, 0, mask) for mask, _ in conditions)]
        case Flip(target, controls):
            return [String(0, 1 << target, 0), *(String(0, 0, each) for each in units(controls))]
    flips = [String(0, flip, 0) for flip in flips_of(operation)]
    return flips + [String(0, 0, each) for each in units(support(operation))]


class _Walk:
    """G, A and <a| at one place in the circuit. <a| serves only to find the global phase."""

    def __init__(self, tapered: TaperedQubit, angles: Sequence[Angle]) -> None:
        self.angles = list(angles)
        self._bit = 1 << tapered.qubit
        self._parity = String(tapered.power, tapered.x, tapered.z)
        self._anchor = anchor_of(tapered)
        self._bra = np.array([1, not tapered.x], complex)

    def through(self, operation: Operation) -> Sequence[Operation]:
        """What stands for the operation. They commute."""
        quarters = clifford_quarters(operation, self.angles)
        if quarters is None and not all(map(self._parity.commutes, factors_of(operation))):
            raise NotTapered
        found: Sequence[Operation] = [operation]
        if quarters is not None and support(operation) == self._bit:
            self._bra, found = self._bra @ _matrix(operation, quarters), []
            self._anchor = self._anchor.before(operation, quarters)
        elif support(operation) & self._bit:
            found = self._replaced(operation)
        if quarters is not None:
            self._parity = self._parity.before(operation, quarters)
        return found

    def phase_at(self, initial: int) -> float:
        parity = self._parity
        if parity.x or parity.is_negative != dot(parity.z, initial):
            raise NotTapered
        eighths = round(4 * cmath.phase(self._bra[dot(initial, self._bit)]) / math.pi)
        return eighths * math.pi / 4

    def _replaced(self, operation: Operation) -> Sequence[Operation]:
        bit, anchor = self._bit, self._anchor
        match operation:
            case Rotation(x, z, conditions, angle):
                string, tests = self._reduced(String.hermitian(x, z)), self._tests(conditions)
                if string.is_negative:
                    self.angles[angle] = -self.angles[angle]
                return [] if tests is None else [Rotation(string.x, string.z, tests, angle)]
            case Flip(target, controls) if 1 << target == bit and not anchor.z:
                return [Sign(controls)] * anchor.is_negative
            case Flip(target, controls) if controls & bit and not anchor.x:
                return [Flip(target, controls ^ bit)] * anchor.is_negative
            case Sign(qubits) if not (anchor.x and self._parity.x):
                others, negative = self._as_parity(bit)
                return [Sign(qubits ^ bit | each) for each in units(others) + [0] * negative]
            case Unitary():
                return self._blocks(operation)
        raise NotTapered

    def _reduced(self, string: String) -> String:
        if not string.commutes(self._anchor):
            string = string.times(self._parity)
        return string.times(self._anchor) if (string.x | string.z) & self._bit else string

    def _as_parity(self, mask: int) -> tuple[int, bool]:
        """The other qubits that have the same parity as these, or else its opposite."""
        string = self._reduced(String(0, 0, mask))
        if string.x:
            raise NotTapered
        return string.z, string.is_negative

    def _tests(self, conditions: Sequence[Condition]) -> tuple[Condition, ...] | None:
        """Independent conditions on the other qubits. None if they never hold."""
        equations = Basis()
        for mask, value in conditions:
            others, negative = self._as_parity(mask)
            equations.add(others << 1 | value ^ negative)
        return None if 1 in equations else tuple(divmod(each, 2) for each in equations.vectors)

    def _blocks(self, unitary: Unitary) -> list[Operation]:
        """A matrix keeps its qubits' share of a Z parity, so it has a block for each value."""
        own = mask_of(unitary.qubits)
        if self._parity.x:
            raise NotTapered
        rest = tuple(each for each in unitary.qubits if 1 << each != self._bit)
        if not own & self._bit:
            tests = self._tests(unitary.conditions)
            if tests and any(mask & own for mask, _ in tests):
                raise NotTapered
            return [] if tests is None else [replace(unitary, conditions=tests)]
        if not rest or self._anchor != (0, self._bit, 0):
            raise NotTapered
        masks, blocks = [1 << each for each in unitary.qubits], list[Operation]()
        states = [combine(masks, row) for row in range(len(unitary.matrix))]
        for value in 0, 1:
            rows = [row for row, each in enumerate(states) if dot(each, self._parity.z) == value]
            place = unitary.qubits.index(self._bit.bit_length() - 1)
            rows.sort(key=lambda row: row & ~(1 << place))
            outside = self._parity.z & ~own, value ^ self._parity.is_negative
            if (tests := self._tests([*unitary.conditions, outside])) is not None:
                blocks.append(Unitary(rest, unitary.matrix[np.ix_(rows, rows)], tests))
        return blocks


def _matrix(gate: Operation, quarters: int) -> Complexes:
    """Of a Clifford gate on one qubit."""
    flip, sign = np.array([[0j, 1], [1, 0]]), np.diag([1 + 0j, -1])
    if not isinstance(gate, Rotation):
        return flip if isinstance(gate, Flip) else sign
    axis = 1j * flip @ sign if gate.x & gate.z else flip if gate.x else sign
    half = quarters * math.pi / 4
    return np.asarray(math.cos(half) * np.eye(2) - 1j * math.sin(half) * axis)


def _renumbered(operation: Operation, axes: list[int], bits: list[int]) -> Operation:
    if isinstance(operation, Flip):
        return Flip(axes[operation.target], combine(bits, operation.controls))
    if isinstance(operation, Sign):
        return Sign(combine(bits, operation.qubits))
    conditions = tuple((combine(bits, mask), value) for mask, value in operation.conditions)
    if isinstance(operation, Unitary):
        return Unitary(tuple(axes[each] for each in operation.qubits), operation.matrix, conditions)
    x, z = combine(bits, operation.x), combine(bits, operation.z)
    return Rotation(x, z, conditions, operation.angle)
