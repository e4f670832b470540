"""A test of the code that measures an evolution's observables, which other machines can repeat."""

from itertools import count, takewhile

import numpy as np

from qshard import codec
from qshard.arithmetic.plan import observable_phase
from qshard.rank.algebra.states import make_noise
from qshard.rank.requests import Outcome
from qshard.rank.state import LocalState


def observe_noise(state: LocalState) -> Outcome:
    """Give each observable's mean in a fixed random vector as the outcome's data."""
    operators = make_noise(state)
    phases = takewhile(state.program.plan.phases.__contains__, map(observable_phase, count()))
    return Outcome(data=codec.encode(np.array([operators.mean(phase) for phase in phases])))
