"""Ways to prepare a state in the sector of a body's determinant."""

import numpy as np
import pennylane as qml
from qiskit import QuantumCircuit

from tests.transpiled.families import exported, pick


def determinant(rng, body):
    circuit = QuantumCircuit(body.circuit.num_qubits)
    circuit.x(body.occupied)
    return circuit


def moves(body):
    """Disjoint pairs of an occupied and an empty qubit of one group, from each group in turn."""
    pairs = [
        (k, pair)
        for group in body.groups
        for full in [[q for q in group[::-1] if q in body.occupied]]
        for k, pair in enumerate(zip(full, [q for q in group if q not in full], strict=False))
    ]
    return [pair for _, pair in sorted(pairs)]


def two_determinants(rng, body):
    circuit = determinant(rng, body)
    (i, a), (j, b) = moves(body)[:2]
    circuit.ry(rng.uniform(0.2, 1.4), a)
    circuit.cx(a, [b, i, j])
    return circuit


def singlets(rng, body):
    circuit = determinant(rng, body)
    for full, empty in moves(body):
        circuit.x(empty)
        circuit.h(full)
        circuit.cx(full, empty)
    return circuit


def three_determinants(rng, body):
    """The qubits in which they differ, their occupations there, and their coefficients."""
    wires = [q for pair in moves(body)[: pick(rng, [2, 3])] for q in pair]
    rows = np.tile([1, 0], (3, len(wires) // 2))
    rows[1, :4] ^= 1
    rows[2, -2:] ^= 1
    amplitudes = rng.uniform(0.3, 1, 3) * rng.choice(pick(rng, [[1, -1], [1, -1], [1, 1j]]), 3)
    return wires, rows, amplitudes / np.linalg.norm(amplitudes)


def prepared_amplitudes(rng, body):
    wires, rows, amplitudes = three_determinants(rng, body)
    circuit, vector = QuantumCircuit(body.circuit.num_qubits), np.zeros(1 << len(wires), complex)
    vector[rows @ (1 << np.arange(len(wires)))] = amplitudes
    circuit.prepare_state(vector, wires)
    for qubit in sorted(set(body.occupied) - set(wires)):
        circuit.x(qubit)
    return circuit


def superposition(rng, body):
    """PennyLane's, with a work qubit that ends in 0."""
    wires, rows, amplitudes = three_determinants(rng, body)
    work = body.circuit.num_qubits

    def gates():
        qml.Superposition(amplitudes, rows, wires, work)
        for qubit in sorted(set(body.occupied) - set(wires)):
            qml.X(qubit)

    return exported(gates, work + 1)


STARTS = [two_determinants, singlets, prepared_amplitudes, superposition]
