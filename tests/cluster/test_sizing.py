"""The ranks that a job gets when the forecast chooses, and machines have been lost."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from qshard.cluster.coordinator.election import Election
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.coordinator.sizing import Sizer
from qshard.cluster.coordinator.speeds import ClusterSpeeds
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.options import DEFAULTS
from qshard.state.layout import Shape
from qshard.wire.cluster_file import Timeouts

STEP_S = {1: 1.0, 2: 1.2, 3: 1.0, 4: 0.6}
"""As on a slow network, where two ranks are worse than both one and four."""


class Node:
    def __init__(self, name, zone):
        self.zone = zone
        self.name, self.hello = name, SimpleNamespace(slots=1, cores=1, instance=name)
        self.heartbeat = SimpleNamespace(memory_bytes=1 << 30)


class SlowNetwork(Sizer):
    async def _place(self, job, machines, forecast, ranks, *_):
        return orders.Placed(0, b"", ranks, 1, 1, 1, None, None, (), seconds=STEP_S[ranks])


class PlannedForEight(Sizer):
    """A large state, whose step is longer on 5 ranks than on 4, and on 9 than on 8."""

    async def _place(self, job, machines, forecast, ranks, *_):
        seconds = {4: 20, 5: 23, 7: 15, 8: 10, 9: 22, 16: 10.4, 32: 5}[ranks] * forecast
        shape = Shape(30, True, 3)
        return orders.Placed(0, b"", ranks, 1, 1, 1 << 30, shape, None, (), seconds=seconds)


def sized(job, machines, kind=SlowNetwork, zones=1):
    nodes = [Node(f"n{index}", str(index % zones)) for index in range(machines)]
    membership = SimpleNamespace(
        machines={node.name: node for node in nodes},
        having=lambda state: nodes * (state == "ready"),
        quiet_s=1000,
    )
    settings = SimpleNamespace(private=False, cluster=SimpleNamespace(timeouts=Timeouts()))
    sizer = kind(settings, membership, NodeHealth(1), ClusterSpeeds(Election()))
    return asyncio.run(sizer.for_cluster(job))


def test_a_job_without_a_number_of_ranks_stays_in_one_zone():
    chosen = sized(Job("a", replace(DEFAULTS, ranks=None, ranks_by_forecast=True)), 8, zones=2)
    assert chosen.demand.ranks == 4 and "one zone" in chosen.notice[1]
    assert sized(Job("a", replace(DEFAULTS, ranks=4)), 4, zones=2).demand.ranks == 4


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


@pytest.mark.parametrize(
    ("asked", "least", "machines", "taken"),
    [
        (8, 1, 5, 4),
        (8, 5, 5, 5),
        (8, 1, 7, 7),
        (5, 1, 5, 5),
        (None, 1, 9, 8),
        (None, 1, 16, 16),
        (9, 1, 9, 9),
    ],
)
def test_ranks_that_would_clearly_lengthen_a_step_stay_idle(asked, least, machines, taken):
    options = replace(DEFAULTS, ranks=asked, min_ranks=least, ranks_by_forecast=False)
    sizing = sized(job := Job("a", options), machines, PlannedForEight)
    assert sizing.demand.ranks == taken
    assert ("is forecast" in str(sizing.notice)) == (taken < machines or taken == 9)
    assert sized(job, 8, PlannedForEight).demand.ranks == min(asked or 8, 8)


def test_a_run_on_several_times_its_planned_ranks_is_told_how_to_plan_for_them():
    notices = [
        sized(Job("a", replace(DEFAULTS, ranks=n)), n, PlannedForEight).notice for n in (8, 32)
    ]
    assert notices[0] is None and "plan for 8 ranks" in notices[1][1]
