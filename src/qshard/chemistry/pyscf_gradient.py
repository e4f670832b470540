"""PySCF's CASSCF object for optimised orbitals, and its nuclear gradient from density matrices."""

from inspect import signature
from typing import Any

import numpy as np

from qshard.arrays import Floats
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.pyscf_copies import with_one_set_of_integrals
from qshard.chemistry.pyscf_import import single_threaded_pyscf
from qshard.errors import InputError
from qshard.model.relaxation import PackedIntegrals

_SAME_INTEGRALS = 1e-7
_SAME_TERMS = 1e-10
_STEP_BOHR, _SAME_SLOPE = 5e-3, 2e-7
_ROUNDED_SLOPE = 2e-10
"""For each hartree of the energy. X2C gives a heavy atom's a noise of 3e-13 of it."""
_DIFFERENCE = {-2: 1 / 12, -1: -2 / 3, 1: 2 / 3, 2: -1 / 12}
"""The weight of each multiple of the step, in a central difference of fourth order."""
GIVE_MEAN_FIELD = (
    "Give qshard.nuclear_gradient or qshard.to_casscf the mean_field that the run began from, "
    "with the density_fit() of its CAS object if that had one"
)


def core_hamiltonian_of(field: Any) -> Any:
    """Call `get_hcore` for the field's own atoms. One that a user has set may take no argument."""
    return (
        field.get_hcore(field.mol) if signature(field.get_hcore).parameters else field.get_hcore()
    )


def has_own_terms(mean_field: Any, step_bohr: float = 0.1) -> bool:
    """Tell whether a mean field adds to its `Mole`'s one-electron or nuclear energy.

    Symmetry may hide a term at this geometry, so the values one step away count too.
    """
    system = mean_field.mol
    with single_threaded_pyscf("a PySCF molecule") as pyscf:
        bare = pyscf.scf.hf.SCF
        names = "get_hcore", "energy_nuc"
        if all(
            getattr(getattr(mean_field, x), "__func__", None) is getattr(bare, x) for x in names
        ):
            return False
        if not system.natm or np.shape(core_hamiltonian_of(mean_field)) != (system.nao, system.nao):
            return True

        def is_that_of(mole: Any, name: str, value: Any) -> bool:
            return bool(np.abs(value - getattr(pyscf.scf.hf.RHF(mole), name)()).max() < _SAME_TERMS)

        moved = _moved(system, step_bohr * _direction(system))
        field = mean_field.copy().set(mol=moved)
        # A stored array cannot follow the atoms. Only in s functions can it hide a uniform field.
        shows_fields = any(map(system.bas_angular, range(system.nbas)))
        for name in names:
            here, there = (
                core_hamiltonian_of(x) if name == "get_hcore" else x.energy_nuc()
                for x in (mean_field, field)
            )
            is_stored = shows_fields and is_that_of(system, name, there)
            if not (
                is_that_of(system, name, here) and (is_stored or is_that_of(moved, name, there))
            ):
                return True
    return False


def _direction(system: Any) -> Floats:
    """Return a displacement of all atoms that has length 1, and no symmetry."""
    direction = np.random.default_rng(0).normal(size=(system.natm, 3))
    return direction / np.linalg.norm(direction)


def _moved(system: Any, displacement_bohr: Floats) -> Any:
    moved = system.copy().set(symmetry=False, verbose=0)
    return moved.set_geom_(system.atom_coords() + displacement_bohr, unit="bohr")


def require_same_field(cas: Any, first: OrbitalBasis, integrals: PackedIntegrals) -> None:
    """Refuse an object with other one-electron `integrals` over all the orbitals of a run's start.

    A field can change those in first order, and the active ones only in second.
    """
    with single_threaded_pyscf("a CASSCF object"):
        one_body, _ = cas.get_h1eff(first.mo_coeff, len(integrals.irreps), first.ncore)
    allowed = np.equal.outer(integrals.irreps, integrals.irreps)
    _require_small(float(np.abs(one_body - integrals.one_body)[allowed].max()))


def _require_small(difference: float) -> None:
    if not difference < _SAME_INTEGRALS:
        raise InputError(
            f"the run's integrals differ from this molecule's by {difference:.1e}, as density "
            f"fitting, X2C or a field would make them. {GIVE_MEAN_FIELD}"
        )


