"""What `exact` checks of a molecule's target, beyond the search itself."""

import math

from msgspec.structs import replace

from qshard.api.connection import log
from qshard.api.targets import reviewed_level
from qshard.chemistry import Molecule
from qshard.chemistry.axial import BrokenAxisError, axial_momentum
from qshard.chemistry.point_groups import Target, multiplet_name
from qshard.chemistry.states.guesses import lowest_guesses
from qshard.chemistry.states.survey import require_state_momentum

_NOTICEABLE = 1e-5
_TRUSTED_SHARE, _LARGEST_CORRECTION = 0.7, 0.15
"""The second-order energy of so few determinants overshoots, for Cr2 by over half a hartree."""


def require_clear_target(molecule: Molecule, count: int) -> None:
    """Refuse, as `solve` does, a source that may mean another state or lacks the symmetry."""
    group, target = molecule.point_group, molecule.target
    is_linear = bool(group and group.is_linear and target.irrep is not None)
    lacks_axis = is_linear and not axial_momentum(molecule)
    if molecule.unmet_wish or lacks_axis or (target.ignores_isym and group and any(group.orbitals)):
        reviewed_level(molecule)
    if lacks_axis and count > 1:
        _require_one_momentum(molecule, count)
        log.warning(
            "warning: the active orbitals are not cylindrical, so a higher state may have another "
            "angular momentum in the same Abelian irrep."
        )


def _require_one_momentum(molecule: Molecule, count: int) -> None:
    """Refuse if the Abelian irrep's lowest states, which the search finds, differ in their Lz."""
    guesses = [] if molecule.is_complex else lowest_guesses(molecule, count, "blocked")
    for number, guess in enumerate(guesses[:count]):
        try:
            require_state_momentum(molecule, guess.states, guess.amplitudes)
        except BrokenAxisError:
            raise BrokenAxisError(
                f"the active orbitals are not cylindrical, so state {number} would have another "
                "angular momentum than the irrep's. Ask for fewer --states, or leave out --irrep "
                "for the states of all symmetries"
            ) from None


def higher_spin_estimate(molecule: Molecule) -> float:
    """Estimate roughly the lowest energy with the next higher spin."""
    electrons = max(molecule.electrons) + 1, min(molecule.electrons) - 1
    if electrons[0] > molecule.orbitals or electrons[1] < 0 or molecule.is_complex:
        return math.inf
    target = Target(electrons[0] - electrons[1] + 1)
    rival = replace(molecule, electrons=electrons, occupied=None, target=target)
    most = _LARGEST_CORRECTION * molecule.energy_unit
    estimates = (
        guess.energy - _TRUSTED_SHARE * min(guess.energy - guess.estimate, most)
        for guess in lowest_guesses(rival, 1, "blocked", rounds=1)
    )
    return min(estimates, default=math.inf)


def report_higher_spin(molecule: Molecule, estimate: float, energy: float) -> None:
    """Warn if that estimate lies below the lowest state that was found."""
    multiplicity = (molecule.target.multiplicity or 0) + 2
    if (gap := energy - estimate) > _NOTICEABLE * molecule.energy_unit:
        log.warning(
            "warning: a %s may lie lower, very roughly by %.3g mHa; --multiplicity %d chooses it.",
            *(multiplet_name(multiplicity), 1000 * gap, multiplicity),
        )
