"""A ledger that outlasts a coordinator's network, as a shared folder on another one does."""

from contextlib import contextmanager
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest

from qshard.cluster.coordinator.membership import Membership
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.protocol.options import Options
from qshard.optimizers.settings import OptimizerSettings
from qshard.rank.requests import Evaluate
from qshard.wire.cluster_file import Timeouts
from tests.simulation import nodes
from tests.simulation.etcd import Line
from tests.simulation.scenario import _isolated
from tests.simulation.users import User, _problem
from tests.simulation.world import World

NO_FAULTS = SimpleNamespace(meddle_with_reply=lambda call: None)


class UncutLine(Line):
    def __init__(self, process, store, write):
        host = SimpleNamespace(is_cut_off=False)
        super().__init__(SimpleNamespace(world=process.world, host=host), store, write)


@contextmanager
def training(folder, monkeypatch, step_s, is_request=False, coordinators=3, line=UncutLine):
    """Coordinators with no ranks, and five workers, well into a run or a request."""
    monkeypatch.setattr(nodes, "Line", line)
    world = World(0)
    with _isolated(world):
        cluster = nodes.Cluster(world, str(folder), coordinators, [0] * 3 + [1] * 5, step_s)
        for node in cluster.nodes:
            node.boot()
        user = User(cluster, NO_FAULTS, None, [], 0)
        settings = OptimizerSettings(), 10**6, "never", Options(ranks=2, min_ranks=2)

        def submit():
            if is_request:
                user.client.session(_problem(1), settings[-1]).request(Evaluate(np.zeros(1)))
            else:
                user.client.train("a", _problem(1), np.zeros(1), *settings)

        user._process.spawn(submit)
        let_pass(world, 30 + 0.4 * step_s)
        # The first two workers to join get the ranks. Only tests with standbys name them.
        assert said(world, "2 ranks started on " + "n3, n4" * (coordinators > 1))
        world.lines.clear()
        yield world, cluster
    assert not world.problems


def let_pass(world, seconds):
    world.run_until(lambda: False, world.now + seconds)


def said(world, words):
    return [line for line in world.lines if words in line]


@pytest.mark.parametrize("step_s", [0.3, 100])
def test_a_standby_takes_over_before_the_leader_gives_a_machine_up(tmp_path, monkeypatch, step_s):
    with training(tmp_path, monkeypatch, step_s) as (world, cluster):
        cluster.leader.host.is_cut_off = True
        let_pass(world, Timeouts().silence_s - 1)
        assert len(said(world, "leads in term")) == 1
        let_pass(world, 200)
        assert len(said(world, "leads in term")) == 1
        assert said(world, "No work is lost") and not said(world, "is lost:")


def test_a_leader_outlasts_a_cut_that_is_shorter_than_its_lease(tmp_path, monkeypatch):
    with training(tmp_path, monkeypatch, 100) as (world, cluster):
        for _ in range(10):
            cluster.leader.host.is_cut_off = True
            let_pass(world, Timeouts().lease_s - 1.1 * Timeouts().heartbeat_s)
            cluster.leader.host.reconnect()
            let_pass(world, 4.03)
        assert not said(world, "leads in term")


@pytest.mark.parametrize("sign", ["most machines", "the ledger"])
def test_a_leader_that_is_cut_off_does_not_count_that_against_a_machine(
    tmp_path, monkeypatch, sign
):
    """No standby takes over, so the leader loses every worker. Missing `sign` must excuse them."""
    counted, line = [], Line if sign == "the ledger" else UncutLine
    if sign == "the ledger":
        monkeypatch.setattr(Membership, "_are_most_overdue", lambda _, but: False)
    monkeypatch.setattr(NodeHealth, "_strike", lambda _, *strike: counted.append(strike))
    with training(tmp_path, monkeypatch, 3, coordinators=1, line=line) as (world, cluster):
        host = cluster.leader.host
        for _ in range(5):
            world.lines.clear()
            host.is_cut_off = True
            let_pass(world, 20)
            host.reconnect()
            let_pass(world, 10)
            assert said(world, "the machine is lost (silent") and said(world, "ranks started")
            assert not counted


def test_idle_nodes_do_not_depose_the_leader_of_a_long_request(tmp_path, monkeypatch):
    with training(tmp_path, monkeypatch, 1000, is_request=True) as (world, cluster):
        (host := cluster.leader.host).is_cut_off = True
        let_pass(world, Timeouts().silence_s - 1.1 * Timeouts().heartbeat_s)
        host.reconnect()
        let_pass(world, 10)
        assert not said(world, "leads in term")


def test_with_halved_heartbeats_only_a_dead_machine_is_lost_and_as_soon(tmp_path, monkeypatch):
    monkeypatch.setattr("qshard.cluster.coordinator.main._MOST_TOLD_AT_ONCE", 4)
    with training(tmp_path, monkeypatch, 0.3) as (world, cluster):
        machine, heard_at = cluster.leader._main._leading[0].machines["n4"], set()
        for _ in range(120):
            let_pass(world, 0.5)
            heard_at.add(machine.heartbeat_at)
        assert np.median(np.diff(sorted(heard_at))) == pytest.approx(2, abs=0.1)
        assert not said(world, "is lost:") and not said(world, "leads in term")
        cluster.nodes[4].host.is_cut_off = True
        let_pass(world, Timeouts().silence_s + 0.1)
        assert len(said(world, "is lost:")) == 1


@pytest.mark.parametrize(("outage_s", "is_lost"), [(20, False), (50, True)])
def test_silence_s_alone_decides_which_outage_ends_a_short_step(
    tmp_path, monkeypatch, outage_s, is_lost
):
    patient = partial(nodes.ClusterFile, timeouts=Timeouts(silence_s=30))
    monkeypatch.setattr(nodes, "ClusterFile", patient)
    with training(tmp_path, monkeypatch, 0.3) as (world, cluster):
        cluster.nodes[3].host.is_cut_off = True
        let_pass(world, outage_s)
        cluster.nodes[3].host.reconnect()
        let_pass(world, 60)
        assert not said(world, "no rank made progress")
        assert bool(said(world, "ranks started")) == bool(said(world, "n3 is lost")) == is_lost
