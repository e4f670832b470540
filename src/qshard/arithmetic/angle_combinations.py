"""Angles that are sums of whole multiples of earlier angles, and the chain rule for them."""

import math
from collections.abc import Sequence
from typing import TypeAlias

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.numerics import softmath
from qshard.numerics.exact import LIMBS, carry
from qshard.numerics.jit import entry

Combination: TypeAlias = tuple[tuple[int, int], ...]
"""Terms (the number of an angle, its weight)."""

_PERIOD = 4 * math.pi
_LARGEST_UNWRAPPED = 32.0


class AngleCombinations:
    """They are numbered on from `first`, the count of the angles that parameters give directly."""

    def __init__(self, combinations: Sequence[Combination], first: int) -> None:
        self.angle_count = first + len(combinations)
        terms = [(n, *term) for n, each in enumerate(combinations, first) for term in each]
        self._terms = np.array(terms, np.int64).reshape(-1, 3)

    def after(self, angles: Floats) -> Floats:
        """The values of all angles, from those of the first."""
        values = np.zeros(self.angle_count)
        values[: len(angles)] = angles
        _combine(self._terms, values)
        return values

    def pass_back(self, sums: Ints) -> None:
        """Add each combination's exact derivative to those of its terms."""
        if len(self._terms):
            carry(sums)
            _pass_back(self._terms, sums)


@entry("void(i8[:, ::1], f8[::1])")
def _combine(terms: Ints, values: Floats) -> None:
    """Every number is kept small, so that a large angle swallows no digits of the others."""
    for term in range(len(terms)):
        value = values[terms[term, 1]]
        if abs(value) > _LARGEST_UNWRAPPED:
            value = 2 * softmath.atan2(softmath.sin(value / 2), softmath.cos(value / 2))
        total = values[terms[term, 0]] + terms[term, 2] * value
        values[terms[term, 0]] = total - _PERIOD * np.rint(total / _PERIOD)


@entry("void(i8[:, ::1], i8[:, ::1])")
def _pass_back(terms: Ints, sums: Ints) -> None:
    for term in range(len(terms) - 1, -1, -1):
        total, angle, weight = terms[term, 0], terms[term, 1], terms[term, 2]
        for limb in range(LIMBS):
            sums[angle, limb] += weight * sums[total, limb]
