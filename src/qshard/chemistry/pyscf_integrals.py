"""The Hamiltonian of a PySCF mean field or CAS object, as integrals over its active orbitals.

The object's own methods supply the terms, so that whatever it adds is kept: core potentials, X2C,
fields, point charges, density fitting, a lattice model. A solvent becomes a fixed potential.
"""

import copy
from typing import Any

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats, Numbers
from qshard.chemistry.active_space import ActiveSpace, real_array
from qshard.chemistry.energy_unit import energy_unit
from qshard.chemistry.hartree_fock import overlap_error
from qshard.chemistry.molecule import Molecule, check_size, log
from qshard.chemistry.occupation import reference_energy
from qshard.chemistry.pyscf_copies import private_copy, with_one_set_of_integrals
from qshard.chemistry.pyscf_orbitals import orbital_basis
from qshard.chemistry.pyscf_surroundings import surroundings_of
from qshard.chemistry.states.pyscf_labels import electrons_of, labelled, with_target_of_cas
from qshard.errors import InputError

_NOISE = 1e-13
"""Integrals that symmetry forbids come out below this, and are set to zero."""
_NOISY_SHARE = 1e-10
"""Of the largest integral. Below that alone, a model in small units has noise."""
_LARGEST_OVERLAP_ERROR = 1e-4
_LARGEST_ENERGY_ERROR = 1e-6


def molecule_from_mean_field(pyscf: Any, mean_field: Any, space: ActiveSpace) -> Molecule:
    """Make the molecule of an active space.

    A Hartree-Fock result is checked against its own energy.
    """
    mean_field = with_one_set_of_integrals(mean_field)
    check_orthonormal(mean_field, np.concatenate([space.core, space.active], axis=2))
    constant, one_body, two_body = active_terms(pyscf, mean_field, space)
    if solvent := getattr(mean_field, "with_solvent", None):
        energy, field = _solvent_terms(solvent, mean_field.make_rdm1(), space.core, space.active)
        constant, one_body = constant + energy, one_body + field
    if has_ewald_term(mean_field):
        madelung = pyscf.pbc.tools.madelung(mean_field.cell, np.zeros((1, 3)))
        constant -= madelung * (space.core.shape[2] + sum(space.electrons) / 2)
    dispersion = 0.0
    if is_hartree_fock := has_no_functional(pyscf, mean_field):
        dispersion = mean_field.get_dispersion() if mean_field.do_disp() else 0.0
    molecule = without_noise(constant + dispersion, one_body, two_body, space.electrons)
    molecule = _with_basis(molecule, mean_field, space.core, space.active)
    every = np.hstack([space.core[0], space.active[0], space.empty[0]])
    around = surroundings_of(mean_field, every, space.core.shape[2], dispersion)
    molecule = replace(molecule, surroundings=around).with_occupation(*space.occupied)
    molecule = replace(molecule, mean_field_filling=space.occupied, names_atoms=space.names_atoms)
    if is_hartree_fock:
        _check_energy(mean_field, space, molecule)
    return labelled(pyscf, molecule, mean_field, space.active)


def active_terms(pyscf: Any, mean_field: Any, space: ActiveSpace) -> tuple[float, Numbers, Numbers]:
    """Compute the constant and the integrals of an active space, without a solvent's part."""
    two_body = _two_electron_integrals(pyscf, mean_field, space.active)
    return *_frozen_core_terms(mean_field, space), two_body


