"""The cluster remembers which machines are slow, and gives jobs the others."""

import math

import numpy as np
import pytest

from qshard import codec
from qshard.cluster.coordinator.allocation import allocate
from qshard.cluster.coordinator.assignment import Offer
from qshard.cluster.coordinator.claim import Claim, Demand
from qshard.cluster.coordinator.election import Lease
from qshard.cluster.coordinator.machine_speeds import MachineSpeeds

HOUR_S = 3600


def left_idle(speeds, machines, ranks, now=0, claim=None):
    capacity = {f"node{index}": Offer(1, 1, 10) for index in range(machines)}
    claim = claim or Claim()
    claim.ask(Demand(ranks, 1, 1))
    allocate([claim], capacity, {}, {name: speeds.slowness(name, now) for name in capacity})
    return capacity.keys() - claim.counts.keys()


def test_a_new_leader_of_a_thousand_machines_leaves_the_slowest_idle():
    links, first = np.random.default_rng(0).uniform(0.7, 1.3, 1000), MachineSpeeds()
    links[:24:2] = np.linspace(1.5, 2.4, 12)
    for index, link in enumerate(links):
        first.record([f"node{index}"], [[1.0], [link]], 60, now=5000)
    stored, second = codec.encode(Lease(machines=first.stored(5000))), MachineSpeeds()
    assert len(stored) < 2500
    second.inherit(codec.decode(stored, Lease).machines, now=0)
    assert left_idle(second, 1000, 988) == {f"node{index}" for index in range(0, 24, 2)}


def test_a_machine_that_was_slow_once_gets_another_chance():
    speeds = MachineSpeeds()
    speeds.record(["node0"], [[5.0], [math.nan]], 60, now=0)
    assert left_idle(speeds, 5, 4, now=HOUR_S) == {"node0"}
    assert left_idle(speeds, 5, 4, now=10 * HOUR_S) == {"node4"}


@pytest.mark.parametrize(("slowness", "idle"), [(1.3, "node4"), (1.6, "node1")])
def test_new_ranks_stay_on_a_job_s_machines_unless_one_is_much_slower(slowness, idle):
    speeds, claim = MachineSpeeds(), Claim()
    assert left_idle(speeds, 5, 4, claim=claim) == {"node4"}
    speeds.record(["node1"], [[slowness], [1.0]], 60, now=0)
    assert left_idle(speeds, 5, 4, claim=claim) == {idle}


def test_a_job_without_traffic_or_a_short_disturbance_changes_little():
    speeds = MachineSpeeds()
    speeds.record(["node0"], [[1.0], [3.0]], 300, now=0)
    speeds.record(["node0"], [[4.0], [math.nan]], 3, now=0)
    assert speeds.of("node0", 0) == pytest.approx((1.0, 3.0), rel=0.02)
