"""A job's processes take no more memory than admission has reserved for them."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import qshard
from qshard.api.inputs import load_operator
from qshard.cluster.client import Client
from qshard.cluster.protocol.options import Options
from qshard.model.problem import Problem
from qshard.rank import queries
from qshard.rank.requests import Evaluate, Prepare
from tests.support.clusters import service_of
from tests.support.molecules import random_molecule

QUBITS = 22
MANY = queries.MAX_STATES


def own_bytes(process):
    with suppress(OSError):
        lines = Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()
        rows = (line.split() for line in lines if line.startswith(("Pss_Anon", "Pss_Shmem")))
        return sum(int(row[1]) << 10 for row in rows)
    return 0


def assert_within_reservation(problem, ranks, *requests):
    """Of the last request. The earlier ones leave compiled kernels, and ranks that are kept."""
    with Client() as client, ThreadPoolExecutor(1) as pool:
        session = client.session(problem, Options(ranks=ranks, threads=1))
        for each in requests[:-1]:
            session.request(each)
        agent, peak = service_of(client, "node.agent"), 0
        working = pool.submit(session.request, requests[-1])
        while not wait([working], 0.01).done:
            peak = max(peak, sum(map(own_bytes, [agent, *agent.children(recursive=True)])))
        working.result()
        assert 0 < peak <= client.cluster_status().nodes[0].reserved_bytes


@pytest.mark.parametrize(
    "make_query",
    [
        pytest.param(lambda: queries.Marginals(tuple(range(20))), id="marginals"),
        pytest.param(lambda: queries.Counts(MANY, 1), id="counts"),
        pytest.param(lambda: queries.Amplitudes(np.arange(MANY)), id="amplitudes"),
        pytest.param(lambda: queries.Largest(1 << 16), id="largest", marks=pytest.mark.slow),
        pytest.param(lambda: queries.Samples(MANY, 1), id="samples", marks=pytest.mark.slow),
        pytest.param(queries.AllAmplitudes, id="all", marks=pytest.mark.slow),
    ],
)
def test_reading_stays_within_what_is_reserved(arm, make_query):
    builder, none = qshard.CircuitBuilder(QUBITS), np.zeros(0)
    for qubit in range(QUBITS):
        builder.ry(1.3 + 0.02 * qubit, qubit)
    reading = Prepare(none, queries=(make_query(),))
    assert_within_reservation(Problem(builder.build()), 8, Prepare(none), reading)


def test_a_lopsided_sector_stays_within_what_is_reserved(arm):
    orbitals, builder = 22, qshard.CircuitBuilder(44)
    for qubit in range(orbitals // 2):
        builder.x(qubit)
    for layer in range(12):
        angle = builder.parameter()
        for qubit in range(layer % 2, orbitals - 1, 2):
            builder.givens(angle, qubit, qubit + 1)
    molecule = random_molecule(np.random.default_rng(1), orbitals, (11, 0))
    problem = Problem(builder.build(), load_operator(molecule, "blocked"))
    request = Evaluate(np.full(12, 0.4), gradient=True)
    assert_within_reservation(problem, 1, request, request)
