"""What ranks tell each other about their links: how many each can serve, and which pairs are slow.

One slow path holds up a whole remap, and a path is mostly slow for each flow and not in all. So a
slow pair gets more flows.
"""

from collections.abc import Sequence

import numpy as np

from qshard.arrays import Ints
from qshard.placement.costs import most_links

_SLOW_SHARE = 0.4
"""Of the rate that a quarter of the rank's pairs exceed."""
_LEAST_BYTES, _LEAST_US = 256 << 10, 50_000
"""Less sending says nothing about a path, and costs a step nothing."""
_MOST_STEPS_BETWEEN = 32


class LinkSurvey:
    """The findings so far, and when the next are due. All but `slow_peers` is alike on all ranks.

    A pair stays slow for the epoch, since its flows then share the link and none shows its rate.
    """

    def __init__(self) -> None:
        self.most_links = most_links(threads=1)
        self.slow_peers: list[int] = []
        self.has_news = False
        """Whether a large exchange has run since the last survey."""
        self._last_step, self._interval = 0, 1

    def is_due_at(self, step: int) -> bool:
        return self.has_news and step >= self._last_step + self._interval

    def report(self, threads: int, traffic: Ints, steps: int) -> bytes:
        """Name the peers that have turned out slow, from each rank's bytes and sending time."""
        sent, sending_us = traffic.T
        peers = np.setdiff1d(np.flatnonzero(sent >= _LEAST_BYTES), np.array(self.slow_peers, int))
        rates = sent[peers] / np.maximum(sending_us[peers], 1)
        usual = np.quantile(rates, 0.75) if len(peers) else 0
        is_slow = (rates < _SLOW_SHARE * usual) & (sending_us[peers] >= _LEAST_US * steps)
        new = peers[is_slow][rates[is_slow].argsort()]
        room = max(0, -(-len(traffic) // 3) - len(self.slow_peers))
        return np.array([threads, *new[:room]], np.int32).tobytes()

    def steps_since(self, step: int) -> int:
        return min(max(1, step - self._last_step), self._interval)

    def take(self, reports: Sequence[bytes], rank: int, step: int) -> None:
        """Take in all ranks' reports. A pair is slow if either end says so."""
        rows = [np.frombuffer(report, np.int32).tolist() for report in reports]
        self.most_links = most_links(min(row[0] for row in rows))
        naming = [peer for peer, row in enumerate(rows) if rank in row[1:]]
        self.slow_peers = sorted({*self.slow_peers, *rows[rank][1:], *naming})
        is_settled = all(len(row) == 1 for row in rows) and step > self._last_step > 0
        self._interval = min(2 * self._interval, _MOST_STEPS_BETWEEN) if is_settled else 1
        self._last_step, self.has_news = step, False
