"""A batch adds to an exact sum just what its terms would add one by one."""

import math

import numpy as np
import pytest
from numba import njit

from qshard.kernels.sector.direct.exact_batches import BATCH_TERMS, accumulate_batch
from qshard.numerics.exact import accumulate_all, to_float, to_integer, zero_sums


@njit
def add_batch(total, terms, count):
    accumulate_batch(total, terms, count)


@pytest.mark.parametrize("count", [1, 7, 8, 333, BATCH_TERMS])
@pytest.mark.parametrize(("least", "most"), [(-200, 55), (-150, -130), (-19, -18)])
def test_terms_of_any_size(count, least, most):
    rng = np.random.default_rng(count)
    terms = rng.uniform(-0.3, 1, count + 8) * 2.0 ** rng.integers(least, most, count + 8)
    found, wanted = zero_sums(2)
    accumulate_all(wanted, terms[:count])
    add_batch(found, terms, count)
    assert to_integer(found) == to_integer(wanted)


@pytest.mark.parametrize("bad", [math.nan, math.inf, 1e30])
def test_a_term_out_of_range_spoils_the_sum(bad):
    total = zero_sums()
    add_batch(total, np.array([1.0, bad, *[0.0] * 8]), 2)
    assert math.isnan(to_float(total))
