"""Elementary functions built from +, -, *, / and sqrt, which round alike on every CPU.

All can be called from Python and from compiled code. Out of range they return NaN or an
infinity, as C does. sin, cos, exp and log are within one unit in the last place, the rest in four.
"""

import math

import numpy as np

from qshard.arrays import Floats
from qshard.numerics.jit import entry, inlined, kernel

_HALF_PI, _HALF_PI_LOW = math.pi / 2, 6.123233995736766e-17
_LN2, _LN2_LOW = 0.6931471803691238, 1.9082149292705877e-10  # An exponent times _LN2 is exact.
_DIGIT_BITS = 24
_DIGIT_MASK = (1 << _DIGIT_BITS) - 1
_WINDOW = 10


def _digits_of_two_over_pi(count: int) -> list[int]:
    """By Machin's formula, most significant first."""
    one = 1 << _DIGIT_BITS * (count + 2)

    def arccot(n: int) -> int:
        total, power, odd = 0, one // n, 1
        while power:
            total += power // odd if odd % 4 == 1 else -(power // odd)
            power, odd = power // (n * n), odd + 2
        return total

    value = (one << _DIGIT_BITS * count) // (8 * arccot(5) - 2 * arccot(239))
    return [value >> _DIGIT_BITS * place & _DIGIT_MASK for place in reversed(range(count))]


_LEADING_ZEROS = 8
_TWO_OVER_PI = np.array([0] * _LEADING_ZEROS + _digits_of_two_over_pi(54), np.int64)

# Taylor coefficients, highest first, without the leading terms, which are added with more care.
_SIN = tuple((-1) ** k / math.factorial(2 * k + 1) for k in range(9, 0, -1))
_COS = tuple((-1) ** k / math.factorial(2 * k) for k in range(9, 1, -1))
_EXP = tuple(1 / math.factorial(k) for k in range(15, 1, -1))
_ATANH = tuple(2 / (2 * k + 1) for k in range(12, 0, -1))
_ATAN = tuple((-1) ** k / (2 * k + 1) for k in range(22, 0, -1))


@inlined
def _horner(coefficients: tuple[float, ...], x: float) -> float:
    total = 0.0
    for coefficient in coefficients:
        total = total * x + coefficient
    return total


@inlined
def two_sum(a: float, b: float) -> tuple[float, float]:
    """The rounded sum and its exact error."""
    total = a + b
    part = total - a
    return total, (a - (total - part)) + (b - part)


@inlined
def two_product(a: float, b: float) -> tuple[float, float]:
    """The rounded product and its exact error."""
    a_high, b_high = a * 134217729.0, b * 134217729.0
    a_high, b_high = a_high - (a_high - a), b_high - (b_high - b)
    a_low, b_low, product = a - a_high, b - b_high, a * b
    return product, a_high * b_high - product + a_high * b_low + a_low * b_high + a_low * b_low


@kernel
def _reduce(x: float) -> tuple[int, float, float]:
    """Positive x as quadrant * pi/2 + high + low, by multiplying with 2/pi in integers."""
    bits = np.float64(x).view(np.int64)
    mantissa, exponent = bits & (1 << 52) - 1 | 1 << 52, (bits >> 52) - 1075
    shift, first = exponent % _DIGIT_BITS, exponent // _DIGIT_BITS + _LEADING_ZEROS - 1
    piece0, rest = mantissa << shift & _DIGIT_MASK, mantissa >> _DIGIT_BITS - shift
    piece1, piece2, piece3 = rest & _DIGIT_MASK, rest >> 24 & _DIGIT_MASK, rest >> 48
    carry, high, low = np.int64(0), 0.0, 0.0
    for place in range(first + _WINDOW - 3, first - 1, -1):
        carry += piece0 * _TWO_OVER_PI[place] + piece1 * _TWO_OVER_PI[place + 1]
        carry += piece2 * _TWO_OVER_PI[place + 2] + piece3 * _TWO_OVER_PI[place + 3]
        if place > first:
            # Digits are signed, so that a fraction just below one cancels exactly.
            digit = (carry + (1 << _DIGIT_BITS - 1) & _DIGIT_MASK) - (1 << _DIGIT_BITS - 1)
            carry = carry - digit >> _DIGIT_BITS
            high, error = two_sum(float(digit), high)
            high, low = high / (1 << _DIGIT_BITS), (low + error) / (1 << _DIGIT_BITS)
    product, error = two_product(high, _HALF_PI)
    high, low = two_sum(product, error + (high * _HALF_PI_LOW + low * _HALF_PI))
    return int(carry & 3), high, low


