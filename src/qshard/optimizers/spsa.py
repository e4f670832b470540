"""Simultaneous perturbation: descent from energies alone, so ranks hold one vector.

An iteration is three steps: the iterate, and a probe to each side along a random direction of
signs. Energies are exact, so the three also give the curvature, which keeps the move from
overshooting the minimum along that direction whatever the learning rate.
"""

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats
from qshard.optimizers.method import Move, Observation, Total, length_of
from qshard.optimizers.schedules import learning_rate
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import OptimizerState

_AT_ITERATE, _AT_PLUS, _AT_MINUS = 0.0, 1.0, 2.0
_SHORTEST_DIRECTION = 1e-9


def start_spsa(_: OptimizerSettings, params: Floats) -> OptimizerState:
    """The vectors are the iterate and the signs; the scalars are the phase and two energies."""
    return OptimizerState(params, np.zeros((2, len(params))), (_AT_ITERATE, 0.0, 0.0))


def move_spsa(settings: OptimizerSettings, state: OptimizerState, seen: Observation) -> Move:
    phase, centre, plus = state.scalars
    width = settings.perturbation
    if phase == _AT_ITERATE:
        drawn = random_fractions(seen.first_parameter, len(state.point), settings.seed, seen.step)
        signs = np.where(drawn < 0.5, 1.0, -1.0)
        vectors = np.stack([state.point, signs])
        return Move(
            OptimizerState(state.point + width * signs, vectors, (_AT_PLUS, seen.energy, 0.0))
        )
    iterate, signs = state.vectors
    if phase == _AT_PLUS:
        scalars = _AT_MINUS, centre, seen.energy
        return Move(OptimizerState(iterate - width * signs, state.vectors, scalars), accepted=False)
    slope = (plus - seen.energy) / (2 * width)
    bend, rate = (plus - centre) + (seen.energy - centre), learning_rate(settings, seen.step)
    curvature = bend / (width * width) if width * width else bend / width / width
    gain = 1 / max(curvature, 1 / rate) if rate else 0.0
    return Move(start_spsa(settings, iterate - gain * slope * signs), accepted=False)


def with_nearer_probes(
    settings: OptimizerSettings, state: OptimizerState, total: Total
) -> OptimizerState | None:
    """The iteration from its first probe, along half its direction. None if that cannot help."""
    (phase, centre, _), (iterate, signs) = state.scalars, state.vectors
    if phase == _AT_ITERATE or length_of(signs, total) < _SHORTEST_DIRECTION:
        return None
    point = iterate + settings.perturbation * (signs / 2)
    return OptimizerState(point, np.stack([iterate, signs / 2]), (_AT_PLUS, centre, 0.0))


def is_at_last_probe(state: OptimizerState) -> bool:
    """Tell whether the step that evaluates `state.point` completes an iteration."""
    return state.scalars[0] == _AT_MINUS


def random_fractions(first: int, count: int, seed: int = 0, step: int = 0) -> Floats:
    """Draw from [0, 1) by seed, step and parameter number, so any rank can draw any parameter's."""
    key = _mix(_mix(np.array([seed], np.uint64)) + np.uint64(step))
    bits = _mix(key + _mix(np.arange(first, first + count, dtype=np.uint64)))
    return np.asarray((bits >> np.uint64(11)) * 2.0**-53)


def _mix(words: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """SplitMix64."""
    mixed: NDArray[np.uint64] = words + np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1):
        mixed ^= mixed >> np.uint64(shift)
        mixed *= np.uint64(factor)
    return mixed
