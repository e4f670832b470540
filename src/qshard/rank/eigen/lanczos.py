"""Lanczos's method in psi and lam alone, for the lowest energy and then for its state.

The first trip along the recurrence finds the coefficients s of the state in the Lanczos vectors v,
and forgets those. The second needs no third vector to add them up in: the partial sums p obey
(H - E) p[j] = beta[j] (s[j] v[j + 1] - s[j + 1] v[j]), so H is applied to p instead of v.
"""

import math

from qshard.numerics.tridiagonal import lowest_eigenvalue, lowest_vector
from qshard.rank.algebra.operators import Operators
from qshard.rank.algebra.recurrence import next_vector
from qshard.rank.algebra.trips import LAM, PSI
from qshard.rank.eigen.progress import Eigenvalue, Recurrence, Tridiagonal
from qshard.rank.eigen.starts import normalise


def advance(operators: Operators, recurrence: Recurrence) -> Eigenvalue | None:
    """Apply H once. Return None while the state of an earlier cycle is being added up."""
    cycle = recurrence.cycles[recurrence.cycle]
    if cycle is recurrence.cycles[-1]:
        return _extend(operators, cycle)
    _add_next_vector(operators, cycle, recurrence.position)
    recurrence.position += 1
    if recurrence.position == len(cycle.alphas) - 1:
        recurrence.cycle, recurrence.position = recurrence.cycle + 1, 0
        normalise(operators)
    return None


def _lowest(cycle: Tridiagonal) -> tuple[float, list[float]]:
    energy = lowest_eigenvalue(cycle.alphas, cycle.betas)
    return energy, lowest_vector(cycle.alphas, cycle.betas, energy)


def _extend(operators: Operators, cycle: Tridiagonal) -> Eigenvalue:
    alpha, beta, _ = next_vector(operators, cycle.betas[-1] if cycle.betas else 0.0)
    cycle.alphas.append(alpha)
    cycle.betas.append(beta)
    energy, state = _lowest(cycle)
    return Eigenvalue(energy + operators.constant, abs(state[-1]) * cycle.betas[-1])


def _add_next_vector(operators: Operators, cycle: Tridiagonal, position: int) -> None:
    """Go from p[j] in psi and s[j] v[j] in lam, both over the length of p[j], to the next two."""
    energy, state = _lowest(cycle)
    beta, ratio = cycle.betas[position], state[position + 1] / state[position]
    squares = [value * value for value in state[: position + 2]]
    shrinking = math.sqrt(math.fsum(squares[:-1]) / math.fsum(squares))
    operators.state.keep("eigensolver's factors", (energy, ratio, shrinking))
    trip = operators.trip()
    psi, last = trip.read(PSI), trip.read(LAM if position else PSI)
    staged = operators.stage(trip, psi, trip.combine([(beta * ratio, last)], operators.bound))
    trip.run()
    trip, factor = operators.apply(staged), shrinking * ratio / beta
    psi, lam = trip.read(PSI), trip.read(LAM)
    last = trip.project(trip.combine([(factor, lam), (-factor * energy, psi)]))
    trip.write(PSI, trip.project(trip.combine([(shrinking, psi), (1.0, last)])))
    trip.write(LAM, last)
    trip.run()
