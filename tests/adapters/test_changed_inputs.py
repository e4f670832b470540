"""A call computes with its inputs as they were when it was made."""

import threading

import numpy as np
import pennylane as qml
import pytest
from pennylane import numpy as pnp
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.quantum_info import SparsePauliOp

from qshard.adapters.pennylane import FixedHamiltonian, convert, to_pauli_sum
from qshard.adapters.qiskit import Estimator, EstimatorGradient, Sampler, jobs
from tests.support.qnodes import close, on_both


def held_jobs(monkeypatch):
    """Return an event before which no job of a primitive starts."""
    changed, run = threading.Event(), jobs._result_of
    monkeypatch.setattr(jobs, "_result_of", lambda *given: changed.wait() and run(*given))
    return changed


@pytest.mark.parametrize("kind", [Estimator, Sampler, EstimatorGradient])
def test_a_job_that_starts_after_the_operator_of_its_gate_changed(kind, monkeypatch):
    changed, generator, circuit = held_jobs(monkeypatch), SparsePauliOp("Y"), QuantumCircuit(1, 1)
    circuit.append(PauliEvolutionGate(generator, np.pi / 2), [0])
    circuit.ry(Parameter("a"), 0)
    if kind is Estimator:
        job = kind(ranks=1).run([(circuit, "Z", [1.0])])
    elif kind is Sampler:
        circuit.measure(0, 0)
        job = kind(ranks=1).run([(circuit, [0.0])], shots=3)
    else:
        job = kind(ranks=1).run([circuit], [SparsePauliOp("Z")], [[1.0]])
    generator.coeffs[0] = 0
    changed.set()
    if kind is Estimator:
        close(job.result()[0].data.evs, -np.cos(1))
    elif kind is Sampler:
        assert job.result()[0].data.c.get_counts() == {"1": 3}
    else:
        close(job.result().gradients, [[np.sin(1)]])


@pytest.mark.parametrize("kind", [Estimator, Sampler, EstimatorGradient])
def test_a_job_that_starts_after_its_inputs_changed(kind, monkeypatch):
    changed = held_jobs(monkeypatch)
    circuit, operator, values = QuantumCircuit(1, 1), SparsePauliOp("Z"), np.array([[1.0]])
    circuit.ry(Parameter("a"), 0)
    if kind is Estimator:
        job = kind(ranks=1).run([(circuit, operator, values)])
    elif kind is Sampler:
        circuit.measure(0, 0)
        values[0] = np.pi
        job = kind(ranks=1).run([(circuit, values)], shots=3)
    else:
        job = kind(ranks=1).run([circuit], [operator], values)
    operator.coeffs[0], values[0], circuit.data = 5, 0, []
    changed.set()
    if kind is Estimator:
        close(job.result()[0].data.evs, [np.cos(1)])
    elif kind is Sampler:
        assert job.result()[0].data.c.get_counts() == {"1": 3}
    else:
        close(job.result().gradients, [[-np.sin(1)]])


RESULTS = {
    "many means": lambda matrix: [qml.expval(qml.Hermitian(matrix, 0)) for _ in range(5)],
    "probabilities": lambda matrix: [qml.probs(1), qml.expval(qml.Hermitian(matrix, 0))],
}


@pytest.mark.parametrize("interface", ["autograd", "torch"])
@pytest.mark.parametrize("name", RESULTS)
def test_buffers_that_are_refilled_before_the_backward_pass(name, interface):
    def circuit(weight, state, angle, unitary, matrix):
        qml.StatePrep(state, 0)
        qml.ctrl(qml.RX(angle, 1), 0)
        qml.RY(weight, 0)
        qml.CRY(weight, [0, 1])
        qml.QubitUnitary(unitary, 0)
        return RESULTS[name](matrix)

    def inputs(x):
        turn = qml.RY.compute_matrix(x).real
        return turn[0], np.array(x), turn, turn + turn.T + np.diag([x, 0])

    def loss(weight, refills):
        buffers, total = inputs(0.0), 0.0
        for x in 0.4, 1.3:
            for buffer, content in zip(buffers, inputs(x), strict=True):
                buffer[...] = content
            results = node(weight, *(buffers if refills else inputs(x)))
            total = total + sum(qml.math.sum(each**2) for each in results)
        return total

    node, reference = on_both(circuit)
    if interface == "torch":
        torch = pytest.importorskip("torch")
        weight = torch.tensor(0.6, dtype=torch.float64, requires_grad=True)
        [found] = torch.autograd.grad(loss(weight, True), weight)
    else:
        found = qml.grad(loss)(pnp.array(0.6), refills=True)
    node = reference
    close(found, qml.grad(loss)(pnp.array(0.6), refills=False))


@pytest.mark.parametrize("shots", [None, 5])
def test_a_coefficient_that_is_updated_in_place(shots):
    weight = np.array(2.0)
    observable = qml.s_prod(weight, qml.Z(0)) @ qml.Z(1) + qml.s_prod(weight, qml.Z(2)) ** 2
    node, _ = on_both(lambda: qml.expval(observable), shots=shots)
    close(node(), 6)
    weight += 1
    close(node(), 12)


def test_coefficients_that_torch_trains():
    torch = pytest.importorskip("torch")
    weight = torch.tensor(1.0, dtype=torch.float64, requires_grad=True)
    observable, optimizer = qml.s_prod(weight, qml.Z(0)) + qml.X(0), torch.optim.SGD([weight], 0.25)
    node, _ = on_both(lambda: qml.expval(observable))
    for _ in range(2):
        optimizer.zero_grad()
        (node() ** 2).backward()
        optimizer.step()
    close(weight.item(), 0.25)


def test_operators_that_were_handed_over_are_not_shared():
    observable = qml.Z(0) + 0.25 * qml.Z(1)
    node, _ = on_both(lambda chosen: qml.expval(chosen))
    source = to_pauli_sum(observable)
    fixed = FixedHamiltonian(source)
    for each in source, to_pauli_sum(fixed), convert(node, chosen=observable).hamiltonian:
        each.coefficients[:] = 7
    close([node(observable), node(fixed)], [1.25, 1.25])
