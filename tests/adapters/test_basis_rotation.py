"""`BasisRotation` has one smooth value, whichever way its matrix is traced."""

import numpy as np
import pennylane as qml
import pytest
from pennylane.exceptions import DeviceError
from scipy.linalg import expm

from qshard.adapters.pennylane.trained_matrices import exponential
from tests.support.qnodes import close, derivative, on_both

jax = pytest.importorskip("jax")
jax.config.update("jax_enable_x64", True)

REAL = np.array([[0, 1.0, 0.3], [-1, 0, 0.2], [-0.3, -0.2, 0]])
COMPLEX = REAL + 1j * abs(REAL)
MIRROR = np.eye(3) - 2 / 3


def circuit(matrix):
    qml.X(0)
    qml.RY(0.3, 2)
    qml.BasisRotation([0, 1, 2], matrix)
    return qml.expval(qml.X(0) @ qml.X(1) + qml.Y(1) @ qml.X(2) + qml.Z(0) + qml.X(2))


def along(generator, start=None):
    """This device's value and `default.qubit`'s, as functions of a time."""

    def matrix(x):
        turned = exponential(x, generator)
        turned = turned if np.iscomplexobj(generator) else qml.math.real(turned)
        return turned if start is None else turned @ start

    return [lambda x, node=node: node(matrix(x)) for node in on_both(circuit)]


def interpolated(function, x):
    """From points far from `x`, at which PennyLane's angles are exact."""
    points = x + 0.4 * np.polynomial.chebyshev.chebpts1(16)
    return np.polynomial.Chebyshev.fit(points, [function(each) for each in points], 15)


@pytest.mark.parametrize(("generator", "start"), [(REAL, None), (REAL, MIRROR), (COMPLEX, None)])
def test_compiled_values(generator, start):
    ours, theirs = along(generator, start)
    close([ours(0.7), jax.jit(ours)(0.7)], [theirs(0.7)] * 2)


def test_a_fixed_matrix_in_a_compiled_function():
    ours, theirs = on_both(circuit)
    matrix = jax.numpy.asarray(expm(REAL))
    close(jax.jit(lambda x: x * ours(matrix))(1.0), theirs(expm(REAL)))


@pytest.mark.parametrize("interface", ["autograd", "jax", "torch"])
@pytest.mark.parametrize("generator", [REAL, COMPLEX])
def test_derivatives_at_the_identity(generator, interface):
    ours, theirs = along(generator)
    close(derivative(ours, 0.0, interface), interpolated(theirs, 0.0).deriv()(0.0), 1e-9)


@pytest.mark.parametrize("transform", [lambda f: jax.jit(jax.grad(f)), jax.jacfwd])
def test_transformed_gradients_at_the_identity(transform):
    ours, theirs = along(REAL)
    close(transform(ours)(0.0), interpolated(theirs, 0.0).deriv()(0.0), 1e-9)


@pytest.mark.parametrize(
    ("generator", "start", "x"),
    [(COMPLEX, None, 1e-6), (REAL, MIRROR, 0.0), (REAL * (abs(REAL) == 1), None, 0.7)],
)
def test_small_and_hidden_pivots(generator, start, x):
    ours, theirs = along(generator, start)
    expected = interpolated(theirs, x)
    close(ours(x), expected(x))
    close(jax.grad(ours)(x), expected.deriv()(x), 1e-9)


@pytest.mark.parametrize("matrix", [expm(REAL), expm(REAL) @ MIRROR, expm(COMPLEX)])
def test_the_gradient_by_single_entries(matrix):
    close(*(jax.grad(node)(matrix) for node in on_both(circuit)))


def test_what_has_no_derivative_is_refused():
    node, _ = on_both(circuit)
    with pytest.raises(DeviceError, match="does not stay unitary"):
        jax.grad(node)(np.eye(3))
    with pytest.raises(DeviceError, match="real part"):
        jax.grad(along(REAL + 0j)[0])(0.7)