def molecule_from_cas(pyscf: Any, cas: Any) -> Molecule:
    """Convert a CASCI or CASSCF, restricted or not, in its own orbitals and active space."""
    count, electrons = cas.ncas, electrons_of(cas.fcisolver, cas.nelecas)
    check_size(count, electrons)
    coefficients = real_array(cas.mo_coeff, "orbitals")
    check_orthonormal(cas._scf, coefficients)
    core, active = _core_and_active(coefficients, cas.ncore, count)
    solvent = getattr(cas, "with_solvent", None)
    in_vacuum = cas.undo_solvent() if solvent else cas
    if (
        hasattr(in_vacuum, "undo_df")
        and type(in_vacuum).get_h2eff is pyscf.mcscf.casci.CASCI.get_h2eff
    ):
        in_vacuum = in_vacuum.undo_df()  # `approx_hessian` fits integrals only to steer orbitals.
    one_body, constant = in_vacuum.get_h1eff()
    one_body = real_array(one_body, "one-electron integrals").reshape(-1, count, count)
    packed = in_vacuum.get_h2eff()
    blocks = packed if len(one_body) == 2 else [packed]
    two_body = np.array([pyscf.ao2mo.restore(1, block, count) for block in blocks])
    if solvent:
        if not isinstance(cas.ci, np.ndarray) or len(one_body) == 2:
            raise InputError("a CAS object in a solvent must be restricted and run for one state")
        energy, field = _solvent_terms(solvent, cas.make_rdm1(), core, active)
        constant, one_body = constant + energy, one_body + field
    elif hasattr(cas._scf, "with_solvent"):
        log.warning("warning: the mean field has a solvent, but its CAS object is in vacuum.")
    molecule = without_noise(constant, one_body, two_body, electrons)
    molecule = _with_basis(molecule, cas._scf, core, active)
    if len(one_body) == 2:
        return molecule
    field = private_copy(cas._scf).set(with_df=getattr(in_vacuum, "with_df", None))
    around = surroundings_of(field, coefficients, cas.ncore, cas=cas)
    molecule = replace(molecule, surroundings=around)
    return with_target_of_cas(labelled(pyscf, molecule, cas._scf, active), cas)


def _with_basis(molecule: Molecule, mean_field: Any, core: Numbers, active: Numbers) -> Molecule:
    """Record the orbitals. Like the density matrices, they have a spin axis only if it matters."""
    if molecule.restricted:
        core, active = core[:1], active[:1]
    return replace(molecule, orbital_basis=orbital_basis(mean_field, core, active))


def _core_and_active(coefficients: Floats, ncore: Any, count: int) -> tuple[Floats, Floats]:
    """Split a CAS object's orbitals. The smaller of two spins' cores gets columns of zeros."""
    by_spin = coefficients.reshape(-1, *coefficients.shape[-2:])
    sizes = np.broadcast_to(ncore, len(by_spin))[:, None, None]
    core = by_spin[..., : sizes.max()] * (np.arange(sizes.max()) < sizes)
    return core, np.take_along_axis(by_spin, sizes + np.arange(count), axis=2)


def has_no_functional(pyscf: Any, mean_field: Any) -> bool:
    if isinstance(mean_field, pyscf.scf.hf.KohnShamDFT):
        log.info("Kohn-Sham orbitals: the functional is no part of the Hamiltonian.")
        return False
    return True


def has_ewald_term(mean_field: Any) -> bool:
    """The other corrections of exchange change the repulsion in that term alone."""
    if (correction := getattr(mean_field, "exxdiv", None)) and correction != "ewald":
        raise InputError(f"exxdiv={correction!r} is no Hamiltonian; use 'ewald' or None")
    return bool(correction)


def _frozen_core_terms(mean_field: Any, space: ActiveSpace) -> tuple[float, Numbers]:
    """The energy of nuclei and core, and the one-electron integrals in the core's field."""
    core_hamiltonian = np.real_if_close(np.asarray(mean_field.get_hcore()))
    if core_hamiltonian.ndim == 3 and len(space.active) == 1:
        raise InputError("a one-electron Hamiltonian for each spin needs a UHF mean field")
    constant, operator = float(mean_field.energy_nuc()), core_hamiltonian
    if space.core.size:
        densities, spins_each = space.core @ adjoint(space.core), 2 / len(space.core)
        without_ewald = mean_field.copy()
        without_ewald.exxdiv = None
        coulomb, exchange = without_ewald.get_jk(mean_field.mol, densities)
        operator = core_hamiltonian + spins_each * coulomb.sum(axis=0) - exchange
        constant += spins_each * np.sum(densities.conj() * (core_hamiltonian + operator)).real / 2
    return constant, adjoint(space.active) @ operator @ space.active


