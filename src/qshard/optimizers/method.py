"""What every optimizer is given at a step, and what it gives back."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.numerics.exact import accumulate_all, to_float, to_floats, zero_sums
from qshard.optimizers.state import OptimizerState

Total: TypeAlias = Callable[[Ints], Ints]
"""Adds rows of exact sums over all ranks. Every rank must call it equally often."""

SMALLEST_GRADIENT = 1e-12
"""Of an energy that is scaled to a weight from 1 to 256. Below it a gradient is rounding noise."""
_SMALLEST_SQUARE, _RESCALING, _MOST_RESCALINGS = 2.0**-100, 80, 13
_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2


def alone(sums: Ints) -> Ints:
    """The `Total` of whoever holds all parameters."""
    return sums


def dots(pairs: Sequence[tuple[Floats, Floats]], total: Total) -> list[float]:
    """Dot products over all parameters, with the same bits however they are split."""
    sums = zero_sums(len(pairs))
    for row, (left, right) in zip(sums, pairs, strict=True):
        accumulate_all(row, left * right)
    values: list[float] = to_floats(total(sums)).tolist()
    return values


def length_of(block: Floats, total: Total) -> float:
    """The 2-norm over all parameters. Squares that do not fit an exact sum are scaled first."""
    exponent = 0
    for _ in range(_MOST_RESCALINGS):
        scaled, sums = np.ldexp(block, exponent), zero_sums()
        with np.errstate(over="ignore"):
            accumulate_all(sums, scaled * scaled)
        if (square := to_float(total(sums))) >= _SMALLEST_SQUARE:
            break
        exponent += -_RESCALING if math.isnan(square) else _RESCALING
    return math.ldexp(math.sqrt(square), -exponent)


def weighted_sum(block: Floats, length: float, first_parameter: int, total: Total) -> float:
    """Add up a vector of this `length`, with a weight between 1 and 2 for each parameter.

    Unlike the length, that shows a wrong sign, or two entries that have changed places.
    """
    weights = 1 + (first_parameter + np.arange(len(block))) * _GOLDEN_RATIO % 1
    return length * dots([(block / (length or 1.0), weights)], total)[0]


class Metric(NamedTuple):
    """The real part of the metric at the evaluated point. All ranks use it together."""

    times: Callable[[Floats, float], Floats]
    """Takes a block of a direction and the relative error that will do, and gives the product's."""
    keep: Callable[[object], object] = lambda _: None
    """Guards numbers against damage in memory, while they rest during later products."""


class Observation(NamedTuple):
    """The result of evaluating `OptimizerState.point`, as one rank sees it."""

    step: int
    energy: float
    gradient: Floats
    first_parameter: int
    total: Total
    weight: float = 1.0
    """The sizes of the Hamiltonian's terms together."""
    least_energy: float = 0.0
    """An energy nearer to zero is made of terms that cancel, and is rounded as one of this size."""
    metric: Metric | None = None

    def dots(self, pairs: Sequence[tuple[Floats, Floats]]) -> list[float]:
        return dots(pairs, self.total)


class Move(NamedTuple):
    state: OptimizerState
    accepted: bool = True
    """Whether the evaluated point is an iterate, and not a rejected trial or a probe."""
    converged: bool = False
    stalled: bool = False
    """Whether the search has failed for good at a point that is not shown to be stationary."""
