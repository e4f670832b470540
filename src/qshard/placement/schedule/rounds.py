"""The schedule inside a pass that borrows amplitudes from other ranks, a round at a time."""

from functools import lru_cache

from qshard.placement.moves import RoundStage
from qshard.placement.schedule.queues import schedule
from qshard.placement.schedule.tasks import Buffer, Task, WorkSchedule
from qshard.placement.streaming import Results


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
