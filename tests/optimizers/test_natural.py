"""The natural gradient's linear system, with products that are only as accurate as it asks."""

import numpy as np
import pytest

from qshard.optimizers.method import Metric, Observation
from qshard.optimizers.natural import _solved
from qshard.optimizers.settings import OptimizerSettings


@pytest.mark.parametrize("seed", range(5))
def test_each_parameter_takes_at_most_one_product(seed):
    rng, count, errors = np.random.default_rng(seed), 11, []
    slopes, gradient = rng.normal(size=(count, count - 2)) / 3, rng.normal(size=count)
    matrix = slopes @ slopes.T

    def times(direction, error):
        errors.append(error)
        size = min(error, 1e-7) * np.linalg.norm(direction)
        return matrix @ direction + size * rng.uniform(-0.3, 0.3, count)

    seen = Observation(1, 0.0, gradient, 0, lambda sums: sums, metric=Metric(times))
    found = _solved(OptimizerSettings("natural"), seen)
    assert len(errors) <= count
    assert (matrix + 0.01 * np.eye(count)) @ found == pytest.approx(gradient, abs=1e-9)
