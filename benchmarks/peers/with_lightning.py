"""The compiled layer under PennyLane's lightning.qubit, whose wheel runs gates on one thread."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
from pennylane_lightning import lightning_qubit_ops as lightning

from benchmarks.peers.sectors import molecular_hamiltonian
from benchmarks.recipe import Recipe

_NAMES = {"x": "PauliX", "cx": "CNOT", "cz": "CZ", "rx": "RX", "ry": "RY", "rz": "RZ"}
_NAMES |= {"single_excitation": "SingleExcitation", "double_excitation": "DoubleExcitation"}


def prepare(folder: Path, recipe: Recipe, threads: int) -> Callable[[], list[float]]:
    names = [_NAMES[op.name] for op in recipe.ops]
    wires = [[recipe.qubits - 1 - qubit for qubit in op.qubits] for op in recipe.ops]
    angles = [list(recipe.angles(op)) for op in recipe.ops]
    unused = [[value] * len(names) for value in (False, np.zeros(0, complex), [], [])]
    tape = lightning.algorithms.create_ops_listC128(names, angles, wires, *unused)
    state, vector = lightning.StateVectorC128(recipe.qubits), np.zeros(1 << recipe.qubits, complex)
    apply, trainable = molecular_hamiltonian(folder, recipe), list(range(len(recipe.params)))

    def step() -> list[float]:
        state.resetStateVector()
        for name, where, values in zip(names, wires, angles, strict=True):
            getattr(state, name)(where, False, values)
        state.getState(vector)
        image = apply(vector)
        slopes = lightning.algorithms.VectorJacobianProductC128()(state, tape, image, trainable)
        return [float(np.vdot(vector, image).real), *(2 * slopes.real).tolist()]

    return step
