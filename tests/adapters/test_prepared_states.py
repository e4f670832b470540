"""PennyLane's and Qiskit's ways to prepare several determinants keep their sector."""

import numpy as np
import pennylane as qml
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import Statevector
from scipy.sparse import csr_matrix

import qshard
from qshard.adapters.qiskit import to_circuit
from qshard.compiler.lowering.lower import lower
from tests.support.lowered import run_lowered

ROWS = np.array([[1, 1, 1, 1, 0, 0, 0, 0], [1, 1, 0, 0, 1, 1, 0, 0], [0, 1, 1, 0, 0, 0, 1, 1]])
INDICES = ROWS @ (1 << np.arange(8))[::-1]
AMPLITUDES = np.array([0.8, -0.48j, -0.36])


def state_prep():
    vector = np.zeros(256, complex)
    vector[INDICES] = AMPLITUDES
    qml.StatePrep(vector, range(8))


def ry_and_cnots():
    qml.BasisState(ROWS[0], range(8))
    qml.RY(1.2, 4)
    for wire in 5, 2, 3:
        qml.CNOT([4, wire])


def superposition():
    qml.Superposition(AMPLITUDES, ROWS, range(8), work_wire=8)


def sum_of_slaters():
    qml.SumOfSlatersPrep(AMPLITUDES, range(8), tuple(INDICES.tolist()))


def energy_and_gradient(prepare, device):
    @qml.qnode(device)
    def energy(x):
        prepare()
        for k in range(6):
            qml.SingleExcitation(x[k], [k, k + 2])
        qml.DoubleExcitation(x[6], [0, 3, 6, 5])
        return qml.expval(
            qml.Z(2) + qml.X(0) @ qml.Y(2) + qml.X(2) @ qml.X(3) @ qml.Y(4) @ qml.Y(5)
        )

    x = qml.numpy.array(np.linspace(0.2, 1.7, 7))
    return [energy(x), *qml.grad(energy)(x)]


@pytest.mark.parametrize("prepare", [state_prep, ry_and_cnots, superposition, sum_of_slaters])
def test_the_device_stores_a_sector(prepare):
    found = energy_and_gradient(prepare, qml.device("qshard.qubit", wires=9, storage="sector"))
    known = state_prep if prepare is sum_of_slaters else prepare
    expected = energy_and_gradient(known, qml.device("default.qubit", wires=9))
    np.testing.assert_allclose(found, expected, rtol=0, atol=1e-10)


@pytest.mark.parametrize("noise", [0, 1e-16])
def test_initialize_keeps_the_sector_of_a_vector_with_rounding_in_its_zeros(noise):
    vector = noise * np.random.default_rng(0).normal(size=256).astype(complex)
    vector[INDICES] = AMPLITUDES
    circuit = QuantumCircuit(10)
    circuit.initialize(vector, range(1, 9))
    for qubit in range(8):
        circuit.append(XXPlusYYGate(Parameter(f"t{qubit}"), 0.3), [qubit, qubit + 2])
    lowered, values = lower(to_circuit(circuit)), np.linspace(0.2, 1.7, 8)
    assert qshard.plan(to_circuit(circuit), ranks=1, storage="sector").storage == "sector"
    expected = Statevector(circuit.assign_parameters(values)).data
    np.testing.assert_allclose(run_lowered(lowered, values), expected, rtol=0, atol=1e-10)


def sparse_state_prep():
    qml.StatePrep(csr_matrix((AMPLITUDES, ([0] * 3, INDICES)), (1, 256)), range(8))


@pytest.mark.parametrize("prepare", [superposition, sum_of_slaters, sparse_state_prep])
def test_a_start_of_few_amplitudes_works_under_jit(prepare):
    def circuit(x, start):
        start()
        qml.SingleExcitation(x, [2, 4])
        return qml.expval(qml.Z(2) + qml.X(2) @ qml.Y(3) @ qml.X(4) @ qml.X(5))

    plain = qml.QNode(circuit, qml.device("default.qubit"))
    own = qml.QNode(circuit, qml.device("qshard.qubit", wires=9, threads=1))
    jax = pytest.importorskip("jax")
    jax.config.update("jax_enable_x64", True)
    found = jax.jit(jax.value_and_grad(lambda x: own(x, prepare)))(0.3)
    np.testing.assert_allclose(found, jax.value_and_grad(plain)(0.3, state_prep), 0, 1e-10)
