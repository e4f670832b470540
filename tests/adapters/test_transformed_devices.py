"""A transform that is given to the device sees the user's gates and terms, as on default.qubit."""

import pennylane as qml
import pytest
from pennylane import numpy as pnp

from tests.support.qnodes import close

OVERSHOOT = qml.NoiseModel({qml.noise.op_eq(qml.RY): lambda op, **_: qml.RY(0.05, op.wires)})


@qml.transform
def first_term_only(tape):
    _, (first, *_) = tape.measurements[0].obs.terms()
    return [tape.copy(measurements=[qml.expval(first)])], lambda results: results[0]


def long_circuit(x):
    for _ in range(30):
        qml.RY(x[0], 0)
        qml.CNOT([0, 1])
        qml.RX(x[1], 1)
    return qml.expval(qml.Z(0) @ qml.X(1) + 0.5 * qml.Z(1))


@pytest.mark.parametrize("method", ["best", "parameter-shift"])
@pytest.mark.parametrize(
    "transform",
    [
        lambda device: qml.noise.insert(device, qml.RX, 0.03, position="all"),
        lambda device: qml.add_noise(device, OVERSHOOT),
        first_term_only,
    ],
)
def test_a_long_circuit_has_the_value_and_gradient_of_default_qubit(transform, method):
    x = pnp.array([0.3, 0.8])
    ours, theirs = (
        qml.QNode(long_circuit, transform(qml.device(name, wires=2)), diff_method=method)
        for name in ("qshard.qubit", "default.qubit")
    )
    close(ours(x), theirs(x))
    close(qml.grad(ours)(x), qml.grad(theirs)(x))
