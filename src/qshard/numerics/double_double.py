"""Arithmetic with about 31 digits, on pairs of doubles whose sum is the number (Dekker, 1971).

It takes only sums, products and quotients of doubles, so its bits are the same on every CPU.
"""

from typing import TypeAlias

import numpy as np

from qshard.arrays import Floats
from qshard.numerics.jit import compiled
from qshard.numerics.softmath import two_product, two_sum

Wide: TypeAlias = tuple[float, float]


@compiled
def add(left: Wide, right: Wide) -> Wide:
    high, low = two_sum(left[0], right[0])
    return two_sum(high, low + left[1] + right[1])


@compiled
def multiply(left: Wide, right: Wide) -> Wide:
    high, low = two_product(left[0], right[0])
    return two_sum(high, low + left[0] * right[1] + left[1] * right[0])


@compiled
def divide(left: Wide, right: float) -> Wide:
    high = left[0] / right
    return high, add(left, multiply((high, 0.0), (-right, 0.0)))[0] / right


@compiled
def cos_and_sin(angle: Wide) -> tuple[Wide, Wide]:
    """Sum Taylor's series, which keeps 24 digits up to 16 radians."""
    cosine, sine, term, order = (0.0, 0.0), (0.0, 0.0), (1.0, 0.0), 0.0
    while abs(term[0]) > 1e-30:
        cosine = add(cosine, term)
        term = divide(multiply(term, angle), order + 1)
        sine = add(sine, term)
        term = divide(multiply(term, angle), -order - 2)
        order += 2
    return cosine, sine


@compiled
def matrix_product(left: Floats, right: Floats) -> Floats:
    """Multiply two real matrices, whose last axis holds the two parts of each entry."""
    result = np.zeros_like(right)
    for row in range(len(left)):
        for inner in range(len(right)):
            factor = left[row, inner, 0], left[row, inner, 1]
            for column in range(right.shape[1] if factor[0] else 0):
                term = multiply(factor, (right[inner, column, 0], right[inner, column, 1]))
                total = add((result[row, column, 0], result[row, column, 1]), term)
                result[row, column, 0], result[row, column, 1] = total
    return result
