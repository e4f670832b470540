"""From what each rank measured to the cluster's speeds."""

from statistics import median

import pytest

from qshard.forecast.hardware import SMALL_MESSAGE_BYTES, Hardware
from qshard.forecast.measured import RankProbe, Speeds, few_peers_slowdown
from qshard.placement.costs import NETWORK_EFFICIENCY


def row(machine, large_s, small_s):
    return RankProbe(machine, 1, 1, 1e9, large_s, 1, 1e-5, 1e-4, 1e8, small_s)


@pytest.mark.parametrize(("pick", "seconds"), [(median, 10), (max, 40)])
def test_one_stalled_link_counts_only_for_the_slowest_rank(pick, seconds):
    rows = [row(rank // 2, 40 if rank in (0, 7) else 10, 1) for rank in range(8)]
    speeds = Speeds.of(rows, 1, pick)
    assert speeds.network_bytes_per_s * NETWORK_EFFICIENCY == pytest.approx(2e9 / seconds)
    assert speeds.link_s_per_message == 0


def test_what_small_messages_take_beyond_their_bytes_is_charged_to_each():
    speeds = Speeds.of([row(0, 10, 3), row(1, 10, 3)], 1, max)
    assert speeds.link_s_per_message == pytest.approx(2 / (1e8 / SMALL_MESSAGE_BYTES))


@pytest.mark.parametrize(
    ("changes", "limit_bytes"),
    [
        ({}, pytest.approx(0.015 * 1e8 / NETWORK_EFFICIENCY, abs=1)),
        ({"lost_share": 0.001}, None),
        ({"round_s": 1}, None),
        ({"round_trip_s": 0.08}, None),
    ],
)
def test_only_a_slow_and_short_network_that_loses_packets_is_limited(changes, limit_bytes):
    rows = [row(machine, 10, 1)._replace(**{"lost_share": 0.02} | changes) for machine in (0, 1)]
    assert Speeds.of(rows, 1, median).applied_to(Hardware()).costs.in_flight_bytes == limit_bytes


@pytest.mark.parametrize(("bytes_per_s", "growth"), [(0, 0), (1e8, 0), (1.5e8, 0.5), (9e8, 1)])
def test_larger_machines_may_have_quicker_links(bytes_per_s, growth):
    rows = [row(machine, 10, 1) for machine in range(4)]
    rows[:2] = (own._replace(threads=2, bytes_per_s_among_largest=bytes_per_s) for own in rows[:2])
    assert Speeds.of(rows, 1, median).link_growth == pytest.approx(growth)


@pytest.mark.parametrize(("sent", "seconds", "slowdown"), [(1e8, 3, 3), (1e8, 0.5, 1), (0, 0, 1)])
def test_rounds_with_few_peers_are_compared_with_the_all_to_all(sent, seconds, slowdown):
    rows = [
        row(k // 2, 10, 1)._replace(few_peers_bytes=sent, few_peers_s=seconds) for k in range(16)
    ]
    assert few_peers_slowdown(rows, Speeds.of(rows, 1, max)) == pytest.approx(slowdown)
