"""Which machines hold a job up, and whether going on without them pays. Pure."""

import math
from collections.abc import Sequence
from statistics import median_low
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats
from qshard.cluster.coordinator.pace import Sample, median_of_others


class _Evidence(NamedTuple):
    """What shows a machine to be slow, and not merely disturbed for a moment."""

    slowness: float
    samples: int
    lost_s: float
    lost_steps: float
    counts_for_arithmetic: bool = True


_EVIDENCE = (
    _Evidence(3, 2, 1.5, 0.25),
    _Evidence(1.8, 4, 3, 0.5),
    _Evidence(1.8, 3, 0.6, 3, counts_for_arithmetic=False),
    _Evidence(1.3, 30, 10, 2),
)
"""Any one is enough. A machine must have cost the job both the seconds and the steps.

The third is for steps under a second. Other programs often take a core for that long."""
_TOLERANCE = np.array([[1.0], [1.2]])
"""TCP shares a congested network unevenly, so a link must be this much slower again."""
_PARTS = "arithmetic", "link"
_RECOVERED_SAMPLES = 3
_SPREADS, _FEWEST_FOR_A_SPREAD = 4, 8
"""Among so many machines or more, a slow one lies so many standard deviations from the median."""
_DEVIATION_PER_MEDIAN = 1.4826
_AVERAGED_SAMPLES = 30
_STANDARD_ERRORS = 5
"""Where links waver from sample to sample, a slow one is slow by so many errors of its mean."""
_DEVIATION_PER_CHANGE = math.sqrt(math.pi) / 2
_LEAST_GAIN = 0.1
"""The share of a step that is worth a notice, a new epoch, or a new start."""
_COST_OF_UNEVEN_RANKS = 1.35
"""Measured for 63 ranks against 64, whose shards are equal and need fewer remaps."""
_FORWARD_SHARE = 0.5
"""Of a step, at most. A machine that is new to the job first repeats a forward pass."""


class Straggler(NamedTuple):
    """A machine that has been slow for a while."""

    name: str
    part: str
    slowness: float
    delay: float
    """The share of that while in which the job would not have waited for another machine."""
    slow_for_s: float
    evidence: _Evidence

    @property
    def reason(self) -> str:
        return f"its {self.part} is {self.slowness:.1f} times slower than the others'"

    def lost_s(self, within_s: float = math.inf) -> float:
        """Compute how many of the latest seconds the delay has cost."""
        return self.delay * min(self.slow_for_s, within_s)

    def is_proven(self, healthy_step_s: float, caution: float) -> bool:
        least_s = max(self.evidence.lost_s, self.evidence.lost_steps * healthy_step_s)
        return self.lost_s() >= caution * least_s


class Replacement(NamedTuple):
    """Going on without the slowest of a job's stragglers."""

    step_s: float
    """With them."""
    after_s: float
    """Without them."""
    launch_s: float

    @classmethod
    def of(
        cls,
        healthy_s: float,
        delays: Sequence[float],
        count: int,
        ranks_left: float,
        launch_s: float,
    ) -> "Replacement":
        """Forecast a replacement of the first `count` machines.

        `ranks_left` is the share of the ranks that others could run.
        """
        after_s = healthy_s / (1 - max(delays[count:], default=0.0))
        if ranks_left < 1:
            after_s *= _COST_OF_UNEVEN_RANKS / ranks_left if ranks_left else math.inf
        return cls(healthy_s / (1 - delays[0]), after_s, launch_s)

    def pays_after_the_step(self, steps_left: float) -> bool:
        gain_s = self.step_s - self.after_s
        cost_s = self.launch_s + _FORWARD_SHARE * self.after_s
        return gain_s >= _LEAST_GAIN * self.step_s and gain_s * steps_left > cost_s

    def pays_at_once(self, share_done: float, steps_left: int, is_first: bool) -> bool:
        """Whether the step ends sooner if it is started again. A first has no state to repeat."""
        again_s = self.launch_s + self.after_s
        if not (is_first or self.pays_after_the_step(steps_left)):
            again_s += _FORWARD_SHARE * self.after_s
        return (1 - share_done) * self.step_s > (1 + _LEAST_GAIN) * again_s


