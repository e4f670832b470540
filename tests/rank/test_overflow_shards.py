"""Ranks that hold overflow shards compute, answer, save and load as one rank does."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from qshard import codec
from qshard.chemistry import jordan_wigner
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.circuit import Gate
from qshard.model.expression import parameter
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import join_blocks
from qshard.optimizers.update import initial_state
from qshard.placement.placement import ownerships, placements
from qshard.rank.queries import Amplitudes, Expectations, Largest, Marginals, Samples
from qshard.rank.requests import Prepare, Step
from qshard.storage.state import StoredState
from tests.support import random_problems as random
from tests.support.molecules import random_molecule
from tests.support.ranks import run_ranks, state_digest

QUBITS = 16
KINDS = ["real", "complex", "conserving"]


def circuit_of(rng, kind):
    if kind == "conserving":
        return random.random_conserving_circuit(rng, QUBITS, 80, 9)
    names = ["ry", "cx", "cz", "cry"] + ["rz", "rx"] * (kind == "complex")
    return random.random_circuit(rng, QUBITS, 80, 9, kind == "real", names)


@pytest.fixture(autouse=True, params=[False, True], ids=["together", "excursions"])
def with_or_without_excursions(request, monkeypatch):
    fewest_doubles = 0 if request.param else math.inf
    monkeypatch.setattr("qshard.placement.placement._FEWEST_EXCURSION_DOUBLES", fewest_doubles)
    monkeypatch.setattr("qshard.placement.placement._FEWEST_EXCURSION_BITS", 1)


def with_overflow(plan, ranks):
    """Even where one range of shards for each rank would be a little quicker."""
    placement = placements(plan, ownerships(plan, ranks))[-1]
    home = 1 << (placement.ownership.global_bits - ranks.bit_length())
    ownership = replace(placement.ownership, home=home)
    assert len(ownership.ranges_of(ranks - 1)) == 2
    return replace(placement, ownership=ownership)


def run_with_overflow(plan, ranks, requests, **options):
    return run_ranks(plan, ranks, requests, placement=with_overflow(plan, ranks), **options)


@pytest.mark.parametrize("operator", ["molecule", "paulis", "streamed"])
@pytest.mark.parametrize("kind", KINDS)
def test_training(kind, operator):
    rng = np.random.default_rng(len(kind))
    circuit = circuit_of(rng, kind)
    hamiltonian = random.random_pauli_sum(rng, QUBITS, 30, kind != "complex", 4)
    if operator == "molecule":
        hamiltonian = jordan_wigner(random_molecule(rng, QUBITS // 2, (4, 4)))
    if operator == "streamed":
        hamiltonian = random.random_pauli_sum(rng, QUBITS, 30, kind != "complex")
        wide = "Y" + "X" * (QUBITS - 1)
        circuit.gates.append(
            Gate("pauli_rotation", (*range(QUBITS),), (parameter(0),), paulis=wide)
        )
    plan, params = make_plan(Problem(circuit, hamiltonian), 8), random.random_params(rng, circuit)
    if operator == "streamed":
        assert any(each.partner for each in plan.phases["hamiltonian"].passes)
    settings = OptimizerSettings("adam")
    steps = [Step(1, settings, initial_state(settings, params)), Step(2, settings)]

    def fingerprint(results):
        last = join_blocks([report.optimizer for report in results[-1]])
        trace = [(reports[0].outcome.energy, state_digest(reports)) for reports in results]
        return trace, last.point.tobytes(), last.vectors.tobytes()

    expected = fingerprint(run_ranks(plan, 1, steps))
    for ranks, transport in (3, "auto"), (6, "tcp"), (7, "auto"):
        found = run_with_overflow(plan, ranks, steps, threads=2, transport=transport)
        assert fingerprint(found) == expected


@pytest.mark.parametrize("kind", KINDS)
def test_queries_and_saved_states(kind, tmp_path):
    rng = np.random.default_rng(1)
    circuit = circuit_of(rng, kind)
    observable = random.random_pauli_sum(rng, QUBITS, 5, kind != "complex", 3)
    plan = make_plan(Problem(circuit, observables=(observable,)), 8)
    params, every = random.random_params(rng, circuit), Amplitudes(np.arange(1 << QUBITS))
    queries = every, Expectations(), Largest(50), Marginals((15, 0, 7)), Samples(500, 1)
    expected = run_ranks(plan, 1, [Prepare(params, queries=queries)])[0][0].outcome.answers
    state = reference.state(circuit, params)
    np.testing.assert_allclose(expected[0].amplitudes, state, atol=1e-12, rtol=0)

    saved = run_with_overflow(plan, 7, [Prepare(params, "a", queries)], folder=tmp_path)[0]
    records = [shard for report in saved for shard in report.shards]
    ownership = with_overflow(plan, 7).ownership
    stored = StoredState.from_records(plan.shape, saved[0].outcome.layout, ownership, records)
    rest = Prepare(params, None, queries, len(plan.phases["forward"].passes), stored)
    loaded = run_with_overflow(plan, 3, [rest], threads=2, folder=tmp_path)[0]
    for reports in saved, loaded:
        assert codec.encode(reports[0].outcome.answers) == codec.encode(expected)
