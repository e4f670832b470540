"""The reference's energy for a state with few amplitudes that are not zero, such as an irrep's."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from qshard.model import reference
from qshard.model.circuit import Circuit, Gate
from qshard.model.pauli import PauliSum


def sparse_expectation(circuit: Circuit, hamiltonian: PauliSum, params: Sequence[float]) -> float:
    """Compute the energy by visiting only those amplitudes. The gates have no extra controls."""
    vector, support = np.zeros(1 << circuit.qubits, complex), np.zeros(1, int)
    vector[0] = 1
    for gate in circuit.gates:
        support = _apply(vector, support, gate, params)
    energy, amplitudes = hamiltonian.constant, vector[support]
    for x, z, weight in zip(hamiltonian.x, hamiltonian.z, hamiltonian.coefficients, strict=True):
        phases = 1j ** int(x & z).bit_count() * np.where(np.bitwise_count(support & z) & 1, -1, 1)
        energy += weight * np.vdot(vector[support ^ x], phases * amplitudes).real
    return float(energy)


def _apply(
    vector: np.ndarray, support: np.ndarray, gate: Gate, params: Sequence[float]
) -> np.ndarray:
    """Apply the gate in place, and return the new support."""
    assert not gate.controls
    width = len(gate.qubits)
    alone = replace(gate, qubits=tuple(range(width)))
    columns = [reference.apply_gate(unit, alone, params) for unit in np.eye(1 << width) + 0j]
    offsets = (np.arange(1 << width)[:, None] >> np.arange(width) & 1) @ (
        1 << np.array(gate.qubits)
    )
    is_first = np.zeros(len(vector), bool)
    is_first[support & ~offsets[-1]] = True
    blocks = np.flatnonzero(is_first)[:, None] | offsets
    vector[blocks] = amplitudes = vector[blocks] @ np.array(columns)
    return np.extract(amplitudes, blocks)
