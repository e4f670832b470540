"""A plan that is compared with others for a number of ranks."""

from dataclasses import dataclass
from functools import cached_property

from qshard.arithmetic.plan import Plan
from qshard.placement.placement import Placement, cost, place, quickest
from qshard.placement.planned_rates import PLANNED_RATES

_NEAR_TIE = 1.1
"""Forecasts cannot tell such plans apart, so the one that stores less is taken."""


@dataclass
class PlacedPlan:
    """A plan that is placed only if a comparison needs that, and once, since it takes seconds."""

    plan: Plan
    ranks: int

    @cached_property
    def placement(self) -> Placement:
        return place(self.plan, self.ranks, rates=PLANNED_RATES)

    @cached_property
    def nanoseconds(self) -> float:
        return cost(self.plan, self.placement, rates=PLANNED_RATES)


def best_of(options: list[PlacedPlan]) -> PlacedPlan:
    """Return the quickest, or in a near tie one with tapered qubits or less padding."""
    if len(options) == 1:
        return options[0]
    best = _quickest_of(options)

    def is_leaner(option: PlacedPlan) -> bool:
        own, other = option.placement.ownership, best.placement.ownership
        is_less = own.stored_doubles < other.stored_doubles
        return is_less and own.most_doubles <= _NEAR_TIE * other.most_doubles

    if not (leaner := list(filter(is_leaner, options))):
        return best
    lean = _quickest_of(leaner)
    return lean if lean.nanoseconds <= _NEAR_TIE * best.nanoseconds else best


def _quickest_of(options: list[PlacedPlan]) -> PlacedPlan:
    return options[quickest([(each.plan, each.placement) for each in options], rates=PLANNED_RATES)]
