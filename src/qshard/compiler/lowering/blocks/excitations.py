"""Rotations that conserve the number of ones, and how a generator is written in them."""

import math
from collections.abc import Iterable
from typing import NamedTuple, TypeAlias

from qshard.arithmetic.operations import Condition
from qshard.compiler.lowering.angles import QUARTER
from qshard.compiler.lowering.blocks.pauli_sums import StringSum
from qshard.compiler.lowering.blocks.rounding import NEGLIGIBLE, NotConservingError
from qshard.compiler.lowering.conservation import tied_flips
from qshard.compiler.lowering.euler import argument, modulus
from qshard.compiler.lowering.merging import walsh_transform
from qshard.numerics.gf2 import Basis, echelon_form, units

Part: TypeAlias = dict[int, complex]
"""The terms of an operator that flip the same qubits x: the coefficient of each X^x Z^z, by z."""

MOST_PARITIES = 10
_POWERS_OF_I = (1, 1j, -1, -1j)


class ConservingRotation(NamedTuple):
    """A rotation by `size` about X^x Z^z, with its lowest X turned towards Y by `axis`.

    The conditions fix which two patterns of x are mixed, and z has no qubit of x.
    """

    x: int
    z: int
    conditions: tuple[Condition, ...]
    size: float
    axis: float

    def before(self, phases: Iterable[tuple[int, float]]) -> tuple["ConservingRotation", float]:
        """The same, commuted before rotations about strings of Z that anticommute with it.

        If it is to stay one excitation, the returned angle must be removed from those.
        """
        equations = Basis((mask << 1) | value for mask, value in self.conditions)
        totals: dict[int, float] = {}
        for z, angle in phases:
            rest, negated = divmod(equations.divide((z ^ (self.x & -self.x)) << 1)[0], 2)
            totals[rest] = totals.get(rest, 0.0) + (-angle if negated else angle)
        z, axis, error = self.z, self.axis - totals.pop(0, 0.0), 0.0
        for rest, angle in totals.items():
            quarters = round(angle / QUARTER)
            z, axis = z ^ rest * (quarters % 2), axis - quarters * QUARTER
            error += abs(angle - quarters * QUARTER)
        return self._replace(z=z, axis=axis), error


def parts_of(terms: StringSum) -> dict[int, Part]:
    parts: dict[int, Part] = {}
    for (x, z), value in zip(terms[0].tolist(), terms[1].tolist(), strict=True):
        parts.setdefault(x, {})[z] = value * _POWERS_OF_I[(x & z).bit_count() % 4]
    return parts


def excitations(x: int, part: Part) -> tuple[list[ConservingRotation], float]:
    """Commuting ones that a Hermitian part generates, and the norm of what they leave out."""
    large = {z: value for z, value in part.items() if modulus(value) > NEGLIGIBLE / 8}
    left_out = math.fsum(modulus(value) for z, value in part.items() if z not in large)
    if not large:
        return [], left_out
    lowest, *others = units(x)
    strings = {z & ~x for z in large}
    z = min(strings, key=lambda each: (each.bit_count(), each))
    basis = echelon_form([*(lowest | each for each in others), *(z ^ each for each in strings)])
    if len(basis) > MOST_PARITIES:
        raise NotConservingError
    # Each term is X^x Z^z times a product of these parities, and perhaps Z on the lowest qubit.
    values, coordinates = [0j] * (1 << len(basis)), Basis([*basis, lowest])
    for other, value in large.items():
        values[coordinates.coordinates(other ^ z) % len(values)] += value
    found, largest = [], 0.0
    for pattern, value in enumerate(walsh_transform(values)):
        conditions = tuple((mask, (pattern >> k) & 1) for k, mask in enumerate(basis))
        if (size := modulus(value)) > NEGLIGIBLE and _conserves(x, conditions):
            found.append(ConservingRotation(x, z, conditions, size, argument(value)))
        else:
            largest = max(largest, size)
    return found, left_out + largest


def _conserves(x: int, conditions: tuple[Condition, ...]) -> bool:
    return all(up.bit_count() == down.bit_count() for up, down in tied_flips(x, conditions))
