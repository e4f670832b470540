"""A cut link shows as one before the leader could take it for a stall or a lost machine."""

import asyncio
from unittest.mock import Mock

import pytest

from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.node import rank_loop
from qshard.cluster.protocol import orders
from qshard.exchange import links
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts


def link_limit_s(monkeypatch, timeouts):
    """Return how long a rank waits for a silent link."""
    setup, mesh = Mock(), Mock(side_effect=InterruptedError)
    setup.launch.first_rank = 0
    setup.settings.cluster.timeouts = timeouts
    monkeypatch.setattr(rank_loop, "Mesh", mesh)
    monkeypatch.setattr(rank_loop.Rank, "_begin_epoch", Mock())
    with pytest.raises(InterruptedError):
        rank_loop.Rank(setup, 0)._start(Mock(), Mock())
    monitor = Mock(silence_s=mesh.call_args.kwargs["silence_s"], machines=2, step_began=0.0)
    return links._silence_timeout_s(monitor, 0.0)


def stall_limit_s(monkeypatch, timeouts, peers_by_rank):
    """Return how long the leader bears with idle ranks that wait for these peers, one a machine."""
    now = Mock(return_value=0.0)
    monkeypatch.setattr(clock, "now", now)

    def machine(rank, peers):
        heartbeat = orders.Heartbeat(jobs={"a": orders.JobActivity(waits=((rank, peers),))})
        return Machine(orders.Hello(f"n{rank}", "", 0, 1, 1, {}, heartbeat), Mock(silent_s=0.0))

    machines = [machine(*each) for each in enumerate(peers_by_rank)]

    async def tick(seconds):
        now.return_value += seconds
        for each in machines:
            each.heard_at = each.heartbeat_at = now()

    placed, round_ = orders.Placed(0, b"", 2, 1, 1, 1, None, None, ()), Round(machines, "a")
    group = RankGroup("a", dict.fromkeys(machines, 1), placed, Membership(timeouts), timeouts)
    round_.wait = tick
    with pytest.raises(Failure, match="no rank made progress"):
        asyncio.run(group.finish(round_))
    return now()


@pytest.mark.parametrize(
    ("silence_s", "stall_s", "link_s"), [(8, 8, 7), (60, 8, 59), (8, 60, 7), (60, 30, 59)]
)
def test_a_cut_link_shows_first_and_a_hung_rank_after_stall_s(
    monkeypatch, silence_s, stall_s, link_s
):
    """Both ends of a cut link wait for each other, as in an outage that is to be outlasted."""
    timeouts = Timeouts(silence_s=silence_s, stall_s=stall_s)
    assert link_limit_s(monkeypatch, timeouts) == link_s < silence_s
    waiting_s = stall_limit_s(monkeypatch, timeouts, [(1,), (0,)])
    assert link_s < max(silence_s, stall_s) <= waiting_s <= max(silence_s, stall_s) + 1
    assert stall_limit_s(monkeypatch, timeouts, [(1,), ()]) == stall_s
