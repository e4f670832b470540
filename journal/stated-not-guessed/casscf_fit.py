"""Not chosen: recognise a CASSCF's own active space by fitting its density."""

import numpy as np
from numpy.typing import NDArray

from qshard.chemistry.molecule import Molecule
from qshard.chemistry.occupation import UNCONVERGED, fock_operators

_CLEAR_MIXING = 1e-3
"""Off the diagonal of a Fock matrix, in hartree: far more than a converged CASSCF leaves."""
_SPARE_EQUATIONS = 3
"""A fit is evidence only if it has this many more equations than unknowns."""


def is_casscf_space(molecule: Molecule, window: range) -> bool:
    """Tell whether the orbitals were optimised for this active space, and for no part of it."""
    places = np.arange(molecule.orbitals)
    core, active = places < window.start, np.isin(places, window)
    if not molecule.restricted or _least_mixing(molecule, core, active) > UNCONVERGED:
        return False
    return all(
        _least_mixing(molecule, frozen, active & (places != orbital)) > _CLEAR_MIXING
        for orbital in window
        for frozen in (core, core | (places == orbital))
    )


def _least_mixing(molecule: Molecule, core: NDArray[np.bool_], active: NDArray[np.bool_]) -> float:
    """Fit a density of the active orbitals that makes the Fock matrix of the others diagonal.

    Returns the largest element that is left, or infinity if there were too few to prove anything.
    """
    two, unit = molecule.two_body[0], molecule.energy_unit
    pairs = np.triu(~active[:, None] & ~active, 1)
    fields = (two[pairs] - two.swapaxes(1, 3)[pairs] / 2) / unit
    fields = (fields + fields.swapaxes(1, 2))[:, np.triu(active[:, None] & active)]
    core_field = fock_operators(molecule, np.array([core, core], float))[0][pairs] / unit
    density, _, rank, _ = np.linalg.lstsq(fields, -core_field, rcond=UNCONVERGED)
    if np.count_nonzero(abs(core_field) > _CLEAR_MIXING) < rank + _SPARE_EQUATIONS:
        return np.inf
    return float(abs(core_field + fields @ density).max())
