"""Hamiltonians that mix the spins: spin-orbit coupling, generalised Hartree-Fock and spinors."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import ArrayLike

from qshard.arrays import Numbers
from qshard.chemistry.molecule import Molecule, check_size, hermitian_integrals, qubit_map
from qshard.chemistry.occupation import reference_occupation
from qshard.errors import InputError
from qshard.model.numbers import number_array, whole_number


def molecule_from_spinors(
    constant: float,
    one_body: ArrayLike,
    two_body: ArrayLike,
    electrons: int,
    occupied: Iterable[int] | None = None,
) -> Molecule:
    """A molecule whose Hamiltonian mixes the spins, as spin-orbit coupling does.

    From h[p, q] and (pq|rs) over an even number of spinors or spin orbitals, real or complex.

    Only the total number of `electrons` is conserved. Spinor k is qubit k in the default spin
    order: even ones count as "alpha" and odd ones as "beta", whatever their spin. The reference
    fills those that are `occupied`, or else the lowest determinant that a search finds.
    """
    one, two = number_array(one_body, "the integrals"), number_array(two_body, "the integrals")
    size, total = len(one) if one.ndim else 0, whole_number(electrons, "the number of electrons")
    if (one.shape, two.shape) != ((size,) * 2, (size,) * 4):
        raise InputError(f"integrals of shapes {one.shape} and {two.shape} do not fit together")
    if size % 2:
        raise InputError(f"spinors come in pairs, so there cannot be {size}")
    count, halves = size // 2, ((total + 1) // 2, total // 2)
    check_size(count, halves)
    constant, (one,), (two,) = hermitian_integrals(constant, one[None], two[None], False)
    if occupied is None:
        occupied = reference_occupation(with_one_spin(constant, one, two, total))[0]
    filled, order = list(occupied), qubit_map(count, "interleaved").ravel()
    one, two = one[np.ix_(order, order)], two[np.ix_(order, order, order, order)]
    a, b = slice(count), slice(count, None)
    blocks = np.array([two[a, a, a, a], two[a, a, b, b], two[b, b, b, b]])
    molecule = Molecule(
        constant, np.array([one[a, a], one[b, b]]), blocks, halves, None, (one, two)
    )
    return molecule.with_reference(*([k // 2 for k in filled if k % 2 == s] for s in (0, 1)))


def with_one_spin(constant: float, one: Numbers, two: Numbers, electrons: int) -> Molecule:
    """Spinors as the orbitals of electrons that all have one spin, which has the same spectrum."""
    one_body, two_body = (
        np.broadcast_to(one, (2, *one.shape)),
        np.broadcast_to(two, (3, *two.shape)),
    )
    return Molecule(constant, one_body, two_body, (electrons, 0))
