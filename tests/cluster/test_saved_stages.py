"""A simulation goes on from the state that it saved on the nodes' own disks."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace

from faultlab.rig.live_files import found_in
from qshard.cluster.protocol.options import Options
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Prepare
from tests.support.clusters import QUICK, descendant, said, small_problem
from tests.support.etcd import eventually


def simulate(cluster, run, ranks=2, min_ranks=None):
    problem, params = small_problem()
    request, heard = Prepare(params, queries=(Amplitudes(np.array([0, 5, 1023])),)), []
    options = Options(ranks=ranks, min_ranks=min_ranks or ranks, threads=1)
    result = cluster.client.simulate(run, problem, request, options, heard.append)
    return result.outcome.answers[0].amplitudes.tobytes(), heard


def test_a_spare_does_not_take_the_place_of_a_rank_that_was_killed(standing, arm):
    cluster = standing()
    cluster.start(0, 1, 2)
    whole, _ = simulate(cluster, "run")
    fault = arm("rank.request", "kill", rank=0)
    found, heard = simulate(cluster, "run")
    assert fault.firings and len(said(heard, "started")) == 2
    assert found == whole and not said(heard, "damaged")


def test_ranks_return_to_their_files_though_the_nodes_joined_in_another_order(standing):
    cluster = standing()
    cluster.start(0, slots=0)
    for index in 1, 2:
        cluster.start(index)
    whole, _ = simulate(cluster, "run")
    cluster.kill(1, 2)
    for index in 3, 2, 1:
        cluster.start(index)
    found, heard = simulate(cluster, "run")
    assert found == whole and not said(heard, "damaged")


def test_a_simulation_that_gets_more_machines_keeps_its_saved_stage(standing, arm):
    cluster = standing(timeouts=replace(QUICK, silence_s=600, pause_s=600, stall_s=600))
    cluster.start(0, 1)
    saving = arm("shard.writing", "pause", rank=0)
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(simulate, cluster, "run", 4, 2)
        rank = descendant(eventually(lambda: saving.firings)[0].pid)
        next_stage = arm("rank.request", "pause", rank=0)
        eventually(lambda: rank.status() == "stopped")
        rank.resume()
        eventually(lambda: next_stage.firings)
        cluster.start(2, 3)
        found, heard = running.result()
    assert said(heard, "started")[-1].startswith("4 ranks")
    assert not said(heard, "damaged") and found == simulate(cluster, "twin", 4, 2)[0]


def test_fewer_ranks_go_to_the_machines_that_have_the_files(standing):
    cluster = standing()
    cluster.start(0, 1, slots=2)
    for run, away in ("a", "n0"), ("b", "n1"):
        cluster.client.drain(away)
        whole, _ = simulate(cluster, run)
        cluster.client.lift(away)
        found, heard = simulate(cluster, run, ranks=1)
        assert found == whole and not said(heard, "damaged")


def test_another_rank_count_goes_on_from_the_saved_state(standing):
    cluster = standing()
    cluster.start(0, 1)
    whole, _ = simulate(cluster, "run")
    found, heard = simulate(cluster, "run", ranks=1)
    assert found == whole and not said(heard, "damaged")


def test_a_stage_that_ends_within_a_notice_outlives_the_machine(standing, arm):
    cluster = standing(timeouts=replace(QUICK, silence_s=600, pause_s=600, stall_s=600))
    cluster.start(0, 1)
    saving = arm("shard.writing", "pause", rank=0)
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(simulate, cluster, "run", 2, 1)
        rank = descendant(eventually(lambda: saving.firings)[0].pid)
        cluster.client.drain("n1")
        rank.resume()
        _, heard = running.result()
    assert not said(heard, "damaged")


@pytest.mark.parametrize("is_finished", [True, False])
def test_verify_repairs_a_simulation_as_far_as_it_had_got(standing, arm, is_finished):
    cluster = standing(timeouts=replace(QUICK, silence_s=600, pause_s=600, stall_s=600))
    cluster.start(0, slots=2)
    client, (whole, _) = cluster.client, simulate(cluster, "twin")
    saving = None if is_finished else arm("shard.writing", "pause", rank=0)
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(simulate, cluster, "run")
        if saving:
            rank = descendant(eventually(lambda: saving.firings)[0].pid)
            next_stage = arm("rank.request", "hang", rank=0)
            eventually(lambda: rank.status() == "stopped")
            rank.resume()
            eventually(lambda: next_stage.firings)
            client.stop("run")
        assert bool(running.exception()) != is_finished
    before = client.look_up("run")[1]
    found_in(cluster.folder, "nodes/n0/shards/run/*/*.shard")[0].unlink()
    assert client.verify("run").problems and client.verify("run", repair=True).repaired
    after = client.look_up("run")[1]
    assert (after.milestone, after.activity.state) == (before.milestone, before.activity.state)
    assert after.saved.state.digest == before.saved.state.digest
    found, heard = simulate(cluster, "run")
    assert found == whole and not said(heard, "damaged")
