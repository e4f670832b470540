"""The orbitals that layers lead to, and their number operators."""

import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.rotated import RotatedBasis
from qshard.arrays import Floats, Ints
from qshard.state.layout import members_of

_ROOT_OF_TWO = math.sqrt(2)


def random_rings(orbitals: int, count: int, random: np.random.PCG64) -> Ints:
    """Return so many orders of a mask's members. NumPy promises that raw words never change."""
    members = np.array(members_of(orbitals), np.int64)
    return members[np.argsort(random.random_raw((count, len(members))), kind="stable")]


def step_along(ring: Ints, depth: int = 2) -> RotatedBasis:
    """Make a basis by one or two layers that pair the neighbours in a ring of orbitals.

    Two such layers join all of the ring, so only the ring's total count stays diagonal.
    """
    paired = len(ring) - len(ring) % 2
    shifted = (np.roll(ring, -shift)[:paired] for shift in range(depth))
    return RotatedBasis(layers=tuple(np.sort(order.reshape(-1, 2)) for order in shifted))


def orbitals_along(chain: Iterable[RotatedBasis], size: int) -> list[Floats]:
    """Return a matrix for each basis of a chain. Its row i is orbital i, in plain orbitals.

    An entry is a + b sqrt(2), where a and b are short binary fractions. So they are exact.
    """
    rational, surd, found = np.eye(size), np.zeros((size, size)), []
    for basis in chain:
        for layer in basis.layers:
            p, q = layer.T
            sums = surd[p] + surd[q], (rational[p] + rational[q]) / 2
            differences = surd[q] - surd[p], (rational[q] - rational[p]) / 2
            (rational[p], surd[p]), (rational[q], surd[q]) = sums, differences
        found.append(rational + _ROOT_OF_TWO * surd)
    return found


def number_operators(orbitals: Floats) -> Floats:
    """Return a row for each orbital: the weights of p+ q in its number operator, for p >= q."""
    p, q = np.tril_indices(orbitals.shape[1])
    return orbitals[:, p] * orbitals[:, q]


def pair_lengths(size: int) -> Floats:
    """Return the factors that give a lower triangle the length of its symmetric matrix."""
    p, q = np.tril_indices(size)
    return np.where(p == q, 1.0, _ROOT_OF_TWO)


def pair_numbers(size: int) -> Ints:
    """Return, for each entry of a symmetric matrix, its place in the lower triangle."""
    p, q = np.tril_indices(size)
    numbers = np.empty((size, size), np.int64)
    numbers[p, q] = numbers[q, p] = np.arange(len(p))
    return numbers


def pair_classes(parity: int, size: int) -> NDArray[np.bool_]:
    """Flag the pairs p >= q whose p+ q keeps the parity of a mask, and those that change it."""
    p, q = np.tril_indices(size)
    changes = (parity >> p ^ parity >> q) & 1 == 1
    return np.stack([~changes, changes])


def pairs_within(orbitals: int, size: int) -> Ints:
    """Return 1 for each p >= q that are both in the mask, and 0 for the others."""
    p, q = np.tril_indices(size)
    return (orbitals >> p) & (orbitals >> q) & 1
