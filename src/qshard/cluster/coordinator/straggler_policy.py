"""Watching a job's steps for slow machines, naming them, and setting them aside when that pays."""

import math
from collections import Counter
from collections.abc import Callable, Set

from qshard.cluster.coordinator.allocator import Allocator
from qshard.cluster.coordinator.claim import ClaimState
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.coordinator.pace import PaceMeter
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.coordinator.stragglers import Sample, StragglerDetector, Stragglers
from qshard.wire import clock

_SAMPLE_S = 1.0
"""Shorter steps are added up, since one of them says more about the scheduler than the machine."""
_QUARANTINE_STEPS = 100
"""Trying a slow machine again costs about ten steps, so it is left out for many more."""


class StragglerPolicy:
    """One job's. `possible_ranks` says how many ranks it could have without some machines."""

    def __init__(
        self,
        health: NodeHealth,
        allocator: Allocator,
        possible_ranks: Callable[[Job, Set[str]], int],
    ) -> None:
        self._health, self._allocator, self._possible_ranks = health, allocator, possible_ranks
        self._detector = StragglerDetector()
        self._meter: PaceMeter | None = None
        self._named: set[str] = set()
        self._requests = 0
        self._launch_s = 0.0

    def launched(self, launch_s: float) -> None:
        self._detector.begin_epoch()
        self._meter, self._launch_s = None, launch_s

    def should_move(self, job: Job, group: RankGroup) -> bool:
        """Call after each request. True if the group has machines that are now set aside."""
        self._requests += 1
        if len(group.counts) < 2 or (sample := self._sample(group)) is None:
            return False
        found = self._detector.observe(sample)
        for name, (cores, link, *_) in sample.paces.items():
            link = math.nan if link == 1 else link
            self._health.speeds.record(name, cores, link, sample.step_s, clock.now())
        self._health.held_up(job.key, found.reasons if found else {})
        if found is None:
            return False
        slow = found.reasons.keys()
        # A client that sends requests is expected to send as many again.
        steps_left = self._requests if job.is_request else job.steps_left
        ranks_left = self._possible_ranks(job, slow) / group.ranks
        pays = found.is_worth_leaving_out(ranks_left, steps_left, self._launch_s)
        self._name(job, found, pays)
        if pays:
            self._detector.left_out(found)
            least_s, now = _QUARANTINE_STEPS * found.healthy_step_s, clock.now()
            for name in sorted(slow):
                job.announce(
                    "set_aside", self._health.slowed(name, found.reasons[name], least_s, now)
                )
            self._named -= slow
        return pays

    def _sample(self, group: RankGroup) -> Sample | None:
        if self._meter is None:
            counts = {machine.name: count for machine, count in group.counts.items()}
            self._meter = PaceMeter(counts, group.placed.shares)
        meter = self._meter
        meter.add(group.last_reports, self._loads())
        if meter.seconds < _SAMPLE_S:
            return None
        self._meter = None
        return Sample(meter.seconds / meter.requests, meter.paces())

    def _loads(self) -> Counter[str]:
        """The ranks of all jobs that are at work, on each machine."""
        loads: Counter[str] = Counter()
        for claim in self._allocator.claims:
            if claim.state is not ClaimState.IDLE and not claim.borrowers:
                loads.update(claim.counts)
        return loads

    def _name(self, job: Job, found: Stragglers, pays: bool) -> None:
        for name in sorted(found.reasons.keys() - self._named):
            self._named.add(name)
            job.announce(
                "slow",
                f"{name} holds the others up: {found.reasons[name]}. A step takes "
                f"{found.step_s:.3g} s, and could take {found.healthy_step_s:.3g} s"
                + ("" if pays else ". It stays, since going on without it would gain too little"),
            )
