"""A search for a step that meets the weak Wolfe conditions, one trial at a time."""

import math
from typing import NamedTuple

_SUFFICIENT_DECREASE = 1e-4
_CURVATURE = 0.9
_GROWTH = 4.0
_MOST_TRIALS = 10
_ENERGY_ROUNDING = 1e-14
_UNRESOLVED_FALL, _SMALL_GRADIENT = 1e-12, 1e-6
"""Of the Hamiltonian's weight. At a usual curvature, such a gradient promises such a fall."""


def energy_with(error: float) -> float:
    """Return the size of an energy whose rounding hides as much as two such errors can."""
    return 2 * error / _ENERGY_ROUNDING


class LinePoint(NamedTuple):
    """The energy and its derivative at a distance along the search direction."""

    length: float
    energy: float
    slope: float


class Search(NamedTuple):
    origin: LinePoint
    short: LinePoint
    """The longest trial known to be too short, or the origin."""
    long: LinePoint
    """The shortest trial known to be too long, or the origin if there is none yet."""
    length: float
    """Of the trial being evaluated."""
    trials: float = 1

    @staticmethod
    def begin(energy: float, slope: float, length: float) -> "Search":
        origin = LinePoint(0.0, energy, slope)
        return Search(origin, origin, origin, length)

    @staticmethod
    def from_scalars(scalars: tuple[float, ...]) -> "Search":
        origin, short, long = (LinePoint(*scalars[at : at + 3]) for at in (0, 3, 6))
        return Search(origin, short, long, *scalars[9:])

    def to_scalars(self) -> tuple[float, ...]:
        return *self.origin, *self.short, *self.long, self.length, float(self.trials)

    @property
    def exhausted(self) -> bool:
        return self.trials >= _MOST_TRIALS

    @property
    def promised_fall(self) -> float:
        """The fall that the origin's slope promises over the length of the trial."""
        return -self.origin.slope * self.length

    def accepts(self, trial: LinePoint, least_energy: float) -> bool:
        flat_enough = trial.slope >= _CURVATURE * self.origin.slope
        return self.descends(trial, least_energy) and (flat_enough or self.exhausted)

    def after(self, rejected: LinePoint, least_energy: float) -> "Search":
        descends = self.descends(rejected, least_energy)
        short, long = (rejected, self.long) if descends else (self.short, rejected)
        length = _interpolate(short, long) if long.length else _GROWTH * short.length
        return Search(self.origin, short, long, length, self.trials + 1)

    def descends(self, trial: LinePoint, least_energy: float) -> bool:
        """Whether the trial has descended enough.

        Where rounding hides the change in energy, the slope decides (Hager and Zhang).
        """
        origin = self.origin
        change = trial.energy - origin.energy
        if abs(change) <= _ENERGY_ROUNDING * max(abs(origin.energy), least_energy):
            return trial.slope <= (2 * _SUFFICIENT_DECREASE - 1) * origin.slope
        return change <= _SUFFICIENT_DECREASE * trial.length * origin.slope

    def shows_a_minimum(self, gradient_norm: float, weight: float) -> bool:
        """Whether rounding explains that this search along the steepest descent has failed."""
        return self._is_unresolved(weight) and gradient_norm <= _SMALL_GRADIENT * weight

    def shortened(self, last: LinePoint, weight: float) -> "Search | None":
        """A new search below the `last` trial of this failed one, if that was still too long."""
        origin = self.origin
        is_linear = abs(last.slope - origin.slope) <= (_CURVATURE - 1) * origin.slope
        if is_linear or self._is_unresolved(weight):
            return None
        return Search.begin(origin.energy, origin.slope, self.length / _GROWTH)

    def halved(self) -> "Search | None":
        """Halve a trial that has no energy or slope. None once it cannot come any nearer."""
        length = (self.short.length + self.length) / 2
        return self._replace(length=length) if 0 < length < self.length else None

    def _is_unresolved(self, weight: float) -> bool:
        return self.promised_fall <= _UNRESOLVED_FALL * max(abs(self.origin.energy), weight)


def _interpolate(short: LinePoint, long: LinePoint) -> float:
    """The minimum of the cubic through both samples, kept away from the ends."""
    width = long.length - short.length
    fraction = 0.5
    if width > 0:
        bend = short.slope + long.slope - 3 * (long.energy - short.energy) / width
        root = math.sqrt(max(bend * bend - short.slope * long.slope, 0.0))
        divisor = long.slope - short.slope + 2 * root
        if 0 < divisor < math.inf:
            fraction = 1 - (long.slope + root - bend) / divisor
    return short.length + width * min(max(fraction, 0.05), 0.8)
