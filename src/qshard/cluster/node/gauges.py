"""How a machine's ranks measure their speed while they work, and their job server reads it."""

import mmap
import random
import threading
import time
from collections.abc import Callable, Sequence

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.cluster.protocol.gauge import (
    QUICKEST_S_PER_BYTE,
    SAMPLE_S,
    STEPS_PER_DOUBLING,
    Gauge,
    Totals,
)
from qshard.cluster.protocol.peer_figures import MOST_PEERS, pack_figures
from qshard.exchange.metered_links import MeteredLinks
from qshard.rank.due_work import DueWork
from qshard.rank.progress import Timeline

_FEWEST_BYTES = 1 << 17
"""Less traffic measures latency, unless it has taken half of a sample."""
_LEAST_WRITE_INTERVAL_S = 0.1


class Gauges:
    """Memory that the ranks of one launch share with their job server.

    `counts` has the ranks of each machine of the roster, and `slots` those of this one.
    """

    def __init__(self, counts: Sequence[int], slots: int) -> None:
        self._machine_of = np.repeat(np.arange(len(counts)), counts)
        self._totals = _shared(slots, len(Totals._fields))
        self._links = _shared(slots, 2, len(counts))
        """To each machine: bytes, and the seconds that they took."""
        self._reported = np.zeros((2, len(counts)))
        self._launched_at = self._read_at = time.monotonic()
        self._gauge: Gauge | None = None
        self._rng = random.Random()
        self.stopped_s = 0.0
        """The job server adds to it."""

    def write(self, slot: int, timeline: Timeline, work: DueWork, links: MeteredLinks) -> None:
        """In the rank."""
        peers, *counters = links.traffic().T
        to, machines = self._machine_of[peers], self._links.shape[2]
        rows = np.array([np.bincount(to, each, machines) for each in counters], float)
        rows[:, self._machine_of[timeline.rank]] = 0
        sent, received, microseconds = rows
        age_s, exchange_s = time.monotonic() - self._launched_at, timeline.now().exchange_s
        self._links[slot] = sent, microseconds / 1e6
        self._totals[slot] = Totals(
            age_s,
            timeline.requests,
            *work.spent_and_due_s(timeline.passes.copy()),
            exchange_s,
            microseconds.sum() / 1e6,
            sent.sum() * len(self._totals),
            received.sum() * len(self._totals),
        )

    def read(self, pid: int, interval_s: float = SAMPLE_S) -> Gauge | None:
        """The latest sample. It takes a new one if the last is about as old as the interval."""
        if time.monotonic() - self._read_at >= 0.9 * interval_s:
            self._read_at, links = time.monotonic(), self._links.sum(axis=0)
            sent, seconds = links - self._reported
            is_timed = (sent >= _FEWEST_BYTES) | ((sent > 0) & (seconds >= SAMPLE_S / 2))
            is_timed &= seconds > 0
            timed = choose_links(np.flatnonzero(is_timed), self._rng)
            self._reported[:, is_timed] = links[:, is_timed]
            times = pack_link_times(timed, seconds[timed] / sent[timed])
            totals = Totals(*self._totals.mean(axis=0).tolist())
            self._gauge = Gauge(pid, totals, times, self.stopped_s)
        return self._gauge


class GaugeWriter:
    """Calls `write` a few times in each sample, and at the end of a request that is not tiny."""

    def __init__(self, write: Callable[[], None]) -> None:
        self._write, self._lock, self._written_at = write, threading.Lock(), 0.0

    def keep_writing(self) -> None:
        while True:
            time.sleep(SAMPLE_S / 3)
            self.write_if_due()

    def write_if_due(self) -> None:
        with self._lock:
            if time.monotonic() - self._written_at >= _LEAST_WRITE_INTERVAL_S:
                self._written_at = time.monotonic()
                self._write()


def choose_links(timed: Ints, rng: random.Random) -> Ints:
    """Draw as many of these peers as a gauge has room for. Their median is that of all, nearly."""
    return timed[sorted(rng.sample(range(len(timed)), min(len(timed), MOST_PEERS)))]


def pack_link_times(peers: Ints, seconds_per_byte: Floats) -> bytes:
    doublings = np.log2(seconds_per_byte / QUICKEST_S_PER_BYTE)
    return pack_figures(peers, np.rint(STEPS_PER_DOUBLING * doublings).clip(1, 255))


def _shared(*shape: int) -> Floats:
    return np.frombuffer(mmap.mmap(-1, 8 * int(np.prod(shape)))).reshape(shape)