class _Spell:
    """The samples of each part of each machine, since it turned as slow as `evidence` asks."""

    def __init__(self, evidence: _Evidence, machines: int) -> None:
        self.evidence, self.least = evidence, _TOLERANCE * math.sqrt(evidence.slowness)
        """Under that slowness a sample is not slow, nor a machine against the next slowest."""
        self._sums = np.zeros((7, 2, machines))

    def reorder(self, places: list[int]) -> None:
        self._sums = self._sums[..., places]

    def add(self, sample: Sample, usual_busy_s: Floats) -> None:
        count, better, timed_s, due_s, busy_s, others_s, seconds = self._sums
        is_timed, is_slow = ~np.isnan(sample.slowness), sample.slowness >= self.least
        count += is_slow
        better[:] = (better + is_timed) * ~is_slow
        timed_s += sample.busy_s * is_timed
        due_s += np.nan_to_num(sample.busy_s / sample.slowness)
        busy_s += sample.busy_s
        others_s[0] += usual_busy_s
        seconds[:] = np.maximum(seconds + sample.seconds, busy_s)  # A long pass counts at its end.
        is_over = (better >= _RECOVERED_SAMPLES) | (timed_s < self.least * due_s)
        self._sums[:, is_over | (count == 0)] = 0

    def slowness(self, link_deviation: float) -> Floats:
        """0 where the evidence is short. `link_deviation` is that of a sound link's logarithm."""
        count, _, timed_s, due_s, *_ = self._sums
        is_known = count >= self.evidence.samples
        is_known[0] &= self.evidence.counts_for_arithmetic
        found = np.divide(timed_s, due_s, out=np.zeros_like(due_s), where=is_known)
        by_chance = np.exp(_STANDARD_ERRORS * link_deviation / np.sqrt(count[1].clip(1)))
        found[1, found[1] < by_chance] = 0
        return np.where(found >= _TOLERANCE * self.evidence.slowness, found, 0.0)

    def delay_and_seconds(self, part: int, machine: int, excess: float) -> tuple[float, float]:
        """One with little to do may be slow and delay nobody."""
        busy_s, others_s, seconds = self._sums[4:, part, machine].tolist()
        return (busy_s - max(busy_s / excess, others_s)) / seconds, seconds


class StragglerDetector:
    """Follows the samples of one rank group."""

    def __init__(self, names: Sequence[str]) -> None:
        self._names = names
        self._spells = [_Spell(each, len(names)) for each in _EVIDENCE]
        self._means, self._counts = np.zeros((2, 2, len(names)))
        """Of the logarithm of each slowness, and the samples in them."""
        self._last_links = np.full(len(names), np.nan)
        self._link_changes, self._change_counts = np.zeros((2, len(names)))
        """The mean size of each link's changes between samples, as logarithms, and their number."""

    def reseat(self, names: Sequence[str]) -> None:
        """Go on with the same machines in another order."""
        place_of = {name: place for place, name in enumerate(self._names)}
        places, self._names = [place_of[name] for name in names], names
        for spell in self._spells:
            spell.reorder(places)
        links = self._last_links, self._link_changes, self._change_counts
        for figures in self._means, self._counts, *links:
            figures[...] = figures[..., places]

    def observe(self, sample: Sample) -> list[Straggler]:
        """The worst first. A machine is listed for each kind of evidence that it has given."""
        is_timed = ~np.isnan(sample.slowness)
        self._counts = np.minimum(self._counts + is_timed, _AVERAGED_SAMPLES)
        change = np.nan_to_num(np.log(sample.slowness) - self._means)
        self._means += change / np.maximum(self._counts, 1)
        usual_busy_s = median_of_others(sample.busy_s[0])
        for spell in self._spells:
            spell.add(sample, usual_busy_s)
        link_deviation = self._link_deviation_after(np.log(sample.slowness[1]))
        slowness = np.array([spell.slowness(link_deviation) for spell in self._spells])
        slowness[slowness < self._ordinary_limit()] = 0
        # Without the slow machines, the slowest of the others would set the pace.
        others = np.where(slowness.any(axis=0), 0.0, self._means * (self._counts > 1))
        next_slowest = np.exp(others.max(axis=1).clip(0))
        found = []
        for kind, part, machine in np.argwhere(slowness).tolist():
            spell, own = self._spells[kind], float(slowness[kind, part, machine])
            excess = own / float(next_slowest[part])
            delay, seconds = spell.delay_and_seconds(part, machine, excess)
            if excess >= spell.least[part, 0] and delay >= _LEAST_GAIN:
                name = self._names[machine]
                found.append(Straggler(name, _PARTS[part], own, delay, seconds, spell.evidence))
        return sorted(found, key=lambda each: -each.delay)

    def _link_deviation_after(self, links: Floats) -> float:
        """Take in a sample, and estimate how far most links waver. Lost packets make them."""
        changes = abs(links - self._last_links)
        np.copyto(self._last_links, links, where=~np.isnan(links))
        counts = np.minimum(self._change_counts + np.isfinite(changes), _AVERAGED_SAMPLES)
        excess = np.where(np.isfinite(changes), changes - self._link_changes, 0.0)
        self._link_changes += excess / np.maximum(counts, 1)
        self._change_counts, known = counts, self._link_changes[counts > 0]
        return _DEVIATION_PER_CHANGE * float(median_low(known.tolist() or [0.0]))

    def _ordinary_limit(self) -> Floats:
        """Find for each part the slowness up to which a machine is only the tail of the spread."""
        limits = np.ones((2, 1))
        for part, (means, counts) in enumerate(zip(self._means, self._counts, strict=True)):
            if len(known := means[counts > 0]) >= _FEWEST_FOR_A_SPREAD:
                deviation = _DEVIATION_PER_MEDIAN * np.median(abs(known - np.median(known)))
                limits[part] = math.exp(_SPREADS * deviation)
        return limits
