"""What the cluster remembers of each machine's cores and link. Pure: the clock is passed in."""

import math
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike

from qshard.arrays import Floats

_HALF_LIFE_S = 2 * 3600.0
"""Of a figure's logarithm. A machine that was five times slow counts as usual after ten hours."""
_AVERAGED_S = 300.0
"""A figure is the mean of about so many of the latest seconds of measurement."""
_PRESUMED_S = 5.0
"""A new machine counts as measured at the usual speed for so long, so one sample decides little."""
_ALL = slice(None)
_MOST_STORED = 128
"""The lease is written at every heartbeat, so it holds only those furthest from the usual."""


class StoredSpeed(Struct, frozen=True, array_like=True):
    """What the next leader is told of one machine: its slownesses, in percent."""

    name: str
    arithmetic: int
    link: int


class MachineSpeeds:
    """A *slowness* is a machine's time for the same work, where the others of its job take 1.

    Figures fade towards 1, so that a machine which was slow once is tried again.
    """

    def __init__(self) -> None:
        self._names: list[str] = []
        self._columns: dict[str, int] = {}
        self._figures: Floats = np.zeros((3, 2, 0))
        """The logarithm of the slowness, the seconds of measurement behind it, and when both held.

        Each has a row for arithmetic and one for the link, and a column for each of the names."""

    def __contains__(self, name: str) -> bool:
        return name in self._columns

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def by_name(self, now: float) -> dict[str, list[float]]:
        """Return the slowness of each measured machine's arithmetic and link."""
        return dict(zip(self._names, np.exp(self._faded(now)[0]).T.tolist(), strict=True))

    def slownesses(self, now: float) -> dict[str, float]:
        """Return the worse of the two for each measured machine."""
        worse = np.exp(self._faded(now)[0].max(axis=0))
        return dict(zip(self._names, worse.tolist(), strict=True))

    def of(self, name: str, now: float) -> tuple[float, float]:
        """Return one machine's two slownesses. They are 1 if it was never measured."""
        if name not in self:
            return 1.0, 1.0
        arithmetic, link = np.exp(self._faded(now, self._columns[name])[0]).tolist()
        return arithmetic, link

    def slowness(self, name: str, now: float) -> float:
        return max(self.of(name, now))

    def record(
        self, names: Sequence[str], slowness: ArrayLike, seconds: ArrayLike, now: float
    ) -> None:
        """Add a sample, which has the same rows. NaN is a slowness that it did not show."""
        columns, sample = self._columns_of(names), np.log(slowness)
        mean, measured_s = self._faded(now, columns)
        added_s = np.where(np.isnan(sample), 0.0, seconds)
        mean += added_s / (added_s + measured_s) * np.nan_to_num(sample - mean)
        self._figures[:2, :, columns] = mean, np.minimum(measured_s + added_s, _AVERAGED_S)
        self._figures[2][:, columns] = now

    def found_slow(self, name: str, is_link: bool, slowness: float, now: float) -> None:
        """Note that a machine has turned so slow, whatever it was before."""
        (column,) = self._columns_of([name])
        self._figures[:, int(is_link), column] = math.log(slowness), _PRESUMED_S, now

    def slower_than(self, slowness: float, now: float) -> set[str]:
        return {name for name, found in self.slownesses(now).items() if found > slowness}

    def forget(self, name: str) -> None:
        if (column := self._columns.pop(name, None)) is None:
            return
        if (last := self._names.pop()) != name:
            self._names[column], self._columns[last] = last, column
            self._figures[:, :, column] = self._figures[:, :, -1]
        self._figures = self._figures[:, :, :-1]

    def stored(self, now: float) -> tuple[StoredSpeed, ...]:
        logarithms, _ = self._faded(now)
        furthest = np.argsort(-abs(logarithms.max(axis=0)), kind="stable")[:_MOST_STORED]
        percents = np.rint(100 * np.exp(logarithms)).clip(1).astype(int)
        return tuple(StoredSpeed(self._names[at], *percents[:, at].tolist()) for at in furthest)

    def inherit(self, stored: Iterable[StoredSpeed], now: float) -> None:
        for speed in stored:
            self.found_slow(speed.name, False, speed.arithmetic / 100, now)
            self.found_slow(speed.name, True, speed.link / 100, now)

    def _faded(self, now: float, columns: list[int] | int | slice = _ALL) -> tuple[Floats, Floats]:
        logarithms, measured_s, held_at = self._figures[:, :, columns]
        left = 0.5 ** (np.maximum(0.0, now - held_at) / _HALF_LIFE_S)
        return left * logarithms, np.maximum(left * measured_s, _PRESUMED_S)

    def _columns_of(self, names: Sequence[str]) -> list[int]:
        if new := [name for name in names if name not in self._columns]:
            self._columns |= {name: at for at, name in enumerate(new, len(self._names))}
            self._names += new
            self._figures = np.pad(self._figures, [(0, 0), (0, 0), (0, len(new))])
        return [self._columns[name] for name in names]
