"""The machines that have contradicted a run's last commit, and what that proves."""

from collections import Counter, defaultdict

from qshard.cluster.coordinator.membership import Machine
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.coordinator.seating import Seats, are_apart, seats_of

_TRIES = 2
"""A lone machine's first failure may be a passing one."""


class Dissent:
    """What ranks have got instead of the committed values. The same result twice proves nothing."""

    def __init__(self) -> None:
        self.dissenters: set[Machine] = set()
        self._groups: defaultdict[str, list[set[str]]] = defaultdict(list)
        self._seatings: defaultdict[str, list[Seats]] = defaultdict(list)
        self._lone_failures: Counter[str] = Counter()

    @property
    def exhausted(self) -> set[str]:
        """The machines from which, alone, there is no more to learn."""
        return {name for name, count in self._lone_failures.items() if count >= _TRIES}

    @property
    def awaits_other_seats(self) -> bool:
        """Whether a repetition is to take the commit's place if it comes out alike there."""
        return bool(self._seatings)

    def drop_repetitions(self) -> None:
        self._seatings.clear()

    def note_failure(self, group: RankGroup) -> None:
        if len(group.counts) == 1:
            self._lone_failures.update(group.names)

    def is_confirmed(self, finding: str, group: RankGroup) -> bool:
        """Note a finding, and tell whether wholly other machines have had the same."""
        self.dissenters |= group.counts.keys()
        (groups := self._groups[finding]).append(group.names)
        return any(map(group.names.isdisjoint, groups))

    def is_repeated(self, finding: str) -> bool:
        """Tell whether it has been noted twice, so that it is no passing error."""
        return len(self._groups[finding]) >= _TRIES

    def overrules(self, result: str, group: RankGroup) -> bool:
        """Note a repetition, and tell whether other machines have got each part of it too."""
        (seatings := self._seatings[result]).append(seats := seats_of(group.counts))
        return any(are_apart(each, seats) for each in seatings)
