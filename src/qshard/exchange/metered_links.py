"""Measuring a rank's links with the kernel's own counters, which cost the data path nothing."""

from collections import defaultdict
from functools import cached_property

import numpy as np

from qshard.arrays import Ints
from qshard.exchange.links import Link, Links
from qshard.wire.tcp_info import TcpInfo, tcp_info


class MeteredLinks(Links):
    """Links that say how long their sending took, and which peers were heard."""

    def traffic(self) -> Ints:
        """A row for each link: the peer, bytes sent, bytes received and microseconds of sending.

        The time leaves out most of the waiting for a peer that is late, or slow to read.
        Any thread may ask.
        """
        with self._arrival:
            rows = [(peer, *_traffic_in(counters)) for peer, counters in self._read_counters()]
            rows += [(peer, *traffic) for peer, traffic in self._closed_traffic.items()]
        return np.array(rows, np.int64).reshape(-1, 4)

    def silences(self) -> list[tuple[int, float]]:
        """For each link, the peer and the seconds since data came from it. Any thread may ask."""
        return [(peer, c.since_data_ms / 1000) for peer, c in self._read_counters()]

    def lost_share(self) -> float:
        """Of the segments that were sent so far."""
        counters = [each for _, each in self._read_counters()]
        lost = sum(each.segments_resent - each.segments_duplicated for each in counters)
        return max(0, lost) / max(1, sum(each.segments_sent for each in counters))

    def _read_counters(self) -> list[tuple[int, TcpInfo]]:
        with self._arrival:
            return [(link.peer, tcp_info(link.socket)) for link in list(self._links.values())]

    @cached_property
    def _closed_traffic(self) -> defaultdict[int, Ints]:
        """By peer, so that no total falls when a peer moves."""
        return defaultdict(lambda: np.zeros(3, np.int64))

    def _retire(self, link: Link) -> None:
        self._closed_traffic[link.peer] += _traffic_in(tcp_info(link.socket))
        super()._retire(link)


def _traffic_in(counters: TcpInfo) -> tuple[int, ...]:
    sending_us = counters.busy_us - counters.receiver_limited_us
    return counters.bytes_acknowledged, counters.bytes_received, sending_us
