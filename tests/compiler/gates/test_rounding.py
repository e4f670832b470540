"""What lowering takes for rounding never adds up, and large constants cost no digits."""

import math

import numpy as np
import pytest
from numpy.testing import assert_allclose

from qshard.compiler.lowering.lower import lower
from qshard.model import reference
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter
from qshard.model.gates import GATES
from tests.support.lowered import run_lowered
from tests.support.random_problems import random_gate

PLUS = [Gate("h", (0,)), Gate("h", (1,))]


def check(circuit, expected, params=(), atol=1.2e-11):
    assert_allclose(run_lowered(lower(circuit), params), expected, atol=atol, rtol=0)


def repeated(unit, count, params=()):
    """The circuit, and its state from the eigenvalues of a unit that is diagonal."""
    names = ["a"] * len(params)
    diagonal = reference.state(Circuit(2, names, unit), params, np.ones(4, complex))
    return Circuit(2, names, PLUS + unit * count), np.exp(1j * count * np.angle(diagonal)) / 2


@pytest.mark.parametrize(
    "unit",
    [
        [Gate("p", (0,), (9e-16,))],
        [Gate("cp", (0, 1), (9e-16,))],
        [Gate("p", (0,), (math.pi / 2 + 9e-16,)), Gate("sdg", (0,))],
        [Gate("p", (0,), (10 * math.pi,))],
    ],
)
def test_many_angles_just_off_a_quarter_turn(unit):
    check(*repeated(unit, 150_000), atol=2e-11)


def test_many_leaks_that_rebuilding_cannot_tell_from_its_own_rounding():
    leaks = [Gate("rx", (0,), (9e-16,))] * 80_000
    circuit = Circuit(2, ["a"], [Gate("x", (1,)), Gate("givens", (0, 1), (parameter(0),)), *leaks])
    check(circuit, np.array([0, 0, 1, -4.5e-16j * len(leaks)]), [0.0], atol=2.1e-11)


def test_many_pairs_that_nearly_cancel():
    near = [Gate("rz", (0,), (0.25,)), Gate("rz", (0,), (9e-16 - 0.25,))]
    apart = [Gate("ry", (0,), (parameter(0),))]
    circuit = Circuit(1, ["a"], [PLUS[0], *(near + apart) * 60_000])
    half = 60_000 * (0.25 + near[1].angles[0]) / 2
    check(circuit, np.exp([-1j * half, 1j * half]) / math.sqrt(2), [0.0])


def test_many_matrices_that_are_nearly_real():
    tilt = np.diag([1, 1 + 1.5e-15j])
    unit = [Gate("ry", (0,), (0.3,)), Gate("unitary", (0,), matrix=tilt), Gate("ry", (0,), (-0.3,))]
    circuit = Circuit(1, ["a"], [*unit, Gate("rx", (0,), (parameter(0),))] * 20_000)
    check(circuit, reference.state(circuit, [0.0]), [0.0])


def test_a_long_sum_of_equal_angles():
    count = 100_003
    circuit = Circuit(2, [], PLUS + [Gate("p", (0,), (30.1,))] * count)
    high = float(np.float32(30.1))  # So that both products are exact enough.
    turn = np.exp(1j * count * high) * np.exp(1j * count * (30.1 - high))
    check(circuit, np.array([1, turn, 1, turn]) / 2)


@pytest.mark.parametrize("size", [1e3, 1e7, 1e12, 1e300])
def test_huge_constant_angles(size):
    rng = np.random.default_rng(1)
    names = [name for name in GATES if name in ("rx", "ry", "rz", "p", "cp", "crz", "rzz", "h")]
    gates = [random_gate(rng, 4, 0, str(name)) for name in rng.choice(names, 80)]
    for place, gate in enumerate(gates):
        angles = tuple(angle * size ** int(rng.integers(2)) for angle in gate.angles)
        gates[place] = Gate(gate.name, gate.qubits, angles, gate.controls, gate.inverse)
    check(Circuit(4, [], gates), reference.state(Circuit(4, [], gates)), atol=1e-13)


def test_exact_quarter_turns_cost_nothing_however_many():
    unit = [Gate("rx", (0,), (math.pi / 2,)), Gate("rz", (0,), (-3 * math.pi / 2,))]
    assert not lower(Circuit(1, [], unit * 150_000)).angles