def _two_electron_integrals(pyscf: Any, mean_field: Any, active: Numbers) -> Numbers:
    """One block for restricted orbitals, and otherwise alpha-alpha, alpha-beta and beta-beta."""
    sides = [(0, 0)] if len(active) == 1 else [(0, 0), (0, 1), (1, 1)]
    if np.iscomplexobj(active):
        basis, coulomb = integrals_spanning(pyscf, mean_field, np.hstack(list(active)))
        parts = basis.T @ active
        return np.array([transformed(coulomb, parts[[a]], parts[[b]]) for a, b in sides])
    return np.array([_real_integrals(pyscf, mean_field, active[a], active[b]) for a, b in sides])


def integrals_spanning(pyscf: Any, mean_field: Any, orbitals: Numbers) -> tuple[Floats, Floats]:
    """The fewest real orthogonal columns that span the `orbitals`, and the integrals over them."""
    columns, weights, _ = np.linalg.svd(np.hstack([orbitals.real, orbitals.imag]), False)
    basis = np.ascontiguousarray(columns[:, weights > 1e-14 * weights[0]])
    return basis, _real_integrals(pyscf, mean_field, basis, basis)


def transformed(coulomb: Floats, first: Numbers, second: Numbers) -> Numbers:
    """Transform integrals to each electron's orbitals: [spin component, function, orbital]."""
    result: Numbers = coulomb
    for orbitals in first, second:
        halves = ((np.tensordot(result, each.conj(), (0, 0)), each) for each in orbitals)
        result = np.asarray(sum(np.tensordot(half, each, (0, 0)) for half, each in halves))
    return result


def adjoint(matrices: Numbers) -> Numbers:
    return matrices.conj().swapaxes(-1, -2)


def _real_integrals(pyscf: Any, mean_field: Any, left: Floats, right: Floats) -> Floats:
    fitted, stored = getattr(mean_field, "with_df", None), mean_field._eri
    if not fitted and stored is None and mean_field.mol.nao != len(left):
        raise InputError("a model Hamiltonian needs its two-electron integrals in `_eri`")
    orbitals = left, left, right, right
    if fitted:
        block = fitted.ao2mo(orbitals, compact=False)
    else:
        source = mean_field.mol if stored is None else real_array(stored, "integrals")
        block = pyscf.ao2mo.general(source, orbitals, compact=False)
    return real_array(block, "integrals").reshape([each.shape[1] for each in orbitals])


def _solvent_terms(
    solvent: Any, density: Any, core: Numbers, active: Numbers
) -> tuple[float, Numbers]:
    """A constant and one-electron integrals: the solvation energy, linearised about `density`."""
    log.info("The solvent's reaction field is held at that of the given density.")
    density = np.asarray(density).reshape(-1, *np.shape(density)[-2:]).sum(axis=0).real
    solvent = copy.copy(solvent)
    energy, potential = (solvent.e, solvent.v) if solvent.frozen else solvent.kernel(density)
    if getattr(solvent, "method", "").upper() == "SMD":
        energy += np.sum(solvent.get_cds())
    core_density = 2 * np.mean(core @ adjoint(core), axis=0).real
    energy += np.sum(potential * (core_density - density))
    return float(energy), adjoint(active) @ potential @ active


