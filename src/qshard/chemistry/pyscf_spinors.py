"""The Hamiltonian of a two-component mean field: GHF, or X2C over spinors."""

from typing import Any

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Ints
from qshard.chemistry.active_space import Avas, OrbitalChoice, OrbitalList, checked_numbers
from qshard.chemistry.degenerate_shells import arbitrary_cut, cut_shells, is_degenerate, whole_size
from qshard.chemistry.molecule import Molecule, check_size
from qshard.chemistry.pyscf_copies import with_one_set_of_integrals
from qshard.chemistry.pyscf_integrals import (
    adjoint,
    check_determinant_energy,
    check_orthonormal,
    cleaned,
    has_no_functional,
    integrals_spanning,
    transformed,
)
from qshard.chemistry.pyscf_orbitals import spinor_basis
from qshard.chemistry.spinors import molecule_from_spinors
from qshard.errors import InputError
from qshard.model.numbers import whole_number


def molecule_from_two_components(
    pyscf: Any, mean_field: Any, selection: OrbitalChoice, is_own: bool
) -> Molecule:
    """An active space counts spinors, as the mean field's `mo_coeff` does."""
    if hasattr(mean_field, "with_solvent"):
        raise InputError("a solvent needs an RHF, ROHF or UHF mean field")
    mean_field, orbitals = with_one_set_of_integrals(mean_field), np.asarray(mean_field.mo_coeff)
    fullest_first = np.argsort(-np.asarray(mean_field.mo_occ), kind="stable")
    filled = fullest_first[: round(np.sum(mean_field.mo_occ))]
    chosen = _active_spinors(fullest_first, len(filled), selection)
    check_size(-(-len(chosen) // 2), (0, 0))
    if is_own or isinstance(selection, tuple):
        _check_whole_shells(mean_field, filled, chosen, is_own)
    core, active = orbitals[:, np.setdiff1d(filled, chosen)], orbitals[:, chosen]
    check_orthonormal(mean_field, np.hstack([core, active]))

    bare, density = mean_field.get_hcore(), core @ adjoint(core)
    coulomb, exchange = mean_field.get_jk(mean_field.mol, density) if core.size else (0, 0)
    operator = bare + coulomb - exchange
    constant = mean_field.energy_nuc() + np.sum(density.conj() * (bare + operator)).real / 2
    if is_hartree_fock := has_no_functional(pyscf, mean_field):
        constant += mean_field.get_dispersion() if mean_field.do_disp() else 0.0

    if mean_field.istype("GHF"):
        components = active.reshape(2, -1, len(chosen))
    else:
        components = np.array(mean_field.mol.sph2spinor_coeff()) @ active
    basis, real_coulomb = integrals_spanning(pyscf, mean_field, np.hstack(list(components)))
    two_body = transformed(real_coulomb, basis.T @ components, basis.T @ components)
    occupied = np.flatnonzero(np.isin(chosen, filled)).tolist()
    one_body = adjoint(active) @ operator @ active
    molecule = molecule_from_spinors(
        constant, cleaned(one_body), cleaned(two_body), len(occupied), occupied
    )
    if is_hartree_fock:
        determinant = orbitals[:, filled]
        check_determinant_energy(mean_field, determinant @ adjoint(determinant), molecule)
    return replace(molecule, orbital_basis=spinor_basis(mean_field, core, active))


def _check_whole_shells(mean_field: Any, filled: Ints, chosen: Ints, is_own: bool) -> None:
    """Refuse any cut of a shell. Even two spinors of a pi level need not be a Kramers pair."""
    if np.shape(mean_field.mo_energy) != np.shape(mean_field.mo_occ):
        return
    levels, fillings = np.atleast_2d(mean_field.mo_energy, mean_field.mo_occ)
    if cut := cut_shells(levels, fillings, chosen[None]):
        orbitals = np.asarray(mean_field.mo_coeff)
        fock = adjoint(orbitals) @ mean_field.get_fock() @ orbitals
        if cut := [shell for shell in cut if is_degenerate(fock, shell)]:
            core, electrons = np.setdiff1d(filled, chosen), int(np.isin(chosen, filled).sum())
            whole = whole_size(cut, core[None], chosen[None], electrons, capacity=1)
            raise arbitrary_cut(cut, chosen[None], is_own, whole)


def _active_spinors(fullest_first: Ints, electrons: int, selection: OrbitalChoice) -> Ints:
    available = len(fullest_first)
    if isinstance(selection, Avas):
        raise InputError("AVAS needs a geometry, or an RHF or ROHF mean field of a molecule")
    if isinstance(selection, OrbitalList):
        return checked_numbers(selection, available)
    inside, count = (
        whole_number(k, "an active space") for k in selection or (electrons, available)
    )
    if not 0 <= inside <= min(count, electrons) or electrons - inside + count > available:
        raise InputError(
            f"{inside} electrons in {count} spinors do not fit {electrons} in {available}"
        )
    return np.sort(fullest_first[electrons - inside :][:count])
