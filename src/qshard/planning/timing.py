"""The seconds that a rank computes in one step."""

from qshard.planning.placement import Placement
from qshard.planning.plan import STEP_PHASES, Plan

_TRIP_S = 3e-9
"""For one double on one busy core."""


def compute_seconds(plan: Plan, placement: Placement, cores: int) -> float:
    trips = sum(plan.phases[name].trips for name in STEP_PHASES if name in plan.phases)
    return trips * _TRIP_S * placement.ownership.most_doubles / cores
