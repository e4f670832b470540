"""A job's processes take no more memory than admission has reserved for them."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from math import comb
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
from tests.compiler import pinned
from tests.support.clusters import service_of
from tests.support.molecules import random_molecule
from tests.support.process_tree import Descendants

QUBITS = 22
MANY = queries.MAX_STATES


def own_bytes(process):
    with suppress(OSError):
        lines = Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()
        rows = (line.split() for line in lines if line.startswith(("Pss_Anon", "Pss_Shmem")))
        return sum(int(row[1]) << 10 for row in rows)
    return 0


def peak_and_reserved(client, work):
    agent, peak, reserved = service_of(client, "node.agent"), 0, 0
    descendants = Descendants(agent)
    with ThreadPoolExecutor(1) as pool:
        working = pool.submit(work)
        while not wait([working], 0.01).done:
            peak = max(peak, sum(map(own_bytes, [agent, *descendants()])))
            reserved = max(reserved, client.cluster_status().nodes[0].reserved_bytes)
        working.result()
    return peak, max(reserved, client.cluster_status().nodes[0].reserved_bytes)


def assert_within_reservation(problem, ranks, *requests):
    """Of the last request. The earlier ones leave compiled kernels, and ranks that are kept."""
    with Client() as client:
        session = client.session(problem, Options(ranks=ranks, threads=1))
        for each in requests[:-1]:
            session.request(each)
        peak, _ = peak_and_reserved(client, lambda: session.request(requests[-1]))
        reserved = client.cluster_status().nodes[0].reserved_bytes
    assert 0 < peak <= reserved
    return peak, reserved


def assert_call_within_reservation(call, *arguments, **options):
    """The first call compiles what the second needs."""
    with qshard.Connection() as connection:
        work = partial(call, *arguments, cluster=connection, threads=1, **options)
        work()
        peak, reserved = peak_and_reserved(connection.client, work)
    assert 0 < peak <= reserved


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


@pytest.mark.parametrize("ranks", [1, 4])
def test_a_lopsided_sector_stays_within_what_is_reserved(arm, ranks):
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
    peak, reserved = assert_within_reservation(problem, ranks, request, request)
    assert reserved < 1.8 * peak


def test_growing_a_circuit_stays_within_what_is_reserved(arm, tmp_path):
    orbitals, runs = 24, (tmp_path / name for name in "ab")
    start, pool = qshard.CircuitBuilder(2 * orbitals), qshard.CircuitBuilder(2 * orbitals)
    for qubit in range(4):
        start.x(qubit)
    for orbital in range(2, orbitals):
        pool.single_excitation(pool.parameter(), 0, 2 * orbital)
    molecule = random_molecule(np.random.default_rng(1), orbitals, (2, 2))

    def grow(**options):
        qshard.train(start.build(), molecule, run=next(runs), pool=pool.build(), **options)

    assert_call_within_reservation(grow, steps=2, limits={"max_angles": 1}, ranks=2)


def test_a_tapered_vector_stays_within_what_is_reserved(arm):
    builder = qshard.CircuitBuilder(24)
    for qubit in range(23):
        builder.rxx(0.3, qubit, qubit + 1).rz(0.2, qubit)
    terms = [(1.0, f"X{qubit} X{qubit + 1}") for qubit in range(23)] + [(0.5, "Z0")]
    inputs = builder.build(), qshard.PauliSum.from_terms(terms)
    assert_call_within_reservation(qshard.analyze, *inputs, variance=True, storage="irrep", ranks=4)


def test_density_matrices_of_a_full_vector_stay_within_what_is_reserved(arm):
    builder = qshard.CircuitBuilder(20)
    for qubit in range(20):
        builder.ry(1.3, qubit)
    assert_call_within_reservation(qshard.analyze, builder.build(), density_matrices=True, ranks=4)


@pytest.mark.slow
def test_one_irrep_stays_within_what_is_reserved(arm):
    pytest.importorskip("pyscf")
    molecule = qshard.load_molecule("N 0 0 0; N 0 0 1.1", basis="cc-pvdz", active_space=(10, 16))
    ansatz = qshard.build_ansatz("uccsd", molecule, threshold=1e-2)
    inputs, wanted = (ansatz.circuit, molecule, ansatz.params), {"density_matrices": True}
    assert_call_within_reservation(qshard.analyze, *inputs, **wanted, storage="irrep", ranks=4)


@pytest.mark.slow
def test_many_small_ranks_over_tcp_stay_within_what_is_reserved(arm):
    molecule = random_molecule(np.random.default_rng(1), 12, (6, 6))
    builder = qshard.CircuitBuilder(24)
    for qubit in (*range(6), *range(12, 18)):
        builder.x(qubit)
    for layer in range(12):
        angle = builder.parameter()
        for qubit in (first + k for first in (0, 12) for k in range(layer % 2, 11, 2)):
            builder.givens(angle, qubit, qubit + 1)
    inputs = builder.build(), molecule, np.full(12, 0.4)
    options = {"gradient": True, "spin_order": "blocked", "ranks": 64, "transport": "tcp"}
    assert_call_within_reservation(qshard.evaluate, *inputs, **options)


@pytest.mark.parametrize("ranks", [1, 2])
def test_the_whole_state_takes_the_place_of_the_two_halves(ranks):
    problem = pinned.coupled_cluster(14, 7)
    params = np.full(len(problem.circuit.parameters), 0.1)
    with Client() as client:
        session = client.session(problem, Options(ranks=ranks, threads=2, storage="half"))
        gradient = partial(session.request, Evaluate(params, gradient=True))
        reading = partial(session.request, Prepare(params, queries=(queries.Largest(1),)))
        gradient()
        held, _ = peak_and_reserved(client, gradient)
        peak, reserved = peak_and_reserved(client, reading)
    half_vector_bytes = 4 * comb(14, 7) ** 2
    assert 0 < peak < min(held + half_vector_bytes // 2, reserved)


def assert_search_within_reservation(system, folder, **options):
    runs = (folder / name for name in ("first", "second"))

    def search(**resources):
        qshard.exact(system, run=next(runs), steps=1, save_state="never", **options, **resources)

    assert_call_within_reservation(search)


def test_the_huge_pages_of_many_vectors_stay_within_what_is_reserved(arm, tmp_path):
    """Each rank has 2.2 MiB of each vector."""
    assert_search_within_reservation("hubbard 6x2 u=4", tmp_path, vectors=120, ranks=3)


def test_the_plan_of_a_wide_molecule_stays_within_what_is_reserved(arm, tmp_path):
    molecule = random_molecule(np.random.default_rng(0), 27, (2, 2))
    assert_search_within_reservation(molecule, tmp_path, ranks=1)
