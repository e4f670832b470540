"""Determinants are never put in front of a start that the circuit prepares itself."""

import pytest

import qshard
from qshard.formats import parse_qasm, write_qasm

START = {"200": 0.9, "020": -0.3j, "002": 0.2, "ab0": 0.1}
PLAIN = qshard.build_ansatz("uccsd", qshard.load_molecule("lih", active_space=(2, 3))).circuit
HEADER = 'OPENQASM 3.0; include "stdgates.inc"; input float t; qubit[4] q;'


@pytest.mark.parametrize("is_exported", [False, True])
def test_a_start_is_not_applied_twice(is_exported):
    once = qshard.start_from(START, PLAIN)
    once = parse_qasm(write_qasm(once)) if is_exported else once
    assert qshard.start_from(START, once).gates == once.gates
    for other in {"200": 1}, {"200": 0.8, "020": 0.6}:
        with pytest.raises(qshard.InputError, match="other determinants"):
            qshard.start_from(other, once)


@pytest.mark.parametrize("flip", ["U(pi, 0, pi) {0};", "rx(3.14159) {0};", "sx {0}; sx {0};"])
def test_a_reference_of_other_gates_is_refused_though_nothing_is_conserved(flip):
    circuit = parse_qasm(HEADER + flip.format("q[0:1]") + "h q; ry(t) q; cz q[0], q[2];")
    with pytest.raises(qshard.InputError, match="fills 2 of its qubits"):
        qshard.start_from({"20": 0.8, "02": 0.6}, circuit)


@pytest.mark.parametrize("opening", ["h q;", "x q[0:1]; ry(0.3) q;", "ry(t/3) q; rx(pi) q[0:1];"])
def test_other_fixed_gates_stay_behind_the_start(opening):
    circuit = parse_qasm(HEADER + opening + "ry(t) q; cz q[0], q[2];")
    assert qshard.start_from({"20": 0.8, "02": 0.6}, circuit).gates[-9:] == circuit.gates[-9:]


@pytest.mark.xfail(strict=True, reason="its gates look like excitations whose angles are bound")
def test_a_start_without_parameters_is_not_given_another():
    once = qshard.start_from(START, qshard.CircuitBuilder(6).x(0).x(1).build())
    with pytest.raises(qshard.InputError, match="other determinants"):
        qshard.start_from({"200": 0.8, "020": 0.6}, once)
