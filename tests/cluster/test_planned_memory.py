"""A whole node stays within the memory that `plan` gives for a machine, even while it compiles.

The measure is what a cgroup cannot reclaim: anonymous and shared pages, each counted once.
"""

from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

import numpy as np
import pytest

import qshard
from tests.cluster.test_peak_memory import own_bytes
from tests.support.molecules import random_molecule
from tests.support.process_tree import Descendants
from tests.support.random_problems import random_circuit, random_params, random_pauli_sum

pytestmark = [pytest.mark.slow, pytest.mark.timeout(3600)]

RANKS = 2
plan = partial(qshard.plan, ranks=RANKS, hardware={"cores_per_rank": 1, "ranks_per_machine": RANKS})


def spins(qubits):
    rng = np.random.default_rng(3)
    circuit = random_circuit(rng, qubits, 80, 12)
    return circuit, random_pauli_sum(rng, qubits, 12), random_params(rng, circuit)


def small_training():
    inputs = spins(10)
    return plan(*inputs[:2]), partial(qshard.train, *inputs, run="small", steps=2)


def training():
    inputs = spins(23)
    return plan(*inputs[:2]), partial(qshard.train, *inputs, run="trained", steps=2)


def evaluation():
    inputs = spins(23)
    return plan(*inputs[:2], gradient=False), partial(qshard.evaluate, *inputs)


def analysis():
    inputs = spins(23)
    return plan(*inputs[:2]), partial(qshard.analyze, *inputs, variance=True)


def simulation():
    circuit, _, params = spins(23)
    return plan(circuit), partial(qshard.simulate, circuit, params, run="simulated")


def search():
    system, options = "hubbard 6x2 u=4", {"vectors": 40}
    work = partial(qshard.exact, system, run="searched", steps=2, **options)
    return plan(system, exact=True, **options), work


def wide_search():
    molecule = random_molecule(np.random.default_rng(0), 27, (2, 2))
    return plan(molecule, exact=True), partial(qshard.exact, molecule, run="wide", steps=1)


def molecular_training():
    molecule = qshard.load_molecule("N 0 0 0; N 0 0 1.1", basis="6-31g", active_space=(10, 14))
    ansatz = qshard.build_ansatz("uccsd", molecule, threshold=1e-2)
    inputs = ansatz.circuit, molecule, ansatz.params
    return plan(*inputs[:2]), partial(qshard.train, *inputs, run="molecular", steps=2)


@pytest.mark.parametrize(
    ("job", "cache"),
    [
        (small_training, "cold"),
        (small_training, "warm"),
        (training, "warm"),
        (evaluation, "warm"),
        (analysis, "warm"),
        (simulation, "warm"),
        (search, "warm"),
        (wide_search, "warm"),
        (molecular_training, "warm"),
    ],
)
def test_a_node_stays_within_the_planned_memory(standing, tmp_path, monkeypatch, job, cache):
    """A node compiles the same kernels for every job, before it takes one. So the least will do."""
    forecast, work = job()
    planned, cluster, peak = forecast.memory_per_machine_bytes, standing(), 0
    cluster.start(0, slots=0)
    with monkeypatch.context() as changed:
        if cache == "cold":
            changed.setenv("NUMBA_CACHE_DIR", str(tmp_path / "cache"))
        cluster.start(1, slots=RANKS, memory_bytes=planned)
    descendants = Descendants(cluster.nodes[1])
    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(work, cluster=cluster.path, ranks=RANKS, min_ranks=RANKS, threads=1)
        while not wait([working], 0.02).done:
            peak = max(peak, sum(map(own_bytes, [cluster.nodes[1], *descendants()])))
        working.result()
    print(f"{job.__name__}, {cache}: {peak >> 20} of {planned >> 20} MiB")
    assert 0 < peak <= planned
