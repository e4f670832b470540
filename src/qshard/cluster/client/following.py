"""Following a run across changes of leader, so that each event is seen once."""

from collections import deque
from collections.abc import Callable, Generator, Iterator

from qshard.cluster.client.leader import Leader
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Committed, Event
from qshard.errors import RefusedError

_REMEMBERED_NOTICES = 10_000


class RunEvents(Iterator[Event]):
    """The events of one run. Later questions about that run are to be asked with `run`."""

    def __init__(self, run: RunRef, events: Iterator[Event], steps: int = 0) -> None:
        self.run, self._events = run, events
        self.steps = steps
        """How many this client has asked for."""

    def __next__(self) -> Event:
        return next(self._events)


def follow(
    leader: Leader,
    run: RunRef,
    after_step: int,
    after_notice: int,
    patience_s: float | None = None,
    again: Callable[[], calls.Submit] | None = None,
) -> Iterator[Event]:
    """`again` is submitted after each lost connection, for a cluster whose queue does not last."""
    seen: deque[tuple[float, str]] = deque(maxlen=_REMEMBERED_NOTICES)
    refusal: tuple[float, str] | None = None
    attempts = 0

    def attempt() -> Generator[Event | None, None, object]:
        nonlocal attempts
        attempts += 1
        if again and attempts > 1:
            yield from leader.exchange(again())
        return (yield from leader.exchange(calls.Watch(run, after_step, after_notice)))

    for event in leader.converse(attempt, patience_s):
        if isinstance(event, Committed):
            if event.step > after_step:
                after_step, refusal = event.step, None
                yield event
        elif event and event.step >= after_step and (event.time, event.message) not in seen:
            seen.append((event.time, event.message))
            if event.kind in ("refused", "started"):
                started = refusal[0] if refusal else leader.clock.monotonic()
                refusal = (started, event.message) if event.kind == "refused" else None
            yield event
        if refusal and leader.clock.monotonic() - refusal[0] > leader.timeouts.patience_s:
            raise RefusedError(
                f"{refusal[1]}. It stays queued, but this client has stopped waiting"
            )
