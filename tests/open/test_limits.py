"""Open bugs that need long stretches, many angles, little memory or a fleet that keeps changing."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import qshard
from qshard.cluster.client import Client
from qshard.cluster.protocol.options import Options
from qshard.forecast.memory import MACHINE_BYTES
from qshard.model.problem import Problem
from qshard.rank.requests import Evaluate
from tests.open.marks import expect, open_bug
from tests.open.scenes import small_scene, submit
from tests.support.clusters import ENDLESS, StoreCluster, descendant, train, until_step
from tests.support.etcd import eventually
from tests.support.evolutions import neel
from tests.support.minio import Minio

MIB = 1 << 20


@open_bug("jobs-too-large-job-blocks-queue-under-churn")
def test_a_job_that_cannot_fit_lets_others_pass_while_a_node_keeps_restarting(tmp_path):
    with small_scene(tmp_path, workers=3) as scene:
        for second in range(0, 120, 4):
            scene.cluster.nodes[-1].restart_agent()
            if second == 4:
                scene.begin(lambda client: submit(client, "large", 50))
            if second == 8:
                small = scene.begin(lambda client: until_step(submit(client, "small", 1, steps=1)))
            scene.wait(4)
        has_passed = small.done()
        scene.finish(small)
    expect(has_passed)


def private_bytes(pid):
    """Count the memory that a process shares with no other, and that no file holds."""
    maps = descendant(pid).memory_maps()
    return sum(each.private_dirty for each in maps if not each.path.startswith("/"))


def ranks_and_their_reserve(client):
    (node,) = client.cluster_status().nodes
    return sum(map(private_bytes, node.rank_pids)), node.reserved_bytes - MACHINE_BYTES


@open_bug("limits-many-angles-kill-admitted-ranks")
def test_ranks_with_many_angles_stay_within_their_reserve(arm):
    builder = qshard.CircuitBuilder(10)
    for gate in range(15_000):
        builder.ry(builder.parameter(), gate % 10).cz(gate % 10, (gate + 3) % 10)
    problem = Problem(builder.build(), qshard.PauliSum.from_terms([(1.0, "Z0 X4")]))
    with Client() as client:
        session = client.session(problem, Options(ranks=4, threads=1))
        session.request(Evaluate(np.cos(np.arange(15_000.0)), True))
        used, reserved = ranks_and_their_reserve(client)
    expect(used <= reserved, (used // MIB, reserved // MIB))


@open_bug("limits-bucket-save-kills-admitted-ranks")
def test_ranks_that_save_to_a_bucket_stay_within_what_is_kept_for_them(tmp_path, arm):
    limit = 600 * MIB
    with Minio(tmp_path) as server:
        cluster = StoreCluster(tmp_path, server.new_url())
        try:
            cluster.start(0, slots=8, memory_bytes=limit)
            until_step(train(cluster.client, "a", ENDLESS, save_state=1, ranks=8), step=2)
            used, reserved = ranks_and_their_reserve(cluster.client)
            kept_back = limit - cluster.client.cluster_status().nodes[0].memory_bytes
        finally:
            cluster.close()
    expect(used <= reserved + kept_back, (used // MIB, reserved // MIB, kept_back // MIB))


@open_bug("limits-long-stretch-fills-memory")
def test_a_rank_s_memory_does_not_grow_with_the_length_of_a_stretch(tmp_path, arm):
    def after_a_stretch(time):
        ending = arm("rank.report", "pause", step=1, run=(run := str(tmp_path / f"{time}")))
        with ThreadPoolExecutor(1) as pool:
            given = neel(4), qshard.hubbard(4, u=4.0), [time]
            call = pool.submit(qshard.evolve, *given, run=run, ranks=1, threads=1)
            (firing,) = eventually(lambda: ending.firings)
            used = private_bytes(firing.pid)
            descendant(firing.pid).resume()
            call.result()
        return used

    qshard.evolve(neel(4), qshard.hubbard(4, u=4.0), [1.0], ranks=1, threads=1)  # It compiles.
    grown = after_a_stretch(250.0) - after_a_stretch(4.0)
    expect(grown < 8 * MIB, grown // MIB)
