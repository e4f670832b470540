"""Qiskit's view of a recipe, for the peers that take its circuits or plain matrices."""

import numpy as np
from qiskit import QuantumCircuit
from qiskit.transpiler.passes import ConsolidateBlocks

from benchmarks.recipe import Recipe


def qiskit_circuit(recipe: Recipe) -> QuantumCircuit:
    circuit = QuantumCircuit(recipe.qubits)
    for op in recipe.ops:
        getattr(circuit, op.name.lower())(*recipe.angles(op), *op.qubits)
    return circuit


def gate_matrices(recipe: Recipe, merge_pairs: bool = False) -> list[tuple[list[int], np.ndarray]]:
    """Each gate's qubits, the first being the lowest bit, and its matrix."""
    circuit = qiskit_circuit(recipe)
    if merge_pairs:
        circuit = ConsolidateBlocks(force_consolidate=True)(circuit)
    return [
        ([circuit.find_bit(qubit).index for qubit in each.qubits], np.array(each.matrix, order="C"))
        for each in circuit.data
    ]


def parts(amplitudes: object) -> list[float]:
    return np.array(amplitudes, complex).view(float).tolist()
