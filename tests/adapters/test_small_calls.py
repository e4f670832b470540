"""The short cuts for small problems: hasty plans, requests in series, and sums from shots."""

import numpy as np
import pennylane as qml
import pytest
from numpy.testing import assert_allclose

from qshard import codec
from qshard.adapters.backend import AdapterBackend
from qshard.adapters.pennylane import FixedHamiltonian
from qshard.adapters.pennylane.sampled_sums import term_groups
from qshard.compiler.planner import Planner, is_tiny, make_plan
from qshard.compiler.recent import recent_results
from qshard.model.problem import Problem
from tests.support.random_problems import random_circuit, random_params, random_pauli_sum


def problem_of(seed, qubits=8):
    circuit = random_circuit(np.random.default_rng(seed), qubits, 40, 6)
    return Problem(circuit, random_pauli_sum(np.random.default_rng(0), qubits, 30))


def test_a_hasty_plan_has_whole_tiles_and_is_only_for_tiny_problems():
    problem = problem_of(0, 12)
    hasty, usual = (Planner(problem, hasty=each).plan(1) for each in (True, False))
    assert {each.tile_bits for each in hasty.phases["forward"].passes} == {hasty.shape.axes}
    assert all(each.tile_bits < usual.shape.axes for each in usual.phases["forward"].passes)
    assert is_tiny(problem) and not is_tiny(problem_of(0, 18))


def test_a_plan_does_not_depend_on_earlier_ones():
    alone = codec.encode(make_plan(problem_of(1), 1))
    recent_results.cache_clear()
    make_plan(problem_of(2), 1)
    assert codec.encode(make_plan(problem_of(1), 1)) == alone
    assert recent_results.cache_info().hits


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_series_gives_what_its_requests_give_alone(ranks):
    backend, problem, rng = (
        AdapterBackend({"ranks": ranks}),
        problem_of(3),
        np.random.default_rng(3),
    )
    circuit, operators = problem.circuit, [problem.hamiltonian]
    points = [random_params(rng, circuit) for _ in range(130)]
    together = backend.expectations(circuit, points, operators)
    for k in 0, 127, 128, 129:
        assert together[k] == backend.expectations(circuit, points[k : k + 1], operators)[0]
    draws = list(zip(points[:3], range(3), strict=True))
    for draw, states in zip(draws, list(backend.samples(circuit, draws, 50)), strict=True):
        assert np.array_equal(states, next(backend.samples(circuit, [draw], 50)))


def test_each_term_is_in_one_group_whose_basis_spells_it():
    operator = random_pauli_sum(np.random.default_rng(4), 6, 200)
    groups = term_groups(operator)
    found = [
        (group.x & support, group.z & support, weight)
        for group in groups
        for support, weight in zip(group.supports, group.coefficients, strict=True)
    ]
    assert sorted(found) == sorted(zip(operator.x, operator.z, operator.coefficients, strict=True))
    assert len(groups) < len(found)


@pytest.mark.parametrize("shots", [200_000, (200_000, 100_000)])
def test_sampled_sums_beside_other_measurements(shots):
    wires = ["b", 2, "a"]
    terms = [qml.Y("b") @ qml.X(2), qml.Z("a"), qml.X(2) @ qml.Y("a"), qml.Y("b"), qml.I(2)]
    total = qml.dot([0.7, -0.4, 0.5, 0.3, 2.0], terms)
    matrix = qml.Hermitian(np.array([[1, 1j], [-1j, 0]]), "a")

    def circuit(fixed):
        for k, wire in enumerate(wires):
            qml.Rot(0.3 + k, 0.9 + k, 1.1 - k, wire)
        qml.CRX(0.8, ["b", "a"])
        return [qml.expval(each) for each in (total, matrix, qml.X(2), fixed)]

    exact = qml.QNode(circuit, qml.device("default.qubit"))(total)
    sampled = qml.QNode(circuit, qml.device("qshard.qubit", wires=wires, seed=5), shots=shots)
    for found in np.reshape(sampled(FixedHamiltonian(total)), (-1, 4)):
        assert_allclose(found, exact, atol=0.02, rtol=0)
