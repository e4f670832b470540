"""From what each rank measured to the cluster's speeds."""

from statistics import median

import pytest

from qshard.forecast.hardware import SMALL_MESSAGE_BYTES
from qshard.forecast.measured import RankProbe, Speeds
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
