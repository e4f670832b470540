"""Classical energies by which to judge a trained one: full CI where it is cheap, else CCSD(T)."""

from typing import NamedTuple

import numpy as np

from qshard.arrays import Numbers
from qshard.chemistry.amplitudes import fock_matrix, generalised_ccsd, unrestricted_ccsd
from qshard.chemistry.axial import axial_momentum
from qshard.chemistry.fci import CHEAP_DETERMINANTS, is_cheap, require_within_limit, target_energy
from qshard.chemistry.lattices import SpinLattice
from qshard.chemistry.molecule import Molecule, log
from qshard.chemistry.occupation import filling, reference_energy, reference_occupation
from qshard.chemistry.selected_ci import Couplings
from qshard.chemistry.symmetry import determinant_of
from qshard.errors import QshardError

_LARGEST_EXCESS = 0.5
"""Of the reference's Lz^2. One that is half Sigma and half Delta has 2."""


class Yardstick(NamedTuple):
    """At most one is known."""

    exact_energy: float | None = None
    ccsd_t_energy: float | None = None


def yardstick(molecule: Molecule | SpinLattice, exact: bool | None = None) -> Yardstick:
    """Full CI if `exact`, or by default if it is cheap. Either is for the molecule's target.

    Whatever goes wrong here gives a warning, and must not cost the trained result.
    """
    try:
        is_wanted = is_exact_usual(molecule) if exact is None else exact
        if isinstance(molecule, SpinLattice):
            return Yardstick(molecule.exact_energy() if is_wanted else None)
        if is_wanted:
            return Yardstick(target_energy(molecule))
        _require_one_determinant(molecule)
        return Yardstick(ccsd_t_energy=ccsd_t_energy(molecule))
    except Exception as error:
        cause = error if isinstance(error, QshardError) else repr(error)
        log.warning("warning: only the variance will show how accurate the energy is: %s.", cause)
        return Yardstick()


def is_exact_usual(system: Molecule | SpinLattice) -> bool:
    """Whether the exact energy is cheap enough to be computed unasked."""
    if isinstance(system, SpinLattice):
        return system.state_count <= CHEAP_DETERMINANTS
    return is_cheap(system)


def _require_one_determinant(molecule: Molecule) -> None:
    """CCSD(T) stays near its reference, which then mixes the target with other states."""
    occupied = reference_occupation(molecule)
    alpha, beta = map(set, occupied)
    is_mixed = bool(molecule.target.multiplicity and alpha - beta and beta - alpha)
    if axial := axial_momentum(molecule):
        reference = np.array([determinant_of(occupied, molecule.orbitals)])
        squared = Couplings(axial.squared(molecule.orbitals, "blocked")).matrix(reference).real
        is_mixed |= axial.wanted > 1 or abs(squared.item() - axial.wanted**2) > _LARGEST_EXCESS
    if is_mixed:
        raise QshardError("CCSD(T) cannot describe this state, which needs several determinants")


def require_exact_in_reach(system: Molecule | SpinLattice) -> None:
    if isinstance(system, SpinLattice):
        system.require_within_limit()
    else:
        require_within_limit(system)


def ccsd_t_energy(molecule: Molecule) -> float:
    """The molecule's CCSD(T) energy.

    Unrestricted or generalised, on the reference. It needs PySCF, and is no bound.
    """
    has_triples = sum(molecule.electrons) > 2 and molecule.qubits - sum(molecule.electrons) > 2
    is_one_spin_idle = has_triples and not {0, molecule.orbitals}.isdisjoint(molecule.electrons)
    if is_one_spin_idle or not molecule.real_orbitals:  # PySCF's unrestricted (T) would crash.
        with generalised_ccsd(molecule, _semicanonical(molecule), "CCSD(T)") as (solver, integrals):
            triples = solver.ccsd_t(eris=integrals) if has_triples else 0.0
            return reference_energy(molecule) + float(np.real(solver.e_corr + triples))
    with unrestricted_ccsd(molecule, _semicanonical(molecule), "CCSD(T)") as solver:
        return molecule.constant + float(solver.e_tot + (solver.ccsd_t() if has_triples else 0.0))


def _semicanonical(molecule: Molecule) -> Numbers:
    """The triples need a Fock matrix that is diagonal among the filled orbitals, and the empty."""
    fock, filled = fock_matrix(molecule), filling(molecule).ravel() > 0
    beta, orbitals = np.arange(molecule.qubits) >= molecule.orbitals, np.zeros_like(fock)
    beta &= not molecule.spinors
    for group in filled & beta, filled & ~beta, ~filled & beta, ~filled & ~beta:
        block = np.ix_(group, group)
        orbitals[block] = np.linalg.eigh(fock[block])[1]
    return orbitals
