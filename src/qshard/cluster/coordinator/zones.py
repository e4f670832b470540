"""Keeping a job's traffic inside zones, whose links to each other are slow or dear. Pure."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING

from qshard.forecast.machines import spread

if TYPE_CHECKING:
    from qshard.cluster.coordinator.membership import Machine


def slots_by_zone(machines: Iterable[tuple[str, int]]) -> Counter[str]:
    """Add up the pairs of a zone and a number. Zones keep the order in which they first come."""
    totals: Counter[str] = Counter()
    for zone, slots in machines:
        totals[zone] += slots
    return totals


def choose_zones(room: Counter[str], held: Mapping[str, int], ranks: int, spares: int) -> list[str]:
    """Find as few zones as have `room` for so many ranks.

    One that is enough is where the job `held` the most, or else the first with room for its spares.
    """
    if enough := [zone for zone in room if room[zone] >= ranks]:
        return [max(enough, key=lambda zone: (held.get(zone, 0), room[zone] >= ranks + spares))]
    chosen: list[str] = []
    for zone in sorted(room, key=lambda zone: (-room[zone], -held.get(zone, 0))):
        if sum(room[each] for each in chosen) < ranks:
            chosen.append(zone)
    return chosen


class ZoneGathering:
    """Decides when one job starts again, because machines have come that put it in fewer zones."""

    def __init__(self) -> None:
        self._tried: set[str] = set()
        """The machines of the zones for which it last did, until it fits no fewer."""

    def is_due(self, counts: Mapping["Machine", int], room: Mapping["Machine", int]) -> bool:
        """Compare the ranks that the job has on each machine with those that it could have."""
        by_zone = slots_by_zone((machine.zone, ranks) for machine, ranks in room.items())
        chosen = choose_zones(by_zone, {}, ranks := sum(counts.values()), 0)
        has_room = sum(by_zone[zone] for zone in chosen) >= ranks
        is_better = has_room and len(chosen) < len({machine.zone for machine in counts})
        wanted = {m.name for m in room if room[m] and m.zone in chosen} if is_better else set()
        tried, self._tried = self._tried, wanted
        return is_better and wanted != tried


def confined(
    capacities: Sequence[int], zones: Sequence[str], chosen: Sequence[str], ranks: int, spares: int
) -> list[int]:
    """Leave machines only the room that puts a job in the `chosen` zones, in equal parts if it can.

    Equal parts differ in the highest bits of the index, which the placement then seldom exchanges.
    """
    left = [room * (zone in chosen) for room, zone in zip(capacities, zones, strict=True)]
    totals, part = slots_by_zone(zip(zones, left, strict=True)), ranks // max(1, len(chosen))
    if len(chosen) < 2 or ranks % len(chosen) or any(totals[zone] < part for zone in chosen):
        return left
    for zone in chosen:
        own = [at for at, each in enumerate(zones) if each == zone]
        kept = [left[at] for at in own]
        while spares > 0 and kept and sum(kept[:-1]) >= part:
            spares -= kept.pop()
        for at, count in zip(own, [*spread(kept, part), *[0] * len(own)], strict=False):
            left[at] = count
    return left


def ranks_per_zone(machines: Iterable[tuple[str, int]]) -> int:
    """Find the longest row of ranks that no border between zones cuts. 0 with only one zone."""
    totals = slots_by_zone(machines)
    return math.gcd(*totals.values()) if len(totals) > 1 else 0
