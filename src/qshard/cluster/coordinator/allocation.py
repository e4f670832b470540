"""Which jobs get which slots and memory, and which must make room. It needs no clock.

Jobs are taken by priority, and then in the order of submission. One that does not fit lets later
ones pass (backfilling), since it can displace them once that is enough. It then reserves its room,
so that no later job takes what comes free. A displaced run stops after its next commit.

A request displaces no run for good: the run lends its slots between two steps, and keeps its hold.

Spare memory keeps no job waiting for longer than a step: its holder shrinks after its next commit.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping

import numpy as np

from qshard.arrays import Ints
from qshard.cluster.coordinator.assignment import Offer
from qshard.cluster.coordinator.claim import (
    MEMORY,
    SLOTS,
    Claim,
    ClaimState,
    Demand,
    Room,
    sequence,
)
from qshard.cluster.coordinator.zones import choose_zones, confined, slots_by_zone

_SPEED_STEP = 1.1
"""Machines that differ by less count as equally quick."""
_WORTH_A_MOVE = 1.5
"""A job that starts new ranks leaves a machine of its own that is so slow, if it can."""


def in_order(claims: Iterable[Claim]) -> list[Claim]:
    return sorted(claims, key=lambda claim: (-claim.priority, claim.number))


def allocate(
    claims: Iterable[Claim],
    capacity: Mapping[str, Offer],
    strikes: Mapping[str, int],
    slowness: Mapping[str, float] = {},
    zones: Mapping[str, str] = {},
) -> None:
    """Grant what can be granted, and mark who must make room.

    Spares stand in for machines that have `strikes`, and then for the slowest.
    """
    queue = in_order(claims)
    _AllocationPass(queue, capacity, strikes, slowness, zones).run()
    while _extend_loans(queue):
        _AllocationPass(queue, capacity, strikes, slowness, zones).run()


def _extend_loans(queue: list[Claim]) -> bool:
    """A run that is paused for one request also lends to those ahead of it that need its room.

    They reserve that room, so otherwise the run and the requests would all wait for each other.
    """
    later: set[Claim] = set()
    is_extended = False
    for claim in reversed(queue):
        for run in claim.lenders:
            if claim not in run.borrowers and not later.isdisjoint(run.borrowers):
                run.borrowers.add(claim)
                is_extended = True
        if claim.is_request and claim.demand:
            later.add(claim)
    return is_extended


class _AllocationPass:
    """One trip through the queue, with the room that is left for the jobs not yet visited."""

    def __init__(
        self,
        claims: list[Claim],
        capacity: Mapping[str, Offer],
        strikes: Mapping[str, int],
        slowness: Mapping[str, float],
        zones: Mapping[str, str],
    ) -> None:
        self._claims, self._names = claims, list(capacity)
        self._index = {name: index for index, name in enumerate(capacity)}
        self._strikes = np.array([strikes.get(name, 0) for name in capacity], np.int64)
        self._log_slowness = np.log([slowness.get(name, 1.0) for name in capacity])
        self._zones = np.array([zones.get(name, "") for name in capacity])
        self._has_zones = len({*zones.values()}) > 1
        self._cores = np.array([offer.cores for offer in capacity.values()], np.int64)
        rows = [(each.slots, each.memory_bytes) for each in capacity.values()]
        self._capacity = np.array(rows, np.int64).reshape(-1, 2).T
        self._nothing = np.zeros_like(self._capacity)
        self._held = {c: self._amounts(c.counts, c.memory_bytes) for c in claims if c.granted}
        self._runs = [each for each in self._held if not each.is_request]
        self._with_spares = [each for each in self._runs if each.spares]
        self._idle = [each for each in self._held if each.state is ClaimState.IDLE]
        self._spare = {c: self._spare_of(c) for c in self._held if c.spare_bytes}
        for claim in self._idle:
            self._held[claim] = self._held[claim] + self._spare.pop(claim, self._nothing)
        self._all_spare = sum(self._spare.values(), self._nothing)
        self._now = self._capacity - self._sum(self._held) + self._sum(self._idle) - self._all_spare
        """Neither in use nor reserved. It is negative where a reservation waits for room."""
        self._soon = self._capacity - self._sum(self._runs)
        """The same, once requests and displaced runs have gone."""
        self._reserved_by_requests = self._nothing

    def run(self) -> None:
        active = {each for each in self._claims if each.state is not ClaimState.IDLE}
        borrowed = {each for claim in self._claims for each in claim.borrowers}
        for claim in self._claims:
            claim.must, claim.lenders = None, []
            claim.borrowers &= active
        admits_runs = True
        for claim in self._claims:
            claim.may_grow = False
            if claim.demand:
                claim.set_blocked(False)
            if not claim.granted:
                claim.short_since = min(claim.short_since, next(sequence))
            may_start = (admits_runs or claim.granted or claim.is_request) and not claim.borrowers
            if claim.demand and may_start:
                self._serve(claim, claim.demand)
            elif claim.granted and claim.state is not ClaimState.IDLE:
                self._let_grow(claim)
            if claim.state is ClaimState.SIZING and not (claim.is_request or claim.granted):
                admits_runs = False
        for claim in self._idle:
            held = self._held[claim]
            # The loan has ended. The run also wants its room on machines that are away just now.
            is_away = claim in borrowed and not claim.counts.keys() <= self._index.keys()
            if is_away or ((held > 0) & (held > self._now)).any():
                claim.must = "vacate"
            else:
                self._now = self._now - held
        self._share_out_spare_memory()

    def _share_out_spare_memory(self) -> None:
        """Tell each job what is left for it, and make the last ones shrink where too little is."""
        leaving = [each for each in self._runs if each.must or each.borrowers]
        left = self._now + self._sum(leaving)
        left = sum((self._spare.get(each, self._nothing) for each in leaving), left)
        for claim in (each for each in reversed(self._claims) if each.granted):
            ranks = self._held[claim][SLOTS]
            own, is_used = self._spare.get(claim, self._nothing), ranks > 0
            free = (self._now + own)[MEMORY, is_used] // ranks[is_used]
            claim.free_bytes = max(0, int(free.min())) if len(free) else 0
            if own.any() and not claim.must and (left[MEMORY, is_used] < 0).any():
                claim.must, left = "shrink", left + own

    def _serve(self, claim: Claim, demand: Demand) -> None:
        room = self._tell_room(claim)
        if self._fits(claim, demand, room):
            self._grant(claim, demand, room)
            return
        claim.short_since = min(claim.short_since, next(sequence))
        if not claim.prefers_fallback and self._make_room(claim, demand):
            return
        if claim.fallback and self._fits(claim, claim.fallback, room):
            self._grant(claim, claim.fallback, room)
            return
        reclaimable = self._room_of(claim, self._all_spare)
        for wanted in filter(None, (demand, claim.fallback)):
            if self._fits(claim, wanted, reclaimable):
                self._reserve(claim, wanted, reclaimable)
                return
        claim.set_blocked(True)
        if not claim.granted:  # Otherwise it may yet start on what it holds.
            for run in self._runs:
                run.borrowers.discard(claim)

    def _let_grow(self, claim: Claim) -> None:
        room = self._tell_room(claim)
        if goal := claim.goal:
            slots = int(self._capacity[SLOTS][self._eligible(goal)].sum())
            goal = goal.for_ranks(min(goal.ranks, slots))
        if not goal or goal.ranks <= claim.ranks:
            claim.short_since = math.inf
            return
        claim.short_since = min(claim.short_since, next(sequence))
        claim.may_grow = self._fits(claim, goal, room)
        if claim.may_grow:
            self._reserve(claim, goal, room)
        elif not claim.must:
            self._make_room(claim, goal)

    def _room_of(self, claim: Claim, spare: Ints) -> Ints:
        """Return what the claim could have, if this `spare` memory were given back."""
        free = self._now + spare + self._sum(e for e in self._runs if claim in e.borrowers)
        if claim.is_request and claim.granted:  # What it holds may be lent, and so counted twice.
            return np.maximum(free + self._held[claim], self._held[claim])
        return np.maximum(free, 0) + self._held.get(claim, self._nothing)

    def _tell_room(self, claim: Claim) -> Ints:
        """Note in the claim what it could have, and return what it could have now."""
        room = self._room_of(claim, self._spare.get(claim, self._nothing))
        claim.room = Room(self._names, room)
        claim.reclaimable_room = Room(self._names, self._room_of(claim, self._all_spare))
        if not claim.is_request:
            peers = (
                e for e in self._with_spares if e is not claim and e.priority >= claim.priority
            )
            claim.spare_slots = max((each.spares for each in peers), default=0)
        return room

    def _make_room(self, claim: Claim, demand: Demand) -> bool:
        """Mark as few runs to be displaced as will do, and reserve the room, if that is enough."""
        if claim.is_request:
            room = self._soon
        else:
            soon = np.maximum(self._soon - self._reserved_by_requests, 0)
            room = soon + self._held.get(claim, self._nothing)
        runs = [
            run
            for run in reversed(self._runs)
            if run is not claim and run.must != "vacate" and claim.may_displace(run)
        ]
        if claim.is_request:  # The run whose slots it has, or will have soonest.
            runs.sort(key=lambda run: (claim not in run.borrowers, not run.must, run.step_s))
        room = room + self._sum(runs)
        if not self._fits(claim, demand, room):
            return False
        for run in reversed(runs):
            if self._fits(claim, demand, room - self._held[run]):
                room = room - self._held[run]
            elif claim.is_request:
                run.must = "lend"
                claim.lenders.append(run)
            else:
                run.must, self._soon = "vacate", self._soon + self._held[run]
        self._reserve(claim, demand, room)
        return True

    def _reserve(self, claim: Claim, demand: Demand, room: Ints) -> None:
        counts = self._spread(claim, demand, room)
        wanted = self._amounts(counts, demand.bytes_by_machine(counts))
        more = np.maximum(wanted - self._held.get(claim, self._nothing), 0)
        self._now = self._now - more
        if claim.is_request:
            self._reserved_by_requests = self._reserved_by_requests + more
        else:
            self._soon = self._soon - more

    def _grant(self, claim: Claim, demand: Demand, room: Ints) -> None:
        if not claim.granted:
            claim.admitted_at = next(sequence)
            self._runs += [] if claim.is_request else [claim]
            self._with_spares += [claim] if claim.spares and not claim.is_request else []
        claim.grant(demand, self._spread(claim, demand, room))
        before = self._held.get(claim, self._nothing)
        self._held[claim] = held = self._amounts(claim.counts, claim.memory_bytes)
        self._now = self._now + before - held
        if not claim.is_request:
            self._soon = self._soon + before - held

    def _fits(self, claim: Claim, demand: Demand, room: Ints) -> bool:
        if claim.usable(int(np.maximum(room[SLOTS], 0).sum())) < demand.ranks:
            return False
        if demand.shares:
            return bool(self._matched(demand, room, np.arange(len(self._names))))
        return bool(self._ranks_in(demand, room).sum() >= demand.ranks)

    def _matched(self, demand: Demand, room: Ints, order: Ints) -> dict[str, int]:
        """Find a machine for each share, preferably early in `order`. Empty if there is no way.

        Larger shares choose first, and take the fewest slots that do, so this fails only then.
        """
        slots = np.minimum(room[SLOTS], max(share.ranks for share in demand.shares))
        order = order[np.argsort(slots[order], kind="stable")]
        is_free, chosen = self._eligible(demand), {}
        wanted = Counter(sorted(demand.shares, key=lambda share: -share.memory_bytes))
        for share, count in wanted.items():
            suits = is_free & (slots >= share.ranks) & (room[MEMORY] >= share.memory_bytes)
            if len(found := order[suits[order]][:count]) < count:
                return {}
            is_free[found], chosen[share] = False, iter(np.sort(found))
        return {self._names[next(chosen[share])]: share.ranks for share in demand.shares}

    def _ranks_in(self, demand: Demand, room: Ints) -> Ints:
        by_memory = (room[MEMORY] - demand.machine_bytes) // demand.rank_bytes
        ranks: Ints = np.minimum(room[SLOTS], by_memory).clip(0) * self._eligible(demand)
        return ranks

    def _spread(self, claim: Claim, demand: Demand, room: Ints) -> dict[str, int]:
        """Choose machines with few strikes that are not slow: its own, empty, large or quick ones.

        A job's saved files outweigh that and zones, and so does its search for a faulty machine.
        """
        if claim.home.total() == demand.ranks and not demand.shares:
            possible = dict(zip(self._names, self._ranks_in(demand, room).tolist(), strict=True))
            if all(count <= possible.get(name, 0) for name, count in claim.home.items()):
                return dict(claim.home)
        is_new = self._held.get(claim, self._nothing)[SLOTS] == 0
        in_use = (self._capacity - room + self._sum(self._idle))[SLOTS]
        slow = np.floor(self._log_slowness / math.log(_WORTH_A_MOVE)).clip(0)
        steps = np.trunc(self._log_slowness / math.log(_SPEED_STEP))
        lacks_checkpoint = ~np.isin(self._names, list(claim.checkpoint_holders))
        is_cold = ~np.isin(self._names, list(claim.ready_spares))
        is_unsuspected = ~np.isin(self._names, list(claim.suspects))
        drawbacks = steps, -self._cores, in_use, is_cold, is_new, slow, self._strikes
        lacks_files = ~np.isin(self._names, list(claim.home))
        needs = is_unsuspected, lacks_files, lacks_checkpoint
        order = np.lexsort((*drawbacks, *needs))
        if zones := self._zones_for(claim, demand, room, order):
            order = np.lexsort((*drawbacks, ~np.isin(self._zones, zones), *needs))
        if demand.shares:
            at_home = sorted(order, key=lambda index: self._names[index] not in claim.home)
            return self._matched(demand, room, np.array(at_home))
        counts = np.zeros(len(order), np.int64)
        capacities = self._ranks_in(demand, room)[order].tolist()
        if zones and all(each[~np.isin(self._zones, zones)].all() for each in needs):
            in_order = self._zones[order].tolist()
            capacities = confined(capacities, in_order, zones, demand.ranks, claim.seating.spares)
        homes = {at for at in np.flatnonzero(~lacks_files[order]).tolist() if capacities[at]}
        can_load = len(claim.home) == len(homes) <= demand.ranks
        counts[order] = claim.seating.deal(capacities, demand.ranks, homes if can_load else ())
        return {self._names[index]: int(counts[index]) for index in np.flatnonzero(counts)}

    def _zones_for(self, claim: Claim, demand: Demand, room: Ints, order: Ints) -> list[str]:
        """Choose a job's zones, by the machines in this `order`. None if all are in one."""
        if not self._has_zones:
            return []
        zones, had = self._zones[order].tolist(), self._held.get(claim, self._nothing)[SLOTS]
        had = had + np.isin(self._names, [*claim.home, *claim.checkpoint_holders])
        free, held = (
            slots_by_zone(zip(zones, each[order].tolist(), strict=True))
            for each in (self._ranks_in(demand, room), had)
        )
        return choose_zones(free, held, demand.ranks, claim.seating.spares)

    def _eligible(self, demand: Demand) -> np.typing.NDArray[np.bool_]:
        eligible = np.ones(len(self._names), np.bool_)
        eligible[[self._index[name] for name in demand.excluded if name in self._index]] = False
        return eligible

    def _amounts(self, counts: Mapping[str, int], memory_bytes: Mapping[str, int]) -> Ints:
        amounts = self._nothing.copy()
        for name in counts.keys() & self._index.keys():
            amounts[:, self._index[name]] = counts[name], memory_bytes[name]
        return amounts

    def _spare_of(self, claim: Claim) -> Ints:
        spare = {name: count * claim.spare_bytes for name, count in claim.counts.items()}
        return self._amounts(dict.fromkeys(spare, 0), spare)

    def _sum(self, claims: Iterable[Claim]) -> Ints:
        return sum((self._held[each] for each in claims), self._nothing)
