"""What Braket, Qiskit, pytket, Cirq and PennyLane write, against each tool's matrices."""

import numpy as np
import pytest
from numpy.testing import assert_allclose
from scipy.linalg import block_diag, expm

from qshard.errors import InputError
from qshard.formats import parse_qasm, write_qasm
from qshard.formats.qasm.library import LIBRARY
from qshard.model import reference
from qshard.model.builder import CircuitBuilder

A, B, C = 0.7, -1.9, 2.3
ONE, X = np.eye(2), np.array([[0, 1], [1, 0]])
Y, Z = np.array([[0, -1j], [1j, 0]]), np.diag([1, -1])
XX, YY, ZZ = (np.kron(pauli, pauli) for pauli in (X, Y, Z))
ROOT_X = np.array([[1 + 1j, 1 - 1j], [1 - 1j, 1 + 1j]]) / 2
STANDARD = 'OPENQASM 3.0; include "stdgates.inc";'


def axis(angle):
    return np.cos(angle) * X + np.sin(angle) * Y


def turn(angle, generator):
    return expm(-0.5j * angle * generator)


def phase_at(place):
    return np.diag(np.exp(1j * A * (np.arange(4) == place)))


def matrix(statement, width, header=""):
    """The first qubit is the highest bit, as Braket prints its matrices."""
    qubits = ", ".join(f"q[{k}]" for k in reversed(range(width)))
    end = "\n" if statement.startswith("#") else ";"
    circuit = parse_qasm(f"{header} qubit[{width}] q;\n{statement} {qubits}{end}")
    return np.array([reference.state(circuit, [], column) for column in np.eye(1 << width)]).T


MATRICES = {
    "i": ONE,
    "si": np.diag([1, -1j]),
    "ti": np.diag([1, np.exp(-0.25j * np.pi)]),
    "v": ROOT_X,
    "vi": ROOT_X.conj(),
    "cv": block_diag(ONE, ROOT_X),
    "cnot": block_diag(ONE, X),
    "ccnot": block_diag(np.eye(6), X),
    f"phaseshift({A})": np.diag([1, np.exp(1j * A)]),
    f"cphaseshift({A})": phase_at(3),
    f"cphaseshift00({A})": phase_at(0),
    f"cphaseshift01({A})": phase_at(1),
    f"cphaseshift10({A})": phase_at(2),
    f"pswap({A})": block_diag(1, np.exp(1j * A) * X, 1),
    f"xx({A})": turn(A, XX),
    f"yy({A})": turn(A, YY),
    f"zz({A})": turn(A, ZZ),
    f"xy({A})": turn(-A / 2, XX + YY),
    "ecr": (np.kron(X, ONE) - np.kron(Y, X)) / np.sqrt(2),
    f"prx({A}, {B})": turn(A, axis(B)),
    f"gpi({A})": axis(A),
    f"gpi2({A})": turn(np.pi / 2, axis(A)),
    f"ms({A}, {B}, {C})": turn(C, np.kron(axis(A), axis(B))),
    f"U1q({A}, {B})": turn(A, axis(B)),
    "ZZ()": turn(np.pi / 2, ZZ),
    f"ZZ({A})": turn(A, ZZ),
    f"Rxxyyzz({A}, {B}, {C})": turn(1, A * XX + B * YY + C * ZZ),
}
FROM_QISKIT = {"dcx": ("DCXGate", ()), "xx_minus_yy": ("XXMinusYYGate", (A, B))}
FROM_QISKIT |= {"c3sx": ("C3SXGate", ()), "rcccx": ("RC3XGate", ()), "ecr": ("ECRGate", ())}


@pytest.mark.parametrize("gate", MATRICES)
def test_library_gates_have_their_makers_matrices(gate):
    expected = MATRICES[gate]
    assert_allclose(matrix(gate, len(expected).bit_length() - 1), expected, atol=1e-14, rtol=0)


@pytest.mark.parametrize("name", FROM_QISKIT)
def test_qiskits_further_gates(name):
    kind, angles = FROM_QISKIT[name]
    gate = getattr(pytest.importorskip("qiskit.circuit.library"), kind)(*angles)
    expected = pytest.importorskip("qiskit.quantum_info").Operator(gate).reverse_qargs().data
    ours = matrix(f"{name}({', '.join(map(str, angles))})", gate.num_qubits)
    assert_allclose(ours, expected, atol=1e-14, rtol=0)


def test_every_library_gate_is_checked():
    assert {gate.partition("(")[0] for gate in MATRICES} | set(FROM_QISKIT) == set(LIBRARY)


def test_a_files_own_gates_do_not_change_the_librarys():
    assert_allclose(matrix("cnot", 2, "gate cx a, b { }"), MATRICES["cnot"], atol=0, rtol=0)


def test_a_pragma_with_a_matrix_is_a_gate():
    pragma = (
        "#pragma braket unitary([[0, 1.0im, 0, 0], [0, 0, 0.6 - 0.8im, 0], "
        "[-1, 0, 0, 0], [0, 0, 0, -1e0im]])"
    )
    expected = [[0, 1j, 0, 0], [0, 0, 0.6 - 0.8j, 0], [-1, 0, 0, 0], [0, 0, 0, -1j]]
    assert_allclose(matrix(pragma, 2), expected, atol=1e-15, rtol=0)


