"""Constant gates that prepare a state inside one sector keep that sector, however they do it."""

import math
from math import comb

import numpy as np
import pytest

import qshard
from qshard.compiler.lowering.lower import lower
from qshard.compiler.lowering.starts import opening, product_state
from qshard.compiler.planner import Planner
from qshard.model import reference
from qshard.model.circuit import Circuit
from qshard.model.problem import Problem
from qshard.model.superposition import superposition_gates
from tests.support.lowered import run_lowered
from tests.support.starts import add_excitations, excitations, random_determinants


def two_determinants(builder, qubits, leak=0.0):
    for qubit in range(4):
        builder.x(qubit)
    builder.ry(1.2, 4).cx(4, 5).cx(4, 2)
    return builder.cry(math.pi + leak, 4, 3).cz(4, 0) if leak else builder.cx(4, 3)


def singlets(builder, qubits):
    for first in range(0, qubits - 3, 4):
        for qubit in first, first + 1:
            builder.x(qubit).x(qubit + 2).h(qubit).cx(qubit, qubit + 2)
    return builder


def routed_singlets(builder, qubits):
    singlets(builder, qubits)
    for a in range(2, qubits - 2, 2):
        builder.cx(a, a + 2).cx(a + 2, a).cx(a, a + 2)
    return builder


