"""Leaves a start at which the gradient vanishes, since it may be a saddle or a maximum.

No descent could leave it, and no second derivative is at hand. See journal/stationary-starts.md.
"""

import math

import numpy as np

from qshard.arrays import Floats
from qshard.optimizers.method import Total, length_of
from qshard.optimizers.scale import energy_factor
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.spsa import random_fractions
from qshard.optimizers.state import OptimizerState

_LARGEST_TURN, _LONGEST_MOVE = 0.1, 0.5
"""In radians, of one angle and of all together."""
_FLAT = 1e-5
"""A loosely converged Hartree-Fock state has a smaller gradient."""
_SAME_ANGLE = 1e-3
_ROUNDING = 2.0**-48
_EVEN = 0.1
"""Probes whose difference is below this share of their bend lie about a stationary point."""


def is_stationary(
    settings: OptimizerSettings,
    point: Floats,
    gradient: Floats,
    weight: float,
    slopes: Floats | float,
    total: Total,
) -> bool:
    """Tell whether the optimizer would stay at this start. `gradient` has lost its noise.

    A small gradient counts only at a point of high symmetry. Elsewhere it shows a trained minimum.
    """
    limit = _FLAT / energy_factor(weight) if is_symmetric(point, total) else 0.0
    if settings.name == "adam":  # Its moves do not shrink with the gradient.
        limit = min(limit, settings.gradient_tolerance)
    by_angles = gradient / np.where(np.equal(slopes, 0), 1.0, np.minimum(slopes, 1.0))
    return length_of(by_angles, total) <= limit


def has_level_probes(state: OptimizerState, energy: float, weight: float, total: Total) -> bool:
    """Tell whether SPSA's first probes, of which the last has this `energy`, show no slope."""
    iterate, (_, centre, plus) = state.vectors[0], state.scalars
    if not length_of(np.ones(len(iterate)), total):
        return False
    limit = _ROUNDING * (weight + abs(centre))
    if is_symmetric(iterate, total):
        limit = max(limit, _EVEN * abs((plus - centre) + (energy - centre)))
    return abs(plus - energy) <= limit


def is_symmetric(point: Floats, total: Total) -> bool:
    """Tell whether every parameter is a multiple of pi/4, as in the default start."""
    rest = point - math.pi / 4 * np.round(point / (math.pi / 4))
    return not length_of((abs(rest) > _SAME_ANGLE * abs(point - rest)).astype(float), total)


def nudge(count: int, first_parameter: int, slopes: Floats | float, total: Total) -> Floats:
    """Return the move of a block's `count` parameters, which has no symmetry and no chance in it.

    A parameter that turns many angles, or turns one fast, moves that much less. One that
    chooses among several starts has infinite `slopes`, and stays.
    """
    size = min(_LARGEST_TURN, _LONGEST_MOVE / (length_of(np.ones(count), total) or 1.0))
    fractions = random_fractions(first_parameter, count)
    return np.asarray(size * (fractions - (fractions < 0.5)) / np.maximum(slopes, 1.0))
