"""`qml.I()` on no wires means the same as on one, although PennyLane's matrix of a sum differs."""

import numpy as np
import pennylane as qml
import pytest
from pennylane import numpy as pnp

from qshard.adapters.pennylane import QshardDevice
from tests.support.qnodes import close


def matrix(wire=1):
    return qml.Hermitian(np.array([[0.4, 1 - 2j], [1 + 2j, -0.7]]), wire)


OBSERVABLES = {
    "power": lambda one: (matrix() - 0.3 * one()) ** 2,
    "first": lambda one: (one() + matrix() @ qml.X(0) + qml.Z(0)) ** 3,
    "exponential": lambda one: qml.exp(qml.Projector([1], 1) + one(), 0.3),
    "product": lambda one: (matrix() - one()) @ (matrix() + 2 * one()),
    "nested": lambda one: ((matrix() + one()) ** 2 + qml.Y(0) - one()) ** 2,
    "combination": lambda one: qml.Hamiltonian([0.5, 2], [one(), matrix()]) ** 2,
    "controlled": lambda one: qml.ctrl((matrix() + one()) ** 2, 0),
    "overlapping": lambda one: qml.s_prod(2, matrix() + one()) + qml.X(1),
}


def both(function, **options):
    """Ours with the constant on no wires, and `default.qubit` with it on one."""
    ours = qml.QNode(lambda x: function(x, qml.I), QshardDevice(2, ranks=1, seed=1), **options)
    theirs = qml.QNode(lambda x: function(x, lambda: qml.I(1)), qml.device("default.qubit", 2))
    return ours, theirs


def prepare():
    qml.Rot(0.3, 0.9, 0.2, 0)
    qml.Rot(0.5, 1.3, 0.7, 1)
    qml.CNOT([0, 1])


def exact_mean(observable):
    state = qml.matrix(prepare, wire_order=[0, 1])()[:, 0]
    return np.vdot(state, qml.matrix(observable, wire_order=[0, 1]) @ state).real


@pytest.mark.parametrize("name", OBSERVABLES)
def test_a_mean(name):
    def function(_, one):
        prepare()
        return qml.expval(OBSERVABLES[name](one))

    close(both(function)[0](0.0), exact_mean(OBSERVABLES[name](lambda: qml.I(1))))


def test_samples_are_eigenvalues():
    def function(_, one):
        prepare()
        return qml.sample(OBSERVABLES["overlapping"](one))

    samples = both(function, shots=200)[0](0.0)
    listed = np.linalg.eigvalsh(qml.matrix(OBSERVABLES["overlapping"](lambda: qml.I(1))))
    close(np.unique(samples), listed)


def test_an_evolution_and_its_derivative():
    def function(x, one):
        prepare()
        qml.ctrl(qml.evolve(matrix() + 0.6 * one(), x), 0)
        return qml.expval(qml.X(0) @ qml.Y(1))

    ours, theirs = both(function)
    close(ours(0.7), theirs(0.7))
    slope = (theirs(0.7 + 1e-5) - theirs(0.7 - 1e-5)) / 2e-5
    assert qml.grad(ours)(pnp.array(0.7)) == pytest.approx(slope, abs=1e-7, rel=0)
