"""The compiled layer under PennyLane's lightning.kokkos, on merged two-qubit matrices."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
from pennylane_lightning import lightning_kokkos_ops as kokkos

from benchmarks.peers.matrices import gate_matrices, parts
from benchmarks.recipe import Recipe, probe_indices


def prepare(folder: Path, recipe: Recipe, threads: int) -> Callable[[], Callable[[], list[float]]]:
    # Controlled phases have a faster kernel of their own, and merging would drop the smallest.
    gates = gate_matrices(recipe, merge_pairs=all(op.name != "cp" for op in recipe.ops))
    state, calls = kokkos.StateVectorC128(recipe.qubits), []
    for qubits, matrix in gates:
        wires = [recipe.qubits - 1 - qubit for qubit in qubits[::-1]]
        if np.array_equal(matrix, np.diag([1, 1, 1, matrix[-1, -1]])):
            calls.append((state.ControlledPhaseShift, wires, False, [np.angle(matrix[-1, -1])]))
        else:
            calls.append((state.applyMatrix, matrix, wires, False))

    def read() -> list[float]:
        vector = np.empty(1 << recipe.qubits, complex)
        state.DeviceToHost(vector)
        return parts(vector[probe_indices(recipe.qubits)])

    def forward() -> Callable[[], list[float]]:
        state.resetStateVector()
        for function, *arguments in calls:
            function(*arguments)
        return read

    return forward
