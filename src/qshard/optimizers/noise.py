"""Tells derivatives from rounding noise, which Adam would magnify a millionfold at each step."""

import numpy as np

from qshard.arrays import Floats

_ROUNDOFF = 2.0**-53
_NOISE, _MARGIN = 8, 4
"""Circuits of 3,500 gates showed so many roundoffs of the Hamiltonian's weight."""
_MOST_DROPPED = 9e-11
"""The margin gives way to the promised accuracy of a gradient, as long as the noise allows that."""


def without_noise(
    gradient: Floats,
    weight: float,
    slopes: Floats | float,
    tolerance: float,
    rounded: Floats | float = 0.0,
) -> Floats:
    """Set each derivative to 0 that its own rounding cannot tell from 0.

    `weight` is the sum of the sizes of the Hamiltonian's terms, and `slopes` has for each
    parameter that of the angles' derivatives by it. A derivative that reaches the user's
    `tolerance` for the gradient stays, since the run would otherwise seem to have converged.
    A plan's grid may have `rounded` each by so much more.
    """
    floor = np.minimum(_most_noise(weight, slopes, rounded), tolerance or np.inf)
    return np.where(np.abs(gradient) < floor, 0.0, gradient)


def refined(
    gradient: Floats,
    finer: Floats,
    weight: float,
    slopes: Floats | float,
    rounded: Floats | float = 0.0,
) -> tuple[Floats, Floats]:
    """Take each `finer` derivative that is not 0, and is the measured one but for its rounding.

    Also return the `slopes`, with 0 for those, so that `without_noise` keeps them however small.
    """
    is_taken = (finer != 0) & (np.abs(finer - gradient) < _most_noise(weight, slopes, rounded))
    return np.where(is_taken, finer, gradient), np.where(is_taken, 0.0, slopes)


def _most_noise(weight: float, slopes: Floats | float, rounded: Floats | float) -> Floats:
    noise, rounded = _NOISE * _ROUNDOFF * weight * slopes, np.where(slopes, rounded, 0.0)
    most = np.where(noise + 2 * rounded < _MOST_DROPPED, _MOST_DROPPED - 2 * rounded, np.inf)
    return np.asarray(np.minimum(_MARGIN * noise, most) + rounded)
