"""How quickly each machine computes and sends, compared with the others, from heartbeats. Pure."""

import math
from collections import Counter
from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.cluster.protocol.gauge import STEPS_PER_DOUBLING, Gauge, Totals
from qshard.cluster.protocol.peer_figures import (
    LARGEST_FIGURE,
    MOST_PEERS,
    PeerFigures,
    unpack_figures,
)
from qshard.placement.costs import CORE_S_PER_BYTE

_LEAST_BUSY_S = 0.02
"""In a sample."""
_LEAST_TRANSFER_S = 0.1
"""In a request. Below this, the time is mostly that of delayed acknowledgements, 40 ms each."""
_SKEW_WITHIN_PHASES = 0.1
"""Of the arithmetic: how far apart even equal machines reach their exchanges."""
_MOST_SKEW = 0.2
"""Of the time in exchange. With less, skew cannot make one direction of a link look slow."""
_MOST_UNEVENNESS = 0.15
"""A machine whose ranks were given so much more or less to do is always late or early."""
_EXPLAINS_ITS_LINKS = 2.0
"""A machine whose links are this slow says nothing about those at their other ends."""
_LEAST_RUNNING = 0.05
_LOST_PER_STOP = 0.5
"""A stopped rank's sockets go on sending and receiving, so not all of that time is lost."""
_SLOW_PAIR, _SLOW_PAIR_SAMPLES = 4.0, 8
"""A pair is slow if its link is so much slower than either end's others, so often in a row."""
_NO_GAUGE = Gauge(0, Totals(*[0.0] * len(Totals._fields)), b"")


class Sample(NamedTuple):
    """About a second of a job. Columns are machines, and two rows are arithmetic and link."""

    seconds: Floats
    slowness: Floats
    """A machine's time for the same work, where the others take 1. NaN where it did not show."""
    busy_s: Floats
    """In passes that have ended and in moving bytes, and waiting for its link at most."""


