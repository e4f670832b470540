"""Telling a client's user what the coordinators say is wrong with the ledger."""

import logging
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from qshard.wire.cluster_file import Timeouts

log = logging.getLogger("qshard.api")

_haste_s: ContextVar[float | None] = ContextVar("haste_s", default=None)
_is_working = ContextVar("is_working", default=False)


class RunFolderError(ConnectionError):
    """The leader cannot use one run's files just now."""


@contextmanager
def in_haste(longest_s: float = math.inf) -> Iterator[None]:
    """Have this thread soon give up a run whose folder is out of use, as it goes through many.

    While the whole ledger is in trouble, each call is also given up after `longest_s`.
    """
    token = _haste_s.set(longest_s)
    try:
        yield
    finally:
        _haste_s.reset(token)


@contextmanager
def as_part_of_work() -> Iterator[None]:
    """Have this thread's questions wait as long for the ledger as the work that they serve."""
    token = _is_working.set(True)
    try:
        yield
    finally:
        _is_working.reset(token)


class LedgerTrouble:
    """Warns of each trouble once, if it lasts. A cluster that is starting has some for a moment."""

    def __init__(self, timeouts: Timeouts, now: Callable[[], float]) -> None:
        self._timeouts, self._now = timeouts, now
        self._first_heard: dict[str, float] = {}
        self._reported: set[str] = set()
        self._last, self._last_heard_at = "", 0.0
        self.is_of_run = False
        """Whether the last one heard is only with one run's files."""

    @property
    def current(self) -> str:
        is_recent = self._now() - self._last_heard_at < self._timeouts.silence_s
        return self._last if is_recent else ""

    def patience_s(self, error: OSError) -> float:
        """For how long a call that is not patient meets trouble before that is its answer."""
        usual_s = 2 * self._timeouts.ledger_s
        if isinstance(error, RunFolderError) and _haste_s.get():
            return min(self._timeouts.heartbeat_s, usual_s)
        if _is_working.get() and not (self.is_of_run or _haste_s.get()):
            return max(self._timeouts.patience_s, usual_s)
        return usual_s

    def outlasts_haste(self, waited_s: float) -> bool:
        return bool(self.current) and waited_s > (_haste_s.get() or math.inf)

    def hear(self, trouble: str, is_of_run: bool = False) -> None:
        """An empty one ends nothing, since coordinators may differ in what they know."""
        if not trouble:
            return
        if not self.current:
            self._first_heard, self._reported = {}, set()
        now = self._now()
        self._last, self._last_heard_at, self.is_of_run = trouble, now, is_of_run
        has_lasted = now - self._first_heard.setdefault(trouble, now) >= self._timeouts.heartbeat_s
        if has_lasted and trouble not in self._reported:
            self._reported.add(trouble)
            log.warning("The cluster's ledger needs attention: %s.", trouble)
