"""The problem by which the speed of a core is measured."""

import numpy as np

from qshard.chemistry import Molecule, jordan_wigner
from qshard.model.builder import CircuitBuilder
from qshard.model.circuit import Circuit
from qshard.model.problem import Problem

_LAYERS = 24


def speed_problem(qubits: int) -> Problem:
    """Layers of gates, and a molecule with made-up integrals. The rates are fitted to it too."""
    orbitals = qubits // 2
    factors = np.random.default_rng(0).normal(size=(orbitals,) * 3) / orbitals
    factors = factors + factors.transpose(0, 2, 1)
    two_body = np.einsum("kpq,krs->pqrs", factors, factors)
    molecule = Molecule.from_integrals(0, factors[0], two_body, (orbitals // 2, orbitals // 2))
    return Problem(layers(qubits, _LAYERS), jordan_wigner(molecule))


def layers(qubits: int, count: int) -> Circuit:
    """Build so many layers of rotations and CZ gates."""
    builder = CircuitBuilder(qubits)
    for layer in range(count):
        for qubit in range(qubits):
            builder.ry(builder.parameter(), qubit)
        for qubit in range(layer % 2, qubits - 1, 2):
            builder.cz(qubit, qubit + 1)
    return builder.build()
