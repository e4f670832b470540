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
_ONE_MACHINE = Costs.of_machine(cores=1, bytes_per_s=PLANNED_BYTES_PER_S)
"""About as quick as copying."""
_MOST_LOSS, _MOST_LOSS_ON_ONE_MACHINE = 1.3, 1.0
"""In two vectors. On links, the grid gains about as much."""
_MOST_AXES_ON_ONE_MACHINE = 36
"""Two such vectors take 1 TiB."""


def lending_pays(lent: Plan, toured: Plan, ranks: int) -> bool:
    """Say whether it gains, on usual machines, at least half of what it loses on the smallest."""
    prices = zip(_prices(lent, ranks), _prices(toured, ranks), strict=True)
    roomy, tight, on_one_machine = (own / other for own, other in prices)
    if lent.shape.axes <= _MOST_AXES_ON_ONE_MACHINE and on_one_machine > _MOST_LOSS_ON_ONE_MACHINE:
        return False
    return tight < _MOST_LOSS and roomy < 1 and roomy * roomy * tight < 1


def _prices(plan: Plan, ranks: int) -> list[float]:
    """List a step's nanoseconds with the usual spare memory, with none, and also with no links."""
    tight = place(plan, ranks, costs=_SUSTAINED, rates=PLANNED_RATES)
    roomy = with_spare(plan, tight, 8 * USUAL_SPARE_VECTORS * tight.ownership.most_doubles)
    return [
        *step_nanoseconds(plan, roomy, 1, [_SUSTAINED], PLANNED_RATES),
        *step_nanoseconds(plan, tight, 1, [_SUSTAINED, _ONE_MACHINE], PLANNED_RATES),
    ]
