"""Gives an eigenstate one total spin, where states of several have its energy.

H keeps S^2, so the part of each spin is an eigenstate too, and orthogonal to those found before.
"""

from qshard.rank.algebra.operators import Operators
from qshard.rank.algebra.trips import LAM, PSI
from qshard.rank.eigen.starts import normalise

_PURE = 1e-5
"""The spread of S^2 up to which its mean is right to 1e-10."""


def make_pure(operators: Operators, most_spread: float = _PURE) -> bool:
    """Remove the spin farthest from psi's mean until one is left. Tell whether psi has changed."""
    plan = operators.state.program.plan
    assert plan.search and plan.space
    sites = plan.search.conserved[0].bit_count()
    particles = plan.space.reference.bit_count() if len(plan.search.conserved) > 1 else sites
    squares = [twice * (twice + 2) / 4 for twice in range(particles % 2, sites + 1, 2)]
    left = [*squares]
    while len(left) > 1:
        mean, spread = operators.mean_and_spread("spin")
        if spread < most_spread:
            break
        left.remove(farthest := left[0] if mean - left[0] > left[-1] - mean else left[-1])
        trip = operators.trip()
        parts = (1.0, trip.read(PSI)), (1 / (mean - farthest), trip.read(LAM))
        trip.write(PSI, trip.combine(parts))
        trip.run()
        normalise(operators)
    return left != squares
