"""Samples follow a circuit's final measurements, and Cirq's exports keep Cirq's qubit numbers."""

import pickle

import numpy as np
import pytest

import qshard
from qshard import formats

HEAD = 'OPENQASM 3; include "stdgates.inc"; qubit[3] q; x q[0]; x q[1];'
CIRQ = """// Generated from Cirq v1.7.0
OPENQASM 2.0;
include "qelib1.inc";
// Qubits: [q(4), q(1), q(2)]
qreg q[3];
ry(0.3) q[0];
ry(0.5) q[1];
x q[2];
"""


@pytest.fixture
def saved(tmp_path):
    def save(text, name="circuit.qasm"):
        (path := tmp_path / name).write_text(text)
        return path

    return save


@pytest.mark.parametrize(
    ("measurements", "outcome"),
    [
        ("", 0b011),
        ("measure q[1];", 0b011),
        ("bit[3] c; c = measure q;", 0b011),
        ("bit[3] c = measure q[:-1:];", 0b110),
        ("creg c[3]; measure q[0] -> c[2]; measure q[2] -> c[0]; measure q[1] -> c[1];", 0b110),
        ("bit[3] c; for int k in [0:2] { c[2 - k] = measure q[k]; }", 0b110),
        ("bit[4] c; c[3] = measure q[0];", 0b1000),
        ("bit[2] c; c[{1, 0}] = measure q[1:2];", 0b10),
        ("bit a; bit[5] idle; bit[2] b; b = measure q[0:1]; a = measure q[2];", 0b110),
        ("bit c; c = measure q[0]; c = measure q[2];", 0),
        ("bit[100] c; c[99] = measure q[0]; c[1] = measure q[0];", 1 << 99 | 2),
    ],
)
def test_counts_are_of_the_classical_bits(measurements, outcome, saved, cluster):
    path = saved(HEAD + measurements)
    found = qshard.simulate(path, shots=5, largest=1, cluster=cluster)
    assert (found.counts, [*found.amplitudes]) == ({outcome: 5}, [0b011])
    again = formats.parse_qasm(formats.write_qasm(qshard.read_circuit(path)))
    assert qshard.analyze(again, shots=5, cluster=cluster).counts == {outcome: 5}


@pytest.mark.parametrize(
    "measurements",
    [
        "bit[3] c; let d = c[1:2]; d = measure q[0:1];",
        'bit[2] c = "10"; c[0] = measure q[0];',
        "bit[3] c = measure q; c[0] = 0;",
        "{ bit c = measure q[0]; }",
    ],
)
def test_measurements_that_cannot_be_followed_refuse_only_shots(measurements, saved, cluster):
    path = saved(HEAD + measurements)
    with pytest.raises(qshard.InputError, match="its measurements do not show"):
        qshard.simulate(path, shots=5, cluster=cluster)
    assert qshard.simulate(path, amplitudes=[3], cluster=cluster).amplitudes == {3: 1}


def test_counts_of_some_qubits_add_up(saved, cluster):
    whole = qshard.simulate(saved(HEAD + "h q;"), shots=99, seed=1, cluster=cluster).counts
    path = saved(HEAD + "h q; bit c = measure q[1];")
    part = qshard.simulate(path, shots=99, seed=1, cluster=cluster).counts
    assert part == {b: sum(n for k, n in whole.items() if k >> 1 & 1 == b) for b in (0, 1)}


def test_measurements_stay_with_a_circuit_and_its_run(tmp_path, cluster):
    circuit = formats.parse_qasm(HEAD + "input float a; rz(a) q[0]; bit[3] c = measure q[:-1:];")
    operator = qshard.PauliSum.from_terms([(1.0, "Z0")])
    qshard.train(circuit, operator, [0.1], run=tmp_path / "run", steps=1, cluster=cluster)
    assert qshard.analyze(run=tmp_path / "run", shots=5, cluster=cluster).counts == {0b110: 5}
    for made, outcome in (
        (qshard.trained_circuit(tmp_path / "run")[0], 0b110),
        (pickle.loads(pickle.dumps(circuit.bind([0.1]))), 0b110),
        (qshard.Circuit(4).compose(circuit, [3, 0, 1]), 0b110),
        (qshard.start_from({0b101: 1}, circuit), 0b101),
        (qshard.start_from({0b110: 1}, circuit), 0b011),
    ):
        assert qshard.simulate(made, shots=5, cluster=cluster).counts == {outcome: 5}


def test_a_qiskit_circuit_whose_swap_was_transpiled_away(saved, cluster):
    qiskit = pytest.importorskip("qiskit")
    from qiskit import qasm2, qasm3

    from qshard.adapters.qiskit import to_circuit

    circuit = qiskit.QuantumCircuit(3, 2)
    circuit.x(0)
    circuit.swap(0, 2)
    circuit.measure_all()
    routed = qiskit.transpile(circuit, basis_gates=["u", "cx"], seed_transpiler=1)
    assert "cx" not in routed.count_ops()
    for source in to_circuit(routed), saved(qasm2.dumps(routed)), saved(qasm3.dumps(routed), "3"):
        assert qshard.simulate(source, shots=5, cluster=cluster).counts == {0b100: 5}


