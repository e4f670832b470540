"""The tasks of passes that borrow amplitudes from other ranks, a round at a time."""

from collections import deque
from collections.abc import Iterator
from functools import lru_cache
from itertools import chain

from qshard.arithmetic.plan import Phase
from qshard.placement.costs import Costs
from qshard.placement.lending.rounds import deal_of
from qshard.placement.moves import Action, LentRound, PassRange, RoundStage, stages_of
from qshard.placement.schedule.checking import check
from qshard.placement.schedule.footprints import footprint_of_stage
from qshard.placement.schedule.memory import Footprint, RoundBuffers, StageOrder
from qshard.placement.schedule.queues import schedule
from qshard.placement.schedule.tasks import Task, WorkSchedule
from qshard.placement.streaming import Results
from qshard.placement.timing import Workload


@lru_cache(64)
def in_rounds(rounds: int, buffers: int, results: Results) -> WorkSchedule[tuple[RoundStage, int]]:
    """Schedule the stages of each round, for a link that takes as long as the cores.

    The rounds use the buffers in turn. Each stage of the cores gets the rounds in order.
    """
    tasks, returns = list[Task[tuple[RoundStage, int]]](), results is not Results.NONE
    is_apart = results is Results.APART and buffers > 1
    for number in range(rounds):
        lent = RoundBuffers(number % buffers, "amplitudes" if is_apart else "both")
        found = RoundBuffers(number % buffers, "results") if is_apart else lent
        stages: list[Task[tuple[RoundStage, int]]] = [
            Task(("lend", number), Footprint((lent, StageOrder("lend")))),
            Task(("send", number), Footprint((lent,)), link_nanoseconds=2 - returns),
            Task(
                ("compute", number), Footprint((lent, found, StageOrder("compute"))), nanoseconds=2
            ),
            Task(("return", number), Footprint((found,)), link_nanoseconds=1),
            Task(("take back", number), Footprint((found, StageOrder("take back")))),
        ]
        tasks += stages if returns else stages[:3]
    check(ordered := schedule(tasks))
    return ordered


def lent_tasks(
    run: PassRange, phase: Phase, workload: Workload, costs: Costs
) -> Iterator[Task[Action]]:
    """Make a task of each stage of a pass that lends psi, for the schedule of its phase.

    Rounds are taken back in order. What follows a round's sending is listed only when its buffers
    are needed again, so that the link prefers to bring work over returning results.
    """
    assert run.loan
    ownership, pairs = workload.holdings.ownership, run.loan.pairs
    opening = LentRound(run, 0, "open")
    yield Task(opening, footprint_of_stage(opening, 0), workload.nanoseconds(opening, phase))
    dealt, waiting = deal_of(run, phase, ownership), deque[list[Task[Action]]]([[]])
    for number, own in enumerate(dealt.rounds):
        pair = dealt.pair_of(number, pairs)
        share = max(int(own.lent.max()), int(own.borrowed.max())) / ownership.most_doubles
        tasks = list[Task[Action]]()
        for action in (LentRound(run, number, stage) for stage in stages_of(own.travels)):
            idle = share * costs.idle_nanoseconds if action.stage in ("send", "return") else None
            nanoseconds = workload.nanoseconds(action, phase)
            tasks.append(Task(action, footprint_of_stage(action, pair), nanoseconds, idle))
        if own.travels:
            while len(waiting) >= pairs:
                yield from waiting.popleft()
            yield from tasks[:2]
            waiting.append(tasks[2:])
        else:
            waiting[-1] += tasks
    yield from chain.from_iterable(waiting)
