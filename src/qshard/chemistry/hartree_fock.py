"""Runs PySCF's self-consistent field, for inputs that come without orbitals."""

from collections.abc import Iterator
from itertools import chain
from typing import Any

import numpy as np

from qshard.chemistry.molecule import log
from qshard.chemistry.point_groups import momentum_of
from qshard.chemistry.stability import SAME_ENERGY, lowest_solution, second_order
from qshard.errors import InputError

_SETTINGS = {"conv_tol": 1e-11, "max_cycle": 200, "chkfile": None}
_SLIGHT_GAIN = 0.01
"""Hartree. For less, as in triplet O2, a symmetric solution that DIIS reaches is not given up."""
_LEAST_GAIN_OF_BREAKING = 0.2
"""Hartree. With less, UCCSD is as accurate from the symmetric solution. See
journal/finding-symmetry.md."""
_DEGENERATE = 1e-4
_LEVEL_SHIFT = 100.0
"""Hartree for each electron. It sorts orbitals by their filling first."""
_NEARLY_ORTHONORMAL = 1e-4
_ABELIAN_SUBGROUP = {"SO3": "D2h", "Dooh": "D2h", "Coov": "C2v"}


def solve_as_given(mean_field: Any) -> Any:
    """A converged copy of a mean field that has not been run: PySCF's solution, if it finds one."""
    solved = _diis(mean_field.copy())
    if not solved.converged:
        solved = _lowest(solved)
    return solved if solved.converged and solved.istype("KSCF") else _with_fixed_signs(solved)


def solve_molecule(pyscf: Any, system: Any, is_truncated: bool = False) -> Any:
    """Restricted Hartree-Fock for a `Mole` or `Cell`, with its own symmetry if that converges.

    `is_truncated` says that an active space will leave out empty orbitals.
    """
    first = _diis(system.RHF())
    if system.symmetry and not first.converged and system.groupname in _ABELIAN_SUBGROUP:
        subgroup = _ABELIAN_SUBGROUP[system.groupname]
        log.info("Hartree-Fock does not converge in %s symmetry.", system.groupname)
        return solve_molecule(pyscf, system.copy().build(symmetry_subgroup=subgroup), is_truncated)
    mean_field = _lowest(first)
    is_free = not (system.symmetry or hasattr(first, "cell"))
    if is_free and (mean_field is not first or _has_degenerate_levels(first)):
        return solve_with_free_symmetry(pyscf, system, is_truncated)
    if mean_field.converged or not system.symmetry:
        return _with_fixed_signs(mean_field)
    log.warning("warning: Hartree-Fock does not converge in %s symmetry.", system.groupname)
    return solve_with_free_symmetry(pyscf, system.copy().build(symmetry=False), is_truncated)


def solve_with_free_symmetry(pyscf: Any, system: Any, is_truncated: bool = False) -> Any:
    """Restricted Hartree-Fock in symmetry-adapted orbitals, unless they would cost accuracy.

    They make the integrals that symmetry forbids vanish, which shortens the circuits and divides
    the memory. But a partly filled degenerate shell, as in OH, has no solution of full symmetry,
    and stretched bonds have lower solutions that break it. Those are a better start for UCCSD only
    if they are far lower, and make a worse active space if that `is_truncated`. If it is not,
    the result is never above PySCF's own.
    """
    first = _diis(pyscf.scf.RHF(system))
    symmetric = [_diis(_sharing(pyscf.scf.RHF(x), first)) for x in _symmetric_copies(pyscf, system)]
    symmetric = [each for each in symmetric if overlap_error(each) < _NEARLY_ORTHONORMAL]
    if is_truncated and first.converged:  # Then the search for broken solutions is of no use.
        alike = (x for x in symmetric if x.converged and x.e_tot < first.e_tot + SAME_ENERGY)
        for adapted in map(_lowest, alike):
            if adapted.converged:
                return _orthonormal(adapted, first)
    plain = _lowest(first, *symmetric)
    gain = first.e_tot - plain.e_tot if first.converged else 0.0
    restarted = (second_order(each, dm0=plain.make_rdm1()) for each in symmetric)
    for adapted in chain(symmetric, restarted):
        if adapted.converged and (not plain.converged or adapted.e_tot < plain.e_tot + SAME_ENERGY):
            return _orthonormal(adapted, first)
    is_slight = SAME_ENERGY < gain < _SLIGHT_GAIN
    near = (each for each in symmetric if is_slight and each.e_tot < first.e_tot + SAME_ENERGY)
    limit = min(_LEAST_GAIN_OF_BREAKING, gain + SAME_ENERGY if first.converged else np.inf)
    for adapted in chain(near, map(_lowest, symmetric)):
        cost = adapted.e_tot - plain.e_tot
        if adapted.converged and (is_truncated or cost < limit):
            log.info("Hartree-Fock keeps the point group, at a cost of %.6f hartree.", cost)
            return _orthonormal(adapted, first)
    if gain > SAME_ENERGY:
        log.info(
            "The stable Hartree-Fock solution lies %.6f hartree below PySCF's first one.%s",
            gain,
            " It breaks the point group, which a Mole with symmetry=True keeps." * bool(symmetric),
        )
    return _with_fixed_signs(plain)


def linear_copy(system: Any) -> Any:
    """A `Mole` that is in a linear group or its subgroup, in the former. Otherwise None."""
    if system.symmetry and system.topgroup in ("Dooh", "Coov"):
        return system.copy().build(symmetry=True, symmetry_subgroup=system.topgroup)
    return None


