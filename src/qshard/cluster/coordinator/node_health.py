"""Which machines keep failing or are slow, and are set aside. Pure: the clock is passed in."""

import math
from collections import Counter, deque
from collections.abc import Iterable, Iterator, Mapping, Set

from msgspec import Struct, field

from qshard.cluster.coordinator.failure import DigestMismatchError, Failure, LocatedFailure
from qshard.cluster.coordinator.fault_search import FaultSearch
from qshard.cluster.coordinator.machine_speeds import MachineSpeeds

_STRIKES = {"crash": 1.0, "resource": 1.0, "link": 1.5, "stall": 1.5}
_STRIKES_OUT = 2.5
_FORGIVEN_PER_SUCCESS = 0.25
_CORRUPTIONS_OUT = 3
_CORRUPTION_MEMORY_S = 3600.0
"""Crashes are forgiven by good steps. Corruption is forgiven only by time."""
_WATCHED_GAP_S, _WATCHED_GAPS, _LEAST_WATCH_S = 6 * 3600.0, 5, 600.0
"""Damage twice within the first has a job watched, for so many times the gap between the two."""
_LOCATED_OUT = 2
_MOST_DOUBLINGS = 9
_REMEMBERED_LINKS = 8


class Quarantine(Struct, frozen=True):
    """What the next leader must know of a machine that has been set aside."""

    name: str = field(name="name")
    times: int = field(name="times")
    left_s: float = field(name="left_s")
    reason: str = field(name="reason")


