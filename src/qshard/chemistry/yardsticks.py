"""Classical energies by which to judge a trained one: full CI where it is cheap, else CCSD(T)."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from qshard.arrays import Numbers
from qshard.chemistry.amplitudes import fock_matrix, generalised_ccsd, unrestricted_ccsd
from qshard.chemistry.axial import momentum_meter
from qshard.chemistry.fci import (
    CHEAP_DETERMINANTS,
    determinant_count,
    is_cheap,
    target_energy,
)
from qshard.chemistry.lattices import SpinLattice
from qshard.chemistry.molecule import Molecule, log
from qshard.chemistry.occupation import filling, reference_energy, reference_occupation
from qshard.chemistry.selected_ci import Couplings
from qshard.chemistry.symmetry import determinant_of
from qshard.errors import QshardError
from qshard.units import CHEMICAL_ACCURACY

_QUICK_PRODUCTS, _QUICK_LATTICE_STATES = 1e9, 200_000
"""See journal/exact-yardstick.md."""
_LARGEST_AMPLITUDE = 0.15
"""Up to this, CCSD(T) is near full CI. See journal/valid-yardsticks.md."""


class Yardstick(NamedTuple):
    """At most one is known."""

    exact_energy: float | None = None
    ccsd_t_energy: float | None = None


def yardstick(
    molecule: Molecule | SpinLattice,
    exact: bool | None = None,
    ceiling: float = math.inf,
    complain: Callable[[str], object] = log.warning,
) -> Yardstick:
    """Compute full CI of the target if `exact` or if it is cheap, and else CCSD(T) if it is valid.

    The target's energy is known to be at most `ceiling`. Whatever goes wrong here is given to
    `complain`, and must not cost the trained result.
    """
    try:
        is_wanted = is_exact_usual(molecule) if exact is None else exact
        if isinstance(molecule, SpinLattice):
            return Yardstick(molecule.exact_energy() if is_wanted else None)
        if is_wanted:
            return Yardstick(target_energy(molecule))
        return Yardstick(ccsd_t_energy=_valid_ccsd_t_energy(molecule, ceiling))
    except Exception as error:
        cause = error if isinstance(error, QshardError) else repr(error)
        complain(f"warning: only the variance will show how accurate the energy is: {cause}.")
        return Yardstick()


def is_exact_usual(system: Molecule | SpinLattice) -> bool:
    """Whether the exact energy is cheap enough to be computed unasked."""
    if isinstance(system, SpinLattice):
        return system.state_count <= CHEAP_DETERMINANTS
    return is_cheap(system)


def is_exact_quick(system: Molecule | SpinLattice) -> bool:
    """Tell whether this process finds the exact energy sooner than ranks would."""
    if isinstance(system, SpinLattice):
        return system.state_count <= _QUICK_LATTICE_STATES
    return is_cheap(system) and determinant_count(system) * system.orbitals**4 <= _QUICK_PRODUCTS


def _require_one_determinant(molecule: Molecule) -> None:
    """CCSD(T) stays near its reference, which then mixes the target with other states."""
    occupied = reference_occupation(molecule)
    alpha, beta = map(set, occupied)
    is_mixed = bool(molecule.target.multiplicity and alpha - beta and beta - alpha)
    if meter := momentum_meter(molecule):
        reference = np.array([determinant_of(occupied, molecule.orbitals)])
        squared = Couplings(meter.operator("blocked")).matrix(reference).real
        is_mixed |= meter.axial.wanted > 1 or not meter.is_wanted(squared.item())
    if is_mixed:
        raise QshardError("CCSD(T) cannot describe this state, which needs several determinants")


def ccsd_t_energy(molecule: Molecule) -> float:
    """The molecule's CCSD(T) energy.

    Unrestricted or generalised, on the reference. It needs PySCF, and is no bound.
    """
    return _ccsd_t(molecule)[0]


def _valid_ccsd_t_energy(molecule: Molecule, ceiling: float) -> float:
    """Compute CCSD(T), and refuse it where one determinant does not dominate the state."""
    _require_one_determinant(molecule)
    energy, amplitude = _ccsd_t(molecule)
    if amplitude > _LARGEST_AMPLITUDE:
        raise QshardError(
            f"CCSD(T) is not reliable here, with a cluster amplitude of {amplitude:.2f}; --exact "
            "compares with full CI"
        )
    if energy > ceiling + CHEMICAL_ACCURACY * molecule.energy_unit:
        raise QshardError("CCSD(T) lies above a known upper bound; --exact compares with full CI")
    return energy


def _ccsd_t(molecule: Molecule) -> tuple[float, float]:
    """Return the energy, and the largest double amplitude or singular value of the singles."""
    has_triples = sum(molecule.electrons) > 2 and molecule.qubits - sum(molecule.electrons) > 2
    is_one_spin_idle = has_triples and not {0, molecule.orbitals}.isdisjoint(molecule.electrons)
    if is_one_spin_idle or not molecule.real_orbitals:  # PySCF's unrestricted (T) would crash.
        with generalised_ccsd(molecule, _semicanonical(molecule), "CCSD(T)") as (solver, integrals):
            triples = solver.ccsd_t(eris=integrals) if has_triples else 0.0
            energy = reference_energy(molecule) + float(np.real(solver.e_corr + triples))
            singles, doubles = [solver.t1], [solver.t2]
    else:
        with unrestricted_ccsd(molecule, _semicanonical(molecule), "CCSD(T)") as solver:
            triples = solver.ccsd_t() if has_triples else 0.0
            energy = molecule.constant + float(solver.e_tot + triples)
            singles, doubles = solver.t1, solver.t2
    amplitudes = np.concatenate([*map(np.linalg.svdvals, singles), *doubles], None)
    return energy, float(abs(amplitudes).max(initial=0))


def _semicanonical(molecule: Molecule) -> Numbers:
    """The triples need a Fock matrix that is diagonal among the filled orbitals, and the empty."""
    fock, filled = fock_matrix(molecule), filling(molecule).ravel() > 0
    beta, orbitals = np.arange(molecule.qubits) >= molecule.orbitals, np.zeros_like(fock)
    beta &= not molecule.spinors
    for group in filled & beta, filled & ~beta, ~filled & beta, ~filled & ~beta:
        block = np.ix_(group, group)
        orbitals[block] = np.linalg.eigh(fock[block])[1]
    return orbitals
