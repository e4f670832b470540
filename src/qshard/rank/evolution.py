"""Takes a state on in time, by Chebyshev's expansion or by a given circuit, and observes it.

The recurrence runs in psi and lam. A third vector keeps the start, and a fourth adds up the state.
"""

import math
from fractions import Fraction

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.plan import STEP, PlannedEvolution, observable_phase
from qshard.kernels.state.sums import clear
from qshard.numerics import softmath
from qshard.numerics.chebyshev import dithered, exact_coefficients, exponential_coefficients
from qshard.rank.algebra.grids import rest, restore_row_order
from qshard.rank.algebra.operators import Operators
from qshard.rank.algebra.states import begin_checksum, make_noise, make_target, trip_after_gates
from qshard.rank.algebra.trips import LAM, PSI
from qshard.rank.evolution_legs import Arrival, Leg, Reached
from qshard.rank.grown_errors import with_errors_bounded
from qshard.rank.health import expect
from qshard.rank.requests import Outcome
from qshard.rank.state import LocalState

_START, _STATE = 2, 3
_WHAT = "evolution's numbers"
_LONGEST_REACH = 500.0
"""Half the spectrum's width times a segment's time. The state's length is checked after each."""
_MOST_DECAY = 3.0
"""In imaginary time a segment's sum shrinks by at most exp of this, so that few digits cancel."""
_TURN = Fraction("6.283185307179586476925286766559005768394338798750")


def travel(state: LocalState, leg: Leg) -> Outcome:
    """Carry out a leg, and return its `Arrival` as the outcome's data."""
    state.keep(_WHAT, leg)
    if not (origin := leg.origin):
        return _begin(state, leg) if leg.start else _prove(state)
    rest(state)
    digests = {PSI: origin.digest, _START: origin.start_digest}
    state.custody.watch(digests)
    evolution, operators = state.program.plan.evolution, Operators(state, digests, 0.0)
    assert evolution
    log_norm, phase = origin.log_norm, 0.0
    if evolution.step:
        phase = state.keep(
            _WHAT, leg.until * state.program.target_tapes[0][2].values(np.zeros(0))[0]
        )
        _repeat_step(operators, int(leg.until - origin.time))
    elif evolution.is_imaginary:
        log_norm = state.keep(_WHAT, log_norm + _cool(operators, leg.until - origin.time))
    else:
        phase = state.keep(_WHAT, _phase_at(leg.until, operators))
        _turn(operators, Fraction(leg.until) - Fraction(origin.time))
    reached = replace(origin, time=leg.until, digest=digests[PSI], log_norm=log_norm)
    state.keep(_WHAT, reached)
    if evolution.is_imaginary and leg.until > origin.time:
        _keep_state(operators)
        reached = state.keep(_WHAT, with_errors_bounded(operators, reached))
        _take_state(operators, 1.0)
    energy, row = _observe(operators, phase, log_norm) if leg.observes else (None, None)
    state.point = np.zeros(0), np.array([origin.start_phase + phase]), True
    return Outcome(energy=energy, data=codec.encode(Arrival(reached, row)))


def _begin(state: LocalState, leg: Leg) -> Outcome:
    assert leg.start
    make_target(state, leg.start)
    state.scan(clear, state.vectors[LAM])  # Trips leave its padding alone.
    trip, psi = trip_after_gates(state, digests := dict[int, int]())
    trip.write(_START, psi)
    trip.run()
    reached = Reached(0.0, digests[PSI], digests[_START], state.phase, 0.0)
    return Outcome(data=codec.encode(Arrival(reached)))


def _prove(state: LocalState) -> Outcome:
    """Leave in lam what H makes of a random vector that has taken any step, as a machine's test."""
    operators = make_noise(state)
    if STEP in state.program.plan.phases:
        _repeat_step(operators, 1)
    operators.mean_and_spread("hamiltonian", within_span=False)
    return Outcome()


def _phase_at(time: float, operators: Operators) -> float:
    """Return the phase of the spectrum's centre, which `_turn` leaves out."""
    evolution = _evolution(operators)
    if not evolution.is_unbiased:
        return -time * (operators.constant + evolution.centre)
    phase = -Fraction(time) * (Fraction(operators.constant) + Fraction(evolution.centre))
    return float(phase - round(phase / _TURN) * _TURN)


def _turn(operators: Operators, time: Fraction) -> None:
    """Multiply psi by exp(-i time H), but for the phase of the spectrum's centre."""
    evolution = _evolution(operators)
    rounded = float(time) * evolution.half_width
    segments = math.ceil(abs(rounded) / _LONGEST_REACH)
    reach = time * Fraction(evolution.half_width) if evolution.is_unbiased else Fraction(rounded)
    for _ in range(segments):
        square = _add_series(operators, reach / segments)
        expect(operators.state.program.plan, "its norm after the evolution", square, 1.0)
        _take_state(operators, 1 / math.sqrt(square) if evolution.is_unbiased else 1.0)