@pytest.mark.parametrize(
    ("pragma", "cause"),
    [
        ("noise bit_flip(0.1)", "adds noise"),
        ("unitary([[1, 1], [0, 1]])", "from unitary"),
        ("unitary([[1, 0], [0]])", "not square"),
    ],
)
def test_other_pragmas_that_change_the_state_are_refused(pragma, cause):
    with pytest.raises(InputError, match=f"line 2: .*{cause}"):
        matrix(f"#pragma braket {pragma}", 1)


def test_only_unknown_pragmas_are_reported(caplog):
    parse_qasm("#pragma braket verbatim\nbox{ x $0; }\n#pragma braket result probability all")
    assert not caplog.text
    parse_qasm("pragma vendor twirl\nx $0;")
    assert "pragma vendor twirl" in caplog.text


@pytest.mark.parametrize(
    ("header", "gate", "phase"),
    [
        (STANDARD, f"ctrl @ U({A}, {B}, {C})", A / 2),
        ("gate x a { U(pi, 0, pi) a; }", f"ctrl @ U({A}, {B}, {C})", A / 2),
        ("", f"ctrl @ U({A}, {B}, {C})", A / 2),
        (STANDARD + f"gate g(a) r {{ U(a, {B}, {C}) r; }}", f"ctrl @ g({A})", A / 2),
        (STANDARD + f"gate g r, s {{ ctrl @ U({A}, {B}, {C}) r, s; }}", "g", A / 2),
        (STANDARD, f"ctrl @ u3({A}, {B}, {C})", -(B + C) / 2),
    ],
)
def test_a_controlled_u_with_two_readings_is_refused(header, gate, phase):
    with pytest.raises(InputError, match="the phase of U"):
        matrix(gate, 2, header)
    advised = STANDARD + f"gate meant r {{ u({A}, {B}, {C}) r; gphase({phase}); }}"
    wanted = matrix(f"cu({A}, {B}, {C}, {phase})", 2)
    assert_allclose(matrix("ctrl @ meant", 2, advised), wanted, atol=1e-14, rtol=0)


@pytest.mark.parametrize(
    ("header", "phase"),
    [
        ("gate braket r { v r; }", 0),
        ("gate x a { U(pi, 0, pi) a; } gate cx a, b { ctrl @ x a, b; }", 0),
        ("gate x a { U(pi, 0, pi) a; gphase(-pi / 2); }", A / 2),
    ],
)
def test_a_controlled_u_has_the_phase_of_the_files_dialect(header, phase):
    found = matrix(f"ctrl @ U({A}, {B}, {C})", 2, header)
    assert_allclose(found, matrix(f"cu({A}, {B}, {C}, {phase})", 2), atol=1e-14, rtol=0)


@pytest.mark.parametrize("header", ["OPENQASM 3.0;", STANDARD])
def test_the_cx_that_qiskit_defines_is_a_cnot(header):
    header += "gate cx c, t { ctrl @ U(pi, 0, pi) c, t; }"
    assert_allclose(matrix("cx", 2, header), MATRICES["cnot"], atol=1e-15, rtol=0)


def test_the_specifications_own_definition_of_x_can_be_controlled():
    header = "OPENQASM 3.0; gate x a { U(pi, 0, pi) a; gphase(-pi / 2); }"
    assert_allclose(matrix("ctrl @ x", 2, header), MATRICES["cnot"], atol=1e-15, rtol=0)


def test_a_u_without_controls_and_a_written_one_raise_no_question(caplog):
    assert len(parse_qasm(f"{STANDARD} qubit q; U(1, 2, 3) q; inv @ U(1, 2, 3) q;").gates) == 2
    circuit = CircuitBuilder(2).h(0).U(A, B, C, 1, controls={0: 0}).build()
    state = reference.state(parse_qasm(write_qasm(circuit)))
    assert_allclose(state, reference.state(circuit), atol=1e-15, rtol=0)
    assert not caplog.text


@pytest.mark.parametrize("version", ["qasm2", "qasm3"])
def test_qiskits_delays_do_nothing(version):
    circuit = pytest.importorskip("qiskit").QuantumCircuit(2)
    circuit.x(1)
    circuit.delay(160, 0)
    text = pytest.importorskip(f"qiskit.{version}").dumps(circuit)
    assert parse_qasm(text) == CircuitBuilder(2).x(1).build()


def test_qiskits_absolute_value_of_an_input():
    circuit = parse_qasm("input float a; qubit q; rx(abs(a)) q;")
    assert reference.angle_value(circuit.gates[0].angles[0], [-0.25]) == 0.25


def test_a_gate_on_no_qubits():
    start = "OPENQASM 3.0; qubit[2] q; h q[0];"
    defined = "gate idle(p) {} gate turn(p) { gphase(2 * p); } idle(0.3); ctrl @ turn(0.2) q[0];"
    assert parse_qasm(start + defined).gates == parse_qasm(start + "ctrl @ gphase(0.4) q[0];").gates
