"""In which order an active space takes orbitals that come with nothing but their integrals."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints, Numbers
from qshard.chemistry.molecule import LARGEST_ROUNDING, Molecule
from qshard.chemistry.occupation import filling, fock_operators, restricted_filling

_NEARLY_CANONICAL = 5e-3
"""Off the Fock matrix's diagonal, in hartree. Density fitting leaves less, a functional more."""


class OrbitalOrder(NamedTuple):
    fullest_first: Ints
    """[spin, place]"""
    same_irrep: NDArray[np.bool_] | None = None
    """[p, q], if the order is only an estimate. Within an irrep, the given order is true."""


def orbital_order(molecule: Molecule) -> OrbitalOrder:
    """Hartree-Fock's orbitals have that of their energies, however they were sorted since.

    The Fock matrix does not rank Kohn-Sham or natural orbitals. They keep their given order, unless
    that is one by irrep, or does not begin with the filled ones.
    """
    is_searched = molecule.restricted and molecule.occupied is None
    filled = restricted_filling(molecule) if is_searched else filling(molecule)
    fock = fock_operators(molecule, filled) / molecule.energy_unit
    levels = np.einsum("spp->sp", fock).real.round(9)
    if molecule.restricted:
        order = np.array(
            [np.lexsort((levels.sum(axis=0), -filled.sum(axis=0), -own)) for own in filled]
        )
    else:
        order = np.lexsort((levels, -filled))
    if molecule.on_sites or _mixing(fock, filled, molecule.restricted) < _NEARLY_CANONICAL:
        return OrbitalOrder(order)
    same_irrep = _coupled(molecule)
    first = (np.arange(molecule.orbitals) < np.array(molecule.electrons)[:, None]).astype(float)
    may_be_first = molecule.occupied is None or (filled == first).all()
    if may_be_first and _is_aufbau(molecule, first) and not _is_sorted(same_irrep, first):
        return OrbitalOrder(np.tile(np.arange(molecule.orbitals), (2, 1)))
    return OrbitalOrder(order, same_irrep)


def _mixing(fock: Numbers, filled: Floats, is_restricted: bool) -> float:
    """The largest element off the diagonal that Hartree-Fock would have made zero.

    For ROHF, programs diagonalise either spin's matrix or their mean, within each shell.
    """
    fock = fock * (1 - np.eye(filled.shape[1]))
    if not is_restricted:
        return float(abs(fock).max())
    mean, (full, empty) = fock.mean(axis=0), (filled.sum(axis=0) == count for count in (2, 0))
    within = (
        min(abs(each[np.ix_(shell, shell)]).max(initial=0) for each in (*fock, mean))
        for shell in (full, empty)
    )
    return float(max(*within, abs(mean[np.ix_(full, empty)]).max(initial=0)))


def _coupled(molecule: Molecule) -> NDArray[np.bool_]:
    """Whether one-electron integrals join two orbitals, directly or through others."""
    joined = abs(molecule.one_body[0]) > LARGEST_ROUNDING * molecule.energy_unit
    joined |= np.eye(molecule.orbitals, dtype=bool)
    return np.asarray(np.linalg.matrix_power(joined, molecule.orbitals))


def _is_aufbau(molecule: Molecule, filled: Floats) -> bool:
    """Whether each spin's filled orbitals lie below its empty ones, in their own field."""
    levels = np.einsum("spp->sp", fock_operators(molecule, filled)).real
    highest = np.where(filled, levels, -np.inf).max(axis=1)
    return bool((highest < np.where(filled, np.inf, levels).min(axis=1)).all())


def _is_sorted(same_irrep: NDArray[np.bool_], filled: Floats) -> bool:
    """Whether there are several irreps, each in one piece among the orbitals of equal filling."""
    irreps, shells = same_irrep.argmax(axis=0), filled.sum(axis=0)
    pieces = 1 + np.count_nonzero((np.diff(irreps) != 0) | (np.diff(shells) != 0))
    return bool(irreps.any()) and pieces == len({*zip(irreps, shells, strict=True)})
