"""Watching a job's heartbeats for slow machines, naming them, and replacing them when that pays."""

import math
from collections import Counter, deque
from collections.abc import Callable, Sequence, Set
from statistics import median, median_high
from typing import NamedTuple

import numpy as np

from qshard.cluster.coordinator.allocator import Allocator
from qshard.cluster.coordinator.claim import ClaimState
from qshard.cluster.coordinator.flapping import StallCount
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.membership import Machine
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.coordinator.pace import PaceMeter, Sample
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.coordinator.stragglers import Replacement, Straggler, StragglerDetector
from qshard.cluster.protocol.gauge import REQUEST_SAMPLE_S, SAMPLE_S
from qshard.faults import fault_point
from qshard.wire import clock

_LONGEST_GAP = 5
"""In samples or heartbeats."""
_QUARANTINE_STEPS = 100
"""Trying a slow machine again costs about a step, so it is left out for many more."""
_MOST_RESTARTS = 2
"""Of one step."""
_CAUTION_HALF_LIFE = 20
"""In steps. Each replacement doubles the evidence that the next one needs."""
_MOST_NAMED_PAIRS = 8
_REMEMBERED_STEPS = 32


class _Verdict(NamedTuple):
    """`left_out` are the stragglers that the `replacement` goes on without."""

    slow: list[Straggler]
    left_out: list[Straggler]
    replacement: Replacement
    healthy_s: float


