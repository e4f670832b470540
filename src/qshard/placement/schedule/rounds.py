"""The tasks of passes that borrow amplitudes from other ranks, a round at a time."""

from collections import deque
from collections.abc import Iterator
from functools import lru_cache
from itertools import chain

from qshard.arithmetic.plan import Phase
from qshard.placement.costs import Costs
from qshard.placement.lending.rounds import deal_of
from qshard.placement.moves import Action, LentRound, PassRange, RoundStage, stages_of
from qshard.placement.schedule.queues import schedule
from qshard.placement.schedule.tasks import Buffer, Task, WorkSchedule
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
        lent = Buffer(f"amplitudes {number % buffers}")
        found = Buffer(f"results {number % buffers}") if is_apart else lent
        stages: list[Task[tuple[RoundStage, int]]] = [
            Task(("lend", number), (lent, Buffer("lending"))),
            Task(("send", number), (lent,), link_nanoseconds=2 - returns),
            Task(("compute", number), (lent, found, Buffer("computing")), nanoseconds=2),
            Task(("return", number), (found,), link_nanoseconds=1),
            Task(("take back", number), (found, Buffer("taking back"))),
        ]
        tasks += stages if returns else stages[:3]
    return schedule(tasks)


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
    displaced = (Buffer(f"pair {number}") for number in range(pairs * run.loan.displaces_psi))
    nanoseconds = workload.nanoseconds(opening, phase)
    yield Task(opening, (Buffer("lam"), *displaced), nanoseconds=nanoseconds)
    dealt, waiting = deal_of(run, phase, ownership), deque[list[Task[Action]]]([[]])
    for number, own in enumerate(dealt.rounds):
        pair = Buffer(f"pair {dealt.pair_of(number, pairs)}")
        share = max(int(own.lent.max()), int(own.borrowed.max())) / ownership.most_doubles
        tasks = list[Task[Action]]()
        for action in (LentRound(run, number, stage) for stage in stages_of(own.travels)):
            writes = (pair, Buffer("lam")) if action.stage == "take back" else (pair,)
            idle = share * costs.idle_nanoseconds if action.stage in ("send", "return") else None
            nanoseconds = workload.nanoseconds(action, phase)
            tasks.append(Task(action, writes, nanoseconds=nanoseconds, link_nanoseconds=idle))
        if own.travels:
            while len(waiting) >= pairs:
                yield from waiting.popleft()
            yield from tasks[:2]
            waiting.append(tasks[2:])
        else:
            waiting[-1] += tasks
    yield from chain.from_iterable(waiting)
