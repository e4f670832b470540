"""Readers of a standing cluster's runs: before a first step, after a deletion, and offline."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import qshard
from faultlab.rig.live_files import found_in
from qshard.cli.runs import export
from tests.support.clusters import ENDLESS, train, until_step
from tests.support.etcd import eventually

LIH = qshard.load_molecule("lih", active_space=(2, 3))


def test_a_search_that_is_deleted_under_its_reader_is_called_deleted(standing, tmp_path):
    cluster = standing(shard_folder=str(tmp_path / "shards"))
    cluster.start(0)
    where = {"run": "a", "threads": 1, "cluster": cluster.path}
    qshard.exact("heisenberg 4", **where)
    cluster.client.drain("n0")
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(qshard.analyze, **where)
        eventually(lambda: cluster.client.cluster_status().jobs)
        cluster.client.delete("a")
        eventually(lambda: not found_in(tmp_path, "shards/**/*.shard"))
        cluster.client.lift("n0")
        with pytest.raises(qshard.InputError, match="has been deleted"):
            reading.result()


def test_a_run_without_a_step_is_analysed_alike_on_any_ranks(standing):
    cluster = standing()
    cluster.start(0, slots=2)
    until_step(train(cluster.client, "first", ENDLESS, ranks=2), step=1)
    where = {"run": "a", "threads": 1, "cluster": cluster.path}
    chain = "; ".join(f"H 0 0 {1.1 * k}" for k in range(8))
    qshard.solve(chain, ranks=2, detach=True, **where)
    cluster.client.clear()
    one, other = (qshard.analyze(density_matrices=True, ranks=ranks, **where) for ranks in (1, 2))
    assert cluster.client.status("a").step == 0
    assert (one.energy, one.two_rdm.tobytes()) == (other.energy, other.two_rdm.tobytes())


def test_each_of_several_states_is_exported_offline(standing, tmp_path):
    cluster = standing()
    cluster.start(0)
    found = qshard.solve(LIH, run="a", states=2, steps=3, threads=1, cluster=cluster.path)
    cluster.kill(0)
    for state, energy in zip((None, 1), found.energies, strict=True):
        export("a", folder := tmp_path / str(state), state, cluster=cluster.path, offline=True)
        files = (folder / name for name in ("circuit.qasm", "hamiltonian.txt", "params.txt"))
        assert qshard.evaluate(*files).energy == pytest.approx(energy, rel=0, abs=1e-10)
