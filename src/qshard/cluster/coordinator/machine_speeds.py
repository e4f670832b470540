"""What the cluster remembers of each machine's cores and link. Pure: the clock is passed in."""

import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec import Struct

_HALF_LIFE_S = 2 * 3600.0
"""Of a figure's logarithm. A machine that was five times slow counts as usual after ten hours."""
_AVERAGED_S = 300.0
"""A figure is the mean of about so many of the latest seconds of measurement."""
_PRESUMED_S = 5.0
"""A new machine counts as measured at the usual speed for so long, so one sample decides little."""
_MOST_STORED = 128
"""The lease is written at every heartbeat, so it holds only those furthest from the usual."""


class StoredSpeed(Struct, frozen=True, array_like=True):
    """What the next leader is told of one machine: its slownesses, in percent."""

    name: str
    arithmetic: int
    link: int


class _Figure(NamedTuple):
    """One slowness, with the seconds of measurement behind it."""

    log_slowness: float = 0.0
    measured_s: float = _PRESUMED_S
    at: float = 0.0

    def faded(self, now: float) -> "_Figure":
        left = 0.5 ** (max(0.0, now - self.at) / _HALF_LIFE_S)
        return _Figure(left * self.log_slowness, max(left * self.measured_s, _PRESUMED_S), now)

    def with_sample(self, slowness: float, seconds: float, now: float) -> "_Figure":
        old = self.faded(now)
        if math.isnan(slowness):
            return old
        weight = seconds / (seconds + old.measured_s)
        mean = old.log_slowness + weight * (math.log(slowness) - old.log_slowness)
        return _Figure(mean, min(old.measured_s + seconds, _AVERAGED_S), now)


class MachineSpeeds:
    """A *slowness* is a machine's time for the same work, where the others of its job take 1.

    Figures fade towards 1, so that a machine which was slow once is tried again.
    """

    def __init__(self) -> None:
        self._figures: dict[str, tuple[_Figure, _Figure]] = {}

    def __contains__(self, name: str) -> bool:
        return name in self._figures

    def __iter__(self) -> Iterator[str]:
        return iter(self._figures)

    def of(self, name: str, now: float) -> tuple[float, float]:
        """The slowness of its arithmetic and of its link. 1 for what was never measured."""
        cores, link = self._figures.get(name, (_Figure(), _Figure()))
        return math.exp(cores.faded(now).log_slowness), math.exp(link.faded(now).log_slowness)

    def slowness(self, name: str, now: float) -> float:
        """The worse of the two."""
        return max(self.of(name, now)) if name in self._figures else 1.0

    def record(self, name: str, arithmetic: float, link: float, seconds: float, now: float) -> None:
        """NaN stands for a slowness that these `seconds` did not show."""
        old = self._figures.get(name, (_Figure(), _Figure()))
        self._figures[name] = (
            old[0].with_sample(arithmetic, seconds, now),
            old[1].with_sample(link, seconds, now),
        )

    def found_slow(self, name: str, is_link: bool, slowness: float, now: float) -> None:
        """It has turned so slow, whatever it was before."""
        cores, link = self._figures.get(name, (_Figure(), _Figure()))
        figure = _Figure(math.log(slowness), at=now)
        self._figures[name] = (cores, figure) if is_link else (figure, link)

    def slower_than(self, slowness: float, now: float) -> set[str]:
        return {name for name in self._figures if self.slowness(name, now) > slowness}

    def forget(self, name: str) -> None:
        self._figures.pop(name, None)

    def stored(self, now: float) -> tuple[StoredSpeed, ...]:
        names = sorted(self._figures, key=lambda name: -abs(math.log(self.slowness(name, now))))
        return tuple(
            StoredSpeed(name, *(max(1, round(100 * each)) for each in self.of(name, now)))
            for name in names[:_MOST_STORED]
        )

    def inherit(self, stored: Iterable[StoredSpeed], now: float) -> None:
        for each in stored:
            cores, link = (_Figure(math.log(p / 100), at=now) for p in (each.arithmetic, each.link))
            self._figures[each.name] = cores, link
