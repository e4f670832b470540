"""Eigenvalues and eigenvectors of a small Hermitian matrix, with the same bits on every CPU.

LAPACK's kernels follow the processor, so nothing that a run stores may depend on them. This is
Householder's reduction to a real tridiagonal matrix, and then the QL method with implicit shifts.
"""

import math

import numpy as np

from qshard.arrays import Floats, Numbers
from qshard.numerics.jit import compiled

_ROUNDOFF = 2.0**-53
_MOST_SWEEPS = 100
"""For one eigenvalue, which usually takes two."""


def eigh(matrix: Numbers) -> tuple[Floats, Numbers]:
    """Return the eigenvalues in rising order, and orthonormal eigenvectors as columns.

    The vectors are real if the matrix is. Its entries must be finite, and their squares too.
    """
    diagonal, below, basis = _tridiagonal(np.asarray(matrix))
    rows = np.ascontiguousarray(basis.T)
    _diagonalise(diagonal, below, rows.view(np.float64))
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


@compiled
def _diagonalise(diagonal: Floats, below: Floats, rows: Floats) -> None:
    """Turn a tridiagonal matrix into its eigenvalues, and apply each rotation to the `rows`."""
    size, scale = len(diagonal), 0.0
    for index in range(size):
        scale = max(scale, abs(diagonal[index]) + abs(below[index]))
    for first in range(size):
        for _ in range(_MOST_SWEEPS):
            last = first
            while abs(below[last]) > _ROUNDOFF * scale:
                last += 1
            if last == first:
                break
            ratio = (diagonal[first + 1] - diagonal[first]) / (2 * below[first])
            root = math.copysign(math.sqrt(ratio * ratio + 1), ratio)
            pivot = diagonal[last] - diagonal[first] + below[first] / (ratio + root)
            sine, cosine, moved = 1.0, 1.0, 0.0
            for index in range(last - 1, first - 1, -1):
                bulge, kept = sine * below[index], cosine * below[index]
                below[index + 1] = length = math.sqrt(bulge * bulge + pivot * pivot)
                sine, cosine = (bulge / length, pivot / length) if length else (0.0, 1.0)
                lower = diagonal[index + 1] - moved
                mixed = (diagonal[index] - lower) * sine + 2 * cosine * kept
                moved = sine * mixed
                diagonal[index + 1], pivot = lower + moved, cosine * mixed - kept
                upper_row, lower_row = rows[index], rows[index + 1]
                for column in range(len(upper_row)):
                    above, beneath = upper_row[column], lower_row[column]
                    upper_row[column] = cosine * above - sine * beneath
                    lower_row[column] = sine * above + cosine * beneath
            diagonal[first] -= moved
            below[first], below[last] = pivot, 0.0
