"""Which generators of a pool join the circuit in a round of ADAPT-VQE.

A generator with the slope g and the curvature c promises the energy g^2 / 2c. Its score is that
times the fourth root of c, which favours those that act on much of the state. Many generators
correct the same amplitudes, so each is scored by the slope that better ones leave to it.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.chemistry.ansatz.ordering import locality_order
from qshard.model.adaptation import AdaptLimits
from qshard.rank.pool_model import PoolModel

_SHARE_OF_SCORES = 0.75
"""A round takes generators until they hold this share of the whole pool's scores."""
_SMALLEST_CAP = 32
_MOST_GROWTH = 2
_LEAST_EVEN_SHARE = 0.6
"""Of the energy that the whole pool promises."""
_NEGLIGIBLE_SCORE = 1e-8
"""Of the largest. Such a slope may be only rounding."""


class Selection(NamedTuple):
    """Generators in the order in which they are applied. There are none once a limit is met."""

    generators: Ints
    pool_gradient: float
    pool_gain: float
    """The 2-norm of all generators' slopes, and the energy that they promise together."""


def select(
    model: PoolModel, slopes: Floats, curvatures: Floats, limits: AdaptLimits, chosen: int
) -> Selection:
    """Select a round's generators, after `chosen` were added in earlier rounds."""
    roots = np.sqrt(curvatures)
    scaled = slopes / np.where(roots > 0, roots, 1.0)
    weights = np.sqrt(roots)
    order = np.argsort(-scaled * scaled * weights, kind="stable")
    left = model.without_overlaps(scaled, order)
    # The model is too rough to find a slope that is not there now.
    left = np.where(left * scaled > 0, np.minimum(abs(left), abs(scaled)), 0)
    scores = left * left * weights
    ranked = np.argsort(-scores, kind="stable")
    norm, gain = math.sqrt(math.fsum(slopes * slopes)), math.fsum(left * left) / 2
    size = min(limits.batch or _batch_size(scores[ranked], chosen), limits.max_angles - chosen)
    best = ranked[: size if norm > limits.pool_gradient and gain > limits.pool_gain else 0]
    best = best[scores[best] > _NEGLIGIBLE_SCORE * scores[ranked[0]]]
    return Selection(best[locality_order(model.flips[best])], norm, gain)


def without_odd_doubles(
    best: Selection,
    choose: Callable[[Floats], Selection],
    slopes: Floats,
    is_odd: NDArray[np.bool_],
) -> Selection:
    """Replace the `best` generators by some that are not odd, unless those promise far less.

    An even circuit sends far less, and one odd double would end that for good.
    """
    if not is_odd[best.generators].any():
        return best
    even = choose(np.where(is_odd, 0.0, slopes))
    is_enough = len(even.generators) and even.pool_gain >= _LEAST_EVEN_SHARE * best.pool_gain
    return best._replace(generators=even.generators) if is_enough else best


def likely_exits(curvatures: Floats, from_below: Floats, limits: AdaptLimits) -> Ints:
    """Choose the first generators for a state at which none has a slope.

    The model's curvatures have no sign. But if they are taken `from_below`, at a slightly lower
    energy, those of the generators that lead down shrink. Those come first, and idle ones last.
    """
    signed = np.where(from_below < curvatures, -curvatures, curvatures)
    ranked = np.argsort(np.where(curvatures > 0, signed, np.inf), kind="stable")
    return np.sort(ranked[: min(limits.batch or _SMALLEST_CAP, limits.max_angles)])


def _batch_size(falling_scores: Floats, chosen: int) -> int:
    """The estimates hold for small moves, so a round may at most triple the circuit."""
    totals = np.cumsum(falling_scores)
    wanted = 1 + int(totals.searchsorted(_SHARE_OF_SCORES * totals[-1]))
    return min(wanted, max(_SMALLEST_CAP, _MOST_GROWTH * chosen))