class PaceMeter:
    """Turns the gauges of one rank group into samples.

    Each machine is compared with the latest that the others showed, since they are idle while
    they wait for a slow one. A gauge that comes after more than `longest_gap_s` is no sample.
    Links between `zones` say nothing of the machines at their ends.
    """

    def __init__(self, machines: int, longest_gap_s: float, zones: Sequence[str] = ()) -> None:
        self._zones = np.unique(zones or [""] * machines, return_inverse=True)[1]
        self._longest_gap_s = longest_gap_s
        self._totals = np.zeros((machines, len(Totals._fields)))
        self._stopped_s = np.zeros(machines)
        self._usual_passes = np.full(machines, np.nan)
        self._usual_links = np.full((2, 2, machines), np.nan)
        """Outwards and inwards: the time for a byte on one connection, and all bytes a second."""
        self._slow_links: Counter[int] = Counter()
        """How often in a row each was slow. A link is sender * machines + receiver."""
        self._pair_slowness: dict[int, float] = {}

    @property
    def slow_pairs(self) -> dict[tuple[int, int], float]:
        """Two machines whose link to each other is slow though their others are not."""
        pairs = self._pair_slowness.items()
        return {divmod(link, len(self._totals)): slowness for link, slowness in pairs}

    def sample(
        self, gauges: Sequence[Gauge | None], loads: Floats, burdens: Sequence[float] = ()
    ) -> Sample:
        """`loads` counts the ranks of all jobs on each machine. `burdens` are the group's."""
        added, stopped_s, times = self._news_in(gauges)
        seconds, requests, passes_s, due_s, exchange_s, sending_s, *moved = added.T
        # Ranks share a machine's cores and link, so more of them excuse a longer time.
        crowding = np.maximum(1.0, loads / median_of_others(loads))
        arithmetic = self._arithmetic(passes_s, due_s) / crowding
        transfer_s = np.minimum(exchange_s, sending_s)
        out, in_ = self._links(times, _ratio(np.array(moved), seconds), crowding)
        # Data waits for a machine that is late, so its link looks slow inwards and quick outwards.
        # An early machine's looks the reverse. Only a slow link is slow both ways.
        waiting = _ratio(exchange_s, seconds)
        skew = abs(waiting - median_of_others(waiting)) + _SKEW_WITHIN_PHASES * (1 - waiting)
        is_in_step = skew <= _MOST_SKEW * waiting
        if burdens:  # On crowded cores the late ones are as long in exchange, which hides the skew.
            usual = np.median(burdens)
            is_in_step &= abs(np.array(burdens) - usual) < _MOST_UNEVENNESS * usual
        link = np.where(is_in_step, np.fmax(out, in_), np.minimum(out, in_))
        link[transfer_s < np.maximum(_LEAST_BUSY_S, _LEAST_TRANSFER_S * (requests - 1))] = np.nan
        # Slow cores also pack, encrypt and send slowly, which no pass shows.
        moving_due_s = CORE_S_PER_BYTE * np.mean(moved, axis=0) / loads
        moving_s = np.minimum(exchange_s, np.nan_to_num(self._usual_passes) * moving_due_s)
        # The link waits for that work about as often as it fills the time in exchange.
        cores_s = passes_s + moving_s * np.nan_to_num(_ratio(moving_s, exchange_s))
        # A rank that is stopped again and again may finish each short pass between two stops.
        if stopped_s.any():
            running = np.clip(1 - np.nan_to_num(_ratio(stopped_s, seconds)), _LEAST_RUNNING, 1)
            slowness = median_of_others(running) / running
            stutters = slowness > 1
            arithmetic[stutters] = np.fmax(arithmetic, slowness)[stutters]
            cores_s[stutters] = np.maximum(cores_s, _LOST_PER_STOP * stopped_s)[stutters]
        return Sample(seconds, np.array([arithmetic, link]), np.array([cores_s, transfer_s]))

    def _news_in(self, gauges: Sequence[Gauge | None]) -> tuple[Floats, Floats, PeerFigures]:
        """Return what the totals and the stopped times have gained, and the links timed since."""
        known = [gauge or _NO_GAUGE for gauge in gauges]
        totals = np.fromiter(chain.from_iterable([gauge.totals for gauge in known]), float)
        totals = totals.reshape(self._totals.shape)
        stopped_s = np.array([gauge.stopped_s for gauge in known])
        is_new = totals[:, 0] > self._totals[:, 0]
        is_sample = is_new & (totals[:, 0] - self._totals[:, 0] <= self._longest_gap_s)
        added = np.where(is_sample[:, None], totals - self._totals, 0.0)
        added_stopped_s = np.where(is_new, stopped_s - self._stopped_s, 0.0)
        self._totals[is_new], self._stopped_s[is_new] = totals[is_new], stopped_s[is_new]
        counted = zip(known, is_sample.tolist(), strict=True)
        times = unpack_figures([gauge.link_times if counts else b"" for gauge, counts in counted])
        is_near = self._zones[times[0]] == self._zones[times[1]]
        return added, added_stopped_s, PeerFigures(*(each[is_near] for each in times))

    def _arithmetic(self, passes_s: Floats, due_s: Floats) -> Floats:
        per_due = _ratio(passes_s, due_s)
        np.copyto(self._usual_passes, per_due, where=per_due > 0)
        per_due[passes_s < _LEAST_BUSY_S] = np.nan
        return per_due / median_of_others(self._usual_passes)

    def _links(self, times: PeerFigures, bytes_per_s: Floats, crowding: Floats) -> Floats:
        """A row for each direction. A machine is as slow as most of its links, of two at least."""
        slowness = np.empty_like(bytes_per_s)
        senders, receivers, steps = times
        for way, (own, other) in enumerate([(senders, receivers), (receivers, senders)]):
            usual, middle = self._usual_links[way], _middle_times(own, steps, len(crowding))
            latest = np.where(np.isnan(middle), usual[0], middle)
            is_slow = middle > _EXPLAINS_ITS_LINKS * median_of_others(latest)
            if is_slow.any():
                is_fair = ~is_slow[other]
                fair = _middle_times(own[is_fair], steps[is_fair], len(crowding))
                middle = np.where(is_slow, fair, middle)
            np.copyto(usual, [middle, bytes_per_s[way]], where=~np.isnan(middle))
            # One that had more to move divided its link among more connections.
            load = np.fmax(crowding, _ratio(bytes_per_s[way], median_of_others(usual[1])))
            slowness[way] = middle / median_of_others(usual[0]) / load
        self._count_slow_pairs(times)
        return slowness

    def _count_slow_pairs(self, times: PeerFigures) -> None:
        senders, receivers, steps = times
        (outwards, inwards), machines = self._usual_links[:, 0], len(self._totals)
        usual = np.maximum(outwards[senders], inwards[receivers])
        slowness = np.exp2(steps / STEPS_PER_DOUBLING) / usual
        links, is_slow = senders * machines + receivers, slowness >= _SLOW_PAIR
        watched = np.fromiter(self._slow_links, np.int64)
        for link in watched[np.isin(watched, links[~is_slow], assume_unique=True)].tolist():
            del self._slow_links[link]
            self._pair_slowness.pop(link, None)
        slow = dict(zip(links[is_slow].tolist(), slowness[is_slow].tolist(), strict=True))
        for link in slow:  # It moves to the end, and so is forgotten last.
            self._slow_links[link] = self._slow_links.pop(link, 0) + 1
        for link, found in slow.items():
            sender, receiver = divmod(link, machines)
            samples = min(self._slow_links[link], self._slow_links[receiver * machines + sender])
            if samples >= _SLOW_PAIR_SAMPLES and sender < receiver:
                self._pair_slowness[link] = found
        for link in list(self._slow_links)[: -MOST_PEERS * machines]:
            del self._slow_links[link]
            self._pair_slowness.pop(link, None)


def _middle_times(owners: Ints, steps: Ints, machines: int) -> Floats:
    """Return the median of each machine's timed links. Of two in the middle, the quicker."""
    counts, span = np.bincount(owners, minlength=machines), LARGEST_FIGURE + 1
    in_order = np.sort((owners * span + steps).astype(np.int32))
    places = (np.cumsum(counts) - counts + (counts - 1) // 2)[counts >= 2]
    middle = np.full(machines, np.nan)
    middle[counts >= 2] = np.exp2(in_order[places] % span / STEPS_PER_DOUBLING)
    return middle


def _ratio(values: Floats, references: Floats) -> Floats:
    """NaN where the reference is 0."""
    unknown = np.full(values.shape, np.nan)
    ratios: Floats = np.divide(values, references, out=unknown, where=references > 0)
    return ratios


def median_of_others(values: Floats) -> Floats:
    """Find the median of the other values, for each value.

    Of two in the middle it takes the larger, which accuses fewer machines. NaN stands for an
    unknown value, and is the answer unless most are known.
    """
    known = np.sort(values[~np.isnan(values)])
    if 2 * len(known) <= len(values) or len(known) < 2:
        return np.full(len(values), math.nan)
    lower, upper = known[(len(known) - 1) // 2 :][:2]
    medians: Floats = np.where(values <= lower, upper, lower)
    return medians
