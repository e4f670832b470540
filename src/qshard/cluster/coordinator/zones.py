"""Keeping a job's traffic inside zones, whose links to each other are slow or dear. Pure."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from qshard.forecast.machines import spread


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