@kernel
def _sin_and_cos(x: float) -> tuple[float, float]:
    if not math.isfinite(x):
        return math.nan, math.nan
    quadrant, high, low = (0, abs(x), 0.0) if abs(x) <= _HALF_PI / 2 else _reduce(abs(x))
    square = high * high
    sine = high + (high * square * _horner(_SIN, square) + low * (1 - square / 2))
    cosine, error = two_sum(1.0, -square / 2)
    cosine += error + (square * square * _horner(_COS, square) - high * low)
    if quadrant & 1:
        sine, cosine = cosine, -sine
    if quadrant & 2:
        sine, cosine = -sine, -cosine
    return sine * math.copysign(1.0, x), cosine


@entry("f8(f8)")
def sin(x: float) -> float:
    return _sin_and_cos(float(x))[0]


@entry("f8(f8)")
def cos(x: float) -> float:
    return _sin_and_cos(float(x))[1]


@entry("f8(f8)")
def tan(x: float) -> float:
    sine, cosine = _sin_and_cos(float(x))
    return sine / cosine


@entry("void(f8[::1], f8[::1], f8[::1])")
def sincos_into(angles: Floats, sines: Floats, cosines: Floats) -> None:
    for index in range(len(angles)):
        sines[index], cosines[index] = _sin_and_cos(angles[index])


def sincos(angles: Floats) -> tuple[Floats, Floats]:
    """The sines and the cosines of an array of any shape."""
    flat = np.array(angles, np.float64).ravel()
    sines, cosines = np.empty_like(flat), np.empty_like(flat)
    sincos_into(flat, sines, cosines)
    return sines.reshape(np.shape(angles)), cosines.reshape(np.shape(angles))


@kernel
def _exp(high: float, low: float) -> float:
    if not abs(high) < 800:
        return 0.0 if high < 0 else high + math.inf
    doublings = math.floor(high / _LN2 + 0.5)
    high, low = two_sum(high - doublings * _LN2, low - doublings * _LN2_LOW)
    value, error = two_sum(1.0, high)
    value += error + (high * high * _horner(_EXP, high) + low * value)
    return math.ldexp(value, doublings)


@kernel
def _log(x: float) -> tuple[float, float]:
    """To about 59 bits, as a high and a low part."""
    if not 0 < x < math.inf:
        return (-math.inf if x == 0 else x if x > 0 else math.nan), 0.0
    mantissa, exponent = math.frexp(x)
    if mantissa < 0.7071067811865476:
        mantissa, exponent = 2 * mantissa, exponent - 1
    divisor, divisor_low = two_sum(mantissa, 1.0)
    ratio = (mantissa - 1) / divisor
    product, error = two_product(ratio, divisor)
    ratio_low = (mantissa - 1 - product - error - ratio * divisor_low) / divisor
    square = ratio * ratio
    high, low = two_sum(exponent * _LN2, 2 * ratio)
    low += exponent * _LN2_LOW + 2 * ratio_low * (1 + square)
    return two_sum(high, low + ratio * square * _horner(_ATANH, square))


@entry("f8(f8)")
def exp(x: float) -> float:
    return _exp(float(x), 0.0)


@entry("f8(f8)")
def log(x: float) -> float:
    return _log(float(x))[0]


@entry("f8(f8, f8)")
def pow(base: float, exponent: float) -> float:
    """The error grows by one unit in the last place for each 30 or so in the exponent."""
    base, exponent = float(base), float(exponent)
    if exponent == 0 or base == 1:
        return 1.0
    if exponent == 2:
        return base * base
    if base < 0 and exponent % 1 != 0:
        return math.nan
    high, low = _log(abs(base))
    product, error = two_product(high, exponent)
    magnitude = _exp(product, error + low * exponent) if product != 0 else 1.0
    return -magnitude if base < 0 and exponent % 2 == 1 else magnitude


@entry("f8(f8, f8)")
def atan2(y: float, x: float) -> float:
    """The angle of the point (x, y), and 0 at the origin."""
    y, x = float(y), float(x)
    if math.isnan(x) or math.isnan(y):
        return math.nan
    small, large = min(abs(x), abs(y)), max(abs(x), abs(y))
    ratio, eighths, sign = small / large if large else 0.0, 0.0, 1.0
    if ratio > 0.4142135623730951:
        ratio, eighths = (ratio - 1) / (ratio + 1), 1.0
    if abs(y) > abs(x):
        eighths, sign = 2 - eighths, -sign
    if x < 0:
        eighths, sign = 4 - eighths, -sign
    rest = ratio + ratio * ratio * ratio * _horner(_ATAN, ratio * ratio)
    return math.copysign(eighths * _HALF_PI / 2 + (sign * rest + eighths * _HALF_PI_LOW / 2), y)


@entry("f8(f8)")
def atan(x: float) -> float:
    return atan2(float(x), 1.0)


@entry("f8(f8)")
def asin(x: float) -> float:
    return atan2(float(x), math.sqrt((1.0 - x) * (1.0 + x)))


@entry("f8(f8)")
def acos(x: float) -> float:
    return atan2(math.sqrt((1.0 - x) * (1.0 + x)), float(x))


@entry("f8(f8)")
def sqrt(x: float) -> float:
    return math.sqrt(float(x))
