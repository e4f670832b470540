"""Applies an operator to a state, and takes Lanczos's recurrence on from that image."""

import math
from typing import Any

import numpy as np

from qshard import codec
from qshard.arithmetic.plan import observable_phase
from qshard.kernels.state.sums import clear
from qshard.rank.algebra.grids import rest
from qshard.rank.algebra.operators import Operators
from qshard.rank.algebra.recurrence import next_vector
from qshard.rank.algebra.states import make_noise, make_target, trip_after_gates
from qshard.rank.algebra.trips import LAM, PSI, VectorTrip
from qshard.rank.requests import Outcome
from qshard.rank.response_legs import (
    ChainLink,
    Extend,
    Extension,
    HoldImage,
    Image,
    MakeImage,
    Prove,
)
from qshard.rank.state import LocalState

_WHAT = "spectrum's numbers"
_ROUNDING = 2.0**-48
"""Of an operator's weight. A shorter image of a unit vector is rounding, and counts as zero."""


def respond(state: LocalState, data: bytes) -> Outcome:
    """Carry out one of the requests of `response_legs`."""
    kinds: Any = MakeImage | HoldImage | Extend | Prove
    request = state.keep(_WHAT, codec.decode(data, kinds))
    if isinstance(request, MakeImage):
        return Outcome(data=codec.encode(_make_image(state, request)))
    rest(state)
    if isinstance(request, Extend):
        return Outcome(energy=request.energy, data=codec.encode(_extend(state, request)))
    if isinstance(request, HoldImage):
        trip = VectorTrip(state, {PSI: request.digest})
        trip.write(request.slot, trip.read(PSI))
        trip.run()
    else:
        make_noise(state).mean_and_spread("hamiltonian", within_span=False)
    return Outcome()


def _make_image(state: LocalState, request: MakeImage) -> Image:
    """The operators weigh at most 1 together. A second one needs the last vector."""
    make_target(state, request.state)
    state.scan(clear, state.vectors[LAM])  # Trips leave its padding alone.
    rest(state)
    operators, last = Operators(state, {}, 0.0), len(state.vectors) - 1
    state.custody.watch(operators.digests)
    trip_after_gates(state, operators.digests)[0].run()
    real, *imaginary = map(observable_phase, request.operators)
    for phase in imaginary:
        _apply(operators, phase, last, 0.0)
    square = _apply(operators, real, LAM, 1j if imaginary else 0.0)
    norm = state.keep(_WHAT, math.sqrt(square) if square > _ROUNDING**2 else 0.0)
    trip = operators.trip()
    trip.write(PSI, trip.combine([(1 / norm, trip.read(LAM))] if norm else []))
    trip.run()
    return Image(norm, operators.digests[PSI])


def _apply(operators: Operators, phase: str, slot: int, factor: complex) -> float:
    """Write the operator times psi, plus a multiple of the last vector. Return its square."""
    operators.mean(phase)
    state, trip = operators.state, operators.trip()
    addends = [(1.0, trip.read(LAM)), (float(state.program.constants[phase][0]), trip.read(PSI))]
    addends += trip.times(factor, len(state.vectors) - 1) if factor else []
    trip.write(slot, image := trip.project(trip.combine(addends)))
    square = trip.dot(image, image)
    trip.run()
    return square()


def _extend(state: LocalState, request: Extend) -> Extension:
    link, rows = request.origin, list[list[float]]()
    operators = Operators(state, dict(enumerate(link.digests)) | request.held, 0.0)
    state.custody.watch((operators.digests, rows))
    while len(rows) < request.count and not link.is_last:
        alpha, beta, overlaps = next_vector(operators, link.beta, [*request.held])
        beta *= beta > _ROUNDING * operators.bound
        parts = (part for each in overlaps for part in (each.real, each.imag))
        rows.append(state.keep(_WHAT, [alpha + operators.constant, beta, *parts]))
        digests = operators.digests[PSI], operators.digests[LAM]
        link = state.keep(_WHAT, ChainLink(link.length + 1, beta, digests))
    return Extension(link, np.array(rows))
