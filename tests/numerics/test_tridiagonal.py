import numpy as np
import pytest
from scipy.linalg import eigh_tridiagonal

from qshard.numerics.tridiagonal import lowest_eigenvalue, lowest_vector


@pytest.mark.parametrize("size", [2, 7, 60])
def test_the_low_end_of_the_spectrum_is_lapacks(size):
    rng = np.random.default_rng(size)
    alphas, betas = rng.normal(size=size).tolist(), rng.uniform(0.1, 1, size).tolist()
    values, vectors = eigh_tridiagonal(alphas, betas[:-1])
    found = lowest_eigenvalue(alphas, betas)
    np.testing.assert_allclose(found, values[0], rtol=0, atol=1e-13)
    overlap = vectors[:, 0] @ lowest_vector(alphas, betas, found)
    assert abs(overlap) == pytest.approx(1, abs=1e-13, rel=0)
