"""Moves the orbitals of exact states, by L-BFGS on top of Newton's method at fixed densities.

The Hessian at fixed density matrices lacks the states' response, so its moves fall short by a
steady factor. The gradients of earlier moves supply that response. See journal/exact-casscf.md.
"""

import math
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats
from qshard.model.relaxation import PastMoves
from qshard.optimizers.conjugate import dot
from qshard.orbitals.algebra import rotated, total
from qshard.orbitals.derivatives import Densities, Hessian, Slopes
from qshard.orbitals.newton import NewtonMove, OrbitalRotations, newton_move, relaxed
from qshard.orbitals.transformation import Transformation, Transformed

_REMEMBERED = 10
_RADIUS = 0.3
_FAR_GAIN = 1e-3
"""In hartree. Where a Newton move promises more, it is made as it is, within a trust region."""
_STIFFENING = 1e-3
"""Added to every curvature, so that nearly empty orbitals do not take up a whole move."""


class Slope(NamedTuple):
    """The energy at some orbitals, and its gradient."""

    energy: float
    slopes: Slopes
    norm: float
    """By the rotations that keep the irreps."""
    whole_norm: float
    """By all rotations."""


def slope_at(source: Transformation, at: Transformed, densities: Densities) -> Slope:
    slopes = Slopes(source, at, densities)
    gradient = slopes.gradient[OrbitalRotations(source.space).entries]
    whole_norm = math.sqrt(total(slopes.gradient * slopes.gradient) / 2)
    return Slope(
        densities.energy(at.active), slopes, math.sqrt(dot(gradient, gradient)), whole_norm
    )


def moved(
    source: Transformation,
    at: Transformed,
    densities: Densities,
    slope: Slope,
    past: PastMoves,
    must_move: bool,
) -> tuple[Transformed, PastMoves]:
    """Return the next orbitals, and what their move will need to know of this one.

    Orbitals that `must_move` do so even if that gains less than the energy can show.
    """
    rotations = OrbitalRotations(source.space)
    gradient, hessian = slope.slopes.gradient[rotations.entries], Hessian(source, at, slope.slopes)
    newton = _newton(rotations, gradient, hessian)
    if newton.is_cut_short or newton.gain > _FAR_GAIN:
        tried = relaxed(source, at, densities, 0.0, moves_once=True)
        if tried.gain or not must_move:
            return tried.at, PastMoves()
        step = _newton(rotations, gradient, hessian, _STIFFENING).angles
        return source.at(rotated(source.team, at.rotation, rotations.generator(step))), PastMoves()
    pairs = [*zip(past.angles, past.changes, strict=False)]
    if past.gradient is not None:
        change = gradient - past.gradient
        pairs = [*pairs, (past.angles[-1], change)] if dot(past.angles[-1], change) > 0 else []
    rest, factors, pairs = gradient, [], pairs[-_REMEMBERED:]
    for angles, change in reversed(pairs):
        factors.append(dot(angles, rest) / dot(angles, change))
        rest = rest - factors[-1] * change
    step = _newton(rotations, rest, hessian).angles if pairs else newton.angles
    for (angles, change), factor in zip(pairs, reversed(factors), strict=True):
        step = step - (factor + dot(change, step) / dot(angles, change)) * angles
    step = step * (_RADIUS / max(math.sqrt(dot(step, step)), _RADIUS))
    rotation = rotated(source.team, at.rotation, rotations.generator(step))
    earlier, changes = ([pair[k] for pair in pairs] for k in (0, 1))
    return source.at(rotation), PastMoves([*earlier, step], changes, np.array(gradient))


def _newton(
    rotations: OrbitalRotations, gradient: Floats, hessian: Hessian, shift: float = 0.0
) -> NewtonMove:
    """Solve for a gradient of length 1, since conjugate gradients take a tiny one for zero."""
    length = math.sqrt(dot(gradient, gradient)) or 1.0
    angles, gain, is_cut = newton_move(
        rotations, gradient / length, hessian, _RADIUS / length, shift
    )
    return NewtonMove(length * angles, length * length * gain, is_cut)
