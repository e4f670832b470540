"""Following a run across changes of leader, so that each event is seen once."""

from collections import deque
from collections.abc import Callable, Generator, Iterator
from typing import TypeAlias

from qshard.cluster.client.leader import Leader
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Committed, Event
from qshard.errors import QshardError, RefusedError
from qshard.storage.manifest import RunEntry

_REMEMBERED_NOTICES = 10_000


Following: TypeAlias = Generator[Event, None, RunEntry | None]
"""A run's events, and then its entry at their end."""


class RunEvents(Iterator[Event]):
    """The events of one run. Later questions about that run are to be asked with `run`."""

    def __init__(
        self,
        run: RunRef,
        events: Following,
        steps: int = 0,
        on_abandon: Callable[[], None] = lambda: None,
        on_close: Callable[[], None] = lambda: None,
    ) -> None:
        self.run, self._events = run, events
        self._on_abandon, self._on_close, self._is_open = on_abandon, on_close, True
        self.steps = steps
        """The run's length when this client submitted it."""
        self.may_end_early = False
        """Whether its kind counts its steps itself, and can reach its goal in fewer."""
        self.last_entry: RunEntry | None = None
        """As the run ended, whatever has become of it since."""

    def __next__(self) -> Event:
        try:
            return next(self._events)
        except BaseException as end:
            if isinstance(end, StopIteration) and end.value:
                self.last_entry = end.value
            self.close(has_ended=isinstance(end, StopIteration | QshardError))
            raise

    def close(self, has_ended: bool = False) -> None:
        """Stop following. A run that this client has started on its private cluster is stopped."""
        was_open, self._is_open = self._is_open, False
        if was_open:
            try:
                self._events.close()
                if not has_ended:
                    self._on_abandon()
            finally:
                self._on_close()


def follow(
    leader: Leader,
    run: RunRef,
    after_step: int,
    after_notice: int,
    again: Callable[[], calls.Submit] | None = None,
    inode: int | None = None,
) -> Following:
    """`again` is submitted after each lost connection, for a cluster whose queue does not last."""
    seen: deque[tuple[float, str]] = deque(maxlen=_REMEMBERED_NOTICES)
    refusal, refused_s, looked_at = "", 0.0, leader.clock.monotonic()
    attempts, last_entry = 0, None

    def attempt() -> Generator[Event | None, None, None]:
        nonlocal attempts, last_entry
        attempts += 1
        if again and attempts > 1:
            yield from leader.exchange(again())
        end = yield from leader.exchange(calls.Watch(run, after_step, after_notice, inode))
        assert isinstance(end, calls.Description)
        last_entry = end.entry

    for event in leader.converse(attempt, is_patient=True):
        # A refused run is tried again now and then. Only a step ends the count.
        before, looked_at = looked_at, leader.clock.monotonic()
        refused_s += looked_at - before if refusal else 0.0
        if isinstance(event, Committed):
            if event.step > after_step:
                after_step, refusal, refused_s = event.step, "", 0.0
                yield event
        elif event and event.step >= after_step and (event.time, event.message) not in seen:
            seen.append((event.time, event.message))
            if event.kind in ("refused", "started", "queued"):
                refusal = event.message if event.kind == "refused" else ""
            yield event
        if refusal and refused_s > leader.timeouts.patience_s:
            raise RefusedError(f"{refusal}. It stays queued, but this client has stopped waiting")
    return last_entry
