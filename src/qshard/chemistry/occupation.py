"""The reference determinant: which orbitals are filled, and its energy."""

import math

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import Molecule, Occupation, SpinOrder, qubit_map
from qshard.errors import InputError

_SMALLEST_GAIN = 1e-9


def reference_occupation(molecule: Molecule) -> Occupation:
    """The alpha and beta orbitals that the reference determinant fills.

    The molecule's own if it has one, and otherwise the lowest determinant that a search finds,
    of the target's irrep if there is one.

    Files sorted by symmetry do not start with the filled orbitals. The search moves one or two
    electrons at a time, from two starts: the first orbitals, and a greedy filling.
    """
    if molecule.occupied is not None:
        return molecule.occupied
    single, pair = diagonal_energies(molecule)
    first = (np.arange(molecule.orbitals) < np.array(molecule.electrons)[:, None]).ravel()
    starts = first.astype(float), _filled_greedily(single, pair, molecule.electrons)
    group, wanted = molecule.point_group, molecule.target.irrep
    irreps = (
        np.zeros(len(single), int)
        if group is None or wanted is None
        else np.tile(group.orbitals, 2) % 10
    )
    best, other = (_descend(single, pair, start, irreps, (wanted or 0) % 10) for start in starts)
    if _energy(single, pair, other) < _energy(single, pair, best) - _SMALLEST_GAIN:
        best = other
    alpha, beta = (tuple(np.flatnonzero(row).tolist()) for row in best.reshape(2, -1))
    return alpha, beta


def reference_energy(molecule: Molecule) -> float:
    """The energy of the reference determinant. In Hartree-Fock orbitals, that is Hartree-Fock's."""
    return molecule.constant + _energy(*diagonal_energies(molecule), filling(molecule).ravel())


def reference_qubits(molecule: Molecule, spin_order: SpinOrder = "interleaved") -> list[int]:
    """The qubits that are 1 in the reference determinant."""
    return sorted(qubit_map(molecule.orbitals, spin_order)[filling(molecule) > 0].tolist())


def filling(molecule: Molecule) -> Floats:
    """1 at each filled [spin, orbital] of the reference, and 0 elsewhere."""
    orbitals = np.arange(molecule.orbitals)
    return np.array([np.isin(orbitals, filled) for filled in reference_occupation(molecule)], float)


def diagonal_energies(molecule: Molecule) -> tuple[Floats, Floats]:
    """Of one electron and of each pair, over all alpha orbitals and then all beta ones."""
    aa, ab, bb = np.einsum("sppqq->spq", molecule.two_body)
    exchange = np.einsum("spqqp->spq", molecule.two_body)
    pair = np.block([[aa - exchange[0], ab], [ab.T, bb - exchange[2]]])
    if molecule.spinors:
        pair = np.einsum("ppqq->pq", molecule.spinors[1]) - np.einsum(
            "pqqp->pq", molecule.spinors[1]
        )
    return np.einsum("spp->sp", molecule.one_body).ravel().real, pair.real


def _energy(single: Floats, pair: Floats, filled: Floats) -> float:
    return math.fsum([*single * filled, *(pair * filled * filled[:, None] / 2).ravel()])


def _filled_greedily(single: Floats, pair: Floats, electrons: tuple[int, int]) -> Floats:
    filled, spins = np.zeros(len(single)), np.repeat([0, 1], len(single) // 2)
    for _, spin in sorted((k, each) for each in (0, 1) for k in range(electrons[each])):
        cost = single + (pair * filled).sum(axis=1)
        filled[np.argmin(np.where((spins == spin) & (filled == 0), cost, np.inf))] = 1
    return filled


def _descend(single: Floats, pair: Floats, filled: Floats, irreps: Ints, wanted: int) -> Floats:
    """If the start has another irrep than is `wanted`, its first move is the best that gives it."""
    spins = np.repeat([0, 1], len(single) // 2)
    while True:
        field = single + (pair * filled).sum(axis=1)
        old, new = np.nonzero((filled[:, None] > filled) & (spins[:, None] == spins))
        alone = field[new] - field[old] - pair[old, new]
        shift = pair[new] - pair[old]
        together = alone[:, None] + alone + shift[:, new] - shift[:, old]
        together[(old[:, None] == old) | (new[:, None] == new)] = np.inf
        np.fill_diagonal(together, alone)
        changes, lacking = (
            irreps[old] ^ irreps[new],
            np.bitwise_xor.reduce(irreps[filled > 0]) ^ wanted,
        )
        together[(changes[:, None] ^ changes) + np.diag(changes) != lacking] = np.inf
        if lacking and np.isinf(together).all():
            raise InputError("no low determinant has that symmetry; give one with --occupied")
        if not lacking and together.min(initial=0) > -_SMALLEST_GAIN:
            return filled
        moves = list(np.unravel_index(np.argmin(together), together.shape))
        filled[old[moves]], filled[new[moves]] = 0, 1
