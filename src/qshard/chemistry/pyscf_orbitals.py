"""Records the orbitals that a molecule takes from a PySCF object."""

from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from qshard.arrays import Numbers
from qshard.chemistry.orbital_basis import Dipole, OrbitalBasis
from qshard.chemistry.pyscf_import import has_pyscf, single_threaded_pyscf

_SAME_ORIGIN_BOHR = 1e-9


def orbital_basis(mean_field: Any, core: Numbers, active: Numbers) -> OrbitalBasis:
    """Describe orbitals that are given as [spin, basis function, orbital], with one spin or two."""
    system, coefficients = mean_field.mol, np.concatenate([core, active], axis=-1)
    is_restricted = len(coefficients) == 1
    basis = OrbitalBasis(coefficients[0] if is_restricted else coefficients, core.shape[-1])
    if hasattr(system, "lattice_vectors") or not _has_atomic_basis(mean_field):
        return basis
    return _with_dipole(basis, system, _positions(system), 2 if is_restricted else 1)


def spinor_basis(mean_field: Any, core: Numbers, active: Numbers) -> OrbitalBasis:
    """Describe the spinors of a two-component mean field, given as [basis function, spinor]."""
    system, basis = mean_field.mol, OrbitalBasis(np.hstack([core, active]), core.shape[-1])
    if not system.natm or len(active) != 2 * system.nao:
        return basis
    by_spin, by_spinor = _two_component_positions(system)
    return _with_dipole(basis, system, by_spin if mean_field.istype("GHF") else by_spinor, 1)


def with_dipole_about_zero(basis: OrbitalBasis) -> OrbitalBasis:
    """Mend a stored dipole whose electrons are about another origin than its nuclei.

    Releases up to 0.4.0 stored that after `set_common_orig_`. A sound dipole keeps its bits.
    """
    if not (basis.mole and (stored := basis.dipole) and has_pyscf()):
        return basis
    with single_threaded_pyscf("a dipole") as pyscf:
        system = pyscf.M(**basis.mole | {"spin": None}, verbose=0)
        if basis.mo_coeff.shape[-2] == system.nao:
            kinds = [(_positions(system), 2 if basis.mo_coeff.ndim == 2 else 1)]
        else:
            kinds = [(positions, 1) for positions in _two_component_positions(system)]
    for positions, filling in kinds:
        sound = _dipole(basis, system, positions, filling)
        shift = stored.integrals - sound.integrals
        distance = abs(origin := shift[..., :1, :1]).max()
        unexplained = abs(shift - origin * np.eye(shift.shape[-1])).max()
        if distance > _SAME_ORIGIN_BOHR and unexplained < 1e-3 * distance:
            return replace(basis, dipole=sound)
    return basis


def _positions(system: Any, integral: str = "int1e_r") -> Numbers:
    """Integrate r about 0, as the nuclei's positions are, whatever the `Mole`'s common origin."""
    return np.asarray(system.copy().set_common_orig_((0, 0, 0)).intor(integral))


def _two_component_positions(system: Any) -> tuple[Numbers, Numbers]:
    """Integrate r over spin orbitals, as GHF has them, and over spinors."""
    return np.kron(np.eye(2), _positions(system)), _positions(system, "int1e_r_spinor")


def _has_atomic_basis(mean_field: Any) -> bool:
    """Tell whether the basis functions are those of the `Mole`, which a model's are not."""
    system, overlap = mean_field.mol, mean_field.get_ovlp()
    if not system.natm or system.nao != len(overlap):
        return False
    return bool(np.allclose(overlap, system.intor("int1e_ovlp"), rtol=0, atol=1e-8))


def _dipole(basis: OrbitalBasis, system: Any, positions: Numbers, filling: int) -> Dipole:
    """Compute the dipole operator. Each frozen orbital holds `filling` electrons."""
    core, active = basis.core[..., None, :, :], basis.active[..., None, :, :]
    frozen = (core.conj() * (positions @ core)).real.sum(axis=(-1, -2)).reshape(-1, 3).sum(axis=0)
    nuclei = system.atom_charges() @ system.atom_coords()
    return Dipole(nuclei - filling * frozen, -active.conj().mT @ positions @ active)


def _missing_electrons(system: Any) -> int:
    """Count those that setting `nelectron` or `nelec` has taken away, beyond the charge."""
    return int(system.tot_electrons() - system.nelectron)


def _with_dipole(
    basis: OrbitalBasis, system: Any, positions: Numbers, filling: int
) -> OrbitalBasis:
    """Add the `Mole` and the dipole."""
    dipole = _dipole(basis, system, positions, filling)
    keywords = {
        "atom": system._atom,
        "unit": "bohr",
        "basis": system._basis,
        "ecp": system._ecp,
        "pseudo": system._pseudo,
        "cart": system.cart,
        "charge": system.charge + _missing_electrons(system),
        "spin": system.spin,
    }
    plain = msgspec.to_builtins(keywords, enc_hook=lambda array: array.tolist(), order="sorted")
    return OrbitalBasis(basis.mo_coeff, basis.ncore, plain, dipole)
