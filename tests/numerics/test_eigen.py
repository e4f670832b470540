"""The eigensolver for small matrices, against LAPACK."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

from qshard.numerics.eigen import eigh, product


def _matrices():
    rng = np.random.default_rng(1)
    for size in 1, 2, 3, 17, 120:
        real, imaginary = rng.normal(size=(2, size, size))
        yield real + real.T
        yield real + real.T + 1j * (imaginary - imaginary.T)
        turn = np.linalg.qr(real + 1j * imaginary)[0]
        yield turn * (np.arange(size) // 3 - 75.0) @ turn.conj().T
        yield np.outer(real[0], real[0])
    yield np.zeros((4, 4))
    yield np.kron(np.eye(3), [[0.0, 1.0], [1.0, 0.0]])
    yield np.eye(5)[::-1]


@pytest.mark.parametrize("matrix", [*_matrices()])
def test_it_gives_an_orthonormal_eigenbasis(matrix):
    values, vectors = eigh(matrix)
    assert vectors.dtype == matrix.dtype
    assert_allclose(values, np.linalg.eigvalsh(matrix), atol=1e-11, rtol=0)
    assert_allclose(product(matrix, vectors), vectors * values, atol=1e-11, rtol=0)
    assert_allclose(vectors.conj().T @ vectors, np.eye(len(matrix)), atol=1e-13, rtol=0)
