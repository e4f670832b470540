"""qsim, in single precision, fusing four qubits. It keeps its translation of the circuit."""

from collections.abc import Callable
from pathlib import Path

import cirq
import qsimcirq

from benchmarks.peers.matrices import gate_matrices, parts
from benchmarks.recipe import Recipe, probe_indices


def prepare(folder: Path, recipe: Recipe, threads: int) -> Callable[[], list[float]]:
    line = cirq.LineQubit.range(recipe.qubits)
    gates = [
        cirq.MatrixGate(matrix).on(*(line[-1 - qubit] for qubit in qubits[::-1]))
        for qubits, matrix in gate_matrices(recipe)
    ]
    circuit = qsimcirq.QSimCircuit(cirq.Circuit(cirq.I.on_each(line), gates))
    options = qsimcirq.QSimOptions(4, threads, denormals_are_zeros=True)
    simulator = qsimcirq.QSimSimulator(options, circuit_memoization_size=1)
    return lambda: parts(simulator.compute_amplitudes(circuit, probe_indices(recipe.qubits)))
