"""A nearly orthonormal basis of the gradients seen, in one byte for each vector and parameter.

A byte b stands for b |b| / 127^2, so small components keep their relative precision. Rounding
only tilts the subspace a little: what it misses of one gradient comes in with the next vector.
Each rank holds the columns of its own parameters.
"""

import math

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.numerics.exact import add_units, to_floats, zero_sums
from qshard.numerics.jit import entry
from qshard.optimizers.conjugate import dot
from qshard.optimizers.method import Total, dots
from qshard.optimizers.state import QuantizedBasis

_LARGEST = 127
_UNIT = float(_LARGEST * _LARGEST)
_FIXED_POINT = 2.0**44
_SUM_UNIT = 2.0**144
_LEAST_NEW_PART = 0.005
_MOST_ROUNDS, _MOST_REMOVED = 8, 0.3
"""A round leaves a few percent of what it removes, so the last must remove little."""


def coordinates(basis: QuantizedBasis, vectors: list[Floats], bound: float, total: Total) -> Floats:
    """A row of dot products with the basis for each of `vectors`, whose norms are within `bound`.

    They are sums of integers, so they do not depend on how the parameters are split.
    """
    sums = zero_sums(len(vectors), len(basis))
    for rows, vector in zip(sums, vectors, strict=True):
        _project(basis, np.rint(vector / bound * _FIXED_POINT).astype(np.int64), rows)
    found = to_floats(total(sums.reshape(-1, sums.shape[-1]))).reshape(sums.shape[:2])
    return found * (_SUM_UNIT / _FIXED_POINT / _UNIT * bound)


def combination(basis: QuantizedBasis, weights: Floats) -> Floats:
    vector = np.zeros(basis.shape[1])
    _combine(basis, weights / _UNIT, vector)
    return vector


def extended(basis: QuantizedBasis, vector: Floats, norm: float, total: Total) -> QuantizedBasis:
    """With the part of `vector` that is outside the subspace, by iterated Gram-Schmidt."""
    for _ in range(_MOST_ROUNDS):
        inside = coordinates(basis, [vector], norm, total)[0]
        vector = vector - combination(basis, inside)
        outside = math.sqrt(dots([(vector, vector)], total)[0])
        if outside <= _LEAST_NEW_PART * norm:
            break
        if math.sqrt(dot(inside, inside)) <= _MOST_REMOVED * outside:
            return np.vstack([basis, _rounded(vector / outside)])
    return basis


def rotated(basis: QuantizedBasis, rotation: Floats) -> QuantizedBasis:
    """The combinations that the orthonormal rows of `rotation` give."""
    return np.stack([_rounded(combination(basis, row)) for row in rotation])


def _rounded(vector: Floats) -> QuantizedBasis:
    roots = np.rint(_LARGEST * np.sqrt(np.minimum(np.abs(vector), 1.0)))
    return np.asarray(np.copysign(roots, vector), np.int8)


@entry("void(i1[:, ::1], i8[::1], i8[:, ::1])")
def _project(basis: QuantizedBasis, vector: Ints, sums: Ints) -> None:
    for row in range(len(basis)):
        total = 0
        for column in range(len(vector)):
            code = np.int64(basis[row, column])
            total += code * abs(code) * vector[column]
        add_units(sums[row], total)


@entry("void(i1[:, ::1], f8[::1], f8[::1])")
def _combine(basis: QuantizedBasis, weights: Floats, vector: Floats) -> None:
    for row in range(len(basis)):
        weight = weights[row]
        for column in range(len(vector)):
            code = np.float64(basis[row, column])
            vector[column] += weight * (code * abs(code))
