"""One step of any optimizer, on one rank's block of parameters, which may be empty."""

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.optimizers.descent import move_adam, move_sgd, start_adam, start_sgd
from qshard.optimizers.lbfgs import move_lbfgs, retreat_lbfgs, start_lbfgs
from qshard.optimizers.line_search import energy_with
from qshard.optimizers.method import Metric, Move, Observation, Total, length_of
from qshard.optimizers.natural import move_natural
from qshard.optimizers.noise import without_noise
from qshard.optimizers.reduced_bfgs import (
    move_reduced,
    restart_reduced,
    retreat_reduced,
    start_reduced,
)
from qshard.optimizers.scale import energy_factor
from qshard.optimizers.settings import OptimizerSettings, has_reduced_hessian
from qshard.optimizers.spsa import is_at_last_probe, move_spsa, start_spsa, with_nearer_probes
from qshard.optimizers.state import OptimizerState, StartVerdict
from qshard.optimizers.stationary import has_level_probes, is_stationary, nudge

_START = {
    "adam": start_adam,
    "sgd": start_sgd,
    "lbfgs": start_lbfgs,
    "spsa": start_spsa,
    "natural": start_sgd,
}
_MOVE = {
    "adam": move_adam,
    "sgd": move_sgd,
    "lbfgs": move_lbfgs,
    "spsa": move_spsa,
    "natural": move_natural,
}
_STEEPEST = 5e9
"""Products of derivatives, and of their differences, must fit an exact sum."""
_LONGEST_FIRST_MOVE = 1.5
"""In radians. Two levels are mixed best by at most a quarter turn."""
_LEAST_ENERGY = 1 / 16
"""Of the Hamiltonian's weight."""


def initial_state(
    settings: OptimizerSettings, params: Floats, curvatures: Floats | None = None
) -> OptimizerState:
    """The scalars begin with the last iterate's energy and how many iterates agreed with it."""
    params = np.array(params, np.float64)
    if has_reduced_hessian(settings):
        state = start_reduced(params, curvatures)
    else:
        state = _START[settings.name](settings, params)
    return replace(state, scalars=(0.0, 0.0, *state.scalars))


def update(
    settings: OptimizerSettings,
    state: OptimizerState,
    step: int,
    energy: float,
    gradient: Floats | None,
    first_parameter: int,
    total: Total,
    weight: float = 1.0,
    slopes: Floats | float = 1.0,
    metric: Metric | None = None,
    rounded: Floats | float = 0.0,
    energy_error: float = 0.0,
) -> Move:
    """The state after step `step` (from 1) found `energy` and `gradient` at `state.point`.

    The number of `vectors` and `scalars` may change between steps, but is the same on every rank.
    `weight` is the sum of the sizes of the Hamiltonian's terms. See `without_noise` for `slopes`
    and `rounded`. A plan's grid may have changed the energy by `energy_error`.
    """
    last_energy, streak, *own = state.scalars
    gradient = measured = np.empty(0) if gradient is None else gradient
    if step == 1:
        state = replace(state, drops_noise=True)
    if state.drops_noise:
        gradient = without_noise(gradient, weight, slopes, settings.gradient_tolerance, rounded)
    start = _verdict_on_start(settings, state, step, energy, gradient, weight, slopes, total)
    if start == "left":
        move_off = nudge(len(state.point), first_parameter, slopes, total)
        if settings.name == "spsa":
            return Move(begun_at(settings, state.vectors[0] + move_off), accepted=False)
        return Move(replace(state, point=state.point + move_off, start=start))
    if (step == 1 or state.start == "left") and settings.name == "lbfgs":
        state = _scaled_start(state, gradient, energy_factor(weight))
    factor = state.energy_factor or 1.0
    steepest = steepest_for(state)
    if (too_steep := np.abs(gradient) > steepest).any():
        index = int(too_steep.argmax())
        raise InputError(
            f"the derivative by parameter {first_parameter + index} is {gradient[index]:.3g}, and "
            f"training takes at most {steepest:.0e}. Give that parameter in a smaller unit"
        )
    energy, weight = float(energy), factor * weight
    least = _LEAST_ENERGY * weight if state.energy_factor else 0.0
    least = max(least, energy_with(factor * energy_error))
    seen = Observation(
        step, factor * energy, factor * gradient, first_parameter, total, weight, least, metric
    )
    scaled = replace(settings, gradient_tolerance=factor * settings.gradient_tolerance)
    move = move_reduced if has_reduced_hessian(settings) else _MOVE[settings.name]
    before, tolerance = replace(state, scalars=tuple(own)), settings.gradient_tolerance
    found = move(scaled, before, seen)
    if found.converged and state.drops_noise and 0 < tolerance <= length_of(measured, total):
        # What was dropped may reach the tolerance together, and then is not to be taken for noise.
        found = move(scaled, before, seen._replace(gradient=factor * measured))
    moved, accepted, converged, stalled = found
    if accepted:
        steady = abs(energy - last_energy) < settings.energy_tolerance
        last_energy, streak = energy, streak + 1 if steady else 1.0
        converged = converged or streak > settings.patience
    if state.trials_on_estimates and not accepted:
        moved = _after_failed_estimate(settings, moved, state.trials_on_estimates - 1)
    scalars = last_energy, streak, *moved.scalars
    moved = replace(moved, scalars=scalars, stalled=stalled, start=start).with_rules_of(state)
    return Move(moved, accepted, converged, stalled)


