"""One job's place in the queue, and the states that it goes through."""

import itertools
import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Literal, NamedTuple, TypeVar

from qshard.arrays import Ints
from qshard.cluster.coordinator.seating import Seating
from qshard.cluster.protocol.orders import Placed
from qshard.forecast.machines import Share

K = TypeVar("K")
SLOTS, MEMORY = 0, 1
sequence = itertools.count()
"""Orders submissions, admissions and shortages, without a clock."""


class Demand(NamedTuple):
    """The room that a placed plan needs."""

    ranks: int
    rank_bytes: int
    machine_bytes: int
    excluded: frozenset[str] = frozenset()
    """Machines that it must not use."""
    shares: tuple[Share, ...] = ()
    """One for each machine, in rank order. Without any, the ranks may be spread in any way."""

    @classmethod
    def of(cls, placed: Placed, excluded: frozenset[str] = frozenset()) -> "Demand":
        return cls(placed.ranks, placed.rank_bytes, placed.machine_bytes, excluded, placed.shares)

    def for_ranks(self, ranks: int) -> "Demand":
        """Estimate the demand of another number of ranks."""
        return self if ranks == self.ranks else self._replace(ranks=ranks, shares=())

    def bytes_by_machine(self, counts: Mapping[K, int]) -> dict[K, int]:
        """Return the memory needed on each machine, given their ranks in rank order."""
        needs = [share.memory_bytes for share in self.shares]
        return dict(zip(counts, needs or map(self.bytes_for, counts.values()), strict=True))

    def bytes_for(self, count: int) -> int:
        return self.machine_bytes + count * self.rank_bytes


class Room(NamedTuple):
    """Slots and memory, as the two rows of `amounts`, on the machines `names`."""

    names: Sequence[str]
    amounts: Ints

    @property
    def slots(self) -> int:
        return int(self.amounts[SLOTS].sum())

    def by_name(self) -> dict[str, list[int]]:
        return dict(zip(self.names, self.amounts.T.tolist(), strict=True))


class ClaimState(Enum):
    """The stages of a claim.

    In the first three, a job that has failed or is growing still holds the room that it had.
    """

    SIZING = auto()
    """Its demand is being worked out. If it holds nothing, no later run is admitted meanwhile."""
    WAITING = auto()
    """Its demand will be met once requests have ended and displaced runs have committed."""
    BLOCKED = auto()
    """Its demand can be met only when some run ends."""
    HOLDING = auto()
    """It has the room that it asked for. A run may have lent that to its `borrowers`."""
    IDLE = auto()
    """Its ranks only wait for a client's next request, so their room counts as free."""
    WITHDRAWN = auto()
    """It holds nothing and asks for nothing: it was refused or displaced, or has ended."""
    DEFERRED = auto()
    """The same, but it waits for another run. So new machines must not let it hold that one up."""


_ASKING = ClaimState.WAITING, ClaimState.BLOCKED


