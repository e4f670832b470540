"""The overlap and the dipole between two states of one molecule that are in different orbitals.

Two determinants overlap by the determinant of their orbitals' overlaps (Lowdin's rule). A
one-electron element is its derivative, which an imaginary step gives without rounding.
"""

import math

import numpy as np

from qshard.arrays import Ints, Numbers
from qshard.chemistry.fci import strings_of
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.pyscf_import import has_pyscf, single_threaded_pyscf
from qshard.errors import InputError

MOST_STRINGS = 1000
"""Of one spin. The tables of their overlaps then take 16 MB each."""
_ROUNDING, _STEP = 1e-11, 2.0**-80
_LEAST_CORE_OVERLAP = 1e-3


def differ_comparably(bra: OrbitalBasis, ket: OrbitalBasis, electrons: tuple[int, int]) -> bool:
    """Tell whether these are two small spaces of real, restricted orbitals of one molecule."""
    if not (bra.mole and ket.mole and has_pyscf()):
        return False
    count = bra.active.shape[-1]
    return (
        bra.mole | {"spin": 0} == ket.mole | {"spin": 0}
        and (bra.ncore, bra.mo_coeff.shape) == (ket.ncore, ket.mo_coeff.shape)
        and all(each.mo_coeff.ndim == 2 and np.isrealobj(each.mo_coeff) for each in (bra, ket))
        and abs(bra.mo_coeff - ket.mo_coeff).max() > _ROUNDING
        and math.comb(count, min(max(electrons), count // 2)) <= MOST_STRINGS
    )


def overlap_and_dipole(
    bases: tuple[OrbitalBasis, OrbitalBasis],
    states: tuple[Numbers, Numbers],
    electrons: tuple[int, int],
) -> tuple[complex, Numbers]:
    """Compute both between the CI matrices of a bra and a ket, each in its own orbitals."""
    (bra, ket), core, active = bases, slice(bases[0].ncore), slice(bases[0].ncore, None)
    assert bra.mole
    with single_threaded_pyscf("states in different orbitals") as pyscf:
        system = pyscf.M(**bra.mole, verbose=0)
        overlap, positions = system.intor("int1e_ovlp"), system.intor("int1e_r")
        nuclei = system.atom_charges() @ system.atom_coords()
        if np.linalg.svdvals(bra.core.T @ overlap @ ket.core).min(initial=1) < _LEAST_CORE_OVERLAP:
            raise InputError(
                "the two states are in different orbitals, and one has frozen an orbital that the "
                "other has not. Make that orbital active"
            )
        moments = []
        for position in positions:
            both = bra.mo_coeff.T @ (overlap - 1j * _STEP * position) @ ket.mo_coeff
            through_core = both[active, core] @ np.linalg.solve(
                both[core, core], both[core, active]
            )
            up, down = (
                math.prod(_pivots(both[core, core]))
                * _minors(both[active, active] - through_core, n)
                for n in electrons
            )
            value = np.vdot(states[0], up.real @ states[1] @ down.real.T)
            slope = up.imag @ states[1] @ down.real.T + up.real @ states[1] @ down.imag.T
            moments.append(np.vdot(states[0], slope) / _STEP)
    return complex(value), value * nuclei + moments


def _pivots(matrix: Numbers) -> list[complex]:
    """Return factors of the determinant, but for its sign. NumPy's own loses the step."""
    from scipy.linalg import lu_factor

    return list(lu_factor(matrix)[0].diagonal()) if len(matrix) else []


def _minors(matrix: Numbers, size: int) -> Numbers:
    """Tabulate the determinants of all choices of so many rows and columns, by Laplace's rule."""
    minors, fewer = np.ones((1, 1), matrix.dtype), strings_of(len(matrix), 0)
    for count in range(1, size + 1):
        strings = strings_of(len(matrix), count)
        filled: Ints = (
            np.nonzero(strings[:, None] >> np.arange(len(matrix)) & 1)[1].reshape(-1, count).T
        )
        without = fewer.searchsorted(strings ^ 1 << filled)
        larger = np.zeros((len(strings),) * 2, matrix.dtype)
        for k in range(count):
            larger += (
                (-1) ** k
                * matrix[np.ix_(filled[0], filled[k])]
                * minors[np.ix_(without[0], without[k])]
            )
        minors, fewer = larger, strings
    return minors
