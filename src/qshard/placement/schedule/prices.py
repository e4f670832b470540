"""How long a schedule keeps the cores waiting for the link."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any, NamedTuple, TypeAlias

from qshard.arithmetic.plan import Phase, Plan
from qshard.placement.costs import UNROUNDED_SHARE, Costs, Rates
from qshard.placement.moves import Action, PassRange
from qshard.placement.passes.row import single_passes
from qshard.placement.placement import Placement
from qshard.placement.routes import Transmission
from qshard.placement.schedule.phases import PhaseScheduler
from qshard.placement.schedule.tasks import ComputeSlice, SendPiece, Wait, WorkSchedule
from qshard.placement.timing import Workload
from qshard.placement.traffic import Traffic
from qshard.placement.walk import runs_in_a_step


class LinkTime(NamedTuple):
    """What sending takes, in the schedule's nanoseconds."""

    idle: float
    """The part in which the cores are free for other work."""
    busy: float = 0.0


LinkModel: TypeAlias = Callable[[Action, Transmission], LinkTime]


def exchange_nanoseconds(
    schedule: WorkSchedule[Action],
    phase: Phase,
    workload: Workload,
    traffic: Traffic,
    link: LinkModel,
) -> float:
    """Return what the exchanges add to the time of computing.

    The clock runs only while the cores are free for the schedule. What sending takes is added.
    """
    pieces = Counter(each.task for each in schedule.instructions if isinstance(each, SendPiece))
    busy, idle = 0.0, [0.0] * len(schedule.tasks)
    for at, task in enumerate(schedule.tasks):
        for action, sent in _transmissions(task.action, phase, traffic):
            time = link(action, sent._replace(rounds=max(sent.rounds, pieces[at])))
            busy, idle[at] = busy + time.busy, idle[at] + time.idle
            if pieces[at] <= 1 and sent.rounds > phase.vectors:
                # One round is computed while others travel, but for the first and the last.
                beside = min(time.idle, workload.nanoseconds(action, phase))
                idle[at] -= beside * (1 - phase.vectors / sent.rounds)
    return busy + waiting_nanoseconds(schedule, idle)


def step_nanoseconds(
    plan: Plan, placement: Placement, ranks_per_machine: int, links: Sequence[Costs], rates: Rates
) -> list[float]:
    """Price a step with its overlap on each of these links, for one double of the fullest rank."""
    plan, ownership = plan.on(placement.ownership), placement.ownership
    machines = [rank // ranks_per_machine for rank in range(ownership.ranks)]
    scheduler = PhaseScheduler(plan, ownership, machines, placement.costs, rates)
    placed, traffic = placement.in_a_step(plan), Traffic(ownership, ranks_per_machine)
    totals = [scheduler.workload.step_nanoseconds(placed) / ownership.most_doubles] * len(links)
    for name in plan.chains[0]:
        arguments = scheduler.schedule(name, placed[name]), plan.phases[name], scheduler.workload
        for at, costs in enumerate(links):
            link = partial(_link_time, costs, ownership.most_doubles)
            once = exchange_nanoseconds(*arguments, traffic, link)
            totals[at] += runs_in_a_step(plan, placed, name) * once
    return [float(f"{total:.6g}") for total in totals]  # No last digit may choose a plan.


def _link_time(costs: Costs, doubles: int, action: Action, sent: Transmission) -> LinkTime:
    vectors, waits = float(sent.volumes.max()), sent.rounds * costs.hop_nanoseconds / doubles
    busy = UNROUNDED_SHARE * costs.sent_nanoseconds - costs.idle_nanoseconds
    return LinkTime(vectors * costs.idle_nanoseconds_at(sent.share) + waits, vectors * busy)


def waiting_nanoseconds(schedule: WorkSchedule[Any], idle: Sequence[float]) -> float:
    """Return how long the cores wait, if each task keeps the link so long without needing them."""
    now, waited, arrivals = 0.0, 0.0, [0.0]
    for instruction in schedule.instructions:
        match instruction:
            case ComputeSlice(at, part):
                now += (schedule.tasks[at].nanoseconds + idle[at]) / (1 << part.bits)
                waited += idle[at] / (1 << part.bits)
            case SendPiece(at, piece):
                now += piece.share * schedule.tasks[at].nanoseconds
                start = max(now, arrivals[-1] + piece.share * schedule.tasks[at].nanoseconds)
                arrivals.append(start + piece.share * idle[at])
            case Wait(number):
                now, waited = max(now, arrivals[number]), waited + max(0, arrivals[number] - now)
    return waited


def _transmissions(
    action: Action, phase: Phase, traffic: Traffic
) -> Iterator[tuple[Action, Transmission]]:
    for one in single_passes(action, phase) if isinstance(action, PassRange) else [action]:
        yield from ((one, sent) for sent in traffic.transmissions(one, phase) if sent.volumes.any())
