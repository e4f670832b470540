"""Tells whether optimised orbitals would gain by leaving a point group that nobody asked for."""

from typing import Any

import numpy as np

from qshard.arrays import Floats
from qshard.chemistry.fci import determinant_count
from qshard.chemistry.molecule import Molecule
from qshard.chemistry.pyscf_import import single_threaded_pyscf
from qshard.chemistry.surroundings import AllOrbitals
from qshard.units import CHEMICAL_ACCURACY

MOST_DETERMINANTS = 5000
_NUDGE = 0.02
"""In radians, between any two orbitals."""


def gains_without_symmetry(molecule: Molecule, found: AllOrbitals, count: int) -> bool:
    """Compare classical CASSCF of `count` states within `found`'s irreps, and nudged out of them.

    Only a small space of a PySCF object without symmetry is tried. Freedom is not given untried,
    since the nearly empty orbitals of a short circuit can then leave the active space.
    """
    is_free = found.basis.mole and not (molecule.point_group or molecule.target.keeps_reference)
    if not (is_free and any(found.irreps)) or determinant_count(molecule) > MOST_DETERMINANTS:
        return False
    from scipy.linalg import expm

    size = len(found.irreps)
    with single_threaded_pyscf("optimised orbitals") as pyscf:
        symmetric = _casscf(pyscf, molecule, found, count).set(extrasym=found.irreps)
        symmetric.kernel(np.eye(size))
        nudge: Floats = np.triu(np.random.default_rng(0).normal(0, _NUDGE, (size, size)))
        free = _casscf(pyscf, molecule, found, count).run(
            symmetric.mo_coeff @ expm(nudge - nudge.T)
        )
    return bool(free.e_tot < symmetric.e_tot - CHEMICAL_ACCURACY)


def _casscf(pyscf: Any, molecule: Molecule, found: AllOrbitals, count: int) -> Any:
    (alpha, beta), size = molecule.electrons, len(found.irreps)
    system = pyscf.M(verbose=0)
    system.nelectron, system.spin = 2 * found.core + alpha + beta, abs(alpha - beta)
    system.incore_anyway = True
    field = pyscf.scf.RHF(system)
    field.get_hcore, field.get_ovlp = lambda *_: found.one_body, lambda *_: np.eye(size)
    field._eri, field.mo_coeff = pyscf.ao2mo.restore(8, found.pair_integrals(), size), np.eye(size)
    electrons = max(alpha, beta), min(alpha, beta)
    cas = pyscf.mcscf.CASSCF(field, molecule.orbitals, electrons).fix_spin_(shift=1.0)
    cas.chkfile, cas.canonicalization = None, False
    return cas.state_average_([1 / count] * count) if count > 1 else cas
