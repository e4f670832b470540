"""The coefficients of exponentials in Chebyshev's polynomials, the same on any machine."""

import math

_NEGLIGIBLE = 1e-16
_LARGE, _SHRINKING = 2.0**600, 2.0**-600


def exponential_coefficients(reach: float, is_imaginary: bool) -> list[float]:
    """List the c[k] for x from -1 to 1, as far as they matter.

    exp(-i reach x) is the sum of c[k] T[k](x), with a further factor i in the terms of odd k.
    In imaginary time, exp(-reach (x + 1)) is the plain sum. The c[k] are Bessel's functions, which
    Miller's recurrence gives from a high order downwards.
    """
    if abs(reach) < _NEGLIGIBLE:
        return [1.0]
    values, sign = [0.0, 1.0], 1.0 if is_imaginary else -1.0
    for order in range(int(abs(reach) + 10 * math.sqrt(abs(reach))) + 40, 0, -1):
        values.append(2 * order / reach * values[-1] + sign * values[-2])
        if abs(values[-1]) > _LARGE:
            values = [_SHRINKING * each for each in values]
    first, *others = reversed(values)
    total = first + 2 * math.fsum(others if is_imaginary else others[1::2])
    signs = (-1, 1, -1, 1) if is_imaginary else (-1, -1, 1, 1)
    found = [first / total, *(2 * signs[k % 4] * each / total for k, each in enumerate(others))]
    left_out = 0.0
    while len(found) > 1 and (left_out := left_out + abs(found[-1])) < _NEGLIGIBLE:
        found.pop()
    return found
