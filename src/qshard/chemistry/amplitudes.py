"""Cluster amplitudes over spin orbitals, from which ansatz circuits start."""

import numpy as np
from msgspec import Struct

from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import Molecule
from qshard.chemistry.occupation import filling

_SMALLEST_GAP = 1e-4


class Amplitudes(Struct, frozen=True, eq=False):
    """T = sum of singles[i, a] a†i + 1/4 sum of doubles[i, j, a, b] a†b†ji.

    i and j count along `filled`, a and b along `empty`. Those hold spin * orbitals + orbital.
    """

    filled: Ints
    empty: Ints
    singles: Floats
    doubles: Floats


def mp2_amplitudes(molecule: Molecule) -> Amplitudes:
    """First-order doubles. Singles go to second order, since the first vanishes for Hartree-Fock.

    Excitations between degenerate orbitals, where the theory diverges, get zero.
    """
    filled, empty = filled_and_empty(molecule)
    coulomb = spin_orbital_integrals(molecule)[1]

    def antisymmetric(p: Ints, q: Ints, r: Ints, s: Ints) -> Floats:
        direct: Floats = coulomb[np.ix_(p, r, q, s)].transpose(0, 2, 1, 3)
        return direct - coulomb[np.ix_(p, s, q, r)].transpose(0, 2, 3, 1)

    fock = fock_matrix(molecule)
    gaps = fock.diagonal()[filled, None] - fock.diagonal()[empty]
    pair_gaps = gaps[:, None, :, None] + gaps[:, None, :]
    doubles = _quotient(antisymmetric(filled, filled, empty, empty), pair_gaps)
    drive = fock[np.ix_(filled, empty)]
    drive += np.einsum("ajbc,ijbc->ia", antisymmetric(empty, filled, empty, empty), doubles) / 2
    drive -= np.einsum("jkib,jkab->ia", antisymmetric(filled, filled, filled, empty), doubles) / 2
    return Amplitudes(filled, empty, _quotient(drive, gaps), doubles)


def filled_and_empty(molecule: Molecule) -> tuple[Ints, Ints]:
    filled = filling(molecule).ravel()
    return np.flatnonzero(filled), np.flatnonzero(filled == 0)


def fock_matrix(molecule: Molecule) -> Floats:
    """Of the reference determinant, over spin orbitals."""
    (core, coulomb), filled = spin_orbital_integrals(molecule), filling(molecule).ravel() > 0
    field: Floats = np.einsum("pqii->ipq", coulomb) - np.einsum("piiq->ipq", coulomb)
    return np.asarray(core + field[filled].sum(axis=0))


def spin_orbital_integrals(molecule: Molecule) -> tuple[Floats, Floats]:
    """h[p, q] and (pq|rs), with all alpha orbitals first."""
    count = molecule.orbitals
    core, coulomb = np.zeros((2 * count,) * 2), np.zeros((2 * count,) * 4)
    halves = list(enumerate((slice(count), slice(count, None))))
    for first, left in halves:
        core[left, left] = molecule.one_body[first]
        for second, right in halves:
            coulomb[left, left, right, right] = molecule.coulomb(first, second)
    return core, coulomb


def _quotient(drive: Floats, gaps: Floats) -> Floats:
    return drive / np.where(np.abs(gaps) > _SMALLEST_GAP, gaps, np.inf)
