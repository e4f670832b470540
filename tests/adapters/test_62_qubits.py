"""Other libraries get whole indices from states of 62 qubits."""

import numpy as np
import pennylane as qml
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import SparsePauliOp

from qshard.adapters.qiskit import Estimator, Sampler

STATES = {"11" + "0" * 60, "1" + "0" * 60 + "1"}
"""With qubit 0 on the left."""


def test_qiskit():
    circuit = QuantumCircuit(62)
    circuit.x([0, 1])
    circuit.rz(0.1, range(62))
    circuit.append(XXPlusYYGate(1.0), [1, 61])
    last = SparsePauliOp("Z" + "I" * 61)
    assert Estimator().run([(circuit, last)]).result()[0].data.evs == pytest.approx(np.cos(1))
    circuit.measure_all()
    counts = Sampler(seed=1).run([circuit], shots=200).result()[0].data.meas.get_counts()
    assert {state[::-1] for state in counts} == STATES


def test_pennylane():
    @qml.set_shots(200)
    @qml.qnode(qml.device("qshard.qubit", wires=62, seed=1))
    def circuit(measure):
        qml.BasisState(np.arange(62) < 2, range(62))
        qml.SingleExcitation(1.0, [1, 61])
        return measure(wires=range(62))

    assert set(circuit(qml.counts)) == STATES
    assert {"".join(map(str, row)) for row in circuit(qml.sample)} == STATES