def _cool(operators: Operators, time: float) -> float:
    """Multiply psi by exp(-time H) and normalise it. Return the logarithm of its length."""
    state, evolution, log_norm = operators.state, operators.state.program.plan.evolution, 0.0
    assert evolution
    lowest, time = state.keep(_WHAT, (operators.constant + evolution.lowest, time))
    while time > 0:
        _keep_state(operators)
        excess = _mean(operators, "hamiltonian") - lowest
        _take_state(operators, 1.0)
        part = min(time, _LONGEST_REACH / evolution.half_width)
        part = min(part, _MOST_DECAY / excess) if excess > 0 else part
        state.keep(_WHAT, (time, excess, part))
        reach = Fraction(part) * Fraction(evolution.half_width)
        length = state.keep(_WHAT, math.sqrt(_add_series(operators, reach)))
        time, log_norm = time - part, log_norm + (softmath.log(length) - part * lowest)
        state.keep(_WHAT, (time, log_norm))
        trip = operators.trip()  # Rounding would also grow in states that H cannot reach.
        trip.write(PSI, trip.project(trip.combine([(1 / length, trip.read(_STATE))])))
        trip.run()
    return log_norm


def _evolution(operators: Operators) -> PlannedEvolution:
    evolution = operators.state.program.plan.evolution
    assert evolution
    return evolution


def _weights(evolution: PlannedEvolution, reach: Fraction) -> list[tuple[float, ...]]:
    """List the parts of the series' factors on psi, and then on each lam."""

    def factor(order: int) -> float:
        return min(order, 2) / evolution.half_width if order else 1.0

    if evolution.is_unbiased:
        exact = exact_coefficients(reach, evolution.is_imaginary)
        return [dithered(each, factor(order)) for order, each in enumerate(exact)]
    rounded = exponential_coefficients(reach, evolution.is_imaginary)
    return [(each * factor(order),) for order, each in enumerate(rounded)]


def _add_series(operators: Operators, reach: Fraction) -> float:
    """Make the fourth vector the exponential's series on psi, and return its squared length.

    With x = (H - centre) / half, T[k + 1] = 2 x T[k] - T[k - 1]. So H adds to a lam that has all
    the rest, and the trip that checks the result also prepares the next application.
    """
    state, evolution = operators.state, _evolution(operators)
    half, centre = evolution.half_width, evolution.centre
    first, *others = _weights(evolution, reach)
    state.keep(_WHAT, (float(reach), half, centre, first, others))
    trip = operators.trip()
    newer, older = trip.read(PSI), trip.constant(0.0)
    trip.write(_STATE, trip.combine((part, newer) for part in first))
    for order, parts in enumerate(others, 1):
        lam = trip.combine([(-centre, newer), (-half / 2, older)], operators.bound)
        staged = operators.stage(trip, newer, lam)
        trip.run()
        trip = operators.apply(staged)
        factor = min(order, 2) / half
        if order % 2 and not evolution.is_imaginary:  # No trip may write what it multiplies by i.
            turned = [term for part in parts for term in trip.times(complex(0, part), LAM)]
            trip.write(_STATE, trip.combine([(1.0, trip.read(_STATE)), *turned]))
            trip.run()
            trip = operators.trip()
        else:
            addends = (1.0, trip.read(_STATE)), *((part, trip.read(LAM)) for part in parts)
            trip.write(_STATE, trip.combine(addends))
        older, newer = trip.read(PSI), trip.combine([(factor, trip.read(LAM))])
    trip.run()
    trip = operators.trip()
    square = trip.dot(trip.read(_STATE), trip.read(_STATE))
    trip.run()
    return square()


def _repeat_step(operators: Operators, count: int) -> None:
    state = operators.state
    tape, combinations, *_ = state.program.target_tapes[0]
    for _ in range(count):
        trip = operators.trip()
        trip.read(PSI)
        trip.run()
        begin_checksum(state, trip.checksum(PSI, written=False))
        state.point = combinations.after(tape.values(np.zeros(0))), np.zeros(1), False
        state.run(STEP, "forward")
        restore_row_order(state)
        rest(state)
        trip, psi = trip_after_gates(state, operators.digests)
        square = trip.dot(psi, psi)
        trip.run()
        trip = operators.trip()  # The gates' rounding has a bias, which many steps would add up.
        trip.write(PSI, trip.combine([(1 / math.sqrt(square()), trip.read(PSI))]))
        trip.run()


def _observe(operators: Operators, phase: float, log_norm: float) -> tuple[float, np.ndarray]:
    """Measure copies of psi, since an operator may change its last bits."""
    state, trip = operators.state, operators.trip()
    asked = trip.overlap(_START, trip.read(PSI))
    trip.write(_STATE, trip.read(PSI))
    trip.run()
    found, cos, sin = asked(), softmath.cos(phase), softmath.sin(phase)
    row = [cos * found.real - sin * found.imag, cos * found.imag + sin * found.real, log_norm]
    state.custody.watch(row)
    state.keep(_WHAT, row[:])
    energy = _mean(operators, "hamiltonian")
    while (phase_name := observable_phase(len(row) - 3)) in state.program.plan.phases:
        row.append(_mean(operators, phase_name))
    _take_state(operators, 1.0)
    return energy, state.keep(_WHAT, np.array(row))


def _mean(operators: Operators, phase: str) -> float:
    mean = operators.mean(phase, _STATE)
    assert mean is not None
    return operators.state.keep(_WHAT, mean)


def _keep_state(operators: Operators) -> None:
    trip = operators.trip()
    trip.write(_STATE, trip.read(PSI))
    trip.run()


def _take_state(operators: Operators, factor: float) -> None:
    """Make psi a multiple of the fourth vector."""
    trip = operators.trip()
    trip.write(PSI, trip.combine([(factor, trip.read(_STATE))]))
    trip.run()
