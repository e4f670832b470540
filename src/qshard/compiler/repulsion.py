"""Tells from a molecule's Pauli terms whether its electrons repel alike, whatever their spins."""

import numpy as np

from qshard.arithmetic.terms import terms_of
from qshard.arrays import Ints
from qshard.chemistry.molecule import SYMMETRY_TOLERANCE, SpinOrder, qubit_map
from qshard.compiler.operators.integrals import Integrals, integrals_of
from qshard.model.pauli import PauliSum
from qshard.state.layout import Shape

_PRINTED_ROUNDING = 1e-4
"""How far apart equal integrals may be, if they come from terms with six decimals."""


def is_spin_free(hamiltonian: PauliSum, orbitals: int, spin_order: SpinOrder) -> bool:
    """Whether one (pq|rs) serves all pairs of spins, as it does if both have the same orbitals."""
    qubits = qubit_map(orbitals, spin_order)
    return _repel_alike(_integrals(hamiltonian, qubits), qubits, SYMMETRY_TOLERANCE)


def is_unrestricted_molecule(operator: PauliSum, orbitals: int, spin_order: SpinOrder) -> bool:
    """Tell whether terms of unknown origin are a molecule's, with other orbitals for each spin.

    A molecule has only integrals over one and two electrons, of which some move two, and all its
    orbitals repel each other. Any other operator may simply act differently on the two spins.
    """
    if (
        not (np.bitwise_count(operator.x) == 4).any()
        or ((operator.x | operator.z) >> 2 * orbitals).any()
    ):
        return False
    integrals = _integrals(operator, qubits := qubit_map(orbitals, spin_order))
    repulsions = np.einsum("pqpq->pq", integrals.two_body[0])[np.ix_(*qubits)]
    is_molecule = not len(integrals.rest.x) and bool((repulsions > _PRINTED_ROUNDING).all())
    return is_molecule and not _repel_alike(integrals, qubits, _PRINTED_ROUNDING)


def _integrals(hamiltonian: PauliSum, qubits: Ints) -> Integrals:
    shape = Shape(qubits.size, real=False, global_bits=0)
    return integrals_of(terms_of(hamiltonian, shape), shape, int((1 << qubits[0]).sum()))


def _repel_alike(integrals: Integrals, qubits: Ints, tolerance: float) -> bool:
    up, down = qubits
    for part in integrals.two_body:
        mixed = part[np.ix_(up, down, up, down)]
        errors = [part[np.ix_(*[spin] * 4)] - mixed + mixed.swapaxes(2, 3) for spin in (up, down)]
        if np.abs([*errors, mixed - mixed.transpose(1, 0, 3, 2)]).max() > tolerance:
            return False
    return True
