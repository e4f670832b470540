"""Transpiled circuits have Qiskit's values, and get a sector only if they stay in it."""

from functools import cache

import numpy as np
import pytest
from qiskit import QuantumCircuit, transpile

from qshard.adapters.qiskit import to_circuit
from qshard.compiler.lowering.lower import lower
from qshard.compiler.planner import Planner
from qshard.model.problem import Problem
from tests.transpiled import judge, leaks
from tests.transpiled.corpus import recipe_for, sample_for

SEEDS = range(33)


@cache
def sample_of(seed):
    return sample_for(recipe_for(seed))


def assert_right(sample, values, state, cluster):
    circuit = sample.circuit()
    verdict = judge.verdict_on(sample, circuit, state)
    errors = judge.errors_of(sample, circuit, values, state, cluster=cluster, threads=1)
    assert max(verdict.dropped, *errors.values()) < judge.TOLERANCE, (sample.recipe, errors)
    return verdict


@pytest.mark.parametrize("seed", SEEDS)
def test_the_state_energy_and_gradient_are_qiskit_s(seed, cluster):
    sample = sample_of(seed)
    values = judge.values_for(sample)
    assert_right(sample, values, judge.state_of(sample, values), cluster)


def test_95_percent_of_those_that_still_conserve_keep_their_sector():
    conserving, lost = 0, []
    for sample in map(sample_of, range(88)):
        state = judge.state_of(sample, judge.values_for(sample))
        verdict = judge.verdict_on(sample, sample.circuit(), state)
        assert verdict.dropped < judge.TOLERANCE, sample.recipe
        if verdict.leak < judge.EXACT:
            conserving += 1
            lost += [str(sample.recipe)] * (not verdict.kept)
    assert conserving >= 80 and len(lost) <= 0.05 * conserving, lost


@pytest.mark.parametrize("seed", range(1000, 1020))
def test_a_leak_of_1e_9_is_kept_in_the_state(seed, cluster):
    sample = sample_for(recipe_for(seed)._replace(qubits=8, text="memory"))
    leaking, _, values, state = leaks.spoiled(sample, leaks.SMALL_LEAKS[seed % 5], 4e-9)
    assert not assert_right(leaking, values, state, cluster).kept


@pytest.mark.parametrize("outside", [0b000111, 0b111111, 0])
def test_a_prepared_state_with_1e_9_in_another_sector_keeps_it(outside):
    vector = np.zeros(64)
    vector[[0b000011, 0b001100, 0b100001, outside]] = 0.8, -0.48, 0.36, 1e-9
    circuit = QuantumCircuit(6)
    circuit.initialize(vector)
    shape = Planner(Problem(to_circuit(circuit)), storage="auto").shapes(1)[0]
    assert judge.dropped_by(shape, vector) == 0


def test_the_arithmetic_of_rebuilding_does_not_spend_the_budget_of_a_trotter_circuit():
    circuit, rng = QuantumCircuit(12), np.random.default_rng(0)
    circuit.x(range(6))
    for q in [*range(11)] * 10:
        for rotate, angle in (circuit.rxx, 0.1), (circuit.ryy, 0.1), (circuit.rzz, 0.07):
            rotate(angle, q, q + 1)
        circuit.rz(rng.normal(), q)
    circuit = transpile(circuit, basis_gates=["u", "cz"], optimization_level=2, seed_transpiler=1)
    lowered = lower(to_circuit(circuit))
    assert lowered.counted_qubits == 12 and lowered.rounding < 1.5e-12
