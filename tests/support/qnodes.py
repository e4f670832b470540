"""A small PennyLane problem on oddly named wires, for this device and for `default.qubit`."""

import numpy as np
import pennylane as qml
import pytest
from pennylane import numpy as pnp
from scipy.stats import unitary_group

from qshard.adapters.pennylane import QshardDevice

WIRES = ["d", 3, "a", 0, "z", 7, 1, "q"]


def close(found, expected, atol=1e-10):
    np.testing.assert_allclose(found, expected, atol=atol, rtol=0)


def both(function, **options):
    """The same QNode on three ranks and on default.qubit."""
    ours = qml.QNode(function, QshardDevice(WIRES, ranks=3), **options)
    return ours, qml.QNode(function, qml.device("default.qubit", WIRES))


def ansatz(x):
    qml.BasisState(np.array([1, 0, 1]), WIRES[:3])
    for k, wire in enumerate(WIRES):
        qml.RY(x[k], wire)
        qml.CNOT([wire, WIRES[k - 3]])
    qml.RX(np.pi / 2, "z")
    qml.Rot(x[8], 2 * x[0], x[9] * x[10], "a")
    qml.DoubleExcitation(x[11], ["q", "d", 7, 0])
    qml.FermionicSingleExcitation(x[12], wires=WIRES[1:5])
    qml.ctrl(qml.adjoint(qml.IsingXY(x[13], [1, "d"])), [3, "z"], [0, 1])
    qml.QubitUnitary(unitary_group.rvs(4, random_state=1), ["q", 3])


def hamiltonian():
    terms = [qml.X("d") @ qml.Y(1), qml.Z("a"), qml.Y(3) @ qml.Y("q") @ qml.Z(0), qml.I(7)]
    return qml.Hamiltonian([0.3, -1.2, 0.7, 2.0], terms)


def point(seed=0):
    return pnp.array(np.random.default_rng(seed).uniform(-2, 2, 15))


def on_both(function, **options):
    """The same QNode on one rank and on default.qubit, neither of which is given wires."""
    devices = QshardDevice(seed=0, ranks=1), qml.device("default.qubit", seed=0)
    return [qml.QNode(function, device, **options) for device in devices]


def derivative(function, x, interface, order=1):
    """Of a real function of one number, by that library's backward mode."""
    if interface == "torch":
        torch = pytest.importorskip("torch")
        x = torch.tensor(x, dtype=torch.float64, requires_grad=True)
        value = function(x)
        for left in reversed(range(order)):
            [value] = torch.autograd.grad(value, x, create_graph=left > 0)
        return value.numpy()
    grad = qml.grad
    if interface == "jax":
        jax = pytest.importorskip("jax")
        jax.config.update("jax_enable_x64", True)
        grad = jax.grad
    for _ in range(order):
        function = grad(function)
    return np.asarray(function(x if interface == "jax" else pnp.array(x)))
