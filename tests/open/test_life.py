"""Open bugs in how runs begin, wait, stop and go on."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import qshard
from qshard.cluster.protocol.options import Options
from qshard.rank.requests import Prepare
from tests.examples.test_slurm_script import start  # noqa: F401
from tests.open.marks import expect, expect_no_error, open_bug
from tests.open.scenes import small_scene, submit
from tests.simulation.test_cut_off_leader import said
from tests.simulation.users import _problem
from tests.support.clusters import ENDLESS, train, until_step
from tests.support.etcd import eventually
from tests.support.evolutions import neel, spin_on

BOTH_SLOTS = Options(ranks=2, min_ranks=2)
CHAIN = qshard.hubbard(4, u=2.0)
DYING_PROGRAM = """
import os, sys, qshard
spins = qshard.heisenberg(4)
qshard.evolve(
    qshard.CircuitBuilder(4).x(1).build(), spins, range(1, 40), cluster=sys.argv[1],
    on_step=lambda _: os._exit(9),
)
"""


def opened(client):
    return client.proposer("own", _problem(1), b"", BOTH_SLOTS, {})


def ask(program, step):
    return program.answers(step, np.full(1, float(step)), False)


@open_bug("record-stop-misses-open-run")
def test_a_stop_reaches_a_program_whose_idle_ranks_have_ended(tmp_path):
    def program(client):
        with opened(client) as own:
            ask(own, 1)
            scene.world.sleep(100)
            client.stop("own")
            return ask(own, 2)

    with small_scene(tmp_path) as scene:
        outcome = scene.begin(program)
        scene.wait(200)
    expect(error := outcome.exception(0), "the program got a further step")
    assert "was stopped" in str(error)


@open_bug("record-open-run-stopped-by-nobody")
def test_a_point_that_comes_during_the_last_audit_is_answered(tmp_path):
    def program(client):
        with opened(client) as first:
            ask(first, 1)
            scene.world.sleep(100)
            with opened(client) as second:
                ask(second, 2)
            ask(first, 3)
            scene.world.lines.clear()
            while not said(scene.world, "for an audit"):
                scene.world.sleep(0.05)
            ask(first, 4)

    with small_scene(tmp_path) as scene, expect_no_error("was stopped"):
        scene.do(program)


@open_bug("record-idle-open-run-keeps-a-run-waiting")
def test_a_program_s_idle_ranks_give_way_to_a_training(tmp_path):
    def program(client):
        with opened(client) as own:
            ask(own, 1)
            began = scene.world.now
            until_step(submit(client, "other", 2, steps=1))
            return scene.world.now - began

    with small_scene(tmp_path) as scene:
        waited_s = scene.do(program)
    expect(waited_s < 30, f"{waited_s:.0f} virtual seconds")


@open_bug("record-earlier-simulate-undoes-a-stop")
def test_a_stop_ends_every_command_that_waits_for_a_simulation(tmp_path):
    def simulate(client):
        return client.simulate("waiting", _problem(2), Prepare(np.zeros(1)), BOTH_SLOTS)

    with small_scene(tmp_path) as scene:
        scene.do(lambda client: until_step(submit(client, "ahead", 2, priority=1)))
        for _ in range(2):
            scene.begin(simulate)
            scene.wait(5)
        assert "waiting" in scene.do(lambda client: client.cluster_status()).queue
        scene.do(lambda client: client.stop("waiting"))
        scene.wait(5)
        queue = scene.do(lambda client: client.cluster_status()).queue
    expect("waiting" not in queue, queue)


@pytest.fixture
def one_node(standing):
    def make(slots):
        cluster = standing()
        cluster.start(0, slots=slots)
        return cluster, {"cluster": cluster.path, "ranks": 1, "threads": 1}

    return make


@open_bug("clients-killed-program-leaves-its-unnamed-run")
def test_an_evolution_without_a_run_ends_with_its_program(one_node):
    cluster, _ = one_node(1)
    assert subprocess.run([sys.executable, "-c", DYING_PROGRAM, cluster.path]).returncode == 9
    eventually(lambda: not cluster.client.cluster_status().queue)
    left = cluster.client.cluster_status(with_runs=True).jobs
    expect(all(each.state != "done" for each in left), left)


@open_bug("operator-spectrum-detach-waits")
def test_a_detached_spectrum_joins_the_queue_of_a_full_cluster(one_node):
    cluster, where = one_node(1)
    (ground,) = qshard.exact(CHAIN, run="ground", **where)
    until_step(train(cluster.client, "ahead", ENDLESS, ranks=1, priority=1))
    with ThreadPoolExecutor(1) as pool:
        call = pool.submit(qshard.spectrum, ground, spin_on(0), run="s", detach=True, **where)
        eventually(lambda: len(cluster.client.cluster_status().jobs) > 1 or call.done())
        queued = [each.run for each in cluster.client.cluster_status().jobs]
        cluster.client.stop("ahead")
        call.result()
    expect("s" in queued, queued)


@open_bug("record-clear-fails-a-run-that-awaits-a-repair")
def test_stopping_a_repair_fails_no_run_that_waits_for_it(one_node, arm):
    cluster, where = one_node(2)
    source = qshard.evolve(neel(4), CHAIN, [1.0], run="source", **where)
    min(cluster.folder.glob("**/source/*/*.shard")).unlink()
    repair = arm("rank.request", "hang", run="source")
    qshard.evolve(source.state, CHAIN, [1.0], run="reader", detach=True, **where)
    eventually(lambda: repair.firings)
    cluster.client.stop("source")  # As `cluster clear` begins, with the last job.
    eventually(lambda: "reader" not in cluster.client.cluster_status().queue)
    status = cluster.client.status("reader")
    expect(status.state != "failed", status.message)


@open_bug("clients-open-run-replans-for-the-present-ranks")
def test_a_program_keeps_its_bits_through_a_replan_on_fewer_ranks(tmp_path, cluster):
    builder = qshard.CircuitBuilder(12)
    for qubit in 0, 3, 4, 7, 9, 10:
        builder.x(qubit)
    for first in 0, 1, 0, 1:
        angle = builder.parameter()
        for qubit in range(first, 11, 2):  # The two factors differ in their last bit.
            builder.rxx(0.7 * angle, qubit, qubit + 1).ryy(0.1 * 7 * angle, qubit, qubit + 1)
    circuit = builder.build()
    terms = [(1 + k / 8, f"{p}{k} {p}{(k + 1) % 12}") for k in range(12) for p in "XYZ"]
    ring, small = qshard.PauliSum.from_terms(terms), np.sin(np.arange(1.0, 5.0))

    def last_gradient(run, ranks, points):
        where = {"run": tmp_path / run, "ranks": ranks, "threads": 1, "cluster": cluster}
        with qshard.open_run(circuit, ring, **where) as objective:
            return [objective.value_and_gradient(each)[1].tobytes() for each in points][-1]

    points = small, 1e7 * small, 2 * small
    wanted = last_gradient("twin", 4, points)
    last_gradient("moved", 4, points[:1])
    expect(last_gradient("moved", 1, points) == wanted)


@open_bug("operator-slurm-edited-file-ends-the-job")
def test_a_batch_job_takes_a_cluster_file_that_an_editor_has_replaced(start, tmp_path):  # noqa: F811
    assert start(0).wait() == 7
    file = tmp_path / "qshard-runs" / "cluster.toml"
    (draft := file.with_name("draft")).write_text(file.read_text() + "# edited\n")
    draft.replace(file)
    expect(start(1, '"a"').wait() == 7)


@open_bug("private-cluster-needs-its-first-folder")
def test_a_connection_outlives_the_folder_in_which_it_started(tmp_path, monkeypatch):
    builder = qshard.CircuitBuilder(6)
    circuit = builder.ry(builder.parameter(), 0).cx(0, 1).build()
    operator = qshard.PauliSum.from_terms([(1.0, "Z0"), (0.5, "X1")])
    (first := tmp_path / "first").mkdir()
    monkeypatch.chdir(first)
    with qshard.Connection() as connection:
        on = {"cluster": connection, "ranks": 1}
        qshard.evaluate(circuit, operator, [0.1], **on)
        monkeypatch.chdir(tmp_path)
        first.rmdir()
        start = qshard.evolve((circuit, [0.1]), operator, [0.1], run="start", **on).state
        with expect_no_error("No such file or directory"):
            qshard.train(circuit, operator, [0.1], run="a", start=start, steps=1, **on)
