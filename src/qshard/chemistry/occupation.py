"""The reference determinant: which orbitals are filled, and its energy."""

from collections.abc import Iterator
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Numbers
from qshard.chemistry.determinant_search import SMALLEST_GAIN, filling_energy
from qshard.chemistry.molecule import (
    Molecule,
    Occupation,
    SpinOrder,
    diagonal_energies,
    lowest_filling,
    qubit_map,
)

UNCONVERGED = 1e-4
"""What a converged SCF may leave off the diagonal of its Fock matrix, in hartree."""


def reference_occupation(molecule: Molecule) -> Occupation:
    """The alpha and beta orbitals that the reference determinant fills.

    The molecule's own if it has one, and otherwise the lowest determinant that a search finds,
    of the target's irrep if there is one.

    Files sorted by symmetry do not start with the filled orbitals. The search moves one or two
    electrons at a time, from two starts: the first orbitals, and a greedy filling.
    """
    if molecule.occupied is not None:
        return molecule.occupied
    best = lowest_filling(molecule)
    alpha, beta = (tuple(np.flatnonzero(row).tolist()) for row in best.reshape(2, -1))
    return alpha, beta


def reference_energy(molecule: Molecule) -> float:
    """The energy of the reference determinant. In Hartree-Fock orbitals, that is Hartree-Fock's."""
    return molecule.constant + filling_energy(
        *diagonal_energies(molecule), filling(molecule).ravel()
    )


def reference_qubits(molecule: Molecule, spin_order: SpinOrder = "interleaved") -> list[int]:
    """The qubits that are 1 in the reference determinant."""
    return sorted(qubit_map(molecule.orbitals, spin_order)[filling(molecule) > 0].tolist())


def filling(molecule: Molecule) -> Floats:
    """1 at each filled [spin, orbital] of the reference, and 0 elsewhere."""
    orbitals = np.arange(molecule.orbitals)
    return np.array([np.isin(orbitals, filled) for filled in reference_occupation(molecule)], float)


def first_filling(molecule: Molecule) -> Floats:
    """As `filling`, for the determinant of the first orbitals."""
    return (np.arange(molecule.orbitals) < np.array(molecule.electrons)[:, None]).astype(float)


def restricted_filling(molecule: Molecule) -> Floats:
    """As `filling`, for the RHF or ROHF determinant that restricted orbitals were made for.

    It is known by its diagonal Fock matrix. The lowest determinant may be another, and may even
    give the two spins different orbitals. If none has that mark, the lowest restricted one counts.
    """
    first = first_filling(molecule)
    if _is_canonical(molecule, first, in_order=True):
        return first

    def fullest(occupations: Floats) -> Floats:
        return first[:, np.argsort(np.argsort(-occupations, kind="stable"))]

    lowest = filling(molecule)
    if (lowest != (start := fullest(lowest.sum(axis=0)))).any():
        single, pair = _scaled_energies(molecule)
        ends = [_descend_restricted(single, pair, each) for each in (first, start)]
        lowest = min(ends, key=lambda end: round(filling_energy(single, pair, end.ravel()), 9))
    if _is_canonical(molecule, lowest):
        return lowest
    fitted = fullest(_diagonalising_occupations(molecule, lowest[0] == lowest[1]))
    others = chain([fitted], _with_other_open_shells(lowest))
    return next((each for each in others if _is_canonical(molecule, each)), lowest)


def _with_other_open_shells(filled: Floats) -> Iterator[Floats]:
    """Yield the fillings in which one singly filled orbital has traded places with another."""
    is_open = filled[0] != filled[1]
    for p, q in np.argwhere(is_open[:, None] & ~is_open):
        yield _traded(filled, p, q)


def _traded(filled: Floats, p: int, q: int) -> Floats:
    trial = filled.copy()
    trial[:, [p, q]] = filled[:, [q, p]]
    return trial


def fock_operators(molecule: Molecule, filled: Floats) -> Numbers:
    """[spin, p, q], in the field of the electrons at `filled`."""
    field = np.array([
        sum(np.einsum("pqii,i->pq", molecule.coulomb(s, t), filled[t]) for t in (0, 1))
        - np.einsum("piiq,i->pq", molecule.two_body[2 * s], filled[s])
        for s in (0, 1)
    ])  # fmt: skip
    return np.asarray(molecule.one_body + field)


def _is_canonical(molecule: Molecule, filled: Floats, in_order: bool = False) -> bool:
    """Whether the Fock matrix is diagonal, and perhaps rises. Programs differ on open shells."""
    (kept,) = np.nonzero(filled[0] == filled[1])
    fock = fock_operators(molecule, filled).mean(axis=0)[np.ix_(kept, kept)]
    levels = fock.diagonal().real
    errors = np.append(abs(fock - np.diag(levels)), -np.diff(levels) * in_order)
    return bool(errors.max(initial=0) < UNCONVERGED * molecule.energy_unit)


def _diagonalising_occupations(molecule: Molecule, among: NDArray[np.bool_]) -> Floats:
    """Those that come nearest to a Fock matrix that is diagonal `among` some orbitals."""
    two, pairs = molecule.two_body[0], np.triu(among[:, None] & among, 1)
    fields = np.einsum("pqii->pqi", two) - np.einsum("piiq->pqi", two) / 2
    unit = molecule.energy_unit
    equations = np.vstack([fields[pairs].real, np.full(molecule.orbitals, unit)])
    values = np.append(-molecule.one_body[0][pairs].real, sum(molecule.electrons) * unit)
    return np.asarray(np.linalg.lstsq(equations, values, rcond=UNCONVERGED**2)[0])


def _descend_restricted(single: Floats, pair: Floats, filled: Floats) -> Floats:
    """Each move lets two orbitals trade all their electrons."""
    while True:
        pairs = np.argwhere(filled.sum(axis=0)[:, None] > filled.sum(axis=0))
        trials = [filled, *(_traded(filled, p, q) for p, q in pairs)]
        energies = np.array([filling_energy(single, pair, each.ravel()) for each in trials])
        if energies.min() > energies[0] - SMALLEST_GAIN:
            return filled
        filled = trials[int(energies.round(9).argmin())]


def _scaled_energies(molecule: Molecule) -> tuple[Floats, Floats]:
    (single, pair), unit = diagonal_energies(molecule), molecule.energy_unit
    return single / unit, pair / unit
