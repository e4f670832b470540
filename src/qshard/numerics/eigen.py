"""Eigenvalues and eigenvectors of a small Hermitian matrix, with the same bits on every CPU.

LAPACK's kernels follow the processor, so nothing that a run stores may depend on them. This is
Householder's reduction to a real tridiagonal matrix, and then the QL method with implicit shifts.
"""

import math

import numpy as np

from qshard.arrays import Floats, Numbers

_ROUNDOFF = 2.0**-53


def eigh(matrix: Numbers) -> tuple[Floats, Numbers]:
    """Return the eigenvalues in rising order, and orthonormal eigenvectors as columns.

    The vectors are real if the matrix is. Its entries must be finite, and their squares too.
    """
    # Clients import this module, and must start without Numba.
    from qshard.numerics.tridiagonal_ql import diagonalise

    diagonal, below, basis = _tridiagonal(np.asarray(matrix))
    rows = np.ascontiguousarray(basis.T)
    diagonalise(diagonal, below, rows.view(np.float64), _ROUNDOFF)
    order = np.argsort(diagonal, kind="stable")
    return diagonal[order], rows[order].T


def product(left: Numbers, right: Numbers) -> Numbers:
    """Multiply two matrices as `@` does, but add in one order and fuse no operations."""
    total = np.zeros((left.shape[0], right.shape[1]), np.result_type(left, right, float))
    for column, row in zip(left.T, right, strict=True):
        total += _times(column[:, None], row)
    return total


def _times(left: Numbers, right: Numbers) -> Numbers:
    """Multiply entries. NumPy fuses a product of two complex numbers on some CPUs."""
    if np.iscomplexobj(left) and np.iscomplexobj(right):
        return np.asarray(left.real * right + 1j * (left.imag * right))
    return left * right


def _length(vector: Numbers) -> float:
    parts = np.append(vector.real, vector.imag)
    return math.sqrt(math.fsum((parts * parts).tolist()))


def _tridiagonal(matrix: Numbers) -> tuple[Floats, Floats, Numbers]:
    """Return the diagonal of Q† A Q, its entries just below with a last 0, and the unitary Q."""
    size = len(matrix)
    rest = np.array((matrix + matrix.conj().T) * 0.5, np.result_type(matrix, float), order="C")
    negligible = _ROUNDOFF**2 * float(np.abs(rest.view(np.float64)).max(initial=0.0))
    below, phases, mirrors = np.zeros(size), np.ones(size, rest.dtype), []
    for first in range(1, size):
        mirror, block = rest[first:, first - 1].copy(), rest[first:, first:]
        length, top = _length(mirror), _length(mirror[:1])
        if length <= negligible:
            continue
        direction = mirror[:1] * (1 / top) if top > negligible else np.ones(1)
        below[first - 1] = length
        phases[first : first + 1] = _times(-direction, phases[first - 1 : first])
        mirror[:1] += direction * length
        mirror *= math.sqrt(2) / _length(mirror)
        image = np.add.reduce(_times(mirror.conj()[:, None], block)).conj()
        image -= mirror * (math.fsum(_times(mirror.conj(), image).real.tolist()) / 2)
        half = _times(mirror[:, None], image.conj())
        block -= half + half.conj().T
        mirrors.append((first, mirror))
    basis = np.diag(phases)
    for first, mirror in reversed(mirrors):
        block = basis[first:, first:]
        block -= _times(mirror[:, None], np.add.reduce(_times(mirror.conj()[:, None], block)))
    return rest.diagonal().real.copy(), below, basis