def without_noise(
    constant: float, one_body: Numbers, two_body: Numbers, electrons: tuple[int, int]
) -> Molecule:
    """The integrals have a spin axis, of length 1 if they are restricted."""
    one, two = cleaned(one_body), cleaned(two_body)
    if len(one) == 1:
        one, two = one[0], two[0]
    is_real = not np.iscomplexobj(one) and (
        not np.iscomplexobj(two_body)
        or np.allclose(two, two.swapaxes(-1, -2).real, 0, 1e-12 * energy_unit(one, two))
    )
    return Molecule.from_integrals(constant, one, two, electrons, real_orbitals=is_real)


def cleaned(integrals: Numbers) -> Numbers:
    noise = min(_NOISE, _NOISY_SHARE * abs(integrals).max(initial=0))
    real, imaginary = (np.where(abs(x) < noise, 0.0, x) for x in (integrals.real, integrals.imag))
    return real + 1j * imaginary if imaginary.any() else real


def check_orthonormal(mean_field: Any, orbitals: Numbers) -> None:
    require_small_overlap_error(overlap_error(mean_field, orbitals))


def require_small_overlap_error(error: float) -> None:
    """Refuse orbitals whose overlap is this far from the identity, unless rounding explains it."""
    if not error < _LARGEST_OVERLAP_ERROR:
        raise InputError(
            f"the orbitals are {error:.1e} from orthonormal; are they those of another geometry?"
        )


def _check_energy(mean_field: Any, space: ActiveSpace, molecule: Molecule) -> None:
    """Catches every term that the mean field has and the integrals lack."""
    filled = (
        np.hstack([space.core[spin], space.active[spin][:, list(occupied)]])
        for spin, occupied in zip((0, -1), space.occupied, strict=True)
    )
    densities = np.array([orbitals @ adjoint(orbitals) for orbitals in filled])
    is_spin_summed = np.ndim(mean_field.make_rdm1()) == 2
    if is_spin_summed:
        densities = densities.sum(axis=0)
    has_own_density = np.allclose(densities, mean_field.make_rdm1(), rtol=0, atol=1e-6)
    is_open_shell = space.occupied[0] != space.occupied[1]
    if (is_spin_summed and is_open_shell) or (
        hasattr(mean_field, "with_solvent") and not has_own_density
    ):
        return  # With fractional occupations, these have no energy for a determinant.
    check_determinant_energy(mean_field, densities, molecule)


def _with_exact_ewald_term(mean_field: Any, densities: Numbers) -> float:
    """Plane waves give that term through the orbitals' norms on the mesh, which are not quite 1."""
    from pyscf.pbc.tools import madelung

    cell, points = mean_field.cell, np.reshape(mean_field.kpts, (-1, 3))
    electrons = np.sum(np.conj(densities) * mean_field.get_ovlp()).real / len(points)
    without = mean_field.copy().set(exxdiv=None).energy_tot(densities)
    return float(np.real(without) - madelung(cell, points) * electrons / 2)


def check_determinant_energy(mean_field: Any, densities: Numbers, molecule: Molecule) -> None:
    """`densities` are those of the molecule's reference determinant."""
    own, found = float(np.real(mean_field.energy_tot(densities))), reference_energy(molecule)
    if abs(own - found) >= _LARGEST_ENERGY_ERROR and getattr(mean_field, "exxdiv", "") == "ewald":
        on_mesh, own = own, _with_exact_ewald_term(mean_field, densities)
        if abs(own - found) < _LARGEST_ENERGY_ERROR:
            log.warning(
                "warning: the mean field's mesh puts an error of %.1e hartree into its exchange "
                "correction, which is exact here. A higher ke_cutoff makes the two agree.",
                on_mesh - own,
            )
    if not abs(own - found) < _LARGEST_ENERGY_ERROR:
        raise InputError(
            f"the {type(mean_field).__name__} object gives its determinant {own:.8f} hartree, but "
            f"its integrals give {found:.8f}. It has a term outside get_hcore, energy_nuc and the "
            "two-electron integrals; give the whole Hamiltonian to Molecule.from_integrals"
        )
