"""Other mappings of the same molecule to qubits. Each is Jordan-Wigner followed by CX gates."""

import numpy as np

from benchmarks.recipe import Op
from qshard.model.pauli import PauliSum


def encoding_gates(encoding: str, qubits: int) -> list[Op]:
    """For "parity", or "bk" (Bravyi-Kitaev, a Fenwick tree)."""
    targets = [qubit + 1 if encoding == "parity" else qubit | qubit + 1 for qubit in range(qubits)]
    return [Op("cx", pair) for pair in enumerate(targets) if pair[1] < qubits]


def reordering_signs(orbitals: int) -> list[Op]:
    """What a state needs, besides renumbered qubits, to go from alternating to blocked spins."""
    return [Op("cz", (up, orbitals + down)) for up in range(orbitals) for down in range(up)]


def encoded(operator: PauliSum, gates: list[Op]) -> PauliSum:
    x, z, coefficients = operator.x, operator.z, operator.coefficients
    for control, target in (gate.qubits for gate in gates):
        negated = x >> control & z >> target & ~(x >> target ^ z >> control) & 1
        coefficients = coefficients * (1 - 2 * negated)
        x, z = x ^ (x >> control & 1) << target, z ^ (z >> target & 1) << control
    return PauliSum.from_masks(x, z, coefficients, operator.constant)


def tapered(operator: PauliSum, orbitals: int, electrons: int) -> PauliSum:
    """A blocked operator in parities, without those of the spin-up and of all electrons."""
    operator = encoded(operator, encoding_gates("parity", 2 * orbitals))
    odd = (electrons // 2 % 2) * (operator.z >> orbitals - 1 & 1)
    low = (1 << orbitals - 1) - 1
    x, z = (
        masks & low | (masks >> orbitals & low) << orbitals - 1
        for masks in (operator.x, operator.z)
    )
    return PauliSum.from_masks(
        x, z, operator.coefficients * np.where(odd, -1, 1), operator.constant
    )
