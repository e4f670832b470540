"""PySCF's CASSCF object for optimised orbitals, and its nuclear gradient from density matrices."""

from typing import Any

import numpy as np

from qshard.arrays import Floats
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.pyscf_import import single_threaded_pyscf
from qshard.errors import InputError
from qshard.model.relaxation import PackedIntegrals

_SAME_INTEGRALS = 1e-7
_STEP_BOHR, _SAME_SLOPE = 2e-4, 1e-5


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
        mean_field = _without_symmetry(mean_field)
        cas = pyscf.mcscf.CASSCF(mean_field, len(integrals.irreps), electrons, ncore=basis.ncore)
        cas.mo_coeff = coefficients
        if not (difference := _largest_difference(pyscf, cas, integrals)) < _SAME_INTEGRALS:
            raise InputError(
                f"the run's integrals differ from this molecule's by {difference:.1e}, as density "
                "fitting, X2C or a field would make them. Give qshard.nuclear_gradient or "
                "qshard.to_casscf the mean_field that the run began from"
            )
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
    direction = np.random.default_rng(0).normal(size=(system.natm, 3))
    direction /= np.linalg.norm(direction)

    def energy_at(step: float) -> float:
        moved = system.copy().set(symmetry=False, verbose=0)
        moved.set_geom_(system.atom_coords() + step * direction, unit="bohr")
        field = cas._scf.copy().set(mol=moved)
        return float(np.sum(field.get_hcore(moved) * density) + field.energy_nuc())

    with single_threaded_pyscf("a nuclear gradient"):
        method = cas.nuc_grad_method()
        by_atom = map(method.hcore_generator(system), range(system.natm))
        analytic = method.grad_nuc() + [np.tensordot(terms, density) for terms in by_atom]
        slope = (energy_at(_STEP_BOHR) - energy_at(-_STEP_BOHR)) / (2 * _STEP_BOHR)
        plain = cas._scf.copy().set(_eri=None)
        change = np.abs(plain.get_j(system, density) - cas._scf.get_j(system, density)).max()
    if not (abs(slope - np.sum(analytic * direction)) < _SAME_SLOPE and change < _SAME_INTEGRALS):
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
