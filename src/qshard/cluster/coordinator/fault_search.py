"""Finding the machines behind failures that name none, by leaving some out. Pure.

A failure shows only that one of its machines is faulty, and success clears them all. So a machine
is blamed only for a failure beside cleared ones, and only once the job has gone well without it.
A machine that succeeds alone may only be agreeing with itself, so it is no witness against others.
"""

from collections import Counter
from collections.abc import Iterator, Set

_FEW = 4
"""A job that cannot spare more machines is asked for each number up to this."""


class FaultSearch:
    """`proof` successes clear a machine. `job` is the only one that leaves machines out."""

    def __init__(self, job: str, group: Set[str], proof: int) -> None:
        self.job, self._proof = job, proof
        self._failed = [frozenset(group)]
        self._passes: Counter[str] = Counter()
        """For each machine, the successes since a failure that it may have caused."""
        self._witnesses: set[str] = set()
        """Those that have succeeded together with another machine."""
        self._unproved: set[str] = set()
        """The machines beside a suspect in the last failure, if they are no witnesses."""
        self._accused: set[str] = set()
        self._suspects: list[str] = []
        self._turns_left = 0
        self._rank()
        self._failures_in_a_row = self._quiet = 0
        """The second counts the successes since the last failure, or change of the suspects."""

    @property
    def suspects(self) -> set[str]:
        """The job must take those that it does not leave out, or a spare would hide them."""
        return set(self._suspects)

    def exclusions(self) -> Iterator[set[str]]:
        """From the most machines to none. Each failure in a row halves the suspects on trial."""
        suspects = self._suspects
        order = [*sorted(self._accused), *suspects]
        if self._unproved:  # Only a failure of its own could tell that the suspect is to blame.
            yield self._accused | self._unproved
            yield {*order}
        has_pairs_left = (
            len(suspects) > 2 and self._failures_in_a_row < len(suspects).bit_length() + 2
        )
        fewest = 2 if has_pairs_left and not self._witnesses else 1
        on_trial = max(fewest, len(suspects) >> max(1, self._failures_in_a_row))
        count = max(0, len(suspects) - on_trial)
        while count:
            yield set(order[: len(self._accused) + count])
            half = len(suspects) // 2 if 2 * count > len(suspects) else count // 2
            count = max(half, min(count - 1, _FEW))
        for count in range(len(self._accused), -1, -1):
            yield set(order[:count])

    def failed(self, group: Set[str], is_contradiction: bool = False) -> None:
        """Note a failure. Who contradicts a commit may be right, unless there are witnesses."""
        self._quiet, self._failures_in_a_row = 0, self._failures_in_a_row + 1
        if not (doubted := self._doubted(group)):  # One of them was cleared by chance.
            doubted, self._proof = set(group), 2 * self._proof
            self._accused.clear()
        for name in doubted:
            del self._passes[name]
        self._witnesses -= doubted
        self._unproved = set(group) - doubted - self._witnesses if len(doubted) == 1 else set()
        is_fair = not self._unproved and (self._witnesses or not is_contradiction)
        # If no attempt has ever succeeded, the job itself may be at fault.
        if len(doubted) == 1 and is_fair and max(self._passes.values(), default=0) >= self._proof:
            self._accused |= doubted
        self._failed.append(frozenset(group))
        self._rank()

    def succeeded(self, group: Set[str]) -> bool:
        """Whether other machines are now to be left out."""
        self._passes.update(group)
        self._witnesses.update(group if len(group) > 1 else ())
        watched = {*self._suspects, *self._accused}
        if has_changed := self._doubted(watched) != watched:
            self._accused, self._unproved = self._doubted(self._accused), set()
            self._rank()
        elif self._turns_left and group.isdisjoint(self._suspects):
            # The job had enough machines without those on trial, so others get their turn.
            kept, has_changed = -(-len(self._suspects) // 2), True
            self._suspects = self._suspects[kept:] + self._suspects[:kept]
            self._turns_left -= 1
        self._quiet, self._failures_in_a_row = 0 if has_changed else self._quiet + 1, 0
        return has_changed

    def forgive(self, name: str) -> None:
        """It may have been mended, so the failures that it could explain no longer count."""
        if self._doubted({name}):
            self._failed = [each for each in self._failed if name not in each]
            self._accused = {n for n in self._accused if any(n in each for each in self._failed)}
            self._rank()

    def verdict(self, group: Set[str]) -> list[str] | None:
        """The faulty machines, once the job has long gone well on `group`."""
        if self._quiet < 5 * self._proof + 4:
            return None
        return sorted(self._accused - group)

    def _doubted(self, names: Set[str]) -> set[str]:
        return {name for name in names if self._passes[name] < self._proof}

    def _rank(self) -> None:
        """The likeliest suspects first: each next few would explain all failures by themselves."""
        groups = [self._doubted(each) for each in self._failed if self._accused.isdisjoint(each)]
        order: list[str] = []
        while groups := [each for each in groups if each]:
            unexplained = groups
            while unexplained:
                counts = Counter(name for each in unexplained for name in each)
                most = max(counts.values())
                best = sorted(name for name, count in counts.items() if count == most)
                order += best if most == len(groups) else best[:1]
                unexplained = [each for each in unexplained if best[0] not in each]
            groups = [each.difference(order) for each in groups]
        self._suspects, self._turns_left = order, min(2, max(0, len(order) - 1))
