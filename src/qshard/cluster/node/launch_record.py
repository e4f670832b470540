"""What an agent remembers of a job's ranks, so that the next leader can go on with them."""

from dataclasses import dataclass, field

from qshard.cluster.protocol import orders
from qshard.rank.requests import Step
from qshard.wire import clock

_KEPT_STEPS = 4
"""More than a leader ever runs ahead of its last commit."""


@dataclass
class _StepOrder:
    """A training step that was ordered, with what has become of it."""

    step: Step
    ordered_at: float = field(default_factory=clock.now)
    answered_at: float | None = None
    answer: orders.Worked | None = None


class LaunchRecord:
    """The last training steps that the ranks of one launch were given, with their answers."""

    def __init__(self, launch: orders.Launch) -> None:
        self._launch, self.run, self.epoch = launch, launch.run, launch.epoch
        self._pids: tuple[int, ...] = ()
        self._steps: dict[int, _StepOrder] = {}
        """By ticket, the oldest first. Any other request ends the series."""

    def has(self, ticket: int) -> bool:
        return ticket in self._steps

    def answer_to(self, ticket: int) -> orders.Worked | None:
        return self._steps[ticket].answer

    def note_order(self, work: orders.Work) -> None:
        if not isinstance(work.request, Step):
            self._steps.clear()
            return
        self._steps[work.ticket] = _StepOrder(work.request)
        if len(self._steps) > _KEPT_STEPS:
            del self._steps[next(iter(self._steps))]

    def note_answer(self, answer: orders.NodeAnswer) -> None:
        if isinstance(answer, orders.Launched):
            self._pids = answer.pids
        elif isinstance(answer, orders.Worked) and (order := self._steps.get(answer.ticket)):
            order.answer, order.answered_at = answer, clock.now()

    def summary(self) -> orders.KeptRanks | None:
        """None unless the ranks are training."""
        launch, now = self._launch, clock.now()
        steps = tuple(
            orders.BegunStep(
                each.step.step,
                ticket,
                each.step.save_as,
                (each.answered_at or now) - each.ordered_at,
                now - each.ordered_at,
            )
            for ticket, each in self._steps.items()
        )
        if not steps:
            return None
        return orders.KeptRanks(launch.ticket, launch.epoch, launch.roster, self._pids, steps)
