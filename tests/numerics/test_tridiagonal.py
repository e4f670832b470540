import numpy as np
import pytest
from scipy.linalg import eigh_tridiagonal

from qshard.numerics.tridiagonal import eigenvalue, lowest_vector, weight_below


@pytest.mark.parametrize("size", [2, 7, 60])
def test_the_low_end_of_the_spectrum_is_lapacks(size):
    rng = np.random.default_rng(size)
    alphas, betas = rng.normal(size=size).tolist(), rng.uniform(0.1, 1, size).tolist()
    values, vectors = eigh_tridiagonal(alphas, betas[:-1])
    found = [eigenvalue(alphas, betas, number) for number in (0, 1)]
    np.testing.assert_allclose(found, values[:2], rtol=0, atol=1e-13)
    overlap = vectors[:, 0] @ lowest_vector(alphas, betas, found[0])
    assert abs(overlap) == pytest.approx(1, abs=1e-13, rel=0)


def test_the_weight_below_a_limit_is_bounded_ever_more_tightly():
    alphas, betas = [1.0, 1.2, 0.9, 1.1, 1.0, -2.0], [0.4] * 6
    values, vectors = eigh_tridiagonal(alphas, betas[:-1])
    bounds = [weight_below(alphas[:size], betas[:size], 0.0) for size in range(1, 7)]
    assert bounds == sorted(bounds, reverse=True)
    assert 0 < np.sum(vectors[0, values < 0] ** 2) <= bounds[-1] < 1e-3
