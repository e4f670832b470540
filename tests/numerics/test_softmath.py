import hashlib
import math

import numpy as np
import pytest

from qshard.numerics import softmath


def worst_ulps(ours, theirs, points):
    return max(abs(ours(*at) - theirs(*at)) / math.ulp(theirs(*at)) for at in points)


def magnitudes(rng, low, high, count=3000):
    return np.ldexp(rng.uniform(-1, 1, count), rng.integers(low, high, count)).tolist()


@pytest.mark.parametrize(("name", "ulps"), [("sin", 1), ("cos", 1), ("tan", 4), ("atan", 4)])
def test_accurate_at_every_magnitude(name, ulps):
    rng = np.random.default_rng(1)
    points = magnitudes(rng, -1070, 1025) + magnitudes(rng, -2, 6)
    points += [k * math.pi / 4 for k in range(1, 500)]
    assert worst_ulps(getattr(softmath, name), getattr(math, name), zip(points)) <= ulps


def test_the_double_closest_to_a_multiple_of_half_pi():
    assert softmath.cos(math.ldexp(6381956970095103, 797)) == -4.687165924254628e-19


def test_other_functions_are_accurate():
    rng = np.random.default_rng(2)
    unit = [*magnitudes(rng, -3, 1), 1.0, -1.0, 1 - 1e-12]
    positive = [abs(x) for x in magnitudes(rng, -1050, 1024) + magnitudes(rng, 0, 2)]
    assert worst_ulps(softmath.asin, math.asin, zip(unit)) <= 4
    assert worst_ulps(softmath.acos, math.acos, zip(unit)) <= 4
    assert worst_ulps(softmath.log, math.log, zip(positive)) <= 1
    assert worst_ulps(softmath.exp, math.exp, zip(magnitudes(rng, -30, 10))) <= 1
    assert worst_ulps(softmath.atan2, math.atan2, rng.normal(size=(3000, 2)).tolist()) <= 4
    pairs = rng.uniform((0, -30), (9, 30), (3000, 2)).tolist()
    assert worst_ulps(softmath.pow, math.pow, pairs) <= 2


def test_exact_and_special_values():
    assert (softmath.sin(0.0), softmath.cos(0.0), softmath.exp(0.0)) == (0, 1, 1)
    assert softmath.sin(math.pi / 4) ** 2 + softmath.cos(math.pi / 4) ** 2 == pytest.approx(1)
    assert all(softmath.pow(2.0, float(k)) == math.ldexp(1, k) for k in range(-1000, 1000))
    assert [softmath.pow(*at) for at in [(-3.0, 3.0), (9.0, 0.5), (0.0, 3.0)]] == [-27, 3, 0]
    assert softmath.exp(1e4) == softmath.pow(0.0, -1.0) == -softmath.log(0.0) == math.inf
    undefined = [softmath.sin(math.inf), softmath.log(-1.0), softmath.asin(2.0)]
    assert np.isnan([*undefined, softmath.pow(-2.0, 0.5), softmath.exp(math.nan)]).all()


def test_bits_are_pinned():
    points = np.arange(1, 4000) / 37
    values = [*softmath.sincos(points)]
    values += [[f(x) for x in points] for f in (softmath.exp, softmath.log, softmath.atan)]
    values.append([softmath.pow(0.999, x) for x in points])
    assert hashlib.sha256(np.array(values).tobytes()).hexdigest()[:16] == "a29d21a08e474fec"
