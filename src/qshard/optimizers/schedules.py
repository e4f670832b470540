"""Learning rates as a function of the step number alone."""

import math

from qshard.numerics import softmath
from qshard.optimizers.settings import OptimizerSettings

_COSINE_FLOOR = 0.01
_LN_2 = 0.6931471805599453


def learning_rate(settings: OptimizerSettings, step: int) -> float:
    """The rate for the update after step `step`, counting from 1."""
    if step <= settings.warmup_steps:
        return settings.learning_rate * step / settings.warmup_steps
    progress = (step - settings.warmup_steps - 1) / settings.decay_steps
    match settings.schedule:
        case "constant":
            factor = 1.0
        case "inverse":
            factor = 1 / (1 + progress)
        case "exponential":
            factor = softmath.exp(-_LN_2 * progress)
        case "cosine":
            fall = (1 - softmath.cos(math.pi * min(progress, 1.0))) / 2
            factor = 1 - (1 - _COSINE_FLOOR) * fall
    return settings.learning_rate * factor