def w_state(builder, qubits):
    """With CZ gates, so that a qubit is in another basis between them."""
    builder.x(0).x(1)
    for k, qubit in enumerate(range(0, qubits - 2, 2)):
        angle = math.acos(math.sqrt(1 / (qubits // 2 - k)))
        builder.ry(-angle, qubit + 2).cz(qubit, qubit + 2).ry(angle, qubit + 2)
    for qubit in range(0, qubits - 2, 2):
        builder.h(qubit).cz(qubit + 2, qubit).h(qubit)
    return builder


def with_a_work_qubit(builder, qubits):
    """The last qubit ends in 0. Phases that cancel leave a real state."""
    work = qubits - 1
    builder.x(0).x(1).h(work).t(work).cx(work, 0).cx(work, 2).cswap(work, 1, 3)
    return builder.tdg(2).ccx(2, 3, work)


def neel_cat(builder, qubits):
    builder.h(0)
    for qubit in range(1, qubits - qubits % 4):
        builder.cx(qubit - 1, qubit)
    for qubit in range(qubits - qubits % 4):
        builder.add("x" if qubit & 2 else "id", [qubit])
    return builder


OPENINGS = [two_determinants, singlets, routed_singlets, w_state, with_a_work_qubit, neel_cat]


def circuit_for(prepare, qubits, count=12, **options):
    builder = prepare(qshard.CircuitBuilder(qubits), qubits, **options)
    return add_excitations(builder, qubits, np.random.default_rng(1), count).build()


def is_conserving(lowered):
    return sum(lowered.conserved).bit_count() == lowered.qubits


def assert_same_state(lowered, circuit):
    params = np.random.default_rng(2).uniform(-2, 2, len(circuit.parameters))
    expected = reference.state(circuit, params)
    np.testing.assert_allclose(run_lowered(lowered, params), expected, rtol=0, atol=1e-12)


@pytest.mark.parametrize("form", ["built", "exported", "bound"])
@pytest.mark.parametrize("prepare", OPENINGS)
def test_an_opening_keeps_its_sector_its_state_and_its_realness(prepare, form):
    circuit = circuit_for(prepare, 12)
    if form != "built":
        circuit = qshard.parse_qasm(qshard.write_qasm(circuit))
    if form == "bound":
        circuit = circuit.bind(np.linspace(0.1, 1, len(circuit.parameters)))
    lowered = lower(circuit)
    assert is_conserving(lowered)
    assert lowered.real
    assert lowered.rounding < 1e-12
    assert_same_state(lowered, circuit)


@pytest.mark.parametrize("is_bound", [False, True])
@pytest.mark.parametrize("prepare", OPENINGS)
def test_at_38_qubits_the_sector_is_that_of_one_determinant(prepare, is_bound):
    circuit = circuit_for(prepare, 38, count=150)
    if is_bound:
        circuit = circuit.bind(np.linspace(0.1, 1, len(circuit.parameters)))
    planner = Planner(Problem(circuit), storage="sector")
    ones = planner.circuit.initial.bit_count() // 2
    assert planner.shapes(16)[0].sector.size == comb(19, ones) ** 2
    assert len(planner.loaded.operations) < 3 * 150 + 100


@pytest.mark.parametrize("leak", [1e-9, 1e-6, 0.1])
def test_a_start_that_leaks_gets_no_sector(leak):
    circuit = circuit_for(two_determinants, 12, leak=4 * leak)
    lowered = lower(circuit)
    assert lowered.conserved in ((), (0b010101010101,))  # Only a down spin leaks.
    assert_same_state(lowered, circuit)


def test_what_is_taken_for_zero_is_recorded():
    circuit = circuit_for(two_determinants, 12, leak=2e-13)
    plan = Planner(Problem(circuit), storage="sector").plan(1)
    assert 5e-14 < plan.rounding < 1e-12


def test_leaks_that_are_each_negligible_do_not_add_up():
    builder = two_determinants(qshard.CircuitBuilder(12), 12)
    for _ in range(12_000):
        builder.cry(3e-13, 4, 8).cx(4, 9).cx(4, 9)
    assert not is_conserving(lower(add_excitations(builder, 12, np.random.default_rng(1)).build()))


def test_a_circuit_that_conserves_as_it_is_written_is_not_searched(monkeypatch):
    monkeypatch.setattr(product_state.ProductState, "__init__", None)
    monkeypatch.setattr(opening, "expansions", None)
    circuit = circuit_for(lambda builder, _: builder.x(0).x(1).givens(0.3, 0, 2), 12)
    assert is_conserving(lower(circuit))


def test_an_angle_whose_parameter_cancels_is_no_constant():
    builder = two_determinants(qshard.CircuitBuilder(8), 8)
    theta = builder.parameter()
    circuit = builder.rx(theta - theta + math.pi / 2, 1).ry(theta, 2).cx(2, 6).build()
    assert_same_state(lower(circuit), circuit)


def test_openings_of_x_and_cx_keep_the_sector_of_any_excitations():
    """As when a run of ADAPT-VQE is planned anew, with all that it has grown."""
    for seed in range(100):
        rng, builder = np.random.default_rng(seed), qshard.CircuitBuilder(8)
        for _ in range(rng.integers(2, 12)):
            a, b = rng.choice(8, 2, replace=False)
            builder.x(a) if rng.random() < 0.4 else builder.cx(a, b)
        circuit = add_excitations(builder, 8, rng, int(rng.integers(1, 6))).build()
        lowered = lower(circuit)
        assert is_conserving(lowered), seed
        assert_same_state(lowered, circuit)


@pytest.mark.parametrize("seed", range(12))
def test_gates_for_any_basis_states_give_their_amplitudes(seed):
    rng = np.random.default_rng(seed)
    states = rng.choice(256, [1, 2, 30, 256][seed % 4], replace=False)
    values = rng.normal(size=len(states)) * [1, 1j, np.exp(7j * states)][seed % 3]
    values = values / np.linalg.norm(values)
    found = reference.state(Circuit(8, [], superposition_gates(states, values, range(8))))
    np.testing.assert_allclose(found[states], values, rtol=0, atol=1e-14)
    assert np.count_nonzero(found) == len(states)


def test_many_determinants_are_loaded_and_cost_no_rotation():
    rng = np.random.default_rng(3)
    body = excitations(38, rng, count=100)
    circuit = qshard.start_from(random_determinants(rng, 19, (9, 9), 300), body)
    planner = Planner(Problem(qshard.parse_qasm(qshard.write_qasm(circuit))), storage="auto")
    assert planner.shapes(16)[0].sector.size == comb(19, 9) ** 2
    assert len(planner.loaded.start.states) == 300
    assert len(planner.loaded.operations) <= len(body.gates)
