"""Keeps a molecule's orbitals with its problem, and gives the dipole as qubit operators."""

import base64

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.api.notes import ChemistryNotes
from qshard.chemistry import OrbitalBasis, from_ladder_terms, qubit_map
from qshard.chemistry.pyscf_integrals import cleaned
from qshard.chemistry.pyscf_orbitals import with_dipole_about_zero
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem

_KEY = "orbital_basis"
ALL_ORBITALS = "all_orbitals"
"""The note with all the orbitals that a run began with, if it optimises them."""
ORBITAL_ORDER = "orbital_order"
"""The note on how such a run's orbitals changed places. It is null if labelled ones stayed, and
absent in runs of 0.4.0, which lack the next note too."""
ORBITAL_SADDLE = "orbital_saddle"
"""The note that a symmetry which nobody asked for holds such a run's orbitals at a saddle."""
ORBITAL_OVERLAP = "orbital_overlap"
"""The note that such a run has if its source's orbitals were turned too: how much of the source's
active orbitals stayed among the active ones."""
OWN_TERMS = "own_terms"
"""The note that such a run has if its mean field added terms to those of the bare molecule."""


def with_orbitals(problem: Problem, basis: OrbitalBasis | None, key: str = _KEY) -> Problem:
    """Return the problem with these orbitals in its notes, if there are any."""
    if basis is None:
        return problem
    text = base64.b64encode(codec.encode(basis)).decode()
    return replace(problem, notes={**problem.notes, key: text})


def orbitals_of(problem: Problem) -> OrbitalBasis | None:
    """Return the orbitals that `with_orbitals` has put there, as far as they have relaxed."""
    if now := problem.orbitals:
        first = noted_orbitals(problem, ALL_ORBITALS)
        return first.relaxed(now.rotation, now.core, len(now.integrals.irreps))
    return noted_orbitals(problem, _KEY) if _KEY in problem.notes else None


def noted_orbitals(problem: Problem, key: str) -> OrbitalBasis:
    """Decode the note with this key."""
    return with_dipole_about_zero(codec.decode(base64.b64decode(problem.notes[key]), OrbitalBasis))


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
