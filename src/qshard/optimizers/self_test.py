"""A test of a machine's optimizer, on a small problem whose answers are known.

A new machine repeats the last step's gradient, but not its move: no run keeps the state before it.
"""

from functools import cache
from typing import get_args

import numpy as np

from qshard.numerics.known_answers import require_answer
from qshard.optimizers.method import Metric, alone, dots, weighted_sum
from qshard.optimizers.schedules import learning_rate
from qshard.optimizers.settings import (
    Method,
    OptimizerSettings,
    Schedule,
    has_reduced_hessian,
    needs_gradient,
)
from qshard.optimizers.update import initial_state, update

_STEPS, _PARAMETERS = 7, 19
_ANSWERS = {
    ("adam", False): -0.7538152908764316,
    ("sgd", False): -0.6418195645270118,
    ("spsa", False): -2.61084451699464,
    ("natural", False): 1.6211844914971212,
    ("lbfgs", False): 0.030602083446941646,
    ("lbfgs", True): 0.030783607227706768,
}
"""By the method, and whether it has a reduced Hessian."""


def check_optimizer(settings: OptimizerSettings, rank: int) -> None:
    """Raise `CorruptionError` if this process moves parameters otherwise than a sound one."""
    method = settings.name, has_reduced_hessian(settings)
    require_answer(settings.name, _answer(*method), _ANSWERS[method], rank)


@cache
def _answer(name: Method, is_reduced: bool) -> float:
    """Descend a quartic, and add up the last point and the rates of all schedules."""
    settings = OptimizerSettings(name, 0.3, momentum=0.7, history=None if is_reduced else 3)
    stiffness = 1 + np.arange(_PARAMETERS) / 8
    metric = Metric(lambda direction, _: stiffness * direction + direction[::-1] / 2)
    state = initial_state(settings, 1 / stiffness - 0.7)
    for step in range(1, _STEPS + 1):
        point = state.point
        (energy,) = dots([(point * point, stiffness / 2 + point * point / 4)], alone)
        gradient = point * (stiffness + point * point) if needs_gradient(settings) else None
        state = update(settings, state, step, energy, gradient, 0, alone, metric=metric).state
    answer = weighted_sum(state.point, 1.0, 0, alone)
    for schedule in get_args(Schedule):
        answer += learning_rate(OptimizerSettings(schedule=schedule), 400)
    return answer
