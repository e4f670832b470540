"""How long a rank waits for a silent link, given the cluster's timeouts."""

from unittest.mock import Mock

import pytest

from qshard.cluster.node import rank_loop
from qshard.exchange import links
from qshard.wire.cluster_file import Timeouts


@pytest.mark.parametrize(
    ("silence_s", "stall_s", "limit_s"), [(8, 8, 7), (60, 8, 59), (8, 60, 7), (60, 30, 59)]
)
def test_a_cut_link_shows_before_it_could_be_taken_for_a_stall_or_a_lost_machine(
    monkeypatch, silence_s, stall_s, limit_s
):
    setup, mesh = Mock(), Mock(side_effect=InterruptedError)
    setup.launch.first_rank = 0
    setup.settings.cluster.timeouts = Timeouts(silence_s=silence_s, stall_s=stall_s)
    monkeypatch.setattr(rank_loop, "Mesh", mesh)
    monkeypatch.setattr(rank_loop.Rank, "_begin_epoch", Mock())
    with pytest.raises(InterruptedError):
        rank_loop.Rank(setup, 0)._start(Mock(), Mock())
    monitor = Mock(silence_s=mesh.call_args.kwargs["silence_s"], machines=2, step_began=0.0)
    assert links._silence_timeout_s(monitor, 0.0) == limit_s
