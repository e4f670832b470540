"""Compares a plan that lends psi with one that does not, by the schedules of their whole steps.

A plan must serve any machines. Lending is quicker with spare memory, and can be slower in two
vectors, where the forward sweep runs twice. See journal/one-schedule.md.
"""

from qshard.arithmetic.plan import Plan
from qshard.placement.costs import PLANNED_BYTES_PER_S, Costs
from qshard.placement.placement import place
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.placement.schedule.prices import step_nanoseconds
from qshard.placement.spare import with_spare

USUAL_SPARE_VECTORS = 4
"""Cores of 4 GiB have that where a step takes about a minute."""
_SUSTAINED = Costs.of_machine(cores=16, bytes_per_s=PLANNED_BYTES_PER_S / 2)
"""The link that a cloud sustains."""
_MOST_LOSS = 1.3
"""In two vectors. The grid gains about as much."""


def lending_pays(lent: Plan, toured: Plan, ranks: int) -> bool:
    """Say whether it gains, on usual machines, at least half of what it loses on the smallest."""
    (own_tight, own_roomy), (tight, roomy) = (_prices(plan, ranks) for plan in (lent, toured))
    gain, loss = roomy / own_roomy, own_tight / tight
    return loss < min(gain * gain, _MOST_LOSS) and gain > 1


def _prices(plan: Plan, ranks: int) -> list[float]:
    """Return a step's nanoseconds without spare memory, and with the usual amount."""
    placement = place(plan, ranks, costs=_SUSTAINED, rates=PLANNED_RATES)
    spare_bytes = 8 * USUAL_SPARE_VECTORS * placement.ownership.most_doubles
    placements = placement, with_spare(plan, placement, spare_bytes)
    return [step_nanoseconds(plan, own, 1, [_SUSTAINED], PLANNED_RATES)[0] for own in placements]
