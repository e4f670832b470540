"""How far the circuit of an adaptive run has grown."""

import math

import numpy as np
from msgspec import Struct, field

from qshard.arrays import Ints
from qshard.model.adaptation import Layers


class Settling(Struct, frozen=True):
    """A round has converged too once a stretch of its steps gains less than a pool must promise."""

    least_gain: float = field(name="least_gain")
    steepest: float = field(name="steepest")
    """The largest norm that the gradient may then have."""
    energy: float = field(name="energy")
    steps: int = field(name="steps", default=0)
    """The result before the present stretch, and the steps of that stretch so far."""


class Growth(Struct, frozen=True, eq=False, kw_only=True):
    """A round is a growth and the steps after it. Round 0 evaluates the circuit as it was given."""

    round: int = field(name="round", default=0)
    chosen: Ints = field(name="chosen", default_factory=lambda: np.zeros(0, np.int64))
    """The pool's generators that follow the problem's circuit, in the order of their parameters."""
    step: int = field(name="step", default=0)
    energy: float = field(name="energy", default=math.inf)
    """The last step before the round, and the run's result then."""
    pool_gradient: float | None = field(name="pool_gradient", default=None)
    """Its 2-norm, when it was last measured exactly."""
    is_due: bool = field(name="is_due", default=False)
    """Whether the round has ended, so that the circuit grows before the next step."""
    is_last: bool = field(name="is_last", default=False)
    """Whether a limit is met. Then only the optimizer's own tests end the round, and the run."""
    previous_plan: str = field(name="previous_plan", default="")
    """That of the round before, which the next growth removes."""
    settling: Settling | None = field(name="settling", default=None)
    """If the pool had nothing to give, so that the round goes on until it has converged."""
    has_converged: bool = field(name="has_converged", default=False)
    """Whether the last step met the optimizer's tests, or those of `settling`."""
    always_settles: bool = field(name="always_settles", default=False)
    """False in runs of earlier releases, which keep their last step if it is nearly trained."""
    layers: Layers | None = field(name="layers", default=None)
    """The order of their gates. None in runs of formats 2 to 4, which append every round."""
    has_inserted: bool = field(name="has_inserted", default=False)
    """Whether a generator of this round stands before one of an earlier round."""
    pool_gradient_estimate: float | None = field(name="pool_gradient_estimate", default=None)
    """The newest estimate of `pool_gradient`, or None if the exact value is newer."""
