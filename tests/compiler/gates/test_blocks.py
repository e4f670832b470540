"""Rebuilding conserving blocks keeps the state, and removes no more than its budget."""

import math

import numpy as np
import pytest
from numpy.testing import assert_allclose
from scipy.linalg import expm

from qshard.compiler.lowering.blocks.cartan import cartan
from qshard.compiler.lowering.blocks.phases import cost_of, shortened
from qshard.compiler.lowering.lower import lower
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter
from qshard.model.matrices import SWAP, X, Y, Z
from qshard.model.problem import Problem
from tests.support.lowered import run_lowered
from tests.support.random_problems import random_unitary


def matrix_of(pair):
    return np.kron(*(w * np.eye(2) - 1j * (x * X + y * Y + z * Z) for w, x, y, z in pair))


def interaction(angles):
    return expm(-0.5j * sum(a * np.kron(p, p) for a, p in zip(angles, (X, Y, Z), strict=True)))


def test_cartan_decomposition_with_equal_and_nearly_equal_angles():
    rng = np.random.default_rng(0)
    for _ in range(500):
        a = rng.normal()
        choices = [0, math.pi / 2, math.pi, a, -a, a + 1e-9, 1e-7, 3e-12, rng.normal()]
        before, after = (np.kron(random_unitary(rng, 1), random_unitary(rng, 1)) for _ in range(2))
        matrix = after @ interaction(rng.choice(choices, 3)) @ before
        found = cartan(matrix[None].copy())
        middle = (SWAP if found.swaps else np.eye(4)) @ interaction(found.angles)
        rebuilt = np.exp(1j * found.phase) * matrix_of(found.after) @ middle
        assert_allclose(rebuilt @ matrix_of(found.before), matrix, rtol=0, atol=1e-14)


def hidden(gates, qubits, seed):
    """Each CX is one matrix with a swap, between random bases that its neighbours undo."""
    rng, places, result = np.random.default_rng(seed), list(range(qubits)), []
    for gate in gates:
        on = tuple(places[qubit] for qubit in gate.qubits)
        if gate.name != "cx":
            result.append(Gate(gate.name, on, gate.angles))
            continue
        low, high = (random_unitary(rng, 1) for _ in on)
        matrix = np.kron(high, low) @ SWAP @ np.eye(4)[[0, 3, 2, 1]]
        result.append(Gate("unitary", on, matrix=matrix))
        result += [
            Gate("unitary", (q,), matrix=m.conj().T) for q, m in zip(on, (low, high), strict=True)
        ]
        places[gate.qubits[0]], places[gate.qubits[1]] = on[::-1]
    return result


def givens(first, second, a, b):
    frame = [Gate("h", (a,)), Gate("cx", (a, b))]
    return [*frame, Gate("ry", (a,), (first,)), Gate("ry", (b,), (second,)), *frame[::-1]]


def layers(angle, fault=()):
    gates = [Gate("x", (0,)), Gate("x", (1,))]
    for k in range(8):
        gates += givens(angle * (k + 1), angle * (k + 1), k % 4, k % 4 + 2)
        gates += fault if k == 3 else ()
    return Circuit(6, ["t", "u"], hidden(gates, 6, seed=1))


@pytest.mark.parametrize("angle", [0.37, 1e-6, parameter(0), parameter(0) * parameter(1) + 0.2])
def test_hidden_givens_rotations_are_real_and_keep_both_spins(angle):
    lowered = lower(circuit := layers(angle))
    expected = reference.state(circuit, (0.7, -1.3))
    assert_allclose(run_lowered(lowered, (0.7, -1.3)), expected, rtol=0, atol=1e-13)
    assert lowered.real and sorted(map(int.bit_count, lowered.conserved)) == [3, 3]
    assert sum(bool(each.x) for each in lowered.operations) <= 16


@pytest.mark.parametrize(
    ("fault", "params"),
    [
        ([Gate("rx", (2,), (2e-9,))], (0.7, 0.0)),
        ([Gate("rx", (2,), (1e-18 * parameter(1),))], (0.7, 1e10)),
        (givens(parameter(1), (1 + 1e-12) * parameter(1), 0, 2), (0.7, 1e4)),
        (givens(1e-13, -1e-13, 0, 2) * 300, (0.7, 0.0)),
    ],
)
def test_a_small_leak_is_kept(fault, params):
    lowered = lower(circuit := layers(parameter(0), fault))
    expected = reference.state(circuit, params)
    assert_allclose(run_lowered(lowered, params), expected, rtol=0, atol=1.2e-11)
    assert sum(lowered.conserved) != 0b111111


def test_a_product_of_parameters_is_recognised_in_any_spelling():
    t, u = parameter(0), parameter(1)
    lowered = lower(circuit := layers(0.37, givens((0.5 * t) * u, -0.25 * (u * (-2.0 * t)), 0, 2)))
    expected = reference.state(circuit, (0.7, -1.3))
    assert_allclose(run_lowered(lowered, (0.7, -1.3)), expected, rtol=0, atol=1e-13)
    assert sum(lowered.conserved) == 0b111111


def test_the_plan_records_what_rebuilding_has_dropped():
    circuit = layers(
        parameter(0), [Gate("rx", (2,), (9e-16,)), Gate("rz", (2,), (parameter(1),))] * 2000
    )
    lowered = lower(circuit)
    error = np.linalg.norm(run_lowered(lowered, (0.7, 0)) - reference.state(circuit, (0.7, 0)))
    assert 5e-13 < error < 1.01 * make_plan(Problem(circuit), 1).rounding < 2.1e-11


def test_the_plan_records_what_was_removed():
    circuit = layers(parameter(0), [Gate("rx", (2,), (2e-12,))])
    lowered = lower(circuit)
    error = np.linalg.norm(run_lowered(lowered, (0.7, 0)) - reference.state(circuit, (0.7, 0)))
    assert sum(lowered.conserved) == 0b111111
    assert 5e-13 < error < 1.01 * lowered.rounding < 3e-12
    assert make_plan(Problem(circuit), 1).rounding == lowered.rounding + lowered.hidden


def test_fifteen_phases_that_multiply_to_one_cancel_on_any_four_strings():
    strings = np.array([0])
    for generator in 0b1, 0b110, 0b1000, (1 << 30) - 16:
        strings = np.append(strings, strings ^ generator)
    assert cost_of(shortened(dict.fromkeys(strings[1:].tolist(), math.pi / 4))) == 0


@pytest.mark.parametrize("string", range(1, 16))
def test_cancelling_phases_keeps_any_other_angle_on_their_strings(string):
    def diagonal(angles):
        signs = (-1.0) ** np.bitwise_count(np.arange(16)[:, None] & list(angles))
        return np.exp(-0.5j * signs @ list(angles.values()))

    angles = dict.fromkeys(range(1, 16), math.pi / 4) | {string: 0.3}
    shorter = shortened(angles)
    assert cost_of(shorter) == 1 or string == 15  # The widest string has no shorter form.
    assert_allclose(diagonal(shorter), diagonal(angles), rtol=0, atol=1e-14)
