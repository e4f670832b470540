"""Qiskit's rotation about the identity has the phase that Qiskit's simulator gives it."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import PauliProductRotationGate
from qiskit.quantum_info import Pauli, Statevector

from qshard.adapters.qiskit import to_circuit
from qshard.model import reference

WRAPPINGS = {
    "alone": lambda gate: gate,
    "annotated": lambda gate: gate.control(annotated=True),
    "synthesised": lambda gate: gate.control(annotated=False),
    "inverse": lambda gate: gate.inverse(annotated=True),
}


@pytest.mark.parametrize("angle", [0.7, Parameter("t")])
@pytest.mark.parametrize("wrapping", WRAPPINGS)
def test_a_trotter_step_with_a_constant_term(wrapping, angle):
    step = QuantumCircuit(2)
    for label in "II", "-II", "II", "XZ":
        step.append(PauliProductRotationGate(Pauli(label), angle), [0, 1])
    gate = WRAPPINGS[wrapping](step.to_gate())
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.h(circuit.qubits)
    circuit.append(gate, circuit.qubits)
    values = [0.7] * circuit.num_parameters
    bound = step.assign_parameters(values)
    twin = QuantumCircuit(gate.num_qubits)
    twin.h(twin.qubits)
    twin.append(WRAPPINGS[wrapping](bound.to_gate()), twin.qubits)
    found = reference.state(to_circuit(circuit), values)
    np.testing.assert_allclose(found, Statevector(twin).data, rtol=0, atol=1e-12)
