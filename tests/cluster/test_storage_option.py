"""A run keeps its storage, and memory is refused by what is really stored."""

import resource
import subprocess
import sys
from contextlib import suppress

import numpy as np
import psutil
import pytest

import qshard
from qshard.cluster.protocol.options import Options
from tests.cluster.test_limits import limited
from tests.support import commands
from tests.support.clusters import descendant, said, steps_in, train
from tests.support.etcd import eventually
from tests.support.sectors import conserving_circuit, spin_qubits

HAMILTONIAN = qshard.PauliSum.from_terms([(1.0, "Z0"), (0.5, "X0 Z1 X2"), (0.5, "Y0 Z1 Y2")])


def circuit_of(orbitals, ones, gates=40):
    return conserving_circuit(np.random.default_rng(1), spin_qubits(orbitals), ones, gates, 3)


@pytest.mark.parametrize(("first", "second"), [("full", "sector"), ("sector", "full")])
def test_another_storage_needs_a_new_plan(run, arm, first, second):
    inputs = circuit_of(5, [2, 2]), HAMILTONIAN, [0.1, 0.2, 0.3]
    with qshard.Connection() as cluster:
        where = {"cluster": cluster, "ranks": 2, "threads": 1}
        qshard.train(*inputs, run=run, steps=1, storage=first, **where)
        assert qshard.train(*inputs, run=run, steps=2, **where).manifest["storage"] == first
        assert qshard.resume(run, steps=3, storage="auto", **where).manifest["storage"] == first
        with pytest.raises(qshard.InputError, match=f"resume --replan --storage {second}"):
            qshard.train(*inputs, run=run, steps=4, storage=second, **where)
        with pytest.raises(qshard.InputError, match="--replan"):
            qshard.resume(run, steps=4, storage=second, **where)
        qshard.resume(run, steps=4, storage=first, **where)
        changed = qshard.resume(run, steps=6, storage=second, replan=True, **where)
        unchanged = qshard.train(*inputs, run=run + "2", steps=6, storage=first, **where)
    assert changed.manifest["storage"] == second and not qshard.verify(run).problems
    assert changed.energy == pytest.approx(unchanged.energy, abs=1e-10)


def test_a_saved_simulation_keeps_its_storage(run, arm):
    inputs = circuit_of(5, [2, 2]), [0.1, 0.2, 0.3]
    qshard.simulate(*inputs, run=run, storage="sector")
    with pytest.raises(qshard.InputError, match="another --run"):
        qshard.simulate(*inputs, run=run, storage="full")


def test_status_lists_each_shard_s_global_bits_and_range(run, arm):
    inputs = circuit_of(6, [3, 2]), HAMILTONIAN, [0.1, 0.2, 0.3]
    manifest = qshard.train(*inputs, run=run, steps=1, ranks=3, storage="sector").manifest
    shards, bits = manifest["shards"], len(manifest["global_qubits"])
    assert [each["start"] for each in shards] == [0, *(each["stop"] for each in shards[:-1])]
    assert shards[-1]["stop"] == 20 * 15
    lines = commands.qshard("status", run, "--shards").stdout.splitlines()[-len(shards) :]
    for each, line in zip(shards, lines, strict=True):
        words = each["owner"], f"{each['prefix']:0{bits}b}", each["start"], "to", each["stop"]
        assert line.split()[1:] == list(map(str, words))


def test_memory_is_refused_by_the_stored_size(arm):
    params = [0.1, 0.2, 0.3]
    dilute = qshard.evaluate(circuit_of(23, [2, 1]), HAMILTONIAN, params, storage="sector")
    assert abs(dilute.energy) <= 2
    with pytest.raises(qshard.RefusedError, match=r"full storage .* 46 qubits take 512 TiB"):
        qshard.evaluate(circuit_of(23, [2, 1]), HAMILTONIAN, params, storage="full")
    with pytest.raises(qshard.RefusedError, match=r"sector storage .* 46 qubits take .* TiB"):
        qshard.evaluate(circuit_of(23, [11, 12], 400), HAMILTONIAN, params, storage="sector")


