"""More parameters for an optimizer that is under way, so that it keeps what it has learnt."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats, Ints
from qshard.optimizers.lbfgs import grow_lbfgs
from qshard.optimizers.reduced_bfgs import grow_reduced
from qshard.optimizers.settings import OptimizerSettings, has_reduced_hessian
from qshard.optimizers.state import OptimizerState
from qshard.optimizers.update import begun_at

_LEAST_CURVATURE = 1e-6
_LONGEST_MOVE = 0.5
_TRIALS_ON_ESTIMATES = 3


class NewParameters(NamedTuple):
    """Parameters that start at zero, where they leave the energy as it is."""

    positions: Ints
    """Their numbers among all parameters after the growth, in rising order."""
    gradient: Floats
    """The energy's derivatives by them, at the last iterate."""
    curvatures: Floats | None = None
    """Estimates of the second derivatives."""
    is_estimated: bool = False
    """Whether the gradient is only an estimate too."""


def grown(settings: OptimizerSettings, state: OptimizerState, new: NewParameters) -> OptimizerState:
    """The whole state after a step, with `new` inserted. The next step evaluates its `point`.

    L-BFGS already moves the new parameters in that step, so growth costs no evaluation.
    """
    before = np.asarray(new.positions, np.int64) - np.arange(len(new.positions))
    wider = replace(
        state,
        point=np.insert(state.point, before, 0.0),
        vectors=np.insert(state.vectors, before, 0.0, 1),
        scalars=state.scalars[2:],
        basis=None if state.basis is None else np.insert(state.basis, before, 0, 1),
    )
    if state.start == "left":  # It has learnt nothing yet.
        return begun_at(settings, wider.point)
    factor = state.energy_factor or 1.0
    gradient = factor * new.gradient
    curvatures = np.ones(len(before)) if new.curvatures is None else factor * new.curvatures
    curvatures = np.maximum(curvatures, np.abs(gradient) / _LONGEST_MOVE).clip(_LEAST_CURVATURE)
    if settings.name == "lbfgs" and wider.scalars:
        grow = grow_reduced if has_reduced_hessian(settings) else grow_lbfgs
        wider = grow(wider, new.positions, gradient, curvatures)
    scalars = state.scalars[0], 0.0, *wider.scalars
    if new.is_estimated and settings.name == "lbfgs":
        wider = replace(wider, trials_on_estimates=_TRIALS_ON_ESTIMATES)
    return replace(wider, scalars=scalars, stalled=False, start=None).with_rules_of(state)
