import math

import numpy as np
import pytest
from numpy.testing import assert_allclose

from qshard import codec
from qshard.errors import InputError
from qshard.model import reference
from qshard.model.expression import (
    FUNCTIONS,
    Expression,
    call,
    check_angle,
    from_linear_form,
    linear_form,
    parameter,
    substitute,
)
from qshard.model.tape import AngleTape

a, b, c = map(parameter, range(3))
ANGLES = [c, 1.5, a * b - a / c, 3 / (a + b + c + 1), (a - 2) ** 3, 2**c, a**c, a * a, 1 - c / 3]
ANGLES += [call(name, a * c) for name in FUNCTIONS]
POINT = np.array([0.4, -1.3, 0.7, 5.0])


def test_tape_values_and_jacobian():
    tape = AngleTape(ANGLES, 4)

    def values(point):
        return np.array([reference.angle_value(angle, point) for angle in ANGLES])

    assert_allclose(tape.values(POINT), values(POINT), atol=1e-14, rtol=0)
    jacobian = np.zeros((4, len(ANGLES)))
    jacobian[tape.parameter_of_entry, tape.angle_of_entry] = tape.derivatives(POINT)
    expected = [(values(POINT + step) - values(POINT - step)) / 2e-6 for step in np.eye(4) * 1e-6]
    assert_allclose(jacobian, expected, atol=1e-8, rtol=0)
    pairs = list(zip(tape.parameter_of_entry, tape.angle_of_entry, strict=True))
    assert pairs == sorted(set(pairs))


def test_empty_tape():
    tape = AngleTape([], 0)
    assert len(tape.values(np.zeros(0))) == len(tape.derivatives(np.zeros(0))) == 0


def test_tape_refuses_what_is_not_finite():
    with pytest.raises(InputError, match=r"value .* parameter 1 = 0\.0"):
        AngleTape([a, 1 / b], 2).values(np.zeros(2))
    with pytest.raises(InputError, match="derivative"):
        AngleTape([call("sqrt", a)], 1).derivatives(np.zeros(1))
    with pytest.raises(InputError, match="2 parameters, but 3"):
        AngleTape([a], 2).values(np.zeros(3))


def test_constants_fold():
    assert -(-a) == a + 0 == 2 * a / 2 == np.float64(1) * a == a  # noqa: B002
    assert substitute(call("cos", a) + b / 4, (0.0, 2.0)) == 1.5
    with pytest.raises(InputError, match="log"):
        call("log", -1.0)


def test_linear_form():
    form = linear_form(2 * (a + math.pi) - b / 4 + a * c + c - c)
    assert form == (2 * math.pi, {a: 2.0, b: -0.25, a * c: 1.0})
    assert linear_form(from_linear_form(*form)) == form


def test_long_sums_stay_shallow_and_can_be_stored():
    total = sum(map(parameter, range(2000)))
    assert check_angle(total, 2000) == 2001
    assert codec.decode(codec.encode(total), Expression) == total


def test_expressions_that_double_are_refused():
    angle = a
    for _ in range(60):
        angle = angle * angle
    with pytest.raises(InputError, match="operations"):
        check_angle(angle, 1)
