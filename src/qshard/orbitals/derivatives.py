"""The energy at fixed density matrices, and its derivatives by rotations of the orbitals.

The two-particle matrix is split into the mean field's product and a cumulant, which lies within
the active orbitals. So no sum runs over four orbitals of the core.
"""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats
from qshard.orbitals.algebra import contracted, total, weighted
from qshard.orbitals.transformation import ActiveIntegrals, Transformation, Transformed


class Densities(NamedTuple):
    """A normalised state's real density matrices, summed over spin and in PySCF's order."""

    one: Floats
    two: Floats

    def energy(self, integrals: ActiveIntegrals) -> float:
        """Return the expectation of this Hamiltonian."""
        repulsion = total(integrals.two_body * self.two) / 2
        return float(integrals.constant[0]) + (total(integrals.one_body * self.one) + repulsion)


class Slopes:
    """The first derivatives by the generator X of the rotation exp(X), at X = 0."""

    def __init__(self, source: Transformation, at: Transformed, densities: Densities) -> None:
        team, space, one = source.team, source.space, densities.one
        self.active = active = slice(space.core, space.occupied)
        self.density = 2 * np.eye(space.occupied)
        self.density[active, active] = one
        product = np.multiply.outer(one, one)
        cumulant = densities.two - product + product.swapaxes(1, 3) / 2
        self.cumulant = (cumulant + cumulant.swapaxes(0, 1)) / 2
        fields = weighted(self.density, at.coulomb) - weighted(self.density, at.exchange) / 2
        self.mean_field = source.stored.one_body + fields
        """Over the stored orbitals."""
        filled = contracted(team, self.density, at.rotation.T[: space.occupied])
        rows = contracted(team, filled, self.mean_field)
        within = at.three_quarters[active, active, active]
        rows[active] += contracted(team, self.cumulant.swapaxes(1, 2), within, 3)
        self.fock = np.zeros_like(at.rotation)
        """The generalised Fock matrix, whose columns of empty orbitals vanish."""
        self.fock[:, : space.occupied] = contracted(team, rows, at.rotation).T
        self.gradient = 2 * (self.fock - self.fock.T)
        """By X[p, q], which is -X[q, p]."""


class Hessian:
    """The second derivatives by the entries of X that join orbitals of one irrep."""

    def __init__(self, source: Transformation, at: Transformed, slopes: Slopes) -> None:
        self._team, self._rotation, self._fock = source.team, at.rotation, slopes.fock
        irreps, count = np.array(source.space.irreps), source.space.occupied
        couplings = self._couplings(at, slopes)
        self._moved = occupied, stored = np.nonzero(irreps[:count, None] == irreps)
        self._matrix = couplings[occupied[:, None], occupied, stored[:, None], stored]
        self.diagonal = self._diagonal(couplings)
        """The second derivative by each entry."""

    def times(self, generator: Floats) -> Floats:
        """Return the change of the gradient along an antisymmetric matrix."""
        team, rotation, fock = self._team, self._rotation, self._fock
        changes, forces = contracted(team, rotation, generator), np.zeros_like(rotation)
        forces.T[self._moved] = weighted(changes.T[self._moved], self._matrix)
        image = 2 * contracted(team, rotation.T, forces)
        image -= contracted(team, np.hstack([fock, generator]), np.vstack([generator, fock]))
        return image - image.T

    def _couplings(self, at: Transformed, slopes: Slopes) -> Floats:
        """Return, at [i, j, a, c], the energy's term in adding a to orbital i and c to j."""
        team, density, active, cumulant = self._team, slopes.density, slopes.active, slopes.cumulant
        couplings = np.empty_like(at.coulomb)
        for k, coulomb in enumerate(at.coulomb):
            response = 2 * at.exchange[k] - (coulomb + at.exchange[:, k]) / 2
            couplings[k] = contracted(team, density, response)
            couplings[k, k] += slopes.mean_field
        couplings = contracted(team, density, couplings)
        for weights, integrals in (
            (cumulant, at.coulomb),
            (2 * cumulant.swapaxes(1, 2), at.exchange),
        ):
            couplings[active, active] += contracted(team, weights, integrals[active, active], 2)
        return couplings

    def _diagonal(self, couplings: Floats) -> Floats:
        rotation, ones = self._rotation, np.ones(len(self._rotation))
        halves = np.zeros_like(rotation)
        for i, own in enumerate(couplings):
            halves[i] = weighted(ones, contracted(self._team, own[i], rotation) * rotation)
            towards_i = weighted(rotation[:, i], couplings[:, i].swapaxes(0, 1))
            halves[i, : len(own)] -= weighted(ones, towards_i.T * rotation[:, : len(own)])
        halves -= self._fock.diagonal()[:, None]
        return 2 * (halves + halves.T)
