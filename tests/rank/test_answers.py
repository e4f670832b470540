import numpy as np
import pytest

from qshard.compiler.planner import make_plan
from qshard.errors import InputError
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.rank.queries import (
    AmplitudeBlock,
    Amplitudes,
    Counts,
    Expectations,
    Largest,
    Marginals,
    Samples,
    check_query,
)
from qshard.rank.requests import Evaluate, Prepare
from tests.support import random_problems as random
from tests.support.ranks import outcome_of, run_ranks


@pytest.mark.parametrize(("qubits", "real"), [(3, False), (9, True), (15, False), (19, True)])
def test_queries_match_the_reference_and_do_not_depend_on_ranks(qubits, real):
    rng = np.random.default_rng(qubits)
    circuit = random.random_circuit(rng, qubits, 25, 3, real)
    params = random.random_params(rng, circuit)
    observables = tuple(random.random_pauli_sum(rng, qubits, 5, real) for _ in range(2))
    plan = make_plan(Problem(circuit, observables=observables), 6)
    chosen = tuple(rng.permutation(qubits)[:3].tolist())
    shots = 200_000
    queries = Expectations(), Largest(20), Marginals(chosen), Samples(shots, 1), Samples(shots, 2)
    found, again = (
        outcome_of(plan, ranks, Prepare(params, queries=queries), threads=threads).answers
        for ranks, threads in [(6, 1), (1, 3)]
    )
    expectations, largest, marginals, samples, other_samples = found

    state = reference.state(circuit, params)
    probabilities = np.abs(state) ** 2
    expected = [reference.expectation(circuit, each, params) for each in observables]
    np.testing.assert_allclose(expectations.values, expected, atol=1e-10, rtol=0)
    np.testing.assert_allclose(largest.amplitudes, state[largest.indices], atol=1e-10, rtol=0)
    top = np.sort(probabilities)[::-1][:20]
    np.testing.assert_allclose(probabilities[largest.indices], top, atol=1e-12, rtol=0)

    def outcomes(indices):
        return sum((indices >> qubit & 1) << place for place, qubit in enumerate(chosen))

    exact = np.bincount(outcomes(np.arange(1 << qubits)), probabilities)
    np.testing.assert_allclose(marginals.values, exact, atol=1e-12, rtol=0)
    for part in samples.indices, samples.indices[: shots // 10]:
        counts = np.bincount(outcomes(part), minlength=8)
        assert (np.abs(counts - len(part) * exact) <= 5 * np.sqrt(len(part) * exact)).all()
    assert len(samples.indices) == shots
    assert (samples.indices != other_samples.indices).any()
    assert (samples.indices == again[3].indices).all()
    assert (largest.indices == again[1].indices).all()
    assert marginals.values.tobytes() == again[2].values.tobytes()


@pytest.mark.parametrize("ranks", [1, 3])
def test_counts_are_those_of_the_samples_and_fewer_shots_give_the_first(ranks):
    circuit = random.random_circuit(np.random.default_rng(0), 14, 20)
    sizes = 1, 150, 300, 5000, 1_500_000
    queries = tuple(kind(shots, 7) for shots in sizes for kind in (Samples, Counts))
    request = Prepare(np.zeros(0), queries=queries)
    answers = outcome_of(make_plan(Problem(circuit), 4), ranks, request, threads=2).answers
    for shots, samples, tally in zip(sizes, answers[::2], answers[1::2], strict=True):
        assert np.array_equal(samples.indices, answers[-2].indices[:shots])
        seen, counts = np.unique(samples.indices, return_counts=True)
        assert np.array_equal(tally.indices, seen)
        assert np.array_equal(tally.counts, counts)


def test_equal_probabilities_put_the_lower_index_first():
    plan = make_plan(Problem(CircuitBuilder(9).h(8).h(0).h(4).build()), 4)
    (largest,) = outcome_of(plan, 3, Prepare(np.zeros(0), queries=(Largest(11),))).answers
    assert sorted(largest.indices[:8].tolist()) == [0, 1, 16, 17, 256, 257, 272, 273]
    assert largest.indices[8:].tolist() == [2, 3, 4]


def test_only_states_that_occur_are_sampled():
    builder = CircuitBuilder(10).h(0)
    for qubit in range(9):
        builder.cx(qubit, qubit + 1)
    plan = make_plan(Problem(builder.build()), 4)
    (shots,) = outcome_of(plan, 4, Prepare(np.zeros(0), queries=(Samples(500, 0),))).answers
    assert set(shots.indices.tolist()) == {0, 1023}


@pytest.mark.parametrize(
    "query",
    [
        Amplitudes(np.array([16])),
        Amplitudes(np.array([-1])),
        Largest(0),
        Samples(0, 0),
        Samples(1, -1),
        Counts(0, 0),
        Marginals((1, 1)),
        Marginals((4,)),
    ],
)
def test_queries_out_of_range_are_refused(query):
    with pytest.raises(InputError):
        check_query(query, 4)


@pytest.mark.parametrize("ranks", [1, 3])
def test_reading_on_runs_the_circuit_unless_its_state_is_still_there(ranks):
    rng = np.random.default_rng(ranks)
    circuit = random.random_circuit(rng, 8, 30, 4)
    plan = make_plan(Problem(circuit, PauliSum.from_terms([(1.0, "X0 Z5")])), ranks)
    one, other = (random.random_params(rng, circuit) for _ in range(2))
    block = (AmplitudeBlock(np.arange(16) << 4, np.arange(16)),)
    first, again, changed = (
        Prepare(each, None, block, reads_on=True) for each in (one, one, other)
    )
    requests = [first, again, changed, Evaluate(other, gradient=True), changed]
    reports = run_ranks(plan, ranks, requests)
    for number, runs_circuit in {0: True, 1: False, 2: True, 4: True}.items():
        report = reports[number][0]
        expected = reference.state(circuit, requests[number].params)
        np.testing.assert_allclose(report.outcome.answers[0].values, expected, 0, 1e-10)
        assert ("forward" in report.seconds) == runs_circuit
