"""Self-scaled BFGS with a reduced Hessian (Gill and Leonard), in the span of the gradients seen.

Every evaluation adds its gradient to the basis and updates the Hessian, whether or not it lowered
the energy. When the basis is full, it is cut down to the newest and the stiffest directions.
Up to that size, this is full BFGS.

Each parameter is divided by its scale, the inverse root of its estimated curvature. The vectors
are those scales, the iterate, and its gradient and the search direction in scaled parameters.
The scalars are the line search and the `Experience`.
"""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats, Ints
from qshard.optimizers import basis as bases
from qshard.optimizers import conjugate
from qshard.optimizers.conjugate import dot
from qshard.optimizers.experience import Experience
from qshard.optimizers.line_search import LinePoint, Search
from qshard.optimizers.method import SMALLEST_GRADIENT, Move, Observation, Total, alone, dots
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import OptimizerState, QuantizedBasis, ReducedHessian

MOST_VECTORS, _KEPT_VECTORS = 256, 192
_WILD_RISE = 3.0
"""A trial that rises by more than this times the fall that its slope promised teaches nothing."""


class _Iterate(NamedTuple):
    """The lowest point so far, with its gradient in scaled parameters."""

    scales: Floats
    point: Floats
    gradient: Floats
    energy: float


def start_reduced(params: Floats, curvatures: Floats | None) -> OptimizerState:
    """The one vector, if there is one, holds the scales."""
    scales = np.zeros((0, len(params))) if curvatures is None else 1 / np.sqrt([curvatures])
    return OptimizerState(params, scales, ())


def restart_reduced(state: OptimizerState) -> OptimizerState:
    """Go back to the iterate, and keep only the scales."""
    return OptimizerState(state.vectors[1], state.vectors[:1], ())


def move_reduced(settings: OptimizerSettings, state: OptimizerState, seen: Observation) -> Move:
    scales = state.vectors[0] if len(state.vectors) else np.ones(len(state.point))
    here = _Iterate(scales, state.point, scales * seen.gradient, seen.energy)
    if state.scalars:
        return _next_move(settings, state, here, seen)
    norm = math.sqrt(seen.dots([(seen.gradient, seen.gradient)])[0])
    first_length = None if len(state.vectors) else settings.learning_rate
    return Move(_afresh(here, first_length, seen.total), converged=_is_flat(settings, norm))


def retreat_reduced(state: OptimizerState) -> OptimizerState | None:
    if not (state.scalars and (search := _unpacked(state)[0].halved())):
        return None
    assert state.basis is not None and state.hessian is not None
    scales, point, gradient, direction = state.vectors
    iterate = _Iterate(scales, point, gradient, search.origin.energy)
    return _packed(iterate, direction, search, _unpacked(state)[1], state.basis, state.hessian)


def grow_reduced(
    state: OptimizerState, positions: Ints, gradient: Floats, curvatures: Floats
) -> OptimizerState:
    """`state` has zeros at `positions`. Their Newton step is added to the move under way."""
    assert state.basis is not None and state.hessian is not None
    (search, experience), vectors = _unpacked(state), state.vectors.copy()
    vectors[0, positions] = 1 / np.sqrt(curvatures)
    vectors[2, positions] = vectors[0, positions] * gradient
    new = np.zeros(len(state.point))
    new[positions] = vectors[2, positions]
    basis, hessian = (
        state.basis,
        replace(state.hessian, weights=search.length * state.hessian.weights),
    )
    if norm := math.sqrt(dot(new, new)):
        basis, hessian = _spanning(basis, hessian, new, norm, Experience(1.0), alone)
        hessian.weights[-1] = -norm
    direction = bases.combination(basis, conjugate.mixture(hessian.directions, hessian.weights))
    search = Search.begin(search.origin.energy, dot(direction, vectors[2]), 1.0)
    iterate = _Iterate(vectors[0], vectors[1], vectors[2], search.origin.energy)
    return _packed(iterate, direction, search, experience, basis, hessian)


