"""How many ranks a problem needs, and how many are of use to it."""

import math
from collections.abc import Iterable
from functools import cache
from itertools import takewhile

import numpy as np

from qshard.arithmetic.plan import Plan
from qshard.compiler.planner import Planner
from qshard.errors import RefusedError
from qshard.forecast.advice import review_storage
from qshard.forecast.machines import Machines, fewest_as_quick, halvings
from qshard.forecast.measured import speeds_at
from qshard.forecast.memory import Memory
from qshard.forecast.step_time import step_time
from qshard.placement.placement import place
from qshard.units import size

_NETWORKS = tuple(map(speeds_at, (1, 10, 100)))


def plan_for_job(
    planner: Planner, machines: Machines, threads: int | None, *, advise: bool
) -> Plan:
    """For the ranks that the job will get. `advise` names a gate that breaks conservation."""
    ranks = machines.most_ranks
    review_storage(planner, warn=advise)
    if refusal := _far_too_large(planner, machines):
        review_storage(planner, warn=not advise)
        raise RefusedError(refusal)
    if machines.least_ranks < ranks:
        return _plan_for_any_network(planner, machines, threads)
    return planner.plan(ranks)


def _far_too_large(planner: Planner, machines: Machines) -> str | None:
    """It is known before the long part of planning. Close calls are left to the coordinator."""
    free, shape = machines.memory_limit_bytes, planner.shapes(machines.most_ranks)[0]
    needed = 8 * planner.vectors * shape.stored_doubles
    if free is None or needed <= 2 * free + (1 << 30):
        return None
    return (
        f"refused: not enough memory. With {shape.storage} storage the state vectors of "
        f"{shape.qubits} qubits take {size(needed)}, and this machine has {size(free)} free. "
        "Use --cluster with more machines; qshard plan says how many"
    )


def _plan_for_any_network(planner: Planner, machines: Machines, threads: int | None) -> Plan:
    """The leader chooses the ranks by what it measures, but no measurement may change a plan.

    So each of a few fixed networks names its best number of ranks. Of the plans for those numbers
    this is the one that is never far behind, if each is placed as suits each network.
    """

    @cache
    def seconds(planned: int, ranks: int) -> list[float] | None:
        """For each network. None if it does not fit."""
        plan, hardware = planner.plan(planned), machines.hardware(ranks, threads)
        placement = place(plan, ranks, ranks_per_machine=hardware.ranks_per_machine)
        needs = Memory(plan, placement.ownership, hardware.cores_per_rank)
        if needs.fullest_machine(hardware.ranks_per_machine) > (machines.memory_bytes or math.inf):
            return None
        return [sum(step_time(plan, placement, each.applied_to(hardware))) for each in _NETWORKS]

    def by_network(planned: int, counts: Iterable[int]) -> list[dict[int, float]]:
        fitting = takewhile(lambda each: each[1], ((k, seconds(planned, k)) for k in counts))
        found = {ranks: times for ranks, times in fitting if times}
        return [{k: found[k][network] for k in found} for network in range(len(_NETWORKS))]

    most = machines.most_ranks
    first = by_network(most, [most, *halvings(most, machines.least_ranks)])
    counts = sorted({fewest_as_quick(each) if each else most for each in first}, reverse=True)
    if len(counts) == 1:
        return planner.plan(counts[0])
    quickest = np.array(
        [[min(each.values(), default=math.inf) for each in by_network(k, counts)] for k in counts]
    )
    behind = (quickest / quickest.min(axis=0)).max(axis=1)
    return planner.plan(counts[int(behind.round(6).argmin())])
