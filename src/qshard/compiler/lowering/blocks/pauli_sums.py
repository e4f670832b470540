"""Small sums of Pauli strings. A sum is an array of rows (x, z), and one of their coefficients."""

import math
from typing import TypeAlias

import numpy as np

from qshard.arrays import Complexes, Floats, Ints
from qshard.kernels.bits import bit_count, parity
from qshard.kernels.state.indices import mix
from qshard.numerics import softmath
from qshard.numerics.jit import compiled, inlined

StringSum: TypeAlias = tuple[Ints, Complexes]

POWERS_OF_I = np.array([1, 1j, -1, -1j])
_ZERO = 3e-16
"""Smaller coefficients are errors of this arithmetic."""


def terms_of(*terms: tuple[int, int, complex]) -> StringSum:
    strings = np.array([(x, z) for x, z, _ in terms], np.int64).reshape(-1, 2)
    return strings, np.array([value for *_, value in terms], complex)


@inlined
def anticommute(x: int, z: int, other_x: int, other_z: int) -> bool:
    return parity((x & other_z) ^ (z & other_x)) == 1


@inlined
def product_power(x: int, z: int, right_x: int, right_z: int) -> int:
    """The product of the two strings is this power of i times a third."""
    own = bit_count(x & z) + bit_count(right_x & right_z) + 2 * bit_count(z & right_x)
    return int(own - bit_count((x ^ right_x) & (z ^ right_z))) & 3


@compiled
def _collected(strings: Ints, values: Complexes, count: int, zero: float) -> StringSum:
    """Adds up like terms among the first `count`, in place, with an open-addressed hash table."""
    table, distinct, kept = np.full(2 * count + 1, -1), 0, 0
    for term in range(count):
        x, z = strings[term, 0], strings[term, 1]
        slot = (mix(mix(x) + z) & 0xFFFFFFF) % len(table)
        while table[slot] >= 0 and (strings[table[slot], 0] != x or strings[table[slot], 1] != z):
            slot = (slot + 1) % len(table)
        if table[slot] >= 0:
            values[table[slot]] += values[term]
        else:
            strings[distinct, 0], strings[distinct, 1], values[distinct] = x, z, values[term]
            table[slot] = distinct
            distinct += 1
    for term in range(distinct):
        if abs(values[term].real) + abs(values[term].imag) > zero:
            strings[kept, 0], strings[kept, 1] = strings[term, 0], strings[term, 1]
            values[kept] = values[term]
            kept += 1
    return strings[:kept], values[:kept]


@compiled
def _rotated(
    strings: Ints, values: Complexes, axes: Ints, angles: Floats, both_sides: bool, zero: float
) -> StringSum:
    for k in range(len(angles)):
        x, z, angle = axes[k, 0], axes[k, 1], angles[k] if both_sides else angles[k] / 2
        cosine, sine, count = softmath.cos(angle), softmath.sin(angle), len(values)
        if count > MOST_TERMS:
            break
        more, parts = np.empty((2 * count, 2), np.int64), np.empty(2 * count, np.complex128)
        for term in range(len(values)):
            own_x, own_z = strings[term, 0], strings[term, 1]
            more[term, 0], more[term, 1], parts[term] = own_x, own_z, values[term]
            if not both_sides or anticommute(x, z, own_x, own_z):
                parts[term] *= cosine
                more[count, 0], more[count, 1] = own_x ^ x, own_z ^ z
                unit = POWERS_OF_I[(product_power(x, z, own_x, own_z) + 3) & 3]
                parts[count] = values[term] * unit * sine
                count += 1
        strings, values = _collected(more, parts, count, zero)
    return strings, values


MOST_TERMS = 4096
"""A sum that outgrows this is returned unfinished, and must not be used."""


def conjugated(terms: StringSum, axes: Ints, angles: Floats, zero: float = _ZERO) -> StringSum:
    """R S R† for the sum S and the product R of these rotations, of which the first acts first."""
    return _rotated(*terms, axes, angles, True, zero)


def product_of_rotations(axes: Ints, angles: Floats, zero: float = _ZERO) -> StringSum:
    """Multiply rotations, of which the first acts first."""
    return _rotated(*terms_of((0, 0, 1)), axes, angles, False, zero)


def pruning_error(pruned: StringSum, finer: StringSum) -> float:
    """Return the length of the difference between the coefficients of two sums."""
    values = total(finer, (pruned[0], -pruned[1]))[1]
    return math.sqrt(math.fsum(np.square(values.real) + np.square(values.imag)))


def total(one: StringSum, other: StringSum) -> StringSum:
    strings, values = (np.concatenate(pair) for pair in zip(one, other, strict=True))
    return _collected(strings, values, len(values), 0.0)


@compiled
def commutator_size(one: StringSum, other: StringSum) -> float:
    """At least half the norm of the commutator of two Hermitian sums."""
    (left, left_values), (right, right_values) = one, other
    strings, count = np.empty((len(left) * len(right), 2), np.int64), 0
    values = np.empty(len(strings), np.complex128)
    for i in range(len(left)):
        for j in range(len(right)):
            power = product_power(left[i, 0], left[i, 1], right[j, 0], right[j, 1])
            if power & 1:
                strings[count, 0] = left[i, 0] ^ right[j, 0]
                strings[count, 1] = left[i, 1] ^ right[j, 1]
                values[count] = (2 - power) * left_values[i].real * right_values[j].real
                count += 1
    size = 0.0
    for value in _collected(strings, values, count, _ZERO)[1]:
        size += abs(value.real)
    return size
