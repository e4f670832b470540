"""How many ranks a problem needs, and how many are of use to it."""

import math
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.plan import Plan
from qshard.compiler.planner import Planner
from qshard.errors import InputError, RefusedError
from qshard.forecast.advice import review_storage
from qshard.forecast.machines import (
    LARGE_STATE_BYTES,
    Machines,
    fewest_as_quick,
    halvings,
)
from qshard.forecast.measured import speeds_at
from qshard.forecast.memory import Memory
from qshard.forecast.shortage import plan_within_memory
from qshard.forecast.step_time import step_time
from qshard.placement.placement import place
from qshard.state.layout import Shape
from qshard.state.sector import Storage
from qshard.units import size

_NETWORKS = tuple(map(speeds_at, (1, 10, 100)))
_MARGIN = 1 << 30
_BEYOND_ANY_CLUSTER_BYTES = 1 << 52


def plan_for_job(
    planner: Planner, machines: Machines, threads: int | None, *, advise: bool
) -> Plan:
    """Plan for the ranks that the job will get. `advise` names a gate that breaks conservation."""
    review_storage(planner, warn=advise)
    planner = planner.with_spare(machines.spare_bytes // 8)

    def plan_by(chosen: Planner) -> Plan:
        if refusal := _far_too_large(chosen, machines):
            review_storage(planner, warn=not advise)
            raise RefusedError(refusal)
        if machines.least_ranks < machines.most_ranks:
            return _plan_for_any_network(chosen, machines, threads)
        return _plan_for(chosen, machines, threads, machines.most_ranks)

    return plan_within_memory(planner, machines, threads, plan_by)


def with_storage_of(shape: Shape, planner_for: Callable[[Storage], Planner]) -> Planner | None:
    """Find a planner that stores as little as a run does. Other operators may allow none."""
    has_group = shape.group_order > 1 and not shape.is_half
    choices: tuple[Storage, ...] = ("auto", "irrep") if has_group else (shape.storage_option,)
    for planner in map(planner_for, choices):
        with suppress(InputError, RefusedError):
            if planner.shapes(1)[0].group_order >= shape.group_order or not has_group:
                return planner
    return None


def plan_like_run(planner: Planner, shape: Shape, free_bytes: Callable[[], int] | None) -> Plan:
    """Plan with a run's split. The machines only decide whether it is refused at once."""
    if refusal := _far_too_large(planner, Machines(1, 1, free_bytes=free_bytes)):
        raise RefusedError(refusal)
    return planner.plan_like(shape)


def _plan_for(planner: Planner, machines: Machines, threads: int | None, ranks: int) -> Plan:
    """Plan for so many ranks. On all of a cluster's unequal machines, that takes more shards."""
    is_weighted = machines.fineness > 1 and ranks == machines.most_ranks and not threads
    # A sector's plan has room for finer shards anyway (journal/unequal-shares.md).
    is_full = is_weighted and not planner.shapes(ranks)[0].sector
    if is_full and planner.state_bytes(ranks) >= LARGE_STATE_BYTES:
        ranks = math.ceil(ranks * machines.fineness)
    return planner.plan(ranks)


def _far_too_large(planner: Planner, machines: Machines) -> str | None:
    """Say why a problem cannot fit, if that is known before the long part of planning.

    Close calls are left to the coordinator.
    """
    vector_bytes = 8 * planner.vectors
    if not machines.free_bytes or vector_bytes * planner.full_shape(1).stored_doubles <= _MARGIN:
        return None
    free, shape = machines.free_bytes(), planner.shapes(machines.most_ranks)[0]
    if (needed := planner.state_bytes(machines.most_ranks)) <= 2 * free + _MARGIN:
        return None
    qubits = shape.qubits + len(shape.tapering)
    half = planner.halved
    least = f" ({size(half.state_bytes(1))} with half storage)" if half else ""
    advice = "Use --cluster with more machines; qshard plan says how many"
    if needed > _BEYOND_ANY_CLUSTER_BYTES:
        advice = "No cluster holds that. Use fewer qubits, as in a smaller active space"
        if not shape.sector:
            advice += ", or --storage auto with a circuit that conserves its electrons"
    return (
        f"refused: not enough memory. With {shape.storage_option} storage the state vectors of "
        f"{qubits} qubits take {size(needed)}{least}, and this machine has {size(free)} free. "
        f"{advice}"
    )


def _plan_for_any_network(planner: Planner, machines: Machines, threads: int | None) -> Plan:
    """The leader chooses the ranks by what it measures, but no measurement may change a plan.

    So each of a few fixed networks names its best number of ranks. Of the plans for those numbers
    this is the one that is never far behind, if each is placed as suits each network.
    """
    most, plan_for = machines.most_ranks, partial(_plan_for, planner, machines, threads)
    every = most, *halvings(most, machines.least_ranks)
    first = _seconds(plan_for(most), every, machines, threads)
    counts = sorted({fewest_as_quick(each) if each else most for each in first}, reverse=True)
    plans = list(map(plan_for, counts))
    if len(plans) == 1:
        return plans[0]
    plans += _with_pair_products(plans)
    times = (_seconds(plan, counts, machines, threads) for plan in plans)
    quickest = np.array([[min(each.values(), default=math.inf) for each in own] for own in times])
    behind = (quickest / quickest.min(axis=0)).max(axis=1)
    return plans[int(behind.round(6).argmin())]


def _with_pair_products(plans: list[Plan]) -> list[Plan]:
    """The gates of the plans for more ranks, with the last one's H psi if that suits any layout.

    In a dilute sector it computes far less than a tour, and only sends more. Both plans must apply
    all of H to the circuit's own state, and nothing else may depend on how they do so.
    """
    *others, last = plans
    operator = last.phases.get("hamiltonian")
    if operator is None or any(each.tile | each.global_axes for each in operator.passes):
        return []
    return [
        replace(
            each,
            phases=each.phases | {"hamiltonian": operator},
            cleanup=last.cleanup,
            drift=last.drift,
        )
        for each in others
        if each.shape.sector and each.shape.sector == last.shape.sector
        if not any(own.skips_terms or own.shape.is_even for own in (each, last))
    ]


def _seconds(
    plan: Plan, counts: Iterable[int], machines: Machines, threads: int | None
) -> list[dict[int, float]]:
    """Forecast for each network a step on these falling numbers of ranks, while they hold it."""
    found: list[dict[int, float]] = [{} for _ in _NETWORKS]
    for ranks in counts:
        hardware = machines.hardware(ranks, threads)
        placement = place(plan, ranks, ranks_per_machine=hardware.ranks_per_machine)
        needs = Memory(plan, placement.ownership, hardware.cores_per_rank)
        if needs.fullest_machine(hardware.ranks_per_machine) > (machines.memory_bytes or math.inf):
            break
        for times, speeds in zip(found, _NETWORKS, strict=True):
            times[ranks] = sum(step_time(plan, placement, speeds.applied_to(hardware)))
    return found
