"""Turns orbitals about a linear molecule's axis, or by any symmetry of their atoms."""

import math
from itertools import permutations, product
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


def images_along(
    basis: OrbitalBasis, other: OrbitalBasis, *, moves_atoms: bool
) -> list[OrbitalBasis]:
    """Turn or reflect the orbitals in each way that may make them point as the `other` ones do.

    Each atom stays in place, or with `moves_atoms` comes to that of one like it.
    """
    images = []
    with single_threaded_pyscf("comparing molecules") as pyscf:
        system = _system(pyscf, basis)
        momenta = np.repeat([*map(system.bas_angular, range(system.nbas))], np.diff(system.ao_loc))
        ranges, places = system.aoslice_by_atom()[:, 2:], _about_centre(system)
        if np.linalg.matrix_rank(places, _IN_PLACE) > 1:
            moves = _moves_among(places)
        else:
            before, after = (_principal_axes(system, each.active.real) for each in (basis, other))
            moves = [after * signs @ before.T for signs in product((1, -1), repeat=3)]
        for move in moves:
            sources = _atoms_before(system, move)
            if sources and (moves_atoms or sources == sorted(sources)):
                hand = round(np.linalg.det(move))  # A reflection is a rotation and an inversion.
                turn = system.ao_rotation_matrix(hand * move.T) * hand**momenta
                rows = [row for atom in sources for row in range(*ranges[atom])]
                images.append(_turned(basis, system, turn[rows]))
    return images


def _about_centre(system: Any) -> Floats:
    return np.asarray(system.atom_coords() - system.atom_coords().mean(axis=0))


def _moves_among(places: Floats) -> list[Floats]:
    """List the rotations and reflections that take two places, off one line, to any two."""

    def frame(one: Floats, other: Floats, hand: int = 1) -> Floats:
        return np.column_stack([one, other, hand * np.cross(one, other)])

    pairs = [*permutations(places, 2)]
    first = frame(*max(pairs, key=lambda pair: float(np.linalg.norm(np.cross(*pair)))))
    moves = (frame(*pair, hand) @ np.linalg.inv(first) for pair in pairs for hand in (1, -1))
    return [move for move in moves if abs(move @ move.T - np.eye(3)).max() < _IN_PLACE]


def _atoms_before(system: Any, move: Floats) -> list[int] | None:
    """Tell which atom a move about the centre brings to each, or None if it is no symmetry."""
    places, names = _about_centre(system), np.array([*map(system.atom_symbol, range(system.natm))])
    arrives = abs(places[:, None] - places @ move.T).max(axis=2) < _IN_PLACE
    arrives &= names[:, None] == names
    sources: list[int] = arrives.argmax(axis=1).tolist()
    return sources if (arrives.sum(axis=1) == 1).all() else None


def _principal_axes(system: Any, orbitals: Floats) -> Floats:
    """Find those of the orbitals' second moments. Unequal weights tell a level's orbitals apart."""
    weighted = orbitals * np.sqrt(2 + np.arange(orbitals.shape[1])) @ orbitals.T
    with system.with_common_origin(system.atom_coords().mean(axis=0)):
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
