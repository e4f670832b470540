"""A plain NumPy simulator for checking the engine: one tensor axis a qubit, and no bit tricks.

It uses the table's matrices, not its definitions, and its own evaluation of angles.
"""

import cmath
import math
from collections.abc import Iterator, Sequence
from typing import TypeAlias

import numpy as np

from qshard.arrays import Complexes, Floats
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import Angle, Expression
from qshard.model.gates import GATES, string_qubits
from qshard.model.matrices import PAULI
from qshard.model.pauli import PauliSum

Params: TypeAlias = Floats | Sequence[float]

# Every matrix is a trigonometric polynomial with frequencies 1/2 and 1 in each angle,
# so these shifts and weights give its exact derivative.
_SHIFT_RULE = [
    (sign * shift * math.pi / 2, sign * weight / math.sqrt(32))
    for shift, weight in ((1, 1 + math.sqrt(2)), (3, 1 - math.sqrt(2)))
    for sign in (1, -1)
]
_COMPLEX_STEP = 1e-40


def state(circuit: Circuit, params: Params = (), initial: Complexes | None = None) -> Complexes:
    """The amplitudes after the circuit, from `initial` or else from |0...0>."""
    vector = np.eye(1, 1 << circuit.qubits, dtype=complex)[0] if initial is None else initial
    for gate in circuit.gates:
        vector = apply_gate(vector, gate, params)
    return vector


def expectation(circuit: Circuit, hamiltonian: PauliSum, params: Params = ()) -> float:
    vector = state(circuit, params)
    return _energy(hamiltonian, vector, apply_terms(hamiltonian, vector))


def gradient(circuit: Circuit, hamiltonian: PauliSum, params: Params) -> Floats:
    return energy_and_gradient(circuit, hamiltonian, params)[1]


def energy_and_gradient(
    circuit: Circuit, hamiltonian: PauliSum, params: Params
) -> tuple[float, Floats]:
    ket = state(circuit, params)
    bra = apply_terms(hamiltonian, ket)
    energy, slopes = _energy(hamiltonian, ket, bra), np.zeros(len(circuit.parameters))
    for gate in reversed(circuit.gates):
        values = [angle_value(angle, params) for angle in gate.angles]
        ket = _apply(ket, gate, values, not gate.inverse)
        for place, angle in enumerate(gate.angles):
            if isinstance(angle, Expression):
                by_angle = _slope(bra, ket, gate, values, place)
                for index in set(_parameters(angle)):
                    stepped = _evaluate(angle, params, index)
                    slopes[index] += by_angle * stepped.imag / _COMPLEX_STEP
        bra = _apply(bra, gate, values, not gate.inverse)
    return energy, slopes


def apply_gate(vector: Complexes, gate: Gate, params: Params = ()) -> Complexes:
    return _apply(vector, gate, [angle_value(angle, params) for angle in gate.angles], gate.inverse)


def apply_terms(hamiltonian: PauliSum, vector: Complexes) -> Complexes:
    """The operator without its constant, times `vector`."""
    tensor = _as_tensor(vector)
    total = np.zeros_like(tensor)
    for coefficient, string in hamiltonian.terms():
        if string:
            factors = [(factor[0], int(factor[1:])) for factor in string.split()]
            total += coefficient * _apply_paulis(tensor, factors)
    return total.reshape(-1)


def angle_value(angle: Angle, params: Params) -> float:
    return _evaluate(angle, params, None).real


def _energy(hamiltonian: PauliSum, ket: Complexes, bra: Complexes) -> float:
    return hamiltonian.constant + float(np.vdot(ket, bra).real / np.vdot(ket, ket).real)


def _slope(bra: Complexes, ket: Complexes, gate: Gate, values: list[float], place: int) -> float:
    total = 0.0
    for shift, weight in _SHIFT_RULE:
        shifted = [value + shift * (other == place) for other, value in enumerate(values)]
        total += 2 * weight * np.vdot(bra, _apply(ket, gate, shifted, gate.inverse)).real
    return total


def _as_tensor(vector: Complexes) -> Complexes:
    """Qubit k is axis -1 - k."""
    return np.asarray(vector, complex).reshape((2,) * (len(vector).bit_length() - 1))


def _along(qubit: int, pair: Sequence[complex] | Complexes) -> Complexes:
    return np.reshape(pair, (2,) + (1,) * qubit)


def _apply(vector: Complexes, gate: Gate, values: list[float], inverse: bool) -> Complexes:
    tensor = _as_tensor(vector)
    if gate.name == "pauli_rotation":
        half = -values[0] / 2 if inverse else values[0] / 2
        turned = _apply_paulis(tensor, list(zip(gate.paulis, gate.qubits, strict=True)))
        result = math.cos(half) * tensor - 1j * math.sin(half) * turned
    else:
        matrix = GATES[gate.name].matrix(gate, tuple(values))
        matrix = matrix.conj().T if inverse else matrix
        result = _apply_matrix(tensor, matrix, gate.qubits)
        if string_qubits(gate):
            signs = _apply_paulis(np.ones_like(tensor), [("Z", k) for k in string_qubits(gate)])
            backwards = _apply_matrix(tensor, matrix.conj().T, gate.qubits)
            result = np.where(signs.real > 0, result, backwards)
    for qubit, value in gate.controls:
        result = np.where(_along(qubit, [value == 0, value == 1]), result, tensor)
    return result.reshape(-1)


def _apply_matrix(tensor: Complexes, matrix: Complexes, qubits: tuple[int, ...]) -> Complexes:
    axes, front = [-1 - qubit for qubit in reversed(qubits)], list(range(len(qubits)))
    columns = np.moveaxis(tensor, axes, front).reshape(len(matrix), -1)
    return np.moveaxis((matrix @ columns).reshape(tensor.shape), front, axes)


def _apply_paulis(tensor: Complexes, factors: list[tuple[str, int]]) -> Complexes:
    """A Pauli matrix has one entry in each row, so it is a flip or none, and a scaling."""
    scale = np.ones((), complex)
    for letter, qubit in sorted(factors, key=lambda factor: factor[1]):
        scale = scale * _along(qubit, PAULI[letter].sum(axis=1))
    axes = tuple(-1 - qubit for letter, qubit in factors if letter in "XY")
    return scale * np.flip(tensor, axes)


def _parameters(angle: Angle) -> Iterator[int]:
    if isinstance(angle, Expression):
        if angle.operator == "parameter":
            yield angle.index
        for operand in angle.operands:
            yield from _parameters(operand)


def _evaluate(angle: Angle, params: Params, stepped: int | None) -> complex:
    """A tiny imaginary step in one parameter carries the derivative in the imaginary part."""
    if not isinstance(angle, Expression):
        return complex(angle)
    operands = [_evaluate(operand, params, stepped) for operand in angle.operands]
    match angle.operator:
        case "parameter":
            return complex(params[angle.index], _COMPLEX_STEP * (angle.index == stepped))
        case "add":
            return sum(operands)
        case "multiply":
            return operands[0] * operands[1]
        case "divide":
            return operands[0] / operands[1]
        case "power":
            return operands[0] ** operands[1]
    return complex(getattr(cmath, angle.operator)(operands[0]))
