"""A node that gets SIGTERM, or is drained, leaves within its notice."""

import signal
from unittest.mock import Mock

import psutil
import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.admin import standing as admin
from tests.support.clusters import (
    QUICK,
    assert_matches_reference_run,
    descendant,
    hold,
    said,
    steps_in,
    train,
)
from tests.support.etcd import eventually

PATIENT = replace(QUICK, silence_s=600, pause_s=600, stall_s=600)
A_DAY_S = 86400


@pytest.fixture
def held_in_step(standing, arm):
    """Start a run on n0 and n1, and return when n1's rank stands still in the second step."""

    def start(notice_s):
        fault = arm("rank.request", "pause", node="n1", step=2)
        cluster = standing(timeouts=PATIENT)
        cluster.start(0, 1, notice_s=notice_s)
        events = train(cluster.client, "a", 3, ranks=2)
        return cluster, events, descendant(eventually(lambda: fault.firings)[0].pid)

    return start


def give_notice(cluster, to_every_process=False):
    children = psutil.Process(cluster.nodes[1].pid).children(recursive=True)
    for process in [*(children if to_every_process else []), cluster.nodes[1]]:
        process.terminate()
    eventually(lambda: cluster.client.cluster_status().nodes[1].leaving)


@pytest.mark.parametrize("to_every_process", [False, True])
def test_a_node_finishes_its_step_and_an_idle_one_leaves_at_once(held_in_step, to_every_process):
    cluster, events, rank = held_in_step(A_DAY_S)
    give_notice(cluster, to_every_process)
    rank.resume()
    seen = list(events)
    assert cluster.nodes.pop(1).wait(60) == 0
    assert [step.active_ranks for step in steps_in(seen)] == [2, 2, 1] and not said(seen, "failed")
    assert_matches_reference_run(cluster.client, "a", seen, planned_ranks=2)
    cluster.nodes[0].terminate()
    assert cluster.nodes.pop(0).wait(60) == 0


@pytest.mark.parametrize("how", ["signal", "two signals", "drain"])
def test_a_step_that_outlasts_the_notice_starts_again(held_in_step, how):
    cluster, events, _ = held_in_step(A_DAY_S if how == "two signals" else 1)
    if how == "drain":
        qshard.cluster_drain("n1", cluster.path, timeout=60)
    else:
        if how == "two signals":
            give_notice(cluster)
        cluster.nodes[1].send_signal(signal.SIGTERM)
        assert cluster.nodes.pop(1).wait(60) == 0
    seen = list(events)
    assert [step.active_ranks for step in steps_in(seen)] == [2, 1, 1]
    assert_matches_reference_run(cluster.client, "a", seen, planned_ranks=2)


def test_cluster_down_gives_no_notice_to_nodes_that_it_can_only_signal(held_in_step, monkeypatch):
    cluster, _, _ = held_in_step(A_DAY_S)
    monkeypatch.setattr(admin, "dial", Mock(side_effect=TimeoutError))
    with pytest.raises(qshard.QshardError, match="not every coordinator could be reached"):
        admin.cluster_down(cluster.path)
    assert [cluster.nodes.pop(index).wait(60) for index in (0, 1)] == [0, 0]


def test_two_signals_that_come_together_end_a_node_quietly(standing, capfd):
    cluster = standing()
    cluster.start(0, slots=0)
    hold(node := cluster.nodes.pop(0))
    for number in signal.SIGTERM, signal.SIGINT, signal.SIGCONT:
        node.send_signal(number)
    assert node.wait(60) == 0 and "Traceback" not in capfd.readouterr().err