class NodeHealth:
    """Each machine's recent failures, over all jobs, and the quarantines that follow from them."""

    def __init__(self, set_aside_s: float) -> None:
        self.doubtful_links: deque[tuple[str, ...]] = deque(maxlen=_REMEMBERED_LINKS)
        """The two ends of each that broke lately."""
        self.speeds = MachineSpeeds()
        self._slow: dict[str, Mapping[str, str]] = {}
        self._set_aside_s = set_aside_s
        self._strikes: dict[str, float] = {}
        self._struck_at: dict[str, float] = {}
        self._struck_by: dict[str, str] = {}
        """While that job lasts, only its successes forgive the machine."""
        self._accused: dict[str, set[str]] = {}
        """By job, the machines that its failures have put in quarantine."""
        self._other_end: dict[str, tuple[str, bool]] = {}
        """By one end of a bad link: the other, which is set aside, and whether the link broke."""
        self._corruptions: dict[str, list[float]] = {}
        self._quarantined: dict[str, tuple[float, str]] = {}
        self._times_quarantined: Counter[str] = Counter()
        self._last_failed: dict[str, float] = {}
        self._successes = 0
        self._just_blamed: tuple[str, ...] = ()
        self._unexplained: list[tuple[float, int]] = []
        """The time and the success count of each recent failure that named no machine."""
        self._search: FaultSearch | None = None
        self._suspected_at = 0.0
        self._damaged_at: dict[str, tuple[float, float]] = {}
        """By job, the last two times of damage that its usual checks could not place."""
        self._located: dict[str, Counter[str]] = {}
        """By job, how often its watch has named each machine."""
        self._unsearched = 0
        """Other jobs' failures that named no machine, since the search's last attempt."""

    @property
    def slow(self) -> dict[str, str]:
        """The machines that hold some job up, with the reason."""
        return {name: reason for each in self._slow.values() for name, reason in each.items()}

    @property
    def names(self) -> set[str]:
        """The machines that have a record of any kind."""
        return {*self._last_failed, *self.speeds}

    def held_up(self, job: str, slow: Mapping[str, str]) -> None:
        self._slow[job] = slow

    def slowed(self, name: str, reason: str, least_s: float, now: float) -> str:
        """Set a slow machine aside, unless another job has. Returns what is to be announced."""
        if name in self.quarantined(now):
            return f"{name} is set aside already: {reason}"
        return self._quarantine(name, reason, now, least_s)

    def miscomputed(self, name: str, now: float) -> str:
        """Set aside a machine that an audit has named. Returns what is to be announced."""
        reason = "it computes otherwise than the other machines"
        return self._quarantine(name, reason, now, _CORRUPTION_MEMORY_S)

    def is_watching(self, job: str, now: float) -> bool:
        """Tell whether a job's next ranks should find where damage arises, which slows them."""
        before, last = self._damaged_at.get(job, (-math.inf, 0.0))
        longest_s = max(_LEAST_WATCH_S, _WATCHED_GAPS * (last - before))
        return last - before < _WATCHED_GAP_S and now - last < longest_s

    def strikes(self, name: str) -> float:
        return self._strikes.get(name, 0.0)

    def quarantined(self, now: float) -> dict[str, str]:
        """The reason, by name."""
        return {name: reason for name, (until, reason) in self._quarantined.items() if now < until}

    def quarantines(self, now: float) -> tuple[Quarantine, ...]:
        return tuple(
            Quarantine(
                name, self._times_quarantined[name], max(0.0, until - now), reason * (now < until)
            )
            for name, (until, reason) in self._quarantined.items()
        )

    def inherit(self, quarantines: Iterable[Quarantine], now: float) -> None:
        for each in quarantines:
            self._quarantined[each.name] = now + each.left_s, each.reason
            self._times_quarantined[each.name], self._last_failed[each.name] = each.times, now

    def exclusions(self, now: float, job: str = "") -> Iterator[set[str]]:
        """Machines to leave out, from the most to none. The first that leaves enough applies.

        Those that were set aside come back one by one, first the one that failed longest ago.
        """
        quarantined = sorted(self.quarantined(now), key=self._last_failed.__getitem__)
        search = self._search_of(job, now)
        for suspects in search.exclusions() if search else [set()]:
            for back in range(len(quarantined) + 1):
                yield {*quarantined[back:], *suspects}

    def is_searching(self, now: float, job: str) -> bool:
        """Tell whether the job is leaving machines out in turn, to find a faulty one."""
        return self._search_of(job, now) is not None

    def suspects(self, now: float, job: str) -> set[str]:
        """Name the machines that the job's search has still to try."""
        return search.suspects if (search := self._search_of(job, now)) else set()

    def failed(
        self,
        failure: Failure,
        group: Set[str],
        now: float,
        job: str = "",
        worked_at: float = math.inf,
    ) -> list[str]:
        """Returns what is to be announced. The job's ranks were last known to work at `worked_at`.

        One fault fails every job on the machine, so only the first job to notice it counts.
        """
        culprits, blamed = failure.culprits, self._just_blamed
        is_located = isinstance(failure, LocatedFailure)
        if failure.cause == "corruption" and len(group) > 1 and (is_located or not culprits):
            self._damaged_at[job] = self._damaged_at.get(job, (0.0, -math.inf))[1], now
        if is_located:
            return self._note_located(culprits[0], now, job)
        if failure.cause == "crash" and set(culprits) & set(blamed):
            # It was dying when its links broke. That is one failure, and not its neighbour's.
            for name in self._strikes.keys() & blamed:
                self._strikes[name] = max(0.0, self._strikes[name] - _STRIKES["link"])
        elif failure.cause in _STRIKES:
            counted = {n for n in culprits if self._struck_at.get(n, -math.inf) > worked_at}
            culprits = tuple(name for name in culprits if name not in counted)
            # A machine that has failed also explains its broken links, and the wait for it.
            if counted and (not culprits or failure.cause in ("link", "stall")):
                return []
        # Another machine's crash leaves open whether one of those was dying.
        if failure.cause != "crash" or set(culprits) & set(blamed):
            self._just_blamed = ()
        if failure.cause in ("link", "stall") and len(culprits) <= 2:
            self._just_blamed = culprits
        if failure.cause == "link" and len(ends := tuple(sorted(culprits))) == 2:
            self.doubtful_links += {ends}.difference(self.doubtful_links)
        is_on_trial = self._search_of(job, now)
        if len(group) == 1 and failure.cause == "corruption" and not is_on_trial:
            culprits = tuple(group)
        if failure.cause in ("corruption", "stall") and len(culprits) not in (1, 2):
            is_counted = any(moment > worked_at for moment, _ in self._unexplained)
            if is_counted and failure.cause == "stall":
                return []
            return self._suspect(failure, group, now, job)
        if failure.cause == "resource" and len(culprits) > 1 and set(culprits) == group:
            return []
        self._struck_by |= dict.fromkeys(culprits, job)
        out = [name for name in culprits if self._strike(name, failure, now)]
        if out and failure.cause != "crash":
            # A link has two ends. Leaving out one settles whether it was that one.
            out = [max(out, key=lambda name: (self.strikes(name), -self._times_quarantined[name]))]
        reason = f"it keeps failing, last with: {failure}"
        out = [name for name in out if name not in self.quarantined(now)]
        self._accused.setdefault(job, set()).update(out)
        news = [self._quarantine(name, reason, now) for name in out]
        news += self._clear_other_ends(culprits if failure.cause == "crash" else out, failure, now)
        if out and len(culprits) == 2 and failure.cause in ("link", "stall", "corruption"):
            (stays,) = set(culprits) - set(out)
            self._other_end[stays] = out[0], failure.cause != "corruption"
        return news

    def succeeded(self, group: Set[str], now: float, job: str = "") -> list[str] | None:
        """Note a success, and return what is to be announced, or None if the rank group may stay.

        Otherwise what is to be announced.
        """
        self._successes += 1
        self._just_blamed = tuple(
            n for n in self._just_blamed if self._struck_by.get(n, job) != job
        )
        for name, (_, has_broken) in [*self._other_end.items()]:
            if has_broken and name in group and self._struck_by.get(name, job) == job:
                del self._other_end[name]  # The fault has left with the other end.
                self._strikes.pop(name, None)
        for name in [name for name in self._strikes if self._struck_by.get(name, job) == job]:
            self._strikes[name] -= _FORGIVEN_PER_SUCCESS
            if self._strikes[name] <= 0:
                del self._strikes[name]
        if search := self._search_of(job, now):
            search.job, self._unsearched = job, 0
            if search.succeeded(group):
                return []
            if (faulty := search.verdict(group)) is not None:
                self._search, reason = None, "attempts fail whenever it takes part"
                return [self._quarantine(name, reason, now) for name in faulty]
        return None

    def forget(self, job: str) -> None:
        """The job has ended. The next one to run goes on with its search."""
        for record in self._slow, self._accused, self._damaged_at, self._located:
            record.pop(job, None)
        self._struck_by = {name: by for name, by in self._struck_by.items() if by != job}
        if self._search and self._search.job == job:
            self._search.job = ""

    def blame_job(self, job: str) -> bool:
        """Acquit the machines of a job that has failed for good, if it did so on several.

        If it did so on several machines, the fault is not theirs.
        """
        return len(self._accused.get(job, ())) > 1 and self.acquit(job)

    def acquit(self, job: str) -> bool:
        """End the quarantines that a job's failures have brought, and tell whether it had any."""
        for name in (accused := self._accused.pop(job, set())):
            self.lift(name)
        return bool(accused)

    def end_search(self, job: str) -> None:
        """Drop what a job's search has found, since the job's own commit was at fault."""
        if self._search and self._search.job == job:
            self._search = None

    def lift(self, name: str) -> None:
        """Clear a machine's whole record, on an operator's word that it is sound."""
        self._clear_record(name)
        self._unexplained = []
        if self._search:
            self._search.forgive(name)

    def forget_machine(self, name: str) -> None:
        """Drop all that is kept of a machine that has gone for good."""
        self._clear_record(name)
        for record in self._last_failed, self._struck_at, self._struck_by:
            record.pop(name, None)

    def _note_located(self, name: str, now: float, job: str) -> list[str]:
        (counts := self._located.setdefault(job, Counter()))[name] += 1
        if counts[name] < _LOCATED_OUT or name in self.quarantined(now):
            return []
        del counts[name]
        self._damaged_at.pop(job, None)
        self._search, self._unexplained = None, []
        self._accused.setdefault(job, set()).add(name)
        reason = "the state keeps being damaged there"
        return [self._quarantine(name, reason, now, _CORRUPTION_MEMORY_S)]

    def _clear_record(self, name: str) -> None:
        for record in self._quarantined, self._times_quarantined, self._strikes, self._corruptions:
            record.pop(name, None)
        self._other_end.pop(name, None)
        self.speeds.forget(name)

    def _clear_other_ends(self, faulty: Iterable[str], failure: Failure, now: float) -> list[str]:
        """End the quarantines for links whose fault has now shown itself at their other end."""
        news = []
        for name in faulty:
            other, has_broken = self._other_end.get(name, ("", False))
            is_explained = has_broken != (failure.cause == "corruption")
            if is_explained and other in self.quarantined(now) and other not in failure.culprits:
                del self._other_end[name]
                self._times_quarantined[other] -= 1
                self._quarantined[other] = now, ""
                news.append(f"{other} is used again, since the fault was at {name}")
        return news

    def _strike(self, name: str, failure: Failure, now: float) -> bool:
        self._last_failed[name] = now
        if failure.cause == "corruption":
            recent = [t for t in self._corruptions.get(name, []) if now - t < _CORRUPTION_MEMORY_S]
            self._corruptions[name] = [*recent, now]
            return len(recent) + 1 >= _CORRUPTIONS_OUT
        if failure.cause in _STRIKES:
            self._strikes[name] = self.strikes(name) + _STRIKES[failure.cause]
            self._struck_at[name] = now
        return self.strikes(name) >= _STRIKES_OUT

    def _search_of(self, job: str, now: float) -> FaultSearch | None:
        """One that no job has gone on with ages as its failures do."""
        if (
            self._search
            and not self._search.job
            and now - self._suspected_at > _CORRUPTION_MEMORY_S
        ):
            self._search = None
        return self._search if self._search and self._search.job in (job, "") else None

    def _suspect(self, failure: Failure, group: Set[str], now: float, job: str) -> list[str]:
        if self._search and self._search.job not in (job, ""):
            self._unsearched += 1
            if self._unsearched < _CORRUPTIONS_OUT:
                return []
            self._search.job = job  # Its owner may be waiting in the queue.
        self._suspected_at, self._unsearched = now, 0
        if self._search:
            self._search.failed(group, isinstance(failure, DigestMismatchError))
            return []
        recent = [each for each in self._unexplained if now - each[0] < _CORRUPTION_MEMORY_S]
        self._unexplained = [*recent, (now, self._successes)]
        if len(self._unexplained) < _CORRUPTIONS_OUT or len(group) < 2:
            return []
        # Three times the mean gap between failures: a faulty machine passes one time in twenty.
        proof = 1 + 3 * (self._successes - recent[0][1]) // len(recent)
        self._search, self._unexplained = FaultSearch(job, group, proof), []
        return ["attempts keep failing, so machines are left out in turn to find the faulty one"]

    def _quarantine(self, name: str, reason: str, now: float, least_s: float = 0.0) -> str:
        doublings = min(self._times_quarantined[name], _MOST_DOUBLINGS)
        seconds = max(self._set_aside_s, round(least_s)) * 2**doublings
        self._times_quarantined[name] += 1
        self._last_failed[name] = now
        self._quarantined[name] = now + seconds, reason
        self._strikes.pop(name, None)
        self._corruptions.pop(name, None)
        self._other_end = {end: each for end, each in self._other_end.items() if each[0] != name}
        return f"{name} is set aside for {seconds:g} s, unless the job needs it: {reason}"
