"""An inverse Hessian as a square matrix C of conjugate directions, one a row: H = C^T C.

This is Powell's form of BFGS. H stays positive however C is rounded, and the rows stay in order
of age, so that the newest can be kept. Every sum runs in a fixed order, without BLAS.

Example: C is the identity, and the move s = (1, 0) changes the gradient by y = (4, 2). The first
row becomes s / sqrt(s.y) = (1/2, 0). The other, (0, 1), is made orthogonal to y by a multiple of
s, and becomes (-1/2, 1). Now H y = s.
"""

import math

import numpy as np

from qshard.arrays import Floats
from qshard.numerics.jit import entry
from qshard.optimizers.line_search import LinePoint
from qshard.optimizers.state import Directions, ReducedHessian

_NEGLIGIBLE = 1e-200
_MOST_STRETCH, _MOST_CUBIC = 10.0, 5.0
_CUBIC_RESOLUTION = 1e-11
"""Relative changes of energy below this say nothing about the third derivative."""
_LEAST_NEW_CURVATURE = 0.05
_ALWAYS_KEPT, _POWER_ITERATIONS = 32, 3


def dot(left: Floats, right: Floats) -> float:
    return math.fsum((left * right).tolist())


def along(rows: Floats | Directions, vector: Floats) -> Floats:
    """The dot product of each row with `vector`."""
    return mixture(rows.T, vector)


def mixture(rows: Floats | Directions, weights: Floats) -> Floats:
    vector = np.zeros(rows.shape[1])
    _mix(np.ascontiguousarray(rows, np.float64), np.ascontiguousarray(weights), vector)
    return vector


def updated(
    hessian: ReducedHessian, origin: LinePoint, trial: LinePoint, change: Floats, stretches: bool
) -> ReducedHessian:
    """The BFGS update, for a trial that changed the gradient by `change`."""
    weights = trial.length * hessian.weights
    move = mixture(hessian.directions, weights)
    curvature = dot(move, change)
    if not curvature > 0:
        return hessian
    # The two energies give the curvature at the trial, instead of its mean (Zhang, Deng and Chen).
    cubic, fall = 1.0, origin.energy - trial.energy
    if abs(fall) > _CUBIC_RESOLUTION * abs(origin.energy):
        excess = 6 * fall + 3 * trial.length * (origin.slope + trial.slope)
        cubic = min(max(1 + excess / curvature, 1 / _MOST_CUBIC), _MOST_CUBIC)
    # Take out the part along the last move, as an exact line search would have (Vlcek and Luksan).
    last = hessian.directions[0].astype(np.float64)
    ahead, behind = dot(move, hessian.change), dot(change, last)
    rest = move - ahead * last, change - behind * hessian.change
    agree = ahead * behind > 0 and abs(ahead - behind) < math.sqrt(curvature)
    if agree and (left := dot(*rest)) > _LEAST_NEW_CURVATURE * curvature:
        (move, change), curvature = rest, left
        weights[0] -= ahead
    # Lengthen all directions if this one proved too short (Oren and Luenberger).
    shortfall = math.sqrt(dot(weights, weights) / (cubic * curvature)) if stretches else 1.0
    move, change = move / math.sqrt(curvature), change / math.sqrt(curvature)
    stretch = min(max(shortfall, 1.0), _MOST_STRETCH)
    directions = _rotated(hessian.directions, weights, move, change, stretch)
    directions[0] = move / math.sqrt(cubic)
    return ReducedHessian(directions, weights, change * math.sqrt(cubic))


def padded(hessian: ReducedHessian, length: float) -> ReducedHessian:
    """With one more coordinate, and a direction of `length` along it."""
    directions = np.zeros((len(hessian.directions) + 1,) * 2, np.float32)
    directions[:-1, :-1], directions[-1, -1] = hessian.directions, length
    return ReducedHessian(directions, np.append(hessian.weights, 0), np.append(hessian.change, 0))


def cut_down(hessian: ReducedHessian, count: int) -> tuple[Floats, ReducedHessian]:
    """An orthonormal basis of a subspace with `count` dimensions, and the Hessian in that basis.

    It holds the newest directions and the stiffest. Soft ones are forgotten, as an unknown
    direction is taken to be soft anyway. They are found by power iteration.
    """
    rows = hessian.directions
    newest, nothing = _orthonormal(rows[:_ALWAYS_KEPT]), np.zeros(rows.shape[1])
    while len(rows) > count:
        across = np.ascontiguousarray(rows.T, np.float64)
        weights = np.ones(len(rows))
        for _ in range(_POWER_ITERATIONS):
            weights = mixture(across, _unit_outside(newest, mixture(rows, weights)))
            weights[:_ALWAYS_KEPT] = 0
        rows = _rotated(rows, weights, nothing, nothing, -1.0)[1:]
    rotation = _orthonormal(rows)
    columns = np.ascontiguousarray(rotation.T)
    directions = np.array([mixture(columns, row.astype(np.float64)) for row in rows], np.float32)
    return rotation, ReducedHessian(directions, np.zeros(count), mixture(columns, hessian.change))


def _orthonormal(rows: Directions) -> Floats:
    found = rows.astype(np.float64)
    for number, row in enumerate(found):
        found[number] = _unit_outside(found[:number], row)
    return found


def _unit_outside(orthonormal: Floats, vector: Floats) -> Floats:
    for _ in range(2):
        vector = vector - mixture(orthonormal, along(orthonormal, vector))
    return vector / (math.sqrt(dot(vector, vector)) or 1.0)


def _rotated(
    rows: Directions, weights: Floats, move: Floats, change: Floats, stretch: float
) -> Directions:
    """The first row, in which the mixture with `weights` is gathered, is left for the caller."""
    result = np.empty_like(rows)
    _rotate(rows, weights, move, change, stretch, np.zeros((2, len(move))), result)
    return result


@entry("void(f8[:, ::1], f8[::1], f8[::1])")
def _mix(rows: Floats, weights: Floats, vector: Floats) -> None:
    for row in range(len(rows)):
        weight = weights[row]
        for column in range(len(vector)):
            vector[column] += weight * rows[row, column]


@entry("void(f4[:, ::1], f8[::1], f8[::1], f8[::1], f8, f8[:, ::1], f4[:, ::1])")
def _rotate(
    old: Directions,
    weights: Floats,
    move: Floats,
    change: Floats,
    stretch: float,
    scratch: Floats,
    new: Directions,
) -> None:
    """Givens rotations from the last row up gather the move in the first, and age the others."""
    tail, rotated, squares = scratch[0], scratch[1], 0.0
    for row in range(len(old) - 1, 0, -1):
        weight, above = weights[row], weights[row - 1]
        squares += weight * weight
        cosine = math.sqrt(squares / (squares + above * above))
        overlap = 0.0
        for column in range(len(move)):
            tail[column] += weight * old[row, column]
            if squares > _NEGLIGIBLE:
                rotated[column] = cosine * (tail[column] * (above / squares) - old[row - 1, column])
            else:
                rotated[column] = old[row, column]
            overlap += rotated[column] * change[column]
        for column in range(len(move)):
            new[row, column] = stretch * (rotated[column] - overlap * move[column])