@dataclass(eq=False)
class Claim:
    """One job's place in the queue: what it holds, what it waits for, and what is asked of it.

    Only its own methods change `state`, `demand`, `granted` and `counts`.
    """

    priority: int = 0
    is_request: bool = False
    spares: int = 0
    number: int = field(default_factory=lambda: next(sequence))

    state: ClaimState = ClaimState.SIZING
    demand: Demand | None = None
    """Set while it is waiting or blocked."""
    granted: Demand | None = None
    counts: dict[str, int] = field(default_factory=dict)
    """The ranks that it holds on each machine."""
    memory_bytes: dict[str, int] = field(default_factory=dict)
    """What it needs, and holds, on each of those."""
    spare_bytes: int = 0
    """What each of its ranks holds beyond that, until another job needs it."""

    most_held: int = 0
    """The most ranks that it has held since it was admitted."""

    # Set by the job.
    fallback: Demand | None = None
    """Fewer ranks that it accepts if `demand` cannot be met by waiting a step."""
    prefers_fallback: bool = False
    """Whether it would sooner run on fewer ranks than displace a run."""
    goal: Demand | None = None
    """What it would grow to, while it runs."""
    step_s: float = math.inf
    home: Counter[str] = field(default_factory=Counter)
    """The ranks that it wants on each machine, because their files are there."""
    seating: Seating = field(default_factory=Seating)
    checkpoint_holders: set[str] = field(default_factory=set)
    """The machines that have its checkpoint. It takes them even if they are slow."""
    suspects: set[str] = field(default_factory=set)
    """The machines that its search for a faulty one must try. It takes them after those."""
    ready_spares: set[str] = field(default_factory=set)
    """The idle machines that have its tables. It takes them before any others."""

    # Set by `allocate`.
    room: Room | None = None
    """What it could have now, with what it holds."""
    reclaimable_room: Room | None = None
    """The same, once all jobs have given their spare memory back."""
    free_bytes: int = 0
    """What each of its ranks could hold beyond its need: what no job holds or waits for."""
    spare_slots: int = 0
    """Of `room`, how many it must leave to other runs as their spares."""
    may_grow: bool = False
    """Whether `goal` fits now."""
    must: Literal["lend", "vacate", "shrink"] | None = None
    """To shrink is to give its spare memory back."""
    lenders: list["Claim"] = field(default_factory=list)
    """The runs whose next commit this request waits for."""
    borrowers: set["Claim"] = field(default_factory=set)
    """The requests that may use this run's room. It has no ranks while there are any."""
    admitted_at: float = math.inf
    short_since: float = math.inf

    @property
    def ranks(self) -> int:
        return sum(self.counts.values())

    @property
    def machines(self) -> set[str]:
        """Name those on which it keeps a job server."""
        return self.counts.keys() | self.ready_spares

    def usable(self, slots: int) -> int:
        """Count how many of these slots the job may use.

        Other runs' spares may replace ranks that it has lost, but add none.
        """
        return max(slots - self.spare_slots, min(slots, self.most_held))

    def ask(self, demand: Demand) -> None:
        resting = ClaimState.WITHDRAWN, ClaimState.DEFERRED
        self._enter(ClaimState.WAITING, ClaimState.SIZING, ClaimState.HOLDING, *resting)
        self.demand = demand

    def set_blocked(self, is_blocked: bool) -> None:
        self._enter(ClaimState.BLOCKED if is_blocked else ClaimState.WAITING, *_ASKING)

    def grant(self, demand: Demand, counts: dict[str, int]) -> None:
        """A job that adopts the last leader's ranks gets their room without asking."""
        self._enter(ClaimState.HOLDING, ClaimState.SIZING, *_ASKING)
        self.reshape(demand, counts)
        self.most_held = max(self.most_held, self.ranks)

    def reshape(self, demand: Demand, counts: dict[str, int]) -> None:
        """Hold the room of this demand instead. It must lie within the claim's `room`."""
        self.granted, self.counts = demand, counts
        self.memory_bytes = demand.bytes_by_machine(counts)

    def hold_also(self, name: str, like: str) -> None:
        """Take a part of its `room`, for ranks that are to move there from another machine."""
        self.counts = self.counts | {name: self.counts[like]}
        self.memory_bytes[name] = self.memory_bytes[like]

    def let_go_of(self, names: Sequence[str]) -> None:
        self.counts = {name: count for name, count in self.counts.items() if name not in names}
        self.memory_bytes = {name: self.memory_bytes[name] for name in self.counts}

    def size_again(self) -> None:
        """Have the job sized anew, since on other machines it may need other ranks.

        One that has its ranks keeps them.
        """
        if self.demand or not (self.granted or self.state is ClaimState.DEFERRED):
            self._enter(ClaimState.SIZING, ClaimState.SIZING, *_ASKING, ClaimState.WITHDRAWN)

    def stop_asking(self) -> None:
        if self.demand:
            self._enter(ClaimState.HOLDING if self.granted else ClaimState.WITHDRAWN, *_ASKING)

    def defer(self) -> None:
        self._enter(ClaimState.DEFERRED, ClaimState.WITHDRAWN)

    def rest(self) -> None:
        self._enter(ClaimState.IDLE, ClaimState.HOLDING)

    def wake(self) -> None:
        if self.state is ClaimState.IDLE:
            self._enter(ClaimState.HOLDING, ClaimState.IDLE)

    def give_up(self) -> None:
        """The room that it holds. If it is asking for room, it goes on asking."""
        self.granted, self.counts, self.goal, self.must = None, {}, None, None
        self.most_held = self.spare_bytes = 0
        self.borrowers.clear()
        if not self.demand:
            self.state = ClaimState.WITHDRAWN

    def lend(self, claims: Iterable["Claim"]) -> None:
        """Lend the run's room to the requests that wait now.

        Later requests wait for the next commit, so the run goes on.
        """
        self.borrowers = {each for each in claims if each.demand and self in each.lenders}

    def may_displace(self, other: "Claim") -> bool:
        if self.is_request:
            return other.priority <= self.priority
        has_passed = other.number > self.number and other.admitted_at > self.short_since
        return other.priority < self.priority or (other.priority == self.priority and has_passed)

    def _enter(self, state: ClaimState, *allowed: ClaimState) -> None:
        assert self.state in allowed, f"a claim that is {self.state.name} became {state.name}"
        self.state = state
        if state not in _ASKING:
            self.demand = self.fallback = None
