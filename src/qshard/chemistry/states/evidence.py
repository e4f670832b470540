"""Whether a trained state is the wanted one. That the optimizer has stopped does not show it."""

from typing import Self

from msgspec import Struct, field

from qshard.chemistry.fci import determinant_count
from qshard.chemistry.molecule import Molecule
from qshard.chemistry.states.survey import FULL_CI_DETERMINANTS, Level, rival_energy
from qshard.chemistry.yardsticks import yardstick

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

        `unit` is the molecule's `energy_unit`.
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


def lower_state(asked: Molecule, trained: Molecule, energy: float, tolerance: float) -> str | None:
    """Why the target of `asked` may be another state than the `trained` one, or None.

    Full CI decides what the selected CI leaves open, if that takes seconds.
    """
    if rival_energy(asked, trained) > energy - tolerance:
        return None
    is_quick = determinant_count(asked) <= FULL_CI_DETERMINANTS
    if not is_quick or (exact := yardstick(asked, exact=True).exact_energy) is None:
        return "another state lies too close for the selected CI to show that it is not lower"
    if energy - exact > tolerance:
        return f"its energy is {1000 * (energy - exact):.3g} mHa above the exact one"
    return None
