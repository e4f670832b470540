"""The choice of optimizer. It is stored with a run, and every field is part of its identity."""

import math
from typing import Literal, TypeAlias, get_args

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import asdict, force_setattr

from qshard.errors import InputError

Method: TypeAlias = Literal["adam", "lbfgs", "sgd", "spsa", "natural"]
Schedule: TypeAlias = Literal["constant", "cosine", "exponential", "inverse"]

_LARGEST_HISTORY, _UNUSED_HISTORY = 200, 10
METRIC_DEFAULTS = {"metric_shift": 0.01, "metric_tolerance": 1e-12, "metric_products": 100}


class OptimizerSettings(Struct, frozen=True):
    """An optimizer, its schedule, and when it has converged."""

    name: Method = "adam"
    """One of "adam", "lbfgs", "sgd", "spsa" and "natural"."""
    learning_rate: float = 0.01
    """For L-BFGS, the length of the first trial step."""
    schedule: Schedule = "constant"
    decay_steps: int = 1000
    """The schedule's time scale. It is not the run's length, which can be extended."""
    warmup_steps: int = 0
    momentum: float | None = None
    """None becomes 0 for SGD and the natural gradient, and otherwise 0.9: Adam's beta 1."""
    beta2: float = 0.999
    epsilon: float = 1e-8
    history: int | None = None
    """Chooses classical L-BFGS with so many pairs of vectors, instead of a reduced Hessian.

    A step saves about 3 ms at 1,200 angles, but over twice as many are needed. Use it to repeat
    an older run, or where the default ends in a higher minimum (journal/quasi-newton.md).
    """
    perturbation: float = 1e-3
    """How far SPSA moves each parameter to probe."""
    seed: int = 0
    gradient_tolerance: float = 0.0
    """Converged once the gradient's 2-norm is below this."""
    energy_tolerance: float = 0.0
    """Converged once `patience` iterates in a row each change the energy by less than this."""
    patience: int = 5
    metric_shift: float | UnsetType = UNSET
    """The natural gradient adds this to the metric's diagonal. By default 0.01."""
    metric_tolerance: float | UnsetType = UNSET
    """Its linear system is solved to this residual, relative to the gradient. By default 1e-12."""
    metric_products: int | UnsetType = UNSET
    """Or with so many products with the metric, if that comes first. By default 100."""

    def __post_init__(self) -> None:
        if self.momentum is None:
            force_setattr(self, "momentum", 0.0 if self.name in ("sgd", "natural") else 0.9)
        for name, usual in METRIC_DEFAULTS.items():
            if self.name == "natural" and getattr(self, name) is UNSET:
                force_setattr(self, name, usual)
            elif self.name != "natural" and getattr(self, name) is not UNSET:
                raise InputError(f"only the natural gradient has a {name.replace('_', ' ')}")
        if self.history is None and self.name != "lbfgs":  # As stored runs have it.
            force_setattr(self, "history", _UNUSED_HISTORY)
        fields = asdict(self)
        for names, rule, holds in _RULES:
            for name in names.split():
                if fields[name] is not UNSET and not holds(fields[name]):
                    label = "optimizer" if name == "name" else name.replace("_", " ")
                    raise InputError(f"the {label} is {fields[name]!r}, but must be {rule}")
        if self.name == "spsa" and self.gradient_tolerance:
            raise InputError("SPSA computes no gradient; give an energy tolerance instead")
        if self.name == "lbfgs" and (self.schedule != "constant" or self.warmup_steps):
            raise InputError("L-BFGS finds its own step lengths, and takes no schedule or warm-up")


def has_reduced_hessian(settings: OptimizerSettings) -> bool:
    return settings.history is None


def needs_gradient(settings: OptimizerSettings) -> bool:
    return settings.name != "spsa"


def needs_metric(settings: OptimizerSettings) -> bool:
    return settings.name == "natural"


_RULES = (
    ("name", "one of " + ", ".join(get_args(Method)), lambda v: v in get_args(Method)),
    ("schedule", "one of " + ", ".join(get_args(Schedule)), lambda v: v in get_args(Schedule)),
    ("learning_rate epsilon perturbation", "positive and finite", lambda v: 0 < v < math.inf),
    ("metric_shift", "positive and finite", lambda v: 0 < v < math.inf),
    ("metric_tolerance", "above 0 and below 1", lambda v: 0 < v < 1),
    ("decay_steps patience metric_products", "at least 1", lambda v: 1 <= v < 1 << 53),
    ("warmup_steps seed", "between 0 and 2^63", lambda v: 0 <= v < 1 << 63),
    ("momentum beta2", "at least 0 and below 1", lambda v: 0 <= v < 1),
    (
        "history",
        f"between 1 and {_LARGEST_HISTORY}",
        lambda v: v is None or 1 <= v <= _LARGEST_HISTORY,
    ),
    ("gradient_tolerance energy_tolerance", "at least 0", lambda v: 0 <= v < math.inf),
)
