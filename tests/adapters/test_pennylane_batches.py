"""A batch gives what its members give one by one on `default.qubit`, however it is split."""

import numpy as np
import pennylane as qml
import pytest
from scipy.stats import unitary_group

from qshard.adapters.pennylane.gates import GATE_TYPES, is_native
from tests.support.qnodes import close, on_both

ANGLES = np.array([0.3, -1.1, 2.0])
STATES = np.stack([np.cos(ANGLES + 1), np.sin(ANGLES + 1)], axis=-1)
MATRICES = unitary_group.rvs(2, 3, random_state=5)
UNBATCHED = {qml.FermionicSingleExcitation, qml.FermionicDoubleExcitation}
BATCHED = {
    "MultiRZ": (lambda x: qml.MultiRZ(x, [0, 1, 2]), ANGLES),
    "controlled": (lambda x: qml.ctrl(qml.adjoint(qml.MultiRZ(x, [0, 1])), 2, [0]), ANGLES),
    "IQP": (lambda x: qml.IQPEmbedding(x, [0, 1]), STATES),
    "FermionicSWAP": (lambda x: qml.FermionicSWAP(x, [0, 1]), ANGLES),
    "matrix on 0": (lambda u: qml.ControlledQubitUnitary(u, [1, 0], control_values=[0]), MATRICES),
    "layers": (lambda w: qml.BasicEntanglerLayers(w, [0, 1]), STATES[:, None]),
    "Trotter": (lambda t: qml.TrotterProduct(qml.X(0) + qml.Y(0) @ qml.Z(1), t, 2), ANGLES),
    "power of states": (lambda state: qml.pow(qml.StatePrep(state, 1), 2), STATES),
    "power 0": (lambda x: qml.pow(qml.Rot(x, 0.2, 0.3, 0), 0), ANGLES),
}


@pytest.fixture(scope="module")
def device():
    return qml.device("qshard.qubit", wires=4, threads=1)


def circuit(gate, weights, numbers, state=None):
    for wire in range(3):
        qml.RY(weights[wire % 2] + wire, wire)
    if state is not None:
        qml.MottonenStatePreparation(state, 3)
    gate(numbers)
    qml.CNOT([3, 0])
    qml.RX(weights[0], 0)
    return qml.expval(qml.Z(0) + qml.Y(0) @ qml.X(1))


@pytest.mark.parametrize("has_states", [False, True])
@pytest.mark.parametrize("method", ["adjoint", "parameter-shift"])
@pytest.mark.parametrize("name", BATCHED)
def test_a_loss_over_a_batch(device, name, method, has_states):
    gate, numbers = BATCHED[name]
    data = (numbers, STATES) if has_states else (numbers,)
    own = qml.QNode(lambda *given: circuit(gate, *given), device, diff_method=method)
    plain = qml.QNode(lambda *given: circuit(gate, *given), qml.device("default.qubit"))

    def found(weights):
        results = own(weights, *data)
        assert results.shape == ANGLES.shape
        return qml.math.sum((results - ANGLES) ** 2)

    def wanted(weights):
        rows = zip(ANGLES, *data, strict=True)
        return sum((plain(weights, *row) - label) ** 2 for label, *row in rows)

    weights = qml.numpy.array([0.4, 0.9])
    for order in (lambda f: f), qml.grad, lambda f: qml.jacobian(qml.grad(f)):
        np.testing.assert_allclose(order(found)(weights), order(wanted)(weights), 0, 1e-10)


@pytest.mark.parametrize("kind", sorted(GATE_TYPES - UNBATCHED, key=lambda kind: kind.__name__))
def test_a_native_gate_leaves_its_batch_when_it_is_split(kind):
    word = {"pauli_word": "XYZI"} if kind is qml.PauliRot else {}
    count = kind.num_params if isinstance(kind.num_params, int) else 1
    op = kind(*[ANGLES] * count, wires=range(kind.num_wires or 4), **word)
    tapes, _ = qml.transforms.broadcast_expand(qml.tape.QuantumScript([op]))
    assert not is_native(op) or all(each.batch_size is None for each in tapes)


@pytest.mark.parametrize("method", ["best", "parameter-shift", "finite-diff"])
@pytest.mark.parametrize(
    "gate",
    [
        lambda x: qml.ctrl(qml.RY(x, 2), [0, 1]),
        lambda x: qml.ctrl(qml.RZ(x, 2), [3, 0, 1], [1, 0, 1]),
        lambda x: qml.adjoint(qml.ctrl(qml.Rot(0.2, x, x, 2), [0, 1])),
        lambda x: qml.pow(qml.ctrl(qml.RX(x, 2), [0, 1]), 2),
        lambda x: qml.ctrl(qml.PhaseShift(x, 2), [0, 1]),
    ],
)
def test_a_batch_of_one_passes_several_controls(gate, method):
    def circuit(x):
        for wire in range(4):
            qml.RY(0.9 + 0.3 * wire, wire)
        gate(x)
        qml.RX(0.5, 2)
        return qml.probs([2])

    ours, theirs = on_both(circuit, diff_method=method)
    found = ours(np.array([0.7]))
    assert found.shape == (1, 2)
    close(found[0], theirs(0.7))
