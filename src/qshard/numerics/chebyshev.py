"""The coefficients of exponentials in Chebyshev's polynomials, the same on any machine.

An evolution takes the same series thousands of times, so any rounding in it adds up one way.
"""

import math
from collections.abc import Callable, Sequence
from decimal import Context, Decimal, localcontext
from fractions import Fraction
from typing import Any

_NEGLIGIBLE = 1e-16
_NEGLIGIBLE_IF_EXACT = 1e-18
_LARGE = 2.0**600
_DIGITS = 40
_TRIED_WIDTHS = 1024
_DITHER = 2.0**-40


def exponential_coefficients(reach: Fraction, is_imaginary: bool) -> list[float]:
    """List the c[k] for x from -1 to 1, as far as they matter, to about 1e-15.

    exp(-i reach x) is the sum of c[k] T[k](x), with a further factor i in the terms of odd k.
    In imaginary time, exp(-reach (x + 1)) is the plain sum.
    """
    if abs(reach) < _NEGLIGIBLE:
        return [1.0]
    return _shortened(_by_miller(float(reach), _LARGE, math.fsum, is_imaginary), _NEGLIGIBLE)


def exact_coefficients(reach: Fraction, is_imaginary: bool) -> list[Fraction]:
    """List the same, to about 40 digits."""
    if abs(reach) < _NEGLIGIBLE_IF_EXACT:
        return [Fraction(1)]
    with localcontext(Context(_DIGITS)):
        given = Decimal(reach.numerator) / reach.denominator
        found = _by_miller(given, Decimal(_LARGE), lambda some: sum(some, Decimal()), is_imaginary)
    count = len(_shortened([*map(float, found)], _NEGLIGIBLE_IF_EXACT))
    return [*map(Fraction, found[:count])]


def dithered(coefficient: Fraction, factor: float) -> tuple[float, float]:
    """Split the product into two doubles, whose multiples of a vector are added one by one.

    A term below the last digit of a sum would be lost each time. These two are far above it, so
    their roundings are as often up as down.
    """
    product = coefficient * Fraction(factor)
    most = float(product) - _DITHER * factor
    return most, float(product - Fraction(most))


def invertible_width(least: float) -> float:
    """Find a slightly larger double whose reciprocal is a double too, to about 1e-19.

    The recurrence multiplies by both, and so would grow or shrink by their product at each order.
    """
    widths = (least * (1 + math.ldexp(k, -20)) for k in range(_TRIED_WIDTHS))
    return min(widths, key=_error_of_reciprocal)


def _error_of_reciprocal(number: float) -> float:
    (a, b), (c, d) = number.as_integer_ratio(), (1 / number).as_integer_ratio()
    return abs(a * c - b * d) / (b * d)


def _by_miller(
    reach: Any, large: Any, add: Callable[[Sequence[Any]], Any], is_imaginary: bool
) -> list[Any]:
    """Compute the c[k], which are Bessel's functions, from a high order downwards.

    All numbers are doubles, or all are decimals.
    """
    values: list[Any] = [0 * large, large / large]
    sign = 1 if is_imaginary else -1
    for order in range(int(abs(float(reach)) + 10 * math.sqrt(abs(reach))) + 40, 0, -1):
        values.append(2 * order / reach * values[-1] + sign * values[-2])
        if abs(values[-1]) > large:
            values = [each / large for each in values]
    first, *others = reversed(values)
    total = first + 2 * add(others if is_imaginary else others[1::2])
    signs = (-1, 1, -1, 1) if is_imaginary else (-1, -1, 1, 1)
    return [first / total, *(2 * signs[k % 4] * each / total for k, each in enumerate(others))]


def _shortened(found: list[float], negligible: float) -> list[float]:
    left_out = 0.0
    while len(found) > 1 and (left_out := left_out + abs(found[-1])) < negligible:
        found.pop()
    return found
