"""Qiskit's own circuits, as it exports them, give Qiskit's states."""

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2, qasm3
from qiskit.circuit import library
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Statevector, random_unitary

import qshard

SEEDS = range(7)
GATES = [
    library.QFTGate(7),
    library.MCXGate(6),
    library.MCPhaseGate(0.3, 5, ctrl_state=9),
    library.RYGate(0.7).control(3, annotated=False),
    library.UnitaryGate(random_unitary(8, seed=1)),
    library.PermutationGate([2, 0, 3, 1]),
    library.XXMinusYYGate(0.4, 0.2),
    library.ECRGate(),
    library.HalfAdderGate(3),
]
each_version = pytest.mark.parametrize("version", [qasm2, qasm3], ids=["qasm2", "qasm3"])


def assert_same_state(circuit, version, cluster, folder):
    """Exports drop global phases, so states are compared up to one."""
    (path := folder / "circuit.qasm").write_text(version.dumps(circuit))
    wanted = Statevector(circuit).data
    got = qshard.simulate(path, amplitudes=range(wanted.size), cluster=cluster)
    found = np.array([got.amplitudes[k] for k in range(wanted.size)])
    np.testing.assert_allclose(found * np.vdot(found, wanted), wanted, rtol=0, atol=1e-10)


@each_version
@pytest.mark.parametrize("gate", GATES, ids=lambda gate: gate.name)
def test_a_gate_of_the_library(gate, version, cluster, tmp_path):
    rng, circuit = np.random.default_rng(0), QuantumCircuit(gate.num_qubits)
    for qubit in circuit.qubits:
        circuit.u(*rng.normal(size=3), qubit)
    circuit.append(gate, circuit.qubits[::-1])
    assert_same_state(circuit, version, cluster, tmp_path)


@each_version
def test_a_random_circuit(seed, version, cluster, tmp_path):
    circuit = random_circuit(4 + seed % 7, 8, max_operands=4, seed=seed)
    assert_same_state(circuit, version, cluster, tmp_path)


def test_a_global_phase_that_is_exported_as_a_gate_on_no_qubits(cluster, tmp_path):
    circuit = QuantumCircuit(2)
    circuit.h(0)
    circuit.append(library.GlobalPhaseGate(0.3))
    circuit.ry(0.4, 1)
    assert_same_state(circuit, qasm3, cluster, tmp_path)
    assert "gate global_phase" in (tmp_path / "circuit.qasm").read_text()
