"""Bounds how far imaginary time has multiplied an evolution's errors, and stops it in time.

An error grows at most as the lowest state does, by exp(-E0 t), and the state by exp(`log_norm`).
Their ratio rises to one over the start's overlap with the lowest state, or without end.
"""

import math

from msgspec.structs import replace

from qshard.errors import InputError
from qshard.numerics import softmath
from qshard.numerics.tridiagonal import lowest_eigenvalue
from qshard.rank.algebra.operators import Operators
from qshard.rank.algebra.states import write_noise
from qshard.rank.algebra.trips import LAM, PSI
from qshard.rank.evolution_legs import Reached

_WHAT = "bound on an evolution's errors"
_ACCURACY = 1e-10
_ROUNDING = 1e-15
"""What the start and the first segments of the series round into any one state."""
_ROUNDED_SHARE = 1e-16
"""Of H's weight. Its products err alike in every segment, as if H had such a term."""
_LEAST_GROWTH = 1e-6
_USUAL_LOG_GROWTH = 5.0
"""A start with an overlap of 1% stays below it, and is then not to blame."""
_HORIZONS = 4
"""An estimate of the lowest energy serves for so many times the time at which it is made."""
_LOG_OF_ODDS = 14.0
"""Against a random vector from which Lanczos's method does not get near enough to that energy."""
_LEAST_LENGTH = 1e-13
"""Of a new Lanczos vector, relative to H. A shorter one shows that all levels have been found."""


def with_errors_bounded(operators: Operators, reached: Reached) -> Reached:
    """Raise an error if the row at this imaginary time may be wrong. psi and lam are lost.

    The proven end of the spectrum is tried first, since it costs nothing.
    """
    evolution = operators.state.program.plan.evolution
    assert evolution
    if _error(operators, reached, operators.constant + evolution.lowest) <= _ACCURACY:
        return reached
    if reached.time > reached.horizon:
        horizon = _HORIZONS * reached.time
        floor = _lowest_energy(operators, horizon * 2 * evolution.half_width)
        reached = replace(reached, floor=floor, horizon=horizon)
    if (error := _error(operators, reached, reached.floor)) > _ACCURACY:
        raise InputError(
            f"at the time {reached.time:g}, rounding errors may have grown to {min(error, 1):.0e}, "
            f"since {_cause(reached)}"
        )
    return reached


def _cause(reached: Reached) -> str:
    """Say why the bound is too large, and what to do."""
    if -reached.floor * reached.time - reached.log_norm < _USUAL_LOG_GROWTH:
        return (
            "the coefficients of H or of an observable are large, and the limit of 1e-10 is "
            "absolute. The earlier rows hold. Give the operators in larger units"
        )
    return (
        f"the start has little or nothing of the lowest state, at {reached.floor:.6g}. "
        "That may have another spin or symmetry. The earlier rows hold. Give shorter times or "
        "a start that overlaps it, or find the lowest state of one spin or irrep with exact"
    )


def _error(operators: Operators, reached: Reached, lowest: float) -> float:
    """Bound what has grown of the errors in any number of the row, if no energy is lower."""
    program, time = operators.state.program, reached.time
    if (log_growth := min(-lowest * time - reached.log_norm, 100.0)) <= _LEAST_GROWTH:
        return 0.0
    rate = log_growth / time  # At least the energy's height above the lowest.
    stray = program.plan.cleanup + _ROUNDED_SHARE * operators.bound
    excess = softmath.exp(log_growth) - 1
    at_start = (_ROUNDING + program.plan.rounding) * excess
    on_the_way = stray * (excess / rate - time)  # Without growth, it would add up to stray * time.
    sizes = (size for name, size in program.operator_weights.items() if name != "hamiltonian")
    return (at_start + on_the_way) * max(1.0, rate, *sizes)


def _lowest_energy(operators: Operators, resolution: float) -> float:
    """Estimate it from above by Lanczos's method, to the spectrum's width over `resolution`.

    The number of steps is that of Kuczynski and Wozniakowski's bound, which assumes no gap.
    """
    state = operators.state
    log_size = softmath.log(float(state.program.plan.shape.stored_doubles))
    steps = math.ceil((_LOG_OF_ODDS + log_size / 2) * math.sqrt(resolution) / 2) + 1
    write_noise(operators, within_span=True)
    alphas, betas = list[float](), list[float]()
    trip = operators.trip()
    staged = operators.stage(trip, trip.read(PSI))
    while True:
        trip.run()
        trip = operators.apply(staged)
        alpha = trip.dot(trip.read(PSI), trip.read(LAM))
        trip.run()
        alphas.append(state.keep(_WHAT, alpha()))
        trip = operators.trip()
        addends = (1.0, trip.read(LAM)), (-alphas[-1], trip.read(PSI))
        trip.write(LAM, rest := trip.project(trip.combine(addends, operators.bound)))
        square = trip.dot(rest, rest)
        trip.run()
        betas.append(beta := state.keep(_WHAT, math.sqrt(square())))
        if len(alphas) == steps or beta <= _LEAST_LENGTH * operators.bound:
            return operators.constant + lowest_eigenvalue(alphas, betas)
        trip = operators.trip()
        older = trip.combine([(-beta, trip.read(PSI))], operators.bound)
        staged = operators.stage(trip, trip.combine([(1 / beta, trip.read(LAM))]), older)
