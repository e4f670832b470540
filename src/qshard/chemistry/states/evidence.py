"""Whether a trained state is the wanted one. That the optimizer has stopped does not show it."""

import math
from collections.abc import Iterator, Sequence
from typing import Self

from msgspec import Struct, field

from qshard.chemistry.fci import determinant_count
from qshard.chemistry.molecule import Molecule, Occupation
from qshard.chemistry.states.guesses import lowest_guesses
from qshard.chemistry.states.survey import FULL_CI_DETERMINANTS, Level, own_and_rival
from qshard.chemistry.yardsticks import yardstick
from qshard.units import CHEMICAL_ACCURACY

TOLERATED_CONTAMINATION = 0.005
"""The mean of a penalty that is at least 1 on unwanted states, and so a bound on their weight."""
_PESSIMISM = 10
"""The variance over the gap is Temple's bound on the error. It is often this much too large."""
_USUAL_GAP = 0.1


class Expectation(Struct, frozen=True):
    """What a selected CI has shown of the wanted state."""

    ceiling: float = field(name="ceiling")
    """Its energy is at most this."""
    gaps: tuple[float, ...] | None = field(name="gaps")
    """To the next states of its spin and symmetry. None if the `ceiling` is its exact energy."""

    @classmethod
    def of(cls, level: Level) -> Self:
        space = level.space
        gaps = tuple(Level(space, root).estimate - level.estimate for root in space.roots)
        return cls(space.roots[0].energy, None if space.is_exact else gaps)

    def doubt(
        self,
        energy: float,
        variance: float | None,
        contamination: float,
        tolerance: float,
        unit: float = 1.0,
    ) -> str | None:
        """Why a state may be further than `tolerance` from the wanted one, or None.

        `unit` is the molecule's `energy_scale`.
        """
        if contamination > TOLERATED_CONTAMINATION:
            return "a part of the state has another spin or angular momentum"
        if energy - self.ceiling > tolerance:
            return f"its energy is at least {1000 * (energy - self.ceiling):.3g} mHa too high"
        if self.gaps is None:
            is_below = energy < self.ceiling - tolerance
            return (
                "its energy is too low, so a part of it has another symmetry" if is_below else None
            )
        if variance is None:
            return "its variance is not known"
        gap = min((each for each in self.gaps if each > tolerance), default=_USUAL_GAP * unit)
        if variance / gap > _PESSIMISM * tolerance:
            return (
                f"its variance, {variance:.2g}, allows an error of {1000 * variance / gap:.3g} mHa"
            )
        return None


def doubts_of_one(
    molecule: Molecule,
    occupied: Occupation,
    energy: float,
    variance: float | None,
    tolerance: float,
    ccsd_t: float | None = None,
) -> Iterator[str]:
    """Yield why a state that began in this determinant may not be the target's lowest.

    Full CI decides what the selected CI leaves open, if that takes seconds.
    """
    (own, rival), scale = own_and_rival(molecule, occupied), molecule.energy_scale
    expected = Expectation.of(own) if own else Expectation(math.inf, ())
    is_estimated = expected.gaps is not None
    if is_estimated and ccsd_t is not None and energy - ccsd_t > tolerance:
        yield f"its energy is {1000 * (energy - ccsd_t):.3g} mHa above the estimate of CCSD(T)"
    if doubt := expected.doubt(energy, variance, 0.0, tolerance, scale):
        yield doubt
    most_variance = CHEMICAL_ACCURACY * molecule.energy_unit * scale  # journal/valid-yardsticks.md
    if is_estimated and ccsd_t is None and (variance or 0.0) > most_variance:
        yield f"its variance, {variance:.2g}, is too large to show its accuracy; --exact decides"
    if rival > energy - tolerance:
        return
    is_quick = determinant_count(molecule) <= FULL_CI_DETERMINANTS
    if not is_quick or (exact := yardstick(molecule, exact=True).exact_energy) is None:
        yield (
            "another state lies too close for the selected CI to show that it is not lower; "
            "--irrep chooses a symmetry, and --exact decides"
        )
    elif energy - exact > tolerance:
        yield f"its energy is {1000 * (energy - exact):.3g} mHa above the exact one"


def doubts_of_several(
    molecule: Molecule,
    energies: Sequence[float],
    variances: Sequence[float | None],
    tolerance: float,
) -> Iterator[str]:
    """Yield why these may not be the target's lowest states, as far as a selected CI shows."""
    count, guesses = len(energies), lowest_guesses(molecule, len(energies), "blocked")
    ceilings = sorted(guess.energy for guess in guesses)
    for number, (energy, ceiling) in enumerate(zip(energies, ceilings, strict=False)):
        if energy - ceiling > tolerance:
            yield f"state {number} is at least {1000 * (energy - ceiling):.3g} mHa too high"
    for number, variance in enumerate(variances):
        if variance is None:
            yield "the variances are not known"
        elif variance > tolerance * molecule.energy_scale:
            yield (
                f"the variance of state {number}, {variance:.2g}, is too large to show its "
                "accuracy; --exact decides"
            )
    if any(guess.energy - guess.doubt < energies[-1] - tolerance for guess in guesses[count:]):
        yield (
            "another state lies too close for the selected CI to show that none was skipped; "
            "--exact decides"
        )
