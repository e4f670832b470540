"""Models of machines at work, which give the gauges that their heartbeats would carry."""

import random

import numpy as np

from qshard.cluster.coordinator.pace import PaceMeter
from qshard.cluster.coordinator.stragglers import StragglerDetector
from qshard.cluster.node.gauges import choose_links, pack_link_times
from qshard.cluster.protocol.gauge import Gauge, Totals

USUAL_BYTES_PER_S = 80e6
_LINKS_IN_FLIGHT, _TICKS = 8, 5


class Watch:
    """The leader's meter and detector, fed a second at a time. Machines are n0, n1 and so on."""

    def __init__(self, machines, step_s=10, loads=None):
        self.meter = PaceMeter(machines, longest_gap_s=5)
        self.detector = StragglerDetector([f"n{index}" for index in range(machines)])
        self.seconds, self.step_s = 0, step_s
        self.blamed = {}
        """By name: the second in which it was first proven slow, and the straggler."""
        self._rng = random.Random(0)
        self._totals = np.zeros((machines, len(Totals._fields)))
        self._loads = np.ones(machines) if loads is None else np.array(loads, float)

    def second(self, passes_s=0, due_s=0, sent=None, sending_s=None, exchange_s=None, requests=0):
        """`sent` and `sending_s` are from each machine to each. The rest is waiting by default."""
        machines = len(self._loads)
        sent, sending_s = np.zeros((2, machines, machines)) if sent is None else (sent, sending_s)
        exchange_s = np.clip(1 - np.array(passes_s), 0, 1) if exchange_s is None else exchange_s
        columns = 1, requests, passes_s, due_s, exchange_s, sending_s.sum(axis=1)
        for index, each in enumerate([*columns, sent.sum(axis=1), sent.sum(axis=0)]):
            self._totals[:, index] += each
        gauges = []
        for own, totals in enumerate(self._totals.tolist()):
            timed = choose_links(np.flatnonzero(sent[own]), self._rng)
            times = pack_link_times(timed, sending_s[own, timed] / sent[own, timed])
            gauges.append(Gauge(1, Totals(*totals), times))
        self.seconds += 1
        for each in self.detector.observe(self.meter.sample(gauges, self._loads)):
            if each.is_proven(self.step_s, caution=1):
                self.blamed.setdefault(each.name, (self.seconds, each))

    def remap(self, rates, pair_bytes, pair_rates=np.inf, noise=None):
        """All to all, in the order of the real exchange. A link is shared among its connections.

        `rates` has each machine's, where the usual is 1. It returns the seconds that it took.
        """
        machines, began = len(rates), self.seconds
        own = np.arange(machines)[:, None]
        peers = own ^ np.arange(machines)
        pair_bytes, pair_rates = (np.broadcast_to(e, peers.shape) for e in (pair_bytes, pair_rates))
        left = np.maximum(pair_bytes, pair_bytes.T)[own, peers] * (peers != own)
        while left.any():
            sent, sending_s = np.zeros((2, machines, machines))
            now = USUAL_BYTES_PER_S * rates * (noise() if noise else 1)
            for _ in range(_TICKS):
                is_ready = (left > 0) & ((left > 0).cumsum(1, np.int16) <= _LINKS_IN_FLIGHT)
                a, job = np.nonzero(is_ready)
                a, job = (each[is_ready[a ^ job, job]] for each in (a, job))
                b, share = a ^ job, now / np.bincount(a, minlength=machines).clip(1)
                rate = np.minimum(np.minimum(share[a], share[b]), pair_rates[a, b])
                moved = np.minimum(left[a, job], rate / _TICKS)
                left[a, job] -= moved
                sent[a, b] += moved * (pair_bytes[a, b] > 0)
                sending_s[a, b] += moved / rate * (pair_bytes[a, b] > 0)
            self.second(sent=sent, sending_s=sending_s)
        return self.seconds - began