def _next_move(
    settings: OptimizerSettings, state: OptimizerState, here: _Iterate, seen: Observation
) -> Move:
    assert state.basis is not None and state.hessian is not None
    search, experience = _unpacked(state)
    scales, point, gradient, direction = state.vectors
    iterate = _Iterate(scales, point, gradient, search.origin.energy)
    measured = seen.gradient, here.gradient, iterate.gradient, here.gradient - iterate.gradient
    slope, *squares = seen.dots(
        [(here.gradient, direction), *((each, each) for each in (*measured, direction))]
    )
    norm, new_norm, old_norm, change_norm, direction_norm = map(math.sqrt, squares)
    trial, origin = LinePoint(search.length, seen.energy, slope), search.origin
    descends = search.descends(trial, seen.least_energy)
    has_failed = search.exhausted and not descends
    if has_failed and not experience.iterates:
        return _after_failed_descent(settings, state, iterate, trial, seen)
    if has_failed or not 0 < experience.inverse_curvature < math.inf:
        return Move(_afresh(iterate, settings.learning_rate, seen.total), accepted=False)
    convex = slope > origin.slope and change_norm > 0
    wild = trial.energy - origin.energy > -_WILD_RISE * trial.length * origin.slope and not descends
    if (wild or not convex) and not search.exhausted:
        search = search.after(trial, seen.least_energy)
        moved = _packed(iterate, direction, search, experience, state.basis, state.hessian)
        return Move(moved, accepted=False)

    basis, hessian, distance = state.basis, state.hessian, trial.length * direction_norm
    if convex:
        experience = experience.measured(distance / change_norm)
    basis, hessian = _spanning(basis, hessian, here.gradient, new_norm, experience, seen.total)
    bound = max(new_norm, old_norm, SMALLEST_GRADIENT)
    old, new = bases.coordinates(basis, [iterate.gradient, here.gradient], bound, seen.total)
    hessian = conjugate.updated(
        hessian, origin, trial, new - old, descends and experience.updates > 1
    )
    if descends:
        iterate, old = here, new
        experience = experience.advanced(origin, trial, distance)
    else:
        experience = experience.retreated(distance)
    if len(basis) >= MOST_VECTORS:
        rotation, hessian = conjugate.cut_down(hessian, _KEPT_VECTORS)
        basis = bases.rotated(basis, rotation)
        basis, hessian = _spanning(basis, hessian, iterate.gradient, bound, experience, seen.total)
        old = bases.coordinates(basis, [iterate.gradient], bound, seen.total)[0]
    trials = 1.0 if descends else search.trials + 1
    moved = _aimed(iterate, old, experience, basis, hessian, trials)
    if not math.isfinite(_unpacked(moved)[0].promised_fall):  # Noise has ruined the Hessian.
        moved = _afresh(iterate, settings.learning_rate, seen.total)
    return Move(moved, descends, descends and _is_flat(settings, norm))


def _after_failed_descent(
    settings: OptimizerSettings,
    state: OptimizerState,
    iterate: _Iterate,
    last: LinePoint,
    seen: Observation,
) -> Move:
    """Even a new Hessian led nowhere. The scales or lengths may be wrong, or this is the end."""
    search = _unpacked(state)[0]
    gradient, is_scaled = iterate.gradient / iterate.scales, (iterate.scales != 1).astype(float)
    square, scaled = seen.dots([(gradient, gradient), (is_scaled, is_scaled)])
    ended = Move(replace(state, point=iterate.point), accepted=False)
    if search.shows_a_minimum(math.sqrt(square), seen.weight):
        return ended._replace(converged=True)
    if scaled:
        plain = iterate._replace(scales=np.ones(len(gradient)), gradient=gradient)
        return Move(_afresh(plain, settings.learning_rate, seen.total), accepted=False)
    if shorter := search.shortened(last, seen.weight):
        length = shorter.promised_fall / math.sqrt(square)
        return Move(_afresh(iterate, length, seen.total), accepted=False)
    return ended._replace(stalled=True)


def _afresh(iterate: _Iterate, length: float | None, total: Total) -> OptimizerState:
    """Steepest descent over `length`, or else Newton's step by the scales."""
    norm = math.sqrt(dots([(iterate.gradient, iterate.gradient)], total)[0]) or 1.0
    experience = Experience(length / norm if length else 1.0)
    basis = np.zeros((0, len(iterate.point)), np.int8)
    hessian = ReducedHessian(np.zeros((0, 0), np.float32), np.zeros(0), np.zeros(0))
    basis, hessian = _spanning(basis, hessian, iterate.gradient, norm, experience, total)
    gradient = bases.coordinates(basis, [iterate.gradient], norm, total)[0]
    return _aimed(iterate, gradient, experience, basis, hessian, 1.0)


def _aimed(
    iterate: _Iterate,
    gradient: Floats,
    experience: Experience,
    basis: QuantizedBasis,
    hessian: ReducedHessian,
    trials: float,
) -> OptimizerState:
    """A new search from `iterate`, whose `gradient` is given in the basis's coordinates."""
    weights = -conjugate.along(hessian.directions, gradient)
    move, slope = conjugate.mixture(hessian.directions, weights), -dot(weights, weights)
    length = experience.share_of(slope, math.sqrt(dot(move, move)))
    search = Search.begin(iterate.energy, slope, length)._replace(trials=trials)
    hessian = replace(hessian, weights=weights)
    return _packed(iterate, bases.combination(basis, move), search, experience, basis, hessian)


def _spanning(
    basis: QuantizedBasis,
    hessian: ReducedHessian,
    gradient: Floats,
    bound: float,
    experience: Experience,
    total: Total,
) -> tuple[QuantizedBasis, ReducedHessian]:
    """With one more dimension, unless `gradient`, whose norm is within `bound`, needs none."""
    wider = bases.extended(basis, gradient, bound, total) if bound else basis
    if len(wider) == len(basis):
        return basis, hessian
    return wider, conjugate.padded(hessian, experience.new_length)


def _packed(
    iterate: _Iterate,
    direction: Floats,
    search: Search,
    experience: Experience,
    basis: QuantizedBasis,
    hessian: ReducedHessian,
) -> OptimizerState:
    point = iterate.point + search.length * (iterate.scales * direction)
    vectors = np.stack([*iterate[:3], direction])
    return OptimizerState(point, vectors, (*search.to_scalars(), *experience), basis, hessian)


def _unpacked(state: OptimizerState) -> tuple[Search, Experience]:
    split = -len(Experience._fields)
    return Search.from_scalars(state.scalars[:split]), Experience(*state.scalars[split:])


def _is_flat(settings: OptimizerSettings, gradient_norm: float) -> bool:
    return gradient_norm < max(settings.gradient_tolerance, SMALLEST_GRADIENT)
