"""Chooses the steps of a plan's grids, so that rounding to them stays within a budget.

docs/internals/rounding.md has the proof, and its letters are named here. Only correctly rounded
operations enter, so every rank of every machine finds the same steps.
"""

import math
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple, replace

from qshard.arithmetic.grid import PlannedGrid, Rounding
from qshard.arithmetic.plan import Plan
from qshard.arrays import Floats

BUDGET = 2.5e-11
"""For an amplitude, the energy and each derivative, and for what moves a check for damage."""
_HIGHER_ORDERS = 1.001
_FULL_WEIGHT = 16.0
"""A lighter Hamiltonian gets a budget in proportion, and so keeps its relative accuracy."""
_FORWARD_SHARE, _EARLY_SHARE = 5 / 6, 1 / 8
_MOST_UNDONE, _MOST_OF_LAM = 2.0**-37, 2.0**-38
"""Of B, and of L over the length of H psi. The checks for damage then have room for both."""
_MOST_STEPS = 2.0**54
"""If a usual value has more, the grid saves no bit."""
_FINEST_STEP = 2.0**-958
"""The packer takes no finer one. Rounding multiplies by the reciprocal, which must be finite."""


class GridSteps(Struct, frozen=True):
    """The steps for one evaluation. A vector whose step is 0 is not rounded."""

    psi: float = 0.0
    """Until the adjoint sweep."""
    undone: float = 0.0
    """psi's in the adjoint sweep."""
    lam: float = 0.0
    slope: float = 1.0
    inner_slope: float = 1.0
    """S and T: the largest summed slopes of a parameter, or 1 if that is more."""
    forward_error: float = 0.0
    early_error: float = 0.0
    """F and K."""
    error: float = 0.0
    inner_error: float = 0.0
    """The most that a derivative is off by for each unit of S, and of T. The first bounds the
    energy's error too."""

    @property
    def bound(self) -> float:
        """Return the most that an amplitude, the energy or a derivative is off by."""
        of_numbers = self.slope * self.error + self.inner_slope * self.inner_error
        return max(_HIGHER_ORDERS * self.forward_error, of_numbers)


NO_GRID = GridSteps()


def mean_steps(several: Sequence[GridSteps]) -> GridSteps:
    """Return steps whose bounds hold for the mean of several evaluations.

    Each splits the budget in its own way, so the largest of either error would exceed it together.
    """
    largest = GridSteps(*map(max, zip(*map(astuple, several), strict=True)))
    errors = zip(*((own.error, own.inner_error) for own in several), strict=True)
    error, inner = (math.fsum(each) / len(several) for each in errors)
    return replace(largest, error=error, inner_error=inner)


def budget_of(grid: PlannedGrid) -> float:
    """Return the most that a plan's grid may change the energy or a derivative."""
    return BUDGET * min(1.0, grid.weight / _FULL_WEIGHT)


class _Tally:
    """Adds up the worst errors of some roundings of one vector, for a step of 1."""

    def __init__(self, roundings: Iterable[Rounding], vector: int, enters_slopes: bool) -> None:
        """Collect the errors of one vector's roundings.

        If it `enters_slopes`, a direct pass also takes a derivative with what it has rounded.
        """
        own = [rounding for rounding in roundings if vector in rounding.vectors]
        self._errors = np.sqrt(np.array([rounding.doubles for rounding in own], float)) / 2
        self._angles = np.array([rounding.angle for rounding in own], np.int64)
        self._once = self._errors[self._angles >= 0].max(initial=0.0) * np.array([enters_slopes])

    def error_at(self, angles: Floats) -> float:
        sines = np.minimum(np.abs(np.append(angles, 2.0)[self._angles]) / 2, 1.0)
        return math.fsum([*(sines * self._errors).tolist(), *self._once.tolist()])


class StepRule:
    """Finds the steps for a plan with a grid, at any angles."""

    def __init__(self, plan: Plan) -> None:
        assert plan.grid
        forward, operator, adjoint = (
            plan.phases[name].roundings or () if name in plan.phases else ()
            for name in ("forward", "hamiltonian", "backward")
        )
        early = [rounding for rounding in adjoint if rounding.index < plan.first_with_whole_lam]
        late = adjoint[len(early) :]
        self._forward = _Tally([*forward, *early], 0, False)
        self._early = _Tally([*operator, *early], 1, False)
        self._undone, self._lam = _Tally(late, 0, True), _Tally(late, 1, False)
        budget = budget_of(plan.grid) / (_HIGHER_ORDERS * _HIGHER_ORDERS)
        self._sizes = np.array([plan.grid.weight, math.sqrt(plan.shape.stored_doubles), budget])
        """W, the root of the number of values, and the budget for terms of first order. A checksum
        can cover them in an array."""

    def first(self, angles: Floats, slopes: Floats) -> GridSteps:
        """Choose the steps that hold until H psi is whole, given `PlannedGrid.slopes`."""
        weight, (slope, inner) = self._weight, slopes.max(axis=1, initial=1.0).tolist()
        allowed = _FORWARD_SHARE * self._budget / (weight * (4 * slope + inner))
        psi, forward = self._step(self._forward, angles, allowed, 1.0)
        allowed = _EARLY_SHARE * self._budget / slope
        lam, early = self._step(self._early, angles, allowed, weight / _FULL_WEIGHT)
        error = _HIGHER_ORDERS * 2 * weight * forward
        return GridSteps(psi, psi, lam, slope, inner, forward, early, error)

    def adjoint(self, first: GridSteps, angles: Floats, mean: float, spread: float) -> GridSteps:
        """Choose the steps for the rest, once lam less `mean` times psi has the length `spread`."""
        outer = 2 * (self._weight + spread) * first.forward_error + first.early_error
        inner = spread * first.forward_error
        room = (self._budget - first.slope * outer) / first.inner_slope
        allowed = min(_MOST_UNDONE, (room - inner) / (2 * spread)) if spread else _MOST_UNDONE
        undone, error = self._step(self._undone, angles, allowed, 1.0)
        inner += spread * error
        allowed = min(room - inner, _MOST_OF_LAM * math.sqrt(mean * mean + spread * spread))
        lam, error = self._step(self._lam, angles, allowed, spread)
        outer, inner = _HIGHER_ORDERS * outer, _HIGHER_ORDERS * (inner + error)
        return replace(first, undone=undone, lam=lam, error=outer, inner_error=inner)

    @property
    def _weight(self) -> float:
        return float(self._sizes[0])

    @property
    def _budget(self) -> float:
        return float(self._sizes[2])

    def _step(
        self, tally: _Tally, angles: Floats, allowed: float, length: float
    ) -> tuple[float, float]:
        """Return the coarsest step whose error is `allowed`, and that error, or two zeros if it
        would save nothing on a vector of this `length`."""
        error = tally.error_at(angles)
        if not (error > 0 and 0 < allowed < math.inf):
            return 0.0, 0.0
        step = math.ldexp(0.5, math.frexp(min(allowed / error, 1.0))[1])
        usual = length / self._sizes[1]
        is_of_use = usual < _MOST_STEPS * step and allowed / error >= _FINEST_STEP
        return (step, step * error) if is_of_use else (0.0, 0.0)
