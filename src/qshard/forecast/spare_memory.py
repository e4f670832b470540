"""What machines have beside a job's need, and the plan that makes use of it.

Only the size of their memory counts, never what is free, so runs that start alike are equal.
"""

import math
from collections.abc import Sequence

from qshard.arithmetic.plan import Plan
from qshard.compiler.marking import with_marks
from qshard.forecast.machines import Host, share_for_jobs
from qshard.forecast.memory import Memory
from qshard.placement.placement import Placement, place
from qshard.placement.planned_rates import PLANNED_RATES

FEWEST_MARKED_BYTES = 1 << 28
"""Of a vector. A smaller one gets the same plan on several machines as on one."""
_PLANNED_SHARE = 0.8
"""Of the memory beside a job's need. A leader grants more, and not all of it will be free."""


def marked_for(plan: Plan, hosts: Sequence[Host]) -> Plan:
    """Return the plan with the marks that suit these machines. On one machine that is none."""
    is_large = 8 * plan.shape.stored_doubles >= FEWEST_MARKED_BYTES
    if not (is_large and len(hosts) > 1 and "backward" in plan.phases):
        return plan
    ranks, together = sum(host.ranks for host in hosts), math.gcd(*(host.ranks for host in hosts))
    placement = place(plan, ranks, ranks_per_machine=together, rates=PLANNED_RATES)
    spare_bytes = int(_PLANNED_SHARE * bytes_left(plan, placement, hosts))
    return with_marks(plan, placement, spare_bytes, together)


def marked_as_stated(plan: Plan, ranks: int, spare_bytes: int) -> Plan:
    """Return the plan for separate machines with so much to spare. With 0 it has no marks."""
    if not (spare_bytes and "backward" in plan.phases):
        return plan
    return with_marks(plan, place(plan, ranks, rates=PLANNED_RATES), spare_bytes)


def bytes_left(plan: Plan, placement: Placement, hosts: Sequence[Host]) -> int:
    """Return what each rank has beside its need, on the fullest of these machines."""
    memory = Memory(plan, placement.ownership, max(host.cores for host in hosts))
    needs = zip(hosts, memory.by_machine(host.ranks for host in hosts), strict=True)
    return max(0, min((host.memory_bytes - need) // host.ranks for host, need in needs))


def size_for(needed_bytes: int, spare_bytes: int) -> int:
    """Return the memory of a machine on which a job with this need is planned for so much more."""
    wanted = size = needed_bytes + math.ceil(spare_bytes / _PLANNED_SHARE)
    while (lacking := wanted - share_for_jobs(size)) > 0:
        size += lacking
    return size
