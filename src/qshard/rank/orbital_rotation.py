"""Turns integrals by an orbital rotation, and finds the energy's derivatives by that rotation.

Every sum is taken in one fixed order, so all machines get the same bits.
"""

import math
from collections.abc import Sequence

import numpy as np

from qshard.arithmetic.integrals import SPIN_PAIRS, LastSingles, SpinIntegrals
from qshard.arrays import Floats
from qshard.numerics.softmath import sincos
from qshard.optimizers.conjugate import mixture


class SinglesRotation:
    """The product of single excitations at given angles."""

    def __init__(self, last: LastSingles, angles: Floats) -> None:
        singles, orbitals = last.singles, last.integrals.one_body.shape[1]
        self.matrices = np.stack([np.eye(orbitals)] * 2)
        """For each spin. Column i is what the singles make of orbital i."""
        self._singles, self._planes = singles, np.zeros((len(singles), 2, orbitals))
        sines, cosines = sincos(angles[[single.angle for single in singles]] / 2)
        for single, plane, sin, cos in zip(singles, self._planes, sines, cosines, strict=True):
            rows = single.spin, [single.created, single.annihilated]
            plane[:] = created, annihilated = self.matrices[rows]
            self.matrices[rows] = (
                cos * created + sin * annihilated,
                cos * annihilated - sin * created,
            )

    def derivatives(self, gradients: Floats) -> Floats:
        """Return the energy's derivative by each single's angle, from its `orbital_gradients`."""
        return np.array(
            [
                math.fsum((mixture(gradients[single.spin], created) * annihilated).tolist()) / 2
                for single, (created, annihilated) in zip(self._singles, self._planes, strict=True)
            ]
        )


def turned(integrals: SpinIntegrals, matrices: Floats) -> SpinIntegrals:
    """Return the integrals over the orbitals that are the columns of each spin's matrix."""

    def turn(block: Floats, spins: Sequence[int]) -> Floats:
        for spin in spins:
            block = _product(matrices[spin].T, block.reshape(len(block), -1)).T.reshape(block.shape)
        return block

    one_body = [turn(block, (spin, spin)) for spin, block in enumerate(integrals.one_body)]
    two_body = [
        turn(block, (first, first, second, second))
        for (first, second), block in zip(SPIN_PAIRS, integrals.two_body, strict=True)
    ]
    return SpinIntegrals(integrals.constant, np.array(one_body), np.array(two_body))


def orbital_gradients(integrals: SpinIntegrals, one: Floats, two: Floats) -> Floats:
    """Return, for each spin and at [a, i], the energy's slope along exp(t (a+ i - i+ a)) at t = 0.

    `one` and `two` are a real state's density matrices, in the order of the integrals.
    """

    def contracted(weights: Floats, densities: Floats) -> Floats:
        return _product(weights.reshape(len(weights), -1), densities.reshape(len(weights), -1).T)

    gradients = []
    for spin, own_first in enumerate([(0, 1, 2, 3), (2, 3, 0, 1)]):
        fock = contracted(integrals.one_body[spin], one[spin])
        fock += contracted(integrals.two_body[2 * spin], two[2 * spin])
        fock += contracted(integrals.two_body[1].transpose(own_first), two[1].transpose(own_first))
        gradients.append(2 * (fock - fock.T))
    return np.array(gradients)


def energy_from(integrals: SpinIntegrals, one: Floats, two: Floats, norm: float) -> float:
    """Return the operator's expectation in a state with these density matrices."""
    products = integrals.two_body * two
    products[::2] /= 2
    addends = np.append(integrals.one_body * one, products.cumsum(axis=-1)[..., -1])
    return math.fsum([float(integrals.constant[0]) * norm, *addends.tolist()])


def _product(left: Floats, right: Floats) -> Floats:
    right = np.ascontiguousarray(right)
    return np.array([mixture(right, row) for row in left])
