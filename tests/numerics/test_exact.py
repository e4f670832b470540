import math
from fractions import Fraction

import numpy as np
import pytest

from qshard.errors import CorruptionError
from qshard.numerics.exact import accumulate_all, carry, to_float, to_floats, to_integer, zero_sums


def exact_sum(values):
    total = zero_sums()
    accumulate_all(total, np.array(values, float))
    return total


@pytest.mark.parametrize("seed", range(10))
def test_sums_are_exact_in_any_order_and_grouping(seed):
    rng = np.random.default_rng(seed)
    values = rng.normal(size=500) * 2.0 ** rng.integers(-70, 60, 500)
    assert to_integer(exact_sum(values)) == sum(map(Fraction, values)) * 2**144
    assert to_float(exact_sum(values)) == math.fsum(values)
    rows = np.stack([exact_sum(values), sum(map(exact_sum, np.split(rng.permutation(values), 5)))])
    carry(rows)
    assert (rows[0] == rows[1]).all()
    assert abs(to_floats(rows)[0] - math.fsum(values)) <= 2 * math.ulp(math.fsum(values))


@pytest.mark.parametrize("value", [-1e-20, 1e-20, -3.0, 0.0])
def test_what_is_left_after_cancellation_keeps_its_digits(value):
    total = exact_sum([1e15, value, -1e15, 5e-324])
    assert to_float(total) == value
    assert to_floats(total[None])[0] == value


@pytest.mark.parametrize("value", [math.inf, math.nan, 2.0**68])
def test_an_addend_out_of_range_is_not_hidden(value):
    total = exact_sum([1.0, value, -value])
    assert math.isnan(to_float(total))
    assert math.isnan(to_floats(total[None])[0])


def test_the_largest_addend_fits():
    assert to_float(exact_sum([-(2.0**67) * 1.5] * 100)) == -(2.0**67) * 150


@pytest.mark.parametrize("values", [[], [1.0, -3e-20, 7e9], [1.0, math.inf]])
def test_any_flipped_bit_shows_whatever_is_added_afterwards(values):
    for limb, bit in np.ndindex(8, 64):
        total = exact_sum(values)
        total.view(np.uint64)[limb] ^= np.uint64(1 << bit)
        accumulate_all(total, np.array([-0.1, 2.0**60]))
        carry(total)
        with pytest.raises(CorruptionError):
            to_float(total + exact_sum([0.3]))
        with pytest.raises(CorruptionError):
            to_floats(total[None])
