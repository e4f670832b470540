"""Tells derivatives from rounding noise, which Adam would magnify a millionfold at each step."""

import numpy as np

from qshard.arrays import Floats

_ROUNDOFF = 2.0**-53
_MARGIN = 32
"""The noise that was measured reached twice the roundoff of the Hamiltonian's weight."""
_MOST_DROPPED = 5e-11
"""The margin gives way to the promised accuracy of a gradient."""


def without_noise(gradient: Floats, weight: float, slopes: Floats | float) -> Floats:
    """Set each derivative to 0 that its own rounding cannot tell from 0.

    `weight` is the sum of the sizes of the Hamiltonian's terms, and `slopes` has for each
    parameter that of the angles' derivatives by it.
    """
    rounding = _ROUNDOFF * weight * slopes
    floor = np.clip(_MOST_DROPPED, rounding, _MARGIN * rounding)
    return np.where(np.abs(gradient) <= floor, 0.0, gradient)
