"""Lowers the energy at fixed density matrices, by Newton's method within a trust region."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats
from qshard.model.relaxation import Relaxation
from qshard.optimizers.conjugate import dot
from qshard.orbitals.algebra import rotated, total
from qshard.orbitals.derivatives import Densities, Hessian, Slopes
from qshard.orbitals.transformation import Transformation, Transformed

_MOST_MOVES = 30
_FIRST_RADIUS = 0.5
_LEAST_GAIN = 1e-11
"""In hartree. A move that promises less is not made."""
_LEAST_CURVATURE = 1e-4
_MOST_ITERATIONS = 40
_RESIDUAL_SHARE, _LEAST_RESIDUAL = 1e-6, 1e-13
"""Of the squared gradient over the curvatures, at which conjugate gradients stop."""


class Relaxed(NamedTuple):
    """Orbitals with their integrals, the length of the gradient there, and the energy gained."""

    at: Transformed
    gradient_norm: float
    gain: float


class NewtonMove(NamedTuple):
    """The angles of a rotation, one for each entry of `OrbitalRotations`."""

    angles: Floats
    gain: float
    """What the quadratic model promises."""
    is_cut_short: bool


class OrbitalRotations:
    """The entries of a generator that keep the irreps and can change the energy."""

    def __init__(self, space: Relaxation) -> None:
        irreps, self._size = np.array(space.irreps), len(space.irreps)
        p, q = np.tril_indices(self._size, -1)
        matters = (irreps[p] == irreps[q]) & (p >= space.core) & (q < space.occupied)
        self.entries = p[matters], q[matters]

    def generator(self, angles: Floats) -> Floats:
        lower = np.zeros((self._size,) * 2)
        lower[self.entries] = angles
        return lower - lower.T


def relaxed(
    source: Transformation,
    at: Transformed,
    densities: Densities,
    last_gain: float,
    *,
    moves_once: bool = False,
) -> Relaxed:
    """Move the orbitals from `at` until a whole Newton step gains less than `last_gain`.

    The next would gain about the square of that. With `moves_once`, any move that gains ends it.
    """
    rotations, radius = OrbitalRotations(source.space), _FIRST_RADIUS
    slopes, energy = Slopes(source, at, densities), densities.energy(at.active)
    first_energy = energy
    for _ in range(_MOST_MOVES):
        gradient = slopes.gradient[rotations.entries]
        move = newton_move(rotations, gradient, Hessian(source, at, slopes), radius)
        if not move.gain > _LEAST_GAIN:
            break
        trial = source.at(rotated(source.team, at.rotation, rotations.generator(move.angles)))
        gain = energy - (trial_energy := densities.energy(trial.active))
        if gain < move.gain / 4:
            radius = math.sqrt(dot(move.angles, move.angles)) / 2
        if gain > 0:
            for checksum in at.checksums:
                checksum.check()
            at, energy, slopes = trial, trial_energy, Slopes(source, trial, densities)
            if moves_once or (move.gain < last_gain and not move.is_cut_short):
                break
    gradient_norm = math.sqrt(total(slopes.gradient * slopes.gradient) / 2)
    return Relaxed(at, gradient_norm, first_energy - energy)


def newton_move(
    rotations: OrbitalRotations,
    gradient: Floats,
    hessian: Hessian,
    radius: float,
    shift: float = 0.0,
) -> NewtonMove:
    """Minimise the quadratic with this gradient and Hessian plus a `shift`, within the `radius`."""

    def times(angles: Floats) -> Floats:
        image = np.asarray(hessian.times(rotations.generator(angles))[rotations.entries])
        return image + shift * angles if shift else image

    curvatures = np.maximum(abs(hessian.diagonal[rotations.entries]), _LEAST_CURVATURE) + shift
    angles, is_cut_short = _truncated_conjugate_gradients(gradient, curvatures, times, radius)
    return NewtonMove(angles, -dot(angles, gradient + times(angles) / 2), is_cut_short)


def _truncated_conjugate_gradients(
    gradient: Floats, curvatures: Floats, times: Callable[[Floats], Floats], radius: float
) -> tuple[Floats, bool]:
    """Minimise a quadratic by Steihaug's method, and say whether the `radius` stopped that."""
    point, direction = np.zeros_like(gradient), -gradient / curvatures
    residual = -dot(gradient, direction)
    enough = max(_RESIDUAL_SHARE * residual, _LEAST_RESIDUAL)
    for _ in range(_MOST_ITERATIONS):
        if residual < enough:
            break
        image, longest = times(direction), _distance_to_sphere(point, direction, radius)
        if (curvature := dot(direction, image)) * longest <= residual:
            return point + longest * direction, True
        point = point + residual / curvature * direction
        gradient = gradient + residual / curvature * image
        before, residual = residual, dot(gradient, gradient / curvatures)
        direction = residual / before * direction - gradient / curvatures
    return point, False


def _distance_to_sphere(point: Floats, direction: Floats, radius: float) -> float:
    """Return the multiple of `direction` that takes a point inside the sphere to its surface."""
    square, outwards = dot(direction, direction), dot(point, direction)
    room = max(radius * radius - dot(point, point), 0.0)
    return (math.sqrt(outwards * outwards + square * room) - outwards) / square
