"""Classical L-BFGS, for a given `history`, with one reduction over the ranks a step.

The two-loop recursion runs on coefficients, from dot products that are all summed at once. They
are computed as if the trial will be accepted, which it nearly always is.

The vectors are the iterate, its gradient, the search direction, and then the remembered pairs of
a move and the change of gradient over it, oldest first. The scalars are the line search.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.optimizers.line_search import LinePoint, Search
from qshard.optimizers.method import SMALLEST_GRADIENT, Move, Observation
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import OptimizerState


class _Pair(NamedTuple):
    move: Floats
    change: Floats


class _Products(NamedTuple):
    """For pairs i <= j, `move_change[i, j]` is s_i . y_j and `change_change[i, j]` is y_i . y_j."""

    slope: float
    gradient_squared: float
    move_gradient: list[float]
    change_gradient: list[float]
    move_change: dict[tuple[int, int], float]
    change_change: dict[tuple[int, int], float]


def start_lbfgs(_: OptimizerSettings, params: Floats) -> OptimizerState:
    return OptimizerState(params, np.zeros((0, len(params))), ())


def move_lbfgs(settings: OptimizerSettings, state: OptimizerState, seen: Observation) -> Move:
    if not state.scalars:
        return _iterate(settings, state.point, seen, [], _products(seen, seen.gradient, []))
    assert settings.history
    search = Search.from_scalars(state.scalars)
    iterate, gradient, direction, *rows = state.vectors
    pairs = [*map(_Pair, rows[::2], rows[1::2])]
    pairs = [*pairs, _Pair(state.point - iterate, seen.gradient - gradient)][-settings.history :]
    products = _products(seen, direction, pairs)
    trial = LinePoint(search.length, seen.energy, products.slope)
    if search.accepts(trial, seen.least_energy):
        newest = len(pairs) - 1
        convex = products.move_change[newest, newest] > 0 < products.change_change[newest, newest]
        return _iterate(settings, state.point, seen, pairs if convex else [], products)
    afresh = Move(start_lbfgs(settings, iterate), accepted=False)
    if not search.exhausted:
        search = search.after(trial, seen.least_energy)
    elif rows:
        return afresh
    elif search.shows_a_minimum(math.sqrt(seen.dots([(gradient, gradient)])[0]), seen.weight):
        return afresh._replace(converged=True)
    elif shorter := search.shortened(trial, seen.weight):
        search = shorter
    else:
        return afresh._replace(stalled=True)
    point = iterate + search.length * direction
    return Move(OptimizerState(point, state.vectors, search.to_scalars()), accepted=False)


def retreat_lbfgs(state: OptimizerState) -> OptimizerState | None:
    if not (state.scalars and (search := Search.from_scalars(state.scalars).halved())):
        return None
    point = state.vectors[0] + search.length * state.vectors[2]
    return OptimizerState(point, state.vectors, search.to_scalars())


def grow_lbfgs(
    state: OptimizerState, positions: Ints, gradient: Floats, curvatures: Floats
) -> OptimizerState:
    """`state` has zeros at `positions`. Their Newton step is added to the move under way."""
    search, vectors = Search.from_scalars(state.scalars), state.vectors.copy()
    moves = -gradient / curvatures
    vectors[2] *= search.length
    vectors[1, positions], vectors[2, positions] = gradient, moves
    slope = math.fsum([search.length * search.origin.slope, *(moves * gradient)])
    search = Search.begin(search.origin.energy, slope, 1.0)
    return OptimizerState(vectors[0] + vectors[2], vectors, search.to_scalars())


def _iterate(
    settings: OptimizerSettings,
    point: Floats,
    seen: Observation,
    pairs: list[_Pair],
    products: _Products,
) -> Move:
    """Take `point` as the iterate, and begin a line search from it."""
    norm = math.sqrt(products.gradient_squared)
    if norm < SMALLEST_GRADIENT:
        return Move(start_lbfgs(settings, point), converged=True)
    direction, slope = _quasi_newton(seen.gradient, pairs, products) if pairs else (point, 0.0)
    if not slope < 0:
        scale = -settings.learning_rate / norm
        direction, slope, pairs = scale * seen.gradient, scale * products.gradient_squared, []
    vectors = np.stack([point, seen.gradient, direction, *(row for pair in pairs for row in pair)])
    search = Search.begin(seen.energy, slope, 1.0)
    moved = OptimizerState(point + direction, vectors, search.to_scalars())
    return Move(moved, converged=norm < settings.gradient_tolerance)


def _products(seen: Observation, direction: Floats, pairs: Sequence[_Pair]) -> _Products:
    gradient = seen.gradient
    upper = [(i, j) for j in range(len(pairs)) for i in range(j + 1)]
    wanted = [(gradient, direction), (gradient, gradient)]
    wanted += [(row, gradient) for pair in pairs for row in pair]
    wanted += [(row, pairs[j].change) for i, j in upper for row in pairs[i]]
    slope, squared, *rest = seen.dots(wanted)
    single, double = rest[: 2 * len(pairs)], rest[2 * len(pairs) :]
    move_change, change_change = (dict(zip(upper, double[k::2], strict=True)) for k in (0, 1))
    return _Products(slope, squared, single[::2], single[1::2], move_change, change_change)


def _quasi_newton(gradient: Floats, pairs: list[_Pair], dots: _Products) -> tuple[Floats, float]:
    """The search direction and its slope. `fsum`, unlike `sum`, rounds alike in every Python."""
    count, sy, yy = len(pairs), dots.move_change, dots.change_change
    scale = sy[count - 1, count - 1] / yy[count - 1, count - 1]
    alphas, weights = [0.0] * count, [0.0] * count
    for i in reversed(range(count)):
        newer = math.fsum(alphas[j] * sy[i, j] for j in range(i + 1, count))
        alphas[i] = (dots.move_gradient[i] - newer) / sy[i, i]
    for i in range(count):
        removed = math.fsum(alphas[j] * yy[min(i, j), max(i, j)] for j in range(count))
        older = math.fsum(weights[j] * sy[j, i] for j in range(i))
        weights[i] = alphas[i] - (scale * (dots.change_gradient[i] - removed) + older) / sy[i, i]
    direction, slope = -scale * gradient, -scale * dots.gradient_squared
    for i, (move, change) in enumerate(pairs):
        direction += scale * alphas[i] * change - weights[i] * move
        slope += scale * alphas[i] * dots.change_gradient[i] - weights[i] * dots.move_gradient[i]
    return direction, slope
