"""Adam and SGD with momentum: each parameter moves by its own gradient history."""

import numpy as np

from qshard.arrays import Floats
from qshard.optimizers.method import Move, Observation, length_of
from qshard.optimizers.schedules import learning_rate
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import OptimizerState


def start_adam(_: OptimizerSettings, params: Floats) -> OptimizerState:
    """The vectors are the two moments; the scalars are the powers of the two betas."""
    return OptimizerState(params, np.zeros((2, len(params))), (1.0, 1.0))


def move_adam(settings: OptimizerSettings, state: OptimizerState, seen: Observation) -> Move:
    assert settings.momentum is not None
    beta1, beta2, gradient = settings.momentum, settings.beta2, seen.gradient
    mean = beta1 * state.vectors[0] + (1 - beta1) * gradient
    square = beta2 * state.vectors[1] + (1 - beta2) * (gradient * gradient)
    powers = state.scalars[0] * beta1, state.scalars[1] * beta2
    direction = mean / (1 - powers[0]) / (np.sqrt(square / (1 - powers[1])) + settings.epsilon)
    point = state.point - learning_rate(settings, seen.step) * direction
    moved = OptimizerState(point, np.stack([mean, square]), powers)
    return Move(moved, converged=_is_flat(settings, seen))


def start_sgd(_: OptimizerSettings, params: Floats) -> OptimizerState:
    """The one vector is the velocity."""
    return OptimizerState(params, np.zeros((1, len(params))), ())


def move_sgd(settings: OptimizerSettings, state: OptimizerState, seen: Observation) -> Move:
    return descend(settings, state, seen, seen.gradient)


def descend(
    settings: OptimizerSettings, state: OptimizerState, seen: Observation, direction: Floats
) -> Move:
    """Move against a direction, with momentum."""
    assert settings.momentum is not None
    velocity = settings.momentum * state.vectors + direction
    point = state.point - learning_rate(settings, seen.step) * velocity[0]
    return Move(OptimizerState(point, velocity, ()), converged=_is_flat(settings, seen))


def _is_flat(settings: OptimizerSettings, seen: Observation) -> bool:
    tolerance = settings.gradient_tolerance
    return tolerance > 0 and length_of(seen.gradient, seen.total) < tolerance
