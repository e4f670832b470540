"""The election of a cluster that lives in a bucket, on the virtual clock."""

from collections import Counter
from contextlib import contextmanager

import numpy as np
import pytest

from qshard.cluster.coordinator.election import Lease
from qshard.cluster.coordinator.store_election import StoreElection
from qshard.cluster.protocol.options import Options
from qshard.optimizers.settings import OptimizerSettings
from qshard.storage.register import Register
from qshard.storage.view import RunView
from tests.simulation.nodes import Cluster
from tests.simulation.scenario import FIRST_STORE_SEED, _isolated, simulate
from tests.simulation.test_cut_off_leader import NO_FAULTS, let_pass, said
from tests.simulation.users import User, _problem
from tests.simulation.world import World, on_one_core

LONGEST_GAP_S = 30


@contextmanager
def running(folder, nodes=8, step_s=None):
    """A cluster that has settled. With `step_s`, it trains on two ranks."""
    world = World(0)
    with on_one_core(), _isolated(world):
        cluster = Cluster(world, str(folder), 0, [1] * nodes, step_s or 1)
        for node in cluster.nodes:
            node.boot()
        user = User(cluster, NO_FAULTS, None, [], 0)
        settings = OptimizerSettings(), 10**6, "never", Options(ranks=2, min_ranks=2)
        if step_s:
            user._process.spawn(lambda: user.client.train("a", _problem(1), np.zeros(1), *settings))
        let_pass(world, 20)
        assert lease_of(cluster).reach == nodes
        world.lines.clear()
        yield world, cluster
    assert not world.problems


def lease_of(cluster):
    return Register(cluster.ledger.cluster_log("leader"), Lease).load()


def seated(cluster):
    hosts = [host for host, _ in lease_of(cluster).seats]
    return [node for node in cluster.nodes if node.host.address in hosts]


def commits_within(world, cluster, seconds):
    """Tell whether two more steps are committed, since one may have been on its way."""
    wanted = cluster.manifest_of("a").step + 2
    for _ in range(int(seconds)):
        let_pass(world, 1)
        if cluster.manifest_of("a").step >= wanted:
            return True
    return False


def replace(nodes):
    for node in nodes:
        node.replace()
        node.boot()


def test_no_promise_is_broken_in_a_store():
    outcomes = {seed: simulate(seed) for seed in range(FIRST_STORE_SEED, FIRST_STORE_SEED + 24)}
    assert not {seed: found.problems for seed, found in outcomes.items() if found.problems}
    counts = sum((found.counts for found in outcomes.values()), Counter())
    wanted = "write late", "write lost", "write repeated", "replace all", "stop store", "deletion"
    assert counts.keys() >= set(wanted)


@pytest.mark.parametrize("nodes", [1, 40, pytest.param(1000, marks=pytest.mark.slow)])
def test_a_cluster_at_rest_makes_under_five_requests_a_second(tmp_path, nodes):
    with running(tmp_path, nodes) as (world, cluster):
        before, term = cluster.store.requests, lease_of(cluster).term
        let_pass(world, 20)
        assert 20 < cluster.store.requests - before < 5 * 20
        assert lease_of(cluster).term == term and len(seated(cluster)) == min(nodes, 3)


@pytest.mark.parametrize("nodes", [2, 40, pytest.param(1000, marks=pytest.mark.slow)])
def test_a_run_goes_on_after_all_machines_are_replaced(tmp_path, nodes):
    with running(tmp_path, nodes, step_s=1) as (world, cluster):
        for _ in range(3):
            replace(cluster.nodes)
            assert commits_within(world, cluster, LONGEST_GAP_S)
        assert len(said(world, "leads in term")) == 3


def test_machines_are_replaced_one_by_one_and_then_half_at_once(tmp_path):
    with running(tmp_path, step_s=1) as (world, cluster):
        for node in cluster.nodes:
            replace([node])
            assert commits_within(world, cluster, LONGEST_GAP_S)
        let_pass(world, 20)
        others = [node for node in cluster.nodes if node not in seated(cluster)]
        for node in *seated(cluster), others[0]:
            node.replace()
        assert commits_within(world, cluster, LONGEST_GAP_S)


def test_coordinators_that_reach_only_the_store_give_way(tmp_path, monkeypatch):
    """The leader keeps its standbys. Otherwise it may appoint one of the others by chance."""
    with running(tmp_path, step_s=1) as (world, cluster):
        monkeypatch.setattr(StoreElection, "_appoint", lambda *_: None)
        cluster.cuts_spare_store = True
        for node in seated(cluster):
            node.host.is_cut_off = True
        assert commits_within(world, cluster, LONGEST_GAP_S)
        assert said(world, "gathers the nodes") and lease_of(cluster).reach == 5


def test_a_machine_that_reaches_only_the_store_deposes_nobody(tmp_path):
    with running(tmp_path) as (world, cluster):
        cluster.cuts_spare_store = True
        next(node for node in cluster.nodes if node not in seated(cluster)).host.is_cut_off = True
        let_pass(world, 100)
        assert said(world, "gathers the nodes") and not said(world, "leads in term")


def test_a_run_waits_for_a_store_that_is_down_for_longer_than_its_retries_last(tmp_path):
    with running(tmp_path, nodes=4, step_s=1) as (world, cluster):
        cluster.store.is_down = True
        let_pass(world, 1000)
        cluster.store.is_down = False
        assert commits_within(world, cluster, LONGEST_GAP_S)
        assert not said(world, "leads in term") and not said(world, "set aside")
        notices = RunView(cluster.ledger.run_log("a")).events()
        assert 1 <= sum("no answer" in notice.message for notice in notices) <= 3


def test_an_idle_leader_with_notice_stays_until_another_machines_ranks_have_moved(tmp_path):
    with running(tmp_path, step_s=100) as (world, cluster):
        while (leader := cluster.leader).servers:
            leader.restart_coordinator()
            let_pass(world, 10)
        world.lines.clear()
        for node in leader, next(node for node in cluster.nodes if node.servers):
            node.on_agent_end = node.halt
            node.give_notice(30)
            let_pass(world, 0.5)  # An idle node would end a heartbeat after its notice.
        let_pass(world, 20)
        assert said(world, "ranks moved") and said(world, "last one's ranks. No work is lost")
        assert not leader.processes
