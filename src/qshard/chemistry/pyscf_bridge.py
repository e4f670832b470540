"""What needs PySCF: integrals from a geometry, and coupled-cluster amplitudes.

PySCF runs on one thread here, so that a second call on one machine gives the same bits.
"""

import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from importlib.util import find_spec
from typing import Any

import numpy as np

from qshard.chemistry.amplitudes import Amplitudes, filled_and_empty, spin_orbital_integrals
from qshard.chemistry.geometry import parse_geometry
from qshard.chemistry.molecule import Molecule, check_size
from qshard.errors import InputError

_NOISE = 1e-13
"""Integrals that symmetry forbids come out below this, and are set to zero."""


def molecule_from_geometry(
    atoms: str,
    basis: str = "sto-3g",
    charge: int = 0,
    spin: int = 0,
    active_space: tuple[int, int] | None = None,
) -> Molecule:
    """Positions are in ångström, and `spin` is the number of unpaired electrons."""
    geometry = parse_geometry(atoms)
    with _pyscf("a molecule from its geometry") as pyscf, warnings.catch_warnings():
        warnings.simplefilter("ignore")
        try:
            system = pyscf.M(
                atom=geometry, basis=basis, charge=charge, spin=spin, symmetry=True, verbose=0
            )
            system.energy_nuc()
        except (RuntimeError, LookupError, ValueError, AssertionError) as error:
            cause = " ".join(str(error).split())
            raise InputError(f"PySCF cannot build the molecule in {basis!r}: {cause}") from None
    return molecule_from_pyscf(system, active_space)


def molecule_from_pyscf(system: Any, active_space: tuple[int, int] | None = None) -> Molecule:
    """From a `Mole`, or from a restricted mean field, whose orbitals are then used.

    `active_space` is (electrons, orbitals). The lowest orbitals outside it are frozen.
    """
    with _pyscf("a PySCF molecule") as pyscf:
        field = system if isinstance(system, pyscf.scf.hf.SCF) else pyscf.scf.RHF(system)
        if not isinstance(field, pyscf.scf.hf.RHF):
            raise InputError("give restricted orbitals (RHF or ROHF), or an FCIDUMP with IUHF=1")
        total, size = field.mol.nelectron, field.mol.nao
        electrons, orbitals = active_space or (total, size)
        frozen, odd = divmod(total - electrons, 2)
        if odd or frozen < 0 or frozen + orbitals > size:
            raise InputError(
                f"{electrons} electrons in {orbitals} orbitals do not fit a molecule of {total} "
                f"in {size}; the electrons outside the active space fill whole orbitals"
            )
        alpha, beta = (count - frozen for count in field.mol.nelec)
        check_size(orbitals, (alpha, beta))
        coefficients = _orbitals(field)
        space = pyscf.mcscf.CASCI(field, orbitals, (alpha, beta))
        one, constant = space.get_h1eff(coefficients)
        two = pyscf.ao2mo.restore(1, space.get_h2eff(coefficients), orbitals)
    one, two = (np.where(np.abs(each) < _NOISE, 0.0, each) for each in (one, two))
    molecule = Molecule.from_integrals(constant, one, two, (alpha, beta))
    return molecule.with_occupation(range(alpha), range(beta))


def ccsd_amplitudes(molecule: Molecule) -> Amplitudes:
    """Unrestricted CCSD on the reference determinant."""
    filled, empty = filled_and_empty(molecule)
    (core, coulomb), count = spin_orbital_integrals(molecule), molecule.orbitals
    order = np.append(filled, empty)
    with _pyscf("CCSD amplitudes") as pyscf:
        system = pyscf.M(verbose=0)
        system.nelec, system.incore_anyway = molecule.electrons, True
        field = pyscf.scf.uhf.UHF(system)
        field.get_hcore, field.get_ovlp = lambda *_: core, lambda *_: np.eye(2 * count)
        field._eri = pyscf.ao2mo.restore(8, coulomb, 2 * count)
        field.mo_coeff = np.array(
            [np.eye(2 * count)[:, order[order // count == s]] for s in (0, 1)]
        )
        field.mo_occ = 1.0 * (np.arange(count) < np.array(molecule.electrons)[:, None])
        solver = pyscf.cc.uccsd.UCCSD(field).run(max_cycle=300, conv_tol=1e-9)
        if not solver.converged:
            raise InputError("CCSD did not converge for this molecule; start from MP2 amplitudes")
        spins = order // count
        singles, doubles = (pyscf.cc.addons.spatial2spin(t, spins) for t in (solver.t1, solver.t2))
    return Amplitudes(filled, empty, np.asarray(singles), np.asarray(doubles))


def _orbitals(field: Any) -> Any:
    """Converged, the filled ones first, each with its first large coefficient positive."""
    if field.mo_coeff is None:
        field.run(conv_tol=1e-11, max_cycle=200, chkfile=None)
        if not field.converged:
            raise InputError(
                "Hartree-Fock did not converge; check the geometry, charge and spin, or converge "
                "it in PySCF and pass that mean field"
            )
    orbitals = np.asarray(field.mo_coeff)[:, np.argsort(-field.mo_occ, kind="stable")]
    large = np.argmax(np.abs(orbitals) > 0.4 * np.abs(orbitals).max(axis=0), axis=0)
    return orbitals * np.sign(orbitals[large, np.arange(len(large))])


@contextmanager
def _pyscf(purpose: str) -> Iterator[Any]:
    if find_spec("pyscf") is None:
        raise InputError(f"{purpose} needs PySCF; install it with: pip install 'qshard[pyscf]'")
    import pyscf.cc
    import pyscf.mcscf

    with pyscf.lib.with_omp_threads(1):
        yield pyscf
