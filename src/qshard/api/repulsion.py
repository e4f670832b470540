"""Tells from a molecule's Pauli terms whether its electrons repel alike, whatever their spins."""

import numpy as np

from qshard.arithmetic.terms import terms_of
from qshard.chemistry.molecule import SYMMETRY_TOLERANCE, SpinOrder, qubit_map
from qshard.compiler.operators.integrals import integrals_of
from qshard.model.pauli import PauliSum
from qshard.state.layout import Shape


def is_spin_free(hamiltonian: PauliSum, orbitals: int, spin_order: SpinOrder) -> bool:
    """Whether one (pq|rs) serves all pairs of spins, as it does if both have the same orbitals."""
    up, down = qubit_map(orbitals, spin_order)
    shape = Shape(2 * orbitals, real=False, global_bits=0)
    terms = terms_of(hamiltonian, shape)
    for part in integrals_of(terms, shape, int((1 << up).sum())).two_body:
        mixed = part[np.ix_(up, down, up, down)]
        errors = [part[np.ix_(*[spin] * 4)] - mixed + mixed.swapaxes(2, 3) for spin in (up, down)]
        if np.abs([*errors, mixed - mixed.transpose(1, 0, 3, 2)]).max() > SYMMETRY_TOLERANCE:
            return False
    return True
