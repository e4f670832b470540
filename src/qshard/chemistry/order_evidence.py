"""Evidence from the integrals that the orbitals at some places are their writer's active space."""

from itertools import product

import numpy as np

from qshard.arrays import Floats, Numbers
from qshard.chemistry.molecule import Molecule
from qshard.chemistry.occupation import UNCONVERGED, first_filling, fock_operators

_ENERGY_MARGIN, _OCCUPATION_MARGIN = 3, 20
"""The gap that a ranking needs for each unit of `_mean_rotation`: in hartree, and in log odds."""
_MOST_ROTATION = 0.02
"""A matrix that is farther from diagonal did not rank these orbitals."""


def ranking_confirms(molecule: Molecule, window: range) -> bool:
    """Tell whether a ranking puts the same orbitals before, in and after `window` as their order.

    Kohn-Sham orbitals nearly diagonalise the Fock matrix, and natural ones the MP2 density. The
    matrix that is nearer to diagonal ranks them, and the farther it is, the wider a gap it needs.
    The first orbitals must be the lowest in their own field.
    """
    filled = first_filling(molecule)
    fock = fock_operators(molecule, filled) / molecule.energy_unit
    if not molecule.restricted:
        return all(_fock_confirms(molecule, fock[spin], filled[spin], window) for spin in (0, 1))
    shells, mean_fock = filled.sum(axis=0), fock.mean(axis=0)
    density = _mp2_density(molecule, fock, filled)
    rotation = _mean_rotation(density, shells)
    if _mean_rotation(mean_fock, shells) <= rotation:
        return _fock_confirms(molecule, mean_fock, shells, window)
    occupations = density.diagonal().real.clip(1e-12, 2 - 1e-12)
    emptiness = np.log((2 - occupations) / occupations)
    margin = _OCCUPATION_MARGIN * rotation
    return rotation < _MOST_ROTATION and separates(molecule, emptiness, window, margin)


def separates(molecule: Molecule, levels: Floats, window: range, margin: float = 0) -> bool:
    """Tell whether the levels rise by `margin` across each end of `window`.

    Degenerate partners, known by their equal one-electron energies, may be in any order.
    """
    parts = np.digitize(range(molecule.orbitals), [window.start, window.stop])
    bare = molecule.one_body[0].diagonal().real / molecule.energy_unit
    are_partners = abs(bare - bare[:, None]) < UNCONVERGED
    rises = levels - levels[:, None] > margin
    return bool((rises | are_partners)[parts[:, None] < parts].all())


def _fock_confirms(molecule: Molecule, fock: Numbers, shells: Floats, window: range) -> bool:
    rotation = _mean_rotation(fock, shells)
    margin = _ENERGY_MARGIN * rotation
    return rotation < _MOST_ROTATION and separates(molecule, fock.diagonal().real, window, margin)


def _mean_rotation(matrix: Numbers, shells: Floats) -> float:
    """Measure how far from diagonal a matrix is within each shell, from 0 to 1."""
    pairs = np.triu(shells[:, None] == shells, 1)
    couplings = abs(matrix)[pairs]
    gaps = abs(matrix.diagonal()[:, None] - matrix.diagonal())[pairs]
    return float((couplings / (couplings + gaps + 1e-6)).sum() / max(len(gaps), 1))


def _mp2_density(molecule: Molecule, fock: Numbers, filled: Floats) -> Numbers:
    """Compute the unrelaxed density of both spins, by way of semicanonical orbitals."""

    def semicanonical(spin: int, count: int) -> tuple[Floats, Numbers]:
        shell = np.eye(molecule.orbitals)[:, filled[spin] == count]
        levels, rotation = np.linalg.eigh(shell.T @ fock[spin] @ shell)
        return levels * molecule.energy_unit, shell @ rotation

    density = np.diag(filled.sum(axis=0)).astype(np.result_type(fock, molecule.two_body))
    for spins in product((0, 1), repeat=2):
        (e_i, i), (e_a, a), (e_j, j), (e_b, b) = (
            semicanonical(spin, count) for spin in spins for count in (1, 0)
        )
        coulomb = molecule.coulomb(*spins)
        amplitudes = np.einsum(
            "pqrs,pa,qi,rb,sj->iajb", coulomb, a.conj(), i, b.conj(), j, optimize=True
        ) / np.add.outer(e_a - e_i[:, None], e_b - e_j[:, None])
        if spins[0] == spins[1]:
            amplitudes = (amplitudes - amplitudes.swapaxes(1, 3)) / np.sqrt(2)
        density += a @ np.einsum("iajb,icjb->ac", amplitudes, amplitudes.conj()) @ a.conj().T
        density -= i @ np.einsum("iajb,kajb->ik", amplitudes.conj(), amplitudes) @ i.conj().T
    return density
