"""Sums whose result does not depend on their order.

A sum is a row of `LIMBS` integers: seven 32-bit digits of a fixed-point number, from 2^-144 to
2^80, and a check word. That is the sum of the digits, plus a constant for each addend that was out
of range, so damage to a row shows whenever it struck. Rows are added with ordinary integer `+`.
A row takes 2^31 additions between calls of `carry`.
"""

import math

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.errors import CorruptionError
from qshard.numerics.jit import entry, inlined

LIMBS = 8
_DIGITS = LIMBS - 1
_FRACTION_BITS = 144
_DIGIT_MASK = (1 << 32) - 1
_SCATTER = 0x1E3779B97F4A7C15
_OUT_OF_RANGE = (pow(_SCATTER, -1, 1 << 64) + (1 << 63)) % (1 << 64) - (1 << 63)
"""Its multiples below `_MOST_OUT_OF_RANGE` are unlike any that one flipped bit gives."""
_MOST_OUT_OF_RANGE = 1 << 44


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
        total[_DIGITS] += _OUT_OF_RANGE
        return
    if position < 0:
        mantissa, position = mantissa >> -position, np.int64(0)
    sign, digit, shift = bits >> 63 | 1, position >> 5, position & 31
    upper = mantissa >> 32 - shift
    low, middle, high = mantissa << shift & _DIGIT_MASK, upper & _DIGIT_MASK, upper >> 32
    total[digit] += sign * low
    total[digit + 1] += sign * middle
    total[digit + 2] += sign * high
    total[_DIGITS] += sign * (low + middle + high)


@inlined
def add_units(total: Ints, count: int) -> None:
    """Add a whole multiple of 2^-144."""
    total[0] += count
    total[_DIGITS] += count


@entry("void(i8[::1], f8[::1])")
def accumulate_all(total: Ints, values: Floats) -> None:
    for value in values:
        accumulate(total, value)


@inlined
def _count_out_of_range(total: Ints) -> int:
    rest: int = total[_DIGITS]
    for digit in range(_DIGITS):
        rest -= total[digit]
    return rest * _SCATTER


@entry("i8(i8[:, :])")
def _rows_out_of_range(totals: Ints) -> int:
    """Or -1 if one is damaged."""
    rows = 0
    for row in range(len(totals)):
        count = _count_out_of_range(totals[row])
        if not -_MOST_OUT_OF_RANGE < count < _MOST_OUT_OF_RANGE:
            return -1
        rows += count != 0
    return rows


def are_in_range(totals: Ints) -> bool:
    """Whether all addends were finite and below 2^68. Damage raises `CorruptionError`."""
    if (rows := _rows_out_of_range(totals.reshape(-1, LIMBS))) < 0:
        raise CorruptionError("a sum is damaged in memory")
    return not rows


def carry(totals: Ints) -> None:
    """Bring rows to their one canonical form, in place."""
    _carry_rows(totals.reshape(-1, LIMBS, copy=False))


@entry("void(i8[:, :])")
def _carry_rows(totals: Ints) -> None:
    for row in range(len(totals)):
        for digit in range(_DIGITS - 1):
            carried = totals[row, digit] >> 32
            totals[row, digit] -= carried << 32
            totals[row, digit + 1] += carried
            totals[row, _DIGITS] -= carried * _DIGIT_MASK


def to_integer(total: Ints) -> int:
    """The row's value in units of 2^-144."""
    return sum(limb << 32 * digit for digit, limb in enumerate(total[:_DIGITS].tolist()))


def to_float(total: Ints) -> float:
    """The nearest double, or NaN if an addend was not finite or reached 2^68."""
    value = to_integer(total) / (1 << _FRACTION_BITS)
    return value if are_in_range(total) else math.nan


@entry("void(i8[:, ::1], f8[::1])")
def _round_rows(totals: Ints, values: Floats) -> None:
    for row in range(len(totals)):
        value = 0.0
        for digit in range(_DIGITS - 1, -1, -1):
            value = value * 4294967296.0 + totals[row, digit]
        is_lost = _count_out_of_range(totals[row])
        values[row] = math.nan if is_lost else math.ldexp(value, -_FRACTION_BITS)


def to_floats(totals: Ints) -> Floats:
    """Each row to within two units in the last place. Equal sums give equal bits."""
    canonical = totals.copy()
    carry(canonical)
    values = np.empty(len(canonical))
    _round_rows(canonical, values)
    are_in_range(canonical)
    return values
