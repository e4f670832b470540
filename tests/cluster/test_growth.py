"""A run takes a machine that has become usable, whenever that happened."""

import resource
from contextlib import suppress

import psutil
import pytest
from msgspec.structs import replace

from qshard.wire.cluster_file import Timeouts
from tests.support.clusters import (
    ENDLESS,
    LENIENT,
    QUICK,
    descendant,
    role,
    said,
    train,
    until,
    until_step,
)
from tests.support.etcd import eventually


def assert_grows(client, ranks):
    eventually(lambda: len(client.status("a").ranks) == ranks)


def test_a_node_that_met_a_limit_is_taken_back_when_it_is_started_without(standing):
    cluster = standing()
    cluster.start(0, 1)
    until_step(train(cluster.client, "first", 1, ranks=2, min_ranks=2))
    role(cluster.nodes[1], "node.fork_server").rlimit(resource.RLIMIT_FSIZE, (100, 100))
    seen = until_step(train(cluster.client, "a", ENDLESS, ranks=2, save_state=1), active_ranks=1)
    assert "ulimit -f" in said(seen, "failed")[0]
    cluster.kill(1)
    cluster.start(1)
    assert_grows(cluster.client, 2)


@pytest.mark.parametrize("nodes", [1, 2], ids=["refused", "short"])
@pytest.mark.parametrize("remedy", ["time", "resume", "lift"])
def test_a_mended_folder_is_tried_again(standing, nodes, remedy):
    wait_s = 1.5 if remedy == "time" else 1000
    cluster = standing(timeouts=replace(LENIENT, set_aside_s=wait_s, refuse_s=wait_s))
    cluster.start(*range(nodes))
    events = train(cluster.client, "a", ENDLESS, ranks=nodes, save_state=1)
    until_step(events, active_ranks=nodes)
    last, limit = cluster.nodes[nodes - 1], resource.getrlimit(resource.RLIMIT_FSIZE)
    server = role(last, "node.fork_server")
    server.rlimit(resource.RLIMIT_FSIZE, (100, limit[1]))
    descendant(cluster.client.status("a").ranks[-1].pid).parent().kill()
    until(events, lambda each: "ulimit -f" in getattr(each, "message", ""))
    for each in server, *role(last, "node.agent").children(recursive=True):
        with suppress(psutil.NoSuchProcess):
            each.rlimit(resource.RLIMIT_FSIZE, limit)
    step = cluster.client.status("a").step
    if remedy != "time":
        getattr(cluster.client, remedy)("a" if remedy == "resume" else f"n{nodes - 1}")
    eventually(lambda: (now := cluster.client.status("a")).step > step and len(now.ranks) == nodes)


def test_a_machine_that_comes_while_a_run_is_sized_is_taken(standing, arm):
    cluster = standing(timeouts=replace(QUICK, silence_s=600))
    cluster.start(0, 1, 2)
    until(train(cluster.client, "first", 1, ranks=3, min_ranks=3), lambda e: said([e], "ended"))
    cluster.client.drain("n2")
    placing = arm("job_server.placing", "pause")
    train(cluster.client, "a", ENDLESS, ranks="all", threads=2)
    server = descendant(eventually(lambda: placing.firings)[0].pid)
    eventually(lambda: server.status() == "stopped")
    cluster.client.lift("n2")
    server.resume()
    assert_grows(cluster.client, 3)


def test_heartbeats_are_never_so_rare_that_a_healthy_machine_seems_silent():
    for given in Timeouts(heartbeat_s=10), Timeouts(silence_s=0.9), Timeouts(lease_s=1):
        assert 2 * given.heartbeat_s <= min(given.silence_s, given.lease_s)
    assert Timeouts(heartbeat_s=2).heartbeat_s == 2