def test_cirqs_operator_meets_the_qubits_that_it_names(saved, tmp_path, cluster):
    circuit, operator = saved(CIRQ), saved("0.5*Z(q(4))*Z(q(2))+X(q(1))\n", "h.txt")
    wanted = pytest.approx(np.sin(0.5) - 0.5 * np.cos(0.3), abs=1e-12)
    assert qshard.evaluate(circuit, operator, cluster=cluster).energy == wanted
    assert qshard.analyze(circuit, observables=[operator], cluster=cluster).observables == [wanted]
    circuit = saved(CIRQ.replace("qreg", "input float a; qreg").replace("0.3", "a"))
    [wanted_energy, run] = np.sin(0.5) - 0.5, tmp_path / "run"
    qshard.train(circuit, operator, [0.0], run=run, steps=1, cluster=cluster)
    assert qshard.status(run).energy == pytest.approx(wanted_energy, abs=1e-12)


def test_other_qubit_numbers_beside_a_renumbered_export_are_refused(saved, cluster):
    path = saved(CIRQ + "creg m[1]; measure q[2] -> m[0];")
    for call in (
        lambda: qshard.evaluate(path, saved("1.0 [Z1]", "h.txt"), cluster=cluster),
        lambda: qshard.simulate(path, amplitudes=[4], cluster=cluster),
        lambda: qshard.simulate(path, marginals=[1], shots=5, cluster=cluster),
        lambda: qshard.simulate(saved(CIRQ, "unmeasured"), shots=5, cluster=cluster),
        lambda: formats.parse_qasm(CIRQ.replace("q(4), q(1), q(2)", "1, 2, 3")),
    ):
        with pytest.raises(qshard.InputError, match="Cirq renumbered"):
            call()
    assert qshard.simulate(path, shots=5, cluster=cluster).counts == {1: 5}
    either = [qshard.read_circuit(path, cirq_numbers=x) for x in (True, False)]
    assert [(each.qubits, each.readout) for each in either] == [(5, (2,)), (3, (2,))]


@pytest.mark.parametrize("listed", ["q(0), q(1), q(2)", "q(0, 1), q(1, 0), a", "q(0), q(1), _c(0)"])
def test_an_export_with_one_numbering_is_read(listed):
    assert formats.parse_qasm(CIRQ.replace("q(4), q(1), q(2)", listed)).qubits == 3


def test_measurements_outlast_gates_on_other_qubits(cluster):
    measured = formats.parse_qasm(HEAD + "bit[3] c = measure q[:-1:];")
    flip = qshard.CircuitBuilder(1).x(0).build()
    for made, outcome in (
        (measured.compose(qshard.Circuit(3)), 0b110),
        (measured.compose(flip, [3]), 0b110),
        (measured.compose(flip.with_readout((0,)), [3]), 0b1110),
        (measured.compose(measured.with_readout((0, 1, 2))), 0),
        (measured.with_readout((0, 1, 2)).compose(flip, [2]), 0b111),
        (qshard.CircuitBuilder.from_circuit(measured).build(), 0b110),
        (qshard.CircuitBuilder(4).extend(measured).x(3).extend(flip, [3]).build(), 0b110),
    ):
        assert qshard.simulate(made, shots=5, cluster=cluster).counts == {outcome: 5}


def test_a_gate_after_a_permuted_measurement_refuses_only_shots(cluster):
    measured = formats.parse_qasm(HEAD + "bit[3] c = measure q[:-1:];")
    flip = qshard.CircuitBuilder(1).x(0).build()
    for made in measured.compose(flip), qshard.CircuitBuilder.from_circuit(measured).x(0).build():
        with pytest.raises(qshard.InputError, match="its measurements do not show"):
            qshard.simulate(made, shots=5, cluster=cluster)
        assert qshard.simulate(made, amplitudes=[2], cluster=cluster).amplitudes == {2: 1}


def test_a_saved_simulation_keeps_its_measurements(saved, tmp_path, cluster):
    qshard.simulate(saved(HEAD + "bit[3] c = measure q[:-1:];"), run=tmp_path / "run")
    assert qshard.analyze(run=tmp_path / "run", shots=5, cluster=cluster).counts == {0b110: 5}


def test_a_training_does_not_go_on_with_other_measurements(tmp_path, cluster):
    circuit = formats.parse_qasm(HEAD + "input float a; rz(a) q[0]; bit[3] c = measure q[:-1:];")
    given = {"hamiltonian": qshard.PauliSum.from_terms([(1.0, "Z0")]), "cluster": cluster}
    qshard.train(circuit, run=tmp_path / "run", steps=1, **given)
    for readout in (0, 1, 2), (1, 0):
        with pytest.raises(qshard.InputError, match="other measurements"):
            qshard.train(circuit.with_readout(readout), run=tmp_path / "run", steps=2, **given)
    assert qshard.train(circuit, run=tmp_path / "run", steps=2, **given).step == 2
