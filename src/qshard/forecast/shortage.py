"""Chooses half storage for machines that are too small for the quickest plan.

Only the size of a machine's memory counts, and never what is free at the moment. So two runs that
are started alike on the same machines get the same plan. See journal/last-singles.md.
"""

import logging
from collections.abc import Callable, Sequence

from qshard.arithmetic.plan import Plan
from qshard.compiler.planner import Planner
from qshard.forecast.fitting import can_hold
from qshard.forecast.machines import Machines, MachineSize, halvings, roomiest_hosts
from qshard.forecast.memory import Memory
from qshard.placement.placement import ownerships
from qshard.units import size

log = logging.getLogger("qshard.api")

_FEWEST_BYTES = 1 << 25
"""Smaller vectors are too little of a machine's needs to decide whether a job fits."""
_CLOSE_CALL_BYTES = 1 << 30
"""If half storage seems to miss by less than this on each machine, the coordinator decides."""


def plan_within_memory(
    planner: Planner, machines: Machines, threads: int | None, plan_by: Callable[[Planner], Plan]
) -> Plan:
    """Return the quickest plan, unless the machines hold only that of half storage."""
    if not (machines.sizes and planner.may_choose_half):
        return plan_by(planner)
    if (whole_bytes := planner.state_bytes(machines.most_ranks)) < _FEWEST_BYTES:
        return plan_by(planner)
    sizes = machines.sizes()
    room = sum(machine.memory_bytes for machine in sizes)
    quickest = plan_by(planner) if whole_bytes <= room else None
    if quickest and _holds(sizes, quickest, machines, threads):
        _warn_if_in_use(planner, machines, quickest)
        return quickest
    half, most = planner.halved, room + len(sizes) * _CLOSE_CALL_BYTES
    if not half or (half_bytes := half.state_bytes(machines.most_ranks)) > most:
        return quickest or plan_by(planner)
    plan = plan_by(half)
    log.warning(
        "Memory is short: jobs have %s. So this one uses half storage, whose vectors take %s "
        "instead of %s. With more memory, --storage half gives the same bits.",
        *map(size, (room, half_bytes, whole_bytes)),
    )
    return plan


def _holds(
    sizes: Sequence[MachineSize], plan: Plan, machines: Machines, threads: int | None
) -> bool:
    """Tell whether the plan fits on a number of ranks that the job may be given."""
    slots, cores = [machine.slots for machine in sizes], max(machine.cores for machine in sizes)
    most = min(machines.most_ranks, sum(slots))
    for ranks in most, *halvings(most, machines.least_ranks):
        together = min(ranks, max(slots))
        for ownership in ownerships(plan, ranks):
            needs = Memory(plan, ownership, threads or max(1, cores // together)).reserve(together)
            held = (
                min(machine.slots, (machine.memory_bytes - needs.machine_bytes) // needs.rank_bytes)
                for machine in sizes
            )
            if sum(count for count in held if count > 0) >= ownership.ranks:
                return True
        hosts = list(roomiest_hosts(sizes, ownership.ranks, threads).values())
        if can_hold(plan, hosts, threads or max(host.cores for host in hosts)):
            return True
    return False


def _warn_if_in_use(planner: Planner, machines: Machines, plan: Plan) -> None:
    """Name half storage if other programs hold memory that the plan needs."""
    needed = 8 * plan.vectors * plan.shape.stored_doubles
    if plan.shape.is_half or not machines.free_bytes:
        return
    if needed > (free := machines.free_bytes()) and planner.halved:
        log.warning(
            "warning: the state vectors take %s, and other programs leave only %s free. "
            "With --storage half they take %s.",
            *map(size, (needed, free, planner.halved.state_bytes(machines.most_ranks))),
        )
