"""Errors of a plan that grow with angles, their slopes or a loss's weights."""

import math
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from msgspec import UNSET, DecodeError, Struct, UnsetType, field

from qshard import codec
from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.model.expression import Angle

_SLOPE_ROOM = 16.0
"""A run's plan allows so many times the slopes that it begins with, each taken as 1 larger."""


class DriftTerm(NamedTuple):
    """The state may move by `rate` for each radian by which the size of `angle` exceeds `free`."""

    angle: Angle
    free: float
    rate: float


class Drift(Struct, frozen=True):
    """Its terms together must stay within `allowance`, which is what the budget has left."""

    terms: tuple[DriftTerm, ...] = field(name="terms")
    allowance: float = field(name="allowance")
    curved: tuple[Angle, ...] = field(name="curved", default=())
    """Angles of which some are not linear. A derivative multiplies errors by their slopes."""
    steepest: float = field(name="steepest", default=0.0)
    """The most that the sizes of their slopes by one parameter may add up to.

    In format 7, which lacks `sway`, it limits each slope by itself.
    """
    sway: float | UnsetType = field(name="sway", default=UNSET)
    """What the terms' total is multiplied by and added to 1 / `steepest`. Format 7 lacks it."""
    most_weight: float | UnsetType = field(name="most_weight", default=UNSET)
    """By how much a loss's weights may exceed those that it was planned for."""


class DriftCheck:
    """Tells at which parameters and weights a plan is as accurate as promised."""

    def __init__(self, drift: Drift, parameter_count: int) -> None:
        from qshard.model.tape import AngleTape  # Reading a plan should not cost Numba's import.

        self._tape = AngleTape([each.angle for each in drift.terms], parameter_count)
        self._free, self._rates = np.reshape([each[1:] for each in drift.terms], (-1, 2)).T
        self._curved = AngleTape(drift.curved, parameter_count)
        self._drift = drift

    def holds_at(self, points: Sequence[Floats], weight: float = 1.0, moves: bool = False) -> bool:
        """Check these points. A run that `moves` on from them needs room for steeper angles."""
        if weight > (self._drift.most_weight or math.inf):
            return False
        return all(self._holds_at(point, moves) for point in points)

    def _holds_at(self, params: Floats, moves: bool) -> bool:
        drift, excesses = self._drift, np.maximum(abs(self._tape.values(params)) - self._free, 0)
        moved = math.fsum((excesses * self._rates).tolist())
        if moved > drift.allowance:
            return False
        with suppress(InputError):  # No plan has a gradient at a kink, and any has the energy.
            slopes = abs(self._curved.derivatives(params))
            if drift.sway is UNSET:
                return not np.any(slopes > drift.steepest)
            slopes = _SLOPE_ROOM * (slopes + 1) if moves else slopes
            sums = np.bincount(self._curved.parameter_of_entry, slopes)
            return not sums.size or bool(
                sums.max() * (1 / drift.steepest + moved * drift.sway) <= 1
            )
        return True


class _DriftOutline(Struct, frozen=True):
    """A plan, reduced to what its drift is checked by."""

    parameter_count: int = field(name="parameter_count")
    drift: Drift | None = field(name="drift", default=None)


def drift_check_of(plan: bytes) -> DriftCheck | None:
    """None if it is right at any parameters. What is no plan at all has no drift."""
    with suppress(DecodeError):
        outline = codec.decode(plan, _DriftOutline)
        return DriftCheck(outline.drift, outline.parameter_count) if outline.drift else None
    return None
