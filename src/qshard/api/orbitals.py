"""Keeps a molecule's orbitals with its problem, and gives the dipole as qubit operators."""

import base64

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.api.notes import ChemistryNotes
from qshard.chemistry import OrbitalBasis, from_ladder_terms, qubit_map
from qshard.chemistry.pyscf_integrals import cleaned
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem

_KEY = "orbital_basis"


def with_orbitals(problem: Problem, basis: OrbitalBasis | None) -> Problem:
    """Return the problem with these orbitals in its notes, if there are any."""
    if basis is None:
        return problem
    text = base64.b64encode(codec.encode(basis)).decode()
    return replace(problem, notes={**problem.notes, _KEY: text})


def orbitals_of(problem: Problem) -> OrbitalBasis | None:
    """Return the orbitals that `with_orbitals` has put there."""
    if _KEY not in problem.notes:
        return None
    return codec.decode(base64.b64decode(problem.notes[_KEY]), OrbitalBasis)


def dipole_operators(basis: OrbitalBasis | None, notes: ChemistryNotes) -> list[PauliSum]:
    """Map x, y and z of the whole molecule's dipole to qubits. The list is empty without one."""
    if basis is None or basis.dipole is None:
        return []
    qubits = qubit_map(notes.orbitals, notes.spin_order)
    if notes.spinors:
        qubits = qubits.T.reshape(1, -1)
    hermitian = cleaned((basis.dipole.integrals + basis.dipole.integrals.conj().mT) / 2)
    integrals = np.broadcast_to(hermitian, (len(qubits), *hermitian.shape[-3:]))
    operators = []
    for axis, constant in enumerate(basis.dipole.constant.tolist()):
        hops = [
            (integrals[spin, axis, p, q], [(int(qubits[spin, p]), 1), (int(qubits[spin, q]), 0)])
            for spin, p, q in np.argwhere(integrals[:, axis])
        ]
        operators.append(from_ladder_terms([(constant, []), *hops]))
    return operators