def test_a_small_job_takes_one_slot_unless_it_is_told_otherwise(standing):
    cluster = standing()
    cluster.start(0, 1, slots=2)
    events = list(train(cluster.client, "a", 1, ranks=None))
    assert steps_in(events)[0].active_ranks == 1 and "Spares: 3" in said(events, "spares")[0]
    for name, options, ranks in (
        ("b", {"ranks": None, "min_ranks": 2}, 2),
        ("c", {"ranks": "all"}, 4),
        ("d", {"ranks": 4}, 4),
    ):
        assert steps_in(train(cluster.client, name, 1, **options))[0].active_ranks == ranks


def test_a_new_plan_that_the_cluster_has_no_memory_for_is_not_stored(standing):
    cluster = standing()
    cluster.start(0, memory_bytes=800 << 20)
    where = {"cluster": cluster.path, "ranks": 1, "threads": 1}
    inputs = circuit_of(14, [2, 2]), HAMILTONIAN, [0.1, 0.2, 0.3]
    before = qshard.train(*inputs, run="a", steps=1, storage="sector", **where)
    with pytest.raises(qshard.RefusedError, match="not enough memory"):
        qshard.resume("a", steps=2, replan=True, storage="full", **where)
    assert qshard.status("a", cluster=cluster.path).state == "done"
    assert qshard.resume("a", steps=2, **where).manifest["plan"] == before.manifest["plan"]


def test_options_that_the_cluster_cannot_hold_are_not_stored(standing):
    cluster = standing()
    cluster.start(0)
    list(train(cluster.client, "a", 1, ranks=1))
    with pytest.raises(qshard.RefusedError, match="rank slots"):
        qshard.resume("a", steps=900, ranks=4, min_ranks=4, cluster=cluster.path)
    status = qshard.status("a", cluster=cluster.path)
    assert (status.state, status.steps) == ("done", 1)
    assert qshard.resume("a", steps=2, cluster=cluster.path).step == 2


def test_a_node_that_cannot_place_a_new_plan_is_passed_over(standing, arm):
    cluster = standing()
    cluster.start(0, 1)
    list(train(cluster.client, "a", 1, ranks=2, min_ranks=2))
    failure = arm("job_server.placing", "io_error")
    events = cluster.client.resume("a", 2, options=Options(ranks=1, min_ranks=1), replan=True)
    assert steps_in(events) and failure.firings


def test_a_new_plan_that_meets_a_limit_gives_way_to_the_old_one(run, arm):
    if psutil.virtual_memory().available < 6 << 30:
        pytest.skip("the state would be refused for lack of memory first")
    inputs = circuit_of(14, [2, 2]), HAMILTONIAN, [0.1, 0.2, 0.3]
    before = qshard.train(*inputs, run=run, steps=1, storage="sector", ranks=1, threads=1)
    words = "resume", run, "--steps", 2, "--replan", "--storage", "full"
    refusal = commands.qshard(*words, expect=3, **limited(resource.RLIMIT_AS, 3 << 30))
    assert "ulimit -v" in refusal.stderr
    assert qshard.resume(run, steps=2).manifest["plan"] == before.manifest["plan"]


def test_options_that_meet_a_limit_give_way_to_the_old_ones(run, arm):
    inputs = circuit_of(7, [2, 2]), HAMILTONIAN, [0.1, 0.2, 0.3]
    qshard.train(*inputs, run=run, steps=1, storage="full", ranks=4, threads=1)
    words = "resume", run, "--steps", 900, "--ranks", 16, "--transport", "tcp"
    commands.qshard(*words, expect=3, **limited(resource.RLIMIT_NOFILE, 40))
    assert qshard.status(run).steps == 1


def test_a_resume_that_waits_for_machines_ends_with_its_client(standing, arm):
    cluster = standing()
    cluster.start(0, slots=2)
    list(train(cluster.client, "a", 1, ranks=1))
    pause = arm("job_server.placing", "pause")
    words = "resume", "a", "--steps", "5", "--ranks", "2", "--cluster", cluster.path
    with subprocess.Popen([sys.executable, "-m", "qshard", *words]) as command:
        server = descendant(eventually(lambda: pause.firings)[0].pid)
        eventually(lambda: server.status() == psutil.STATUS_STOPPED)
        command.kill()
    cluster.client.stop("a")
    with suppress(psutil.NoSuchProcess):
        server.resume()
    list(train(cluster.client, "later", 3, ranks=2))
    assert qshard.status("a", cluster=cluster.path).steps == 1
