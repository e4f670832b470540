"""Where a request's time goes."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from time import perf_counter


class Stopwatch:
    """Every moment is charged to the innermost label, or to "other"."""

    def __init__(self) -> None:
        self._seconds: dict[str, float] = defaultdict(float)
        self._totals: dict[str, float] = defaultdict(float)
        self.label = "other"
        self._since = perf_counter()

    @contextmanager
    def timing(self, label: str) -> Iterator[None]:
        outer = self._switch(label)
        try:
            yield
        finally:
            self._switch(outer)

    def lap_so_far(self) -> dict[str, float]:
        self._switch(self.label)
        return dict(self._seconds)

    def lap(self) -> dict[str, float]:
        """Return the seconds since the last lap, and begin another."""
        seconds = self.lap_so_far()
        self._seconds.clear()
        return seconds

    def continue_lap(self, seconds: dict[str, float]) -> None:
        """Make these the seconds of the present lap so far."""
        self.lap()
        self._seconds.update(seconds)

    def total(self, label: str) -> float:
        """Over all laps, up to this moment. Any thread may ask."""
        return self._totals.get(label, 0) + (perf_counter() - self._since) * (self.label == label)

    def _switch(self, label: str) -> str:
        now = perf_counter()
        previous, seconds, self.label, self._since = self.label, now - self._since, label, now
        self._seconds[previous] += seconds
        self._totals[previous] += seconds
        return previous
