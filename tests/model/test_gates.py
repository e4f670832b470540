import math

import numpy as np
import pytest
from numpy.testing import assert_allclose

from qshard.model import reference
from qshard.model.circuit import Circuit, Gate
from qshard.model.gates import GATES, PRIMITIVES, primitives
from tests.support.random_problems import REAL_GATES, random_gate, random_state, random_unitary


def assert_primitives_match(gate, vector, params=()):
    parts = list(primitives(gate))
    assert all(part.name in PRIMITIVES and not part.inverse for part in parts)
    assert all(len(part.qubits) <= 2 for part in parts if part.name == "unitary")
    result = reference.state(Circuit(7, [], parts), params, vector)
    assert_allclose(result, reference.apply_gate(vector, gate, params), atol=1e-13, rtol=0)


@pytest.mark.parametrize("name", GATES)
def test_definition_equals_matrix(name):
    rng = np.random.default_rng(1)
    for _ in range(40):
        gate = random_gate(rng, 7, 3, name)
        assert_primitives_match(gate, random_state(rng, 7), rng.normal(size=3))


@pytest.mark.parametrize("name", REAL_GATES)
def test_real_gates_have_real_primitives(name):
    rng = np.random.default_rng(2)
    for _ in range(10):
        for part in primitives(random_gate(rng, 6, 2, name, real=True)):
            result = reference.apply_gate(random_state(rng, 6, real=True), part, [0.3, 0.9])
            assert not result.imag.any()


@pytest.mark.parametrize("beta", [math.pi / 2, -math.pi / 2])
def test_xx_plus_yy_is_real_at_a_quarter_turn(beta):
    gate = Gate("xx_plus_yy", (4, 1), (0.7, beta))
    assert_primitives_match(gate, random_state(np.random.default_rng(3), 7))
    assert [part.paulis for part in primitives(gate)] == ["", "Y", ""]


@pytest.mark.parametrize("width", [3, 4, 5])
def test_wide_unitaries_are_factored(width):
    rng = np.random.default_rng(width)
    phases = np.exp(1j * rng.normal(size=1 << width))
    shuffle = np.eye(1 << width, dtype=complex)[rng.permutation(1 << width)]
    for matrix in (random_unitary(rng, width), np.diag(phases), shuffle):
        gate = Gate("unitary", tuple(rng.permutation(7)[:width].tolist()), matrix=matrix)
        assert_primitives_match(gate, random_state(rng, 7))


def test_controls_stay_off_the_frame_of_an_excitation():
    parts = primitives(Gate("double_excitation", (0, 1, 2, 3), (0.5,), ((4, 0),)))
    assert [part.name for part in parts if (4, 0) in part.controls] == ["pauli_rotation"]


def test_a_rounded_matrix_is_made_unitary():
    matrix = random_unitary(np.random.default_rng(6), 2).round(12)
    (part,) = primitives(Gate("unitary", (0, 1), matrix=matrix))
    assert_allclose(part.matrix, matrix, atol=1e-12, rtol=0)
    assert_allclose(part.matrix.conj().T @ part.matrix, np.eye(4), atol=1e-15, rtol=0)


def test_excitations_equal_pennylanes():
    qml = pytest.importorskip("pennylane")
    for name, theirs in [("single", qml.SingleExcitation), ("double", qml.DoubleExcitation)]:
        row = GATES[f"{name}_excitation"]
        wires = range(row.qubits)
        expected = theirs(0.7, wires).matrix(wire_order=wires[::-1])
        assert_allclose(row.matrix(None, (0.7,)), expected, atol=1e-15, rtol=0)


def test_matrices_equal_qiskits():
    library = pytest.importorskip("qiskit.circuit.library")
    theirs = {name: type(gate) for name, gate in library.get_standard_gate_name_mapping().items()}
    theirs |= {"rc3x": library.RC3XGate, "c3sqrtx": library.C3SXGate, "c3x": library.C3XGate}
    shared = [name for name in GATES if name in theirs]
    assert len(shared) > 40
    for name in shared:
        angles = (0.3, -1.1, 2.4, 0.8)[: GATES[name].angles]
        gate = getattr(theirs[name], "base_class", None)
        expected = (gate if isinstance(gate, type) else theirs[name])(*angles).to_matrix()
        assert_allclose(GATES[name].matrix(None, angles), expected, atol=1e-15, rtol=0)
