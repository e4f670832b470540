"""How a job's ranks are dealt to the machines that have room for them."""

from collections.abc import Container, Mapping, Sequence
from itertools import accumulate, chain, pairwise
from typing import TYPE_CHECKING, NamedTuple, TypeAlias

from qshard.forecast.machines import spread

if TYPE_CHECKING:
    from qshard.cluster.coordinator.membership import Machine

Seats: TypeAlias = dict[str, int]
"""The number of ranks on each machine, in rank order."""


def seats_of(counts: Mapping["Machine", int]) -> Seats:
    return {machine.name: count for machine, count in counts.items()}


def has_moved(before: Seats, after: Seats) -> bool:
    """Tell whether no machine has the same part of the state in both."""
    return _parts(before).items().isdisjoint(_parts(after).items())


def are_apart(before: Seats, after: Seats) -> bool:
    """Tell whether no machine has any amplitude in both."""
    old, new = _parts(before), _parts(after)
    pairs = ((old[name], new[name]) for name in old.keys() & new.keys())
    return all(one[1] <= other[0] or other[1] <= one[0] for one, other in pairs)


def _parts(seats: Seats) -> dict[str, tuple[float, float]]:
    ranks = sum(seats.values())
    bounds = (end / ranks for end in accumulate(seats.values(), initial=0))
    return dict(zip(seats, pairwise(bounds), strict=True))


def moved_on(before: Seats, counts: dict["Machine", int]) -> dict["Machine", int]:
    """Put the machines in their order of `before`, and turn that ring until each has moved.

    If that will do, each zone's machines turn by themselves, and so stay side by side.
    """
    places = {name: place for place, name in enumerate(before)}
    ring = sorted(counts, key=lambda machine: (places.get(machine.name, len(places)), machine.name))
    zones = [[each for each in ring if each.zone == zone] for zone in {m.zone: 0 for m in ring}]
    within = [machine for first, *others in zones for machine in (*others, first)]
    turns = (ring[turn:] + ring[:turn] for turn in range(1, len(ring) + 1))
    for order in chain([within], turns):
        if has_moved(before, seats_of(turned := {machine: counts[machine] for machine in order})):
            return turned
    return counts


class Seating(NamedTuple):
    """What a job needs of its machines, beside room for its ranks."""

    spares: int = 0
    """Slots to keep on idle machines, since only such a machine can take ranks over."""
    counts: tuple[int, ...] = ()
    """The ranks on each machine that saved its checkpoint. No others can go on from that."""

    def deal(self, capacities: Sequence[int], ranks: int, needed: Container[int] = ()) -> list[int]:
        """Give each machine its number of ranks. Earlier machines are preferred.

        Those at the `needed` indices are not kept idle as spares.
        """
        if sum(self.counts) == ranks and (as_saved := self._as_saved(capacities)):
            return as_saved
        used, surplus, idle = list(capacities), sum(capacities) - ranks, 0
        for index in reversed(range(len(used))):
            if index not in needed and idle < self.spares and idle + used[index] <= surplus:
                idle, used[index] = idle + used[index], 0
        return spread(used, ranks)

    def fits(self, capacities: Sequence[int]) -> bool:
        """Tell whether machines with so many slots can go on from the checkpoint."""
        return self._as_saved(capacities) is not None

    def _as_saved(self, capacities: Sequence[int]) -> list[int] | None:
        dealt = [0] * len(capacities)
        for count in sorted(set(self.counts), reverse=True):
            free = [at for at, room in enumerate(capacities) if room >= count and not dealt[at]]
            if len(free) < (machines := self.counts.count(count)):
                return None
            for index in free[:machines]:
                dealt[index] = count
        return dealt
