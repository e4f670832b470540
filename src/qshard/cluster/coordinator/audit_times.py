"""When a job's audits are due, and what they have cost."""

import math

from qshard.cluster.protocol.events import NoticeKind
from qshard.wire import clock

STEPS_PER_AUDIT = 100
TIME_SHARE, _FREE_S = 0.02, 0.5
"""Audits are put off while they have taken more than this share of the job's time, and so much."""
_DISTURBANCES = "leaving", "handed_over", "failed", "adopted"
"""These come in bursts, and the next one must find ranks to hand over or to adopt."""
_MOST_SILENCES = 30
"""An audit waits at most so many times `silence_s` for such a burst to end."""
_WAITS = "failed", "queued", "displaced", "paused", "refused"


class AuditTimes:
    """Keeps one job's audits within their share of its time, also those that are cut short."""

    def __init__(self) -> None:
        self.tried_step = 0
        """The last at which an audit was made, even if it could compare nothing."""
        self._since = self._began_at = self._due_since = math.inf
        self._spent_s, self._disturbed_at = 0.0, -math.inf

    @property
    def share(self) -> float:
        """The part of the job's time that audits have taken."""
        now = clock.now()
        spent_s = self._spent_s + max(0.0, now - self._began_at)
        return min(1.0, spent_s / (now - self._since)) if now > self._since else 0.0

    @property
    def is_running(self) -> bool:
        return self._began_at < math.inf

    def note(self, kind: NoticeKind) -> None:
        """Take in a notice. No wait for ranks is a cost of an audit."""
        if kind in _DISTURBANCES:
            self._disturbed_at = clock.now()
        if kind in _WAITS:
            self.stop()

    def note_commit(self) -> None:
        self._since = min(self._since, clock.now())

    def is_due(self, audited_step: int, step: int, is_alone: bool, silence_s: float) -> bool:
        """Tell whether a hundredth step is unaudited, and the job can afford the audit now."""
        now = clock.now()
        if max(audited_step, self.tried_step) // STEPS_PER_AUDIT >= step // STEPS_PER_AUDIT:
            return False
        if self._spent_s - TIME_SHARE * (now - self._since) > _FREE_S * (not is_alone):
            return False
        self._due_since = min(self._due_since, now)
        is_overdue = now - self._due_since >= _MOST_SILENCES * silence_s
        return is_overdue or now - self._disturbed_at >= silence_s

    def start(self) -> None:
        """Count the time from now on as an audit's, unless it is counted already."""
        self._began_at, self._due_since = min(self._began_at, clock.now()), math.inf

    def stop(self, times: int = 1) -> None:
        """Add the time since `start`, so many `times`."""
        self._spent_s += times * max(0.0, clock.now() - self._began_at)
        self._began_at = math.inf
