"""The QL method with implicit shifts, for a real symmetric tridiagonal matrix."""

import math

from qshard.arrays import Floats
from qshard.numerics.jit import compiled

_MOST_SWEEPS = 100
"""For one eigenvalue, which usually takes two."""


@compiled
def diagonalise(diagonal: Floats, below: Floats, rows: Floats, roundoff: float) -> None:
    """Turn a tridiagonal matrix into its eigenvalues, and apply each rotation to the `rows`."""
    size, scale = len(diagonal), 0.0
    for index in range(size):
        scale = max(scale, abs(diagonal[index]) + abs(below[index]))
    for first in range(size):
        for _ in range(_MOST_SWEEPS):
            last = first
            while abs(below[last]) > roundoff * scale:
                last += 1
            if last == first:
                break
            ratio = (diagonal[first + 1] - diagonal[first]) / (2 * below[first])
            root = math.copysign(math.sqrt(ratio * ratio + 1), ratio)
            pivot = diagonal[last] - diagonal[first] + below[first] / (ratio + root)
            sine, cosine, moved = 1.0, 1.0, 0.0
            for index in range(last - 1, first - 1, -1):
                bulge, kept = sine * below[index], cosine * below[index]
                below[index + 1] = length = math.sqrt(bulge * bulge + pivot * pivot)
                sine, cosine = (bulge / length, pivot / length) if length else (0.0, 1.0)
                lower = diagonal[index + 1] - moved
                mixed = (diagonal[index] - lower) * sine + 2 * cosine * kept
                moved = sine * mixed
                diagonal[index + 1], pivot = lower + moved, cosine * mixed - kept
                upper_row, lower_row = rows[index], rows[index + 1]
                for column in range(len(upper_row)):
                    above, beneath = upper_row[column], lower_row[column]
                    upper_row[column] = cosine * above - sine * beneath
                    lower_row[column] = sine * above + cosine * beneath
            diagonal[first] -= moved
            below[first], below[last] = pivot, 0.0
