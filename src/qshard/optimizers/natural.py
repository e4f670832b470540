"""Natural gradient: descent along the solution d of (metric + shift) d = gradient.

Conjugate gradients find it from products with the metric, which is never formed.
"""

import math

import numpy as np

from qshard.arrays import Floats
from qshard.optimizers.descent import descend
from qshard.optimizers.method import Move, Observation, length_of
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import OptimizerState

_MARGIN = 2.0
"""A product may be so many times coarser than the tolerance alone would allow. A stencil's stated
error is a bound that holds when all gates' effects add up, which they hardly ever do."""
_LEAST_NEW = 2.0**-10
"""With exact products no direction is shorter than 1. One as short as this comes from a residual
that is made of their errors, and lies along the earlier directions."""


def move_natural(settings: OptimizerSettings, state: OptimizerState, seen: Observation) -> Move:
    return descend(settings, state, seen, _solved(settings, seen))


def _solved(settings: OptimizerSettings, seen: Observation) -> Floats:
    """Each direction is made conjugate to all earlier ones, so n parameters take n products.

    The smaller the residual, the less a product's error matters, and the fewer sweeps it takes.
    """
    shift, tolerance = settings.metric_shift, settings.metric_tolerance
    metric, most = seen.metric, settings.metric_products
    assert metric and shift and tolerance and most
    unit = math.ldexp(1.0, math.frexp(length_of(seen.gradient, seen.total))[1])
    residual, solution = seen.gradient / unit, np.zeros(len(seen.gradient))
    wanted = tolerance * length_of(residual, seen.total)
    earlier: list[tuple[Floats, Floats, float]] = []
    while len(earlier) < most and (size := length_of(residual, seen.total)) > wanted:
        direction = residual / size
        for _ in range(2):  # The second round mends the rounding of the first.
            overlaps = seen.dots([(image, direction) for _, image, _ in earlier])
            for overlap, (other, _, curvature) in zip(overlaps, earlier, strict=True):
                direction = direction - (overlap / curvature) * other
        if length_of(direction, seen.total) < _LEAST_NEW:
            break
        metric.keep((unit, residual, solution, wanted, size, direction))
        image = metric.times(direction, _MARGIN * wanted / size) + shift * direction
        curvature, slope = seen.dots([(direction, image), (direction, residual)])
        if not 0 < curvature < math.inf:  # Nothing but rounding is left of the direction.
            break
        solution = solution + (slope / curvature) * direction
        residual = residual - (slope / curvature) * image
        earlier.append((direction, image, curvature))
        metric.keep((earlier[-1], slope))
    return solution * unit
