"""Finds the lowest Hartree-Fock solution, by stability analysis and from several starts.

DIIS and the second-order solver both stop at saddle points, which abound where bonds are
stretched. See journal/molecule-inputs.md.
"""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from qshard.chemistry.molecule import log

SAME_ENERGY = 1e-7
_FLAT = 1e-5
"""A curvature nearer to 0 is that of a rotation which symmetry leaves free."""
_STIFF = 0.2
"""With no curvature below this, a solution is taken to have no rival."""
_MOST_DESCENTS = 12
_RANDOM_STARTS = 6
_FRONTIER = 0.5
"""Hartree. Starts mix the orbitals whose excitations cost at most this more than the first."""


def second_order(mean_field: Any, *orbitals_and_filling: Any, dm0: Any = None) -> Any:
    """A copy after PySCF's second-order solver, from its own orbitals unless others are given."""
    solver = mean_field.newton().set(conv_tol=1e-10, max_cycle=100)
    solver.kernel(*orbitals_and_filling, dm0=dm0)
    return solver.undo_soscf()


def lowest_solution(first: Any, others: Sequence[Any] = ()) -> Any:
    """The result `first` of DIIS, unless a lower one is found. `others` may have more symmetry."""
    curvature = _softest_rotation(first)[0] if first.converged else -np.inf
    lower = [each for each in others if each.e_tot < first.e_tot - SAME_ENERGY]
    if curvature > _STIFF and not lower:
        return first
    best, is_stable = (first, True) if curvature > -_FLAT else _descended(second_order(first))
    starts = [second_order(first, np.asarray(each.mo_coeff), each.mo_occ) for each in lower]
    for start in *starts, *_other_starts(best):
        found, stable = _descended(start)
        if found.converged and (not best.converged or found.e_tot < best.e_tot - SAME_ENERGY):
            best, is_stable = found, stable
    if best.converged and not is_stable:
        log.warning("warning: the lowest Hartree-Fock solution that was found is not stable.")
    return best


def _other_starts(mean_field: Any) -> Iterator[Any]:
    """Solutions from usual guesses, and from seeded mixtures near the Fermi level."""
    yield second_order(mean_field, dm0=mean_field.get_init_guess(key="1e"))
    if mean_field.mol.nao == len(mean_field.mo_coeff) and mean_field.istype("RHF"):
        yield second_order(mean_field, dm0=mean_field.get_init_guess(key="minao"))
        yield second_order(mean_field, dm0=_bonding_density(mean_field))
    _, diagonal = _hessian(mean_field)
    allowed = diagonal != 0
    frontier = allowed & (diagonal < diagonal[allowed].min(initial=np.inf) + 2 * _FRONTIER)
    for step in np.random.default_rng(0).normal(size=(_RANDOM_STARTS, len(diagonal))):
        yield second_order(mean_field, _rotated(mean_field, step * frontier), mean_field.mo_occ)


def _bonding_density(mean_field: Any) -> Any:
    """Near the Fermi level, the orbitals of least kinetic energy are filled.

    Every pairing of far-apart atoms is a minimum, and this start leads to that of neighbours.
    """
    orbitals, levels = np.array(mean_field.mo_coeff), mean_field.mo_energy
    filling = np.array(mean_field.mo_occ)
    top, bottom = levels[filling > 0].max(), levels[filling == 0].min(initial=np.inf)
    near = (levels > top - _FRONTIER / 2) & (levels < bottom + _FRONTIER / 2)
    kinetic = orbitals[:, near].T @ mean_field.mol.intor("int1e_kin") @ orbitals[:, near]
    orbitals[:, near] = orbitals[:, near] @ np.linalg.eigh(kinetic)[1]
    filling[near] = np.sort(filling[near])[::-1]
    return mean_field.make_rdm1(orbitals, filling)


def _descended(mean_field: Any) -> tuple[Any, bool]:
    """Follows instabilities downhill, and tells whether it reached a minimum."""
    for _ in range(_MOST_DESCENTS):
        curvature, direction = _softest_rotation(mean_field)
        if curvature > -_FLAT and mean_field.converged:
            return mean_field, True
        filling, angles = mean_field.mo_occ, (0.03, 0.1, 0.3, 0.6, 1.0, 1.5)
        orbitals = min(
            (_rotated(mean_field, sign * x * direction) for x in angles for sign in (1, -1)),
            key=lambda each: mean_field.energy_tot(mean_field.make_rdm1(each, filling)),
        )
        found = second_order(mean_field, orbitals, filling)
        if found.e_tot > mean_field.e_tot - 1e-9:
            return (found if found.converged else mean_field), curvature > -100 * _FLAT
        mean_field = found
    return mean_field, False


def _softest_rotation(mean_field: Any) -> tuple[float, Any]:
    """The lowest eigenpair of the orbital Hessian.

    PySCF's own analysis starts from the gradient, and so can miss a rotation of other symmetry.
    """
    return softest_direction(*_hessian(mean_field))


def softest_direction(product: Any, diagonal: Any) -> tuple[float, Any]:
    """Find a Hessian's lowest eigenpair from random starts, leaving out zeros of its diagonal."""
    from pyscf.lib import davidson

    if not (allowed := diagonal != 0).any():
        return np.inf, diagonal
    weights = allowed / (diagonal - diagonal.min() + 0.1) ** 2
    starts = np.random.default_rng(0).normal(size=(min(4, allowed.sum()), len(diagonal))) * weights
    value, vector = davidson(
        lambda x: product(x).real,
        list(starts),
        lambda residual, shift, _: allowed * residual / (np.abs(diagonal - shift) + 0.05),
        tol=1e-7,
        max_space=40,
        verbose=0,
    )
    return float(value), vector


def _hessian(mean_field: Any) -> tuple[Any, Any]:
    """Its product with a vector, and its diagonal, which is 0 where symmetry forbids a rotation."""
    _, product, diagonal = mean_field.newton().gen_g_hop(mean_field.mo_coeff, mean_field.mo_occ)
    return product, diagonal


def _rotated(mean_field: Any, step: Any) -> Any:
    solver, orbitals = mean_field.newton(), mean_field.mo_coeff
    return solver.rotate_mo(
        orbitals, solver.update_rotate_matrix(step, mean_field.mo_occ, mo_coeff=orbitals)
    )
