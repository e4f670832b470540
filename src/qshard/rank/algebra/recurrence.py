"""One step of Lanczos's recurrence, in psi and lam alone."""

import math
from collections.abc import Iterable

from qshard.rank.algebra.operators import Operators
from qshard.rank.algebra.trips import LAM, PSI


def next_vector(
    operators: Operators, beta: float, compared: Iterable[int] = ()
) -> tuple[float, float, list[complex]]:
    """Go from v[j] in psi and beta v[j + 1] in lam to the next two. With beta 0, psi is the start.

    Return the new alpha and beta, and the overlaps of the `compared` vectors with the new psi.
    """
    trip, bound = operators.trip(), operators.bound
    psi, lam = trip.read(PSI), None
    if beta:
        lam = trip.combine([(-beta, psi)], bound)
        psi = trip.combine([(1 / beta, trip.read(LAM))])
    staged = operators.stage(trip, psi, lam)
    trip.run()
    trip = operators.apply(staged)
    alpha = trip.dot(trip.read(PSI), trip.read(LAM))
    trip.run()
    trip = operators.trip()
    lam = trip.project(trip.combine([(1.0, trip.read(LAM)), (-alpha(), trip.read(PSI))], bound))
    trip.write(LAM, lam)
    square, overlaps = trip.dot(lam, lam), [trip.overlap(k, trip.read(PSI)) for k in compared]
    trip.run()
    return alpha(), math.sqrt(square()), [each() for each in overlaps]
