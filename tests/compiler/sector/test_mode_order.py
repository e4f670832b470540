"""A molecule whose qubits were renamed keeps its molecular passes and its values."""

from functools import cache

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard.api.inputs import load_operator
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.problem import Problem

QUBITS = 14


@pytest.fixture(scope="module")
def cluster():
    with qshard.Connection() as connection:
        yield connection


@cache
def water():
    return qshard.load_molecule("O 0 0 0.12; H 0 0.76 -0.47; H 0.1 -0.7 -0.5")


def problem_on(places, order, is_complex):
    """Water, with its qubit k at `places[k]`."""
    plain, rng = load_operator(water(), order), np.random.default_rng(0)
    x, z = (
        sum((m >> k & 1) << place for k, place in enumerate(places)) for m in (plain.x, plain.z)
    )
    spins = (
        np.arange(QUBITS).reshape(2, -1)
        if order == "blocked"
        else np.arange(QUBITS).reshape(-1, 2).T
    )
    builder = qshard.CircuitBuilder(QUBITS)
    for spin in np.array(places)[spins].tolist():
        for qubit in spin[:3]:
            builder.x(qubit)
        for _ in range(20):
            builder.givens(builder.parameter(), *rng.permutation(spin)[:2].tolist())
            if is_complex:
                builder.rz(builder.parameter(), int(rng.choice(spin)))
    return Problem(builder.build(), qshard.PauliSum.from_masks(x, z, plain.coefficients))


@pytest.mark.parametrize(
    ("order", "is_complex", "ranks"),
    [
        ("blocked", False, 1),
        ("blocked", True, 3),
        ("interleaved", False, 4),
        ("interleaved", True, 1),
    ],
)
def test_renamed_qubits_change_neither_the_passes_nor_the_values(order, is_complex, ranks, cluster):
    rng = np.random.default_rng(ranks)
    problem = problem_on(rng.permutation(QUBITS).tolist(), order, is_complex)
    circuit, operator = problem.circuit, problem.hamiltonian
    plans = (
        make_plan(each, ranks, storage="sector")
        for each in (problem, problem_on(range(QUBITS), order, is_complex))
    )
    renamed, plain = ({type(each) for each in plan.phases["hamiltonian"].passes} for plan in plans)
    assert renamed == plain

    params = rng.normal(size=len(circuit.parameters))
    options = {"cluster": cluster, "ranks": ranks, "threads": 1, "storage": "sector"}
    state = reference.state(circuit, params)
    applied = reference.apply_terms(operator, state)
    energy = np.vdot(state, applied).real
    found = qshard.evaluate(circuit, operator, params, gradient=True, **options)
    full = qshard.evaluate(
        circuit, operator, params, gradient=True, **options | {"storage": "full"}
    )
    assert_allclose([found.energy, *found.gradient], [energy, *full.gradient], rtol=0, atol=1e-10)
    assert found.retries == 0

    wanted = np.flatnonzero(abs(state) > 1e-6)
    observables = [operator, qshard.PauliSum.from_terms([(1.0, "X0 X1")]) + operator]
    assert qshard.evaluate(circuit, operator, params, **options).energy == pytest.approx(
        energy, abs=1e-10
    )
    for variance in False, True:
        found = qshard.analyze(
            circuit,
            operator,
            params,
            variance=variance,
            observables=observables,
            amplitudes=wanted,
            **options,
        )
        means = [reference.expectation(circuit, each, params) for each in observables]
        assert_allclose([found.energy, *found.observables], [energy, *means], rtol=0, atol=1e-10)
        assert_allclose([found.amplitudes[k] for k in wanted], state[wanted], rtol=0, atol=1e-10)
    assert found.variance == pytest.approx(np.linalg.norm(applied - energy * state) ** 2, abs=1e-9)
