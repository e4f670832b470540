"""Making small states overlap as large ones do, and looking into schedules."""

from collections import defaultdict

from qshard.placement.placement import place
from qshard.placement.schedule import phases
from qshard.placement.schedule.tasks import ComputeSlice, SendPiece, Wait


def allow_tiny_pieces(monkeypatch):
    monkeypatch.setattr(phases, "LEAST_PIECE_BYTES", 1)
    monkeypatch.setattr(phases, "LEAST_TRANSFER_BYTES", 1)


def schedule_of(plan, placement, phase, machines=None, **options):
    scheduler = phases.PhaseScheduler(plan, placement.ownership, machines, placement.costs)
    return scheduler.schedule(phase, placement.phases[phase], **options)


def sent_in_pieces(schedule):
    """List the exchanges that do not go whole, each as its action and its pieces."""
    pieces = defaultdict(list)
    for send in (each for each in schedule.instructions if isinstance(each, SendPiece)):
        pieces[send.task].append(send.piece)
    return [(schedule.tasks[at].action, own) for at, own in pieces.items() if len(own) > 1]


def computed_beside(schedule):
    """Map each task of the cores to the exchanges that are on the wire during any of its slices."""
    beside, travelling = defaultdict(set), {}
    for instruction in schedule.instructions:
        match instruction:
            case SendPiece(task, _, number):
                travelling[number] = task
            case Wait(last):
                travelling = {number: task for number, task in travelling.items() if number > last}
            case ComputeSlice(task):
                beside[task] |= set(travelling.values())
    return beside


def bridges_in(plan, ranks, phase):
    """List the tasks that run partly beside the last exchange, and partly beside the next."""
    beside = computed_beside(schedule_of(plan, place(plan, ranks), phase))
    return [task for task, own in beside.items() if own and min(own) < task < max(own)]