class StragglerPolicy:
    """One job's. `possible_ranks` says how many ranks it could have without some machines."""

    _names: list[str]
    _detector: StragglerDetector

    def __init__(
        self,
        health: NodeHealth,
        allocator: Allocator,
        possible_ranks: Callable[[Job, Set[str]], int],
        heartbeat_s: float,
    ) -> None:
        self._health, self._allocator, self._possible_ranks = health, allocator, possible_ranks
        self.can_hand_over: Callable[[Set[str]], bool] = lambda _: False
        """Tells whether spares could take these machines' ranks without a restart."""
        self.left_out: set[str] = set()
        """The machines that were last set aside."""
        self._longest_gap_s = _LONGEST_GAP * max(SAMPLE_S, heartbeat_s)
        self._named: set[str] = set()
        self._named_pairs: set[tuple[str, str]] = set()
        self._requests = self._restarts = 0
        self._caution = 1.0
        self._stalls = StallCount()
        self._healthy_s: float | None = None
        """What the last request would have taken without stragglers."""
        self._ignores_slowness = fault_point("stragglers.ignored")
        """For tests whose machines share a host, where any of them may be slow by chance."""
        self.launched([], 0.0)

    def launched(
        self, machines: Sequence[Machine], launch_s: float, is_reseated: bool = False
    ) -> None:
        """Begin to watch new ranks. Machines that have only changed seats keep their record."""
        is_same = is_reseated and {each.name for each in machines} == set(self._names)
        self._launch_s, earlier = launch_s, self._detector if is_same else None
        self.watch(machines)
        if earlier:
            earlier.reseat(self._names)
            self._detector = earlier

    def watch(self, machines: Sequence[Machine]) -> None:
        self._names = [machine.name for machine in machines]
        self._meter = PaceMeter(len(machines), self._longest_gap_s, [one.zone for one in machines])
        self._detector, self._sampled_at = StragglerDetector(self._names), clock.now()
        self._suspects: list[Straggler] = []
        self._outages_until = clock.now()
        self._steps: deque[tuple[float, float]] = deque(maxlen=_REMEMBERED_STEPS)
        """When each ended, and how long it took."""

    def should_restart(self, job: Job, group: RankGroup) -> bool:
        """Call at every heartbeat of a request. True if it has machines that are now set aside."""
        if not self._look(job, group, SAMPLE_S) or not self._suspects:
            return False
        done_s = group.work_s - self._suspects[0].lost_s(group.work_s)
        healthy_s = self._healthy_s or self._projected_s(job, group) * done_s / group.work_s
        if not (verdict := self._judge(job, group, max(healthy_s, done_s))):
            return False
        steps_left, plan = self._steps_left(job), verdict.replacement
        is_first = job.is_request or not job.step
        pays = plan.pays_at_once(done_s / verdict.healthy_s, steps_left, is_first)
        pays &= self._restarts < _MOST_RESTARTS
        if (
            pays or plan.pays_after_the_step(steps_left + 1 - done_s / verdict.healthy_s)
        ) and self.can_hand_over({slow.name for slow in verdict.left_out}):
            self._name(job, verdict, True)
            self._set_aside(job, verdict, ". A spare takes its ranks over")
            return True
        self._name(job, verdict, pays or plan.pays_after_the_step(steps_left))
        if pays:
            self._restarts += 1
            self._set_aside(job, verdict, ". The step starts again, which ends it sooner")
        return pays

    def should_move(self, job: Job, group: RankGroup) -> bool:
        """Call after each request. True if the group has machines that are now set aside."""
        self._requests, self._restarts = self._requests + 1, 0
        self._caution **= 0.5 ** (1 / _CAUTION_HALF_LIFE)
        is_new = self._look(job, group, REQUEST_SAMPLE_S)
        self._steps.append((clock.now(), group.worked_s))
        if self._sets_flapping_aside(job, group):
            return True
        if not job.is_request and len({each.name for each in self._suspects}) == 1:
            self._suspects = sorted(map(self._as_timed, self._suspects), key=lambda e: -e.delay)
        lost_s = self._suspects[0].lost_s(group.worked_s) if self._suspects else 0.0
        self._healthy_s = group.worked_s - lost_s
        if not (is_new or group.worked_s >= SAMPLE_S):
            return False
        if not (verdict := self._judge(job, group, self._healthy_s)):
            return False
        pays = verdict.replacement.pays_after_the_step(self._steps_left(job))
        self._name(job, verdict, pays)
        if pays:
            self._set_aside(job, verdict)
        return pays

    def _sets_flapping_aside(self, job: Job, group: RankGroup) -> bool:
        """Count the last request's stalls, and leave out a machine if that gains more time."""
        since, self._outages_until = self._outages_until, clock.now()
        outages = {m.name: [s for ended, s in m.outages if ended > since] for m in group.counts}
        self._stalls.note_step(group.worked_s, outages)
        for name, (count, stalled_s, share) in self._stalls.flapping().items():
            if self._ignores_slowness or name not in outages:
                self._stalls.forget(name)
                continue
            kept = self._possible_ranks(job, {name}) / group.ranks
            gain_s = (1 / (1 - share) - 1 / kept) * self._stalls.usual_s if kept else 0.0
            if gain_s * self._steps_left(job) > self._launch_s:
                reason = f"its link has dropped out {count} times, and stalled steps for"
                reason, self.left_out = f"{reason} {stalled_s:.0f} s", {name}
                least_s = _QUARANTINE_STEPS * self._stalls.usual_s
                job.announce("set_aside", self._health.slowed(name, reason, least_s, clock.now()))
                self._stalls.forget(name)
                return True
        return False

    def _as_timed(self, slow: Straggler) -> Straggler:
        """Slow cores also pack and send slowly, which no pass shows. The steps' times do.

        Two in a row must be long, since one may have saved the state.
        """
        began_at = clock.now() - slow.slow_for_s
        before = [seconds for ended_at, seconds in self._steps if ended_at <= began_at]
        since = [seconds for ended_at, seconds in self._steps if ended_at > began_at][-2:]
        if slow.part == "link" or len(before) < 3 or len(since) < 2 or min(since) <= 0:
            return slow
        timed = 1 - max(median(before) / min(since), 1 / slow.slowness)
        return slow._replace(delay=max(slow.delay, timed))

    def _steps_left(self, job: Job) -> int:
        """A client that sends requests is expected to send as many again."""
        return self._requests if job.is_request else job.steps_left

    def _projected_s(self, job: Job, group: RankGroup) -> float:
        """The request's whole time at its pace so far. Infinite if rank 0 has no estimate."""
        activity = next(iter(group.counts)).heartbeat.jobs.get(job.key)
        left_s = activity.progress.left_s if activity and activity.progress else None
        return math.inf if left_s is None else group.work_s + left_s

    def _look(self, job: Job, group: RankGroup, interval_s: float) -> bool:
        """Take a sample if one is due."""
        if len(group.counts) < 2 or clock.now() - self._sampled_at < 0.9 * interval_s:
            return False
        since = self._sampled_at - SAMPLE_S  # Gauges are a heartbeat old.
        self._sampled_at, loads = clock.now(), self._loads()
        counts = [max(count, loads[machine.name]) for machine, count in group.counts.items()]
        sample = self._meter.sample(group.gauges(), np.array(counts, float), group.burdens)
        if self._ignores_slowness:
            sample.slowness[:] = np.nan
        is_mending = [bool(each.mendings) or each.mended_at > since for each in group.counts]
        sample.slowness[1, is_mending] = np.nan  # Copies of files have had a part of that link.
        self._remember(sample)
        if not np.isnan(sample.slowness[1]).all() and group.placed.shares:
            # A machine with a smaller share may have a link that is as much slower.
            sample.slowness[1] *= np.minimum(1, np.array(group.parts) / median_high(group.parts))
        self._name_pairs(job)
        self._suspects = self._detector.observe(sample)
        if not self._suspects:
            self._health.held_up(job.key, {})
        return True

    def _remember(self, sample: Sample) -> None:
        shown = np.flatnonzero(~np.isnan(sample.slowness).all(axis=0))
        names, slowness = [self._names[at] for at in shown.tolist()], sample.slowness[:, shown]
        self._health.speeds.record(names, slowness, sample.seconds[shown], clock.now())

    def _judge(self, job: Job, group: RankGroup, healthy_s: float) -> _Verdict | None:
        proven: dict[str, Straggler] = {}
        for each in self._suspects:
            if each.is_proven(healthy_s, self._caution):
                proven.setdefault(each.name, each)
        self._health.held_up(job.key, {name: each.reason for name, each in proven.items()})
        if not (slow := list(proven.values())):
            return None
        # A spare that is known to be about as slow is no replacement.
        useless = self._health.speeds.slower_than(math.sqrt(slow[0].slowness), clock.now())
        useless -= group.names
        delays, options = [each.delay for each in slow], []
        for count in range(1, len(slow) + 1):
            ranks = self._possible_ranks(job, useless | {each.name for each in slow[:count]})
            plan = Replacement.of(healthy_s, delays, count, ranks / group.ranks, self._launch_s)
            options.append(_Verdict(slow, slow[:count], plan, healthy_s))
        return min(options, key=lambda each: each.replacement.after_s)

    def _set_aside(self, job: Job, verdict: _Verdict, sequel: str = "") -> None:
        self._caution *= 2
        self.left_out = {slow.name for slow in verdict.left_out}
        least_s, now = _QUARANTINE_STEPS * verdict.healthy_s, clock.now()
        for each in verdict.left_out:
            self._health.speeds.found_slow(each.name, each.part == "link", each.slowness, now)
            message = self._health.slowed(each.name, each.reason, least_s, now)
            job.announce("set_aside", message + sequel)
            self._named.discard(each.name)

    def _loads(self) -> Counter[str]:
        """The ranks of all jobs that are at work, on each machine."""
        loads: Counter[str] = Counter()
        for claim in self._allocator.claims:
            if claim.state is not ClaimState.IDLE and not claim.borrowers:
                loads.update(claim.counts)
        return loads

    def _name(self, job: Job, verdict: _Verdict, pays: bool) -> None:
        for each in verdict.slow:
            if each.name in self._named:
                continue
            self._named.add(each.name)
            stays = not (pays and each in verdict.left_out)
            job.announce(
                "slow",
                f"{each.name} holds the others up: {each.reason}. A step takes "
                f"{verdict.replacement.step_s:.3g} s, and could take {verdict.healthy_s:.3g} s"
                + (". It stays, since going on without it would gain too little" if stays else ""),
            )

    def _name_pairs(self, job: Job) -> None:
        for (first, second), slowness in self._meter.slow_pairs.items():
            pair = self._names[first], self._names[second]
            if pair not in self._named_pairs and len(self._named_pairs) < _MOST_NAMED_PAIRS:
                self._named_pairs.add(pair)
                job.announce(
                    "slow",
                    f"the link between {pair[0]} and {pair[1]} is {slowness:.1f} times slower "
                    "than their other links. Draining either machine avoids it",
                )
