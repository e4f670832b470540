"""What Qiskit says of a sample, and how far qshard's plan and values are from that."""

import time
from typing import NamedTuple

import numpy as np
from qiskit.circuit import ParameterExpression
from qiskit.quantum_info import Operator, SparsePauliOp, Statevector

import qshard
from qshard.adapters.qiskit import to_circuit, to_pauli_sum
from qshard.compiler.planner import Planner
from qshard.model.problem import Problem

EXACT = 1e-11
"""A circuit conserves if the part of its state outside the sector has a smaller norm."""
TOLERANCE = 1e-10
LARGEST_RATIO = 1.5
"""Of the stored amplitudes to the sector's, if that is to count as kept."""
_SHIFTS = 4 * np.pi * np.array([-2, -1, 1, 2]) / 5
_WEIGHTS = (np.sin(_SHIFTS / 2) + 2 * np.sin(_SHIFTS)) / 5
"""They give the exact derivative of a function with the frequencies 0, 1/2 and 1."""


class Verdict(NamedTuple):
    leak: float
    """The norm of Qiskit's state outside the sector that was meant."""
    dropped: float
    """The same outside the sector that qshard stores."""
    kept: bool
    size_ratio: float
    operations_ratio: float
    lost_realness: bool
    seconds: float
    """To lower the circuit and choose its storage."""


def values_for(sample):
    rng = np.random.default_rng([sample.recipe.seed, 2])
    return rng.uniform(-1.5, 1.5, sample.transpiled.num_parameters)


def state_of(sample, values):
    return Statevector(sample.transpiled.assign_parameters(values))


def ones_in(qubits, size):
    return np.bitwise_count(np.arange(size) & sum(1 << q for q in qubits))


def leak_of(sample, state):
    outside = [ones_in(group, len(state)) != ones for group, ones in sample.counts]
    return float(np.linalg.norm(state[np.any(outside, axis=0)]))


def dropped_by(shape, state):
    if (sector := shape.sector) is None:
        return 0.0
    index = np.arange(len(state)) ^ shape.flipped
    rows, columns = (np.bitwise_count(index & m) for m in (sector.row_axes, sector.column_axes))
    inside = np.any([(rows == k) & (columns == m) for k, m in sector.counts], axis=0)
    return float(np.linalg.norm(state[~inside]))


def verdict_on(sample, circuit, state=None):
    """With no `state`, the circuit is taken to conserve."""
    plain = Planner(Problem(to_circuit(sample.plain)), storage="auto").circuit
    began = time.process_time()
    planner = Planner(Problem(circuit), storage="auto")
    shape = planner.shapes(1)[0]
    seconds = time.process_time() - began
    ratio = (shape.sector.size if shape.sector else 1 << shape.qubits) / sample.sector_size
    return Verdict(
        0.0 if state is None else leak_of(sample, state.data),
        0.0 if state is None else dropped_by(shape, state.data),
        shape.sector is not None and ratio <= LARGEST_RATIO,
        ratio,
        len(planner.circuit.operations) / len(plain.operations),
        plain.real and not planner.circuit.real,
        seconds,
    )


def operator_for(sample, width):
    """Local terms with random weights. For every second seed it is not real."""
    rng = np.random.default_rng([sample.recipe.seed, 3])
    shapes = ["Z", "X", "ZZ", "XX", "YIY", "XZX", "XXYY", *["XY"] * (sample.recipe.seed % 2)]
    terms = [
        (letters, sample.places[first : first + len(letters)], rng.uniform(-1, 1))
        for letters in shapes
        for first in range(len(sample.places) - len(letters) + 1)
    ]
    return SparsePauliOp.from_sparse_list(terms, width)


def gradient_of(circuit, values, state, operator):
    """By a backward pass through Qiskit's matrices."""
    at = dict(zip(circuit.parameters, values, strict=True))
    gradient = dict.fromkeys(at, 0.0)
    if not at:
        return np.zeros(0)
    ket, bra = state, Statevector(operator.to_matrix(sparse=True) @ state.data)
    bound = circuit.assign_parameters(values)
    for free, step in reversed(list(zip(circuit.data, bound.data, strict=True))):
        qubits = [bound.find_bit(q).index for q in step.qubits]
        undo = Operator(step.matrix.conj().T)
        ket = ket.evolve(undo, qubits)
        for k, angle in enumerate(free.params):
            if isinstance(angle, ParameterExpression):
                moved = ket.evolve(Operator(_derivative(step.operation, k)), qubits)
                slope = 2 * bra.inner(moved).real
                for each in angle.parameters:
                    gradient[each] += slope * _number(angle.gradient(each), at)
        bra = bra.evolve(undo, qubits)
    return np.array(list(gradient.values()))


def _derivative(gate, k):
    shifted = np.array(gate.params, float) + np.outer(_SHIFTS, np.eye(len(gate.params))[k])
    return np.tensordot(_WEIGHTS, [gate.base_class(*each).to_matrix() for each in shifted], 1)


def _number(angle, at):
    is_free = isinstance(angle, ParameterExpression)
    return float(angle.bind({each: at[each] for each in angle.parameters}) if is_free else angle)


def errors_of(sample, circuit, values, state, **resources):
    """Of the state's norm, the energy and the gradient. Qiskit's writers drop global phases."""
    operator = operator_for(sample, state.num_qubits)
    size = 1 << circuit.qubits  # Text does not name idle qubits above all others.
    found = qshard.simulate(circuit, values, amplitudes=range(size), **resources).amplitudes
    vector = np.array([found.get(k, 0) for k in range(state.dim)], complex)
    if sample.recipe.text != "memory":
        vector *= np.exp(1j * np.angle(np.vdot(vector, state.data)))
    result = qshard.evaluate(circuit, to_pauli_sum(operator), values, gradient=True, **resources)
    gradient = gradient_of(sample.transpiled, values, state, operator)
    return {
        "state": float(np.linalg.norm(vector - state.data)),
        "energy": abs(result.energy - state.expectation_value(operator).real),
        "gradient": float(np.abs(result.gradient - gradient).max(initial=0)),
    }
