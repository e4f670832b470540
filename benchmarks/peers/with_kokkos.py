"""The compiled layer under PennyLane's lightning.kokkos, on merged two-qubit matrices."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
from pennylane_lightning import lightning_kokkos_ops as kokkos

from benchmarks.peers.matrices import gate_matrices, parts
from benchmarks.recipe import Recipe, probe_indices


def prepare(folder: Path, recipe: Recipe, threads: int) -> Callable[[], Callable[[], list[float]]]:
    gates, state = gate_matrices(recipe, merge_pairs=True), kokkos.StateVectorC128(recipe.qubits)

    def read() -> list[float]:
        vector = np.empty(1 << recipe.qubits, complex)
        state.DeviceToHost(vector)
        return parts(vector[probe_indices(recipe.qubits)])

    def forward() -> Callable[[], list[float]]:
        state.resetStateVector()
        for qubits, matrix in gates:
            state.applyMatrix(matrix, [recipe.qubits - 1 - qubit for qubit in qubits[::-1]], False)
        return read

    return forward
