"""A circuit split into Clifford gates and *items*, which are all other gates.

An item is a function of Pauli strings, its *operands*: RZ of Z on its qubit, and CCX of X on the
target and Z on each control. So commuting a Clifford gate past an item only changes its operands.
Swaps disappear, because gates act on *wires*, which are named after the qubit on which they end.
"""

import math
from collections.abc import Iterator, Sequence
from itertools import chain
from typing import TypeAlias

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from qshard.arithmetic.operations import Unitary
from qshard.arrays import Complexes, Ints
from qshard.compiler.lowering import row_kinds as kinds
from qshard.compiler.lowering.angles import CONSTANT, QUARTER, AngleTable, is_large, wrapped
from qshard.compiler.lowering.euler import as_rotations
from qshard.compiler.lowering.symbolic import SymbolicRotation
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import Angle
from qshard.model.gates import primitives

HADAMARD_MATRIX = np.array([[1, 1], [1, -1]], complex) * math.sqrt(0.5)
SWAP_MATRIX = np.eye(4, dtype=complex)[[0, 2, 1, 3]]
_WIDEST_MATRIX = 4
MOST_MOVING_CONTROLS = 6
"""Controls that conjugation makes non-diagonal are multiplied out into 2^controls rotations."""

Controls: TypeAlias = Sequence[tuple[int, int]]


class RotationItem(Struct, frozen=True, gc=False):
    """A rotation about the first operand, where the others have these values."""

    scale: float
    base: int
    values: tuple[int, ...] = ()


class SignItem(Struct, frozen=True, gc=False):
    """-1 where the operands have these values, 1 standing for the eigenvalue -1."""

    values: tuple[int, ...]


class MatrixItem(Struct, frozen=True):
    """A matrix. Its operands are X and Z of each of its wires, and then its controls."""

    wires: tuple[int, ...]
    matrix: Complexes
    values: tuple[int, ...]


CircuitItem: TypeAlias = RotationItem | SignItem | MatrixItem
_PAIR = SignItem((1, 1))


def primitive_gates(circuit: Circuit) -> list[Gate]:
    return list(chain.from_iterable(expansions(circuit)))


def expansions(circuit: Circuit) -> Iterator[list[Gate]]:
    """The primitive gates of each gate."""
    known: dict[object, list[Gate]] = {}
    for gate in circuit.gates:
        if gate.matrix is not None:
            yield list(primitives(gate, _WIDEST_MATRIX))
        elif (expansion := known.get(gate)) is not None:
            yield expansion
        else:
            yield known.setdefault(gate, list(primitives(_with_small_angles(gate))))


def _with_small_angles(gate: Gate) -> Gate:
    if not any(map(is_large, gate.angles)):
        return gate
    return replace(gate, angles=tuple(wrapped(a) if is_large(a) else a for a in gate.angles))


def qubits_of(gate: Gate) -> set[int]:
    return {*gate.qubits, *(qubit for qubit, _ in gate.controls)}


def pauli_masks(gate: Gate, wires: Sequence[int] = ()) -> tuple[int, int]:
    """A rotation's masks x and z, on `wires` or else on its own qubits."""
    x = z = 0
    for wire, letter in zip(wires or gate.qubits, gate.paulis, strict=True):
        x, z = x | ((letter in "XY") << wire), z | ((letter in "ZY") << wire)
    return x, z


