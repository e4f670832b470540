"""Sums whose result does not depend on their order.

A sum is a row of `LIMBS` integers: seven 32-bit digits of a fixed-point number, from 2^-144 to
2^80, and a count of addends that were out of range. Rows are added with ordinary integer `+`.
A row takes 2^31 additions between calls of `carry`.
"""

import math

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.numerics.jit import entry, inlined

LIMBS = 8
_DIGITS = LIMBS - 1
_FRACTION_BITS = 144
_DIGIT_MASK = (1 << 32) - 1


def zero_sums(*shape: int) -> Ints:
    return np.zeros((*shape, LIMBS), np.int64)


@inlined
def accumulate(total: Ints, value: float) -> None:
    """Add `value`, cut off towards zero at 2^-144, to one row."""
    bits = np.float64(value).view(np.int64)
    position = (bits >> 52 & 0x7FF) - 1075 + _FRACTION_BITS
    mantissa = bits & (1 << 52) - 1 | 1 << 52
    if position <= -53:
        return
    if position >= 32 * (_DIGITS - 2):
        total[_DIGITS] += 1
        return
    if position < 0:
        mantissa, position = mantissa >> -position, np.int64(0)
    sign, digit, shift = bits >> 63 | 1, position >> 5, position & 31
    upper = mantissa >> 32 - shift
    total[digit] += sign * (mantissa << shift & _DIGIT_MASK)
    total[digit + 1] += sign * (upper & _DIGIT_MASK)
    total[digit + 2] += sign * (upper >> 32)


@entry("void(i8[::1], f8[::1])")
def accumulate_all(total: Ints, values: Floats) -> None:
    for value in values:
        accumulate(total, value)


def carry(totals: Ints) -> None:
    """Bring rows to their one canonical form, in place."""
    _carry_rows(totals.reshape(-1, LIMBS, copy=False))


@entry("void(i8[:, :])")
def _carry_rows(totals: Ints) -> None:
    for row in range(len(totals)):
        for digit in range(_DIGITS - 1):
            totals[row, digit + 1] += totals[row, digit] >> 32
            totals[row, digit] &= _DIGIT_MASK


def to_integer(total: Ints) -> int:
    """The row's value in units of 2^-144."""
    return sum(limb << 32 * digit for digit, limb in enumerate(total[:_DIGITS].tolist()))


def to_float(total: Ints) -> float:
    """The nearest double, or NaN if an addend was not finite or reached 2^68."""
    return math.nan if total[_DIGITS] else to_integer(total) / (1 << _FRACTION_BITS)


@entry("void(i8[:, ::1], f8[::1])")
def _round_rows(totals: Ints, values: Floats) -> None:
    for row in range(len(totals)):
        value = 0.0
        for digit in range(_DIGITS - 1, -1, -1):
            value = value * 4294967296.0 + totals[row, digit]
        values[row] = math.nan if totals[row, _DIGITS] else math.ldexp(value, -_FRACTION_BITS)


def to_floats(totals: Ints) -> Floats:
    """Each row to within two units in the last place. Equal sums give equal bits."""
    canonical = totals.copy()
    carry(canonical)
    values = np.empty(len(canonical))
    _round_rows(canonical, values)
    return values
