"""The ranks that a job gets when the forecast chooses, and machines have been lost."""

import asyncio
from types import SimpleNamespace

from msgspec.structs import replace

from qshard.cluster.coordinator.election import Election
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.coordinator.sizing import Sizer
from qshard.cluster.coordinator.speeds import ClusterSpeeds
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.options import DEFAULTS
from qshard.wire.cluster_file import Timeouts

STEP_S = {1: 1.0, 2: 1.2, 3: 1.0, 4: 0.6}
"""As on a slow network, where two ranks are worse than both one and four."""


class Node:
    def __init__(self, name):
        self.name, self.hello = name, SimpleNamespace(slots=1, cores=1, instance=name)
        self.heartbeat = SimpleNamespace(memory_bytes=1 << 30)


class SlowNetwork(Sizer):
    async def _place(self, job, machines, forecast, ranks, *_):
        return orders.Placed(0, b"", ranks, 1, 1, 1, None, None, (), seconds=STEP_S[ranks])


def sized(job, machines):
    nodes = [Node(f"n{index}") for index in range(machines)]
    membership = SimpleNamespace(having=lambda state: nodes * (state == "ready"), quiet_s=1000)
    settings = SimpleNamespace(private=False, cluster=SimpleNamespace(timeouts=Timeouts()))
    sizer = SlowNetwork(settings, membership, NodeHealth(1), ClusterSpeeds(Election()))
    return asyncio.run(sizer.for_cluster(job))


def test_a_new_leader_does_not_settle_a_run_on_the_machines_that_are_left():
    options = replace(DEFAULTS, ranks=None, ranks_by_forecast=True)
    assert sized(Job("new", options), 2).assignment.is_enough
    inherited = Job("a", options)
    inherited.has_started, inherited.most_wanted = True, 4
    for machines in 2, 3:
        short = sized(inherited, machines)
        assert not short.assignment.is_enough and short.most_ranks == 4
        assert short.notice[0] == "degraded"
    assert sized(inherited, 4).demand.ranks == 4