def begun_at(settings: OptimizerSettings, point: Floats) -> OptimizerState:
    """Return the state of an optimizer that has left a stationary start for this point."""
    return replace(initial_state(settings, point), drops_noise=True, start="left")


def _verdict_on_start(
    settings: OptimizerSettings,
    state: OptimizerState,
    step: int,
    energy: float,
    gradient: Floats,
    weight: float,
    slopes: Floats | float,
    total: Total,
) -> StartVerdict:
    """Judge the start by the first step's gradient, or by SPSA's first iteration."""
    if step == 1 and weight:
        if settings.name == "spsa" or not length_of(np.ones(len(state.point)), total):
            return "doubted"
        is_level = is_stationary(settings, state.point, gradient, weight, slopes, total)
    elif state.start == "doubted" and settings.name == "spsa":
        if not is_at_last_probe(own := replace(state, scalars=state.scalars[2:])):
            return "doubted"
        is_level = has_level_probes(own, energy, weight, total)
    else:
        return None
    return "left" if is_level else None


def steepest_for(state: OptimizerState) -> float:
    """The largest derivative that `update` takes."""
    return _STEEPEST / max(state.energy_factor or 1.0, 1.0)


def retreated(
    settings: OptimizerSettings, state: OptimizerState, total: Total
) -> OptimizerState | None:
    """Replace a trial that cannot be evaluated by one nearer to the iterate.

    None if `state.point` is no trial, but an iterate.
    """
    own, nearer = replace(state, scalars=state.scalars[2:]), None
    if settings.name == "spsa":
        nearer = with_nearer_probes(settings, own, total)
    elif settings.name == "lbfgs":
        nearer = retreat_reduced(own) if has_reduced_hessian(settings) else retreat_lbfgs(own)
    if nearer is None:
        return None
    scalars = *state.scalars[:2], *nearer.scalars
    nearer = replace(nearer, trials_on_estimates=state.trials_on_estimates, start=state.start)
    return replace(nearer, scalars=scalars).with_rules_of(state)


def _after_failed_estimate(
    settings: OptimizerSettings, state: OptimizerState, trials_left: int
) -> OptimizerState:
    """Count a rejected trial. After the last, start again, since the estimates may point uphill."""
    if trials_left:
        return replace(state, trials_on_estimates=trials_left)
    if has_reduced_hessian(settings):
        return restart_reduced(state)
    return start_lbfgs(settings, state.vectors[0])


def _scaled_start(state: OptimizerState, gradient: Floats, factor: float) -> OptimizerState:
    """The only vector that L-BFGS may start with holds inverse roots of curvatures.

    A curvature that is too small for its derivative is raised, to bound the first move.
    """
    moves = state.vectors * state.vectors * np.abs(gradient)
    scales = state.vectors / np.sqrt(factor * np.maximum(moves / _LONGEST_FIRST_MOVE, 1.0))
    return replace(state, vectors=scales, energy_factor=factor)
