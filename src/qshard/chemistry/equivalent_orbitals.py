"""Takes a molecule to orbitals that differ from its own only by what an eigensolver leaves open."""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from qshard import codec
from qshard.chemistry.axis_rotation import images_along
from qshard.chemistry.hamiltonian_parts import bare_hamiltonian
from qshard.chemistry.mapping import jordan_wigner
from qshard.chemistry.molecule import Molecule, integrals_by_spin
from qshard.chemistry.occupation import reference_occupation
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.point_groups import Target
from qshard.chemistry.pyscf_import import has_pyscf
from qshard.chemistry.surroundings import Surroundings
from qshard.chemistry.symmetry import asymmetry

_ROUNDING, _SAME_LEVEL = 1e-7, 1e-6
_NO_FIELD = 1e-10


def in_equivalent_orbitals(molecule: Molecule, wanted: OrbitalBasis | None) -> Molecule:
    """Take a molecule to the `wanted` orbitals, or return it as it is if they are not equivalent.

    Rounding decides which orbital of a level Hartree-Fock fills, so a geometry's may be an image of
    them. If it `is_unseen`, they may also have other signs, and mix otherwise within a level.
    """
    own = molecule.orbital_basis
    if not (own and wanted):
        return molecule
    if (own.ncore, own.mo_coeff.shape) != (wanted.ncore, wanted.mo_coeff.shape):
        return molecule
    if found := _matched(molecule, wanted):
        return found
    for image in _images(molecule, own, wanted):
        if found := _matched(replace(molecule, orbital_basis=image), wanted):
            return found if _is_bare(molecule, own) else molecule
    return molecule


def _images(molecule: Molecule, own: OrbitalBasis, wanted: OrbitalBasis) -> list[OrbitalBasis]:
    """List other ways in which a geometry's orbitals may point, unless its irrep fixes that."""
    is_plain = molecule.restricted and molecule.real_orbitals and not molecule.spinors
    if not (molecule.is_from_geometry and is_plain and own.dipole and own.mole and wanted.mole):
        return []
    if molecule.target.irrep or codec.encode(own.mole["atom"]) != codec.encode(wanted.mole["atom"]):
        return []
    if _fills_alike(molecule, own, wanted) or not has_pyscf():
        return []
    tells_atoms_apart = molecule.names_atoms or molecule.target.irrep is not None
    return images_along(own, wanted, moves_atoms=not tells_atoms_apart)


def _fills_alike(molecule: Molecule, *bases: OrbitalBasis) -> bool:
    """Tell whether two bases may have one mean field, so that the user has chosen them apart."""
    for filled in molecule.mean_field_filling or ():
        one, other = (np.hstack([each.core, each.active[:, list(filled)]]) for each in bases)
        if abs(one @ one.T - other @ other.T).max() > _SAME_LEVEL:
            return False
    return True


def _is_bare(molecule: Molecule, own: OrbitalBasis) -> bool:
    """Tell whether no field acts on the molecule, which an image would have turned too."""
    bare = bare_hamiltonian(own, "blocked")
    added = bare and jordan_wigner(molecule, "blocked") - bare
    return bool(added and abs(added.coefficients).max(initial=0) < _NO_FIELD)


def _matched(molecule: Molecule, wanted: OrbitalBasis) -> Molecule | None:
    """Make the active orbitals the `wanted` ones, if need be by signs and turns within a level."""
    own = molecule.orbital_basis
    assert own
    if abs(own.active - wanted.active).max() < _ROUNDING:
        return molecule
    if not molecule.is_unseen:
        return None
    turn = np.linalg.lstsq(own.active, wanted.active)[0]
    left, _, right = np.linalg.svd(np.where(_may_mix(molecule) & (abs(turn) > _ROUNDING), turn, 0))
    turn = left @ right
    if abs(own.active @ turn - wanted.active).max() > _ROUNDING:
        return None
    order, group = abs(turn).argmax(axis=0).tolist(), molecule.point_group
    if group:
        irreps, group = group.orbitals, group.among(order)
        mixes = abs(turn * np.not_equal.outer(irreps, group.orbitals)).max() > _ROUNDING
        if mixes and molecule.target.irrep:
            return None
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
    molecule = replace(
        molecule, one_body=one_body, two_body=two_body, orbital_basis=basis, point_group=group
    )
    # A tilted molecule's labels may have any axes, if all its pairs are turned alike.
    return None if group and mixes and asymmetry(molecule, group) > _ROUNDING else molecule


def _may_mix(molecule: Molecule) -> NDArray[np.bool_]:
    """Tell for each pair of orbitals whether they have one energy and filling."""
    places = np.arange(molecule.orbitals)
    lowest = reference_occupation(replace(molecule, target=Target()))
    traits = [np.isin(places, filled) for filled in lowest]
    table = np.array([molecule.one_body[0].diagonal(), *traits], float)
    return np.asarray((abs(table[:, :, None] - table[:, None, :]) < _SAME_LEVEL).all(axis=0))
