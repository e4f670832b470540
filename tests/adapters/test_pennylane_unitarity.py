"""A traced matrix gets the right value and derivatives by every route, or is refused."""

import numpy as np
import pennylane as qml
import pytest
from pennylane.exceptions import DeviceError

from tests.support.qnodes import close, derivative, on_both

X = np.array([[0.0, 1], [1, 0]])


@pytest.fixture
def jax():
    module = pytest.importorskip("jax")
    module.config.update("jax_enable_x64", True)
    return module


def with_gate(gate, **options):
    def circuit(*numbers):
        qml.Rot(0.2, 0.4, 0.6, 0)
        gate(*numbers)
        qml.RY(0.3, 0)
        return qml.expval(qml.Z(0))

    return on_both(circuit, **options)


def refused(cause="does not stay unitary"):
    """JAX wraps an error of compiled code in one of its own."""
    return pytest.raises((DeviceError, RuntimeError, ValueError), match=cause)


def linearised(x):
    """exp(i x X) to first order, and so unitary to that order at 0."""
    return qml.math.convert_like(np.eye(2), x) + 1j * x * qml.math.convert_like(X, x)


RECORDERS = {
    "jit": lambda jax, f: jax.jit(f),
    "closure": lambda jax, f: lambda x: jax.jit(lambda: f(x))(),
    "scan": lambda jax, f: lambda x: jax.lax.scan(lambda y, _: (f(y), None), x, length=1)[0],
    "cond": lambda jax, f: lambda x: jax.lax.cond(x < 1, f, jax.numpy.sin, x),
    "checkpoint": lambda jax, f: jax.checkpoint(f),
    "jit of vmap": lambda jax, f: jax.jit(lambda x: jax.vmap(f)(x * np.ones(2)).mean()),
    "vmap of jit": lambda jax, f: lambda x: jax.vmap(jax.jit(f))(x * np.ones(2)).mean(),
}


@pytest.mark.parametrize(
    ("recorder", "mode"), [*((name, "grad") for name in RECORDERS), ("jit", "jacfwd")]
)
def test_a_derivative_from_outside_is_right_or_refused(jax, recorder, mode):
    def gate(x, growth):
        qml.QubitUnitary((1 + growth * x) * qml.RY.compute_matrix(x + 1), 0)

    def slope(growth):
        return float(getattr(jax, mode)(RECORDERS[recorder](jax, lambda x: ours(x, growth)))(0.0))

    ours, theirs = with_gate(gate)
    close(slope(0), jax.grad(theirs)(0.0, 0))
    with refused():
        slope(1)


@pytest.mark.parametrize(
    "gate",
    [
        lambda x: qml.DiagonalQubitUnitary(qml.math.stack([1 + x, 1 + 0 * x]), 0),
        lambda x: qml.exp(qml.Z(0), x + 0.3j),
        lambda x: qml.s_prod(1 + x, qml.X(0)),
        lambda x: qml.ctrl(qml.QubitUnitary((1 + x) * X, 1), 0),
    ],
)
def test_every_kind_of_compiled_gate_must_be_unitary_and_stay_so(jax, gate):
    compiled = jax.jit(with_gate(gate)[0])
    with refused("from unitary|is not unitary"):
        float(compiled(0.5))
    with refused():
        float(jax.grad(compiled)(0.0))


@pytest.mark.parametrize("interface", ["autograd", "jax", "torch"])
@pytest.mark.parametrize(
    "gate",
    [
        lambda z: qml.evolve(qml.X(0) + qml.Z(0), z),
        lambda z: qml.evolve(qml.s_prod(z, qml.X(0)), 0.7),
        lambda z: qml.TrotterProduct(qml.X(0) + qml.Z(0), z),
    ],
)
def test_an_evolution_whose_exponent_turns_complex_is_refused(interface, gate):
    ours, _ = with_gate(lambda x: gate(0.3 + 1j * x))
    with refused():
        derivative(ours, 0.0, interface)


def test_an_input_that_is_not_differentiated_may_be_a_matrix(jax):
    ours, theirs = with_gate(lambda x, fixed: qml.QubitUnitary(fixed @ linearised(x), 0))
    compiled = jax.jit(ours)
    close(jax.grad(compiled)(0.0, X), jax.grad(theirs)(0.0, X))
    with refused("inside that function"):
        float(jax.grad(lambda x: compiled(0.0, (1 + x) * X))(0.0))


@pytest.mark.parametrize("recorder", ["jit", "cond", "checkpoint"])
def test_a_second_derivative_from_outside_is_checked(jax, recorder):
    node, _ = with_gate(lambda x: qml.exp(qml.X(0), 1j * x + x * x), max_diff=2)
    with refused():
        float(jax.grad(jax.grad(RECORDERS[recorder](jax, node)))(0.0))


def test_a_derivative_from_outside_of_one_inside_is_checked(jax):
    node, _ = with_gate(lambda x: qml.exp(qml.X(0), 1j * x + x * x), max_diff=2)
    with refused():
        float(jax.grad(jax.jit(jax.grad(node)))(0.0))


def custom_identity(interface):
    library = pytest.importorskip(interface)
    if interface == "jax":
        identity = library.custom_vjp(lambda x: x)
        identity.defvjp(lambda x: (x, None), lambda _, cotangent: (cotangent,))
        return identity

    class Identity(library.autograd.Function):
        forward = staticmethod(lambda _, x: x.clone())
        backward = staticmethod(lambda _, cotangent: cotangent)

    return Identity.apply


@pytest.mark.parametrize("interface", ["jax", "torch"])
def test_a_derivative_through_a_custom_backward_function_is_right_or_refused(interface):
    identity = custom_identity(interface)
    nodes = with_gate(lambda x: qml.QubitUnitary(linearised(identity(x)), 0))
    close(*(derivative(node, 0.0, interface) for node in nodes))
    node, _ = with_gate(lambda x: qml.QubitUnitary(identity((1 + x) * linearised(x)), 0))
    with refused():
        derivative(node, 0.0, interface)


def test_a_compiled_custom_backward_function_is_checked(jax):
    identity = custom_identity("jax")
    ours, theirs = with_gate(lambda x, growth: qml.exp(qml.X(0), identity(x) * (1j + growth)))
    for slope in jax.grad(jax.jit(ours)), jax.jit(jax.grad(ours)):
        close(slope(0.0, 0.0), jax.grad(theirs)(0.0, 0.0))
        with refused():
            float(slope(0.0, 1.0))


@pytest.mark.parametrize("degree", [2, 3])
def test_every_order_is_checked_under_torch(degree):
    ours, _ = with_gate(lambda x: qml.exp(qml.X(0), 1j * x + x ** (degree + 1)))
    _, theirs = with_gate(lambda x: qml.RX(-2 * x, 0))
    close(*(derivative(node, 0.0, "torch", degree) for node in (ours, theirs)))
    with refused():
        derivative(ours, 0.0, "torch", degree + 1)


def test_a_matrix_that_is_unitary_to_second_order_has_no_third_derivative_under_torch():
    node, _ = with_gate(lambda x: qml.QubitUnitary((1 + x**3) * qml.RX.compute_matrix(x), 0))
    with refused():
        derivative(node, 0.0, "torch", 3)


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("interface", ["autograd", "jax", "torch"])
def test_a_slope_that_is_no_number_does_not_hide_another(interface):
    def gate(x):
        qml.QubitUnitary(qml.RX.compute_matrix(0.5 + qml.math.sqrt(x[0])) * (1 + x[1]), 0)

    pytest.importorskip(interface)
    with refused():
        derivative(with_gate(gate)[0], np.zeros(2), interface)