def casscf_in(
    basis: OrbitalBasis, integrals: PackedIntegrals, electrons: tuple[int, int], mean_field: Any
) -> Any:
    """Build a CASSCF object without a CI vector, and check that it has these active `integrals`.

    Without a `mean_field`, it has the plain Hamiltonian of the stored molecule.
    """
    if mean_field is None and basis.mole is None:
        raise InputError("the run began from integrals alone, so it has no atoms or basis set")
    assert basis.empty is not None
    with single_threaded_pyscf("a CASSCF object") as pyscf:
        coefficients = np.hstack([basis.mo_coeff, basis.empty])
        if mean_field is None and basis.mole:
            mean_field = pyscf.scf.RHF(pyscf.M(**basis.mole, verbose=0))
            places = np.arange(coefficients.shape[1]) - basis.ncore
            filling = sum(1.0 * (places < count) for count in electrons)
            mean_field.set(mo_coeff=coefficients, mo_occ=filling)
        if len(mean_field.get_ovlp()) != len(coefficients):
            raise InputError(f"the run has {len(coefficients)} basis functions, unlike mean_field")
        # A run that began from a CAS object has its approximations of exchange, and others do not.
        for is_exact in False, True:
            field = _without_symmetry(
                with_one_set_of_integrals(mean_field) if is_exact else mean_field
            )
            cas = pyscf.mcscf.CASSCF(field, len(integrals.irreps), electrons, ncore=basis.ncore)
            cas.mo_coeff = coefficients
            if (difference := _largest_difference(pyscf, cas, integrals)) < _SAME_INTEGRALS:
                break
        _require_small(difference)
    return cas


def _without_symmetry(mean_field: Any) -> Any:
    """Keep PySCF from symmetrising a gradient, since a state may lack its molecule's symmetry."""
    return mean_field.copy().set(mol=mean_field.mol.copy().set(symmetry=False))


def nuclear_gradient_of(cas: Any, one_rdm: Floats, two_rdm: Floats) -> Floats:
    """Return the gradient of an energy that is stationary in its state and in all its orbitals."""
    system = cas.mol
    if not system.natm or system.nao != cas.mo_coeff.shape[1]:
        raise InputError("the orbitals do not span the basis functions of a molecule")
    if system._pseudo:
        raise InputError("PySCF has no CASSCF gradient with GTH pseudopotentials")
    with single_threaded_pyscf("a nuclear gradient"):
        cas.ci, cas.converged = np.zeros(1), True
        cas.fcisolver.make_rdm1 = lambda *_, **__: one_rdm
        cas.fcisolver.make_rdm12 = lambda *_, **__: (one_rdm, two_rdm)
        return np.asarray(cas.nuc_grad_method().kernel())


def require_known_derivatives(cas: Any, one_rdm: Floats) -> None:
    """Refuse a mean field with a term that PySCF's gradient leaves out, such as an added field.

    At a fixed density, the analytic slope of the one-electron and nuclear energies must match their
    central difference, along a direction that has no symmetry. The repulsion must be the plain one.
    """
    system = cas.mol
    core, active, _ = np.split(cas.mo_coeff, [cas.ncore, cas.ncore + cas.ncas], axis=1)
    density = 2 * core @ core.T + active @ one_rdm @ active.T
    direction = _direction(system)

    def energy_at(step: float) -> float:
        moved = _moved(system, step * direction)
        field = cas._scf.copy().set(mol=moved)
        return float(np.sum(field.get_hcore(moved) * density) + field.energy_nuc())

    with single_threaded_pyscf("a nuclear gradient"):
        method = cas.nuc_grad_method()
        by_atom = map(method.hcore_generator(system), range(system.natm))
        analytic = method.grad_nuc() + [np.tensordot(terms, density) for terms in by_atom]
        slope = sum(w * energy_at(k * _STEP_BOHR) for k, w in _DIFFERENCE.items()) / _STEP_BOHR
        plain = cas._scf.copy().set(_eri=None)
        change = np.abs(plain.get_j(system, density) - cas._scf.get_j(system, density)).max()
        limit = _SAME_SLOPE + _ROUNDED_SLOPE * abs(energy_at(0))
    if not (abs(slope - np.sum(analytic * direction)) < limit and change < _SAME_INTEGRALS):
        raise InputError(
            "PySCF has no derivative for the mean field's own get_hcore, energy_nuc or _eri, so "
            "the nuclear gradient would be wrong. Take differences of energies at nearby geometries"
        )


def _largest_difference(pyscf: Any, cas: Any, integrals: PackedIntegrals) -> float:
    """Compare the integrals that the point group allows. A run does not keep the others."""
    one_body, constant = cas.get_h1eff()
    two_body = pyscf.ao2mo.restore(1, cas.get_h2eff(), cas.ncas)
    pairs = np.bitwise_xor.outer(integrals.irreps, integrals.irreps)
    differences = (
        constant - integrals.constant,
        (one_body - integrals.one_body)[pairs == 0],
        (two_body - integrals.coulomb())[pairs[..., None, None] == pairs],
    )
    return float(np.abs(np.concatenate(differences, None)).max())
