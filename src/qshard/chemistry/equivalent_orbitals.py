"""Takes a molecule to orbitals that differ from its own only by what an eigensolver leaves open."""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from scipy.linalg import polar

from qshard.chemistry.molecule import Molecule, integrals_by_spin
from qshard.chemistry.occupation import reference_occupation
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.surroundings import Surroundings

_ROUNDING, _SAME_LEVEL = 1e-7, 1e-6


def in_equivalent_orbitals(molecule: Molecule, wanted: OrbitalBasis | None) -> Molecule:
    """Give the active orbitals the signs of the `wanted` ones, and their mixing within a level.

    The molecule comes back as it is unless it `is_unseen`, and that makes them equal.
    """
    own = molecule.orbital_basis
    if not (molecule.is_unseen and own and wanted):
        return molecule
    if (own.ncore, own.mo_coeff.shape) != (wanted.ncore, wanted.mo_coeff.shape):
        return molecule
    turn = np.linalg.lstsq(own.active, wanted.active)[0]
    turn = polar(np.where(_may_mix(molecule) & (abs(turn) > _ROUNDING), turn, 0))[0]
    if abs(own.active @ turn - wanted.active).max() > _ROUNDING:
        return molecule
    order, group = abs(turn).argmax(axis=0).tolist(), molecule.point_group
    if group:
        irreps, group = group.orbitals, group.among(order)
        if abs(turn * np.not_equal.outer(irreps, group.orbitals)).max() > _ROUNDING:
            return molecule
        if group.orbitals != irreps and (outer := molecule.surroundings):
            moved = Surroundings(lambda: outer.find().reordered(order, 0))
            molecule = replace(molecule, surroundings=moved)
    two_body = np.einsum("pqrs,pa,qb,rc,sd", molecule.two_body[0], *[turn] * 4, optimize=True)
    _, one_body, two_body = integrals_by_spin(
        molecule.constant, turn.T @ molecule.one_body[0] @ turn, two_body, real_orbitals=True
    )
    basis = replace(
        own,
        mo_coeff=np.hstack([own.core, own.active @ turn]),
        dipole=own.dipole and replace(own.dipole, integrals=turn.T @ own.dipole.integrals @ turn),
    )
    return replace(
        molecule, one_body=one_body, two_body=two_body, orbital_basis=basis, point_group=group
    )


def _may_mix(molecule: Molecule) -> NDArray[np.bool_]:
    """Tell for each pair of orbitals whether they have one energy and filling."""
    places = np.arange(molecule.orbitals)
    traits = [np.isin(places, filled) for filled in reference_occupation(molecule)]
    table = np.array([molecule.one_body[0].diagonal(), *traits], float)
    return np.asarray((abs(table[:, :, None] - table[:, None, :]) < _SAME_LEVEL).all(axis=0))
