"""Errors too small for rebuilding to see never add up beyond the budget, in any spelling."""

import math

import numpy as np
import pytest
from qiskit import QuantumCircuit, transpile
from scipy.linalg import expm

from qshard.adapters.qiskit import to_circuit
from qshard.compiler.lowering.blocks.basis_errors import BasisErrors, Rewriting
from qshard.compiler.lowering.lower import lower
from qshard.compiler.lowering.quaternions import UNITS
from qshard.compiler.lowering.split_circuit import primitive_gates
from qshard.compiler.removal import MOST_ROUNDING, Rules
from qshard.model import reference
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter
from tests.support.lowered import run_lowered

SHARE = 0.02
"""With this share of the budget, 2,000 errors weigh as much as 100,000."""
RULES = Rules(most=SHARE * MOST_ROUNDING)
TINY, X = 9e-16, np.array([[0, 1], [1, 0]])
CZ, CX, H = Gate("cz", (0, 1)), Gate("cx", (1, 0)), Gate("h", (0,))


def turn(name, angle):
    return Gate(name, (0,) if len(name) < 3 else (0, 1), (angle,))


def three_turns(error):
    """Their product turns about X by `error`, which no angle shows, and no sum about one axis."""
    return [turn("rx", 0.25), H, turn("rz", 0.125), H, turn("rx", error - 0.375)]


FREE = turn("rz", parameter(0))
NEARLY_CONSERVING = {
    "three axes": three_turns(8e-16),
    "three axes in a block": [CZ, *three_turns(2 * TINY), CZ, FREE],
    "three wide turns": [
        turn("rxx", 0.25),
        CX,
        Gate("rx", (1,), (0.125,)),
        CX,
        turn("rxx", TINY - 0.375),
        FREE,
    ],
    "phase": [Gate("p", (1,), (2 * TINY,)), turn("rx", 1e-16)],
    "rx": [turn("rx", TINY)],
    "ry": [turn("ry", -TINY)],
    "rxx": [turn("rxx", TINY), turn("rz", parameter(0))],
    "quarter turn": [turn("rx", math.pi / 2 + TINY), turn("rx", -math.pi / 2)],
    "step": [turn("rx", math.pi / 32 + 8e-16), turn("rx", -math.pi / 32)],
    "pair": [turn("rx", 0.25), turn("rx", TINY - 0.25)],
    "triple": [turn("rx", 0.25), turn("rx", 0.125), turn("rx", TINY - 0.375)],
    "in a block": [CZ, turn("rx", 2 * TINY), CZ, turn("rz", parameter(0))],
    "matrix": [Gate("unitary", (0,), matrix=expm(-0.5j * TINY * X))],
}


def with_repeats(unit, count):
    return Circuit(
        2, ["a"], [Gate("x", (1,)), Gate("givens", (0, 1), (parameter(0),)), *unit * count]
    )


@pytest.mark.parametrize("name", NEARLY_CONSERVING)
def test_many_tiny_errors_stay_within_the_budget(name):
    circuit = with_repeats(NEARLY_CONSERVING[name], 2000)
    states = run_lowered(lower(circuit, RULES), [0.0]), reference.state(circuit, [0.0])
    found, expected = (state / np.linalg.norm(state) for state in states)  # Each H lengthens it.
    assert np.linalg.norm(found - expected) <= SHARE * MOST_ROUNDING


@pytest.mark.parametrize("name", NEARLY_CONSERVING)
def test_a_few_tiny_errors_cost_no_sector(name):
    assert lower(with_repeats(NEARLY_CONSERVING[name], 100), RULES).counted_qubits == 2


def test_errors_that_cancel_within_a_block_leave_a_trotter_circuit_its_sector():
    circuit = QuantumCircuit(12)
    circuit.x(range(6))
    for qubit in [*range(11)] * 7:
        for rotate, angle in (circuit.rxx, 0.7), (circuit.ryy, 0.7), (circuit.rzz, 0.3):
            rotate(angle, qubit, qubit + 1)
    circuit = transpile(circuit, basis_gates=["u", "cz"], optimization_level=2, seed_transpiler=1)
    gates = [*to_circuit(circuit).gates, FREE]
    assert lower(Circuit(12, ["a"], gates), RULES).counted_qubits == 12


@pytest.mark.parametrize("error", [0.0, 2.0**-54, 2.0**-50])
def test_an_error_below_the_rounding_of_doubles_is_measured(error):
    gates = primitive_gates(Circuit(2, [], [CZ, *three_turns(error), CZ]))
    nothing = Rewriting((), False, (UNITS[0], UNITS[0]), (0, 0, 0.0))
    found = BasisErrors(2).measure((0, 1), gates[::-1], nothing)
    assert error / 2 <= found <= 1.07 * error / 2 + 1e-27


def test_blocks_of_matrices_are_measured_and_keep_their_sector():
    exchange = expm(0.3j * np.eye(4)[[0, 2, 1, 3]])
    tilt = expm(0.2j * X)
    unit = [
        Gate("unitary", (0, 1), matrix=np.kron(tilt, tilt) @ exchange),
        *(Gate("unitary", (qubit,), matrix=tilt.conj().T) for qubit in range(2)),
        FREE,
    ]
    assert lower(with_repeats(unit, 100), RULES).counted_qubits == 2
