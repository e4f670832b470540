"""Measuring a rank's links with the kernel's own counters, which cost the data path nothing."""

from collections import defaultdict
from functools import cached_property

import numpy as np

from qshard.arrays import Ints
from qshard.exchange.links import Links
from qshard.placement.costs import MOST_LINKS
from qshard.wire.tcp_info import TcpInfo, tcp_info

FIRST_EXTRA_CONNECTION = MOST_LINKS
"""From this number on, connections are those that a pair has only because it was found slow."""


class MeteredLinks(Links):
    """Links that say how long their sending took, and which peers were heard."""

    def traffic(self) -> Ints:
        """A row for each link: the peer, bytes sent, bytes received and microseconds of sending.

        The time leaves out most of the waiting for a peer that is late, or slow to read. It also
        leaves out extra connections: they run beside the others, and would multiply a pair's time.
        Any thread may ask.
        """
        with self._arrival:
            rows = [(key[0], *self._traffic_on(*key)) for key in list(self._links)]
            rows += [(peer, *traffic) for peer, traffic in self._closed_traffic.items()]
        return np.array(rows, np.int64).reshape(-1, 4)

    def silences(self) -> list[tuple[int, float]]:
        """List each link's peer and the seconds since data came from it. Any thread may ask."""
        return [(peer, c.since_data_ms / 1000) for peer, c in self._read_counters()]

    def lost_share(self) -> float:
        """The share of the segments sent so far that were lost."""
        counters = [each for _, each in self._read_counters()]
        lost = sum(each.segments_resent - each.segments_duplicated for each in counters)
        return max(0, lost) / max(1, sum(each.segments_sent for each in counters))

    def _read_counters(self) -> list[tuple[int, TcpInfo]]:
        with self._arrival:
            return [(link.peer, tcp_info(link.socket)) for link in list(self._links.values())]

    @cached_property
    def _closed_traffic(self) -> defaultdict[int, Ints]:
        """The traffic of closed links by peer, so that no total falls when a peer moves."""
        return defaultdict(lambda: np.zeros(3, np.int64))

    def _retire(self, peer: int, connection_number: int) -> None:
        self._closed_traffic[peer] += self._traffic_on(peer, connection_number)
        super()._retire(peer, connection_number)

    def _traffic_on(self, peer: int, connection_number: int) -> tuple[int, ...]:
        counters = tcp_info(self._links[peer, connection_number].socket)
        sending_us = counters.busy_us - counters.receiver_limited_us
        is_timed = connection_number < FIRST_EXTRA_CONNECTION
        return counters.bytes_acknowledged, counters.bytes_received, sending_us * is_timed
