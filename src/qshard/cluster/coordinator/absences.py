"""Decides when a machine that is away has gone for good. Pure: the clock is passed in.

Spot machines come under new names and never return, so whatever is kept by name must expire. A
machine that is drained for a reboot or a repair looks the same, and must still be drained after it.
"""

from collections.abc import Container, Iterable, Mapping

REBOOT_S = 3600.0
"""Every machine is remembered for so long, however many are away."""
REPAIR_S = 30 * 86400.0
MOST_IN_REPAIR = 64
"""So many are remembered for `REPAIR_S`."""


class Absences:
    """Counts how long machines have been away, but not the time in which nobody leads."""

    def __init__(self, away_s: Mapping[str, int], now: float) -> None:
        self._left_at = {name: now - seconds for name, seconds in away_s.items()}

    def find_gone(self, absent: Iterable[str], drained: Container[str], now: float) -> set[str]:
        """Return the `absent` machines to forget. Drained ones stay longest, then the latest."""
        left_at = {name: self._left_at.get(name, now) for name in absent}
        overdue = [name for name in left_at if now - left_at[name] > REBOOT_S]
        overdue.sort(key=lambda name: (name not in drained, -left_at[name], name))
        in_repair = [name for name in overdue if now - left_at[name] <= REPAIR_S]
        gone = set(overdue).difference(in_repair[:MOST_IN_REPAIR])
        self._left_at = {name: left_at[name] for name in sorted(left_at.keys() - gone)}
        return gone

    def away_s(self, names: Container[str], now: float) -> dict[str, int]:
        """Return what the next leader needs to go on counting for these machines."""
        return {name: int(now - at) for name, at in self._left_at.items() if name in names}
