"""What an agent remembers of a job's ranks, so that the next leader can go on with them."""

from dataclasses import dataclass, field

from msgspec.structs import replace

from qshard.cluster.protocol import orders
from qshard.rank.requests import Step
from qshard.wire import clock

_KEPT_STEPS = 4
"""More than a leader ever runs ahead of its last commit."""


@dataclass
class _StepOrder:
    """A training step that was ordered, with what has become of it."""

    step: Step
    is_recorded: bool
    ordered_at: float = field(default_factory=clock.now)
    answered_at: float | None = None
    answer: orders.Worked | None = None


class LaunchRecord:
    """The last training steps that the ranks of one launch were given, with their answers."""

    def __init__(self, opened: orders.Open, launch: orders.Launch) -> None:
        self._opened = opened
        self._launch, self.run, self.epoch = launch, launch.run, launch.epoch
        self._pids: tuple[int, ...] = ()
        self._steps: dict[int, _StepOrder] = {}
        """By ticket, the oldest first. Any other request ends the series."""
        self._is_pausing = False
        """Only the leader that has begun a handover can end it."""
        self._ticket_taken_over, self._is_that_adoptable = 0, True

    def describe(self, ticket: int) -> orders.LaunchOrders:
        return orders.LaunchOrders(ticket, self._opened, self._launch)

    def note_handover(self, order: orders.HandoverOrder) -> None:
        if isinstance(order, orders.Hold | orders.TakeState | orders.GoOn):
            self._is_pausing = not isinstance(order, orders.GoOn)
        if isinstance(order, orders.TakeState):
            self.note_order(order.work)
            self._ticket_taken_over, self._is_that_adoptable = order.work.ticket, order.is_adoptable
        elif isinstance(order, orders.IdleStage):
            self._steps.clear()
        elif isinstance(order, orders.Relink):
            self._launch = replace(
                self._launch, ticket=order.ticket, addresses=order.addresses, roster=order.roster
            )

    def note_vouch(self) -> None:
        """The ranks count as new no longer, unless they hold an untested machine's work."""
        if self._is_that_adoptable:
            self._ticket_taken_over = 0

    def has(self, ticket: int) -> bool:
        return ticket in self._steps

    def answer_to(self, ticket: int) -> orders.Worked | None:
        return self._steps[ticket].answer

    def note_order(self, work: orders.Work) -> None:
        if not isinstance(work.request, Step):
            self._steps.clear()
            return
        self._steps[work.ticket] = _StepOrder(work.request, work.is_recorded)
        if len(self._steps) > _KEPT_STEPS:
            del self._steps[next(iter(self._steps))]

    def note_answer(self, answer: orders.NodeAnswer) -> None:
        if isinstance(answer, orders.Launched):
            self._pids = answer.pids
        elif isinstance(answer, orders.Worked) and (order := self._steps.get(answer.ticket)):
            order.answer, order.answered_at = answer, clock.now()

    def summary(self) -> orders.KeptRanks | None:
        """Describe the ranks, if they are training and a new leader could go on with them."""
        launch, now = self._launch, clock.now()
        steps = tuple(
            orders.BegunStep(
                each.step.step,
                ticket,
                each.step.save_as,
                (each.answered_at or now) - each.ordered_at,
                now - each.ordered_at,
                each.is_recorded,
            )
            for ticket, each in self._steps.items()
        )
        if not steps or self._is_pausing:
            return None
        is_newcomer = steps[-1].ticket == self._ticket_taken_over
        if is_newcomer and not self._is_that_adoptable:
            return None
        return orders.KeptRanks(
            launch.ticket, launch.epoch, launch.roster, self._pids, steps, is_newcomer=is_newcomer
        )
