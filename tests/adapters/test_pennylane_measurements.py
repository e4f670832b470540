"""Each measurement gets its own result, on the wires and in the shape of `default.qubit`."""

import numpy as np
import pennylane as qml
import pytest
from pennylane.exceptions import DeviceError

from qshard.adapters.pennylane import FixedHamiltonian, QshardDevice, to_pauli_sum
from tests.support.qnodes import close, on_both

STARTS = {
    "idle wires": lambda: qml.BasisState(np.array([0, 1, 0, 0]), range(4)),
    "labels": lambda: qml.BasisState(np.array([0, 1]), ["p", "q"]),
    "from one": lambda: qml.BasisEmbedding([0, 1], [1, 2]),
    "a zero term": lambda: qml.evolve(0.0 * qml.Z("u") + qml.X("v"), 0.4),
    "a template": lambda: qml.Permute([2, 7, 5], [5, 2, 7]),
    "a control": lambda: qml.ctrl(qml.QFT(["y", "x"]), "c", control_values=[0]),
    "a work wire": lambda: qml.MultiControlledX([2, 1, 0], [0, 0], work_wires=["w"]),
}


@pytest.mark.parametrize("name", STARTS)
@pytest.mark.parametrize("measure", [qml.state, qml.probs])
def test_all_wires_of_a_device_that_names_none(name, measure):
    def circuit():
        qml.RY(0.7, STARTS[name]().wires[0])
        return measure()

    found, expected = (node() for node in on_both(circuit))
    assert found.shape == expected.shape
    close(found, expected)


def test_samples_of_all_wires_beside_a_reused_one():
    def circuit():
        qml.BasisState(np.array([0, 1, 0]), ["p", "q", "r"])
        qml.X("r")
        qml.cond(qml.measure("q", reset=True), qml.X)("p")
        return qml.counts()

    found, expected = (node() for node in on_both(circuit, shots=5))
    assert found == expected


def test_a_layout_counts_idle_wires():
    device = QshardDevice(5, ranks=2, layout=[4, 0, 3, 1, 2])
    close(qml.QNode(lambda: qml.expval(qml.Z(1) + qml.X(0)), device)(), 1.0)


def projector(state):
    return qml.Hermitian(np.diag(np.arange(64) == state).astype(float), range(6))


@pytest.mark.parametrize("options", [{"max_diff": 2}, {"cache": True}, {"shots": 7}])
def test_measurements_of_equal_hash(options):
    def circuit():
        qml.BasisState(np.array([0, 1, 0, 1, 0, 0]), range(6))
        bit = qml.measure(1)
        return [qml.expval(each) for each in (bit, ~bit, projector(20), projector(21))]

    close(on_both(circuit, **options)[0](), [1, 0, 1, 0])


def test_a_cache_does_not_wrap_angles():
    def circuit(angle):
        qml.RX(angle, 0)
        return qml.state()

    node = qml.QNode(circuit, QshardDevice(ranks=1), cache={})
    close([node(0.0), node(2 * np.pi)], [[1, 0], [-1, 0]])


def test_sampled_matrices_that_print_alike():
    def mixing(first, second):
        matrix = np.diag(np.arange(64.0))
        matrix[first, second] = matrix[second, first] = 0.4
        return qml.Hermitian(matrix, range(6))

    def circuit():
        qml.BasisState(20, range(6))
        one, other = mixing(20, 21), mixing(30, 31)
        return qml.var(one), qml.var(other), qml.expval(projector(20) - 2 * projector(21))

    spread, *others = on_both(circuit, shots=2000)[0]()
    assert spread > 0.05
    close(others, [0, 1])


@pytest.mark.parametrize("size", [1, 2])
def test_sampled_sums_keep_the_axis_of_a_batch(size):
    def circuit(angles):
        qml.RX(angles, 0)
        observables = qml.Z(0) + qml.Projector([0], 0), 3 * qml.Z(0), qml.I(0), qml.Z(0)
        return [qml.expval(each) for each in observables]

    found = on_both(circuit, shots=9)[0](np.zeros(size))
    assert np.array(found).tolist() == [[value] * size for value in (2, 3, 1, 1)]


def test_wide_observables_are_sampled_without_listing_their_eigenvalues():
    @qml.qnode(QshardDevice(40, seed=0, ranks=1), shots=50)
    def circuit():
        qml.X(0)
        for wire in range(39):
            qml.SingleExcitation(np.pi, [wire, wire + 1])
        parity = qml.prod(*map(qml.Z, range(40)))
        chain = qml.sum(*(qml.Z(k) @ qml.Z(k + 1) for k in range(39)))
        last = qml.Projector(np.arange(40) == 39, range(40))
        drawn = qml.counts(parity), qml.sample(chain), qml.expval(last), qml.expval(parity)
        return *drawn, qml.var(parity), qml.var(2 * parity), qml.var(chain)

    counts, samples, *numbers = circuit()
    assert counts == {-1.0: 50}
    assert samples.tolist() == [37.0] * 50
    assert numbers == [1, -1, 0, 0, 0]


def test_a_wide_observable_without_a_product_basis_is_refused():
    chain = qml.sum(*(qml.X(k) + qml.Z(k) @ qml.Z(k + 1) for k in range(19)))
    with pytest.raises(DeviceError, match="20 wires"):
        on_both(lambda: qml.var(chain), shots=5)[0]()


@pytest.mark.parametrize("wrap", [FixedHamiltonian, lambda op: FixedHamiltonian(to_pauli_sum(op))])
def test_a_wrapped_observable_is_not_applied_as_a_gate(wrap):
    def circuit():
        qml.RY(0.5, 0)
        return qml.expval(wrap(qml.X(0))), qml.expval(wrap(2 * qml.Z(0) + qml.X(0)))

    close(on_both(circuit)[0](), [np.sin(0.5), 2 * np.cos(0.5) + np.sin(0.5)])


@pytest.mark.parametrize("method", [None, "best", "parameter-shift"])
def test_snapshots_have_the_wires_of_the_whole_circuit(method):
    def circuit(x):
        qml.RY(x, "b")
        qml.Snapshot()
        qml.Snapshot("twice", qml.probs())
        qml.CNOT(["b", "a"])
        qml.Snapshot("twice", qml.probs())
        return qml.expval(qml.Z("a"))

    nodes = on_both(circuit, diff_method=method)
    found, expected = (qml.snapshots(node)(qml.numpy.array(0.7)) for node in nodes)
    assert list(found) == list(expected)
    for tag, value in expected.items():
        close(found[tag], value)


@pytest.mark.parametrize(
    "observable",
    [(qml.I() + qml.Z(0)) / 2, qml.Projector([0], 0) + 2 * qml.I(), 3 * qml.I() @ qml.Z(0)],
)
def test_sampled_sums_with_an_identity_on_no_wire(observable):
    close(*(node() for node in on_both(lambda: qml.expval(observable), shots=3)))
