"""Full vectors without their tapered qubits, against the NumPy reference."""

from itertools import product

import numpy as np
import pytest

from benchmarks.workloads.spin_models import MODELS, ising, pairing, xy
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.circuit import Gate
from qshard.model.problem import Problem
from qshard.rank import queries as ask
from qshard.rank.requests import Evaluate, Prepare
from tests.oracle import sparse
from tests.support.random_problems import random_params, random_pauli_sum
from tests.support.ranks import outcome_of, run_ranks, state_digest


def in_other_bases(qubits):
    """Its parity has all three letters."""
    circuit, hamiltonian = ising(qubits)
    circuit.gates += [Gate("s", (3,)), Gate("h", (4,)), Gate("cx", (7, 1)), Gate("y", (8,))]
    return circuit, hamiltonian


def tapered_plan(problem, ranks, layout=None):
    plan = make_plan(problem, ranks, layout, storage="irrep")
    assert plan.shape.tapering
    return plan


def with_any_terms(rng, hamiltonian, qubits, real):
    return hamiltonian + random_pauli_sum(rng, qubits, 24, real)


@pytest.mark.parametrize(
    ("model", "qubits", "planned"),
    [*product([*MODELS, in_other_bases], [14], [8]), (xy, 10, 8), (ising, 10, 8), (ising, 18, 3)],
)
def test_a_step_is_right_and_has_the_same_bits_on_any_ranks(model, qubits, planned):
    rng, (circuit, hamiltonian) = np.random.default_rng(qubits), model(qubits)
    hamiltonian = with_any_terms(rng, hamiltonian, qubits, model is pairing)
    params = random_params(rng, circuit)
    plan = tapered_plan(Problem(circuit, hamiltonian), planned, rng.permutation(qubits).tolist())
    assert plan.shape.real == (model is pairing)
    energy, gradient = reference.energy_and_gradient(circuit, hamiltonian, params)
    image = reference.apply_terms(hamiltonian, reference.state(circuit, params))
    variance = np.vdot(image, image).real - (energy - hamiltonian.constant) ** 2
    bits = set()
    for ranks in 1, 2, 3, 8:
        (reports,) = run_ranks(plan, ranks, [Evaluate(params, True, True)])
        found = reports[0].outcome
        assert abs(found.energy - energy) < 1e-10
        assert abs(found.variance - variance) < 1e-10
        assert np.abs(found.gradient - gradient).max() < 1e-10
        bits.add((found.energy, found.variance, found.gradient.tobytes(), state_digest(reports)))
    assert len(bits) == 1


@pytest.mark.parametrize("model", [*MODELS, in_other_bases])
@pytest.mark.parametrize("ranks", [1, 3])
def test_queries_are_answered_in_the_users_qubits(model, ranks):
    rng, (circuit, hamiltonian) = np.random.default_rng(ranks), model(12)
    observables = with_any_terms(rng, hamiltonian, 12, False), random_pauli_sum(rng, 12, 1)
    problem, params = Problem(circuit, observables=observables), random_params(rng, circuit)
    plan = tapered_plan(problem, ranks)
    chosen, indices = (3, plan.shape.tapering[0].qubit, 5), rng.integers(1 << 12, size=50)
    queries = ask.Samples(5000, 7), ask.Counts(5000, 7), ask.AllAmplitudes(), ask.Largest(8)
    queries += ask.Amplitudes(indices), ask.Marginals(chosen), ask.Expectations()
    queries += (ask.AmplitudeBlock(indices, indices[:7]),)
    found, whole = (
        outcome_of(each, ranks, Prepare(params, queries=queries)).answers
        for each in (plan, make_plan(problem, ranks))
    )
    samples, counts, every, largest, some, marginals, expectations, block = found
    assert (samples.indices == whole[0].indices).all()
    assert (counts.indices == whole[1].indices).all() and (counts.counts == whole[1].counts).all()

    state = reference.state(circuit, params)
    weights = np.abs(state) ** 2
    outcomes = sum((np.arange(1 << 12) >> qubit & 1) << k for k, qubit in enumerate(chosen))
    for ours, theirs in [
        (every.values, state),
        (block.values, state[indices[:, None] ^ indices[:7]].ravel()),
        (some.amplitudes, state[indices]),
        (largest.amplitudes, state[largest.indices]),
        (weights[largest.indices], np.sort(weights)[:-9:-1]),
        (marginals.values, np.bincount(outcomes, weights)),
        (expectations.values, [reference.expectation(circuit, o, params) for o in observables]),
    ]:
        assert np.abs(ours - theirs).max() < 1e-10
    assert len(set(largest.indices.tolist())) == 8


@pytest.mark.parametrize(("model", "ranks"), [(pairing, 1), (pairing, 8), (xy, 3), (ising, 2)])
def test_density_matrices(model, ranks):
    circuit, _ = model(12)
    params = random_params(np.random.default_rng(1), circuit)
    problem = Problem(circuit, density_matrices="interleaved")
    plan = make_plan(problem, ranks, storage="auto")
    assert len(plan.shape.tapering) == (0 if model is ising else MODELS[model])
    (found,) = outcome_of(plan, ranks, Prepare(params, queries=(ask.DensityMatrices(),))).answers
    spins = range(0, 12, 2), range(1, 12, 2)
    one, two = sparse.density_matrices(np.arange(4096), reference.state(circuit, params), *spins)
    assert np.abs(found.one - one).max() < 1e-10
    assert np.abs(found.two - two).max() < 1e-10
