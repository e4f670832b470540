"""Half storage is taken where memory is short, and keeps its bits through failures."""

from functools import cache

import numpy as np
import pytest

import qshard
from qshard.chemistry import jordan_wigner
from qshard.cluster.node.resources import memory_size_bytes
from qshard.cluster.protocol.options import DEFAULTS, Options
from qshard.compiler.planner import Planner
from qshard.forecast import shortage
from qshard.forecast.machines import share_for_jobs
from qshard.forecast.memory import Memory
from qshard.model.problem import Problem
from qshard.placement.placement import place
from tests.support.clusters import ADAM, fingerprint, said, steps_in
from tests.support.molecules import random_molecule


@cache
def uccsd(orbitals):
    molecule = random_molecule(np.random.default_rng(0), orbitals, (orbitals // 2,) * 2)
    ansatz = qshard.build_ansatz("uccsd", molecule)
    return Problem(ansatz.circuit, jordan_wigner(molecule)), ansatz.params


def train(client, run, orbitals, steps, save_state=None, **options):
    options = Options(threads=1, **options)
    return list(client.train(str(run), *uccsd(orbitals), ADAM, steps, save_state, options))


@pytest.mark.parametrize("spare_bytes", [-1, 0])
def test_a_cluster_takes_half_storage_only_if_nothing_else_fits(
    spare_bytes, standing, monkeypatch, caplog
):
    monkeypatch.setattr(shortage, "_FEWEST_BYTES", 0)
    whole = Planner(uccsd(13)[0], storage="auto").plan(1)
    needed = sum(Memory(whole, place(whole, 1).ownership, 1).reserve(1))
    (cluster := standing()).start(0, memory_bytes=needed + spare_bytes)
    (started,) = said(train(cluster.client, "run", 13, 1), "started")
    is_half = cluster.client.status("run").manifest["half_storage"]
    assert is_half == (spare_bytes < 0)
    assert is_half == ("half storage" in started) == ("Memory is short" in caplog.text)
    if is_half:
        train(cluster.client, "twin", 13, 1, storage="half")
        assert fingerprint(cluster.client, "run") == fingerprint(cluster.client, "twin")


def test_a_cluster_s_plans_read_the_size_of_the_memory_and_not_what_is_free(standing):
    (cluster := standing()).start(0)
    machines = cluster.client._backend.machines_for(DEFAULTS)
    (size,) = machines.sizes()
    assert machines.memory_bytes == size.memory_bytes == share_for_jobs(memory_size_bytes())


def test_a_run_keeps_its_bits_through_deaths_and_damage_and_on_fewer_ranks(client, arm, tmp_path):
    def outcome(run):
        manifest = client.status(str(run)).manifest
        digests = [own["state"]["digest"] for own in (manifest, manifest["whole"]) if own]
        return fingerprint(client, run), *digests

    train(client, twin := tmp_path / "twin", 6, 6, 2, ranks=4, storage="half")
    faults = [
        arm("reduce.halfway", "kill", step=1, rank=0),
        arm("shard.writing", "kill", step=2, rank=2),
        arm("memory.amplitude", "damage", step=3, phase="hamiltonian", vector="psi", rank=1),
    ]
    events = train(client, run := tmp_path / "run", 6, 4, 2, ranks=4, storage="half")
    assert all(fault.firings for fault in faults)
    assert [step.retries for step in steps_in(events)] == [1, 1, 1, 0]
    assert steps_in(train(client, run, 6, 6, ranks=3))[-1].active_ranks == 3
    assert outcome(run) == outcome(twin)
    train(client, unsaved := tmp_path / "unsaved", 6, 6, "never", ranks=4, storage="half")
    assert outcome(unsaved) == outcome(twin)[:-1]
