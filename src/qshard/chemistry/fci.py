"""The exact ground-state energy of a small molecule, by Lanczos iteration over determinants."""

import math
from collections.abc import Callable
from itertools import combinations

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import Molecule
from qshard.errors import InputError, QshardError

MAX_DETERMINANTS = 250_000

_MAX_ITERATIONS = 2000
_RESIDUAL = 1e-7


def determinant_count(molecule: Molecule) -> int:
    return math.prod(math.comb(molecule.orbitals, count) for count in molecule.electrons)


def exact_energy(molecule: Molecule) -> float:
    """The full-CI energy: the lowest with the molecule's numbers of alpha and beta electrons.

    It takes under a second up to 5,000 determinants, and minutes at the limit.
    """
    size = determinant_count(molecule)
    if size > MAX_DETERMINANTS:
        raise InputError(
            f"the exact energy needs {size:,} determinants, and the limit is "
            f"{MAX_DETERMINANTS:,}; use PySCF's FCI or a smaller active space"
        )
    apply = _hamiltonian(molecule)
    # A random start overlaps the ground state whatever its symmetry.
    previous, vector = np.zeros(size), np.random.default_rng(0).normal(size=size)
    vector /= np.linalg.norm(vector)
    diagonal: list[float] = []
    beside = [0.0]
    for iteration in range(1, _MAX_ITERATIONS):
        image = apply(vector) - beside[-1] * previous
        diagonal.append(float(vector @ image))
        image -= diagonal[-1] * vector
        norm = float(np.linalg.norm(image))
        if iteration % 5 == 0 or norm < _RESIDUAL:
            values, vectors = np.linalg.eigh(np.diag(diagonal) + np.diag(beside[1:], -1))
            if norm * abs(vectors[-1, 0]) < _RESIDUAL:
                return molecule.constant + float(values[0])
        beside.append(norm)
        previous, vector = vector, image / norm
    raise QshardError(f"the exact energy did not converge in {_MAX_ITERATIONS} iterations")


def _hamiltonian(molecule: Molecule) -> Callable[[Floats], Floats]:
    """As one-body terms plus products of two hops, each hop acting on one spin's strings."""
    p, q = np.tril_indices(molecule.orbitals)
    one = (molecule.one_body - np.einsum("sprrq->spq", molecule.two_body[::2]) / 2)[:, p, q]
    aa, ab, bb = molecule.two_body[:, p, q][:, :, p, q]
    (rows, row_signs), (columns, column_signs) = (
        _hops(molecule.orbitals, count) for count in molecule.electrons
    )

    def apply(vector: Floats) -> Floats:
        state = vector.reshape(rows.shape[1], columns.shape[1])
        alpha = row_signs[:, :, None] * state[rows]
        beta = column_signs[:, :, None] * state.T[columns]
        on_alpha = np.tensordot(aa / 2, alpha, 1) + np.tensordot(ab, beta, 1).swapaxes(1, 2)
        on_beta = np.tensordot(bb / 2, beta, 1)
        image = np.tensordot(one[0], alpha, 1) + np.tensordot(one[1], beta, 1).T
        for pair in range(len(p)):
            image += row_signs[pair, :, None] * on_alpha[pair, rows[pair]]
            image += (column_signs[pair, :, None] * on_beta[pair, columns[pair]]).T
        return image.ravel()

    return apply


def _hops(orbitals: int, electrons: int) -> tuple[Ints, Floats]:
    """For each p >= q and each string, where p†q + q†p (or p†p) takes it, and a sign or 0."""
    fillings = combinations(range(orbitals), electrons)
    strings = np.sort([sum(1 << orbital for orbital in filled) for filled in fillings])
    p, q = (1 << index[:, None] for index in np.tril_indices(orbitals))
    allowed = np.bitwise_count(strings & (p | q)) == 1
    between = np.bitwise_count(strings & np.maximum(p - 2 * q, 0))
    return np.searchsorted(strings, strings ^ (p ^ q) * allowed), allowed * (
        1.0 - 2 * (between & 1)
    )
