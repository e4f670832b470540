"""Qiskit Aer's statevector method, with its default fusion of five qubits."""

from collections.abc import Callable
from pathlib import Path

from qiskit_aer import AerSimulator

from benchmarks.peers.matrices import parts, qiskit_circuit
from benchmarks.recipe import Recipe, probe_indices


def prepare(folder: Path, recipe: Recipe, threads: int) -> Callable[[], list[float]]:
    circuit = qiskit_circuit(recipe)
    circuit.save_amplitudes(probe_indices(recipe.qubits))
    simulator = AerSimulator(method="statevector", max_parallel_threads=threads)
    return lambda: parts(simulator.run(circuit, shots=1).result().data()["amplitudes"])
