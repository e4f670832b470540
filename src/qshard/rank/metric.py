"""Products of the metric <d_i|d_j> - <d_i|psi><psi|d_j> with a direction, in psi and lam alone.

The state's derivative along the direction is a difference of forward sweeps, and the adjoint sweep
from it gives the product. The differences are taken in the gates' angles, in which the state has no
frequency above half the sum of their slopes. That bounds their error, whatever the circuit.
journal/metric-by-differences.md has the measurements, and the alternatives.
"""

import math
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats
from qshard.kernels.state.sums import clear
from qshard.numerics import softmath
from qshard.numerics.custody import ValueChecksum
from qshard.rank.algebra.states import run_to_rest, trip_after_gates
from qshard.rank.algebra.trips import LAM, PSI, VectorTrip
from qshard.rank.evaluation import CheckedEvaluation
from qshard.rank.losses import gradient_from_sum
from qshard.rank.state import LocalState
from qshard.state.ownership import even_bounds

_WHAT = "metric's factors"
_LARGEST_UNWRAPPED = 32.0


class _Stencil(NamedTuple):
    """A formula for a derivative. Its step and its error are in units of the highest frequency."""

    error: float
    step: float
    weights: dict[int, float]
    """By the number of steps from the point."""


_STENCILS = (
    _Stencil(1e-7, 2.0**-24, {1: 1.0}),  # The projection takes the point's own state away.
    _Stencil(1e-10, 2.0**-16, {1: 1 / 2, -1: -1 / 2}),
    _Stencil(1e-12, 2.0**-9, {1: 2 / 3, -1: -2 / 3, 2: -1 / 12, -2: 1 / 12}),
    _Stencil(0.0, 2.0**-6, {1: 3 / 4, -1: -3 / 4, 2: -3 / 20, -2: 3 / 20, 3: 1 / 60, -3: -1 / 60}),
)
_CHECKSUM = ValueChecksum(_WHAT, _STENCILS)


def metric_product(
    state: LocalState,
    params: Floats,
    direction: Floats,
    error: float = 0.0,
    imaginary: bool = False,
) -> CheckedEvaluation:
    """Return as the gradient this rank's block of the metric's real part times `direction`.

    Or that of its `imaginary` part. A larger relative `error` takes fewer sweeps.
    """
    tape, mesh = state.program.tape, state.mesh
    moves = tape.derivatives(params) * direction[tape.parameter_of_entry]
    slopes = np.bincount(tape.angle_of_entry, moves, len(state.program.plan.angles)).astype(float)
    if not (frequency := math.fsum(np.abs(slopes).tolist()) / 2):
        first, stop = even_bounds(len(params), mesh.ranks)[mesh.rank : mesh.rank + 2]
        return CheckedEvaluation(0.0, gradient=np.zeros(stop - first))
    stencil = next(each for each in _STENCILS if each.error <= error)
    angles, digests = _wrapped(tape.values(params)), dict[int, int]()
    state.keep(_WHAT, (moves, slopes, frequency, angles))
    state.custody.add(_CHECKSUM)
    state.custody.watch(digests)
    state.scan(clear, state.vectors[LAM])
    for steps, weight in stencil.weights.items():
        state.take_angles(angles + steps * stencil.step * (slopes / frequency), np.zeros(1), False)
        run_to_rest(state)
        trip, _ = trip_after_gates(state, digests)
        addends = trip.times(complex(0, -weight) if imaginary else weight, PSI)
        trip.write(LAM, trip.combine([(1.0, trip.read(LAM)), *addends]))
        trip.run()

    state.take_angles(angles, np.zeros(1), False)
    run_to_rest(state)
    trip, psi = trip_after_gates(state, digests)
    along, norm = trip.overlap(PSI, trip.read(LAM)), trip.dot(psi, psi)
    trip.run()
    trip = VectorTrip(state, digests)
    scale = 1 / stencil.step
    addends = [(scale, trip.read(LAM)), *trip.times(along() * (-scale / norm()), PSI)]
    found = gradient_from_sum(state, trip, addends, state.keep(_WHAT, norm()), params)
    assert found.gradient is not None
    found = CheckedEvaluation(0.0, None, found.gradient * (frequency / 2), found.discrepancies)
    return state.keep("energy and derivatives", found)


def _wrapped(angles: Floats) -> Floats:
    """Take whole periods out of large angles, which would swallow the digits of a small step."""
    for at in np.flatnonzero(np.abs(angles) > _LARGEST_UNWRAPPED):
        half = float(angles[at]) / 2
        angles[at] = 2 * softmath.atan2(softmath.sin(half), softmath.cos(half))
    return angles