def with_cylindrical_orbitals(mean_field: Any) -> Any:
    """A copy in the linear group, with the density's average about the axis as nearly as can be.

    A partly filled pi shell has no self-consistent solution of that symmetry. These are the natural
    orbitals of the averaged density, and among those of equal filling the canonical ones.
    """
    from scipy.linalg import eigh

    system, overlap = linear_copy(mean_field.mol), mean_field.get_ovlp()
    density = np.reshape(mean_field.make_rdm1(), (-1, *overlap.shape)).sum(axis=0)
    coulomb, exchange = mean_field.get_jk(dm=density)
    weights = overlap @ density @ overlap
    fock = mean_field.get_hcore() + coulomb - exchange / 2 - _LEVEL_SHIFT * weights
    bases, levels, columns = dict(zip(system.irrep_id, system.symm_orb, strict=True)), [], []
    for irrep, basis in bases.items():
        pair = [bases[k] for k in sorted({irrep, irrep ^ bool(momentum_of(irrep))})]
        mean = sum(each.T @ fock @ each for each in pair) / len(pair)
        energies, vectors = eigh(mean, pair[0].T @ overlap @ pair[0])
        levels.append(energies)
        columns.append(basis @ vectors)
    order = np.argsort(np.concatenate(levels), kind="stable")
    averaged = mean_field.copy()
    averaged.mol, averaged.mo_coeff = system, np.hstack(columns)[:, order]
    averaged.mo_occ = np.zeros(len(order))
    averaged.mo_occ[: len(mean_field.mo_occ)] = np.sort(mean_field.mo_occ)[::-1]
    log.info("The orbitals are averaged about the axis, so that they keep %s.", system.groupname)
    return _with_fixed_signs(averaged)


def _sharing(mean_field: Any, other: Any) -> Any:
    """With the two-electron integrals of `other`, unless symmetry has moved the atoms."""
    if np.array_equal(mean_field.mol.atom_coords(), other.mol.atom_coords()):
        mean_field._eri = other._eri
    return mean_field


def _has_degenerate_levels(mean_field: Any) -> bool:
    """Without symmetry, their orbitals mix at random."""
    return bool((np.diff(np.sort(mean_field.mo_energy)) < _DEGENERATE).any())


def _orthonormal(adapted: Any, plain: Any) -> Any:
    """PySCF also accepts a geometry that is only nearly symmetric, whose irreps then overlap."""
    if overlap_error(adapted) >= max(1e-11, 100 * overlap_error(plain)):
        orbitals = np.asarray(adapted.mo_coeff)
        weights, vectors = np.linalg.eigh(orbitals.T @ adapted.get_ovlp() @ orbitals)
        adapted.mo_coeff = orbitals @ (vectors / np.sqrt(weights)) @ vectors.T
    return _with_fixed_signs(adapted)


def has_unadapted_orbitals(pyscf: Any, system: Any, orbitals: Any) -> bool:
    """Whether the geometry has a point group of whose irreps these real orbitals are mixtures."""
    for symmetric in [*_symmetric_copies(pyscf, system)][-1:]:
        try:
            pyscf.symm.label_orb_symm(symmetric, symmetric.irrep_id, symmetric.symm_orb, orbitals)
        except ValueError:
            return True
    return False


def overlap_error(mean_field: Any, orbitals: Any = None) -> float:
    """How far the orbitals, by default the mean field's, are from orthonormal."""
    columns = np.asarray(mean_field.mo_coeff if orbitals is None else orbitals)
    overlaps = columns.conj().swapaxes(-1, -2) @ mean_field.get_ovlp() @ columns
    return float(np.abs(overlaps - np.eye(columns.shape[-1])).max())


def _symmetric_copies(pyscf: Any, system: Any) -> Iterator[Any]:
    try:  # A nearly linear geometry may pass for linear, and yet lack the subgroup.
        full = system.copy().build(symmetry=True)
        subgroup = _ABELIAN_SUBGROUP.get(full.groupname)
        abelian = subgroup and system.copy().build(symmetry=True, symmetry_subgroup=subgroup)
    except (pyscf.lib.exceptions.PointGroupSymmetryError, AssertionError):
        return
    if full.groupname != "C1":
        yield full
    if abelian:
        yield abelian


def _diis(mean_field: Any) -> Any:
    """Where DIIS breaks down, one plain iteration gives the second-order solver its start."""
    try:
        return mean_field.run(**_SETTINGS)
    except np.linalg.LinAlgError:
        return mean_field.run(diis=False, max_cycle=1)


def _lowest(first: Any, *others: Any) -> Any:
    """From the results of DIIS. Stability is analysed for real orbitals of molecules."""
    if not hasattr(first, "cell") and any(map(first.istype, ("RHF", "UHF"))):
        return lowest_solution(first, others)
    if first.converged:
        return first
    log.warning("warning: DIIS failed, so this Hartree-Fock solution may not be the lowest.")
    return second_order(first)


def _with_fixed_signs(mean_field: Any) -> Any:
    """Makes each orbital's first large coefficient positive, as eigensolvers differ in signs."""
    if not mean_field.converged:
        raise InputError(
            "Hartree-Fock did not converge; check the geometry, charge and spin, or converge "
            "it in PySCF and pass that mean field"
        )
    orbitals = np.asarray(mean_field.mo_coeff)
    large = np.abs(orbitals) > 0.4 * np.abs(orbitals).max(axis=-2, keepdims=True)
    first = np.take_along_axis(orbitals, large.argmax(axis=-2, keepdims=True), axis=-2)
    mean_field.mo_coeff = orbitals * np.sign(first).conj()
    return mean_field
