"""How long a schedule keeps the cores waiting for the link."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple, TypeAlias

from qshard.arithmetic.plan import Phase
from qshard.placement.moves import Action, PassRange
from qshard.placement.passes.row import single_passes
from qshard.placement.routes import Transmission
from qshard.placement.schedule.tasks import ComputeSlice, SendPiece, Wait, WorkSchedule
from qshard.placement.timing import Workload
from qshard.placement.traffic import Traffic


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
