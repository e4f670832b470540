"""Records the orbitals that a molecule takes from a PySCF object."""

from typing import Any

import msgspec
import numpy as np

from qshard.arrays import Numbers
from qshard.chemistry.orbital_basis import Dipole, OrbitalBasis


def orbital_basis(mean_field: Any, core: Numbers, active: Numbers) -> OrbitalBasis:
    """Describe orbitals that are given as [spin, basis function, orbital], with one spin or two."""
    system, coefficients = mean_field.mol, np.concatenate([core, active], axis=-1)
    is_restricted = len(coefficients) == 1
    basis = OrbitalBasis(coefficients[0] if is_restricted else coefficients, core.shape[-1])
    if hasattr(system, "lattice_vectors") or not _has_atomic_basis(mean_field):
        return basis
    return _with_dipole(basis, system, system.intor("int1e_r"), 2 if is_restricted else 1)


def spinor_basis(mean_field: Any, core: Numbers, active: Numbers) -> OrbitalBasis:
    """Describe the spinors of a two-component mean field, given as [basis function, spinor]."""
    system, basis = mean_field.mol, OrbitalBasis(np.hstack([core, active]), core.shape[-1])
    if not system.natm or len(active) != 2 * system.nao:
        return basis
    if mean_field.istype("GHF"):
        return _with_dipole(basis, system, np.kron(np.eye(2), system.intor("int1e_r")), 1)
    return _with_dipole(basis, system, system.intor("int1e_r_spinor"), 1)


def _has_atomic_basis(mean_field: Any) -> bool:
    """Tell whether the basis functions are those of the `Mole`, which a model's are not."""
    system, overlap = mean_field.mol, mean_field.get_ovlp()
    if not system.natm or system.nao != len(overlap):
        return False
    return bool(np.allclose(overlap, system.intor("int1e_ovlp"), rtol=0, atol=1e-8))


def _with_dipole(
    basis: OrbitalBasis, system: Any, positions: Numbers, filling: int
) -> OrbitalBasis:
    """Add the `Mole` and the dipole. Each frozen orbital holds `filling` electrons."""
    core, active = basis.core[..., None, :, :], basis.active[..., None, :, :]
    frozen = (core.conj() * (positions @ core)).real.sum(axis=(-1, -2)).reshape(-1, 3).sum(axis=0)
    nuclei = system.atom_charges() @ system.atom_coords()
    dipole = Dipole(nuclei - filling * frozen, -active.conj().mT @ positions @ active)
    keywords = {
        "atom": system._atom,
        "unit": "bohr",
        "basis": system._basis,
        "ecp": system._ecp,
        "pseudo": system._pseudo,
        "cart": system.cart,
        "charge": system.charge,
        "spin": system.spin,
    }
    plain = msgspec.to_builtins(keywords, enc_hook=lambda array: array.tolist(), order="sorted")
    return OrbitalBasis(basis.mo_coeff, basis.ncore, plain, dipole)
