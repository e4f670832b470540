"""Compares the rehearsals of machines that hold the same ranks in turn, to name a faulty one."""

from enum import Enum, auto

from qshard.arrays import Floats
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.coordinator.rehearsals import KnownRehearsal
from qshard.cluster.coordinator.seating import Seats, has_moved, seats_of

_MOST_INCOMPARABLE = 3


class Comparison(Enum):
    """What two rehearsals show. The third neither clears nor accuses a machine."""

    SAME = auto()
    DIFFERENT = auto()
    NOT_COMPARABLE = auto()


class Inquiry:
    """The rehearsals of one audit. Each seating's is compared with that of the one before."""

    def __init__(self, finding: str, plan_hash: str, params: Floats) -> None:
        self.finding, self._plan_hash, self._params = finding, plan_hash, params
        self.differences = 0
        self.suspects: list[str] = []
        """The machines that had every rank whose hashes last differed, or else any of them."""
        self.needs_equal_shares = False
        """Whether the next ranks must be placed without regard to cores and spare memory."""
        self._incomparable = 0
        self._last: KnownRehearsal | None = None
        self._seats: Seats = {}
        self._name_of_rank: list[str] = []

    @property
    def is_hopeless(self) -> bool:
        """Whether so many seatings could not be compared that another would not help."""
        return self._incomparable >= _MOST_INCOMPARABLE

    async def rehearse(self, group: RankGroup) -> KnownRehearsal | None:
        """Make the rehearsal that the next seating is compared with, if the ranks are idle."""
        if not group.is_idle:
            return None
        self._last = await KnownRehearsal.made_by(group, self._plan_hash, self._params)
        self._seats, self._name_of_rank = seats_of(group.counts), [m.name for m in group.seats]
        self.needs_equal_shares |= bool(group.placed.shares)
        return self._last

    async def compare(self, group: RankGroup) -> Comparison:
        earlier, seats, names = self._last, self._seats, self._name_of_rank
        later = await self.rehearse(group)
        is_alike = earlier and later and earlier.placement == later.placement
        if not (earlier and later and is_alike and has_moved(seats, self._seats)):
            self._incomparable, self.needs_equal_shares = self._incomparable + 1, True
            return Comparison.NOT_COMPARABLE
        differing = (rank for rank, own in later.by_rank.items() if own != earlier.by_rank[rank])
        if not (pairs := [{names[rank], self._name_of_rank[rank]} for rank in differing]):
            return Comparison.SAME
        self.differences += 1
        self.suspects = sorted(set.intersection(*pairs) or set.union(*pairs))
        return Comparison.DIFFERENT
