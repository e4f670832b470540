"""A plan that is compared with others for a number of ranks."""

from dataclasses import dataclass
from functools import cached_property

from qshard.arithmetic.plan import Plan
from qshard.placement.placement import Placement, cost, place
from qshard.placement.planned_rates import PLANNED_RATES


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
