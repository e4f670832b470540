"""One circuit that is trained on several orthogonal starts, for the mean of their energies.

The circuit's first parameters choose its start, and are not trained. So each start, and each
mixture of them, is the same circuit and plan at another point.
"""

from collections.abc import Sequence
from typing import TypeAlias, TypeVar

import numpy as np

from qshard.arrays import Floats

Starts: TypeAlias = tuple[tuple[float, ...], ...]
"""For each start, the values of the circuit's first parameters."""
Averaged = TypeVar("Averaged", float, Floats)


def at_start(params: Floats, start: Sequence[float] | Floats) -> Floats:
    """Return the parameters with the first ones replaced by those of a start."""
    return np.append(start, params[len(start) :])


def start_points(params: Floats, starts: Starts | Floats) -> list[Floats]:
    """List the points that one evaluation visits. Without starts that is `params` alone."""
    return [at_start(params, start) for start in starts] or [params]


def mean_over_starts(values: Sequence[Averaged]) -> Averaged:
    """Average numbers or arrays in their given order. A single one keeps its bits."""
    total = values[0]
    for value in values[1:]:
        total = total + value
    return total / len(values)
