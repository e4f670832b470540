"""A cluster measures its own speeds once, remembers them, and chooses the ranks by them."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.coordinator.election import Lease
from qshard.cluster.protocol.options import Options
from qshard.forecast.measured import speeds_at
from qshard.forecast.speed_problem import speed_problem
from qshard.storage.backends import open_ledger
from qshard.storage.register import Register
from tests.support.clusters import ADAM, fingerprint, said, steps_in
from tests.support.etcd import eventually

SLOW_CORES = 0.05


@cache
def problem():
    found = speed_problem(20)
    return found, np.linspace(0.1, 1, len(found.circuit.parameters))


def train(cluster, run):
    return list(cluster.client.train(run, *problem(), ADAM, 2, "never", Options(threads=1)))


def change_lease(cluster, **fields):
    """While no coordinator runs. It returns the lease as it was."""
    register = Register(open_ledger(cluster.file).cluster_log("leader"), Lease)
    lease = register.load()
    register.store(replace(lease, **fields))
    return lease


def restart(cluster, **fields):
    cluster.kill(0, 1)
    lease = change_lease(cluster, **fields)
    cluster.start(0, 1, cores=1)
    return lease


def test_speeds_are_measured_once_and_steer_the_ranks_but_no_bit(standing):
    cluster = standing()
    cluster.start(0, 1, cores=1)
    first = train(cluster, "first")
    assert len(said(first, "measured")) == len(said(first, "started")) == 1
    assert not said(train(cluster, "second"), "measured")

    for gbit_s, ranks in (0.001, 1), (100, 2):
        lease = restart(cluster, speeds=speeds_at(gbit_s, SLOW_CORES))
        events = train(cluster, f"on-{ranks}")
        assert lease.speeds.core_speed > 0 and not said(events, "measured")
        assert [each.active_ranks for each in steps_in(events)] == [ranks, ranks]
        assert fingerprint(cluster.client, f"on-{ranks}") == fingerprint(cluster.client, "first")

    restart(cluster, speeds=speeds_at(0.001), measured_at=lease.measured_at - 7200)
    assert said(train(cluster, "later"), "measured")


@pytest.mark.parametrize(
    ("point", "action"),
    [("rank.request", "kill"), *(("stream.halfway", each) for each in ("kill", "pause", "hang"))],
)
@pytest.mark.impatient("stall_s")
def test_a_rank_that_fails_in_the_probe_costs_only_time(standing, arm, point, action):
    cluster = standing()
    cluster.start(0, 1, cores=1)
    fault = arm(point, action, request="probe", rank=1)
    events = train(cluster, "hit")
    assert len(fault.firings) == len(said(events, "failed")) == len(said(events, "measured")) == 1
    train(cluster, "spared")
    assert fingerprint(cluster.client, "hit") == fingerprint(cluster.client, "spared")


def test_measuring_needs_no_point_at_which_the_circuit_is_defined(standing):
    cluster = standing()
    cluster.start(0, 1, cores=1)
    gates = "".join(f"ry(asin(2 * t)) q[{k}]; cx q[{k}], q[{(k + 1) % 23}];" for k in range(23))
    text = f'OPENQASM 3.0; include "stdgates.inc"; input float t; qubit[23] q; {gates}'
    inputs = qshard.parse_qasm(text), qshard.PauliSum.from_terms([(1.0, "Z1")]), [0.0]
    found = qshard.evaluate(*inputs, cluster=cluster.path, ranks=2, storage="full", threads=1)
    assert found.energy == pytest.approx(1, abs=1e-10, rel=0)
    leases = open_ledger(cluster.file).cluster_log("leader")
    eventually(lambda: Register(leases, Lease).load().speeds)  # The next renewal stores them.