class SplitCircuit:
    """The items, and `rows` of (kind, a, b, item): Clifford gates, and operands (x, z) = (a, b)."""

    def __init__(
        self, qubits: int, gates: list[Gate], angles: AngleTable, moves_all: bool = False
    ) -> None:
        """With `moves_all`, a rotation may have any number of controls that leave their wires."""
        self.angles, self._most_moving = angles, qubits if moves_all else MOST_MOVING_CONTROLS
        self.items: list[CircuitItem] = []
        self._rows: list[int] = []
        self._wires = list(range(qubits))
        for gate in reversed(gates):
            if gate.name == "swap" and not gate.controls:
                self._swap(*gate.qubits)
        self.start_wires = tuple(self._wires)
        self.row_stops: list[int] = []
        """For each gate, the number of rows up to its last."""
        for gate in gates:
            self._add(gate)
            self.row_stops.append(len(self._rows) // 4)
        self.rows: Ints = np.array(self._rows, np.int64).reshape(-1, 4)

    def _swap(self, a: int, b: int) -> None:
        self._wires[a], self._wires[b] = self._wires[b], self._wires[a]

    def _add(self, gate: Gate) -> None:
        wires = [self._wires[qubit] for qubit in gate.qubits]
        controls = [(self._wires[qubit], value) for qubit, value in gate.controls]
        match gate.name:
            case "x" | "z":
                self._pauli(gate.name == "x", wires[0], controls)
            case "pauli_rotation":
                x, z = pauli_masks(gate, wires)
                self._rotation(x, z, gate.angles[0], controls)
            case "gphase":
                self._phase(gate.angles[0], controls)
            case "h" if not controls:
                self._rows += kinds.HADAMARD, wires[0], 0, 0
            case "swap" if not controls:
                self._swap(*gate.qubits)
            case "swap":
                self._matrix(wires, SWAP_MATRIX, controls)
            case _:
                matrix = HADAMARD_MATRIX if gate.matrix is None else gate.matrix.astype(complex)
                self._matrix(wires, matrix, controls)

    def _pauli(self, flips: bool, wire: int, controls: Controls) -> None:
        if not controls:
            self._rows += kinds.ROOT_X if flips else kinds.ROOT_Z, wire, 2, 0
        elif len(controls) == 1:
            control, value = controls[0]
            self._rows += kinds.CX if flips else kinds.CZ, control, wire, len(self.items)
            self.items.append(_PAIR)
            if not value:
                self._pauli(flips, wire, ())
        else:
            self._rows += kinds.FACTOR, flips << wire, (not flips) << wire, len(self.items)
            self.items.append(SignItem((1, *self._controls(kinds.FACTOR, controls))))

    def _phase(self, angle: Angle, controls: Controls) -> None:
        if not controls:
            self.angles.add_phase(*self.angles.whole(angle, is_phase=True))
            return
        (wire, value), *others = controls
        if not others:
            self.angles.add_phase(*self.angles.whole(0.5 * angle))
            self._rotation(0, 1 << wire, angle if value else -angle, ())
            return
        quarters = self.angles.whole_quarters(angle) if isinstance(angle, float) else None
        if quarters is None or quarters % 2:
            self._rotation(0, 0, -2.0 * angle, controls)
        elif quarters % 4:
            self._pauli(False, wire, others)
            if not value:
                self._phase(math.pi, others)

    def _rotation(self, x: int, z: int, angle: Angle, controls: Controls) -> None:
        support = x | z
        if controls or support.bit_count() != 1:
            scale, base = self.angles.whole(angle)
        else:
            quarters, scale, base = self.angles.split(angle)
            if base == CONSTANT and (halves := self.angles.half_turns(scale)):
                quarters, scale = 2 * halves, scale - 2 * halves * QUARTER
            if quarters:
                kind = kinds.ROOT_Z if not x else kinds.ROOT_Y if z else kinds.ROOT_X
                self._rows += kind, support.bit_length() - 1, quarters % 4, 0
                self.angles.add_eighths(-quarters)
        if scale:
            self._rows += kinds.AXIS, x, z, len(self.items)
            kind = kinds.CONTROL if len(controls) <= self._most_moving else kinds.FIXED_Z
            self.items.append(RotationItem(scale, base, self._controls(kind, controls)))

    def _matrix(self, wires: list[int], matrix: Complexes, controls: Controls) -> None:
        conditions = tuple((1 << wire, value) for wire, value in controls)
        operations = as_rotations(Unitary(tuple(wires), matrix, conditions))
        if not any(isinstance(op, Unitary) for op in operations):
            for op in operations:
                assert isinstance(op, SymbolicRotation)
                self._matrix_factor(op, wires[0], wires[-1])
            return
        item = len(self.items)
        for wire in wires:
            self._rows += kinds.FIXED_X, 1 << wire, 0, item, kinds.FIXED_Z, 0, 1 << wire, item
        self.items.append(MatrixItem(tuple(wires), matrix, self._controls(kinds.FIXED_Z, controls)))

    def _matrix_factor(self, factor: SymbolicRotation, low: int, high: int) -> None:
        """A CX around a rotation of both wires makes its parity condition a plain control."""
        both = factor.x.bit_count() == 2
        controls = [(low if m & (m - 1) else m.bit_length() - 1, v) for m, v in factor.conditions]
        if not factor.x | factor.z:
            self._phase(-factor.scale / 2, controls)
            return
        if both:
            self._pauli(True, low, [(high, 1)])
        self._rotation(factor.x ^ (both << low), factor.z, factor.scale, controls)
        if both:
            self._pauli(True, low, [(high, 1)])

    def _controls(self, kind: int, controls: Controls) -> tuple[int, ...]:
        if not controls:
            return ()
        for wire, _ in controls:
            self._rows += kind, 0, 1 << wire, len(self.items)
        return tuple(value for _, value in controls)
