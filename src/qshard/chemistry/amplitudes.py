"""Cluster amplitudes over spin orbitals, from which ansatz circuits start."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import numpy as np
from msgspec import Struct

from qshard.arrays import Floats, Ints, Numbers
from qshard.chemistry.molecule import Molecule
from qshard.chemistry.occupation import filling
from qshard.chemistry.pyscf_import import single_threaded_pyscf
from qshard.errors import InputError

_SMALLEST_GAP = 1e-4


class ClusterAmplitudes(Struct, frozen=True, eq=False):
    """The single and double amplitudes of a cluster operator T.

    T = sum of singles[i, a] a†i + 1/4 sum of doubles[i, j, a, b] a†b†ji.
    i and j count along `filled`, a and b along `empty`. Those hold spin * orbitals + orbital.
    """

    filled: Ints
    empty: Ints
    singles: Numbers
    doubles: Numbers


def mp2_amplitudes(molecule: Molecule) -> ClusterAmplitudes:
    """Cluster amplitudes from perturbation theory, without PySCF.

    First-order doubles. Singles go to second order, since the first vanishes for Hartree-Fock.

    Excitations between degenerate orbitals, where the theory diverges, get zero.
    """
    filled, empty = filled_and_empty(molecule)
    coulomb = spin_orbital_integrals(molecule)[1]

    def antisymmetric(p: Ints, q: Ints, r: Ints, s: Ints) -> Numbers:
        return _antisymmetric(coulomb, p, q, r, s)

    fock = fock_matrix(molecule)
    levels = fock.diagonal().real
    gaps = levels[filled, None] - levels[empty]
    pair_gaps = gaps[:, None, :, None] + gaps[:, None, :]
    least = _SMALLEST_GAP * molecule.energy_unit
    doubles = _quotient(antisymmetric(filled, filled, empty, empty).conj(), pair_gaps, least)
    drive = fock[np.ix_(filled, empty)].conj()
    drive += np.einsum("ajbc,ijbc->ia", antisymmetric(empty, filled, empty, empty), doubles) / 2
    drive -= np.einsum("jkib,jkab->ia", antisymmetric(filled, filled, filled, empty), doubles) / 2
    return ClusterAmplitudes(filled, empty, _quotient(drive, gaps, least), doubles)


def ccsd_amplitudes(molecule: Molecule) -> ClusterAmplitudes:
    """Unrestricted CCSD on the reference determinant, or generalised if orbitals are complex."""
    filled, empty = filled_and_empty(molecule)
    spins = np.append(filled, empty) // molecule.orbitals
    advice = "; start from MP2 amplitudes"
    if not molecule.real_orbitals:
        with generalised_ccsd(molecule, np.eye(molecule.qubits), "CCSD", advice) as (solver, _):
            return ClusterAmplitudes(filled, empty, solver.t1, solver.t2)
    with unrestricted_ccsd(molecule, np.eye(molecule.qubits), "CCSD", advice) as solver:
        from pyscf.cc.addons import spatial2spin

        singles, doubles = (spatial2spin(t, spins) for t in (solver.t1, solver.t2))
    return ClusterAmplitudes(filled, empty, np.asarray(singles), np.asarray(doubles))


@contextmanager
def unrestricted_ccsd(
    molecule: Molecule, orbitals: Floats, purpose: str, advice: str = ""
) -> Iterator[Any]:
    """PySCF's converged solver, without the constant. `orbitals` are columns over spin orbitals."""
    (core, coulomb), count = spin_orbital_integrals(molecule), molecule.orbitals
    order = np.append(*filled_and_empty(molecule))
    with single_threaded_pyscf(purpose) as pyscf:
        system = pyscf.M(verbose=0)
        system.nelec, system.incore_anyway = molecule.electrons, True
        field = pyscf.scf.uhf.UHF(system)
        field.get_hcore, field.get_ovlp = lambda *_: core, lambda *_: np.eye(2 * count)
        field._eri = pyscf.ao2mo.restore(8, coulomb, 2 * count)
        field.mo_coeff = np.array([orbitals[:, order[order // count == s]] for s in (0, 1)])
        field.mo_occ = 1.0 * (np.arange(count) < np.array(molecule.electrons)[:, None])
        solver = pyscf.cc.uccsd.UCCSD(field)
        with suppress(np.linalg.LinAlgError):  # DIIS breaks down where orbitals are degenerate.
            solver.run(max_cycle=300, conv_tol=1e-9 * molecule.energy_unit)
        if not solver.converged:
            raise InputError(f"CCSD did not converge for this molecule{advice}")
        yield solver


@contextmanager
def generalised_ccsd(
    molecule: Molecule, orbitals: Numbers, purpose: str, advice: str = ""
) -> Iterator[tuple[Any, Any]]:
    """PySCF's converged solver over spin orbitals, and its integrals, which may be complex."""
    coulomb = spin_orbital_integrals(molecule)[1]
    for columns in (orbitals.conj(), orbitals) * 2:
        coulomb = np.tensordot(coulomb, columns, (0, 0))
    filled, empty = filled_and_empty(molecule)
    order = np.append(filled, empty)
    with single_threaded_pyscf(purpose) as pyscf:
        integrals = pyscf.cc.gccsd._PhysicistsERIs()
        integrals.fock = (orbitals.conj().T @ fock_matrix(molecule) @ orbitals)[
            np.ix_(order, order)
        ]
        integrals.mo_energy, integrals.nocc = integrals.fock.diagonal().real, len(filled)
        for block in "oooo", "ooov", "oovv", "ovov", "ovvo", "ovvv", "vvvv":
            axes = (filled if letter == "o" else empty for letter in block)
            setattr(integrals, block, _antisymmetric(coulomb, *axes))
        field = pyscf.scf.ghf.GHF(pyscf.M(verbose=0))
        field.mo_coeff, field.mo_occ = np.eye(len(order)), 1.0 * np.isin(order, filled)
        solver = pyscf.cc.gccsd.GCCSD(field)
        with suppress(np.linalg.LinAlgError):
            solver.converged, solver.e_corr, solver.t1, solver.t2 = pyscf.cc.ccsd.kernel(
                solver, integrals, max_cycle=300, tol=1e-9 * molecule.energy_unit, verbose=0
            )
        if not solver.converged:
            raise InputError(f"CCSD did not converge for this molecule{advice}")
        yield solver, integrals


def _antisymmetric(coulomb: Numbers, p: Ints, q: Ints, r: Ints, s: Ints) -> Numbers:
    """<pq||rs>"""
    direct: Numbers = coulomb[np.ix_(p, r, q, s)].transpose(0, 2, 1, 3)
    return np.ascontiguousarray(direct - coulomb[np.ix_(p, s, q, r)].transpose(0, 2, 3, 1))


def filled_and_empty(molecule: Molecule) -> tuple[Ints, Ints]:
    filled = filling(molecule).ravel()
    return np.flatnonzero(filled), np.flatnonzero(filled == 0)


def fock_matrix(molecule: Molecule) -> Numbers:
    """Of the reference determinant, over spin orbitals."""
    (core, coulomb), filled = spin_orbital_integrals(molecule), filling(molecule).ravel() > 0
    field: Numbers = np.einsum("pqii->ipq", coulomb) - np.einsum("piiq->ipq", coulomb)
    return np.asarray(core + field[filled].sum(axis=0))


def spin_orbital_integrals(molecule: Molecule) -> tuple[Numbers, Numbers]:
    """h[p, q] and (pq|rs), with all alpha orbitals first."""
    if molecule.spinors:
        return molecule.spinors
    count = molecule.orbitals
    core, coulomb = (np.zeros((2 * count,) * axes, molecule.one_body.dtype) for axes in (2, 4))
    halves = list(enumerate((slice(count), slice(count, None))))
    for first, left in halves:
        core[left, left] = molecule.one_body[first]
        for second, right in halves:
            coulomb[left, left, right, right] = molecule.coulomb(first, second)
    return core, coulomb


def _quotient(drive: Numbers, gaps: Floats, least_gap: float) -> Numbers:
    """An amplitude that is no longer an angle becomes that of two degenerate levels."""
    found: Numbers = drive / np.where(np.abs(gaps) > least_gap, gaps, np.inf)
    diverged = np.abs(found) > np.pi
    found[diverged] *= np.pi / 4 / np.abs(found[diverged])
    return found
