"""Counting the seconds for which steps have stalled against machines whose links flap. Pure.

An outage under `silence_s` fails nothing, and a link that is down shows no speed.
"""

from collections import defaultdict, deque
from collections.abc import Mapping
from statistics import median

_LEAST_OUTAGES = 2
_LEAST_STALLED_S, _LEAST_SHARE = 5.0, 0.05
"""Of the job's time since the first of them."""
_REMEMBERED = 16
_FORGOTTEN_AFTER = 40
"""Times its cost, which then is half the least share."""


class StallCount:
    """One job's record of the steps in which few of its machines fell silent."""

    def __init__(self) -> None:
        self._clean_steps: deque[float] = deque(maxlen=_REMEMBERED)
        self._stalls: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)
        """For each outage: the job's time at the start of its step, and the seconds it cost."""
        self._machines, self._time_s = 0, 0.0

    @property
    def usual_s(self) -> float:
        """A step's time without an outage, or 0 if that is unknown."""
        return median(self._clean_steps) if self._clean_steps else 0.0

    def note_step(self, seconds: float, outages: Mapping[str, list[float]]) -> None:
        """Take in a step, with the length of each machine's silences in it."""
        if len(outages) != self._machines:
            self._machines, self._clean_steps = len(outages), deque(maxlen=_REMEMBERED)
        silent = {name: lengths for name, lengths in outages.items() if lengths}
        if not silent:
            self._clean_steps.append(seconds)
        elif 2 * len(silent) <= len(outages) and self._clean_steps:  # Else the leader may be off.
            silent_s = sum(map(sum, silent.values()))
            share = min(1.0, (seconds - self.usual_s) / silent_s)
            for name, lengths in silent.items() if share > 0 else ():
                self._stalls[name] += [(self._time_s, share * length) for length in lengths]
        self._time_s += seconds
        for name, stalls in [*self._stalls.items()]:
            if self._time_s - stalls[0][0] > _FORGOTTEN_AFTER * sum(cost for _, cost in stalls):
                del self._stalls[name]

    def flapping(self) -> dict[str, tuple[int, float, float]]:
        """Name those that have cost enough, with their outages, seconds and share of the time."""
        found = {}
        for name, stalls in self._stalls.items():
            stalled_s = sum(cost for _, cost in stalls)
            share = stalled_s / (self._time_s - stalls[0][0])
            is_dear = stalled_s >= _LEAST_STALLED_S and share >= _LEAST_SHARE
            if is_dear and len(stalls) >= _LEAST_OUTAGES:
                found[name] = len(stalls), stalled_s, share
        return found

    def forget(self, name: str) -> None:
        self._stalls.pop(name, None)
