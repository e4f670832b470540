"""The Hamiltonian of a PySCF object over all its orbitals, for `solve` to optimise them."""

from contextlib import suppress
from functools import partial
from typing import Any, NoReturn

import numpy as np

from qshard.arrays import Floats, Numbers
from qshard.chemistry.active_space import real_array
from qshard.chemistry.pyscf_gradient import core_hamiltonian_of, has_own_terms
from qshard.chemistry.pyscf_import import single_threaded_pyscf
from qshard.chemistry.pyscf_orbitals import orbital_basis
from qshard.chemistry.surroundings import AllOrbitals, FixedOrbitalsError, Surroundings

_MOST_KEPT_BYTES = 16 << 20
_ROUNDED_WEIGHT = 1e-9


def surroundings_of(
    mean_field: Any, orbitals: Numbers, core: int, dispersion: float = 0.0, cas: Any = None
) -> Surroundings:
    """Keep what gives the integrals over the `orbitals`: the core, the active, then the empty.

    All of it is copied, since the caller may change its objects before those are needed.
    """
    if obstacle := _obstacle(mean_field, cas):
        return Surroundings(partial(_refuse, obstacle))
    orbitals, field = np.array(orbitals), _detached(mean_field)
    core_hamiltonian, constant = (
        np.array(core_hamiltonian_of(field)),
        float(field.energy_nuc() + dispersion),
    )
    adds_terms, weights = has_own_terms(field), _unequal_weights(getattr(cas, "fcisolver", None))
    hides_terms = adds_terms and not has_own_terms(field, step_bohr=0)

    def pair_integrals() -> Floats:
        with single_threaded_pyscf("optimised orbitals") as pyscf:
            if fitted := getattr(field, "with_df", None):
                return np.asarray(fitted.ao2mo(orbitals))
            source = field.mol.intor("int2e", aosym="s8") if field._eri is None else field._eri
            found = pyscf.ao2mo.full(source, orbitals)
            return np.asarray(pyscf.ao2mo.restore(4, found, orbitals.shape[1]))

    def find() -> AllOrbitals:
        with single_threaded_pyscf("optimised orbitals") as pyscf:
            real = real_array(orbitals, "orbitals")
            basis = orbital_basis(field, real[None, :, :0], real[None])
            one_body = real_array(real.T @ core_hamiltonian @ real, "one-electron integrals")
            irreps = _irreps(pyscf, field.mol, real)
        terms = constant, one_body, pair_integrals
        return AllOrbitals(basis, int(core), irreps, *terms, adds_terms, hides_terms, weights)

    return Surroundings(find)


def _refuse(obstacle: str) -> NoReturn:
    raise FixedOrbitalsError(obstacle)


def _detached(mean_field: Any) -> Any:
    """Copy a mean field with its `Mole` and its source of two-electron integrals."""
    field = mean_field.copy()
    field.mol = field.mol.copy()
    if field._eri is not None:
        is_large = field.mol.natm and np.asarray(field._eri).nbytes > _MOST_KEPT_BYTES
        field._eri = None if is_large else np.array(field._eri)
    if fitted := getattr(field, "with_df", None):
        field.with_df = fitted.copy()
        field.with_df.mol = field.mol
    return field


def _obstacle(mean_field: Any, cas: Any) -> str | None:
    if hasattr(mean_field.mol, "lattice_vectors"):
        return "they are those of a periodic cell"
    if hasattr(cas or mean_field, "with_solvent"):
        return "the solvent's field would not follow them. Use FciSolver in PySCF's CASSCF"
    if mean_field.istype("UHF") and cas is None:
        return "the mean field is unrestricted. Give RHF or ROHF"
    frozen = np.asarray(getattr(cas, "frozen", None))  # A count, or a list of orbitals.
    if getattr(cas, "extrasym", None) is not None or (frozen.size if frozen.ndim else frozen):
        return "qshard relaxes all of them, so the CAS object must have no `frozen` or `extrasym`"
    return None


def _unequal_weights(solver: Any) -> tuple[float, ...]:
    """Read the weights of a solver's states. Those below a specific `state` have none."""
    weights = getattr(solver, "weights", None)
    if weights is None:
        weights = np.arange(getattr(solver, "nroots", 1)) == getattr(solver, "state", None)
    weights = np.array(weights, float)
    return tuple(weights.tolist()) if np.ptp(weights) > _ROUNDED_WEIGHT else ()


def _irreps(pyscf: Any, system: Any, orbitals: Floats) -> tuple[int, ...]:
    """Label the orbitals, unless the molecule has no symmetry or they are not adapted to it."""
    labels = np.zeros(orbitals.shape[1], int)
    if system.symmetry:
        with suppress(ValueError):
            labels = pyscf.symm.label_orb_symm(system, system.irrep_id, system.symm_orb, orbitals)
    return tuple(int(label) % 10 for label in labels)
