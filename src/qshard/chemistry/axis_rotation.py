"""Rotations of a linear molecule's orbitals about its axis, from their basis functions."""

import math
from itertools import product
from typing import Any

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.pyscf_import import single_threaded_pyscf

_IN_PLACE = 1e-9


def active_rotation(basis: OrbitalBasis) -> tuple[Floats, Floats, float]:
    """Return Lz / i among the active orbitals, and the rest of Lz^2 as integrals and a constant.

    That rest moves electrons to the empty orbitals, and from the frozen ones into any holes.
    """
    with single_threaded_pyscf("a linear molecule's irrep") as pyscf:
        system = _system(pyscf, basis)
        overlap, orbitals = system.intor("int1e_ovlp"), basis.mo_coeff.real
        images = _generator(system) @ orbitals
        among = orbitals.T @ overlap @ images
        to_empty = images.T @ overlap @ images - among.T @ among
    core, active = slice(basis.ncore), slice(basis.ncore, None)
    from_core = among[core, active].T @ among[core, active]
    constant = 2 * float(to_empty[core, core].trace() + from_core.trace())
    return among[active, active], to_empty[active, active] - from_core, constant


def quarter_turned(basis: OrbitalBasis) -> OrbitalBasis:
    """Turn all orbitals by 90 degrees. That changes the dipole, and none of H's integrals."""
    with single_threaded_pyscf("a linear molecule's irrep") as pyscf:
        from scipy.linalg import expm

        system = _system(pyscf, basis)
        return _turned(basis, system, expm(math.pi / 2 * _generator(system)))


def images_along(basis: OrbitalBasis, other: OrbitalBasis) -> list[OrbitalBasis]:
    """Turn or reflect the orbitals so that they point as the `other` ones do, in each way there is.

    The atoms must stay in place, which leaves a choice only to an atom or a linear molecule.
    """
    images = []
    with single_threaded_pyscf("comparing molecules") as pyscf:
        system = _system(pyscf, basis)
        places = system.atom_coords() - system.atom_coord(0)
        momenta = np.repeat([*map(system.bas_angular, range(system.nbas))], np.diff(system.ao_loc))
        before, after = (_principal_axes(system, each.active.real) for each in (basis, other))
        for signs in product((1, -1), repeat=3):
            move = after * signs @ before.T
            if abs(places @ move.T - places).max() < _IN_PLACE:
                hand = round(np.linalg.det(move))  # A reflection is a rotation and an inversion.
                turn = system.ao_rotation_matrix(hand * move.T) * hand**momenta
                images.append(_turned(basis, system, turn))
    return images


def _principal_axes(system: Any, orbitals: Floats) -> Floats:
    """Find those of the orbitals' second moments. Unequal weights tell a level's orbitals apart."""
    weighted = orbitals * np.sqrt(2 + np.arange(orbitals.shape[1])) @ orbitals.T
    with system.with_common_origin(system.atom_coord(0)):
        return np.linalg.eigh(np.tensordot(system.intor("int1e_rr"), weighted).reshape(3, 3))[1]


def _turned(basis: OrbitalBasis, system: Any, turn: Floats) -> OrbitalBasis:
    assert basis.dipole
    turned, positions = turn @ basis.mo_coeff, system.intor("int1e_r")
    moved = turned.T @ positions @ turned - basis.mo_coeff.T @ positions @ basis.mo_coeff
    core, active = slice(basis.ncore), slice(basis.ncore, None)
    dipole = replace(
        basis.dipole,
        constant=basis.dipole.constant - 2 * moved[:, core, core].trace(0, 1, 2),
        integrals=basis.dipole.integrals - moved[:, active, active],
    )
    return replace(basis, mo_coeff=turned, dipole=dipole)


def _system(pyscf: Any, basis: OrbitalBasis) -> Any:
    assert basis.mole
    return pyscf.M(**basis.mole, verbose=0)


def _generator(system: Any) -> Floats:
    """Return how orbitals' coefficients change for each radian. It mixes only within a shell."""
    places = system.atom_coords()
    axis = max(places - places[0], key=lambda offset: float(offset @ offset))
    axis = axis if axis.any() else np.eye(3)[2]  # PySCF gives a single atom this one.
    with system.with_common_origin(places[0]):
        momentum = np.tensordot(axis / np.linalg.norm(axis), system.intor("int1e_cg_irxp"), 1)
    shells = np.repeat(np.arange(system.nbas), np.diff(system.ao_loc))
    is_within = np.equal.outer(shells, shells)
    return np.asarray(np.linalg.solve(system.intor("int1e_ovlp") * is_within, momentum * is_within))
