"""Long tapes, many outputs and many shots take shorter ways to the same results."""

import numpy as np
import pennylane as qml
import pytest
from pennylane import numpy as pnp

from qshard.adapters.pennylane import FixedHamiltonian, QshardDevice
from qshard.adapters.pennylane.gates import PACKABLE_NAMES, Gates
from qshard.cluster.client import Client
from qshard.model.pauli import PauliSum
from tests.support.qnodes import WIRES, ansatz, both, close, hamiltonian, point


@pytest.fixture
def sessions(monkeypatch):
    started, start = [], Client.session
    monkeypatch.setattr(Client, "session", lambda *a: started.append(1) or start(*a))
    return started


def long_ansatz(x):
    """Two long runs of every gate that is packed, around some that are not."""
    rng = np.random.default_rng(0)
    for _ in range(2):
        for name in sorted(PACKABLE_NAMES) * 2:
            kind, wires = getattr(qml, name), [WIRES[k] for k in rng.permutation(8)]
            count = kind.num_params if isinstance(kind.num_params, int) else int("Excit" in name)
            numbers = [[x[rng.integers(15)], np.pi / 2, 0.3][rng.integers(3)] for _ in range(count)]
            kind(*numbers, wires=wires[: kind.num_wires or 3])
        ansatz(x)


def long_energy(x):
    long_ansatz(x)
    return qml.expval(hamiltonian())


@pytest.mark.parametrize("device_vjp", [False, True])
def test_a_packed_tape(device_vjp):
    ours, theirs = both(long_energy, device_vjp=device_vjp)
    [tape], _ = qml.workflow.construct_batch(ours, level="device")(point())
    assert sum(isinstance(op, Gates) for op in tape.operations) == 2
    close(qml.grad(ours)(point()), qml.grad(theirs)(point()))


def test_a_packed_tape_under_jit():
    jax = pytest.importorskip("jax")
    jax.config.update("jax_enable_x64", True)
    ours, theirs = both(long_energy)
    close(jax.jit(jax.grad(ours))(np.array(point())), qml.grad(theirs)(point()))


def test_a_packed_tape_keeps_the_order_of_wires_that_no_device_names():
    def state(x):
        long_ansatz(x)
        return qml.state()

    devices = QshardDevice(), qml.device("default.qubit")
    close(*(qml.QNode(state, device)(np.array(point())) for device in devices))


def test_a_batch_among_packed_gates():
    def energy(x, data):
        for _ in range(70):
            qml.RX(x[0], "d")
        qml.RY(data, 1)
        qml.CNOT(["d", 1])
        return qml.expval(hamiltonian())

    data = np.array([0.1, 0.7, -2.0])
    close(*(qml.jacobian(lambda x, f=f: f(x, data))(point()) for f in both(energy)))


def test_coefficients_that_change_between_calls():
    def energy(weights):
        ansatz(np.array(point()))
        return qml.expval(qml.Hamiltonian(weights, words))

    words = [qml.Z("a"), qml.X(0) @ qml.Y(1)]
    for weights in [1.0, 2.0], [1.0, -3.0]:
        close(*(node(weights) for node in both(energy)))


def test_a_fixed_hamiltonian_from_an_observable():
    def energy(observable):
        ansatz(np.array(point()))
        return qml.expval(observable)

    ours, theirs = both(energy)
    close(ours(FixedHamiltonian(hamiltonian())), theirs(hamiltonian()))


def test_pennylanes_cache_sees_every_term_of_a_long_fixed_hamiltonian():
    masks, cache = np.arange(1, 2048), {}
    node = qml.QNode(lambda fixed: qml.expval(fixed), QshardDevice(ranks=1), cache=cache)
    for chosen in 1000, 1001:
        weights = 1.0 + chosen * (masks == chosen)
        fixed = FixedHamiltonian(PauliSum.from_masks(0 * masks, masks, weights))
        close(node(fixed), weights.sum())


def test_many_means_take_one_sweep(sessions):
    def layer(x):
        ansatz(x)
        return [qml.expval(qml.Z(wire)) for wire in WIRES]

    def loss(node):
        return lambda x: sum((k - mean) ** 2 for k, mean in enumerate(node(x)))

    ours, theirs = both(layer)
    close(qml.grad(loss(ours))(point()), qml.grad(loss(theirs))(point()))
    assert len(sessions) == 2
    close(*(qml.jacobian(lambda x, f=f: pnp.stack(f(x)))(point()) for f in (ours, theirs)))


def test_all_pauli_bases_share_one_plan(sessions):
    words = [qml.X("d") @ qml.Y(3), qml.Y("d") @ qml.Z(3), qml.Z("d") @ qml.X(3), qml.Y("a")]

    def means(x):
        for wire in "d", 3, "a":
            qml.RY(x[0], wire)
            qml.RZ(x[1], wire)
        qml.IsingXX(0.3, ["d", 3])
        return [qml.expval(word) for word in words]

    sampled = qml.QNode(means, QshardDevice(WIRES, seed=0, ranks=2), shots=1_000_000)
    expected = both(means)[1]([1.0, 0.7])
    assert np.abs(expected).min() > 0.02
    close(sampled([1.0, 0.7]), expected, 0.005)
    assert len(sessions) == 1


@pytest.mark.parametrize(
    "measure",
    [
        qml.counts,
        lambda: qml.counts(wires=[7, "d", 1], all_outcomes=True),
        lambda: qml.probs(["q", 0, "a"]),
        lambda: qml.expval(qml.Z("q") @ qml.Z("d")),
        lambda: qml.var(qml.Z(0)),
        lambda: qml.var(qml.Z(0) + 0.3 * qml.Z("a") @ qml.Z(1)),
        lambda: qml.expval(qml.Projector(np.array([1, 0]), [7, "d"])),
    ],
)
def test_tallies_give_what_pennylane_makes_of_the_samples(measure):
    def result(*others):
        def measured():
            ansatz(np.array(point()))
            return measure(), *(other() for other in others)

        return qml.QNode(measured, QshardDevice(WIRES, seed=3, ranks=2), shots=3000)()[0]

    tallied, sampled = result(), result(qml.sample)
    if isinstance(sampled, dict):
        assert list(tallied.items()) == list(sampled.items())
    else:
        close(tallied, sampled, 1e-13)


def test_a_torch_layer_with_many_outputs_and_a_batch():
    torch = pytest.importorskip("torch")

    def layer(inputs, weights):
        qml.AngleEmbedding(inputs, WIRES)
        qml.StronglyEntanglingLayers(weights, WIRES)
        return [qml.expval(qml.Z(wire) + 0.5 * qml.X(7)) for wire in WIRES]

    rng, gradients = np.random.default_rng(0), []
    data, start = torch.tensor(rng.normal(size=(2, 8))), rng.normal(size=(5, 8, 3))
    for node in both(layer):
        weights = torch.tensor(start, requires_grad=True)
        (torch.stack(node(data, weights)) ** 2).sum().backward()
        gradients.append(weights.grad.numpy())
    close(*gradients)
